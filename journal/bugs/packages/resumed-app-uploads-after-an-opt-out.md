# A suspended app uploaded its ping after an opt-out
**Found by** a model that tested the Recorder.

**How it showed.** An app was stopped while its request waited for `100 Continue`, or between two tries, and another process opted out. When it was resumed, the ping left and counted.

**Cause.** The switch was watched beside the upload, and no send waited for a fresh look at it.

**Fix.** The upload takes a step only within a second of the start of a look. That span doubles whenever a look outlasts it, so that a slow store still sends.

**A regression.** A model tester found that the span never fell again. After reads of 4.2 s it was 8 s, and 5 of 10 pings left up to 3.5 s after an opt-out. Going back to a
second after a quick look would still leave the last slow look its long span. So no look now serves for over a second after its end. The test is
`an_upload_takes_no_step_over_a_second_after_an_opt_out_although_looks_have_been_slow`.

**What no fix can reach.** The look and the write to the socket are two steps, and a process can be stopped between them. A ping that it has already handed to
its connection, its kernel or its browser then leaves. Only a lock could join the two, and a suspended app would then keep the user from opting out.

**Cost.** One more read of the store for each upload, which also stands still during each look.

**Tests.** `an_upload_takes_no_step_after_a_suspension_in_which_it_was_turned_off`, and the case of this name.

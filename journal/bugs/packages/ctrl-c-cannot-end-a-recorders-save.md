# A save hung behind a suspended process

**Found by** a model tester, in release 0.8.0.

**How it showed.** With another process stopped in the middle of a save, `save`, `tick` and the save at exit ignored 10 presses of Ctrl-C.

**Cause.** They waited for the folder's lock with no end, and swallowed the signal.

**Fix.** A save does not wait: it leaves a record beside the store ([the design](../../decisions/recorder-saves.md)). A tick and a switch wait 5 s at most.

**Test.** The case of this name, and `no_call_waits_for_ever_for_a_process_that_holds_the_lock_and_the_values_are_saved`.

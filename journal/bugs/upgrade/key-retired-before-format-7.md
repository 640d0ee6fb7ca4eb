# Open: under DAP-18, the loss of a key that was retired before format 7 goes unseen

**Found by** a model tester, by reading. The simulator shows it: the reports for that key are rejected, and do not wait.

**Cause.** At a DAP-18 Helper of other software, only a share that is encrypted to a key tests it. Format 6 kept eight bytes
of each key's hash, and the Helper no longer gives a retired key.

**Why no fix is possible.** The hash does not give the key, and nor does a report, whose encapsulated key is the client's. So
the only shares for that key are clients' reports, and DAP makes their rejection final. Until one is sent, a Helper that has
the key and one that has lost it answer every request alike. Holding them all would cost the reports of every Helper that
has it. Only clients that saved the key before the upgrade are exposed.

**Test.** `so_it_does_under_dap_18_for_a_key_that_was_retired_before_format_7`, expected to fail.

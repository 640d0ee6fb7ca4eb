# A forked process sharded with its parent's masks

**Found by** a model tester, on 0.6.0. A program made a report, forked, and made one more in each process. The Leader's key alone
showed both measurements.

**Cause.** `prio` 0.18 draws its masks from the thread's generator, which a fork copies. The Python package escaped only because
it shards on new threads.

**Fix.** That generator is seeded from the system before each report. HPKE, in AWS-LC and in the `hpke` crate, and `prio` 0.16
were sound.

**What did not work.** `prio` takes a caller's randomness only under a feature that is meant for tests.

**Cost.** One system call for each report. It was not measured.

**Test.** `a_forked_process_shares_no_mask_key_id_or_token_with_its_parent`. It also fails if `prio` moves to another release of
`rand`. It replaces the script `forked-sharders-reveal-measurements`, which had to compile a program.

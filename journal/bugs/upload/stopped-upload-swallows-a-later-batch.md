# A stopped upload's state outlives its file for good: a later batch exits with 0 and counts nothing

Found by a model tester, before 0.7.0. Its report:

**Build:** e426fefa. **Kind:** loss. **A regression of db40a23e:** ec11c23b and 26f0b409 give 140 of 140.

**Promise:** CM1, CM3; docs/guides/clients.md#running-it-again. Its warning about equal measurements names only the "run after a failure". Here two uploads of other lines from that path have succeeded in between.

**How it showed:** a job uploads a count's `batch.txt` each period. One run of 40 lines gets SIGTERM during its last request. All 40 count, and it is not retried (against the guide's advice). Batches of 30 and 20 then succeed. One of 50 is refused with exit 1. One of 40, in a later bucket, exits with 0 and adds nothing: 50 of 90 confirmed lines count.

**Cause:** src/clients/upload/unfinished.rs:398 turns `Forget` into `Leave` if `ended_in_boot` is set, and nothing notes that the path has since had other lines. Equal lines at any later `now` are `Resume` under the old seed and time. By reading, each longer file of a count is `Ask` until then.
A fix to try: when other lines come from that path, keep the state but mark it as set aside, so that it is judged as another file's (`Ask`, never `Resume`), and is no longer tied to longer files by its name.

**How often:** 2 of 2. **Ruled out:** `--control` (no signal) gives 140 of 140.

**Open. No fix was tried,** since no time was left for a run of CI. The change that caused it stays, since
[the old bug](file-set-aside-counts-twice.md) was worse: it gave a wrong total to a user who retried as advised.

**Test.** The tester's case, expected to fail.

**Fixed by [tickets](../../decisions/upload-tickets.md).** No command is taken for a retry unless it names the ticket. The batches of 50 and 40 are refused, and with
`--new` all four count.

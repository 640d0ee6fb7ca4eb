# An outbox dates a stored report again after a 429, so it can count twice

Found by a model tester, before 0.7.0. Its report:

**Build:** e426fefa, with its Python package. **Kind:** double count. **A regression of ceb227c8,** by reading: no older package was built.

**Promise:** CT4, and the brief's "No report is ever counted twice". docs/guides/clients.md itself says "A proxy may send an upload twice unseen, as nginx does by default".

**How it showed:** real nginx, with default retries, has two mock proxies upstream. The first delivers a DAP-09 PUT and drops the connection. nginx tries the second, which answers 429, as do all tries for the rest of that flush. The outbox takes the date back. The next flush stores the same ID in another bucket. With `--days-later` (the device is off for about 30 hours, `max_report_age = "1h"`), **10 values give a count of 11.** If the next flush comes while the ID is remembered, the count is right.

**Cause:** crates/client/src/upload.rs:446 takes any 429 as proof that nothing reached the Leader.
A fix to try: after a 429, keep the date but mark it. Give a new one only if the Leader refuses the old as collected and the old is recent enough for its ID to be remembered. Or list it beside `copied-outbox-counts-twice`.

**How often:** 2 of 2, one for each variant.

**Open. No fix was tried,** since no time was left for a run of CI. The change that caused it stays, since
[the old bug](rate-limit-costs-an-outbox-its-queue.md) was worse: 429s alone cost a whole queue.

**Test.** The tester's case, expected to fail.

**Fixed after 0.7.0.** Only a request that found no connection is unsent. A 408 or a 429 is an unknown outcome for every uploader, since `upload` and
the library had the same fault: they said that nothing was stored, and that a new report was safe. To keep the old bug small, a flush now sends one
value alone, at any Leader, and dates the rest once that is accepted. That costs one round trip in each flush.

`rate-limit-costs-an-outbox-its-queue` therefore counts 299 of 300, and reports the other. No client can save that one: it sees the same 429s as in this
case, where a new date counts twice. Dating it anew "while its ID is still remembered" would rest on the Leader's settings and software. A first request
that holds no value would save it, but would fill operators' ledgers with refusals, and a limit can begin one request later anyway.

**A wrong first version** stopped at the lone value's refusal, so an ended task refused one value in each flush, and `outbox-outlives-the-task-interval` failed.
A Leader that answers probes is now asked again, and if it clears the same date the rest follow at once.

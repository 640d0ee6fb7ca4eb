# One empty share cost a Janus Leader's whole job

Found by a model tester, with Janus 0.7.135 as the Leader. It is fixed for malformed fields, and open for a huge one.

**How it showed.** Among 300 valid reports, a client uploaded one whose Helper ciphertext had an empty `payload`. Janus put
it in a job of 100, the Helper refused the job with `invalidMessage`, and Janus abandoned it. The total was 201.

**Cause.** The drafts forbid an empty `enc` or `payload`, and the job's decoder enforced that. But these bytes are the
client's, and Janus passes them on unread.

**Fix.** A job's decoder checks only the framing of a report's share. An empty field fails decryption, which rejects that
report alone. The public share, the extensions, the time and the key's ID were already judged for each report. Uploads and
aggregate shares are decoded as strictly as before. With Janus the total is now 300, and one report is rejected.

**Cost.** None.

**Test.** `an_empty_or_odd_field_costs_only_its_own_report`.

**Still open** (`a_huge_field_costs_only_its_own_report` is expected to fail). Janus also takes a payload of 17 MiB. Its job is then over the Helper's 16 MiB, gets 413 and is abandoned, and
the total is again 201. A higher limit would only move the fault. The Helper would have to skip such a field as the body
arrives, while still naming the job by all of its bytes. That has not been tried. A limit on uploads in front of Janus should
avoid it. From reading only: with very long vectors, clients' times can also spread a job over more buckets than its 30 MiB of sums
allow.

# A burst of junk stopped a task with a batch size

**Found by** a model tester, on release 0.6.0.

**How it showed.** A batch lacked one report. After 90,000 invalid ones, a valid one had not counted in 90 s.

**Cause.** Each invalid report took the last place for a round trip.

**Fix.** After eight jobs in a row that are mostly junk, unsent jobs are sifted. An inquiry has the Helper verify the job and
count nothing, and the lane rejects the invalid reports in one entry, only if no send has been recorded. The inquiry shows a
Leader nothing that jobs do not, since an invalid report never used up its ID. In the case, the valid report counted after 2
s.

**Wrong guesses.** Letting the newest reports overtake [filled the disks](overtaken-junk-fills-the-disks.md), and [missed
a report amid junk](report-amid-junk-never-overtakes.md). Sending more reports than there are places could overfill the
batch.

**What remains.** DAP cannot verify a report without counting it. So with other software, only junk that the Leader cannot
decrypt is sifted.

**Cost.** It needs format 7, and a Helper of this release. Valid reports amid junk are verified twice. Sifted reports are in
the Leader's ledger, and not in the Helper's.

**Test.** `junk-burst-stops-a-sized-task`, and `junk_does_not_take_a_batchs_last_place_one_report_at_a_time`.
`nor_does_junk_at_other_software` is expected to fail.

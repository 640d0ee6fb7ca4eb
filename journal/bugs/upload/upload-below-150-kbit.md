# `upload` got nothing through below about 150 kbit/s

Found by a model tester, checking the fixes of this release.

**How it showed.** At 128 kbit/s, each run of 600 lines ended in 408 with none stored.

**Cause.** A bulk request was always 512 KB, and a node allows any body 30 s. Only the client's own timeout grew.

**Fix.** Any failure of a bulk request that may pass cuts the next to a quarter, or to a sixteenth if it took over 3 s, and each
quick success adds a quarter. The smaller tries share the first one's patience, so an outage is given up as soon as before. A
report that was in a larger try stays `unknown`, even if no later try holds it.

**What was turned down.** Halving: the default patience allows two or three slow tries, and a resumed upload starts at 512 KB
again. Telling a failure for size from others: through a relay, or when a proxy closes the connection, they look alike.

**Cost.** After an outage requests are small, and it takes up to 27 of them to grow back. The first try on a slow link still
wastes 15 s.

**Tests.** The case `upload-at-128-kbit`, and `reports_of_a_large_try_stay_unknown_when_smaller_tries_leave_them_out`.

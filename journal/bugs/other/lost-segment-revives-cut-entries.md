# A lost or old segment brought cut entries back

**Found by** two model testers, working on storage and on copies of disks.

**How it showed.** A failover cut off a lane leader's uncommitted entries. That node then lost the segment that began at the cut,
even an empty one, or was restored from a `tar` that was taken across the failover. The cut entries came back in place of committed
ones. Hours were released with 300 of 400 and 1,290 of 1,310 reports, and `status` was healthy.

**Cause.** Cutting a log leaves the entries in their file, and only the next segment's name hides them. Segments, and the shared
log's records, were joined by index alone.

**Fix.** `meta` holds a table of the index at which each term starts. It is written before a term's first entry, and every entry
that is read is checked against it. In Raft a term and an index name an entry and all before it, so whatever passes is one real
log. A checkpoint that the log contradicts is now damage, where it was dropped. A log with no table gets one by bisection, and
is damaged if its terms fall or one begins with a user's entry.

| Also weighed | Why not |
|---|---|
| Each segment and shared record names its predecessor | A new layout, so no protection before the format is raised, and none ever for older segments. It checks only the seams. |
| Truncating the file at a cut | An old copy of that file brings the entries back just the same. |
| Bisection alone, with no stored table | It misses a seam that falls on a term's first entry, and cut entries that return at the log's end. |

**Harm from before the upgrade.** That last gap stayed open for a log that was harmed before this release first opened it. Its files are
exactly those of a sound replica that had more entries committed in the earlier term, so only another node can tell.
[It is now asked](../upgrade/harm-from-before-the-upgrade.md).

**Cost.** One more write of `meta` for each term and each cut. 0.4.0 ignores the table, so it needs no format version.

**Test.** `log::tests::mixtures` drops, empties and ages every file in turn, lays old copies over new files, and mixes files of
different times. It fails on 0.4.0's log.

# An entry whose sync had failed was read back from memory

**Found** by a model, by reading, and then shown on the recording disk. It was not tried on a real device.

**Cause.** A log writes past the page cache where the file system allows. Where it does not, Linux keeps the pages of a failed sync, and marks them clean. The replica was opened
again, read the entry from those pages, and synced the file, which wrote nothing. It then acknowledged the entry, which a power cut would have lost.

**Fix.** The newest segment's cached pages are dropped before it is read. Only that one can have had a failed sync, since a log stops at its first. The shared log opens in the same way.
The small files are synced before they get their names, and the witness writes the same slot again.

**Test.** `an_entry_whose_sync_has_failed_is_not_taken_back_from_the_page_cache`. Without the fix, the power cut leaves a log with a hole.

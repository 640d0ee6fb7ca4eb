# Open: a copied outbox can count twice

**Found by.** A model, by reading the manual.

**How it showed.** It has not been run. A copy of a queue holds values that have IDs but no dates. If the original has
been sent, and the operators have since forgotten those IDs, the copy counts again under a new date.

**Why it stays open.** Such a copy holds the same bytes as the queue of a device that has been offline ever since, whose
values must be sent. Noting the folder's inode would not notice a disk image, and would lose the values of a queue that
was only moved. Dating a value when it is recorded loses it once that hour is collected. The operators could tell only
by keeping every ID for good. [The retry after 30 days](bug-old-unfinished-upload-is-forgotten.md) is fixed.

**Test.** `a_forgotten_id_is_refused_under_its_own_time_and_is_new_under_another` shows the operators' half. No case
shows the whole.

# `collect` exits with 0 for a result that is marked as incomplete

**Found by** a model that read the manual. It stays.

**Why the status stays.** Each of the command's formats has the mark, so the answer is not wrong. The mark is for good, so a script that retries a failure would never end, and one
that stops at a failure would drop the only total that there will be. Release 0.8.0 promised the 0.

**Why other collectors cannot be mended.** DAP's result has no field for a mark, and 0.7.0 reads no header for it. A Leader could only refuse them the total, which loses it.

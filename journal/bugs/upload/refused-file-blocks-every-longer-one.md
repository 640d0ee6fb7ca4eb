# One refused file blocked every longer one

**Found by.** A model tester, who tried to break the fix of `grown-copy-counts-twice`. No release had it.

**How it showed.** One file of a count's events was refused for good. Every longer file was then refused as its possible
copy, and the refusal named no lasting way out.

**Cause.** All files of a count begin alike, so their lines show no tie.

**Fix.** A longer file passes for a copy only if it was typed with the same name, as the same command's always is. The
refusal also names the state to delete. Ignoring settled uploads would not do, since their lines may have counted.

**Cost.** A copy that has both grown and been given another name is other input, and is sent whole, as in 0.6.0.
A later fix also doubts it if the shared lines hold 32 different runs of eight values. Lines that are all alike show no tie,
so no fix is possible for those. (`a_longer_file_of_another_name_is_in_doubt_unless_any_file_might_begin_so`)

**Test.** `tests/cases/upload/refused-file-blocks-every-longer-one`.

**Replaced after 0.7.0,** since [that cost was a double count](../../decisions/upload-tickets.md). The next file is refused again, but the refusal names a lasting way out.

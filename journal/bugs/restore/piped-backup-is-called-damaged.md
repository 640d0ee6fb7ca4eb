# `restore` called a piped backup damaged

- **Found by** a model that tested 0.6.0's commands as a scheduled job would use them.
- **How it showed.** `backup check /dev/stdin` found a stream whole, and `restore /dev/stdin` said that it was no backup.
- **Cause.** `restore` reads a backup twice, so that it writes nothing unless all is sound. The second reading got an empty pipe.
- **Fix.** It refuses whatever is not a file, and says why. A backup's results need not fit in memory, so it is not buffered.
- **Cost.** None.
- **Test.** `tests/cases/restore/restore-from-a-pipe`.

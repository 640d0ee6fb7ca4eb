# `backup -` succeeded, and the pipe got no backup

- **Found by** a model that tested 0.6.0's commands as a scheduled job would use them.
- **How it showed.** `splitsum backup - | STORE` exited with 0 and cleared `backup_outdated`. The store got one line of text.
- **Cause.** `-` was taken for a file's name, although `upload` and `join` take it for a standard stream.
- **Fix.** `backup` and `backup keygen` refuse `-` before they call the cluster. Writing to a pipe was not added: the cluster
  advertises a waiting key once it hears that a backup is on a disk, and a pipe cannot tell that.
- **Cost.** None. A file of that name is `./-`.
- **Test.** `tests/cases/restore/backup-to-a-dash`.

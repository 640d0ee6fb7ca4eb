# Partly open: an upload that is killed as it exits counts twice

**Found by.** A model that tested release 0.6.0.

**How it showed.** An `upload` got SIGKILL between the deletion of its state and its exit. The same command then counted
every line again.

**Cause.** The deletion and the exit are two system calls.

**Why it stays open.** No fix keeps both of the command's promises. A process that is killed just before `exit_group`
has made every change to the disk and the servers that a successful one has. So the next run cannot tell the two apart,
yet must send nothing after one, and everything after the other. Refusing every repeat of a successful upload would stop
each program that sends one value twice. Refusing only an unchanged file in the same bucket would pass the case, but
leave pipes, arguments and the next bucket, and stop jobs that send a fixed file. A second process that watches the exit
dies with the same container. Only the caller knows, and it can say so: with the `--at` and `--lines` that the upload
printed, the retry counts once.

**Test.** `tests/cases/upload/killed-upload-counts-twice`, expected to fail. `upload-killed-as-it-ends` shows that kills at the
earlier calls on files are safe, and so are those options.

**Since [tickets](../../decisions/upload-tickets.md).** With `--ticket`, or the option that a plain run prints, the retry counts once, and the case passes. A plain
rerun is still a new upload, for the reason above. That is `--plain`, which is expected to fail.

# `backup s3://…` reported success, and stayed on the local disk

- **Found by** a model that used 0.7.0 as an operator would.
- **How it showed.** The command said "Wrote", and `backup_outdated` ended. The file was in a folder named `s3:`.
- **Cause.** A URL is also a relative path, and missing folders are made. Four other commands that were tried did the same.
- **Fix.** One parser refuses a colon before the first slash, unless it is between digits, as in a time. At first it refused only
  `SCHEME://`, and missed `me@nas:x`, `remote:b/x` and the `s3:/b/x` that Python's `pathlib` makes of a URL. It is put on every argument that is a path, as the command line is parsed, so a new option
  cannot lack it. The folders in `node.toml` get the same check.
- **Not taken.** A check where files are written. By then a path may be absolute, which drops the second slash, and the folder `s3:`
  exists for just those who have met this. Uploading to object stores was not added: their own tools do that.
- **Cost.** A local name with such a colon needs `./` before it.
- **Test.** `tests/cases/restore/backup-to-a-url-stays-local`.

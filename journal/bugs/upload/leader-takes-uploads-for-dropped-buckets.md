# A Leader acknowledged uploads for buckets that its Helper had dropped

- **Found by** a model tester, while 0.7.0 was in the making.
- **How it showed.** After a Helper's `task recover --drop-reports`, uploads for those buckets were acknowledged and then
  rejected.
- **Cause.** The Helper only expired the buckets, and its status names lost ones alone. The Leader heeded even those only
  after a restore, or for a task with a `batch_size`.
- **Fix.** At format 7 the Helper calls them lost, and the Leader closes them for any task.
- **Cost.** Collectors are told that they are lost, where they were told that they had expired. Uploads before the Leader
  has heard are still acknowledged.
- **Test.** `tests/cases/upload/leader-takes-uploads-for-dropped-buckets`, also with `--agreement`.

# Uploads were acknowledged for an hour that had just been expired

**Found by** a model tester's record, in one run of four, and then in 14 of 16 tries of a case.

**How it showed.** Just after `task start --expire-earlier` had returned, another node acknowledged an upload from before that start. It could never count.

**Cause.** The command returned once control had the change. Other nodes and the lanes heard of it up to a second later.

**Fix.** The command tells the lanes, as `task end` does, and fails while one has not heard. So does `task import --expire-earlier`.

**Cost.** At a Leader it exits with 1 while any lane lacks a majority, although the start is set.

**Test.** The case `upload-after-expire-earlier`.

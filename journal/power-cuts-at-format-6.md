# Power cuts at format 6

## The question

The log has changed since [the last runs on separate machines](separate-machines.md). It now has [a thin standby](thin-standby.md),
[history on disk](history-on-disk.md), [excused voters](excusing-a-silent-voter.md), [five copies](five-copies.md),
[selected batches](selected-batches.md) and [bundles](quiet-tasks-in-bundles.md). **Does every promise still hold when a power cut
drops the writes that were not synced?**

One machine cannot say, since a killed process keeps all that it wrote. The smallest set that can is seven machines: one for each of
three nodes a side, so that each loses power alone, and one for the clients and their record. With five copies, each of five machines
runs a node of both operators.

# A restore of every disk and witness went unnoticed (partly open)

Listed by a model, from the limits of release 0.6.0.

**What remains.** A restore of every disk and witness can go unnoticed: in its last minute, after 32 elections, or from three former voters.

**Outlook.** Have the partner record control's position before each release. Take a beat that is too old as doubt. With both operators restored, no memory is left.

A model tester also recorded that a Leader on old copies acknowledged uploads for its first 15 s.

**Fixed: 32 elections.** A timeline has only its last 32 epochs, and an earlier beat accused nobody: 100 of 150 reports were released, with no
alarm. From format 7, control keeps the earlier epochs too, and judges such a beat itself. The partner cannot judge it, so it keeps the beat
beside the latest until the cluster has given it up. The messages are unchanged. Ordinary elections still raise no doubt. A partner of 0.6.0, or
one whose task is moving, repeats the beat only once.

**Fixed: the first uploads.** Nothing made them wait for the first exchange: 9 of 30 were acknowledged. Each Leader node now asks every splitsum
partner as it starts. Its uploads wait for that, and it is not ready, for up to 3 s. A first version let uploads in after an answer that control had failed to record.

**Fixed: a busy machine ended that wait.** CI once saw 9 of 30 acknowledged again. The wait had two ends that load could reach: a timer of 3 s,
which also ran while the Leader's own control recorded the answer, and the first error of any kind, such as one timeout of 2 s or one 503. The logs do
not show which it was. A Helper that is paused for 8 s reproduces it every time (`--busy-helper`). By reading, an upload could also be judged
by metadata from before the stop, just after the wait had ended. The wait now ends with the version of the metadata that shows the stop.

| Option | Verdict |
|---|---|
| A longer timer | Every restart of one node would refuse uploads for that long while any Helper hangs, for all tasks. |
| Wait for an answer, with no end | A Leader that reboots in its Helper's outage would lose the uploads of browsers, which do not retry. |
| **Wait for each Helper by itself, until there is evidence** | Chosen. An answer, a refusal at every address, or the word of another node ends it. |

Silence is no evidence, and no wait can tell a Helper that hangs from a slow one. So it still has an end, of 30 s in which every address is tried again
and again. Only a start of all nodes pays that. Old copies whose Helper is down or silent for so long take uploads until it answers, as they must.

**Cost.** About 12 bytes of control's state for each election, for good. One exchange with each partner at each start of a Leader node. It is
unready for up to 3 s if one of them hangs.

**Still open: no partner has heard of anything later.** If the Helper is down from before the copy until the restore, every disk of both operators
is just as after a power cut, and that must heal. Only refusing uploads during each outage would close this, which another promise forbids. The same
holds for uploads after the last beat that no job had yet carried. Three former voters are one more old copy: by reading, a partner exposes it
like any other, and nobody else can.

**Tests.** `whole-restore-goes-unnoticed` passes with `--uploads` and `--elections`, and is expected to fail with `--unheard`. See also
`no_number_of_elections_hides_a_copy_though_replies_are_lost`.

**Read again, after 0.7.0.** The argument above holds only if every witness goes back too, and by default it did, since it lay beside the data.
A node for production now [needs a `witness_dir`](../recovery/unmounted-witness-beside-unnoted-data.md#the-witnesss-default-place), which is to be left
out of snapshots. One witness that is not restored stops the groups that its node led. And if a newer node ever meets the copies, the group
[halts](../../decisions/never-cut-off-a-commit.md) where it used to give that node's entries up. When everything that anybody has stored is put back, no rule
can tell: a counter in hardware or at a third party would, but that is just a witness which is not restored. `--unheard` stays an expected failure.

# A leader on 0.4.0 sends a damaged snapshot again and again

**Found by** a model tester, from reading the code.

**How it shows.** During an upgrade, a node on 0.4.0 leads a shard whose index has a damaged page, and an upgraded follower needs a snapshot.
The follower refuses it each time, logs `refused a snapshot`, and stays behind. Nothing is lost, and the group goes on with two replicas.

**Cause.** 0.4.0 [sends files unread](damage-spreads-by-snapshot.md), and no message tells it that one is damaged.

**No fix was found.** Taking the snapshot would spread the damage. The follower could force an election, but 0.4.0 hands the lead back to the
preferred node within seconds, so a large snapshot from the other voter would never finish, and the group would hold elections for ever.
Upgrading the sender ends it: that node then gives up the lead, finds its own damage, and is rebuilt.

Two more ways were weighed. The follower could fetch the snapshot from the other voter, but 0.4.0 sends one only when it leads. Or it could make
the leader read the damaged page. A query that meets damage fails alone there, so that would take a made-up claim in the log.

**Test.** `disks::a_follower_catches_up_although_its_leader_never_notices_that_its_snapshot_is_damaged` is expected to fail. Its sender is this
release with its check switched off, and not 0.4.0 itself.

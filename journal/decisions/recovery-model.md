# Replicas that come back: the model, and what it changed

## The problem
A disk restored from an old copy looks valid from inside. The first recovery rules (R15, R16) had been simulated only
for a fixed group of three, with no membership changes or empty disks. They also told a peer to void a replica's earlier
lives and forget their progress, and `openraft` 0.10.2 has no call for that: `matching` falls only on a conflict.

`crates/multiraft/tests/recovery_model` is a `stateright` model of Raft as `openraft` runs it, with the rules on top. It
checks three promises: no committed entry is lost or changed, no term has two leaders, and a fair schedule from any state
ends in a new commit with every member recovered.

## The rules as modelled
1. A start skips recovery only if the disk is at or past its mark. Otherwise a sole voter gives up its identity, and any
   other replica inquires.
2. It asks every other member, learners included, of the membership at the end of the furthest log that it has heard of.
   "Empty" is an answer, but it and those who are not empty must make a quorum.
3. It asks in two rounds, and keeps the highest term and position of both. Positions include unsynced entries, and count
   only from a voter or a leader.
4. It adopts the term with its vote spent. Until its synced log reaches the position it has no mark, never stands, and
   backs no candidate who is behind. If it hears no leader, it asks afresh.
5. A replacement adds a learner, swaps it in, keeps the old voter as a learner, commits that membership once more, waits
   until every voter has synced it, and drops the learner. Only then is the old replica deleted.
6. For lanes and shards, [the directory](#the-directory) must bear the membership out if a voter is empty or recovering.
   With that, the old replica may be deleted before control has recorded anything.

## What was removed
- **Life numbers, the challenge and voiding.** Whatever an earlier life acknowledged, it told a leader. If that leader
  still leads when it answers the first round, its position covers the acknowledgement. If not, it has made its last
  commit, and the second round reaches the rest of the quorum. So the first round's answers do the work of voiding. All
  that remains of the challenge is that a reply reaches only the process that asked.
- **"More than half, none recovering, or else everyone".** With four voters or fewer, more than half without the asker is
  already everyone.

The other candidate for doing without voiding was to sync before each answer, and use only the second round
(`Rules::SYNC_FIRST`). It passes the exhaustive search of a fixed group, given both rounds, and passed 150 million states of
walks from a healthy group or a founder. A walk from one of the openings then broke it: a demoted leader commits on a lost
acknowledgement and restarts between its two answers, and as a mere learner its second position does not count. Keeping
the first round's answers is safe there, and waits on no disk.

## Each clause is needed
Each row is a test: a scripted opening, then a search. *Steps* is the length of the counterexample after the opening
(0: the opening itself is a dead end).
*States* is the size of the exhaustive search of the same opening and budget with the clause, which breaks nothing.
A star marks a clause that the first rules lacked.

| Without | What breaks | Steps | States |
|---|---|--:|--:|
| Any recovery | a commit | 3 | 2,050 |
| The second round | a commit | 8 | 112,784 |
| The first round's answers ★ | a commit | 10 | 112,784 |
| Unsynced entries in answers | a commit | 9 | 6,442 |
| Answers bound to the life that asked | a commit | 12 | 134,987 |
| Spending the learnt term's vote | one leader | 8 | 11,819 |
| Refusing candidates who are behind | a commit | 7 | 2,050 |
| Never standing while recovering | a commit | 7 | 2,050 |
| Having no mark while recovering | a commit | 8 | 34,224 |
| Asking everyone (a majority of five voters instead) | one leader | 5 | 93,303 |
| Asking learners ★ | one leader | 5 | 4,136,687 |
| Adopting the newest membership | one leader | 6 | 1,156,831 |
| A quorum that is not empty ★ | a commit | 7 | 43,347 |
| A sole voter giving up its identity ★ | a commit | 2 | 35 |
| Keeping the old voter as a learner ★ | a commit | 5 | 250,733 |
| Committing the membership once more ★ | one leader | 6 | 764,607 |
| Waiting for every voter before the drop ★ | a commit | 7 | 226,306 |
| The directory, or no removed replica running ★ | a commit | 8 | 112,498 |
| "Empty" as an answer | recovery | 0 | 99 |
| Asking afresh | recovery | 5 | 1,508 |
| Ignoring a learner's position ★ | recovery | 0 | 50,625 |

## Searches of the rules as they stand
| Search | States |
|---|--:|
| Exhaustive: a write, an old disk, a crash, an election, one fresh inquiry | 9,822,308 |
| Exhaustive: a write, an old disk, two elections | 3,179,496 |
| Exhaustive: a write, a power cut of all three, an empty disk, an election | 448,844 |
| Exhaustive: founding, a crash, an election | 3,055,868 |
| Random walks of 200 steps with every fault: fixed group, replacements, founding; with no directory, and with a fresh one | 300 million |
| The same for replacements and founding, under control's own rules | 100 million |
| The same from each of the 21 openings | 42 million |

Walks count repeated states, and test for dead ends at every tenth. `cargo test -p splitsum-multiraft --test recovery_model`
takes about 2 s on two cores. With `-- --ignored` it runs every search on this page, which takes minutes. CI runs all but those
named `long_`.

## The directory
Two voters have been replaced, one of them never heard of it and still runs, and the third is restored from before both. It
cannot tell this from a power cut with one empty disk. So if a voter is empty or recovering, the directory must have the group
settled on these voters, or else every node must answer. Each opening was searched exhaustively, with one election:

| The other replaced voter | Directory read since the start | Directory as old as the disk (control) |
|---|--:|--:|
| Deleted its replica | 72,342 states | 72,342 states |
| The same, before control recorded anything | 144,684 | 182,887 |
| Lost its disk | 72,342 | loses a commit |
| Is an old copy too | 13,180,313 | loses a commit |

Walks of 2 million states from each found nothing in the first column. The model has one node for each replica, and no
leader that moves a settled group under a stale directory. In the crate one can, until its node next reads control.

## Control's own replacements
The second column was a hole: voter A is replaced unawares, then B is replaced and is wiped or restored, and C is restored.
Only C is a faulty member, yet A and C elect a leader.

No rule of recovery can close it. If B is an old copy, the three are in the very state that a power cut before the first
replacement leaves, and that must heal. So the state must not arise, or must count as two faults.

| Option | Closes | Cost |
|---|---|---|
| Every node of the old directory must answer | Nothing, if the newcomers joined later | One dead spare blocks control after a power cut. |
| An empty voter needs the operator's word | B wiped, but not B restored | A wiped disk beside any reboot stops the whole cluster. The drills do that often. |
| No silent voter is replaced without the operator's word | Both | Control never repairs itself. |
| No second swap until the earlier voters confirm the first | Both | A second lost voter waits for the first to return or be removed. |

The last is kept; the others were judged by reasoning alone. While A has not heard, B stays a voter, so a bad disk on B beside
C's is two faults in one group, as it would be in any other, and `status` shows the first. The first draft awaited only the
replaced voter. But two swaps can come before either learner is dropped, so a voter that stayed can miss the first and be
the second. `control.rs` forks the group without either half.

What remains is that all three voters of one time forget: two old copies, and a third that is old or wiped. A test shows that
their states equal those after a power cut, field for field, and that the one heals and the other forks. The fault model
now excludes it. With two of the three forgetful, six exhaustive searches with one election found nothing, in 51,000 to 6.7 million
states. Walks say little here: 50 million states of them missed the fork even without the rule.

The model has no rebuilding in place, which the crate allows without waiting: the node stays a voter, and its new replica knows
all that the old one did.

## Later rules
| Rule | In the model |
|---|---|
| Removed nodes count as empty, and a silent learner is dropped early | `removal.rs` |
| The checks of `recover`, and nodes that it presumes lost | `last_resort.rs`, as a property of each state. The forced group itself is not run. |
| The witness | `witness.rs`. Without it three old disks serve the past. One that told of uncommitted entries would be a dead end. |
| Incarnations | `moving.rs`, for safety only, and with one move for each replica |
| A damaged voter of control deletes itself; a full disk only answers inquiries | No new step: the first is a wipe, and the second a replica that is not scheduled otherwise. |
| Placement's waits, standing back, and passes | Left out. They only withhold or allow steps that the model already leaves free. |

## What still fails
- **A dead end in Raft itself**, found by a walk. A voter that was meant to stay is lost while another is being swapped
  out. The newcomer holds a later leader's entries but not the joint membership, so it refuses the others and cannot
  stand. Nothing is lost, but the operator's command is needed. The dead-end check exempts this state, and a test pins it.
- **A member that never answers** blocks every start without a mark until the others drop it. The dead-end check assumes
  that every host comes back, if only to say "empty".
- A lost replica counts as faulty until its replacement is recorded.

## Wrong guesses
- That random walks would find every missing clause. In 20 million states each, the first walks missed seven of 21: both
  clauses on rounds, and five on membership. Weighting a leader's crash during an inquiry finds the single round after 7.1
  million. So a clean walk is weak evidence for the membership clauses; the openings, which came from reasoning about each
  clause, carry those, and a failure that needs an opening nobody thought of could still hide.
- That snapshots needed a step of their own. Installing one is the same change of state as an acknowledged append of a
  committed prefix, so the step was removed.

## Left out
The model shares no code with the crate. It leaves out purging, checkpoints and torn writes, reads, pre-votes, leases,
leadership transfer, the operator's command, groups meant to have one or two voters, and two faulty disks at once. Votes and
truncations are durable at once. One request at a time can outlive its sender, in the walks only.

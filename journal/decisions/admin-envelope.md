# One envelope for admin changes

**The problem.** A paused node can carry out a call long after its command was interrupted. Numbered tries covered only commands that
lived to try again, and pauses and rotations each had a guard of their own. So `key schedule` could still undo a later one, as a model tester showed, and so could every new call.

| Option | Verdict |
|---|---|
| A revision for each object | Each new call would have to name its objects, and could forget to. |
| The metadata's version | Each seal moves it, so batches could starve a command. It serves only until format 6 is raised. |
| A deadline | It needs a clock that runs while a machine is suspended. |
| **One revision that only admin calls move** | Chosen. |

A call names the revision in `If-Match`, and a node answers any other with 412 and the latest. So the client need not know which calls change something, and
only a command that still runs can learn it. A call that changes nothing moves it too.

**Cost.** Each change takes a second request. Commands that run at once turn each other back, and pause for a random time. `sixty_changes_at_once_all_get_their_turn` pins that none starves.

**What stays.** A lane cannot read control, so an order to a lane still names its task's revision. A reset of the admin token insists after 30 s, or a thief could hold it off.
The old envelopes replay from old logs, and commands still number their tries for nodes of 0.5.0.
So the product grew: 408 lines were added and 180 deleted.

**A wrong guess.** Not every command moves the metadata's version. At format 5 a pause of a paused task let a late resume through, so a node now moves it itself.

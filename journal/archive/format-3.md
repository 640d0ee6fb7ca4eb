# Format 3: serve two formats, and read the rest

## The problem
Release 0.2.0 could go from format 1 to 2 and nowhere else. `Raise`, `Switch`, the checkpoint trait and the handshake each had
"2" written into them. Format 2's layout was whatever the live structs happened to be, so adding one field would have changed a
released format, and no test would have noticed. About twenty files compared version numbers so that 0.1.0 could run beside it.

## What was done first
Before any stored type changed, 0.2.0's code made a stored cluster and a transcript of 60 groups. The recorder for format 1's
transcript had been thrown away, so this one stays in the simulator. It keeps a group only as far as its last new kind of step,
which brings all the simulator's tests down to 560 KB.

Two wrong guesses showed when the recorded tags were counted. Claims and jobs travel inside `Several`, so "new" has to look
inside it. And ten commands were sent by no simulated run at all, since only an operator sends them. They now have a scenario.

## How to add a stored field
| Option | For | Against |
|---|---|---|
| A serde attribute that skips a field below some version, with the version in a thread-local | One line for each field, at any depth | Hidden state in a pure crate. A request that holds the type drops the field without a word. |
| A tail of additions after the old layout | No copies | Each nested field must be pulled out and put back by hand. |
| A frozen copy of each released layout, with conversions | The compiler asks for each new field's old value | About 230 lines, and one more clone for a checkpoint until the raise |

The last was chosen, on paper: nothing here is on a report's path. Only the outer types are copied. The inner ones are still
shared, and the transcript is what catches a change to one of those.

## Reading format 1 without writing it
Every group still begins at format 1, and an old log is replayed at format 1, so such a group must be able to save itself. The
first plan kept the writers of format 1 for that. They are not needed: format 2's layout has a field for the group's version, so
it holds a group at format 1 just as well. The first transcript's checkpoints are now compared as states, not as bytes.

A step to any version is the same command, and its first byte says which. So the next format needs no new tag.

A cluster at format 1 takes no work. The first try only made its nodes unready, and a test showed that they still stored
uploads, since readiness is advice to a load balancer. Such a node now sees no lanes and no shards. It can still add and remove
members, because a lost member would otherwise hold the version back for ever.

## What went with it
The simulator forgave a report that was lost as "too early" in any run that had made a job at format 1, which a quarter of its
seeds began at. It also excused closed keys and missing refusal counts there. All three excuses are gone.

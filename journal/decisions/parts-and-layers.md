# Control's four parts, the aggregator's layers, and a job's course

**Problem.** A design review, made by a model, found that every file of control could touch all 28 fields of one struct, that the
aggregator's shared code imported its roles (a circle of 28 files by now), that a job's way was decided by booleans, and that
over ten kinds of time had one type. Nothing was to change in behaviour or in stored bytes, and the code was not to grow.

## Control

Format 8 stores the fields of all four parts interleaved, so a part cannot simply be a field of the stored struct.

| Option | Why not |
|---|---|
| Accessors for the formats, and for the other parts | An earlier attempt added 435 lines. |
| Reorder the layout | It changes stored bytes. |
| Clone the state into a flat struct to save it | A second copy of every collection job at each checkpoint. |
| Parts nested through `Deref` | Borrows cannot be split, and every part could reach the ones below it. |
| **A flat struct of `Cow`s, to which each part lends its fields** | Chosen. One macro declares a part and its lending. |

Only `Collection` has its commands as its own methods, with the metadata passed in to read. The other three parts' commands
call each other in both directions (a deleted task ends a restore, and a restore closes tasks), so they stay methods of the
whole state, and reach another part only by its named methods. The metadata, which every node caches, is still shared.

The split alone added 53 lines: the stored order is a second list of the fields, and passing the metadata wraps lines. The guess
that private fields would by themselves delete code was wrong. What did was naming things once: one table of requests in each
module, no lists of exports, and conversions that follow from a layout's fields, 352 lines in all.

## The aggregator

The circle ran through data that `Core` keeps for upper layers, and through three functions of `wire` that needed the time.
Moving those cost 9 lines, after three copies of a single flight had become one type. A test reads the table of layers in
`lib.rs`. Circles between sibling files were ended too, and no test holds those. A module and its own children still use
each other.

`limits/patience.rs` looked like what `limits/window.rs` had replaced. It is not: one sets how long a request may take, and the
other how many bytes are under way. The two watchers of a Helper also stay two, since they send different requests.

## A job's course

`course.rs` names the next step from the last. It covers the way from a loaded job to its request, and the four endings.
Loading, trials and sweeps stay as they were: each of their conditions is a read of another group, so a table would only
repeat them. It added 163 lines, tests included.

## Assertions in the log

A release build aborts on these, so each was traced to its callers, by reading.

| Assertion | Why it holds on an old disk, in a fork and after `recover` |
|---|---|
| Terms and indexes rise along a log | Raft and a borrowing replica both cut the log before they append. |
| Entries are applied in order | It counts only from the log's opening, so a checkpoint that is behind does not matter. |
| No applied entry is cut off | A leader or lender that contradicts a known commit halts the group first. A leader that `recover` has forced is exempt from that check. But it begins as the only voter, and each learner that it adds is a new, empty replica with its own ID. |
| No term gets a second vote (new) | openraft saves only a vote that is greater than the one it started from. A recovery's own vote is for nobody. |

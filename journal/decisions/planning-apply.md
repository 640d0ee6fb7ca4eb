# Planning `task apply`

`task apply` was one function of 171 lines that mixed calls, files and decisions, slice by slice. Testers found four bugs in it: a cut launch took
room twice, a new label escaped its task's end, a dropped one kept its results, and a pruned one came back.

It is now a pure plan and a short loop. The plan makes *orders* from the file and the Leader's list, one entry at a time. Both operators judge
those, and the plan turns their verdicts into steps. A property test runs the real command against two real controls, with random edits, ends,
pauses and waits. It cuts every run after every step, repeats it, and compares both controls and the public files with the uncut run's.

## Who gives a new slice its end and its pause

| Option | Why not |
|---|---|
| The command sends the time that the others have left | The end is counted from the launch, so it comes out late by the run's length. A pause would be a second call, and a run that is cut between the two cannot tell that slice from one that the operator has resumed. |
| The call names a sibling, whose end the node looks up | It is exact, but leaves the pause. |
| **Control does it, in the entry that adds the slice** | Chosen. It needs format 9, so the bug stays until the raise. A first launch in twenty calls also gets one end. |

The end is the last among the siblings, and the pause counts only if all have it, since an operator may end or pause a few slices alone.
Control scans the partner's tasks once for each version with new slices in an entry.

## What a cut made necessary

- **One slice outlasts the launch.** If every label is replaced and room is short, `--prune` could end all old slices first. After a cut, that
  looks like a version that has ended, which takes no new label. So one old slice is spared until the new ones run. That costs one task's room.
- **Ended versions come last.** A file may list an ended task only to change its `keep_results`. Once that is done the same file is refused, so
  nothing else may be left by then.
- **Ends are published after every step.** The first design wrote them once, after that last step, and the property test's twelfth case found
  the file that then never got them.

## What stays

A version that is partly ended is refused while a listed slice is among the ended ones. Slices that 0.8.0 launched with different ends meet that
between the first end and the last, and the refusal says to end the rest. Telling them from a pruned label would have been a guess.

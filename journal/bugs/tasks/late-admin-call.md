# A paused node carried out an admin call long after its command had finished

**Found by** a model tester of the operator's commands.

**How it showed.** A node was paused as `task withdraw` reached it, so the command went on to the next node. The operator proposed a new task under that name. When the node
went on, it withdrew that one, with its 200 acknowledged reports. A late `task resume` likewise undid a later `task pause`.

**Cause.** Every call can be repeated, but only a rotation of tokens was tied to the time of its command.

**Fix.** A command numbers the tries of each call, in a header. A node tells control of any try but the first before it does anything else, and control refuses the commands of
an earlier one. That covers every call that changes control. `task withdraw` also names its task by ID, so it hits no other, whatever becomes of the command.

**What was turned down.** A deadline needs a clock that runs while a machine is suspended. Refusing a call if any other has come since its command began would have commands that run at once
starve each other.

**An interrupted command.** A second model tester showed that the call of a command that is interrupted, or fails without an answer, could still take effect. Control now remembers each task's last
pause or resume, and applies the next only if its call names that one. Otherwise it replies with the number to name, which only a command that still runs can use. A first version named the version of all
metadata. That left `task pause` out, and `task resume` could have starved while many batches were being collected.

**A closed connection.** A node also refuses any change whose caller had closed the connection before the node read it, as with [a collector's request](late-request-outlives-withdrawal.md).

**What remains (open).** The other calls have no such condition, apart from the rotations of tokens. So one can still take effect if a proxy keeps its connection open, or if the node is paused just after it has read it. The case `late-call-undoes-a-pause --interrupt --schedule` may fail.

**Cost.** One more write to control for a call that is tried again, and control remembers the last 1,024 such calls. `task pause` and `task resume` mostly make two calls. It needs format 5.

**Tests.** The case `late-call-undoes-a-pause`, also with `--interrupt`, `--reverse`, `--schedule` and `--hang-up`. In the simulator, `a_try_of_an_admin_call_changes_nothing_once_a_later_one_has_been_heard_of` and
`a_pause_or_a_resume_that_comes_late_does_not_undo_a_later_one_even_if_that_changed_nothing`.

# A paused node carried out an admin call long after its command had finished

**Found by** a model tester of the operator's commands.

**How it showed.** A node was paused as `task withdraw` reached it, so the command went on to the next node. The operator proposed a new task under that name. When the node
went on, it withdrew that one, with its 200 acknowledged reports. A late `task resume` likewise undid a later `task pause`.

**Cause.** Every call can be repeated, but only a rotation of tokens was tied to the time of its command.

**Fix.** A command numbers the tries of each call, in a header. A node tells control of any try but the first before it does anything else, and control refuses the commands of
an earlier one. That covers every call that changes control. `task withdraw` also names its task by ID, so it hits no other, whatever becomes of the command.

**What was turned down.** A deadline needs a clock that runs while a machine is suspended. Refusing a call if any other has come since its command began would have commands that run at once
starve each other.

**What remains (open).** The call of a command that is interrupted, or fails without an answer, may still take effect, as a second model tester showed. Having each call carry the version that its command saw, and
refusing it after a later change to the same task, has not been tried. The case `late-call-undoes-a-pause --interrupt` may fail.

**Cost.** One more write to control for a call that is tried again, and control remembers the last 1,024 such calls. It needs format 5.

**Tests.** The case `late-call-undoes-a-pause`, and `a_try_of_an_admin_call_changes_nothing_once_a_later_one_has_been_heard_of` in the simulator.

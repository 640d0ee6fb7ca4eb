# A deleted DAP-09 task was a 405

**Found by** a model tester, on release 0.8.0.

**How it showed.** After the Helper had deleted a DAP-09 task of an agreement, the Leader's alarm said "this resource takes POST, DELETE", and not
what to do.

**Cause.** An agreement's URLs name no draft. For an unknown task the Helper assumed DAP-18, and judged the method before it looked for the task.

**Fix.** Where the URL names no draft, an unknown task gets `unrecognizedTask` for any method, at either operator.

**Test.** `deleted-dap-9-task-is-a-405`.

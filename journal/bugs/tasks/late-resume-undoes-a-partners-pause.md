# A late admin call undid a partner's pause

**Found by.** A model that read release 0.6.0.

**How it showed.** An admin's `task resume` that had been held up was applied after the partner had paused the task.

**Cause.** A partner's call does not move the admin's revision, so that it cannot starve the admin.

**Fix.** From format 7 on, control refuses an admin's pause, resume or launch once, if that partner has made a call
since the admin's last. That moves the revision on, so only a command that still runs can repeat its call.

**Cost.** One more try, and its entry in the audit log. A partner that never stops calling can delay those three
commands on its own tasks, until its token is revoked.

**Test.** `tests/cases/tasks/late-resume-undoes-a-partners-pause`.

# An ended partnership kept its alarm

**Found by.** A model that tested release 0.6.0.

**How it showed.** A Leader stayed unhealthy after a Helper was switched off whose only task had ended and been
collected.

**Cause.** A partner's silence raised an alarm while it had any task.

**Fix.** As without an agreement, it does so only while some task takes uploads.

**Cost.** No alarm shows an end or a deletion that such a Helper has yet to hear of.

**Test.** `tests/cases/tasks/ended-partnership-keeps-its-alarm`.

# A Leader doubted the time without end

- **Found by** a model tester, on release 0.6.0.
- **How it showed.** An hour after a long stop nothing expired or ended, and no alarm said why.
- **Cause.** Only a partner's first eight tasks asked it for the time, and it had deleted those. A Helper that sends no
  `Date` has the same effect.
- **Fix.** Tasks that have ended ask only if no other is left. After ten minutes with no answer, the node raises
  `helper_clock`.
- **Test.** `tests/cases/clocks/deleted-first-tasks-keep-time-in-doubt`, which fails on 0.6.0 but passed just before this fix
  too, and `tests/cases/partners/helper-gives-no-time`.

# A backup kept a step of the clocks

- **Found by** a model tester, on release 0.6.0.
- **How it showed.** `restore` refused a true `--lost-at`, and without one closed 30 days.
- **Cause.** A backup was dated by cluster time, and a restore takes that date to have passed.
- **Fix.** The date leaves out a step forward that is still in doubt.
- **Cost.** A backup in the first ten minutes after a long stop is dated before the stop.
- **Test.** `tests/cases/restore/backup-in-a-step-forward`.

# A restore renewed `keep_results`

- **Found by** a model tester, on release 0.6.0.
- **How it showed.** A result that was to go after a day was still there after 28 hours.
- **Cause.** A backup did not say when each result was stored, so a restore stored them all as new.
- **Fix.** At format 7 each page of results comes with their ages.
- **Cost.** One more call for each page of a backup.
- **Test.** `tests/cases/restore/restore-renews-keep-results`.

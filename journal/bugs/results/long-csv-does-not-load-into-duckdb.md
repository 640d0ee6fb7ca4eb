# A long CSV did not load into DuckDB

**Found by** a model tester, on 0.8.0. A label with a comma after 20,480 rows failed the load, and one with a semicolon kept its quotes.

**Cause.** DuckDB guesses the quote from the first rows, which had none.

**Fix.** `labels` is always quoted, so the manual's command works as it was.

**Test.** The case `long-csv-does-not-load-into-duckdb`.

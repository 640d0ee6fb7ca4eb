# Bulk uploads of very short reports took several times their size

**Found by** a model tester, working on the front door. 700 clients sent 4 MiB uploads of 48-byte reports, and the node
passed its 448 MB.

**Cause.** Every report was decoded into a list, which was kept until the upload had been stored. A decoded report takes
about three times those 48 bytes.

**Fix.** The body is checked once, and its reports are decoded as they are needed. Refusing a body with too many reports
would have hidden a mistyped client's reasons from the ledger.

**Cost.** A bulk upload's lengths are read three times. Each report's verdict still takes about 48 bytes.

**Test.** `tests/cases/http/short-reports-memory`. The node now grew by 331 and 339 MB.

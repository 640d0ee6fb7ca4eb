# Open: copied outbox counts twice

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** By the manual, a copied outbox counts twice, and so does a retry from a pipe after 30 days.

**Cause.** Keep such a record, or refuse.

**Fix.** None has been tried yet.

**Test.** There is none yet.

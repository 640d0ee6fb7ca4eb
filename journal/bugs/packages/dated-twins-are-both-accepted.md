# Values with one ID were all called accepted

**Found by** a model tester, by reading, before 0.7.0. Forked workers of 0.6.0 gave values one ID, and its flush dated them.
A later flush called each accepted, and one counted.

**Cause.** A dated twin kept its ID, since it may have been sent, and a Leader accepts a repeated ID.

**Fix.** Of twins with one date and one value, all but one get new IDs: at most one has counted, and it does not matter
which. Of the others, only the first is called accepted. Twins leave the queue together.

**Cost.** A dated twin with another value is reported as refused, since a new ID could count it twice.

**Test.** `tests/cases/packages/dated-twins-are-both-accepted`.

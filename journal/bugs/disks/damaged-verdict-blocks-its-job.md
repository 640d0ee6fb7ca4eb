# One flipped bit at the Helper blocked a resent job

**Found by** a model tester.

**How it showed.** After a Leader's crash, the resent job was never answered, and its hour never collected. The Helper's
`status` was healthy.

**Cause.** The job's verdict is read by a query, and a query's error never stopped its replica. So the damaged one kept
the lead.

**Fix.** A query that fails to read prompts a scrub, whose error stops the replica. The caller is told to try again, and
reaches the next leader. The query's own error is not believed, since a malformed query gives the same kind, and would
stop each replica in turn.

**Cost.** A malformed query between nodes now fails only at its timeout.

**Test.** `damaged-verdict-blocks-its-job`, also with `--eio`.

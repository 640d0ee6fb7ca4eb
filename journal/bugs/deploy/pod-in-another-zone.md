# A replaced pod never joined from another zone

Found by a model tester, on release 0.6.0.

**How it showed.** One of three pods lost its volumes and came up in another zone. Its join was refused for its name,
and the old node could be neither drained nor removed.

**Cause.** A node took a member's place only if every field was equal.

**Fix.** From format 7, the name and address decide, and the other fields are updated. The check that the old machine
has stopped, and `recover`'s list of members, use the same rule.

**Test.** `tests/cases/deploy/pod-in-another-zone`.

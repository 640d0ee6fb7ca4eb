# Open: wrong verify key keeps costing

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A wrong verify key at other software goes on costing reports until `task pause`.

**Cause.** The manual was changed after a failing run.

**Fix.** None has been tried yet.

**Test.** `tests/cases/wrong-verify-key-keeps-costing`, expected to fail.

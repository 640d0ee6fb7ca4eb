# A killed `member remove a b` could not be run again

**Found by** a model tester, working on the operator's tools.

**How it showed, and why.** Killed between its two removals, the command then refused the whole list, because the first name was unknown.

**Fix.** It says which names are unknown, and removes the rest. It still fails if it knows none.

**Test.** The case `remove-again-fails`.

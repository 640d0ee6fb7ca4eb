# Proposing or accepting a task again with a new token said that it had, and changed nothing

**Found by** a model, reading the code.

**How it showed.** `task propose` with a collector's new public file exited with 0, and only the old token collected. So it
did with another `--helper-ca` or `--helper-address`, and so did `task accept` with another token in the offer.

**Cause.** [The fix for `task import`](import-again-changes-nothing.md) compared tokens and links only in an import.

**Fix.** The node refuses these too, and names the command that makes the change. A proposal's own token for the Helper is
not compared, since it comes from the earlier offer and not from the operator. `local up` still leaves all of them alone.

**Cost.** After a rotation or `task link`, a script that proposes or accepts the task again must give the present values.

**Test.** `a_proposal_or_an_offer_that_comes_again_with_other_tokens_or_another_link_is_refused`.

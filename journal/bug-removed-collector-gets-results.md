# Open: removed collector gets results

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** Both operators replace an agreement's only collector with `partner collectors`. Reports that come
after that must not be released to the removed key, unless the command has refused, or has named the task that keeps it.

**Cause.** `http/dap/mod.rs:198`, `tokens.rs:155`, `agreements.rs:301`

**Fix.** None has been tried yet.

**Test.** `tests/cases/removed-collector-gets-results`, expected to fail.

# Waiting for its turn used up a command's patience

Found by a model that read the code, before 0.7.0.

**How it showed.** After other changes had come first for 35 s, one 503 ended `task pause`.

**Cause.** The 30 s that a command allows an outage were counted from the call's start.

**Fix.** They are counted from when another call last came first.

**Test.** `tests/cases/commands/waiting-uses-up-a-commands-patience`, which fails on the build before.

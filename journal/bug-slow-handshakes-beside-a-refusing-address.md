# Open: slow handshakes beside a refusing address

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** Counting stalls with slow handshakes beside a refusing address.

**Cause.** "No handshake in 1.5 s means hung" is a guess.

**Fix.** None has been tried yet.

**Test.** `tests/cases/slow-handshakes-beside-a-refusing-address`, expected to fail.

# Open: slow client keeps a lost key

Found by a model tester, on release 0.6.0. The cause comes from reading the code.

**How it showed.** A client has saved both operators' keys. The Helper is lost, and a new one takes its URL and its
task, so the Leader calls the old key outdated. The client must then fetch both keys afresh, and have its report
accepted. Each of its connections to the Helper takes 2.5 s to make, as on a poor mobile link or with a slow name
server. It has three runs.

**Cause.** `transport/dial.rs:32`, `client/keys.rs:282`

**Fix.** None has been tried yet.

**Test.** `tests/cases/slow-client-keeps-a-lost-key`, expected to fail.

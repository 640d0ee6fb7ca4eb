# Misleading errors of connections

**Found by.** A model tester, on release 0.6.0.

**How it showed.** Nodes silently ignored `https_proxy`. `collect` blamed the server for an empty store of authorities.
A `mark_dir` without inodes was not named. `curl --http1.0` failed its handshake.

**Cause.** Three earlier fixes covered only their own cases, and the handshake knew no `http/1.0`.

**Fix.** A node that cannot connect to a Helper, and whose environment names a proxy, says in its error that it must be
allowed to connect directly. It still does not use the proxy, since a stray variable would then cut off a node that
works today. The clients' verifier names an empty store, and reads it again. The check of `mark_dir` counts inodes. The
handshake takes `http/1.0`.

**Cost.** None was seen.

**Test.** `tests/cases/deploy/node-says-it-uses-no-proxy`, `an_empty_store_of_authorities_is_named_as_the_cause`,
`spare-without-room-for-marks --inodes` and `old-http-fails-its-handshake`.

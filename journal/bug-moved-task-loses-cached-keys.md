# A task that moves to a new splitsum cluster loses the reports of clients with saved keys (open)

**Found by** a model tester, working on the operator's tools.

**How it shows.** A new cluster takes an old one's URL, and imports its task. A client that has saved the old cluster's key
uploads, and is told of success. If the Helper has moved, its reports are rejected as `hpke_decrypt_error`. If the Leader has,
they are rejected or held. The ledger shows them, and keys are saved for up to a day.

**Cause.** The new cluster lacks the old one's private key, which cannot be exported. Every cluster's first key has the ID 1,
so a new Leader takes the old key for its own, and does not answer `outdatedConfig`. Nothing in DAP tells a client at upload
that the Helper's key is outdated.

**No fix was tried.** A random first ID would mend most moves of a Leader, but not one in which the IDs happen to meet, and no
move of a Helper. Only the old key mends both, which needs a command that gives private keys out. Until then, give the new
cluster a new URL and new tasks.

**Test.** The case `moved-task-loses-cached-keys`, which is expected to fail for either role.

# Under DAP-21, or with Janus 0.9, a lost key got the backlog rejected

**Found by** a model tester, on release 0.6.0.

**How it showed.** A Helper of other software came back from an outage without its old key. The waiting reports were sent and
rejected, though the key was put back soon after.

**Cause.** The Leader tested for a lost key only under DAP-09. One flag stood both for keys that differ by task and for a
code that names an unknown key. The test before jobs also went unheeded if it failed, and was made only if a new key was
advertised.

**Fix.** The test is made wherever the Helper has that code. Before jobs resume, and whenever the test before a job meets a
new key, each known key that is no longer advertised is tested. Jobs wait until a loss is on record.

**Cost.** One more rejected test report at the Helper for each such key, each time. Jobs wait for control when a key is newly
lost. Plain DAP-18 has no such code, and stays a limit.

**Test.** `lost-key-burns-a-later-drafts-backlog`, also with `--janus`.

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
lost.

**Test.** `lost-key-burns-a-later-drafts-backlog`, also with `--janus`.

**Plain DAP-18** has no such code, and was fixed later. From format 7, control keeps the Helper's whole public keys. The test
is a report with a broken proof, encrypted to the retired key: a Helper that holds it rejects the proof, and one that does
not fails to decrypt. If the advertised key fails too, the task differs and no key is called lost. It costs a read of control
before each job that names a retired key, and covers only keys that were advertised at format 7. The test is the same case
with `--dap18`.

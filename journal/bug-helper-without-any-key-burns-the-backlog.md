# Open: helper without any key burns the backlog

Found by a model tester, who tried to break a fix. Its report:

Kind: loss. Another trigger of KEY3. The Helper of other software is a front for a real one. The 404 is my choice: I did not check what Janus answers without keys.

Promise: KY8, and limits.md: "loses its key ... Later reports wait".

Seen: a Helper returns from an outage without its only key, and `hpke_config` gives 404. All 300 waiting reports are rejected, although the test before each job says `hpke_unknown_config_id`.

Cause: leader/peer/prober.rs:91 and :261 skip `review_before_jobs` if the reply has no usable key, and :248 ignores the verdict. `lacks_key` needs no advertised key. By reading, an empty list, a 403 or a 429 does the same.

Repeated: 2 of 2 (DAP-21, --dap9). The control (500) passes.

**Fix.** None has been tried yet.

**Test.** `tests/cases/helper-without-any-key-burns-the-backlog`, expected to fail.

# Open: a key that is made and lost in one outage costs its reports

**Found by** a model tester, who tried to break a fix.

**How it showed.** While the Leader's link was down, a Helper of other software rotated, 300 reports for the new key were
acknowledged, and the Helper lost that key. When the link returned, all were rejected as `hpke_unknown_config_id`.

**Cause.** The Leader waits only for keys that it has seen advertised.

**Why it is open.** Take a second run, in which that key never existed and a stranger uploads 300 reports under its ID. The
Leader sees the same in both. It must wait in the first, and must not in the second, or anybody could hold up any bucket.
Other software never judges a report twice, so it cannot try and then wait. No fix was built.

**What was weighed.** Answering 503 for unseen IDs during an outage loses browsers' reports at every plain rotation in one.
Holding such reports only until a collector asks for their bucket would save some, but lets anybody keep junk on the Leader's
disks until then.

**Test.** `key-from-an-outage-is-lost-unseen`, expected to fail.

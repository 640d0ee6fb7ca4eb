# A Helper with no key at all got the backlog rejected

**Found by** a model tester, who tried to break [an earlier fix](lost-key-burns-a-later-drafts-backlog.md).

**How it showed.** A Helper of other software came back from an outage without its only key, and `hpke_config` gave 404. All 300
waiting reports were sent and rejected.

**Cause.** The Leader tested for lost keys only if some usable key was advertised, though that test needs none.

**Fix.** [The keys that a job names are tested](retired-key-is-lost-unseen.md) whatever `hpke_config` gives. So is a lost
key's return, since a working link may never serve keys.

**Cost.** On such a link, one more test job before each job, for each known key that it names.

**Test.** `helper-without-any-key-burns-the-backlog`.

# An old poll cleared the record of a lost key

**Found by** a model tester, with a real Janus 0.9.

**How it showed.** The Helper restarted in 2 s, with a new key and without its old one. All reports from that time were
rejected.

**Cause.** A job's test recorded the loss. The watcher then reviewed the keys with its last poll, up to 10 s old, and took
the lost key for advertised.

**Fix.** A review that would call a lost key advertised fetches the keys afresh.

**Cost.** One request, when a key returns.

**Test.** `old-poll-clears-a-lost-key`.

# Open in part: an upload for a key that is gone is acknowledged during a Helper's move

- **Found by** a model tester, on release 0.6.0.
- **How it showed.** A Helper moved without its keys, and the Leader's link did not reach the new one yet. An upload for the
  old key was acknowledged. It then held up its batch, with `reports_held`, until `key abandon`.
- **Cause.** Over its link, the Leader cannot tell this from an outage, or from a move with the keys.
- **Fix.** While the link is down, it asks at the URL that clients use which keys are lost (`peer/public_url.rs`). The answer
  has a MAC. The request has a token of its own, derived from the verify key, so the real one goes only where the operator
  has linked.
- **Wrong guesses.** 0.5.0 inferred a move from certificates and advertised keys, and so refused uploads in plain outages.
  This file once said that no change to the Leader could help.
- **What is left.** A Leader that cannot reach that URL either, or trusts no certificate there, still sees only an outage.
  To ask without checking the certificate would be sound, given the MAC, but the product has no such client, and this did
  not seem worth one. A new Helper of other software cannot be asked. Uploads before the first answer are still taken.
- **Cost.** In an outage, a small request to the Helper's URL every three seconds, and one for each partner if that answers.
  The simulator had forbidden every request to an address outside the link, and now allows this one.
- **Test.** `tests/cases/moves/moved-helper-loses-cached-keys`. `moved-task-loses-cached-keys --helper --untrusted --dap9 --own-key`
  is expected to fail.

# A new key under a lost key's ID got the backlog rejected (partly open)

**Found by** a model tester, with a real Janus 0.9.

**How it showed.** The Helper lost its keys in an outage, and made new ones under the same IDs. All waiting reports were
rejected as `hpke_decrypt_error`.

**Cause.** The Leader asked only whether a key's ID was still advertised, since refusing that ID would stop every upload.

**Fix.** A key is lost once a new one takes its ID. Jobs with reports from before that wait. Uploads under the ID are still
taken, and later jobs go.

**What remains.** A report names only the ID. So a client that has saved the old key is acknowledged and rejected until it
fetches the new one. The Leader cannot tell which of the two keys a share is for without the Helper's private key, and the Helper's verdict
is final. Refusing the ID would stop the clients that have the new key too.

**Cost.** It needs format 7. Reports for the new key that came before the Leader saw it wait too, until `key abandon`.

**Test.** `new-key-under-a-lost-id-burns-the-backlog`. With `--saved-key` it is expected to fail.

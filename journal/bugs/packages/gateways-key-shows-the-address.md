# Fetching the gateway's key shows a relayed client's address (open)

**Found by** a model reviewer, in the manual of 0.8.0.

**How it showed.** A relayed client with no pinned key asks the Leader for the gateway's key itself, once a day, just before an upload.

**Cause.** The client must have that key before it can send anything through the relay.

**Why it has no fix.** The key has three possible sources. The relay could give a key of its own, and read the requests. The Helper could too, and is not
told of it. A copy that is shipped with the app is what pinning is. Fetching at an unrelated time needs a process that outlives the
upload, which the command is not. So a Recorder demands a pinned key, and other clients can have one.

**Test.** `a_relayed_client_with_no_pinned_key_never_contacts_the_leader_itself`, which is expected to fail.

# Behind a relay, a counted report was called refused

Found by a model tester, working on the front door.

**How it showed.** The manual's nginx relay sent an upload to a node that stored it and hung, and then to another after the
hour had closed. `upload` said `refused`.

**Cause.** The client counted its own tries, and knew nothing of the relay's.

**Fix.** Through a relay a refusal is `unknown`, unless the same bytes could not have been taken earlier (malformed, too
large, too early, or an unknown task). A report whose key is outdated is made again under the same ID. `Client::send` still
gives that one refusal as it is, since its caller must hear of it.

**What did not work, or was turned down.** Taking `non_idempotent` out of the manual would cost the relay its failover, and
bind no third party.

**Cost.** Through a relay, a late report is `unknown` where it was `refused`.

**Test.** `upload_goes_through_a_relay_and_fetches_the_gateways_key_anew_only_when_told_to`.

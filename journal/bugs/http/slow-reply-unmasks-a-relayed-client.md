# A slow reply showed the Leader a relayed client's address

**Found by** a model tester, before 0.7.0. A caller killed runs of `upload --relay` whose replies were late. Each run asked
the Leader itself for the gateway's key, just before its report.

**Cause.** The keys were saved only after the upload.

**Fix.** The gateway's key is fetched and saved before any relayed request, and the operators' keys before any report. Saving
them all together would leave the Leader its own key's reply to delay.

**Cost.** One more write of the cache on a run that fetches keys.

**Test.** `tests/cases/http/slow-reply-unmasks-a-relayed-client`.

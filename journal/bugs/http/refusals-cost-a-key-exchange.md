# A refusal for lack of room cost nearly as much as an upload

**Found by** a model that overloaded a Leader with pings, in release 0.8.0. It is partly open.

**How it showed.** With full disks, each 503 cost the Leader about 75 µs. With thousands of connections that retried, almost nothing was accepted.

**Cause.** Room was looked for last. Each upload was read, had its key exchange, and was copied into an entry. A lane's word that it is full lasted 250 ms, and then whole
entries travelled to each lane to ask again. An outbox was also told to continue first, so its reports counted as sent.

**Fix.** A node looks for room before anything else: in its lanes, and for a small upload in its memory. A client that asks first gets 503 in place of `100 Continue`.
While uploads are being refused, the lanes are asked again every 50 ms, by a read. A body that comes anyway is read to its end and thrown away, so its connection is never reset.

**What failed.** The first version left these refusals to the handler of single requests, and let entries ask again. In a debug build on a busy machine, a refusal of 19 KB then
cost 109 to 112 µs, against 90 to 108 before, and over a third of the key exchanges were left.

The second refused small uploads once under a 64th of their memory was left. A model tester found that bulk uploads could take that part, and so shut out one in nine of a quiet
task's reports, which would have fitted. Each upload is now judged by its own length (the case `bulk-shuts-out-a-report-that-fits`).

**Gain.** Side by side in debug builds on a busy machine, a refusal of 19 KB cost the Leader's nodes 68 µs against 95, their idle work included. That is one pair.

**Cost.** The ledger counts such a refusal as one, in the bucket in which it came, however many reports it held. While there is no room, a report that would be refused for good gets 503 too.

**What is open.** A client that does not ask first still sends its body, and thousands of them can fill a node's link. Only a slow refusal would hold them back, and a refusal is
promised to be quick.

**Tests.** The case `full-leader-asks-for-what-it-refuses`, and `uploads_that_keep_coming_to_full_disks_reach_no_lane_and_are_taken_as_soon_as_there_is_room`.

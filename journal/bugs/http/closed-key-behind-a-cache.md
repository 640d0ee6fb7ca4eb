# Behind a cache, a closed key failed every upload for a day

**Found by** a model tester of clients.

**How it showed.** After `key rotate` and `key close --force`, the Leader refused the old key, the client fetched the keys again, and haproxy's or nginx's cache gave it
the old one. Nothing acknowledged was lost.

**Cause.** The second fetch was the same request as the first.

**Fix.** If that fetch gives the refused key again, the client fetches once more, with `Cache-Control: no-cache`, which haproxy honours, and a random
query, which nginx's cache needs. If that request fails, as it may at other software, the key of the ordinary one is used. The Helper's key and the gateway's are treated alike.

**Cost.** One more request to each operator after a refusal for an outdated key. A cache that ignores both the header and the query must be purged, and so must any
for clients of other software.

**Test.** The case `closed-key-behind-a-cache`.

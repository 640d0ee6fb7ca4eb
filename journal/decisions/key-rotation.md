# When an old HPKE key may be deleted
**The problem.** A recorded job must be resent with the same bytes until it finishes or its bucket expires, and the Leader
rebuilds those bytes by decrypting. So a key that is deleted early changes a job, and the two sides disagree. The options
differ in safety and not in speed, so only the chosen one was built.

| Option | For | Against |
|---|---|---|
| Delete a fixed time after retirement | Simple | Wrong after a Helper outage that is longer than that time |
| Delete once no lane has a backlog from before the key closed | The key goes within days | Needs a read of every lane that races with uploads at stale nodes. The Helper cannot see the Leader's backlog at all. |
| Delete once every bucket that could hold its reports has expired | A pure function of control's watermark, and the same on both sides | With the defaults a key lives for 93 days after it is retired |

**Chosen:** the third. A shorter `expire_after` shortens the key's life with it.

The argument needs a last moment at which a report under the key can be stored. Retirement is not one, since a client with
a stale cache would go on being admitted. Hence the `closed` state, in which the Leader refuses uploads but still decrypts.

A new key waits for every member to say that it holds it, but for only a minute if one is silent: otherwise one dead node
would block rotation for ever. That is safe because a node calls a key unknown only after a fresh read of control.

The automatic closing described here was later [given up](pinned-keys.md).

## A run under load

`cargo test --test operators -- --ignored rotating_everything` rotates every token and both HPKE keys under load, while a node of each
cluster is cut off. With `--release` at 30,000 reports a second, on 20 cores of a shared machine, it was exact for 4.9 million reports in
one run. The fleet went on trying the node that was cut off, so 89% were accepted at the first try.

# Keys go with the task

**The problem.** Model testers found four faults with one root: a new cluster at an old URL lacks the old keys.

- The Leader guessed at such a move from an untrusted certificate, or from keys that were all new, and then answered uploads with
  503. A short chain, a new authority or an empty store of authorities each cost 100 of 100 uploads, with no move.
- Every first key had the ID 1. A Leader that was founded again acknowledged 150 of 150 reports for its predecessor's key.
- A new Helper rejected 1,000 of 1,000 reports that had waited at the Leader.
- The refusal of a lost key lapsed after a week, although Firefox has its keys built in.

## Moves

| Option | Verdict |
|---|---|
| Sharpen the signs of a move again | No. [Earlier rounds](../bugs/moves/outage-looks-like-a-move.md) each left an outage that looked like a move, and a move that looked like an outage. |
| Export keys to a new cluster | Not built. Keys serve all of a cluster's tasks, so only a whole cluster could move, within one operator. `join` and `member drain` do that already: in `helper-moves-by-joining`, 200 of 200 reports count across a change of all three machines. |
| Refuse `task import` until keys are imported | No. Most imports are of new tasks, and a task from another splitsum has no keys to import. |
| Take uploads as in any outage, and hold those whose key turns out to be lost | Chosen. |

The price is that uploads which used to get 503 during a real move are now acknowledged. If their key is gone for good they end as
rejected in the ledger, where a client that retried would have been counted.

## Holding reports

Holding jobs once control knows of the loss is not enough. In the simulator, the backlog reached the new Helper before the poll did.
A splitsum Helper claims no ID of a report that it cannot decrypt. So the Leader asks it about the key before it believes that
verdict, and sends such reports again. That costs one inquiry for a job in which nothing under some known key passes. Other software
may call a second send a replay, so its keys are reviewed with the test that precedes jobs, and a mixed job waits whole. Splitting
mixed jobs was turned down: evenly mixed reports would end in a job each.

The Helper's answer can be newer than its verdict. A job that was sent again after the import got the stored rejections, and the
Leader believed them. Two fixes relied on the Helper saying which keys it had imported, which 0.5.0 cannot. The rule now asks for
proof of the opposite: the Helper advertises the key or says that it made it, or it held the key before a successor's only send. That
needs no clock and no memory. Junk under any other key gets a second try, so the Helper's ledger may count it twice.

A send after the import may also have claimed the reports' IDs. The Helper now releases those just as it does for reports that were
too early, which replaced two special cases. 0.5.0 never does, so the Leader cancels such a job there instead of sending it again.

That did not stop a proxy from sending it again. With a real 0.5.0 Helper, one that repeated each job after the import cost 60 of 240
reports. No request makes 0.5.0 release the IDs of a job that has verdicts, so the Leader must keep it from judging them. It now
asks such a Helper for its keys before every send, at the price of one small request a job, and the whole job waits. Two cases are
left, and both need such a proxy too: a Helper that is replaced between the answer and the job, and an import just as a job
goes because its other reports would expire.

Held reports keep their batch from being released. No timer can tell whether a key will return, so `key abandon` says that it will not.

## A new Leader

A random first ID leaves one clash in 256, so a Leader also tries its key on each upload in its first week. That was once turned down
for its cost. A worker now makes the key exchanges of a whole cycle together. Medians of 2,001 calls, in a test build on a busy machine:

| Reports at once | 1 | 4 | 8 | 16 | 64 |
|---|---|---|---|---|---|
| µs a report | 36.4 | 8.6 | 5.5 | 4.7 | 4.5 |

`splitsum bench --rate 20000 --seconds 10 --cores 4 --shards 4 --connections 1024` gave the Leader 100, 83 and 82 µs a report with a
build from before format 6, and 98, 97 and 86 with this change, in turns. That machine was too busy to tell them apart.
**Every benchmark runs on a new cluster, and so includes this cost,** which a cluster no longer pays after its first week.

The manual's promise about undecryptable uploads was thought to stand in the way. But only a share's first six bytes are compared, so
the damaged ciphertexts of the drills and the outside check are still acknowledged and then rejected. The outside check now also sends
reports for an earlier key, and demands their refusal.

## The collector's key

A result is made once, so a wrong key cost every batch. `collect` now compares its key with a hash in the task's public file, and
each operator can repair the key of a task that is in use. Between the two repairs no share may be made. At first the Leader only asked for the
Helper's description of the task beforehand, and a repair that fell between that and the request spoiled the batch. The request now
names the key too, in its query since proxies strip headers, and the Helper compares it. The inquiry stays for Helpers of 0.5.0.

## Lines of the product

| Change | Added | Deleted |
|---|--:|--:|
| No guess at a move | 16 | 243 |
| Following authorities, and an expired certificate's alarm | 136 | 77 |
| A random ID, and trying the key | 89 | 39 |
| Holding reports | 271 | 19 |
| The collector's key | 98 | 15 |

## Finer points, as of format 6

A client needs a public key from each operator to make a report, though it sends the report only to the Leader. `upload`
saves both keys, so that later runs work while the Helper is down. They are in `~/.cache/splitsum`, or `D/client-keys`
with `--dir`, or the folder that `--key-cache` names. Whoever can write there can put in their own keys, and so read
your measurements. Deleting the folder is always safe. No report is made while both operators give the same key, unless
you have given one address for both.

| A saved key's age | What `upload` does |
|---|---|
| Within the `max-age` that its operator gave (a day for splitsum; an hour if none is given) | Uses it. |
| Up to half as long again | Asks the operator, and uses it if there is no answer within 2 s. `must-revalidate` forbids that. |
| Older, or `no-store` or `no-cache` | Fails unless the operator answers. The Helper may have dropped the key, and the Leader would accept a report that then counts for nothing. |

If the Leader refuses a report for an outdated key, the keys are fetched and the report is made again, once. A
splitsum Leader does so also for the keys of a server from which the task [has moved](../../docs/guides/importing.md#moving-a-task). If the same
key comes back, it is fetched once more past any cache, with `Cache-Control: no-cache` and a random `fresh=` in the query.
The report keeps its ID.

| What is new | How the Leader knows |
|---|---|
| The Leader | It tries its key on each upload, which costs one more key exchange. It does so for a week from its founding, and from the import of a task that has a [start](../../docs/guides/importing.md#when-an-imported-task-starts). |
| The Helper | It remembers up to 16 keys that were advertised at the task's `helper_url`, and asks which of them the Helper lacks. Other software can be asked only under DAP-09. |

# A step of all of an operator's clocks

Cluster time is the median of three clocks, which guards against one wrong clock. But an operator's machines share a
time server, and step together. With a collector waiting for the present hour, a step of two hours that lasted twelve
seconds sealed that hour. Both operators released part of it, and its other uploads were refused for good.

| Option | Why not, or why |
|---|---|
| Slew cluster time, and never step it | After a suspend the clocks are right and the node is wrong, so it would refuse every upload as too early for hours. |
| Seal by the watermark, which is already paced | It moves once a minute, so every result would be up to a minute later. It also followed a brief step by ten minutes. |
| Always ask the Helper's clock before a seal | A request more for each batch, and no help for expiry or for a Helper. |
| Keep cluster time as it is, and add a doubting time for what cannot be undone | Chosen. It needs no stored state, and costs nothing until a step happens. |

Each node keeps the last reading that was no step, and carries it forward on its monotonic clock. A reading that differs
by over 2 s opens a doubt. After ten minutes the node believes the *earliest* time that the clocks have shown meanwhile,
so a small lasting step cannot vouch for a large recent one. A step back counts at once, since it destroys nothing. Its
correction returns to the believed time, and so is no step.

That memory is lost in a restart, and a bad time server is most likely to be met at boot. So for its first ten minutes a
node counts on from control's watermark. That lags by up to a minute even when nothing is wrong, which is why there are
two times and not one:

- *Steady* time leaves out only the steps that the node has seen. It decides whether an upload is too late. With the lag,
  a restarted node would have taken uploads for a minute after their task had ended.
- *Proven* time also has the rule for restarts. It decides seals, give-ups, the watermark and scheduled rotations.

The lag would also delay seals after every restart. So a batch that has ended by cluster time, but not by proven time,
is sealed as soon as the Helper's clock has passed its end too. There is no tolerance in that comparison: a minute's
would be a whole bucket for some tasks.

One more victim turned up in reading the code: a successor job took its due time from the stepped clock, and would
have waited out the whole step after the clocks were mended.

## A restart during a step

Steady time first left out only the steps that a node had seen. With every clock nine days ahead, a restarted node
therefore refused 17,000 sound uploads as too old, for good, while its peers took them. The simulator's test of a brief
step had skipped just that assertion when the nodes restarted. A step *back* was no better on any node: sound uploads
were refused as too early, and Firefox never sends one again.

| Option | Why not, or why |
|---|---|
| Judge "too late" by proven time | After every ordinary restart, uploads are taken for up to a minute past their task's end. |
| Answer 503 between proven and steady time | For a client that never retries, that is the same loss. |
| Ask the peers what they believe | A new message, and no help if they all restart. |
| Count a first reading as a step if it is far from the watermark | Chosen. It reuses the doubt that a running node has, and an ordinary restart does not meet it. |

"Far" is behind the watermark, or over two of its steps ahead. So a restarted node still believes a step of under two
minutes, which is less than the five that a client's clock may be off. After an outage of over two minutes, the cluster
takes uploads that became too late during it for another ten minutes, which loses nothing.

Uploads are now judged by two bounds, the earliest and the latest time that may be right, and are refused only outside
both.

## One voter down, and one clock wrong

A node used to take no time at all from two clocks that differed, so after a restart it answered 503 until the third
voter returned. Neither clock can be chosen safely: the later may be 20 years ahead, and the earlier may be in 1970. But
the watermark has surely passed, so it takes the missing voter's place in the median. A clock that is ahead then moves
nothing, and one that is behind leaves the cluster about a minute slow, plus any time that it was down. The later clock
only widens the bounds on uploads, by at most a day, so that reports of that gap are held and not refused.

Certificates were the other way in which one clock stopped a cluster. A node that came back from a power cut 20 years
ahead took its peers' certificates for expired, and they waited for it to recover. Judging them by cluster time is
circular, since the time comes over those connections. So nodes ignore the dates: the pinned key is what admits a member,
and a removed member holds the authority's key anyway. The Helper's certificate has no pin, and is judged by cluster time.
Otherwise that node would have rejoined, taken back its lane, and never drained it. On one machine, 0.3.0 did not become
ready after such a power cut, and this build did in 1.1 s.

## Finer points, as of format 6

Time decides which reports are accepted and when their IDs are forgotten, so one wrong clock must not be able to lose a
report or admit a replay. No node therefore judges a timestamp by its own wall clock. It uses *cluster time*: the latest
time that a majority of control's voters have passed, carried forward on the node's monotonic clock. If the three voters
read 14:00:01, 14:00:02 and 19:30:00, cluster time is 14:00:02. If one voter is silent and the other two disagree, a Leader
takes the later one if a Helper's time is within a minute of it. Otherwise a time that has surely passed stands in for
the silent voter: the node's own, or after a restart the watermark. A Helper calls a report too early only by the later one,
since a report that is taken early still counts in its own bucket.

All of an operator's clocks can also step together. So whatever cannot be undone goes by *proven time*, which leaves out
a step forward until it has lasted ten minutes and, on a Leader, until a Helper's clock has made it too. A node that has
just started cannot know of a step, and counts on from the watermark until then. It takes it for a step if the clocks
are behind the watermark, or over two minutes ahead of it. So after a long stop, nothing that fell due during the stop
expires before a Helper has answered. A batch is sealed without the ten minutes if the Helper's clock has passed its end.

While the time is in doubt, an upload is refused only if it is too late or too early by every time that may be right.
That lasts until a step is believed, and for as long as two clocks disagree without a third. The later of those admits
reports that are up to a day ahead. Later ones get 503, or are refused if a Helper bears out the earlier clock. An upload also gets
503 if only a doubted step has passed its task's end, unless a Helper's time is before that end. A report that is due only
by a doubted time is queued apart, so that it holds no other report back if the clocks return.

Deleting is guarded once more. Control keeps a *watermark* that follows proven time at a limited pace, and only the
watermark makes anything expire. It moves once a minute, and ten seconds after control's lead has changed. In a cluster of over 48 nodes, lanes hear of it less often:
every ten minutes among 500.

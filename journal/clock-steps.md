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

# Pings, as users write and read them

## The problem

A maker with 50 metrics needed 50 tasks, and each install sent 50 reports. The ping's type puts them in one report, but it knows
only shapes: so many buckets, so many counters. Users need names in the task file, values by name on a device, and results
with labels. Every output and library already handled one metric, and none was to get a second way of doing so.

## What was chosen

**A metric has the words of a task.** `buckets`, `labels`, `mean`, `rate` and `unit` mean what they mean in a task, and go through the
same checks and the same code from a value to a bucket. A shorter `max = 255` for counters was left out, since it would be a second
spelling. The message for it names `mean`.

**Each metric is a group of the result.** A result already had groups, for `by`, each with a count, cells and quantiles. A ping has no
`by`, so its metrics take that place, and the table, CSV, JSON, `collect --all` and Python needed only the metric's name, unit
and noise. A new list beside `groups` would have needed a second printer for each.

**The names are in the task's meaning,** and so in its ID. A new field of the task's options would have changed a stored layout that
format 7 shares. The stored meaning was an `Option`, which postcard writes as it does an enum's first two variants. A ping is a third,
so no byte of an existing task changes.

**A rate is a histogram of no, yes and absent.** As a counter up to 1 it would take one digit and not three, but an install that never
met the question would count as a no.

**A histogram's count is the batch's, less its absent bucket.** The batch's count is exact, so that has one total's noise. The sum of
32 buckets would have 5.7 times as much. In return, noisy shares need not add up to 1.

**An unknown name refuses the whole ping.** Skipping it would turn a slip of spelling into a metric that is always absent, and
nobody can look at a report afterwards.

## Wrong guesses

- The first draft took a ping's measurement to be one number for each total, which needed no new kind of measurement in outboxes. The
  type has one reading for each metric, which is shorter there: 50 readings for the reference ping, against 795 numbers. The fleet still
  spells readings out, with code of its own, to know the true totals.
- TOML gives a key that stands below a `[[task.metric]]` to that metric. A plain refusal of unknown keys would call `min_batch_size`
  unknown, so the message says to move it up.
- A counter up to 2^32 - 1 with a tiny epsilon has noise that can pass the 64-bit field, which would show only after its batch had
  closed. The task file refuses that.

## Numbers

The reference ping has 20 timings of 32 buckets, 15 counters up to 255, and 15 such counters with 8 labels. That makes 1,740 digits and 795
totals, in a report of under 19,000 bytes. At an epsilon of 1, its deviations are 200 for a bucket, 25,500 for a counter and 204,000
for a labelled one. A test pins all of these. The guide's ping of four metrics takes 1,400 bytes.

# Limited tokens, the audit log and the list of releases

One admin token did everything, so a dashboard or a customer's pipeline could also take a backup. Nothing said who had
changed what, or which batches had left the cluster.

## What a limited token may do

The server lists the calls that each kind of token may make, and refuses all others. Control has a second list, of
commands, and checks each one's task when it applies it. The test reads the names of all calls from the API's source, so
a new call is tried with every kind of token.

At first all callers shared one admin revision. A token that paused and resumed its task over twelve connections then
made the admin's commands fail after 30 s. Now each partner's tokens have a revision of their own, which the admin's
calls move too. The price is that a partner's call does not end an interrupted call of the admin's. Revoking a token
names no revision at all.

## Where each record is kept

| Option | For | Against |
|---|---|---|
| The audit entry inside each change's envelope | No further log entry | Misses orders that go to a lane, and calls that are refused before they reach control |
| **An entry before the call, and its outcome after** | Covers every call in one place, also future ones | Two more entries in control for each change |
| A ring of releases in control's memory | Has the time of each release | At 100,000 hourly tasks, 8 MB would hold under an hour |
| **Releases read from the stored results** | Misses none, also from before the upgrade, and stores nothing twice | Reads the results' bodies too, and ends with the task's results |

A collector's key can be repaired while its task runs, so control keeps each replaced key with the buckets that had been
collected by then.

An entry's text comes from the call's JSON. Numbers and flags are kept, and text only from a short list of fields, so a
new field's secret is left out by default. When the log is full, the caller with the most entries loses its oldest. With
one queue, a limited token could have pushed out the admin's record.

This added about 1008 lines to the product, and deleted 32.

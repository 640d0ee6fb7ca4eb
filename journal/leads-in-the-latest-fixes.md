# Leads in the latest fixes

Model testers found these by reading. None has been tried on real processes.

- A long job's timeout has no cap (`note_long_job`).
- A job that waits for a place among a partner's requests could be sent after `task pause` has returned.
- A retry of `upload` from a copied file counts twice beside a first run that got no signal, or if the copy is both grown and renamed.
- Under DAP-18, a Helper's key that was retired before the upgrade has no stored copy, so its loss cannot be tested.
- A probe that is answered from a stale cache could date an outbox's round into a bucket that has just been sealed.

One effect was seen, in the set-up of `slow-helper-hides-a-lost-key`. A Leader whose link is down asks for keys at the Helper's
public URL. A new Helper there, whose authority it does not trust, raises `clients_turned_away`. That alarm is true, so the cases
no longer wait for its end while they found a cluster.

One lead was no bug: that several learners, each with its own allowance, could spend one disk's reserve (`fills_learner`). The allowance is
an eighth of what is usable *now*, so it shrinks as they fill, and `n` of them leave `8 / (8 + n)` of it. A triple's three lanes leave 73%.
`learners_that_fill_together_leave_most_of_what_is_usable_and_never_fill_the_disk` pins that.

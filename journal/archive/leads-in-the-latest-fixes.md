# Leads in the latest fixes

Model testers found leads by reading. Each has since been followed up, in the file of its bug.

One effect was seen, in the set-up of `slow-helper-hides-a-lost-key`. A Leader whose link is down asks for keys at the Helper's
public URL. A new Helper there, whose authority it does not trust, raises `clients_turned_away`. That alarm is true, so the cases
no longer wait for its end while they found a cluster.

One lead was no bug: that several learners, each with its own allowance, could spend one disk's reserve (`fills_learner`). The allowance is
an eighth of what is usable *now*, so it shrinks as they fill, and `n` of them leave `8 / (8 + n)` of it. A triple's three lanes leave 73%.
`learners_that_fill_together_leave_most_of_what_is_usable_and_never_fill_the_disk` pins that.

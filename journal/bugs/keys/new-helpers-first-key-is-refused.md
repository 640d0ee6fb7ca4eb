# A moved Helper's first key is refused if the old one had its ID

**Found by** a model tester, working on the clients.

**How it shows.** Installs that got the new Helper's first key built in, before the Leader had reached that Helper, get `outdatedConfig` for a week.
Nothing that was acknowledged is lost, and clients that fetch keys recover once the new Helper has left that ID.

That takes up to a few seconds after `task link`, in which a client that fetches again gets the same key, and gives up. The case `follower-stops-at-a-move --helper` met this
by chance, whenever its first bucket began just after the link: once in CI, and in 7 of 10 runs that were started together, on older code too. Its set-up now waits for the new key, and
`--at-once` keeps the gap as a test that may fail. A 503 would be the better answer there, which needs control to record that the Helper still advertises the ID. That was not tried.

**Cause.** The Leader [refuses a lost key](../moves/moved-task-loses-cached-keys.md) by its ID, and each cluster's first key has the ID 1.

**Why it is open.** The ID is all that the Leader can read of the Helper's share. To take it would acknowledge reports for the lost key again, which is worse.
The new Helper cannot avoid an ID before it is told of it. A random first ID would only make this rarer, and scripts name the first key as 1.

**Test.** `keys::a_new_helpers_first_key_is_taken_though_an_earlier_helpers_had_its_id` in the simulator, which is expected to fail.

# After a stop, keys were dated by the lagging watermark

Found by a model tester, working on the passing of months. After a stop of 30 days, `key list` dated a fresh use a month
back, and `key close` closed a key that was in use. With a node down, a new key stayed pending for ten minutes.

**Cause.** A key's use was dated by the watermark, and the wait for silent members ended only as the watermark moved.
Both lag after a stop.

**Fix.** From format 5 a node says when it used a key, by cluster time. Idleness is still judged by the watermark, so a
wrong clock can only keep a key open. A node that holds a pending key says so again after a minute, and that ends the
wait.

**Cost.** None.

**Test.** `keys::after_a_stop_a_keys_use_is_dated_rightly_and_a_new_key_waits_a_minute_for_a_silent_node` in the
simulator.

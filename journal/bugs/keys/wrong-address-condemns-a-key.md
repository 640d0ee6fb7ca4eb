# One wrong Helper address made the Leader refuse a sound key for a week

**Found by** a model tester, who tried to break the fix for [a moved task's keys](../moves/moved-task-loses-cached-keys.md). No release had it.

**How it showed.** One of a task's two addresses led to another splitsum Helper, whose key also had the ID 1. The Leader then refused
every report for the real Helper's key as outdated, even after `task link` had put the address right.

**Cause.** The Leader believed a key that two polls in a row had given, once a test had passed at any address. Polls and tests took
turns at the addresses, so it remembered the stranger's key. The real Helper rightly said that it lacked that one.

**Fix.** A Helper that vouches names its advertised key in its sealed answer, and only that is remembered. A poll merely prompts the
inquiry. Another Helper's keys are remembered only once every one of its addresses has given them.

**Cost.** One more inquiry for each new task. While an address of a Helper that does not vouch is down, its new keys are not remembered.

**Test.** The case `wrong-address-condemns-a-key`.

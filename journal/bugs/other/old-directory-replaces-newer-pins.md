# An old disk made a node forget whom to trust

**Found by** a model tester, working on nodes.

**How it showed.** The founder started on its first copy of its disk, or a node on a copy from before both partners were replaced. It was never
rebuilt.

**Cause.** The pins in the stored directory replaced those in `keys_dir`, though either may be the older.

**Fix.** Both are trusted until the node has read control. A node that the directory lists as removed is still refused.

**Cost.** If `keys_dir` is the old one, the former key of a replaced machine is trusted for those first moments.

**Test.** `hosts::access::an_old_disk_does_not_make_a_node_forget_the_keys_that_it_was_given`.

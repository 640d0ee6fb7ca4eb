# Open: a recovered Helper forgot a release

Found by a model tester, in a recorded run before 0.7.0. It was seen once, and there was no time to repeat it or try a fix.

**How it showed.** A batch was released just before two of the Helper's three nodes were destroyed. After `recover`, the Helper
showed its bucket as open, and `releases` left it out. The Leader had it as collected. A second release was not tried.

**Cause, inferred.** The survivor lacked that entry.

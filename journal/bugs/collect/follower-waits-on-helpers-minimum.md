# A follower waited for ever on the Helper's larger minimum

Found by a model tester, checking the fixes of this release.

**How it showed.** With minimums of 100 and 200 and hours of 150 reports, it printed nothing, although two hours together
could be collected.

**Cause.** It waited out every refusal of the Helper's, which was right until the Leader let a refused batch be widened.

**Fix.** It joins a batch that the Helper calls too small to the next bucket. If that overlaps, as on an older Leader, it
goes back and waits, and never skips. Any other lasting refusal of the Helper's still holds it until the bucket expires at
the Leader, since only the Leader's word is final.

**Cost.** None.

**Test.** The case `follower-stuck-on-helper-minimum`.

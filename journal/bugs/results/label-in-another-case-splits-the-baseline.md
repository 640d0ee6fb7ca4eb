# A label in another case split the baseline

**Found by** a model tester, on 0.8.0. Equal branches differed by +200%.

**Cause.** Figures were keyed by each version's spelling.

**Fix.** All spellings have the key of the oldest.

**Test.** `a_label_is_the_same_in_another_case`.

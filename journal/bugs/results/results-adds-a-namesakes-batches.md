# `results` added the batches of an earlier task of the same name

**Found by** a model tester, on 0.8.0. Milliseconds were taken for seconds.

**Cause.** Only `collect --all` wrote the ID, and other lines were compared by their labels alone.

**Fix.** Every line has the ID. An older one must have the file's units and noise too, and no total above its `max`. Two tasks that are alike in all
that cannot be told apart in such lines.

**Test.** `a_batch_of_another_task_with_the_same_name_is_never_added`.

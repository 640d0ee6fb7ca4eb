# `results` left out the batches of 0.7.0 whose name is now read as a slice's

**Found by** a model tester, on 0.8.0. It gave 100 of 300 reports, and no note.

**Cause.** Such a line has the whole name in `task`.

**Fix.** That is parsed if the line has no version and no labels.

**Test.** `the_files_and_batches_of_earlier_releases_give_what_was_uploaded`.

# A figure is judged against what is due

**Problem.** `results` added each line as it read it, and then asked of each sum whether its slices reached over that sum's own time. A sum
cannot show what it lacks. Model testers found five gaps with no mark, four false marks and six mix-ups of identity, all in plain use.

**Design.** Every line is read first, and each batch is kept once, with the best that its copies say. A slice is due for the time that is asked
about, from its launch to its end. A property test holds the result against a plain sum of random reports: a figure without a mark is exact, and
one with a mark has a withheld or a crossing batch among its own slices.

| Question | Options | Chosen |
|---|---|---|
| Where do totals wait until all copies are read? | Reading the files twice fails for a pipe. Whole numbers of 16 bytes take a fifth of the files' size. | As varints, and only those in the span. |
| Who tells a slice's end? | A line from the follower also covers `task end`. But the Leader proves an end only 20 s later and does not date it, and `collect --json` and Python have no follower. | The public file, from `task apply`. Without it, later figures are marked, which is the safe side. |
| What of a slice that the file has lost? | Keeping it there would have collectors ask for a deleted task. | Its ID proves its parameters. The file keeps only its start and end. Making it due as far as its lines go took marks off short figures. |
| Is a period marked whose batch reaches into the next? | The first proposal marked only the later one. A test then showed 50% for a true 25%, unmarked. | Both are. |
| Is time after the last batch marked? | It may have had no reports. Nothing can show that, since a Leader does not tell an empty bucket from a short one. | Yes, if the question asks about it. So is a day that is still running. |
| Which way is a time inside a bucket rounded? | Down would add a bucket that 0.8.0 left out. Refusing would break `--from "7d ago"`. | Up. |

**What it cannot know.** Reports that are dated before their slice was added are due only once a batch shows some. Nothing shows what time the next numbered batch has, so
that gives [a note on all time that has not expired](../bugs/results/backlog-of-a-sized-task-goes-unmarked.md).

**Cost.** For 200,000 lines of a small ping, 100 MB in all, one run each of a development build on a busy machine took 1.4 s of CPU in place of 0.7 s.
With `--compare` it took 3.1 s in place of 0.8 s, and 420 MB in place of 48 MB, since one stratum held 50,000 hours. Sixteen lines take 0.05 s.
Comparing one stretch of time at once then took 200,000 lines of a histogram from 3.3 s and 498 MB to 2.7 s and 269 MB, where 0.8.0 takes 1.0 s and 46 MB (three runs each).

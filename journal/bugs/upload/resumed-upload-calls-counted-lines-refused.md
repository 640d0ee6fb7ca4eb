# A resumed upload called counted lines refused

Found by a model tester, working on the clients.

**How it showed.** An upload lost its replies, its hour was collected with all 200 lines, and the resumed run called all 200
`refused`, which invites sending them anew.

**Cause.** The doubt that an earlier try leaves was kept for one process only.

**Fix.** A resumed upload calls every failure `unknown`. Lines that the Leader no longer takes are listed apart, since
resuming again will not settle them.

**Cost.** A line that no run ever sent is `unknown` too: the options for resuming do not say which those are.

**Test.** `lines_that_are_resumed_without_their_time_do_not_count_again_in_another_bucket`, which used to demand the word
`refused` for lines that had counted.

# Open: tests of size waste a narrow link

A model tester found this with Janus 0.9 and 0.7.152 as the Helper. Every total was exact.

**What happens.** A real job stays within a size that [has been seen to pass](../../decisions/testing-the-helper.md#size). Padded tests
find that size, by doubling from 15 KB, for each task on each node. On a link of 500 kbit/s, nine backlogs of 40 to 50 s used 46 to
83% of the link, and sent 2 to 83% more bytes than they had. TCP resent under 3 kB. In the run that was traced, one test of 491,520 bytes held
the link for 9.6 s. In another, a small task waited for 52 s of a drain of 60.

In one run Janus 0.9 deferred its jobs, and a process was killed or paused every 4 to 15 s. Three tasks then counted nothing for two minutes.
Their logs show one-report requests in turn, so the likely cause is that each restart began the tests anew.

**Outlook.** No fix has been tried. The tasks at one address could share what passes, and a job within that size could go while a larger is
tested. Sharing is a guess, since a proxy can limit each path differently, and a job that it cuts off can never be split.

**Test.** `tests_of_size_take_under_a_twentieth_of_a_narrow_link` is expected to fail. It shows 16%.

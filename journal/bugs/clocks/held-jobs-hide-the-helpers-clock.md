# A Helper's clock that held back every job raised no alarm of its own

**Found by** a model tester, in one run of four with the Helper's clocks three hours behind.

**How it showed.** `reports_retried` was raised, and `helper_clock` was not. Nothing was lost.

**Cause.** The clocks were compared on a job's reply or in a test of the task. A working task is not tested again, and the test of dates
let no job go.

**Fix.** A date that is too early has the task tested again.

**Cost.** One more test job every five seconds, while reports are held.

**Test.** `a_helpers_clock_raises_its_alarm_though_it_holds_back_every_job`, in the simulator.

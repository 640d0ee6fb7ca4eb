# The watermark stood still while control's lead kept changing

Found by a model tester, working on the specifications. With control's leader crashing every 40 s, a replaced token
never lapsed.

**Cause.** Each new leader slept a whole minute before it moved the watermark or looked at the key schedule.

**Fix.** A new leader takes its first step after 10 s. That step is at most 100 s long, so the watermark still never
outruns ten times real time.

**Cost.** One more entry in control for each change of leader.

**Test.** `clock_faults::the_watermark_keeps_up_while_controls_lead_changes_every_half_minute` in the simulator.

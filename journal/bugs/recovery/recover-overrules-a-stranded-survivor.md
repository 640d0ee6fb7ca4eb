# `recover` overruled a survivor that had gone on alone and rebooted

**Found by** a model tester, working on the operator's tools.

**How it showed.** A recovered node took 300 uploads alone, and rebooted. `status` pointed at the other survivor, `recover` there objected to
nothing, and the hour was released as 100 of 400.

**Cause.** A sole voter without its mark answers "empty", although its files are whole.

**Fix.** `recover` asks such a node where its log ends, and `status` lists the replica as halted, with the remedy. A survivor that still runs
0.4.0 cannot say.

**Test.** `hosts::survivors::a_survivor_that_went_on_alone_and_has_rebooted_objects`.

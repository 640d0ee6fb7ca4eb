# Behind a proxy that never passed inquiries, a splitsum Helper was treated as other software

**Found by** a model tester, who tried to break the last repairs.

**How it showed.** A proxy knew only DAP's routes. When it passed a job on and answered 413, the job was split, and its hour
got `batchMismatch`. When it damaged two replies with a share alike, the share was stored although both receipts showed
the damage.

**Cause.** Only an answered inquiry recorded that a Helper vouches. A receipt could not, since a Helper gave receipts
before its cluster was raised to format 5.

**Fix.** A Helper gives receipts only from format 5 on, and gives one for a test job too. So the first test shows that it
vouches, and a reply with a wrong receipt is never believed. Refused jobs would then have waited for an operator behind such
a proxy, so an inquiry that fails is sent again to `aggregation_jobs`, where the Helper knows it by a MAC at its end.

**Two more holes of the kind,** both first shown in the simulator. A job that was made while the Helper could not be
tested stayed a job for other software: a refusal took its send out of doubt, and it could be split while that send was
still on its way. It now becomes gated when it first goes to a Helper that vouches (`GateJob`). And a test over an old
link could record that the Helper behind a new one vouches, which stopped its jobs. The record now names the addresses.

**A proxy that hides receipts too** still got a counted job split. So the first inquiry is also repeated as a job, if the Helper
has described the task or the task's ID is bound, since only splitsum takes such an offer.

**An imported task** has no such ID, so that proxy still hid that its Helper was splitsum. An inquiry as a job would give every other
Helper malformed jobs. So the sign now travels in DAP's own messages (`aggregator/src/greeting.rs`): the test report's ID ends in a MAC
under the verify key, and a Helper that vouches adds a second answer to its reply, with another MAC. Other software sees an ordinary
test job. The greeting is taken as proof and not as a hint, or one lost inquiry would bring back the rules for other software.

**Cost.** A Helper of 0.4.0 refuses one more small request with each test. Behind such a proxy each inquiry takes two requests. A job that was made in an outage takes one more lane entry.

**A proxy that checks DAP's framing** passed the greeting but no inquiry in either form, and so stopped the task. An inquiry is now a well-formed job, and its
answer a well-formed reply, so it passes wherever a job of one report does. `a_proxy_that_passes_only_well_formed_dap_stops_no_task` pins it. A proxy that picks
inquiries out all the same still stops the task, with an alarm. Going on without them would let it change a job.

The first version knew an inquiry by its last bytes alone, on the wrong guess that no client can choose those of a verifier share. A model tester made the proof's
polynomials constant, and one such report stopped its job for good. An inquiry now carries a MAC, and anything else is a job.
`a_job_that_ends_as_an_inquiry_does_is_answered_as_a_job` pins it.

**A Helper that was upgraded after its Leader** was never tested again behind such a proxy, as a model tester found, and so never known to vouch. A Helper
that does not vouch is now tested once a minute, which other software counts as a rejected report.
`a_helper_that_begins_to_vouch_behind_a_proxy_that_hides_it_is_found_out` pins it.

**Test.** The cases `hidden-inquiries-split-counted-job` and `bare-dap-proxy-spoils-job`, each in all its modes. In the simulator,
`a_proxy_that_has_always_hidden_inquiries_splits_no_counted_job_and_stops_none`,
`nor_does_one_that_has_always_hidden_all_of_splitsums_headers_too`,
`a_job_from_before_the_helper_was_known_to_vouch_is_not_split_while_a_send_may_yet_arrive` and
`a_test_over_the_old_link_says_nothing_of_the_helper_behind_a_new_one`.

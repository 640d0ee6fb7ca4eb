# A test job that a proxy refuses is taken for an answer

**Found by** a model, which looked elsewhere for [the fence's mistake](fence-after-a-refused-test.md). It was seen in the simulator, and not tried on real processes.

**How it shows.** A proxy calls everything invalid. The Leader then stored a single, damaged copy of the Helper's share, and the batch never decrypted. A node without control also
went on acknowledging uploads after the Helper's end.

**Cause.** `leader/collection/batch_driver.rs` and `leader/peer/lone_watch.rs` took any test that did not describe the task for an answer of other software.

**Fix.** Both go by `Finding::is_of_other_software`, for which a refusal shows nothing. A risky interval is still withheld after a refused test. Asking could lose its
sound buckets, and waiting would never end at a Helper that refuses all tests.

**Cost.** The Leader waits for good at a Helper that both gives its share only once and calls every test invalid.

**Tests.** In the simulator, `no_outage_and_no_refusal_of_everything_settles_another_helpers_share` and `a_node_without_control_hears_of_an_end_after_its_test_was_refused`.

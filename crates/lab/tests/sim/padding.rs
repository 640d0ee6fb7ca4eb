//! What a collector can learn by uploading reports of its own. DAP's uploads are anonymous, so this is open.

use crate::harness::*;

/// Nothing tells the collector's reports from a real client's: they are made by the same code, for the same public keys.
#[test]
#[should_panic(expected = "the collector has read one client's measurement")]
fn a_collector_that_pads_a_short_batch_learns_no_measurement() {
    each_draft_with(
        |task| task.min_batch_size = 10,
        async |sim, task| {
            let (time, batch) = sim.past(task);
            let victim = sim.store(task, time, 1).await;
            let padding = sim.store(task, time, 10).await;
            let mut totals = sim.collect(task, batch).await.unwrap().totals;
            padding.iter().for_each(|report| totals[report.counter] -= 1);
            let guess = totals.iter().position(|&total| total == 1);
            assert_ne!(guess, Some(victim[0].counter), "the collector has read one client's measurement");
        },
    );
}

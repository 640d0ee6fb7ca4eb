//! Uploads that share an entry.

use aggregator::{Cadence, Habit};
use dap::Draft;
use futures::future::join_all;
use state::lane::Store;
use tokio::time::{Duration, Instant, sleep, sleep_until};

use crate::harness::*;

/// Sends `count` uploads of about this many `bytes`, 5 ms apart, and has `check` see how many entries they took. The first time their
/// connections had not rested, and the second time they had for `rest`.
fn entries_for(count: u64, bytes: usize, rest: Duration, check: impl FnOnce([u64; 2])) {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let (task, node) = (&sim.task(0), sim.leader.any_node().unwrap());
        let (time, batch) = sim.past(task);
        let reports = sim.reports(task, time, 4);
        sim.deliver(&reports).await;
        let body = bytes::Bytes::from(reports[0].bytes.repeat(bytes.div_ceil(reports[0].bytes.len())));
        let known = node.cache().unwrap().task(&task.dap.id).unwrap().clone();
        let entries_after = async |rest| {
            let (mut habit, replied) = (Habit::default(), Instant::now().into_std());
            habit.note_reply(replied);
            let leeway = Cadence::new(&node.settings).leeway(&habit, replied + rest);
            // Periods end on the grid, so where a burst begins decides how many of them it spans.
            sleep_until(node.grid().next(Instant::now() + secs(1), secs(1))).await;
            let before = sim.leader.sent::<Store>();
            let upload = async |nth: u64| {
                sleep(Duration::from_millis(5 * nth)).await;
                node.leader().unwrap().uploads.upload(&known, body.clone(), leeway).await.unwrap();
            };
            join_all((0..count).map(upload)).await;
            sim.leader.sent::<Store>() - before
        };
        check([entries_after(Duration::ZERO).await, entries_after(rest).await]);
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
    });
}

#[test]
fn bulk_uploads_share_entries_only_if_their_senders_can_wait() {
    entries_for(8, 130 << 10, secs(1), |entries| assert!(matches!(entries, [8, ..=3]), "{entries:?}"));
}

#[test]
fn single_uploads_with_handlers_share_entries_if_their_connections_have_rested() {
    entries_for(100, 1, secs(1) / 10, |[hurried, rested]| {
        assert!(hurried > 2 * rested, "{hurried} {rested}")
    });
}

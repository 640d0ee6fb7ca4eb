//! Uploads that share an entry.

use dap::Draft;
use futures::future::join_all;
use state::lane::Store;
use tokio::time::{Duration, Instant, sleep, sleep_until};

use crate::harness::*;

#[test]
fn bulk_uploads_share_entries_only_if_their_senders_can_wait() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let (task, node) = (&sim.task(0), sim.leader.any_node().unwrap());
        let (time, batch) = sim.past(task);
        let reports = sim.reports(task, time, 4);
        sim.deliver(&reports).await;
        let body = bytes::Bytes::from(reports[0].bytes.repeat((130 << 10) / reports[0].bytes.len()));
        let known = node.cache().unwrap().task(&task.dap.id).unwrap().clone();
        let entries_for = async |is_patient| {
            // Periods end on the grid, so where a burst begins decides how many of them it spans.
            sleep_until(node.grid().next(Instant::now() + secs(1), secs(1))).await;
            let before = sim.leader.sent::<Store>();
            let upload = async |nth: u64| {
                sleep(Duration::from_millis(5 * nth)).await;
                node.leader().unwrap().uploads.upload(&known, body.clone(), is_patient).await.unwrap();
            };
            join_all((0..8).map(upload)).await;
            sim.leader.sent::<Store>() - before
        };
        assert_eq!(entries_for(false).await, 8);
        assert!(entries_for(true).await <= 3);
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
    });
}

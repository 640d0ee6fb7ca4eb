//! HPKE keys that clients have built in, over days of cluster time.

use dap::Draft;
use futures::future::join_all;
use state::{
    Format, NodeId,
    control::{CloseKey, KeyState, ReopenKey},
};
use tokio::time::sleep;

use crate::harness::*;

/// Rotates both operators' keys. The task's clients go on using the first ones.
async fn rotate_both(sim: &Sim) {
    for cluster in [&sim.leader, &sim.helper] {
        cluster.any_node().unwrap().rotate_key(1).await.unwrap().unwrap();
    }
}

#[test]
fn a_client_that_never_fetches_keys_is_counted_long_after_they_retire() {
    scenario(Setup::new([short_lived_task()]), async |sim| {
        let task = sim.task(0);
        rotate_both(sim).await;
        // Format version 1 would have closed the keys by now, and deleted them.
        sim.skip(secs(4 * DAY_SECS + task.settings.expire_after_secs)).await;
        let (time, batch) = sim.past(&task);
        sim.store(&task, time, 3).await;
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 3);
        for cluster in [&sim.leader, &sim.helper] {
            until("control hears of the use", async || {
                cluster.metadata().keys[0].usage.last_used > Some(time)
            })
            .await;
            assert_eq!(cluster.metadata().keys[1].usage.last_used, None);
        }
        sim.finish().await;
    });
}

#[test]
fn raising_the_format_lets_a_client_with_a_closed_key_upload_again() {
    scenario(Setup { format: Format::V1, ..Setup::new([short_lived_task()]) }, async |sim| {
        let task = sim.task(0);
        rotate_both(sim).await;
        sim.skip(secs(2 * DAY_SECS + 3600)).await;
        for cluster in [&sim.leader, &sim.helper] {
            assert_eq!(cluster.metadata().keys[0].state, KeyState::Closed);
        }
        sim.raise_formats().await;
        sim.skip(secs(2 * DAY_SECS + task.settings.expire_after_secs)).await;
        let (time, batch) = sim.past(&task);
        sim.store(&task, time, 3).await;
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 3);
        sim.finish().await;
    });
}

#[test]
fn reports_that_were_stored_before_their_keys_closed_are_counted_after_an_outage() {
    each_draft_with(short_lived, async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.wire.script(|_| Act::Lose);
        sim.store(task, time, 3).await;
        rotate_both(sim).await;
        for cluster in [&sim.leader, &sim.helper] {
            let close = CloseKey { id: 1, force: true, now: cluster.time() };
            until("the key closes", async || cluster.order(&close).await.is_ok()).await;
        }
        sim.skip(secs(DAY_SECS - 3600)).await;
        sim.heal();
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 3);
        sim.finish().await;
    });
}

#[test]
fn every_node_takes_uploads_under_a_key_as_soon_as_it_is_reopened() {
    each_draft(async |sim, task| {
        rotate_both(sim).await;
        let close = CloseKey { id: 1, force: true, now: sim.leader.time() };
        until("the key closes", async || sim.leader.order(&close).await.is_ok()).await;
        sleep(secs(5)).await;
        sim.leader.order(&ReopenKey { id: 1, now: sim.leader.time() }).await.unwrap();
        let upload = async |node| sim.upload(node, &sim.reports(task, sim.past(task).0, 1)).await;
        assert_eq!(join_all(sim.leader.ids().into_iter().map(upload)).await, [[Upload::Stored]; 3]);
        sim.finish().await;
    });
}

#[test]
fn after_a_stop_a_keys_use_is_dated_rightly_and_a_new_key_waits_a_minute_for_a_silent_node() {
    scenario(Setup::new([TaskSpec::new(Draft::V09)]), async |sim| {
        let (task, leader) = (sim.task(0), &sim.leader);
        leader.ids().into_iter().for_each(|id| leader.crash(id));
        [leader, &sim.helper].into_iter().for_each(|cluster| sim.set_clocks(cluster, 6 * 3600));
        [NodeId(1), NodeId(2)].into_iter().for_each(|id| leader.start(id));
        let (time, _) = sim.past(&task);
        sim.store(&task, time, 1).await;
        let used =
            until("control hears of the use", async || leader.metadata().keys[0].usage.last_used).await;
        assert!(used > time);

        leader.any_node().unwrap().rotate_key(1).await.unwrap().unwrap();
        sleep(secs(70)).await;
        assert_eq!(leader.metadata().newest_key().state, KeyState::Advertised);
    });
}

fn short_lived_task() -> TaskSpec {
    let mut spec = TaskSpec::new(Draft::V09);
    short_lived(&mut spec);
    spec
}

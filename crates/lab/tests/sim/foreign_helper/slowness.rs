//! A Helper that has room to spare, but takes long to answer, or that one node cannot reach.

use state::{NodeId, lane::FinishJob};
use tokio::time::sleep;

use crate::harness::*;

#[test]
fn once_a_slow_helper_has_answered_each_job_is_sent_only_once() {
    each_draft(async |sim, task| {
        let (time, sends) = (sim.past(task).0, sim.wire.always(|| Act::Delay(secs(6))));
        sim.upload(NodeId(1), &sim.reports(task, time, 1)).await;
        sim.drain(task).await;
        let before = sends();
        for _ in 0..20 {
            sim.upload(NodeId(1), &sim.reports(task, time, 1)).await;
            sleep(secs(2)).await;
        }
        sim.drain(task).await;
        assert_eq!(sends() - before, sim.leader.committed::<FinishJob>().len() as u64 - 1);
    });
}

#[test]
fn a_share_that_always_takes_a_minute_is_waited_for() {
    each_draft(async |sim, task| {
        sim.make_helper_foreign().await;
        let (time, batch) = sim.past(task);
        sim.store(task, time, 4).await;
        sim.drain(task).await;
        sim.wire.proxy(|_| Act::Delay(secs(60)));
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
    });
}

#[test]
fn a_node_that_alone_cannot_reach_the_helper_holds_up_no_batch() {
    for node in [1, 2, 3].map(NodeId) {
        each_draft(async |sim, task| {
            let (time, batch) = sim.past(task);
            *sim.wire.cut_off.lock() = Some(node);
            for id in sim.leader.ids() {
                sim.upload(id, &sim.reports(task, time, 2)).await;
            }
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 6);
            sim.finish().await;
        });
    }
}

#[test]
fn a_node_that_alone_is_turned_away_by_a_proxy_holds_up_no_batch() {
    for node in [1, 2, 3].map(NodeId) {
        for (status, part) in [(403, "/"), (502, "/"), (403, "/tasks/"), (404, "/aggregat")] {
            each_draft(async |sim, task| {
                let (time, batch) = sim.past(task);
                *sim.wire.barred.lock() = Some((node, status, part));
                for id in sim.leader.ids() {
                    sim.upload(id, &sim.reports(task, time, 2)).await;
                }
                assert_eq!(sim.collect(task, batch).await.unwrap().count, 6);
                sim.finish().await;
            });
        }
    }
}

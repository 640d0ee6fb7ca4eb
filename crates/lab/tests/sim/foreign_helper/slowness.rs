//! A Helper that has room to spare, but takes long to answer, or that one node cannot reach.

use std::sync::atomic::Ordering::Relaxed;

use dap::Draft;
use state::{NodeId, control::SetHelperLink, lane::FinishJob};
use tokio::time::{sleep, timeout};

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
fn a_node_whose_path_to_the_helper_passes_probes_and_loses_jobs_holds_up_a_batch_only_for_seconds() {
    for node in [1, 2, 3].map(NodeId) {
        each_draft(async |sim, task| {
            let (time, batch) = sim.past(task);
            sim.wire.passes_empty_requests.store(true, Relaxed);
            *sim.wire.cut_off.lock() = Some(node);
            let began = tokio::time::Instant::now();
            for id in sim.leader.ids() {
                sim.upload(id, &sim.reports(task, time, 2)).await;
            }
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 6);
            assert!(began.elapsed().as_secs() < 30, "{:?}", began.elapsed());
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

#[test]
fn nor_does_one_that_is_turned_away_only_for_put_and_post() {
    for node in [1, 2, 3].map(NodeId) {
        each_draft(async |sim, task| {
            let (time, batch) = sim.past(task);
            sim.wire.spares_reads.store(true, Relaxed);
            *sim.wire.barred.lock() = Some((node, 403, "/"));
            for id in sim.leader.ids() {
                sim.upload(id, &sim.reports(task, time, 2)).await;
            }
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 6);
            sim.finish().await;
        });
    }
}

#[test]
fn one_address_that_refuses_everything_holds_up_no_batch() {
    for (status, is_foreign) in [404, 413, 403, 400].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        each_draft(async |sim, task| {
            if is_foreign {
                sim.make_helper_foreign().await;
            }
            spoil_one_of_two_addresses(sim, task, status).await;
            let (time, batch) = sim.past(task);
            sim.store(task, time, 6).await;
            // A 400 may be about the request, so it is not sent elsewhere until the next attempt.
            let limit = secs(if status == 400 { 40 } else { 9 });
            let collected = timeout(limit, sim.collect(task, batch)).await;
            assert_eq!(collected.expect("the batch waits").unwrap().count, 6);
            sim.finish().await;
        });
    }
}

/// Links the task to two of the Helper's nodes, and has the second answer everything with `status`.
async fn spoil_one_of_two_addresses(sim: &Sim, task: &TaskInfo, status: u16) {
    let mut link = task.leader_settings(&sim.helper).helper.unwrap();
    link.urls.truncate(2);
    sim.leader.order(&SetHelperLink { task: task.key, link }).await.unwrap();
    *sim.wire.refusing.lock() = Some((NodeId(2), status));
}

#[test]
fn nor_does_it_hide_a_limit_on_size_at_the_other() {
    each_draft(async |sim, task| {
        spoil_one_of_two_addresses(sim, task, 404).await;
        sim.wire.proxy(|sent| match sent.request.body().len() {
            ..20_000 => Act::Pass,
            _ => Act::Refuse(dap::Problem::plain(413, "too large")),
        });
        let (time, batch) = sim.past(task);
        sim.upload(NodeId(1), &sim.reports(task, time, 300)).await;
        let collected = timeout(secs(20), sim.collect(task, batch)).await;
        assert_eq!(collected.expect("the batch waits").unwrap().count, 300);
    });
}

#[test]
fn an_address_that_answers_with_an_empty_page_is_not_polled() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let task = sim.task(0);
        spoil_one_of_two_addresses(sim, &task, 200).await;
        for back in 0..10 {
            let time = sim.past(&task).0.minus(600 * back);
            sim.store(&task, time, 2).await;
            let batch = dap::Interval::of(task.dap.bucket_of(time));
            timeout(secs(9), sim.collect(&task, batch)).await.expect("the batch waits").unwrap();
        }
    });
}

#[test]
fn a_share_that_always_takes_a_quarter_of_an_hour_is_waited_for() {
    each_draft(async |sim, task| {
        sim.make_helper_foreign().await;
        let mut link = task.leader_settings(&sim.helper).helper.unwrap();
        link.urls.truncate(1);
        sim.leader.order(&SetHelperLink { task: task.key, link }).await.unwrap();
        let (time, batch) = sim.past(task);
        sim.store(task, time, 4).await;
        sim.drain(task).await;
        _ = sim.wire.always(|| Act::Delay(secs(900)));
        let mut job = sim.collection(task, batch);
        let result = timeout(secs(4000), async {
            loop {
                match sim.poll(&mut job).await {
                    Some(result) => break result,
                    None => sleep(secs(10)).await,
                }
            }
        });
        assert_eq!(result.await.expect("the share never comes").unwrap().count, 4);
    });
}

#[test]
fn a_share_comes_soon_after_its_requests_have_been_lost_for_an_hour() {
    each_draft(async |sim, task| {
        sim.make_helper_foreign().await;
        let (time, batch) = sim.past(task);
        sim.store(task, time, 4).await;
        sim.drain(task).await;
        _ = sim.wire.always(|| Act::Lose);
        let mut job = sim.collection(task, batch);
        sim.keeps_waiting(&mut job, secs(30)).await;
        sleep(secs(4000)).await;
        sim.heal();
        let collected = timeout(secs(160), sim.wait(&mut job)).await;
        assert_eq!(collected.expect("a lost request is still waited for").unwrap().count, 4);
    });
}

#[test]
fn a_helper_that_defers_every_answer_for_minutes_has_its_reports_counted() {
    // The time that an answer takes, the Helper's `Retry-After`, and how long the count may take.
    for (takes, retry_after, limit) in [(0, 300, 20), (200, 300, 1500), (200, 1, 3000)] {
        scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
            let task = sim.task(0);
            sim.make_helper_foreign().await;
            sim.wire.proxy(move |_| Act::DeferFor(secs(takes), secs(retry_after)));
            let (time, batch) = sim.past(&task);
            sim.upload(NodeId(1), &sim.reports(&task, time, 4)).await;
            let counted = timeout(secs(limit), async {
                while sim.counts(&sim.leader, &task).await.pending > 0 {
                    sleep(secs(5)).await;
                }
            });
            counted.await.expect("nothing counts");
            sim.heal();
            assert_eq!(sim.collect(&task, batch).await.unwrap().count, 4);
        });
    }
}

#[test]
fn a_new_link_ends_a_long_wait_for_the_old_one() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let task = sim.task(0);
        sim.make_helper_foreign().await;
        sim.wire.proxy(|_| Act::DeferFor(secs(100_000), secs(3600)));
        let (time, batch) = sim.past(&task);
        sim.store(&task, time, 4).await;
        sleep(secs(100)).await;
        sim.heal();
        let mut link = task.leader_settings(&sim.helper).helper.unwrap();
        link.urls.pop();
        sim.leader.order(&SetHelperLink { task: task.key, link }).await.unwrap();
        let collected = timeout(secs(60), sim.collect(&task, batch)).await;
        assert_eq!(collected.expect("the old link is still waited for").unwrap().count, 4);
    });
}

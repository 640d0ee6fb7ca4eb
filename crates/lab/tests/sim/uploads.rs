//! What an upload's answer promises.

mod disks;

use std::{slice, time::Duration};

use aggregator::AlarmKind;
use dap::{Draft, TaskId};
use futures::future::join_all;
use state::{NodeId, aggregates::Close, control::ReadMetadata, lane::Store};
use tokio::time::{Instant, sleep, sleep_until};

use crate::harness::*;

#[test]
fn reports_are_collected_exactly_and_late_ones_are_refused() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 10).await;
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 10);
        assert_eq!(sim.deliver(&sim.reports(task, time, 1)).await, [Upload::Refused(Refusal::TooLate)]);
        sim.finish().await;
    });
}

#[test]
fn a_report_sent_to_every_node_counts_once() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        let reports = sim.reports(task, time, 3);
        // Twice in one request, too.
        let twice = [&reports[..], &reports].concat();
        join_all(sim.leader.ids().into_iter().map(|id| sim.upload(id, &twice))).await;
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 3);
        assert_eq!(sim.counts(&sim.leader, task).await.duplicate, 15);
        sim.finish().await;
    });
}

#[test]
fn one_id_counts_once_across_buckets_and_again_in_another_task() {
    scenario(Setup::new([TaskSpec::new(Draft::V09); 2]), async |sim| {
        let (tasks, time) = (sim.tasks(), sim.leader.time());
        let id = sim.store(&tasks[0], time, 1).await[0].id;
        for (task, time) in [(&tasks[0], time.minus(3600)), (&tasks[1], time)] {
            assert_eq!(sim.deliver(&[sim.make(task, id, time, None)]).await, [Upload::Stored]);
        }
        sim.finish().await;
        let [first, second] =
            [sim.counts(&sim.leader, &tasks[0]).await, sim.counts(&sim.leader, &tasks[1]).await];
        assert_eq!([first.aggregated, first.duplicate, second.aggregated], [1, 1, 1]);
    });
}

#[test]
fn there_is_no_success_before_the_entry_commits() {
    each_draft(async |sim, task| {
        let entries = sim.leader.hold::<Store>(Leg::Request, None);
        let reports = sim.reports(task, sim.leader.time(), 1);
        assert_eq!(sim.upload(NodeId(1), &reports).await, [Upload::Unknown]);
        drop(entries);
        sim.finish().await;
        assert_eq!(sim.counts(&sim.leader, task).await.aggregated, 1);
    });
}

#[test]
fn a_copy_that_finds_its_bucket_closed_is_no_success_and_claims_nothing() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 2).await;
        let (late, entries) = (sim.reports(task, time, 1), sim.leader.hold::<Store>(Leg::Request, None));
        let close = async {
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 2);
            drop(entries);
        };
        assert_ne!(tokio::join!(sim.upload(NodeId(1), &late), close).0, [Upload::Stored]);
        assert!(sim.env.marks().contains(&Mark::StoreFoundBucketClosed));
        sleep(secs(3)).await;
        sim.deliver(&[sim.make(task, late[0].id, sim.leader.time(), None)]).await;
        sim.finish().await;
        assert_eq!(sim.counts(&sim.leader, task).await.aggregated, 3);
    });
}

#[test]
fn a_refusal_is_not_definite_while_another_attempt_may_have_stored_the_report() {
    // The first attempt is either still unanswered when the second is refused, or has timed out.
    for wait in [0, 6] {
        each_draft(async |sim, task| {
            let (time, batch) = sim.past(task);
            sim.store(task, time, 2).await;
            let (report, first_reply) =
                (sim.reports(task, time, 1), sim.leader.hold_next::<Store>(Leg::Reply));
            let close = async {
                first_reply.caught().await;
                let _second_offers = sim.leader.hold::<Store>(Leg::Request, None);
                assert_eq!(sim.collect(task, batch).await.unwrap().count, 3);
                sleep(secs(wait)).await;
            };
            assert_eq!(tokio::join!(sim.upload(NodeId(1), &report), close).0, [Upload::Unknown]);
            sim.finish().await;
        });
    }
}

#[test]
fn a_slow_lane_is_stepped_around_and_its_copy_removed() {
    each_draft(async |sim, task| {
        let (slow, start) = (sim.leader.hold_next::<Store>(Leg::Request), Instant::now());
        let reports = sim.reports(task, sim.leader.time(), 1);
        assert_eq!(sim.upload(NodeId(1), &reports).await, [Upload::Stored]);
        assert!(start.elapsed() < Duration::from_millis(250));
        drop(slow);
        sim.finish().await;
        let counts = sim.counts(&sim.leader, task).await;
        assert_eq!([counts.stored, counts.aggregated, counts.duplicate], [2, 1, 1]);
    });
}

#[test]
fn second_offers_end_while_every_lane_is_as_slow() {
    each_draft(async |sim, task| {
        let mut offers = 0;
        for _ in 0..30 {
            let (slow, before) = (sim.leader.hold_next::<Store>(Leg::Request), sim.leader.sent::<Store>());
            let _later_offers = sim.leader.hold::<Store>(Leg::Request, None);
            let release = async move {
                sleep(Duration::from_millis(200)).await;
                drop(slow);
            };
            let reports = sim.reports(task, sim.leader.time(), 1);
            assert_eq!(tokio::join!(sim.upload(NodeId(1), &reports), release).0, [Upload::Stored]);
            offers = sim.leader.sent::<Store>() - before;
        }
        assert_eq!(offers, 1);
        sim.finish().await;
    });
}

#[test]
fn an_entry_in_a_queue_that_keeps_moving_gets_no_second_offer() {
    each_draft(async |sim, task| {
        // Entries come every 20 ms, and the lane takes one every 50 ms. So the last waits for 0.6 s.
        let (start, before) = (Instant::now(), sim.leader.sent::<Store>());
        let upload = async |nth: u32| {
            sleep(nth * Duration::from_millis(20)).await;
            let slow = sim.leader.hold_next::<Store>(Leg::Reply);
            let release = async move {
                sleep_until(start + (nth + 1) * Duration::from_millis(50)).await;
                drop(slow);
            };
            let reports = sim.reports(task, sim.leader.time(), 1);
            assert_eq!(tokio::join!(sim.upload(NodeId(1), &reports), release).0, [Upload::Stored]);
        };
        join_all((0..20).map(upload)).await;
        assert_eq!(sim.leader.sent::<Store>() - before, 20);
        sim.finish().await;
    });
}

#[test]
fn a_full_disk_defers_uploads_and_the_queue_still_drains() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 3).await;
        sim.leader.ids().into_iter().for_each(|id| sim.leader.host(id, |host| host.disk_is_full = true));
        assert_eq!(sim.upload(NodeId(1), &sim.reports(task, time, 1)).await, [Upload::Unknown]);
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 3);
        until("the alarm is raised", async || sim.leader.has_alarm(AlarmKind::DiskLow)).await;
        sim.finish().await;
    });
}

#[test]
fn a_new_task_works_at_once_on_nodes_whose_cache_lacks_it() {
    scenario(Setup::new([]), async |sim| {
        for draft in DRAFTS {
            let task = sim.add_task(&TaskSpec::new(draft)).await;
            let reports = sim.reports(&task, sim.leader.time(), 3);
            let uploads = sim
                .leader
                .ids()
                .into_iter()
                .zip(&reports)
                .map(|(id, it)| sim.upload(id, slice::from_ref(it)));
            assert_eq!(join_all(uploads).await.concat(), [Upload::Stored; 3]);
        }
    });
}

#[test]
fn a_node_that_cannot_reach_control_calls_no_task_unknown() {
    scenario(Setup::new([]), async |sim| {
        sim.leader.partition(&[NodeId(3)].into());
        let task = sim.add_task(&TaskSpec::new(Draft::V09)).await;
        assert_eq!(sim.upload(NodeId(3), &sim.reports(&task, sim.leader.time(), 1)).await, [Upload::Unknown]);
    });
}

#[test]
fn a_read_that_began_before_a_task_was_added_does_not_make_it_unknown() {
    scenario(Setup::new([]), async |sim| {
        let old_reads = sim.leader.hold::<ReadMetadata>(Leg::Reply, None);
        sleep(secs(2)).await;
        let task = sim.add_task(&TaskSpec::new(Draft::V09)).await;
        let reports = sim.reports(&task, sim.leader.time(), 1);
        let release = async {
            sleep(Duration::from_millis(100)).await;
            drop(old_reads);
        };
        assert_eq!(tokio::join!(sim.upload(NodeId(1), &reports), release).0, [Upload::Stored]);
    });
}

#[test]
fn requests_for_unknown_tasks_share_few_reads_of_control() {
    scenario(Setup::new([]), async |sim| {
        let (before, start) = (sim.leader.sent::<ReadMetadata>(), Instant::now());
        join_all((0..500).map(async |at| {
            sleep(Duration::from_millis(2 * at)).await;
            let path = format!("/v09/hpke_config?task_id={}", TaskId(sim.env.bytes()));
            let reply =
                sim.leader.serve(NodeId(1), http::Request::get(path).body([][..].into()).unwrap()).await;
            assert_eq!(reply.unwrap().status(), 400);
        }))
        .await;
        assert!(sim.leader.sent::<ReadMetadata>() - before < 20 && start.elapsed() < secs(2));
    });
}

#[test]
fn a_key_that_a_nodes_cache_lacks_costs_no_report() {
    each_draft(async |sim, task| {
        let stale = |id| sim.leader.hold_from::<ReadMetadata>(Leg::Request, NodeId(id));
        let (at_upload, at_job) = (stale(1), [stale(2), stale(3)]);
        let at_helper = sim.helper.hold::<ReadMetadata>(Leg::Request, None);
        for cluster in [&sim.leader, &sim.helper] {
            cluster.any_node().unwrap().rotate_key(1).await.unwrap().unwrap();
        }
        task.use_newest_keys(&sim.leader, &sim.helper);
        let reports = sim.reports(task, sim.leader.time(), 1);
        let release = async |held, after| {
            sleep(after).await;
            drop::<Vec<Hold>>(held);
        };
        let upload = sim.upload(NodeId(1), &reports);
        assert_eq!(tokio::join!(upload, release(vec![at_upload], secs(1))).0, [Upload::Stored]);
        sim.leader.crash(NodeId(1));
        release(at_job.into(), secs(8)).await;
        release(vec![at_helper], secs(8)).await;
        sim.finish().await;
    });
}

#[test]
fn copies_of_one_id_in_two_sections_of_one_entry_have_different_owners() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let (task, time) = (sim.task(0), sim.leader.time());
        let first = sim.reports(&task, time, 1).remove(0);
        let twin = sim.make(&task, first.id, time.minus(3600), None);
        sim.deliver(&[first, twin]).await;
        sim.drain(&task).await;
        assert_eq!(sim.counts(&sim.leader, &task).await.duplicate, 1);
    });
}

#[test]
fn a_refusal_is_not_definite_after_an_attempt_with_an_unknown_outcome() {
    each_draft(async |sim, task| {
        let ((time, batch), lane) = (sim.past(task), sim.leader.lanes()[1]);
        let node = sim.leader.leader_of(lane);
        sim.store(task, time, 2).await;
        sim.drain(task).await;
        // This node and its lane have yet to hear of the seal, which the other lanes have applied.
        let unaware = (
            sim.leader.hold_from::<ReadMetadata>(Leg::Request, node),
            sim.leader.hold::<Close>(Leg::Request, Some(lane)),
        );
        let mut job = sim.collection(task, batch);
        sim.keeps_waiting(&mut job, secs(2)).await;
        let _first_reply = sim.leader.hold_next::<Store>(Leg::BrokenReply);
        assert_eq!(sim.upload(node, &sim.reports(task, time, 1)).await, [Upload::Unknown]);
        drop(unaware);
        assert_eq!(sim.wait(&mut job).await.unwrap().count, 3);
    });
}

#[test]
fn a_node_that_has_missed_a_seal_does_not_tell_a_device_to_date_its_values_into_that_bucket() {
    each_draft_with(
        |spec| spec.collect_early = true,
        async |sim, task| {
            let time = sim.leader.time();
            sim.store(task, time, 10).await;
            let is_follower = |id: &NodeId| *id != sim.leader.leader_of(state::GroupId::CONTROL);
            let id = sim.leader.ids().into_iter().find(is_follower).unwrap();
            let node = sim.leader.nodes().into_iter().find(|node| node.id == id).unwrap();
            let ask = async || node.leader().unwrap().uploads.objection_to(task.key, time).await;
            assert_eq!(ask().await.unwrap(), None);
            sim.leader.partition(&[id].into());
            sim.collect(task, dap::Interval::of(task.dap.bucket_of(time))).await.unwrap();
            assert!(!matches!(ask().await, Ok(None)), "the bucket is called open");
            sim.leader.mend_links();
            until("it knows", async || matches!(ask().await, Ok(Some(dap::Reason::BatchCollected)))).await;
        },
    );
}

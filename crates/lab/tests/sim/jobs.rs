//! The Leader's aggregation jobs. The history checks on every send that it is byte-identical.

use std::{collections::BTreeMap, time::Duration};

use aggregator::AlarmKind;
use crypto::Forgery;
use dap::{Draft, JobId, Reason};
use state::{
    NodeId,
    lane::{CreateJob, FinishJob, ReadWork},
    shard::{Claims, Commit},
};
use tokio::time::sleep;

use crate::harness::*;

fn fail_over(sim: &Sim) {
    sim.leader.ids().into_iter().for_each(|id| sim.leader.wipe(id));
    sim.leader.heal();
}

#[test]
fn a_job_whose_replies_are_lost_for_twenty_minutes_counts_once() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 3).await;
        sim.drain(task).await;
        sim.wire.script(|_| Act::LoseReply);
        sim.store(task, time, 5).await;
        let mut job = sim.collection(task, batch);
        sim.keeps_waiting(&mut job, secs(5)).await;
        sleep(secs(20 * 60)).await;
        assert_eq!(sim.counts(&sim.helper, task).await.aggregated, 8);
        assert!(sim.poll(&mut job).await.is_none() && sim.leader.has_alarm(AlarmKind::HelperUnavailable));
        sim.heal();
        assert_eq!(sim.wait(&mut job).await.unwrap().count, 8);
        sim.finish().await;
    });
}

#[test]
fn a_job_is_resent_unchanged_after_failover_key_rotation_and_ageing() {
    each_draft_with(short_lived, async |sim, task| {
        let (time, batch) = sim.past(task);
        let sends = sim.wire.always(|| Act::LoseReply);
        sim.store(task, time, 5).await;
        until("the Helper has the job", async || sim.counts(&sim.helper, task).await.aggregated == 5).await;
        for cluster in [&sim.leader, &sim.helper] {
            cluster.any_node().unwrap().rotate_key(1).await.unwrap().unwrap();
        }
        fail_over(sim);
        sim.skip(secs(DAY_SECS + 7200)).await;
        assert!(sim.helper.watermark() > task.settings.remembers_until(batch.start) && sends() > 10);
        fail_over(sim);
        sim.heal();
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 5);
        sim.finish().await;
    });
}

#[test]
fn pending_falls_to_zero_whenever_uploads_stop() {
    each_draft(async |sim, task| {
        // The last upload lands at each stage of the job before it.
        for gap_ms in (0..900).step_by(45) {
            for _ in 0..2 {
                sim.upload(NodeId(1), &sim.reports(task, sim.past(task).0, 1)).await;
                sleep(Duration::from_millis(gap_ms)).await;
            }
            sleep(secs(2)).await;
            assert_eq!(sim.counts(&sim.leader, task).await.pending, 0);
        }
        sim.finish().await;
    });
}

#[test]
fn a_tasks_first_report_is_aggregated_within_two_seconds_at_any_point_of_a_beat() {
    let is_late = |&seed: &u64| {
        let outcome = run(seed, async |env| {
            let sim = Sim::start(&env, &Setup::new([TaskSpec::new(DRAFTS[seed as usize % 2])])).await;
            let task = &sim.task(0);
            sleep(Duration::from_millis(13 * seed)).await;
            sim.upload(NodeId(1), &sim.reports(task, sim.past(task).0, 1)).await;
            sleep(secs(2)).await;
            assert_eq!(sim.counts(&sim.leader, task).await.pending, 0);
        });
        outcome.is_err()
    };
    assert_eq!(Vec::from_iter((0..24).filter(is_late)), [0; 0]);
}

#[test]
fn clean_up_between_any_two_steps_of_a_job_changes_no_count() {
    each_draft(async |sim, task| {
        let steps: [&dyn Fn(Leg) -> Hold; 5] = [
            &|leg| sim.leader.hold::<Claims>(leg, None),
            &|leg| sim.leader.hold::<CreateJob>(leg, None),
            &|leg| sim.helper.hold::<Claims>(leg, None),
            &|leg| sim.helper.hold::<Commit>(leg, None),
            &|leg| sim.leader.hold::<FinishJob>(leg, None),
        ];
        for (step, leg) in steps.iter().flat_map(|step| [(step, Leg::Request), (step, Leg::Reply)]) {
            let ((time, batch), held) = (sim.past(task), step(leg));
            sim.store(task, time, 4).await;
            held.caught().await;
            // The watermarks move, and every replica is rebuilt from a checkpoint and a purged log.
            sim.skip(secs(1200)).await;
            for cluster in [&sim.leader, &sim.helper] {
                cluster.ids().into_iter().for_each(|id| cluster.wipe(id));
                cluster.heal();
            }
            sleep(secs(3)).await;
            drop(held);
            sim.drain(task).await;
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
        }
        sim.finish().await;
    });
}

#[test]
fn entries_from_a_former_leader_change_nothing() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        let (fix, settle) = (
            sim.leader.hold_next::<CreateJob>(Leg::Request),
            sim.leader.hold_next::<FinishJob>(Leg::Request),
        );
        sim.store(task, time, 4).await;
        fix.caught().await;
        fail_over(sim);
        settle.caught().await;
        drop(fix);
        until("the old entry lands", async || sim.leader.committed::<CreateJob>().len() == 2).await;
        fail_over(sim);
        sim.drain(task).await;
        drop(settle);
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
        assert!(sim.env.marks().is_superset(&[Mark::FixFoundReportsTaken, Mark::SettledTwice].into()));
        sim.finish().await;
    });
}

#[test]
fn invalid_reports_are_rejected_alone_by_reason() {
    each_draft_with(
        |task| task.vdaf = &TaskSpec::SUM_VEC,
        async |sim, task| {
            let (time, batch) = sim.past(task);
            let mut reasons = BTreeMap::<Reason, u64>::new();
            for forgery in Forgery::ALL {
                // One job holds it among valid reports, and another holds nothing else.
                for valid in [2, 0] {
                    sim.deliver(
                        &[sim.reports(task, time, valid), vec![sim.forged(task, time, forgery)]].concat(),
                    )
                    .await;
                    sim.drain(task).await;
                    *reasons.entry(forgery.reason()).or_default() += 1;
                }
            }
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 12);
            assert_eq!(sim.counts(&sim.leader, task).await.rejected, reasons);
            sim.finish().await;
        },
    );
}

#[test]
fn a_job_with_nothing_to_send_settles_without_the_helper() {
    each_draft(async |sim, task| {
        let sends = sim.wire.always(|| Act::Lose);
        sim.deliver(&[sim.forged(task, sim.leader.time(), Forgery::LeaderUndecryptable)]).await;
        sim.drain(task).await;
        assert_eq!(sends(), 0);
    });
}

#[test]
fn a_stuck_task_neither_holds_up_another_nor_pins_its_log() {
    for draft in DRAFTS {
        let mut setup = Setup::new([TaskSpec::new(draft); 2]);
        (setup.settings.job_kb, setup.settings.jobs_memory_mb) = (0, 1);
        scenario(setup, async |sim| {
            let (stuck, busy) = (sim.task(0), sim.task(1));
            let (key, (time, batch), lane) = (stuck.key, sim.past(&stuck), sim.leader.lanes()[0]);
            let node = sim.leader.leader_of(lane);
            sim.store(&stuck, time, 2).await;
            sim.drain(&stuck).await;
            sim.wire.script(move |sent| if sent.task.key == key { Act::Lose } else { Act::Pass });
            // More jobs than the node has memory for, so some reports are in jobs and some still queue.
            let reports = sim.reports(&stuck, time, 12);
            for report in reports.chunks(1) {
                sim.upload(node, report).await;
            }
            let mut job = sim.collection(&stuck, batch);
            sim.keeps_waiting(&mut job, secs(2)).await;
            sim.upload(node, &sim.reports(&busy, time, 100)).await;
            sleep(secs(4)).await;
            assert_eq!(sim.counts(&sim.leader, &busy).await.aggregated, 100);
            let unsettled = 12 * reports[0].bytes.len();
            until("the log shrinks", async || {
                sim.leader.group(lane, |it| it.pinned_bytes()) <= 4 * unsettled
            })
            .await;
            assert!(sim.env.marks().is_superset(&[Mark::JobMoved, Mark::RunMoved].into()));
            assert_eq!(sim.counts(&sim.leader, &stuck).await.stored, 14);
            fail_over(sim);
            sim.heal();
            assert_eq!(sim.wait(&mut job).await.unwrap().count, 14);
            sim.finish().await;
        });
    }
}

#[test]
fn a_report_that_has_moved_still_owns_its_claim() {
    let mut setup = Setup::new([TaskSpec::new(Draft::V09)]);
    setup.settings.job_kb = 0;
    scenario(setup, async |sim| {
        let (task, time) = (sim.task(0), sim.leader.time());
        let fix = sim.leader.hold_next::<CreateJob>(Leg::Request);
        sim.upload(NodeId(1), &sim.reports(&task, time, 1)).await;
        fix.caught().await;
        sim.upload(NodeId(1), &sim.reports(&task, time, 10)).await;
        sim.drain(&task).await;
        assert!(sim.env.marks().contains(&Mark::RunMoved));
        drop(fix);
        sim.finish().await;
    });
}

#[test]
fn a_job_that_a_newer_version_fixed_is_kept_and_not_sent() {
    each_draft(async |sim, task| {
        let (sends, claims) = (sim.wire.always(|| Act::Pass), sim.leader.hold::<Claims>(Leg::Request, None));
        let (lane, now) = (sim.leader.lanes()[0], sim.leader.time());
        sim.upload(sim.leader.leader_of(lane), &sim.reports(task, now, 1)).await;
        let work = sim
            .leader
            .group(lane, |lane| lane.ask(&ReadWork { now, runs_per_task: 1, asked: Default::default() }));
        let stretches = work[&task.key].ready[0].stretches.clone();
        let fix =
            CreateJob { id: JobId([1; 16]), task: task.key, stretches, lost: Vec::new(), encoding: u8::MAX };
        sim.leader.any_node().unwrap().propose(lane, &fix).await.unwrap().unwrap();
        drop(claims);
        sleep(secs(10)).await;
        assert_eq!((sends(), sim.counts(&sim.leader, task).await.pending), (0, 1));
    });
}

#[test]
fn a_job_is_not_sent_until_it_is_fixed() {
    each_draft(async |sim, task| {
        let (sends, _fixes) =
            (sim.wire.always(|| Act::Pass), sim.leader.hold::<CreateJob>(Leg::Request, None));
        sim.store(task, sim.leader.time(), 1).await;
        sleep(secs(20)).await;
        assert!(sends() == 0 && sim.leader.sent::<CreateJob>() > 1);
    });
}

#[test]
fn a_drain_frees_the_log_as_it_goes_though_the_asked_bucket_comes_first() {
    let mut setup = Setup::new([TaskSpec::new(Draft::V18)]);
    (setup.settings.job_kb, setup.settings.jobs_memory_mb) = (8, 1);
    scenario(setup, async |sim| {
        let (task, lane) = (sim.task(0), sim.leader.lanes()[0]);
        let (node, (older, batch)) = (sim.leader.leader_of(lane), sim.past(&task));
        let claims = sim.leader.hold::<Claims>(Leg::Request, None);
        for _ in 0..100 {
            let later = older.plus(task.dap.time_precision_secs);
            sim.upload(node, &[sim.reports(&task, older, 4), sim.reports(&task, later, 4)].concat()).await;
        }
        let pinned = || sim.leader.group(lane, |it| it.pinned_bytes());
        let (at_first, mut job) = (pinned(), sim.collection(&task, batch));
        sim.keeps_waiting(&mut job, secs(3)).await;
        drop(claims);
        let settled =
            || sim.leader.committed::<FinishJob>().iter().map(|(it, _)| it.aggregated()).sum::<u64>();
        until("half has drained", async || settled() >= 400).await;
        assert!(pinned() < at_first / 4 * 3, "{} of {at_first} bytes are still on disk", pinned());
        sim.drain(&task).await;
        let last = sim.leader.committed::<CreateJob>().pop().unwrap().0;
        assert_eq!(last.stretches.last().unwrap().buckets.start, batch.end, "the later bucket ends last");
        assert_eq!(sim.wait(&mut job).await.unwrap().count, 400);
    });
}

#[test]
fn many_small_jobs_share_their_entries_on_both_sides() {
    for draft in DRAFTS {
        let mut setup = Setup::new([TaskSpec::new(draft)]);
        setup.settings.job_kb = 0;
        scenario(setup, async |sim| {
            let (task, node) = (sim.task(0), sim.leader.leader_of(sim.leader.lanes()[0]));
            let (time, batch) = sim.past(&task);
            // Each entry makes a job, and they all wait for their claims.
            let claims = sim.leader.hold::<Claims>(Leg::Request, None);
            for back in 0..300 {
                sim.upload(node, &sim.reports(&task, time.minus(back * task.dap.time_precision_secs), 2))
                    .await;
            }
            drop(claims);
            sim.drain(&task).await;
            assert!(sim.helper.committed::<Commit>().len() >= 300);
            let entries =
                [sim.leader.sent::<CreateJob>(), sim.leader.sent::<FinishJob>(), sim.helper.sent::<Commit>()];
            assert!(entries.iter().sum::<u64>() < 200, "{entries:?}");
            assert_eq!(sim.collect(&task, batch).await.unwrap().count, 2);
            sim.finish().await;
        });
    }
}

#[test]
fn a_costly_tasks_backlog_does_not_queue_before_a_cheap_tasks_job() {
    for is_leader in [true, false] {
        let mut setup = Setup::new([TaskSpec::new(Draft::V18); 2]);
        (setup.settings.job_kb, setup.settings.cores) = (0, 1);
        scenario(setup, async |sim| {
            let (costly, cheap, node) =
                (sim.task(0), sim.task(1), sim.leader.leader_of(sim.leader.lanes()[0]));
            let (cluster, time) = (if is_leader { &sim.leader } else { &sim.helper }, sim.past(&cheap).0);
            let queued = || cluster.machines.lock().stalled_work.as_ref().unwrap().len();
            cluster.machines.lock().stalled_work = Some(Vec::new());
            for report in sim.reports(&costly, time, 50).chunks(1) {
                sim.upload(node, report).await;
            }
            sleep(secs(2)).await;
            let before = queued();
            assert!(
                (2..=2 * cluster.ids().len()).contains(&before),
                "{before} jobs are in the threads' queues"
            );
            sim.upload(node, &sim.reports(&cheap, time, 1)).await;
            sleep(secs(2)).await;
            assert_eq!(queued(), before + 1);
        });
    }
}

#[test]
fn short_reports_are_admitted_to_jobs_by_their_work_and_not_their_bytes() {
    let mut setup = Setup::new([TaskSpec {
        vdaf: &dap::Vdaf::Histogram { length: 2, chunk_length: 1 },
        ..TaskSpec::new(Draft::V18)
    }]);
    (setup.settings.job_kb, setup.settings.jobs_memory_mb) = (0, 1);
    scenario(setup, async |sim| {
        let (task, node) = (sim.task(0), sim.leader.leader_of(sim.leader.lanes()[0]));
        let sends = sim.wire.always(|| Act::Lose);
        let reports = sim.reports(&task, sim.past(&task).0, 1200);
        assert!(
            reports[0].bytes.len() * reports.len() < 768 << 10,
            "by their bytes, all fit the task's window"
        );
        for job in reports.chunks(300) {
            sim.upload(node, job).await;
        }
        sleep(secs(3)).await;
        assert_eq!(sends(), 2);
    });
}

#[test]
fn an_asked_bucket_gets_most_of_a_drain_though_another_is_older() {
    let mut setup = Setup::new([TaskSpec::new(Draft::V18)]);
    (setup.settings.job_kb, setup.settings.jobs_memory_mb) = (8, 1);
    scenario(setup, async |sim| {
        let (task, node) = (sim.task(0), sim.leader.leader_of(sim.leader.lanes()[0]));
        let (asked, batch) = sim.past(&task);
        let claims = sim.leader.hold::<Claims>(Leg::Request, None);
        for _ in 0..100 {
            let older = asked.minus(task.dap.time_precision_secs);
            sim.upload(node, &[sim.reports(&task, older, 4), sim.reports(&task, asked, 4)].concat()).await;
        }
        sim.keeps_waiting(&mut sim.collection(&task, batch), secs(3)).await;
        drop(claims);
        sim.drain(&task).await;
        let fixes = sim.leader.committed::<CreateJob>();
        let middle = &fixes[fixes.len() / 4..fixes.len() / 2];
        let ahead = middle.iter().filter(|(fix, _)| fix.stretches[0].buckets == batch).count();
        assert!(10 * ahead >= 6 * middle.len(), "{ahead} of {} jobs", middle.len());
    });
}

//! Collection jobs that wait: when they are given up, what they are told, and what they cost.

use std::{sync::Arc, time::Duration};

use client::Stage;
use crypto::Forgery;
use dap::{Bucket, Draft, Interval, JobId, ProblemType, Time};
use futures::future::join_all;
use state::{
    BucketState, GroupId,
    aggregates::{ReadFills, ReadSomeSums, ReadSums},
    control::{
        CancelRequests, CreateCollectionJob, EndTask, PendingCollections, ReadBatch, ReadPendingCollections,
    },
    lane::Store,
};
use tokio::time::{Instant, sleep};

use crate::harness::*;

/// A bucket from [`Sim::past`] takes reports for about another minute or two.
fn soon_too_old(task: &mut TaskSpec) {
    task.max_age_secs = 6 * task.precision_secs;
}

async fn sleep_until(sim: &Sim, time: Time) {
    sleep(secs(time.minus(sim.leader.time().0).0)).await;
}

fn agenda(sim: &Sim) -> PendingCollections {
    sim.leader.group(GroupId::CONTROL, |group| group.ask(&ReadPendingCollections))
}

async fn ask(sim: &Sim, task: &TaskInfo, interval: Interval) {
    sim.history.record.lock().asked.insert((task.key, interval));
    sim.leader
        .order(&CreateCollectionJob { task: task.key, job: JobId(sim.env.bytes()), interval })
        .await
        .unwrap();
}

/// Asks for a full batch, and leaves once it is sealed.
async fn seal(sim: &Sim, task: &Arc<TaskInfo>, interval: Interval) {
    let mut job = sim.collection(task, interval);
    until("it is sealed", async || sim.poll(&mut job).await.is_none() && job.stage == Some(Stage::Closed))
        .await;
}

#[test]
fn a_short_batch_fails_once_it_is_too_old_and_can_be_part_of_a_wider_one() {
    each_draft_with(soon_too_old, async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 1).await;
        let mut job = sim.collection(task, batch);
        assert!(sim.wait(&mut job).await.unwrap_err().is(ProblemType::InvalidBatchSize));
        assert!(sim.leader.time() >= task.settings.admits_until(batch.start));
        assert!(agenda(sim).is_empty());
        assert_eq!(sim.ledger(&sim.leader, task).await[0].state, BucketState::Open);
        assert!(sim.collect(task, batch).await.unwrap_err().is(ProblemType::InvalidBatchSize));

        let (time, later) = sim.past(task);
        sim.store(task, time, 1).await;
        assert_eq!(sim.collect(task, batch.spanning(later)).await.unwrap().count, 2);
        sim.finish().await;
    });
}

#[test]
fn a_short_batch_of_a_task_that_has_ended_fails_even_if_its_interval_has_not() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 1).await;
        sim.leader.order(&EndTask { task: task.key, at: sim.leader.time() }).await.unwrap();
        for interval in [batch, Interval { end: Bucket(batch.end.0 + 1_000_000), ..batch }] {
            assert!(sim.collect(task, interval).await.unwrap_err().is(ProblemType::InvalidBatchSize));
        }
    });
}

#[test]
fn an_old_batch_waits_for_its_own_pending_reports_however_few_and_for_no_others() {
    each_draft_with(soon_too_old, async |sim, task| {
        let (time, full) = sim.past(task);
        let short = Interval::of(full.end);
        let settled = Interval::of(short.end);
        sim.store(task, task.dap.start_of(settled.start), 1).await;
        sim.drain(task).await;
        sim.wire.script(|_| Act::Lose);
        sim.store(task, time, 2).await;
        sim.store(task, task.dap.start_of(short.start), 1).await;
        let mut jobs = [full, short].map(|batch| sim.collection(task, batch));
        assert!(sim.collect(task, settled).await.unwrap_err().is(ProblemType::InvalidBatchSize));
        for job in &mut jobs {
            sim.keeps_waiting(job, secs(30)).await;
            assert_eq!(job.stage, Some(Stage::Filling));
        }
        sim.heal();
        assert_eq!(sim.wait(&mut jobs[0]).await.unwrap().count, 2);
        assert!(sim.wait(&mut jobs[1]).await.unwrap_err().is(ProblemType::InvalidBatchSize));
    });
}

#[test]
fn uploads_that_will_be_rejected_do_not_measure_a_short_batch() {
    let wants_five = |task: &mut TaskSpec| task.min_batch_size = 5;
    each_draft_with(wants_five, async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 2).await;
        sim.drain(task).await;
        let mut job = sim.collection(task, batch);
        sim.keeps_waiting(&mut job, secs(5)).await;
        assert_eq!(job.stage, Some(Stage::Short));
        sim.wire.script(|_| Act::Lose);
        for pending in 1..=4 {
            assert_eq!(sim.deliver(&[sim.forged(task, time, Forgery::BrokenProof)]).await, [Upload::Stored]);
            sim.keeps_waiting(&mut job, secs(5)).await;
            assert_eq!(job.stage, Some(Stage::Filling), "with {pending} pending");
        }
    });
}

#[test]
fn a_report_that_is_repeated_without_end_does_not_hide_that_its_batch_is_short_unless_others_are_held_up() {
    let wants_five = |task: &mut TaskSpec| task.min_batch_size = 5;
    each_draft_with(wants_five, async |sim, task| {
        let (time, batch) = sim.past(task);
        let report = sim.store(task, time, 1).await;
        sim.drain(task).await;
        // The copies come so close together that no poll finds none pending, which would rightly be told that the batch is short.
        let repeat = futures::future::join_all((0..4).map(async |_| {
            loop {
                sim.deliver(&report).await;
                sleep(Duration::from_millis(20)).await;
            }
        }));
        let watch = async {
            sleep(secs(5)).await;
            let mut job = sim.collection(task, batch);
            sim.keeps_waiting(&mut job, secs(10)).await;
            assert_eq!(job.stage, Some(Stage::Filling));
            sim.keeps_waiting(&mut job, secs(60)).await;
            assert_eq!(job.stage, Some(Stage::Short));
            sim.wire.script(|_| Act::Lose);
            sim.store(task, time, 1).await;
            sim.keeps_waiting(&mut job, secs(15)).await;
            for _ in 0..10 {
                sim.keeps_waiting(&mut job, secs(7)).await;
                assert_eq!(job.stage, Some(Stage::Filling));
            }
        };
        tokio::select! {
            biased;
            () = watch => {}
            _ = repeat => {}
        }
    });
}

#[test]
fn valid_reports_that_have_just_come_amid_repeats_keep_their_batch_from_being_called_short() {
    let wants_five = |task: &mut TaskSpec| task.min_batch_size = 5;
    each_draft_with(wants_five, async |sim, task| {
        let (time, batch) = sim.past(task);
        let report = sim.store(task, time, 1).await;
        sim.drain(task).await;
        let repeat = async {
            loop {
                sim.deliver(&report).await;
                sleep(Duration::from_millis(100)).await;
            }
        };
        let watch = async {
            let mut job = sim.collection(task, batch);
            sim.keeps_waiting(&mut job, secs(75)).await;
            assert_eq!(job.stage, Some(Stage::Short));
            sim.wire.script(|_| Act::Lose);
            sim.store(task, time, 5).await;
            for _ in 0..5 {
                assert!(sim.poll(&mut job).await.is_none());
                assert_eq!(job.stage, Some(Stage::Filling), "valid reports wait");
            }
            sim.heal();
            assert_eq!(sim.wait(&mut job).await.unwrap().count, 6);
        };
        tokio::select! {
            biased;
            () = watch => {}
            () = repeat => {}
        }
    });
}

/// Uploads a report every 200 ms until one is refused, or `limit` has passed. Returns how many were stored.
async fn rush(sim: &Sim, task: &Arc<TaskInfo>, time: Time, limit: Duration) -> u64 {
    let (began, mut stored) = (Instant::now(), 0);
    while began.elapsed() < limit && sim.deliver(&sim.reports(task, time, 1)).await == [Upload::Stored] {
        stored += 1;
        sleep(Duration::from_millis(200)).await;
    }
    stored
}

fn hourly(task: &mut TaskSpec) {
    (task.precision_secs, task.max_age_secs) = (3600, 86_400);
}

#[test]
fn a_batch_that_has_its_minimum_stays_open_until_a_rush_has_passed() {
    each_draft_with(hourly, async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 2).await;
        sim.drain(task).await;
        let began = Instant::now();
        let (late, result) = tokio::join!(rush(sim, task, time, secs(10)), sim.collect(task, batch));
        assert_eq!(result.unwrap().count, 2 + late);
        assert!((secs(10)..secs(20)).contains(&began.elapsed()), "{:?}", began.elapsed());
    });
}

#[test]
fn a_held_seal_waits_through_a_pause_although_its_watcher_or_its_request_is_new() {
    for loses_leader in [true, false] {
        each_draft_with(hourly, async |sim, task| {
            let (time, batch) = sim.past(task);
            let mut job = sim.collection(task, batch);
            let (first, ()) =
                tokio::join!(rush(sim, task, time, secs(5)), sim.keeps_waiting(&mut job, secs(5)));
            if loses_leader {
                sim.leader.restart(sim.leader.leader_of(GroupId::CONTROL));
            } else {
                sim.delete(&mut job).await;
                sleep(secs(1)).await;
            }
            sim.keeps_waiting(&mut job, secs(4)).await;
            sim.store(task, time, 1).await;
            assert_eq!(sim.wait(&mut job).await.unwrap().count, first + 1);
        });
    }
}

#[test]
fn copies_that_turn_out_to_be_duplicates_do_not_end_a_hold() {
    each_draft_with(hourly, async |sim, task| {
        let (time, batch) = sim.past(task);
        let reports = sim.store(task, time, 100).await;
        sim.drain(task).await;
        let claims = sim.leader.hold::<state::shard::Claims>(Leg::Request, None);
        sim.deliver(&reports).await;
        let (late, result, ()) =
            tokio::join!(rush(sim, task, time, secs(15)), sim.collect(task, batch), async {
                sleep(secs(3)).await;
                drop(claims);
            });
        assert!(late > 55 && result.unwrap().count == 100 + late, "{late}");
    });
}

#[test]
fn a_hold_ends_at_its_limit_although_the_request_is_made_anew() {
    let limit_of_a_minute = TaskSpec { precision_secs: 120, ..TaskSpec::new(Draft::V09) };
    scenario(Setup::new([limit_of_a_minute]), async |sim| {
        let task = &sim.task(0);
        let (time, batch) = sim.past(task);
        let began = Instant::now();
        let (_, result) = tokio::join!(rush(sim, task, time, secs(200)), async {
            let mut job = sim.collection(task, batch);
            sim.keeps_waiting(&mut job, secs(30)).await;
            sim.delete(&mut job).await;
            sleep(secs(15)).await;
            assert!(agenda(sim).is_empty());
            sim.collect(task, batch).await
        });
        assert!(result.is_ok() && (secs(59)..secs(75)).contains(&began.elapsed()), "{:?}", began.elapsed());
    });
}

#[test]
fn a_cancelled_request_closes_nothing_and_a_sealed_one_cannot_be_cancelled() {
    each_draft(async |sim, task| {
        let (time, standing) = sim.past(task);
        let sealed = Interval::of(standing.end);
        sim.store(task, task.dap.start_of(sealed.start), 2).await;
        sim.drain(task).await;
        sim.wire.script(|_| Act::Lose);
        tokio::join!(ask(sim, task, standing), seal(sim, task, sealed));
        sleep(secs(10)).await;
        sim.leader.order(&CancelRequests { task: task.key, intervals: vec![standing, sealed] }).await;
        assert_eq!(agenda(sim), [(task.key, sealed)].into());
        sim.heal();
        sim.store(task, time, 2).await;
        sleep(secs(120)).await;
        assert!(agenda(sim).is_empty());
        assert_eq!(sim.ledger(&sim.leader, task).await[0].state, BucketState::Open);
    });
}

#[test]
fn a_report_that_is_in_flight_when_its_bucket_grows_too_old_still_fills_the_batch() {
    each_draft_with(soon_too_old, async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 1).await;
        let mut job = sim.collection(task, batch);
        sim.keeps_waiting(&mut job, secs(3)).await;
        assert_eq!(job.stage, Some(Stage::Short));
        sleep_until(sim, task.settings.admits_until(batch.start).minus(3)).await;
        let (stores, last) = (sim.leader.hold::<Store>(Leg::Request, None), sim.reports(task, time, 1));
        let (uploads, ()) = tokio::join!(sim.upload(sim.leader.any_id(), &last), async {
            sim.keeps_waiting(&mut job, secs(8)).await;
            drop(stores);
        });
        assert_eq!(uploads, [Upload::Stored]);
        assert_eq!(sim.wait(&mut job).await.unwrap().count, 2);
    });
}

#[test]
fn no_batch_is_called_short_while_a_lane_does_not_answer() {
    each_draft_with(soon_too_old, async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 2).await;
        sleep_until(sim, task.settings.admits_until(batch.start).plus(60)).await;
        let has_reports = |&lane: &GroupId| {
            sim.leader
                .group(lane, |group| group.ask(&ReadSums { task: task.key, interval: batch }))
                .unwrap()
                .aggregation
                .count
                > 0
        };
        let lane = sim.leader.lanes().into_iter().find(has_reports).unwrap();
        let (silent, mut job) =
            (sim.leader.hold::<ReadFills>(Leg::Request, Some(lane)), sim.collection(task, batch));
        sim.keeps_waiting(&mut job, secs(30)).await;
        assert_eq!(job.stage, Some(Stage::Filling));
        drop(silent);
        assert_eq!(sim.wait(&mut job).await.unwrap().count, 2);
    });
}

#[test]
fn a_collection_reads_no_ledger() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 2).await;
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 2);
        assert_eq!(sim.leader.sent::<state::aggregates::ReadLedger>(), 0);
    });
}

/// The Helper's one shard has 19 MB of sums, most of which have cooled.
#[test]
fn a_batch_with_many_cold_sums_is_read_in_pages_and_is_exact() {
    const LONG: dap::Vdaf = dap::Vdaf::Histogram { length: 20_000, chunk_length: 141 };
    const BUCKETS: u64 = 60;
    let spec = TaskSpec { vdaf: &LONG, precision_secs: 3600, ..TaskSpec::new(Draft::V18) };
    scenario(Setup::new([spec]), async |sim| {
        let task = sim.task(0);
        let (time, last) = sim.past(&task);
        for back in 0..BUCKETS {
            sim.store(&task, time.minus(back * task.dap.time_precision_secs), 1).await;
        }
        let batch = Interval { start: Bucket(last.end.0 - BUCKETS), ..last };
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, BUCKETS);
        assert!(sim.helper.sent::<ReadSomeSums>() >= 4);
    });
}

#[test]
fn three_hundred_waiting_jobs_cost_no_more_reads_than_one() {
    scenario(Setup::new([TaskSpec::new(Draft::V09)]), async |sim| {
        let (task, leader) = (sim.task(0), &sim.leader);
        let first = sim.past(&task).1.start.0;
        let reads =
            || leader.sent::<ReadFills>() + leader.sent::<ReadSomeSums>() + leader.sent::<ReadBatch>();
        let mut costs = Vec::new();
        for jobs in [0..1, 1..300] {
            join_all(jobs.map(|back| ask(sim, &task, Interval::of(Bucket(first - back))))).await;
            sleep(secs(30)).await;
            let before = reads();
            sleep(secs(60)).await;
            costs.push(reads() - before);
        }
        assert!(agenda(sim).len() == 300 && costs[0] > 0 && costs[1] <= costs[0] * 11 / 10, "{costs:?}");
    });
}

#[test]
fn batches_that_the_helper_never_answers_hold_up_no_others() {
    scenario(Setup::new([TaskSpec::new(Draft::V09); 2]), async |sim| {
        let (stuck, other) = (sim.task(0), sim.task(1));
        let (time, last) = sim.past(&stuck);
        let intervals = Vec::from_iter((1..=64).map(|back| Interval::of(Bucket(last.start.0 - back))));
        join_all(intervals.iter().map(|it| sim.store(&stuck, stuck.dap.start_of(it.start), 2))).await;
        sim.drain(&stuck).await;
        let (key, healthy) = (stuck.key, last);
        sim.wire.script(move |sent| {
            let share = dap::collect::ShareRequest::decode(&sent.task.dap, sent.request.body());
            let hangs = sent.task.key == key && sent.reports.is_empty() && share.unwrap().batch != healthy;
            if hangs { Act::Lose } else { Act::Pass }
        });
        join_all(intervals.iter().map(|&interval| seal(sim, &stuck, interval))).await;

        // Another task never waits for them. Their own task does not once each has had its first try.
        for (task, after_secs) in [(&other, 1), (&stuck, 60)] {
            sim.store(task, time, 2).await;
            sleep(secs(after_secs)).await;
            let began = Instant::now();
            assert_eq!(sim.collect(task, last).await.unwrap().count, 2);
            assert!(began.elapsed() < secs(5), "{:?}", began.elapsed());
        }
        sim.finish().await;
    });
}

#[test]
fn a_closed_batch_that_the_helper_calls_too_small_is_not_called_short() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 2).await;
        sim.drain(task).await;
        sim.wire.script(|_| Act::Refuse(dap::Problem::new(Draft::V09, ProblemType::InvalidBatchSize, "no")));
        let mut job = sim.collection(task, batch);
        assert!(sim.wait(&mut job).await.unwrap_err().is(ProblemType::InvalidBatchSize));
        assert_eq!(job.stage, Some(Stage::Closed));
    });
}

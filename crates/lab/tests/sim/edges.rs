//! Batches that are sealed and cannot be released, and what becomes of their sound buckets.

use std::sync::Arc;

use dap::{Draft, Interval, Obstacle, Problem, ProblemType};
use state::{
    BucketState, Format,
    control::{Declined, StartTask, TaskSettings},
    lane::FinishJob,
};
use tokio::time::sleep;

use crate::harness::*;

/// Counts two reports in an old bucket and three in one two hours later. Returns the interval of both, and the later.
async fn two_buckets(sim: &Sim, task: &Arc<TaskInfo>, age_secs: u64) -> [Interval; 2] {
    let times = [0, 7200].map(|later| sim.leader.time().minus(age_secs).plus(later));
    sim.store(task, times[0], 2).await;
    sim.store(task, times[1], 3).await;
    sim.drain(task).await;
    let [old, new] = times.map(|time| Interval::of(task.dap.bucket_of(time)));
    [old.spanning(new), new]
}

async fn start_with(cluster: &Cluster, settings: TaskSettings, first: Interval) -> Result<(), Declined> {
    let at = settings.task.start_of(first.start);
    cluster.order(&StartTask { settings, at, may_expire: true, now: cluster.time() }).await
}

fn lives_three_hours_longer(task: &mut TaskSpec) {
    (task.max_age_secs, task.expire_after_secs) = (3 * 3600, DAY_SECS + 3 * 3600);
}

#[test]
fn a_batch_whose_first_bucket_has_expired_at_the_helper_leaves_the_others_to_another_interval() {
    each_draft(async |sim, task| {
        let [wide, new] = two_buckets(sim, task, 9000).await;
        start_with(&sim.helper, task.settings.clone(), new).await.unwrap();
        sim.history.record.lock().helper_expired_before.insert(task.key, new.start);
        assert!(sim.collect(task, wide).await.unwrap_err().is(ProblemType::BatchInvalid));
        assert_eq!(sim.collect(task, new).await.unwrap().count, 3);
        assert!(sim.collect(task, wide).await.unwrap_err().is(ProblemType::BatchOverlap));
    });
}

#[test]
fn an_expiry_that_the_helper_vouches_for_is_final_although_its_start_was_lifted() {
    each_draft(async |sim, task| {
        let [wide, new] = two_buckets(sim, task, 9000).await;
        start_with(&sim.helper, task.settings.clone(), new).await.unwrap();
        sim.history.record.lock().helper_expired_before.insert(task.key, new.start);
        start_with(&sim.helper, task.settings.clone(), Interval::of(dap::Bucket(0))).await.unwrap();
        sleep(secs(20)).await;
        let mut job = sim.collection(task, wide);
        assert!(sim.wait(&mut job).await.unwrap_err().is(ProblemType::BatchInvalid));
        assert_eq!(job.stage, None);
    });
}

#[test]
fn a_start_that_cuts_a_sealed_batch_expires_only_its_earlier_buckets_also_before_the_raise() {
    for format in [Format::PREVIOUS, Format::LATEST] {
        scenario(Setup { format, ..Setup::new([TaskSpec::new(Draft::V09)]) }, async |sim| {
            let task = &sim.task(0);
            let [wide, new] = two_buckets(sim, task, 9000).await;
            let draining = sim.leader.hold::<FinishJob>(Leg::Request, None);
            sim.store(task, task.dap.start_of(new.start), 1).await;
            let mut job = sim.collection(task, wide);
            sim.keeps_waiting(&mut job, secs(5)).await;
            start_with(&sim.leader, task.leader_settings(&sim.helper), new).await.unwrap();
            drop(draining);
            assert!(sim.wait(&mut job).await.unwrap_err().is(ProblemType::BatchInvalid));
            sim.raise_formats().await;
            assert_eq!(sim.collect(task, new).await.unwrap().count, 4);
        });
    }
}

#[test]
fn a_batch_that_the_helper_may_have_released_outlives_its_first_bucket_and_is_cut_by_no_start() {
    each_draft_with(lives_three_hours_longer, async |sim, task| {
        let [wide, new] = two_buckets(sim, task, 9000).await;
        sim.wire.script(|_| Act::LoseReply);
        let mut job = sim.collection(task, wide);
        sim.keeps_waiting(&mut job, secs(10)).await;
        assert!(start_with(&sim.leader, task.leader_settings(&sim.helper), new).await.is_err());
        sim.skip(secs(DAY_SECS + 3600)).await;
        assert!(sim.leader.watermark() > task.settings.expires_at(wide.start));
        sim.heal();
        assert_eq!(sim.wait(&mut job).await.unwrap().count, 5);
    });
}

#[test]
fn a_false_refusal_of_a_released_batch_loses_nothing_to_an_interval_that_overlaps_it() {
    each_draft(async |sim, task| {
        let [wide, new] = two_buckets(sim, task, 9000).await;
        sim.wire.script(|_| Act::LoseReply);
        let mut job = sim.collection(task, wide);
        sim.keeps_waiting(&mut job, secs(10)).await;
        let mismatch = Problem::new(task.dap.draft, ProblemType::BatchMismatch, "no");
        sim.wire.script(move |_| Act::Refuse(mismatch.clone()));
        assert!(sim.wait(&mut job).await.unwrap_err().is(ProblemType::BatchMismatch));
        let mut narrow = sim.collection(task, new);
        sim.keeps_waiting(&mut narrow, secs(3)).await;
        sim.heal();
        sleep(secs(30)).await;
        assert!(sim.wait(&mut narrow).await.unwrap_err().is(ProblemType::BatchOverlap));
        assert_eq!(sim.wait(&mut job).await.unwrap().count, 5);
        sim.finish().await;
    });
}

#[test]
fn a_batch_that_was_refused_and_then_released_unheard_outlives_its_first_bucket_and_is_cut_by_no_start() {
    each_draft_with(lives_three_hours_longer, async |sim, task| {
        let [wide, new] = two_buckets(sim, task, 9000).await;
        let mismatch = Problem::new(task.dap.draft, ProblemType::BatchMismatch, "no");
        sim.wire.script(move |_| Act::Refuse(mismatch.clone()));
        assert!(sim.collect(task, wide).await.unwrap_err().is(ProblemType::BatchMismatch));
        sim.wire.script(|_| Act::LoseReply);
        sleep(secs(30)).await;
        let start = start_with(&sim.leader, task.leader_settings(&sim.helper), new).await;
        sim.skip(secs(DAY_SECS + 3600)).await;
        assert!(sim.leader.watermark() > task.settings.expires_at(wide.start));
        sim.heal();
        sleep(secs(60)).await;
        assert_eq!(sim.collect(task, wide).await.unwrap().count, 5);
        assert!(start.is_err());
    });
}

/// A new Helper lacks the reports from before the move. Other software tells no start that would explain its refusal.
#[test]
fn a_mismatch_at_a_foreign_helper_that_has_moved_gives_a_follower_no_proof() {
    each_draft(async |sim, task| {
        sim.make_helper_foreign().await;
        let [wide, _] = two_buckets(sim, task, 9000).await;
        let mismatch = Problem::new(task.dap.draft, ProblemType::BatchMismatch, "it has fewer");
        sim.wire.script(move |_| Act::Refuse(mismatch.clone()));
        let mut job = sim.collection(task, wide);
        sleep(secs(600)).await;
        let refusal = sim.wait(&mut job).await.unwrap_err();
        assert_eq!((job.stage, refusal.obstacle), (Some(transport::Stage::Closed), None));
    });
}

/// A proxy could have made the refusal up, and a follower that believed it would skip a sound batch.
#[test]
fn an_expiry_at_a_foreign_helper_gives_a_follower_no_proof() {
    each_draft(async |sim, task| {
        sim.make_helper_foreign().await;
        let [wide, _] = two_buckets(sim, task, 9000).await;
        let expired = Problem::new(task.dap.draft, ProblemType::BatchInvalid, "expired");
        sim.wire.script(move |_| Act::Refuse(expired.clone()));
        let mut job = sim.collection(task, wide);
        sleep(secs(600)).await;
        let refusal = sim.wait(&mut job).await.unwrap_err();
        assert!(refusal.is(ProblemType::BatchInvalid));
        assert_eq!((job.stage, refusal.obstacle), (Some(transport::Stage::Closed), None));
    });
}

/// Demands that the Leader refuses the two buckets with the one before them, without asking, and then collects the two.
async fn refuses_unasked(sim: &Sim, task: &Arc<TaskInfo>, sound: Interval, kind: ProblemType) {
    let asks = sim.wire.always(|| Act::Pass);
    let wider = Interval { start: dap::Bucket(sound.start.0 - 1), ..sound };
    let outcome = sim.collect(task, wider).await;
    assert_eq!(asks(), 0, "the Helper closes the sound buckets with the other");
    assert!(outcome.unwrap_err().is(kind));
    assert_eq!(sim.collect(task, sound).await.unwrap().count, 5);
}

#[test]
fn other_software_is_not_asked_for_an_interval_that_reaches_back_before_the_start() {
    scenario(Setup::new([]), async |sim| {
        sim.make_helper_foreign().await;
        let task = sim.import_task(&TaskSpec::new(dap::Draft::V09), sim.leader.time().minus(9000)).await;
        let [sound, _] = two_buckets(sim, &task, 8900).await;
        let first = task.dap.bucket_of(sim.leader.metadata().tasks[&task.key].starts_at.unwrap());
        refuses_unasked(sim, &task, Interval { start: first, ..sound }, ProblemType::BatchInvalid).await;
    });
}

#[test]
fn nor_for_one_with_a_bucket_in_which_it_has_counted_what_the_leader_rejects() {
    each_draft(async |sim, task| {
        sim.make_helper_foreign().await;
        let ([sound, _], dap) = (two_buckets(sim, task, 9000).await, task.dap.clone());
        sim.wire.script(move |sent| {
            let answer = (sent.reports[0], dap::job::Answer::Continue(b"another seed"));
            let dap = dap.clone();
            Act::Rewrite(Box::new(move |_| dap::job::encode_response(&dap, [answer]).into()))
        });
        sim.store(task, task.dap.start_of(sound.start).minus(1), 1).await;
        sim.settle_as_advised(task).await;
        sim.drain(task).await;
        refuses_unasked(sim, task, sound, ProblemType::BatchMismatch).await;
    });
}

#[test]
fn a_batch_that_the_task_s_record_has_forgotten_is_still_collected_for_a_follower_and_in_both_ledgers() {
    let mut spec = TaskSpec::new(Draft::V18);
    lives_three_hours_longer(&mut spec);
    scenario(Setup::new([spec]), async |sim| {
        let task = &sim.task(0);
        let [wide, old] = two_buckets(sim, task, 9000).await;
        let first = sim.collect(task, old).await.unwrap();
        sim.skip(secs(32 * DAY_SECS)).await;
        let [_, new] = two_buckets(sim, task, 9000).await;
        sim.collect(task, new).await.unwrap();
        for cluster in [&sim.leader, &sim.helper] {
            assert!(!cluster.metadata().tasks[&task.key].closed.any_collected(old), "it is not forgotten");
            let rows = sim.ledger(cluster, task).await.into_iter().filter(|row| row.counts.stored > 0);
            let rows = Vec::from_iter(rows.map(|row| (row.state, row.counts.aggregated, row.counts.expired)));
            assert_eq!(rows[..2], [(BucketState::Expired, 0, 2), (BucketState::Collected, 3, 0)]);
        }
        let [start, end] = [old.start, old.end].map(|edge| task.dap.start_of(edge));
        let obstacle_of =
            async |interval| sim.collect(task, interval).await.unwrap_err().obstacle.map(|it| *it);
        assert_eq!(obstacle_of(Interval::of(wide.start)).await, Some(Obstacle::Expired { until: start }));
        assert_eq!(obstacle_of(wide).await, Some(Obstacle::Collected { start, end }));
        assert_eq!(sim.collect(task, old).await.unwrap(), first);
    });
}

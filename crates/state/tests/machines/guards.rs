//! Checks that a machine makes again although a sound driver has made them, since a driver may be stale.

use bytes::Bytes;
use crypto::BatchAggregation;
use dap::{JobId, Reason, Role, Secret, Time};
use replay::Memory;
use splitsum_state::{
    Request,
    aggregates::{Gone, ReadLedger, ReadSums},
    control::*,
    lane::{
        BucketOutcome, Contents, CreateJob, FinishJob, Lane, QueueKey, ReadWork, Run, Section, Stamp, Stretch,
    },
    shard::{Accounts, Commit, Decided, Expiry, JobKey, Part, Shard},
};

use crate::fixture::*;

const JOB: JobId = JobId([0; 16]);
const SUMS: ReadSums = ReadSums { task: TASK, interval: BATCH };

fn asked(min_batch_size: u64) -> Control {
    let mut control = control(Role::Leader, min_batch_size);
    control.run(&CreateCollectionJob { task: TASK, job: JOB, interval: BATCH }).unwrap();
    control
}

fn seal(aggregated: u64, now: Time) -> Seal {
    Seal { task: TASK, interval: BATCH, aggregated, now }
}

fn let_batch_expire(control: &mut Control) {
    while metadata(control).watermark < Some(NOW.plus(EXPIRE_AFTER_SECS)) {
        control.run(&Advance { now: Time(u64::MAX) });
    }
}

/// A lane whose one report is in an open job.
fn lane_with_job(control: &Control) -> Lane {
    let mut lane = Lane::default();
    lane.run(&decisions(control));
    lane.run_at(2, &one_report()).unwrap();
    let work = lane.ask(&ReadWork { now: NOW, runs_per_task: 1, asked: Default::default() });
    let stretches = work[&TASK].ready[0].stretches.clone();
    lane.run(&CreateJob { id: JOB, task: TASK, stretches, lost: Vec::new(), encoding: 1 }).unwrap();
    lane
}

fn finish_job(aggregation: BatchAggregation) -> FinishJob {
    let buckets = [(BUCKET, BucketOutcome { aggregation, rejected: Vec::new() })].into();
    FinishJob { id: JOB, buckets, retry: None, answered: true }
}

#[test]
fn a_seal_needs_the_minimum_and_the_end_of_the_grace_period() {
    let mut control = asked(5);
    assert!(!control.run(&seal(4, NOW)) && !control.run(&seal(5, NOW.minus(1))));
    assert!(metadata(&control).tasks[&TASK].closed.is_open(BUCKET));
    assert!(control.run(&seal(5, NOW)));
}

#[test]
fn a_seal_needs_a_request_and_is_made_once() {
    let mut control = asked(1);
    control.run(&DeleteCollectionJob { task: TASK, job: JOB });
    assert!(!control.run(&seal(1, NOW)));
    let mut control = asked(1);
    assert!(control.run(&seal(1, NOW)));
    let_lane_serve(&mut control, 0);
    assert!(!control.run(&seal(1, NOW)));
    let batch = control.ask(&ReadBatch { task: TASK, interval: BATCH });
    assert_eq!(batch, Ok(Some(Batch::Sealed { lanes: Vec::new(), failure: None })));
}

#[test]
fn no_result_is_stored_below_the_minimum_or_for_an_expired_batch() {
    assert_eq!(control(Role::Helper, 2).run(&finish(&aggregation(1), b"")), Err(BatchError::TooSmall));
    let mut control = asked(1);
    control.run(&seal(1, NOW));
    let_batch_expire(&mut control);
    assert_eq!(control.run(&finish(&aggregation(1), b"")), Err(BatchError::Expired));
}

#[test]
fn the_watermark_never_moves_back_in_control_or_in_a_copy() {
    let mut control = asked(1);
    let (old, mut lane) = (decisions(&control), lane_with_job(&control));
    control.run(&Advance { now: Time(0) });
    assert_eq!(metadata(&control).watermark, Some(NOW));
    let_batch_expire(&mut control);
    lane.run(&decisions(&control));
    lane.run(&old);
    assert_eq!(lane.ask(&splitsum_state::aggregates::ReadRevisions).watermark, metadata(&control).watermark);
    assert_eq!(lane.run(&one_report()), Ok(vec![splitsum_state::BucketState::Expired]));
}

#[test]
fn sums_that_are_gone_are_an_error_and_never_zero() {
    let ends: [fn(&mut Control); 2] =
        [let_batch_expire, |control| drop(control.run(&finish(&aggregation(1), b"")))];
    for end in ends {
        let mut control = asked(1);
        let mut lane = lane_with_job(&control);
        lane.run(&finish_job(aggregation(1)));
        control.run(&seal(1, NOW));
        lane.run(&decisions(&control));
        assert_eq!(lane.ask(&SUMS).unwrap().aggregation, aggregation(1));
        end(&mut control);
        lane.run(&decisions(&control));
        assert_eq!(lane.ask(&SUMS).err(), Some(Gone));
    }
}

#[test]
fn sums_are_unsettled_until_the_lane_has_applied_the_seal() {
    let mut control = asked(1);
    let mut lane = Lane::default();
    assert!(lane.ask(&SUMS).unwrap().may_change);
    lane.run(&decisions(&control));
    assert!(lane.ask(&SUMS).unwrap().may_change);
    control.run(&seal(1, NOW));
    lane.run(&decisions(&control));
    assert!(!lane.ask(&SUMS).unwrap().may_change);
}

#[test]
fn an_outcome_applies_only_if_it_accounts_for_each_report_of_a_live_job() {
    let mut control = asked(1);
    let mut lane = lane_with_job(&control);
    assert!(!lane.run(&finish_job(BatchAggregation::default())));
    let_batch_expire(&mut control);
    lane.run(&decisions(&control));
    assert!(!lane.run(&finish_job(aggregation(1))));
    let (_, counts) = &lane.ask(&ReadLedger { task: TASK })[0];
    assert_eq!((counts.stored, counts.expired, lane.oldest_needed()), (1, 1, None));
}

fn commit_one_report(control: &Control, kept_until: Time) -> (Shard<Memory>, Option<Decided>) {
    let mut shard = Shard { accounts: Accounts::default(), ids: Memory::default(), jobs: Memory::default() };
    shard.run(&decisions(control));
    let (key, expiry) = (JobKey { id: 1, body: 1 }, Expiry::at(kept_until));
    let parts = vec![Part { bucket: BUCKET, positions: vec![0], aggregation: aggregation(1) }];
    let decided = shard.run(&Commit { key, task: TASK, expiry, rejected: [].into(), parts });
    (shard, decided.map(|committed| committed.decided))
}

#[test]
fn a_job_whose_record_would_be_forgotten_at_once_is_not_committed() {
    let (shard, decided) = commit_one_report(&control(Role::Helper, 1), NOW);
    assert_eq!((decided, shard.ask(&SUMS).unwrap().aggregation.count), (None, 0));
}

#[test]
fn a_job_adds_nothing_to_a_bucket_that_expired_while_it_was_verified() {
    let mut control = control(Role::Helper, 1);
    let_batch_expire(&mut control);
    let (_, decided) = commit_one_report(&control, Time(u64::MAX));
    assert_eq!(decided, Some(Decided::Rejected(vec![(0, Reason::ReportDropped)])));
}

#[test]
fn a_bucket_that_is_asked_for_drains_before_an_older_one() {
    let mut lane = Lane::default();
    lane.run(&decisions(&control(Role::Leader, 1)));
    let mut store = one_report();
    lane.run_at(2, &store).unwrap();
    let later = BATCH.end;
    store.sections[0].queue.bucket = later;
    lane.run_at(3, &store).unwrap();
    let first = |asked| {
        lane.ask(&ReadWork { now: NOW, runs_per_task: 1, asked })[&TASK].ready[0].stretches[0].buckets.start
    };
    assert_eq!(first(PendingCollections::new()), BUCKET);
    assert_eq!(first([(TASK, dap::Interval::of(later))].into()), later);
}

#[test]
fn a_task_that_is_added_again_keeps_its_verify_key() {
    let mut control = control(Role::Leader, 1);
    let first = metadata(&control).settings_of(&metadata(&control).tasks[&TASK]);
    assert_eq!(control.run(&AddTask(first.clone())), Ok(TASK));
    assert!(control.run(&AddTask(TaskSettings { verify_key: Secret::new([2; 32]), ..first })).is_err());
    assert_eq!(metadata(&control).tasks[&TASK].settings.verify_key.expose(), [1; 32]);
}

#[test]
fn a_small_section_does_not_keep_its_whole_entry_in_memory() {
    let (mut store, body) = (one_report(), Bytes::from([vec![7], vec![0; 1000]].concat()));
    store.sections.push(Section {
        queue: QueueKey { bucket: BUCKET.next(), ..QUEUE },
        count: 1,
        bytes: 1000,
    });
    let (since, until) = (Stamp::default(), Stamp::default());
    let run = Run { first: 1, last: 1, moved: false, count: 1, bytes: 1, since, until };
    let found =
        Contents::of(1, &store.encode()).unwrap().read(TASK, &Stretch::of(QUEUE, run), &body).unwrap();
    assert_eq!(found[0].reports, [7][..]);
    assert!(body.is_unique());
}

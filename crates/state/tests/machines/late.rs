//! A lane's late queue, its jobs of several buckets, and their successors.

use std::collections::BTreeMap;

use bytes::Bytes;
use dap::{Bucket, Interval, JobId, Reason, Role, Time};
use splitsum_state::{
    BucketState, Format, Machine, Request, Step, Switch, TaskKey,
    aggregates::{Counts, ReadLedger, ReadSums},
    control::{Advance, Control, CreateCollectionJob, PendingCollections, Seal},
    lane::*,
    load, save,
    shard::Claimed,
};

use crate::fixture::*;

const JOB: JobId = JobId([1; 16]);
const SUCCESSOR: JobId = JobId([2; 16]);

/// The bucket this many hours before the newest, which follows the fixture's batch.
fn ago(hours: u64) -> Bucket {
    Bucket(BATCH.end.0 - hours)
}

fn key(hours: u64) -> QueueKey {
    QueueKey { bucket: ago(hours), ..QUEUE }
}

/// A lane with its log. Each report is one byte, which tells how many hours late it is.
struct Logged {
    control: Control,
    lane: Lane,
    log: Vec<(Vec<u8>, Bytes)>,
}

impl Logged {
    fn released() -> Self {
        let mut logged = Self { control: control(Role::Leader, 1), lane: Lane::default(), log: Vec::new() };
        logged.follow_control();
        logged
    }

    fn switched() -> Self {
        let mut logged = Self::released();
        logged.lane.run(&Switch);
        logged
    }

    fn follow_control(&mut self) {
        self.lane.run(&decisions(&self.control));
    }

    fn append<C: splitsum_state::Command>(&mut self, command: &C, body: Vec<u8>) -> C::Reply {
        self.log.push((command.encode(), body.into()));
        self.lane.run_at(self.log.len() as u64 - 1, command)
    }

    fn store_keys(&mut self, keys: &[QueueKey]) -> Vec<BucketState> {
        let sections = keys.iter().map(|&queue| Section { queue, count: 1, bytes: 1 }).collect();
        let body = keys.iter().map(|key| (BATCH.end.0 - key.bucket.0) as u8).collect();
        self.append(&Store { now: NOW, run_bytes: 1000, sections }, body).unwrap()
    }

    fn store(&mut self, hours: &[u64]) -> Vec<BucketState> {
        self.store_keys(&Vec::from_iter(hours.iter().copied().map(key)))
    }

    /// Seals the bucket of one hour ago.
    fn seal(&mut self) {
        self.control.run(&CreateCollectionJob { task: TASK, job: JOB, interval: BATCH }).unwrap();
        assert!(self.control.run(&Seal { task: TASK, interval: BATCH, aggregated: 1, now: NOW }));
        self.follow_control();
    }

    fn expire(&mut self, hours: u64) {
        while metadata(&self.control).tasks[&TASK].closed.is_open(ago(hours)) {
            self.control.run(&Advance { now: Time(u64::MAX) });
        }
        self.follow_control();
    }

    fn ready(&self, asked: PendingCollections) -> Vec<Ready> {
        self.lane
            .ask(&ReadWork { now: NOW, runs_per_task: 100, asked })
            .remove(&TASK)
            .unwrap_or_default()
            .ready
    }

    fn stretches(&self) -> Vec<Stretch> {
        self.ready(PendingCollections::new()).into_iter().flat_map(|ready| ready.stretches).collect()
    }

    fn sections(&self, stretches: &[Stretch]) -> Vec<Stored> {
        let read = |stretch, index: u64| {
            let (command, body) = &self.log[index as usize];
            Contents::of(index, command).unwrap().read(TASK, stretch, body).unwrap()
        };
        let entries =
            stretches.iter().flat_map(|it| (it.run.first..=it.run.last).map(move |index| (it, index)));
        let sections = Vec::from_iter(entries.flat_map(|(stretch, index)| read(stretch, index)));
        assert_eq!(sections.len() as u32, stretches.iter().map(|stretch| stretch.run.count).sum::<u32>());
        sections
    }

    fn reports(&self, stretches: &[Stretch]) -> Vec<u8> {
        self.sections(stretches).iter().map(|section| section.reports[0]).collect()
    }

    fn fix_all(&mut self, lost: Vec<(u32, Bucket, Claimed)>) -> Job {
        self.lane
            .run(&CreateJob { id: JOB, task: TASK, stretches: self.stretches(), lost, encoding: 1 })
            .unwrap()
    }

    fn counts(&self, hours: u64) -> Counts {
        BTreeMap::from_iter(self.lane.ask(&ReadLedger { task: TASK })).remove(&ago(hours)).unwrap()
    }
}

/// An outcome that accepts one report in each of these buckets. The report's bit in the checksum is its age.
fn accepting(id: JobId, hours: &[u64]) -> FinishJob {
    let outcome = |&hours: &u64| {
        (ago(hours), BucketOutcome { aggregation: aggregation(hours as u8), rejected: Vec::new() })
    };
    FinishJob { id, buckets: hours.iter().map(outcome).collect(), retry: None, answered: true }
}

#[test]
fn late_reports_of_any_number_of_buckets_share_one_run() {
    let mut logged = Logged::switched();
    for hours in 1..=20 {
        logged.store(&[hours, 0]);
    }
    let stretches = logged.stretches();
    let reports = Vec::from_iter(stretches.chunks(1).map(|stretch| logged.reports(stretch)));
    assert_eq!(reports, [vec![0; 20], Vec::from_iter(1..=20)]);
}

#[test]
fn the_lost_start_of_a_run_is_written_off_once_and_only_if_the_ledger_balances() {
    let mut logged = Logged::switched();
    logged.store(&[2, 1, 0]);
    let runs = logged.stretches();
    logged.store(&[2, 0]);
    let write_off = |hours: &[u64]| {
        let counts = hours.iter().map(|&hours| (ago(hours), 1)).collect();
        WriteOff { task: TASK, start: 1, runs: runs.clone(), counts }
    };
    let tries = [&[2, 1][..], &[2, 1, 0], &[2, 1, 0]].map(|hours| logged.lane.run(&write_off(hours)));
    assert_eq!(tries, [false, true, false]);
    assert_eq!(logged.reports(&logged.stretches()), [0, 2]);
    let rejected = [(Reason::ReportDropped, 1)].into();
    assert_eq!(logged.counts(2), Counts { stored: 2, pending: 1, rejected, ..Counts::default() });
}

#[test]
fn a_run_whose_lost_start_has_no_report_needs_that_log_no_more() {
    let mut logged = Logged::switched();
    logged.store(&[0]);
    let stretches = logged.stretches();
    logged.store(&[]);
    logged.store(&[0]);
    logged.lane.run(&CreateJob { id: JOB, task: TASK, stretches, lost: Vec::new(), encoding: 1 }).unwrap();
    logged.lane.run(&accepting(JOB, &[0]));
    assert_eq!(logged.lane.oldest_needed(), Some(1));
    let rest = logged.stretches().remove(0);
    let run = Run { last: 1, count: 0, bytes: 0, until: rest.run.since, ..rest.run };
    let write_off = WriteOff { task: TASK, start: 2, runs: vec![Stretch { run, ..rest }], counts: [].into() };
    assert_eq!([(); 2].map(|()| logged.lane.run(&write_off)), [true, false]);
    assert_eq!((logged.reports(&logged.stretches()), logged.lane.oldest_needed()), (vec![0], Some(2)));
}

#[test]
fn a_job_that_may_have_counted_is_written_off_only_at_an_operators_word() {
    let mut logged = Logged::switched();
    logged.store(&[0]);
    logged.fix_all(Vec::new());
    let write_off = WriteOff { task: TASK, start: 1, runs: Vec::new(), counts: [(ago(0), 1)].into() };
    assert!(!logged.lane.run(&write_off));
    logged.lane.run(&WaiveProof { id: JOB, task: TASK, revision: u64::MAX });
    assert!(logged.lane.run(&write_off));
    assert_eq!((logged.counts(0).pending, logged.lane.oldest_needed()), (0, None));
}

#[test]
fn a_lane_that_has_not_switched_keeps_a_queue_for_each_bucket_and_then_drains_them_together() {
    let mut logged = Logged::released();
    logged.store(&[2, 1, 0]);
    logged.lane = load(&save(&logged.lane)).unwrap();
    assert_eq!(logged.stretches().len(), 3);
    logged.lane.run(&Switch);
    logged.store(&[2, 1, 0]);
    let job = logged.fix_all(Vec::new());
    let mut reports = logged.reports(&job.stretches);
    reports.sort_unstable();
    assert_eq!(reports, [0, 0, 1, 1, 2, 2]);
}

#[test]
fn no_run_reaches_across_an_entry_that_was_turned_away_for_any_tasks_hold() {
    for held in [TASK, TaskKey(TASK.0 + 1)] {
        let mut logged = Logged::switched();
        logged.store(&[1, 0]);
        logged.append(&HoldUploads { task: held, since: Some(NOW) }, Vec::new());
        let keys = [key(2), key(0), QueueKey { task: held, ..key(3) }];
        let sections = keys.map(|queue| Section { queue, count: 1, bytes: 1 }).into();
        let reply = logged.append(&Store { now: NOW, run_bytes: 1000, sections }, vec![2, 0, 3]);
        assert_eq!(reply, Err(NotStarted));
        logged.append(&HoldUploads { task: held, since: None }, Vec::new());
        logged.store(&[4, 0]);
        let mut reports = logged.reports(&logged.stretches());
        reports.sort_unstable();
        assert_eq!(reports, [0, 0, 1, 4]);
    }
}

#[test]
fn refused_and_held_sections_join_no_job_through_a_run_that_reaches_across_them() {
    let mut logged = Logged::switched();
    logged.store(&[2, 1, 0]);
    logged.seal();
    assert_eq!(logged.store(&[1]), [BucketState::Sealed]);
    logged.store(&[3]);
    assert_eq!(logged.store(&[4, 1]), [BucketState::Open, BucketState::Sealed]);
    logged.store(&[5]);
    logged.store_keys(&[QueueKey { due: NOW.plus(5), ..key(6) }, key(7)]);
    let mut reports = logged.reports(&logged.stretches());
    reports.sort_unstable();
    assert_eq!(reports, [0, 1, 2, 3, 4, 5, 7]);
}

#[test]
fn a_bucket_that_becomes_late_is_in_each_run_once() {
    let mut logged = Logged::switched();
    logged.store(&[2, 1]);
    logged.store(&[2, 1, 0]);
    let mut reports = logged.reports(&logged.stretches());
    reports.sort_unstable();
    assert_eq!(reports, [0, 1, 1, 2, 2]);
}

#[test]
fn the_late_runs_that_hold_a_due_bucket_come_first() {
    let mut logged = Logged::switched();
    for hours in [9, 5, 1] {
        logged.store(&[hours, 0]);
        // So many entries of another kind end a run.
        (0..20).for_each(|_| logged.append(&Switch, Vec::new()));
    }
    logged.seal();
    let ready = logged.ready([(TASK, Interval::of(ago(5)))].into());
    let lists = Vec::from_iter(ready.iter().map(|ready| (ready.urgency, logged.reports(&ready.stretches))));
    assert_eq!(
        lists,
        [(Urgency::Sealed, vec![1]), (Urgency::Asked, vec![5]), (Urgency::Usual, vec![0, 9, 0, 0])]
    );
}

#[test]
fn each_bucket_of_a_job_gets_its_own_sum_and_counts() {
    let mut logged = Logged::switched();
    logged.store(&[3, 2, 1, 0]);
    logged.fix_all(vec![(1, ago(3), Claimed::Lost)]);
    assert!(!logged.lane.run(&accepting(JOB, &[0, 1, 9])), "the job holds no report of that bucket");
    assert!(logged.lane.run(&accepting(JOB, &[0, 1, 2])));
    for hours in 0..3 {
        let sums = logged.lane.ask(&ReadSums { task: TASK, interval: Interval::of(ago(hours)) }).unwrap();
        assert_eq!(sums.aggregation, aggregation(hours as u8));
    }
    assert_eq!((logged.counts(3).duplicate, logged.lane.oldest_needed()), (1, None));
}

#[test]
fn a_bucket_that_expires_inside_a_job_changes_neither_the_job_nor_the_other_sums() {
    let mut logged = Logged::switched();
    logged.store(&[9, 1, 0]);
    let job = logged.fix_all(Vec::new());
    logged.expire(9);
    assert_eq!(logged.lane.ask(&ReadJob(JOB)), Some(job));
    assert!(logged.lane.run(&accepting(JOB, &[0, 1, 9])));
    assert_eq!(logged.counts(9), Counts { stored: 1, expired: 1, ..Counts::default() });
    assert_eq!(
        logged.lane.ask(&ReadSums { task: TASK, interval: BATCH }).unwrap().aggregation,
        aggregation(1)
    );
}

#[test]
fn runs_and_jobs_end_with_the_last_of_their_buckets() {
    let mut logged = Logged::switched();
    logged.store(&[9, 0]);
    logged.fix_all(Vec::new());
    logged.store(&[9, 5]);
    logged.expire(9);
    assert_eq!(logged.lane.ask(&ReadBacklog).reports, 4);
    logged.expire(5);
    assert_eq!((logged.lane.ask(&ReadBacklog).reports, logged.lane.oldest_needed()), (2, Some(0)));
    logged.expire(0);
    assert_eq!(logged.lane.oldest_needed(), None);
}

#[test]
fn a_moved_job_of_several_queues_keeps_its_positions() {
    let mut logged = Logged::switched();
    logged.store(&[3, 0]);
    logged.store_keys(&[key(2), QueueKey { due: NOW, ..key(0) }]);
    let job = logged.fix_all(Vec::new());
    let (before, stored) = (logged.reports(&job.stretches), logged.sections(&job.stretches));
    let sections =
        stored.iter().map(|it| (it.origin, Section { queue: it.key, count: 1, bytes: 1 })).collect();
    assert!(logged.append(&Move { source: Source::Job(JOB), sections }, before.clone()));
    let moved = logged.lane.ask(&ReadJob(JOB)).unwrap();
    assert_eq!((logged.reports(&moved.stretches), logged.lane.oldest_needed()), (before, Some(2)));
}

#[test]
fn reports_that_were_too_early_stay_pending_in_a_successor_job() {
    let mut logged = Logged::switched();
    logged.store(&[3, 2, 1, 0]);
    let job = logged.fix_all(Vec::new());
    assert_eq!(logged.reports(&job.stretches), [0, 3, 2, 1]);
    let finish_job = |positions| FinishJob {
        retry: Some(Retry { id: SUCCESSOR, positions, at: NOW }),
        ..accepting(JOB, &[3, 2])
    };
    assert!(!logged.lane.run(&finish_job(vec![0, 4])), "the job has no such position");
    assert!(logged.lane.run(&finish_job(vec![0, 3])) && !logged.lane.run(&finish_job(vec![0, 3])));
    let successor = logged.lane.ask(&ReadJob(SUCCESSOR)).unwrap();
    assert_eq!((Vec::from_iter(successor.members()), successor.retry_at), (vec![0, 3], Some(NOW)));
    assert_eq!((logged.counts(1).pending, logged.lane.oldest_needed()), (1, Some(0)));
    assert!(logged.lane.run(&accepting(SUCCESSOR, &[0, 1])));
    assert_eq!((logged.counts(1).aggregated, logged.lane.oldest_needed()), (1, None));
}

#[test]
fn only_an_unsent_job_sheds_other_reports_and_no_earlier_attempt_can_then_end_it() {
    const RENAMED: JobId = JobId([3; 16]);
    let mut logged = Logged::switched();
    raise(&mut logged.control, Format::LATEST);
    logged.lane.apply(0, &Switch.encode_for(Format::LATEST)).unwrap();
    logged.store(&[3, 2, 1, 0]);
    let job = logged.fix_all(Vec::new());
    let retry = Some(Retry { id: SUCCESSOR, positions: vec![0, 3], at: NOW });
    assert!(logged.lane.run(&FinishJob { retry, ..accepting(JOB, &[3, 2]) }));
    let stored = logged.sections(&job.stretches);
    let shed = |logged: &mut Logged, positions: &[usize]| {
        let own = positions.iter().map(|&at| &stored[at]);
        let sections =
            own.clone().map(|it| (it.origin, Section { queue: it.key, count: 1, bytes: 1 })).collect();
        let body = Vec::from_iter(own.map(|it| it.reports[0]));
        logged.append(&MoveMembers { id: SUCCESSOR, renamed: RENAMED, sections }, body)
    };
    assert!(logged.lane.run(&Resend(SUCCESSOR)));
    assert!(!shed(&mut logged, &[0, 3]) && logged.lane.ask(&ReadBacklog).bytes == 4);
    logged.lane.run(&NoteRefusal { id: SUCCESSOR, may_have_acted: false });
    logged.lane.run(&GateJob { id: SUCCESSOR, encoding: 2 });
    assert!(!shed(&mut logged, &[0, 1, 3]), "the job has been cut since it was read");
    assert!(logged.lane.ask(&ReadBacklog).bytes == 2 && shed(&mut logged, &[0, 3]));
    assert!(!logged.lane.run(&Resend(SUCCESSOR)) && !logged.lane.run(&accepting(SUCCESSOR, &[0, 1])));
    let moved = logged.lane.ask(&ReadJob(RENAMED)).unwrap();
    assert_eq!((Vec::from_iter(moved.members()), moved.retry_at), (vec![0, 1], Some(NOW)));
    assert_eq!(logged.reports(&moved.stretches), [0, 1]);
    assert!(logged.lane.run(&accepting(RENAMED, &[0, 1])));
}

#[test]
fn a_command_that_contradicts_the_lane_stops_the_replica() {
    let mut logged = Logged::switched();
    logged.store(&[1, 0]);
    let create_job =
        |stretches, lost| CreateJob { id: JOB, task: TASK, stretches, lost, encoding: 1 }.encode();
    let (all, mut miscounted) = (logged.stretches(), logged.stretches());
    miscounted[0].run.count += 1;
    let commands = [
        create_job(miscounted, Vec::new()),
        create_job(vec![all[0].clone(); 2], Vec::new()),
        create_job(all.clone(), vec![(2, ago(0), Claimed::Lost)]),
        Move { source: Source::Run(TASK, all[0].clone()), sections: Vec::new() }.encode(),
    ];
    for command in commands {
        let error = logged.lane.clone().apply(9, &command).unwrap_err();
        assert!(error.to_string().contains("an invariant is broken"), "{error}");
    }
}

#[test]
fn a_pending_report_that_is_in_no_queue_and_no_job_stops_the_replica() {
    let mut logged = Logged::switched();
    logged.store(&[2, 1, 0]);
    logged.fix_all(Vec::new());
    logged.expire(2);
    // This outcome counts a live report in the expired bucket, so that it is never finished.
    let mut outcome = accepting(JOB, &[2, 0]);
    outcome.buckets.get_mut(&ago(2)).unwrap().rejected.push(Reason::ReportDropped);
    assert!(logged.lane.run(&outcome));
    assert!(logged.lane.apply(9, &decisions(&logged.control).encode()).is_err());
}

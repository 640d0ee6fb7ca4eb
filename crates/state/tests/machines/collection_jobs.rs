//! Control's memory stays bounded, when collectors never delete their jobs and invitations go unused.

use std::{ops::Range, time::Instant};

use dap::{Bucket, Interval, JobId, Role};
use splitsum_state::{control::*, load, save};

use crate::fixture::*;

const LIMIT: u128 = 100_000;
const RESULT: &[u8] = b"result";
const LATER: Interval = Interval { start: BATCH.end, end: Bucket(BATCH.end.0 + 1) };

fn id(number: u128) -> JobId {
    // IDs are in no order, as a collector's are.
    JobId(number.wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835).to_be_bytes())
}

fn ask(control: &mut Control, numbers: Range<u128>, interval: Interval) -> Result<(), BatchError> {
    numbers
        .into_iter()
        .try_for_each(|number| control.run(&CreateCollectionJob { task: TASK, job: id(number), interval }))
}

fn progress(control: &Control, number: u128) -> Option<Result<Progress, BatchError>> {
    control.ask(&ReadProgress { task: TASK, job: id(number) }).map(|(_, progress)| progress)
}

fn raise(control: &mut Control) {
    let marked = metadata(control).members.into_keys().map(|node| (node, KeyPin([0; 32]))).collect();
    assert!(control.run(&Raise { marked }));
}

/// A Leader of version 1, on which [`BATCH`] has a result.
fn collected() -> Control {
    let mut control = control(Role::Leader, 1);
    control.run(&finish(&aggregation(1), RESULT)).unwrap();
    control
}

#[test]
fn a_task_that_version_1_filled_goes_on_in_bounded_memory_and_replicas_agree() {
    let mut control = collected();
    ask(&mut control, 0..1, LATER).unwrap();
    ask(&mut control, 1..LIMIT, BATCH).unwrap();
    assert_eq!(ask(&mut control, LIMIT..LIMIT + 1, BATCH), Err(BatchError::TooManyRequests));

    let mut restarted: Control = load(&save(&control)).unwrap();
    let mut sizes = Vec::new();
    for replica in [&mut control, &mut restarted] {
        raise(replica);
        for numbers in [LIMIT..LIMIT * 3 / 2, LIMIT * 3 / 2..LIMIT * 5 / 2] {
            ask(replica, numbers.clone(), BATCH).unwrap();
            assert_eq!(progress(replica, numbers.start), Some(Ok(Progress::Finished(RESULT.into()))));
            assert_eq!(progress(replica, 0), Some(Ok(Progress::Waiting)));
            sizes.push(save(replica));
        }
    }
    assert!(sizes[..2] == sizes[2..], "the replicas have diverged");
    assert!(sizes[1].len() < sizes[0].len() * 21 / 20, "{} bytes, then {}", sizes[0].len(), sizes[1].len());
}

#[test]
fn a_flood_on_one_interval_evicts_no_job_of_another() {
    let (mut control, third) = (collected(), Interval::of(LATER.end));
    raise(&mut control);
    ask(&mut control, 0..1, BATCH).unwrap();
    ask(&mut control, 1..2, third).unwrap();
    ask(&mut control, 2..LIMIT + 10, LATER).unwrap();
    assert_eq!((progress(&control, 1), progress(&control, 2)), (Some(Ok(Progress::Waiting)), None));

    // The flood's jobs now move to the pool of the first job.
    control.run(&GiveUp { task: TASK, intervals: vec![LATER] });
    for number in [LIMIT + 10, LIMIT + 11] {
        ask(&mut control, number..number + 1, LATER).unwrap();
        control.run(&GiveUp { task: TASK, intervals: vec![LATER] });
        assert_eq!(progress(&control, number), Some(Err(BatchError::TooSmall)));
    }
    assert_eq!(progress(&control, 0), Some(Ok(Progress::Finished(RESULT.into()))));
}

#[test]
fn a_waiting_job_that_is_polled_outlives_any_flood_and_an_evicted_one_leaves_the_agenda() {
    let mut control = collected();
    raise(&mut control);
    ask(&mut control, 0..1, LATER).unwrap();
    for thousand in 0..LIMIT * 3 / 2 / 1000 {
        ask(&mut control, thousand * 1000 + 1..thousand * 1000 + 1001, LATER).unwrap();
        if control.ask(&IsJobAging { task: TASK, job: id(0) }) {
            control.run(&RenewJob { task: TASK, job: id(0) });
        }
    }
    assert_eq!((progress(&control, 0), progress(&control, 1)), (Some(Ok(Progress::Waiting)), None));

    let mut control = collected();
    raise(&mut control);
    for number in 0..LIMIT + 10 {
        ask(&mut control, number..number + 1, Interval::of(Bucket(LATER.start.0 + number as u64))).unwrap();
    }
    let pending = control.ask(&ReadPendingCollections);
    assert!(pending.len() == LIMIT as usize && !pending.contains(&(TASK, LATER)));
}

#[test]
fn an_entry_that_answers_many_jobs_costs_less_than_asking_for_them_did() {
    let mut control = control(Role::Leader, 1);
    raise(&mut control);
    let began = Instant::now();
    let intervals =
        Vec::from_iter((0..LIMIT as u64).map(|number| Interval::of(Bucket(LATER.start.0 + number))));
    for (number, &interval) in (0..).zip(&intervals) {
        ask(&mut control, number..number + 1, interval).unwrap();
    }
    control.run(&GiveUp { task: TASK, intervals });
    ask(&mut control, LIMIT..LIMIT + 3000, BATCH).unwrap();
    let asking = began.elapsed();

    // Each of these evicts a job. That takes a fiftieth of the time so far, and far more if each searches the table.
    control.run(&finish(&aggregation(1), RESULT)).unwrap();
    let answering = began.elapsed() - asking;
    assert!(answering < asking, "{answering:?} to answer, and {asking:?} to ask");
    assert_eq!((progress(&control, 2999), progress(&control, 3000)), (None, Some(Err(BatchError::TooSmall))));
    assert_eq!(progress(&control, LIMIT), Some(Ok(Progress::Finished(RESULT.into()))));
}

#[test]
fn giving_up_leaves_a_sealed_batch_alone() {
    let mut control = control(Role::Leader, 1);
    raise(&mut control);
    ask(&mut control, 0..1, BATCH).unwrap();
    assert!(control.run(&Seal { task: TASK, interval: BATCH, aggregated: 1, now: NOW }));
    control.run(&GiveUp { task: TASK, intervals: vec![BATCH] });
    assert_eq!(
        (progress(&control, 0), control.ask(&ReadPendingCollections).len()),
        (Some(Ok(Progress::Sealed)), 1)
    );
}

#[test]
fn invitations_that_have_run_out_are_dropped_without_a_join() {
    let mut control = control(Role::Leader, 1);
    raise(&mut control);
    let before = save(&control).len();
    for number in 1..=100 {
        control.run(&Invite { token: TokenHash([number; 32]), until: NOW.plus(number.into()) });
    }
    control.run(&Advance { now: NOW.plus(99) });
    assert!(control.ask(&IsInvited { token: TokenHash([100; 32]), now: NOW.plus(99) }));
    assert!(save(&control).len() <= before + 32);
}

#[test]
fn an_invitation_ends_for_good_when_the_clocks_step_back() {
    let (mut control, token, ahead) = (control(Role::Leader, 1), TokenHash([1; 32]), NOW.plus(86_400));
    crate::fixture::raise(&mut control, splitsum_state::Format::LATEST);
    control.run(&DateInvitations { now: ahead, new: Some(Invite { token, until: ahead.plus(3600) }) });
    control.run(&DateInvitations { now: ahead.plus(600), new: None });
    assert!(control.ask(&IsInvited { token, now: ahead.plus(590) }));
    assert!(!control.ask(&IsInvited { token, now: ahead.plus(10) }));
    control.run(&DateInvitations { now: NOW, new: None });
    assert!(!control.ask(&IsInvited { token, now: ahead.plus(700) }));
}

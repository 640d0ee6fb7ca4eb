//! A task that moves between Leaders, as its Helper sees it.

use dap::{Bucket, Interval, Role, Time};
use splitsum_state::{
    Format, Stamped,
    aggregates::{CloseInPart, ReadSums},
    control::*,
    shard::{Accounts, Commit, Expiry, JobKey, Part, Shard},
};

use crate::fixture::*;

const FIRST: LeaderId = LeaderId([1; 8]);
const SECOND: LeaderId = LeaderId([2; 8]);
const THIRD: LeaderId = LeaderId([3; 8]);

fn hour(number: u64) -> Time {
    Time((BUCKET.0 + number) * 3600)
}

/// A Helper whose task has moved to the second Leader in hour 1.
fn moved() -> Control {
    let mut control = control(Role::Helper, 1);
    raise(&mut control, Format::LATEST);
    rotate(&mut control, 1, 0);
    import(&mut control, SECOND, 1);
    control
}

fn import(control: &mut Control, id: LeaderId, start: u64) {
    control.run(&NoteSuccessor(TASK, Some(Successor { id, from: hour(start) })));
}

fn rotate(control: &mut Control, token: u8, overlap_secs: u64) -> TokenHash {
    let token = TokenHash([token; 32]);
    control.run(&RotateToken { bearer: Bearer::Task(TASK), token, now: NOW, overlap_secs }).unwrap();
    token
}

fn show(control: &mut Control, leader: LeaderId, token: TokenHash, next_edge: u64) {
    control.run(&TakeOverByToken {
        task: TASK,
        token,
        leader,
        old_start: None,
        next_edge: Some(hour(next_edge)),
    });
}

fn ends(control: &Control) -> [Option<Time>; 3] {
    [FIRST, SECOND, THIRD].map(|leader| metadata(control).end_for(TASK, Some(leader)))
}

#[test]
fn a_second_move_lets_the_first_leader_into_no_bucket_and_nor_does_calling_it_off() {
    let mut control = moved();
    import(&mut control, THIRD, 9);
    assert_eq!(ends(&control), [Some(hour(1)), Some(hour(9)), None]);
    assert!(metadata(&control).is_overtaken(TASK, SECOND, Some(hour(1))));
    control.run(&NoteSuccessor(TASK, None));
    assert_eq!(ends(&control), [Some(hour(1)), None, Some(hour(1))]);
}

#[test]
fn a_leader_that_comes_back_has_none_of_the_others_buckets_whatever_the_overlap() {
    for overlap_secs in [0, 86_400] {
        let mut control = moved();
        let token = rotate(&mut control, 2, overlap_secs);
        show(&mut control, FIRST, token, 5);
        assert_eq!(ends(&control)[..2], [None, Some(hour(5))]);
        assert_eq!(metadata(&control).absence(TASK), Some(hour(1)..hour(5)));
    }
}

#[test]
fn a_leader_that_never_left_misses_no_bucket() {
    let mut control = moved();
    let token = rotate(&mut control, 2, 0);
    show(&mut control, FIRST, token, 1);
    assert_eq!(ends(&control)[..2], [None, Some(Time(0))]);
    assert!(metadata(&control).absence(TASK).unwrap().is_empty());
}

#[test]
fn of_two_leaders_with_the_new_token_the_first_to_show_it_leads() {
    for [early, late] in [[FIRST, SECOND], [SECOND, FIRST]] {
        let mut control = moved();
        let token = rotate(&mut control, 2, 86_400);
        for leader in [early, late] {
            show(&mut control, leader, token, 5);
        }
        assert_eq!(metadata(&control).end_for(TASK, Some(early)), None);
        let newer = rotate(&mut control, 3, 86_400);
        show(&mut control, late, newer, 6);
        assert_eq!(metadata(&control).end_for(TASK, Some(early)), Some(hour(6)));
        assert_eq!(metadata(&control).leader_behind(TASK, None, Some(token)), Some(early));
    }
}

#[test]
fn a_successor_names_itself_until_every_token_stands_for_it() {
    let mut control = moved();
    let token = rotate(&mut control, 2, 86_400);
    show(&mut control, SECOND, token, 5);
    assert!(metadata(&control).needs_name(TASK, SECOND));
    rotate(&mut control, 2, 0);
    assert!(!metadata(&control).needs_name(TASK, SECOND));
}

#[test]
fn a_successors_restore_drops_the_sums_from_its_start_on() {
    let (mut control, index) = (moved(), replay::Memory::default);
    let mut shard = Shard { accounts: Accounts::default(), ids: index(), jobs: index() };
    shard.run(&decisions(&control));
    let buckets = [BUCKET, BUCKET.next()];
    let part = |(at, bucket)| Part { bucket, positions: vec![at], aggregation: aggregation(1) };
    let command = Commit {
        key: JobKey { id: 0, body: 0 },
        task: TASK,
        expiry: Expiry::at(hour(9)),
        parts: (0..).zip(buckets).map(part).collect(),
        rejected: Default::default(),
    };
    shard.run(&Stamped { resets: 0, command }).unwrap();
    let generation = Some(Generation { cluster: SECOND.0, since: NOW });
    control.run(&HearGeneration { task: TASK, generation, lost_before: None });
    let partial = metadata(&control).partial_resets(TASK).map(|it| (TASK, it.clone()));
    shard.run(&CloseInPart(decisions(&control), partial.into_iter().collect()));
    let count = |bucket: Bucket| {
        shard.ask(&ReadSums { task: TASK, interval: Interval::of(bucket) }).unwrap().aggregation.count
    };
    assert_eq!(buckets.map(count), [1, 0]);
}

#[test]
fn an_outgoing_leaders_restore_resets_its_own_buckets_once() {
    let resets = |control: &Control| {
        let metadata = metadata(control);
        let (partial, closed) = (metadata.partial_resets(TASK), &metadata.tasks[&TASK].closed);
        [BUCKET, BUCKET.next()]
            .map(|bucket| splitsum_state::PartialResets::last_to_reach(partial, closed, bucket))
    };
    let hear = |generation| HearGeneration { task: TASK, generation, lost_before: None };
    let [early, late] = [1, 2].map(|at| Generation { cluster: FIRST.0, since: hour(at) });
    let mut control = moved();
    control.run(&hear(Some(early)));
    control.run(&hear(None));
    control.run(&HearOutgoingRestore(TASK, early));
    assert_eq!(resets(&control), [1, 1]);
    assert!(!metadata(&control).awaits_outgoing_restore(TASK, early));
    control.run(&hear(Some(early)));
    for _ in 0..2 {
        control.run(&HearOutgoingRestore(TASK, late));
        assert_eq!(resets(&control), [2, 1]);
    }
    control.run(&NoteSuccessor(TASK, None));
    control.run(&hear(Some(late)));
    assert_eq!(resets(&control), [2, 1]);
}

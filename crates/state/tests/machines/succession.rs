//! A task that moves between Leaders, as its Helper sees it: by a hand-over, and as format 7 recorded it.

use dap::{Bucket, Interval, Role, Time};
use splitsum_state::{
    Format, Stamped, TaskKey,
    aggregates::{CloseInPart, ReadSums},
    control::*,
    shard::{Accounts, Commit, Expiry, JobKey, Part, Shard},
};

use crate::fixture::*;

const FIRST: LeaderId = LeaderId([1; 8]);
const SECOND: LeaderId = LeaderId([2; 8]);
const THIRD: LeaderId = LeaderId([3; 8]);
const NEVER: Time = Time(u64::MAX);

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

/// The times whose reports count in a job that has this name and token, unless it must wait.
fn spans(control: &Control, named: Option<LeaderId>, token: Option<TokenHash>) -> Option<Vec<(Time, Time)>> {
    let metadata = metadata(control);
    let owners = metadata.owners(TASK);
    Some(owners.spans(owners.sender(named, token)?).iter().map(|it| (it.start, it.end)).collect())
}

fn needs_name(control: &Control, leader: LeaderId) -> bool {
    let metadata = metadata(control);
    let owners = metadata.owners(TASK);
    owners.needs_name(owners.sender(Some(leader), None))
}

fn term(control: &Control, leader: LeaderId, now: Time) -> Term {
    let metadata = metadata(control);
    let owners = metadata.owners(TASK);
    owners.term(owners.sender(Some(leader), None), now)
}

/// A Helper whose task the first Leader has claimed, and that Leader's token.
fn claimed() -> (Control, TokenHash) {
    let mut control = control(Role::Helper, 1);
    raise(&mut control, Format::LATEST);
    let token = rotate(&mut control, 1, 0);
    claim(&mut control, FIRST, token);
    (control, token)
}

fn claim(control: &mut Control, leader: LeaderId, token: TokenHash) {
    control.run(&ClaimTask { task: TASK, leader, token: Some(token), regained: None });
}

fn hand_over(
    control: &mut Control,
    token: u8,
    edge: u64,
    drops_reports: bool,
) -> Result<TokenHash, Declined> {
    let token = TokenHash([token; 32]);
    control.run(&HandOver { task: TASK, token, at: hour(edge), drops_reports, now: NOW }).map(|()| token)
}

fn answer(control: &mut Control, leader: LeaderId, end: u64, latest: Time) {
    control.run(&HearOfEnd { task: TASK, leader, end: hour(end), latest });
}

#[test]
fn a_token_has_only_its_own_buckets_and_only_its_first_leader() {
    let (mut control, first) = claimed();
    claim(&mut control, SECOND, first);
    assert_eq!(spans(&control, Some(SECOND), Some(first)), None);
    let second = hand_over(&mut control, 2, 3, true).unwrap();
    assert_eq!(hand_over(&mut control, 2, 4, true), Ok(second));
    assert_eq!(spans(&control, None, Some(first)), Some(vec![(Time(0), hour(3))]));
    assert_eq!(spans(&control, None, Some(second)), Some(vec![(hour(3), NEVER)]));
    for leader in [SECOND, THIRD, FIRST] {
        claim(&mut control, leader, second);
    }
    assert_eq!(spans(&control, Some(THIRD), Some(second)), None);
    assert_eq!(spans(&control, Some(FIRST), Some(second)), Some(vec![(Time(0), hour(3))]));
    let rotated = rotate(&mut control, 3, 0);
    assert_eq!(spans(&control, None, Some(rotated)), Some(vec![(hour(3), NEVER)]));
    assert_eq!([FIRST, SECOND].map(|it| needs_name(&control, it)), [true, false]);
}

#[test]
fn an_earlier_leaders_token_stands_for_no_later_leader_that_it_names() {
    let (mut control, first) = claimed();
    let second = hand_over(&mut control, 2, 3, true).unwrap();
    claim(&mut control, SECOND, second);
    assert_eq!(spans(&control, Some(SECOND), Some(first)), None);
    let reaches =
        |(end, token)| metadata(&control).owners(TASK).reaches_a_successor(hour(2)..hour(end), Some(token));
    assert_eq!([(3, first), (4, first), (4, second)].map(reaches), [false, true, false]);
    let third = hand_over(&mut control, 3, 5, true).unwrap();
    claim(&mut control, FIRST, third);
    assert_eq!(spans(&control, Some(FIRST), Some(second)), None);
    assert_eq!(spans(&control, Some(FIRST), Some(first)), Some(vec![(Time(0), hour(3)), (hour(5), NEVER)]));
}

#[test]
fn a_hand_over_waits_for_the_earlier_leader_and_is_put_off_by_a_late_answer() {
    let (mut control, first) = claimed();
    let second = hand_over(&mut control, 2, 3, false).unwrap();
    answer(&mut control, SECOND, 3, NOW);
    answer(&mut control, FIRST, 4, NOW);
    claim(&mut control, SECOND, second);
    assert_eq!(spans(&control, None, Some(first)), Some(vec![(Time(0), NEVER)]));
    assert_eq!([None, Some(SECOND)].map(|named| spans(&control, named, Some(second))), [None, None]);
    assert_eq!(term(&control, FIRST, NOW).end, Some(hour(3)));
    answer(&mut control, FIRST, 3, hour(5));
    answer(&mut control, FIRST, 3, hour(8));
    assert_eq!(spans(&control, None, Some(first)), Some(vec![(Time(0), hour(6))]));
    assert_eq!(spans(&control, None, Some(second)), Some(vec![(hour(6), NEVER)]));
}

#[test]
fn a_hand_over_that_was_never_answered_is_replaced_with_its_token() {
    let (mut control, first) = claimed();
    hand_over(&mut control, 2, 3, false).unwrap();
    let third = hand_over(&mut control, 3, 5, true).unwrap();
    assert_eq!(metadata(&control).tokens(Bearer::Task(TASK)), [first, third]);
    assert_eq!(spans(&control, None, Some(first)), Some(vec![(Time(0), hour(5))]));
}

#[test]
fn a_leader_that_cannot_be_asked_loses_a_task_only_by_the_operators_word() {
    let (mut control, _) = claimed();
    hand_over(&mut control, 2, 3, true).unwrap();
    assert!(hand_over(&mut control, 3, 5, false).unwrap_err().0.contains("--drop-reports"));
}

#[test]
fn a_move_that_is_brought_forward_waits_for_both_leaders_and_one_that_is_called_off_leaves_no_gap() {
    let (mut control, _) = claimed();
    let second = hand_over(&mut control, 2, 9, true).unwrap();
    claim(&mut control, SECOND, second);
    let third = hand_over(&mut control, 3, 3, false).unwrap();
    for leader in [FIRST, SECOND] {
        assert_eq!(spans(&control, None, Some(third)), None);
        answer(&mut control, leader, 3, NOW);
    }
    claim(&mut control, FIRST, third);
    assert_eq!([FIRST, SECOND].map(|it| term(&control, it, NOW).end), [None, Some(Time(0))]);
    assert_eq!(term(&control, FIRST, NOW), Term::default());
    assert_eq!(metadata(&control).tasks[&TASK].handshake.successor, None);
}

#[test]
fn a_leader_that_is_to_come_back_is_told_one_stretch_at_a_time() {
    let (mut control, _) = claimed();
    for (leader, number) in [(SECOND, 3), (FIRST, 5)] {
        let token = hand_over(&mut control, number, number.into(), true).unwrap();
        claim(&mut control, leader, token);
    }
    assert_eq!(term(&control, FIRST, NOW), Term { end: Some(hour(3)), ..Term::default() });
    assert_eq!(term(&control, FIRST, hour(3)), Term { start: Some(hour(5)), ..Term::default() });
    assert_eq!(ends(&control)[..2], [None, Some(hour(5))]);
}

#[test]
fn a_token_works_only_once_a_backup_holds_its_hand_over() {
    let (mut control, _) = claimed();
    control.run(&NoteBackup::Begun { allow_early: Vec::new() }).unwrap();
    let snapshot = |control: &Control| control.ask(&ReadSnapshot { now: NOW }).unwrap().0;
    let token = hand_over(&mut control, 2, 3, false).unwrap();
    let before_answer = snapshot(&control);
    control.run_at(2, &HearOfEnd { task: TASK, leader: FIRST, end: hour(3), latest: NOW });
    control.run_at(3, &NoteBackup::Written(before_answer)).unwrap();
    assert_eq!(spans(&control, None, Some(token)), None);
    assert!(control.ask(&IsBackupOutdated));
    let after = snapshot(&control);
    control.run_at(4, &NoteBackup::Written(after)).unwrap();
    assert_eq!(spans(&control, None, Some(token)), Some(vec![(hour(3), NEVER)]));
}

/// What a Leader keeps of a hand-over at hour `start`.
fn tenure(start: u64, end: Option<Time>) -> Tenure {
    Tenure { edge: hour(start), start: hour(start), end, is_forgotten: false }
}

#[test]
fn a_leader_gets_back_only_the_buckets_that_it_had_by_a_forgotten_hand_over() {
    let (mut control, first) = claimed();
    let token = hand_over(&mut control, 2, 9, true).unwrap();
    let forgotten = |control: &Control, kept| metadata(control).owners(TASK).forgotten(SECOND, 1, kept);
    assert_eq!(forgotten(&control, tenure(3, None)), Some(hour(3)..hour(9)));
    // One move was called off, and the other is the very one that it claims.
    assert_eq!([tenure(3, Some(Time(0))), tenure(9, None)].map(|it| forgotten(&control, it)), [None, None]);
    let regained = forgotten(&control, tenure(3, Some(hour(5))));
    control.run(&ClaimTask { task: TASK, leader: SECOND, token: Some(token), regained });
    assert_eq!(spans(&control, None, Some(first)), Some(vec![(Time(0), hour(3)), (hour(5), hour(9))]));
    assert_eq!(spans(&control, None, Some(token)), Some(vec![(hour(3), hour(5)), (hour(9), NEVER)]));
    let told = metadata(&control).owners(TASK).tenure(Some(1), Some(tenure(3, Some(hour(5)))));
    assert_eq!(told, Some(Tenure { start: hour(3), ..tenure(9, None) }));
}

#[test]
fn a_leader_gets_back_no_bucket_that_a_remembered_hand_over_gave_to_another() {
    let (mut control, _) = claimed();
    let token = hand_over(&mut control, 2, 5, true).unwrap();
    claim(&mut control, THIRD, token);
    hand_over(&mut control, 3, 9, true).unwrap();
    let metadata = metadata(&control);
    assert_eq!(metadata.owners(TASK).forgotten(SECOND, 2, tenure(3, None)), Some(hour(3)..hour(5)));
    assert_eq!(metadata.owners(TASK).forgotten(THIRD, 2, tenure(5, None)), None);
}

#[test]
fn a_leader_keeps_a_forgotten_tenure_until_it_has_claimed_a_later_one() {
    let (mut control, _) = claimed();
    let kept = tenure(5, None);
    let told = |control: &Control, token| {
        let metadata = metadata(control);
        let owners = metadata.owners(TASK);
        owners.tenure(owners.sender(Some(FIRST), Some(token)), Some(kept)).unwrap()
    };
    let token = hand_over(&mut control, 2, 3, true).unwrap();
    claim(&mut control, SECOND, token);
    let token = hand_over(&mut control, 3, 7, true).unwrap();
    hand_over(&mut control, 4, 9, true).unwrap();
    assert_eq!(told(&control, token), Tenure { is_forgotten: true, ..kept });
    claim(&mut control, FIRST, token);
    assert_eq!(told(&control, token), tenure(7, Some(hour(9))));
}

#[test]
fn a_batch_may_reach_back_over_an_unknown_first_leaders_buckets_only_after_a_move_of_format_7() {
    let mut handed = control(Role::Helper, 1);
    raise(&mut handed, Format::LATEST);
    hand_over(&mut handed, 2, 1, true).unwrap();
    let is_shared = |control| metadata(control).owners(TASK).is_shared(hour(0)..hour(2), hour(1));
    assert_eq!([&handed, &moved()].map(is_shared), [true, false]);
}

#[test]
fn a_move_of_format_7_outlasts_a_hand_over() {
    let (mut control, shared) = (moved(), Some(TokenHash([1; 32])));
    let third = hand_over(&mut control, 2, 5, false).unwrap();
    answer(&mut control, SECOND, 5, NOW);
    rotate(&mut control, 3, 86_400);
    for named in [None, Some(FIRST)] {
        assert_eq!(spans(&control, named, shared), Some(vec![(Time(0), hour(1))]));
    }
    assert_eq!(spans(&control, Some(SECOND), shared), Some(vec![(hour(1), hour(5))]));
    assert_eq!(spans(&control, None, Some(third)), Some(vec![(hour(5), NEVER)]));
}

#[test]
fn a_second_move_lets_the_first_leader_into_no_bucket_and_nor_does_calling_it_off() {
    let mut control = moved();
    import(&mut control, THIRD, 9);
    assert_eq!(ends(&control), [Some(hour(1)), Some(hour(9)), None]);
    assert_eq!(spans(&control, Some(SECOND), None), Some(vec![(hour(1), hour(9))]));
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
        assert_eq!(spans(&control, Some(FIRST), None), Some(vec![(Time(0), hour(1)), (hour(5), NEVER)]));
    }
}

#[test]
fn a_leader_that_never_left_misses_no_bucket() {
    let mut control = moved();
    let token = rotate(&mut control, 2, 0);
    show(&mut control, FIRST, token, 1);
    assert_eq!(ends(&control)[..2], [None, Some(Time(0))]);
    assert_eq!(spans(&control, Some(FIRST), None), Some(vec![(Time(0), NEVER)]));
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
        assert_eq!(spans(&control, None, Some(token)), spans(&control, Some(early), None));
    }
}

#[test]
fn a_successor_names_itself_until_every_token_stands_for_it() {
    let mut control = moved();
    let token = rotate(&mut control, 2, 86_400);
    show(&mut control, SECOND, token, 5);
    assert!(needs_name(&control, SECOND));
    rotate(&mut control, 2, 0);
    assert!(!needs_name(&control, SECOND));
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

/// Acts as the Helper does on a Leader's answer to its request for an end. Returns the end, and whether that is agreed.
fn answer_end(control: &mut Control, leader: LeaderId, time: Time) -> (Option<Time>, bool) {
    let known = metadata(control);
    match known.end_by_answer(TASK, known.owners(TASK).sender(Some(leader), None).unwrap(), time) {
        Some(AnsweredEnd::Agreed(at)) => control.run(&AgreeToEnd(EndTask { task: TASK, at })),
        Some(AnsweredEnd::NoLaterThan(at)) => control.run(&EndTask { task: TASK, at }).unwrap(),
        None => {}
    }
    let record = &metadata(control).tasks[&TASK];
    (record.ends_at, record.handshake.is_end_agreed)
}

/// A Helper whose task moves from the first Leader to the second in hour 5.
fn planned() -> Control {
    let (mut control, _) = claimed();
    let token = hand_over(&mut control, 2, 5, true).unwrap();
    claim(&mut control, SECOND, token);
    control
}

#[test]
fn a_task_ends_only_if_the_helper_has_asked_and_each_leader_of_the_later_buckets_has_answered() {
    let control = &mut planned();
    assert_eq!(answer_end(control, SECOND, hour(6)), (None, false));
    control.run(&AskForEnd(EndTask { task: TASK, at: NOW })).unwrap();
    assert_eq!(answer_end(&mut control.clone(), SECOND, hour(6)), (Some(hour(6)), true));
    assert_eq!(answer_end(control, FIRST, hour(3)), (None, false));
    for _ in 0..2 {
        assert_eq!(answer_end(control, SECOND, hour(2)), (Some(hour(5)), false));
    }
    assert_eq!(answer_end(&mut control.clone(), SECOND, hour(6)), (Some(hour(5)), true));
    assert_eq!(answer_end(control, FIRST, hour(3)), (Some(hour(3)), true));
}

/// Repairs the task, and returns its new key.
fn repair(control: &mut Control, change: impl FnOnce(&mut TaskSettings)) -> Result<TaskKey, Declined> {
    let mut settings = metadata(control).tasks.values().last().unwrap().settings.clone();
    change(&mut settings);
    control.run(&RepairTask(settings))?;
    Ok(*metadata(control).tasks.keys().last().unwrap())
}

/// A Helper with a second task, which is still open to repair. Returns its key too.
fn unused() -> (Control, TaskKey) {
    let mut control = control(Role::Helper, 1);
    raise(&mut control, Format::LATEST);
    let mut settings = metadata(&control).tasks[&TASK].settings.clone();
    (settings.task.id, settings.task.name) = (dap::TaskId([2; 32]), "unused".into());
    (settings.task.draft, settings.tokens) = (dap::Draft::V09, vec![TokenHash([1; 32])]);
    let task = control.run(&AddTask(settings)).unwrap();
    (control, task)
}

#[test]
fn a_repair_keeps_a_hand_over_and_puts_its_edge_between_the_new_buckets() {
    let (mut control, task) = unused();
    let token = TokenHash([2; 32]);
    control.run(&HandOver { task, token, at: hour(5), drops_reports: true, now: NOW }).unwrap();
    let task = repair(&mut control, |it| it.task.time_precision_secs *= 2).unwrap();
    let metadata = metadata(&control);
    let owners = metadata.owners(task);
    assert_eq!(owners.claimable(SECOND, Some(token)), Some(1));
    assert_eq!(owners.spans(1), [hour(6)..NEVER]);
}

#[test]
fn a_repair_opens_only_the_buckets_that_had_grown_too_old() {
    let is_open = |control: &Control, task, time| {
        let TaskRecord { closed, settings, .. } = &metadata(control).tasks[&task];
        closed.is_open(settings.task.bucket_of(time))
    };
    let (mut control, _) = unused();
    let task = repair(&mut control, |it| it.expire_after_secs *= 3).unwrap();
    assert!(is_open(&control, task, NOW.minus(2 * EXPIRE_AFTER_SECS)));
    let settings = metadata(&control).tasks[&task].settings.clone();
    control.run(&StartTask { settings, at: hour(1), may_expire: true, now: NOW }).unwrap();
    let task = repair(&mut control, |it| it.task.time_precision_secs *= 2).unwrap();
    assert_eq!([1, 2].map(|it| is_open(&control, task, hour(it))), [false, true]);
}

#[test]
fn a_repair_of_the_time_precision_keeps_the_times_that_are_lost() {
    let (mut control, task) = unused();
    control.run(&HearOfLoss(task, BUCKET));
    let task = repair(&mut control, |it| it.task.time_precision_secs = 60).unwrap();
    let TaskRecord { closed, handshake, .. } = &metadata(&control).tasks[&task];
    let edge = Bucket(BUCKET.0 * 60);
    assert_eq!(handshake.restores.lost.map(|it| it.end), Some(edge));
    assert_eq!([Bucket(edge.0 - 1), edge].map(|it| closed.is_open(it)), [false, true]);
}

#[test]
fn a_helper_that_has_recalled_a_release_makes_no_repair_that_would_forget_it() {
    let (mut control, task) = unused();
    control.run(&BeginEra(1));
    control.run(&DateEra { era: 1, now: NOW, cluster: [0; 8] });
    let release = Release(finish(&aggregation(1), b"").result.request);
    control.run(&RecallReleases(task, vec![release]));
    assert!(repair(&mut control, |it| it.expire_after_secs *= 2).unwrap_err().0.contains("released"));
}

#[test]
fn a_leader_that_comes_back_sooner_than_planned_numbers_its_batches_from_the_sooner_edge() {
    let mut control = control(Role::Leader, 1);
    raise(&mut control, Format::LATEST);
    let known = metadata(&control);
    let mut settings = known.settings_of(&known.tasks[&TASK]);
    (settings.task.id, settings.task.name) = (dap::TaskId([2; 32]), "sized".into());
    settings.task.options.batch_size = Some(1);
    let put = |how| PutTask { settings: settings.clone(), software: Software::Splitsum, how };
    let task = control.run(&put(Put::Add)).unwrap();
    let lane = lane_id(&control, 0);
    let take = |control: &mut Control, now| {
        let (job, new_batch) = (dap::JobId([1; 16]), dap::BatchId([1; 32]));
        control.run(&TakePlaces { task, job, lane, count: 1, first: BUCKET, new_batch, now })
    };
    control.run(&NoteEarliestStart(task, Some(hour(100))));
    control.run(&ResumeTask { task, old_start: None, at: hour(100) });
    assert_eq!(take(&mut control, NOW), None);
    control.run(&NoteEarliestStart(task, Some(hour(2))));
    control.run(&put(Put::Start { at: hour(2), may_expire: false, now: NOW })).unwrap();
    assert_eq!(take(&mut control, hour(2)), None);
    assert!(take(&mut control, hour(2).plus(1)).is_some());
}

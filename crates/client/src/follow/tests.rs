use dap::{Draft, ProblemType::*};

use super::*;

const HOUR: u64 = 3600;
/// The first hundred hours have ended.
const NOW: Time = Time(100 * HOUR);

fn hours(start: u64, end: u64) -> Interval {
    Interval { start: Bucket(start), end: Bucket(end) }
}

/// A follower that has joined these hours.
fn asking(start: u64, end: u64) -> Follower {
    let task = serde_json::json!({
        "id": dap::TaskId([1; 32]), "name": "t", "draft": 9, "vdaf": "count", "leader_url": "https://l/",
        "helper_url": "https://h/", "time_precision_secs": HOUR, "min_batch_size": 3,
    });
    let task = serde_json::from_value(task).unwrap();
    let mut follower = Follower::new(task, Settings::default(), Position::at(Bucket(start)));
    follower.ask_until(Bucket(end));
    follower
}

fn refusal(kind: ProblemType) -> Answer {
    Answer::Refused(Problem::new(Draft::V09, kind, "").into(), None)
}

fn told(obstacle: Obstacle) -> Answer {
    let problem = Problem { obstacle: Some(obstacle.into()), ..Problem::new(Draft::V09, BatchInvalid, "") };
    Answer::Refused(problem.into(), None)
}

fn collected(start: u64, end: u64) -> Answer {
    told(Obstacle::Collected { start: Time(start * HOUR), end: Time(end * HOUR) })
}

fn waiting(stage: Option<Stage>) -> Answer {
    Answer::Waiting { stage, reason: String::new(), after: None }
}

fn outage() -> Answer {
    Answer::Outage(Error::Retry { cause: String::new(), after: None })
}

fn skipped(start: u64, end: u64, gap: Gap) -> Step {
    Step::Record(Entry { interval: hours(start, end), result: Err(gap) })
}

#[test]
fn aligned_to_days_each_is_asked_for_whole_and_none_is_given_up() {
    let settings = Settings { align: Some(Duration::from_secs(24 * HOUR)), ..Settings::default() };
    let aligned = |start| Follower::new(asking(0, 1).task, settings, Position::at(Bucket(start)));
    for short in [waiting(Some(Stage::Short)), refusal(InvalidBatchSize), told(Obstacle::Short)] {
        let mut follower = aligned(22);
        assert_eq!(follower.query(), hours(22, 24));
        assert!(matches!(follower.hear(short, Time(48 * HOUR)), Step::Reshaped(_)));
        assert_eq!(follower.query(), hours(22, 48));
        assert_eq!(follower.hear(Answer::Overflowed, NOW), skipped(22, 48, Gap::Overflow));
        assert_eq!((follower.query(), follower.due_at()), (hours(48, 72), Time(72 * HOUR)));
    }
    // Late reports may fill a day until the next has ended.
    let step = aligned(0).hear(waiting(Some(Stage::Short)), Time(48 * HOUR - 1));
    assert!(matches!(step, Step::Wait { .. }));
}

#[test]
fn no_series_of_answers_without_proof_skips_a_bucket() {
    let mut answers = Vec::from([BatchInvalid, BatchOverlap, BatchMismatch, InvalidBatchSize].map(refusal));
    answers.extend([waiting(None), waiting(Some(Stage::Short)), Answer::Denied, outage()]);
    answers.push(Answer::Refused(Problem::plain(500, "abandoned").into(), None));
    let mut followers = vec![asking(10, 11), asking(10, 13)];
    for day in 0..5 {
        let after_each = |follower: Follower| {
            answers.iter().map(move |answer| {
                let mut follower = follower.clone();
                let step = follower.hear(answer.clone(), NOW.plus(day * 24 * HOUR));
                assert!(!matches!(step, Step::Record(_) | Step::Ended), "{answer:?} gave {step:?}");
                assert!(follower.query().start == Bucket(10) && follower.query().end > Bucket(10));
                follower
            })
        };
        followers = followers.into_iter().flat_map(after_each).collect();
    }
}

#[test]
fn expired_buckets_are_skipped_as_far_as_the_leader_says() {
    let mut follower = asking(10, 12);
    let step = follower.hear(told(Obstacle::Expired { until: Time(50 * HOUR) }), NOW);
    assert_eq!((step, follower.query()), (skipped(10, 50, Gap::Expired), hours(50, 51)));
}

#[test]
fn an_obstacle_that_does_not_fit_the_request_skips_nothing() {
    let expired = [10 * HOUR, 11 * HOUR + 60].map(|until| told(Obstacle::Expired { until: Time(until) }));
    for answer in expired.into_iter().chain([collected(5, 10), collected(11, 12), collected(10, 11)]) {
        let mut follower = asking(10, 11);
        assert!(matches!(follower.hear(answer, NOW), Step::Blocked { way_out: Bucket(11), .. }));
        assert_eq!(follower.query(), hours(10, 11));
    }
}

#[test]
fn a_closed_batch_is_asked_for_if_it_starts_here_and_skipped_if_it_started_earlier() {
    let mut follower = asking(10, 11);
    assert_eq!(follower.hear(collected(5, 20), NOW), skipped(10, 20, Gap::InsideBatch));
    follower.hear(collected(20, 23), NOW);
    assert_eq!(follower.query(), hours(20, 23));
}

#[test]
fn a_short_bucket_before_a_closed_batch_is_skipped_only_once_nothing_can_fill_it() {
    let mut follower = asking(10, 12);
    follower.hear(collected(11, 12), NOW);
    assert!(matches!(follower.hear(waiting(Some(Stage::Short)), NOW), Step::Blocked { .. }));
    assert_eq!(follower.hear(told(Obstacle::Short), NOW), skipped(10, 11, Gap::Short));
}

#[test]
fn numbered_batches_that_are_deleted_or_forgotten_are_passed() {
    let mut follower = asking(3, 4);
    let forgotten = |batch| told(Obstacle::LostBefore { batch });
    assert!(matches!(follower.hear(forgotten(90), NOW), Step::Blocked { .. }), "these are hours");
    follower.task.options.batch_size = Some(5);
    let Answer::Refused(mut gone, _) = collected(0, 1) else { unreachable!() };
    gone.status = 410;
    assert_eq!(follower.hear(Answer::Refused(gone, None), NOW), skipped(3, 4, Gap::Deleted));
    assert!(matches!(follower.hear(forgotten(4), NOW), Step::Blocked { .. }));
    assert_eq!(follower.hear(forgotten(90), NOW), skipped(4, 90, Gap::Lost));
}

#[test]
fn a_lost_bucket_that_the_leader_names_is_reached_in_one_step() {
    for (named, end) in [(14, 14), (10, 11), (9, 29), (30, 29)] {
        let mut follower = asking(10, 30);
        let first = Some(follower.task().start_of(Bucket(named)));
        assert!(matches!(follower.hear(told(Obstacle::Lost { first }), NOW), Step::Reshaped(_)));
        assert_eq!(follower.query(), Interval { start: Bucket(10), end: Bucket(end) });
    }
}

#[test]
fn a_request_ends_at_a_move_only_if_that_lies_within_it() {
    for (edge, end) in [(14, 14), (10, 30), (9, 30), (31, 30)] {
        let mut follower = asking(10, 30);
        follower.hear(told(Obstacle::Moved { at: Time(edge * HOUR) }), NOW);
        assert_eq!(follower.query(), Interval { start: Bucket(10), end: Bucket(end) });
    }
}

#[test]
fn a_lost_bucket_is_recorded_as_lost_even_if_it_is_short_too() {
    let lost = |hour| told(Obstacle::Lost { first: Some(Time(hour * HOUR)) });
    let mut follower = asking(10, 13);
    follower.hear(lost(11), NOW);
    assert_eq!(follower.hear(told(Obstacle::Short), NOW), skipped(10, 11, Gap::Short));
    assert_eq!(follower.hear(told(Obstacle::Short), NOW), skipped(11, 12, Gap::Lost));
    let mut follower = asking(10, 13);
    follower.hear(lost(10), NOW);
    assert_eq!(follower.hear(told(Obstacle::Short), NOW), skipped(10, 11, Gap::Lost));
}

#[test]
fn a_lost_bucket_takes_no_other_with_it() {
    let mut follower = asking(10, 12);
    assert!(matches!(follower.hear(told(Obstacle::Lost { first: None }), NOW), Step::Reshaped(_)));
    assert_eq!(follower.hear(told(Obstacle::Lost { first: None }), NOW), skipped(10, 11, Gap::Lost));
    let Answer::Refused(mut gone, _) = collected(11, 12) else { unreachable!() };
    gone.status = 410;
    assert_eq!(follower.hear(Answer::Refused(gone, None), NOW), skipped(11, 12, Gap::Deleted));
}

#[test]
fn a_short_bucket_waits_for_late_reports_until_the_next_has_ended() {
    let mut follower = asking(99, 100);
    for (now, end) in [(NOW.plus(HOUR - 1), 100), (NOW.plus(HOUR), 101)] {
        follower.hear(waiting(Some(Stage::Short)), now);
        assert_eq!(follower.query(), hours(99, end));
    }
}

#[test]
fn an_unexplained_wait_joins_the_next_bucket_and_an_outage_starts_it_again() {
    let mut follower = asking(10, 11);
    for (secs, answer, end) in
        [(0, waiting(None), 11), (500, outage(), 11), (700, waiting(None), 11), (1301, waiting(None), 12)]
    {
        follower.hear(answer, NOW.plus(secs));
        assert_eq!(follower.query(), hours(10, end), "after {secs} s");
    }
}

#[test]
fn an_overlap_without_edges_has_each_earlier_request_tried_in_turn_across_restarts() {
    let mut follower = asking(10, 13);
    for end in [12, 11, 13, 12] {
        follower.hear(refusal(BatchOverlap), NOW);
        let stored = serde_json::to_string(follower.position()).unwrap();
        follower = Follower::new(follower.task, follower.settings, serde_json::from_str(&stored).unwrap());
        assert_eq!(follower.query(), hours(10, end));
    }
}

#[test]
fn nothing_is_joined_to_a_bucket_that_is_about_to_expire() {
    for (start, end) in [(52, 53), (53, 55)] {
        let mut follower = asking(start, start + 1);
        follower.settings.leader_expiry = Some(Duration::from_secs(72 * HOUR));
        follower.hear(refusal(InvalidBatchSize), NOW);
        assert_eq!(follower.query(), hours(start, end));
    }
}

#[test]
fn a_skip_on_request_never_goes_back() {
    let mut follower = asking(10, 12);
    assert_eq!(follower.skip_to(Bucket(10)), None);
    assert_eq!(follower.skip_to(Bucket(15)).map(Step::Record), Some(skipped(10, 15, Gap::Requested)));
}

#[test]
fn buckets_that_the_leader_calls_short_too_are_joined_at_once_but_none_that_is_not_due() {
    let hours_of = |count| Duration::from_secs(count * HOUR);
    for (short_until, lag, align, end) in
        [(60, 0, None, 60), (5, 0, None, 25), (500, 0, None, 100), (98, 6, None, 94), (90, 0, Some(24), 72)]
    {
        for short in [waiting(Some(Stage::Short)), told(Obstacle::Short)] {
            let mut follower = asking(10, 24);
            (follower.settings.lag, follower.settings.align) = (hours_of(lag), align.map(hours_of));
            follower.job().told.short_until = Some(Time(short_until * HOUR));
            follower.hear(short, NOW);
            assert_eq!(follower.query(), hours(10, end));
        }
    }
}

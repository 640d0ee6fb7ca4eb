//! Each test plants one fault in a sound record, and names the promises that the judge must find broken.

use super::judge;
use crate::prio3::Shape;
use crate::record::*;

/// The bucket ends at 2 s. It is asked for at 10 s, and released at 11 s.
const BUCKET: Bucket = 1;

fn report(value: u8, kind: Kind, at_secs: u64, answers: &[Answer]) -> Report {
    let one = |answer: &Answer| Try {
        node: 0,
        sent: at_secs * SECOND,
        ended: at_secs * SECOND,
        answer: answer.clone(),
    };
    Report {
        id: [value; 16],
        bucket: BUCKET,
        kind,
        measurement: [value; 8],
        tries: answers.iter().map(one).collect(),
    }
}

fn closed() -> Answer {
    Answer::Refused("batch_collected".into())
}

/// Reports 1, 2 and 4 count, and 4 is repeated. Report 8 is invalid, and 16 is late. The operators release this.
fn released(count: u64, total: u128) -> Record {
    let batch = Batch { count, interval: (BUCKET, 1), totals: vec![total; 8], digest: [0; 32] };
    let ask = |span, at, outcome| Ask {
        bucket: BUCKET,
        span,
        asked: at * SECOND,
        ended: (at + 1) * SECOND,
        outcome,
    };
    let rejected = [("vdaf_verify_error".into(), 1)].into();
    let state = "collected".into();
    let row = Row {
        start: 1,
        state,
        stored: count + 2,
        aggregated: count,
        rejected,
        duplicate: 1,
        ..Row::default()
    };
    Record {
        task: "errors".into(),
        draft: 18,
        shape: Shape::Errors,
        min_batch_size: 2,
        precision_secs: 1,
        load: (0, 20 * SECOND),
        steady_since: Vec::new(),
        reports: vec![
            report(1, Kind::Valid, 5, &[Answer::Accepted]),
            report(2, Kind::Valid, 5, &[Answer::Unknown, Answer::Accepted]),
            report(4, Kind::Valid, 5, &[Answer::Accepted]),
            report(4, Kind::Valid, 6, &[Answer::Accepted]),
            report(8, Kind::Invalid(Flaw::OutOfRange), 5, &[Answer::Accepted]),
            report(16, Kind::Valid, 12, &[Answer::NotTaken, closed()]),
        ],
        asks: vec![
            ask(1, 10, Outcome::Released(batch.clone())),
            ask(1, 13, Outcome::Released(batch)),
            ask(2, 13, Outcome::Refused("batchOverlap".into())),
        ],
        probes: Vec::new(),
        leader_ledger: vec![row.clone()],
        helper_ledger: vec![row],
        ended: 20 * SECOND,
    }
}

fn broken(record: &Record) -> Vec<u8> {
    Vec::from_iter(std::collections::BTreeSet::from_iter(judge(record).iter().map(|finding| finding.promise)))
}

fn broken_by(fault: impl FnOnce(&mut Record)) -> Vec<u8> {
    let mut record = released(3, 7);
    fault(&mut record);
    broken(&record)
}

#[test]
fn a_sound_record_passes() {
    assert!(judge(&released(3, 7)).is_empty());
}

#[test]
fn a_loss_or_a_double_count_is_caught_even_if_the_ledgers_agree() {
    assert_eq!(broken(&released(2, 6)), [1]);
    assert_eq!(broken(&released(4, 11)), [1]);
}

#[test]
fn a_loss_that_a_double_count_or_an_invalid_report_hides_is_caught() {
    assert_eq!(broken(&released(3, 2 + 4 + 4)), [2]);
    assert_eq!(broken(&released(3, 2 + 4 + 8)), [2]);
}

#[test]
fn a_refused_report_or_a_reused_id_must_not_count() {
    assert_eq!(broken(&released(4, 7 + 16)), [1]);
    assert_eq!(broken_by(|record| record.reports[0].kind = Kind::ReusedId), [1]);
}

#[test]
fn the_id_of_a_released_report_may_count_once_more_but_not_twice() {
    let broken = |count, total| {
        let mut record = released(count, total);
        record.reports[0].kind = Kind::ReleasedId;
        broken(&record)
    };
    assert!(broken(3, 7).is_empty());
    assert_eq!(broken(4, 7 + 1), [1]);
}

#[test]
fn an_unanswered_report_may_count_either_way_but_only_as_itself() {
    let broken = |count, total| {
        let mut record = released(count, total);
        record.reports.push(report(32, Kind::Valid, 10, &[Answer::Unknown, closed()]));
        broken(&record)
    };
    assert!(broken(3, 7).is_empty() && broken(4, 7 + 32).is_empty());
    assert_eq!(broken(3, 6 + 32), [2]);
    assert_eq!(broken(4, 7 + 4), [2]);
}

#[test]
fn a_short_or_early_batch_is_caught() {
    let mut short = Record { min_batch_size: 4, ..released(3, 7) };
    short.reports.pop();
    assert_eq!(broken(&short), [3]);
    assert!(
        judge(&Record { precision_secs: 60, ..released(3, 7) })
            .iter()
            .any(|f| f.detail.contains("before its end"))
    );
    let got = "success".into();
    let probe = Probe { what: "a short share".into(), expected: "invalidBatchSize".into(), got };
    assert_eq!(broken_by(|record| record.probes.push(probe)), [3]);
}

#[test]
fn a_changed_or_overlapping_result_is_caught() {
    assert_eq!(broken_by(|record| record.asks[1] = released(3, 8).asks.remove(1)), [3]);
    assert_eq!(broken_by(|record| record.asks[2].outcome = record.asks[0].outcome.clone()), [3]);
}

#[test]
fn a_report_that_is_accepted_after_the_result_is_caught() {
    assert_eq!(broken_by(|record| record.reports[5].tries[1].answer = Answer::Accepted), [1, 3]);
}

#[test]
fn a_wrong_ledger_is_caught() {
    assert_eq!(broken_by(|record| record.leader_ledger[0].stored += 1), [1]);
    assert_eq!(broken_by(|record| record.reports[4].kind = Kind::Invalid(Flaw::HelperCiphertext)), [1]);
    assert_eq!(broken_by(|record| record.reports.push(record.reports[0].clone())), [1]);
    assert_eq!(broken_by(|record| record.helper_ledger = released(2, 6).helper_ledger), [2]);
    assert_eq!(broken_by(|record| record.helper_ledger[0].state = "open".into()), [3]);
}

#[test]
fn a_needless_refusal_a_server_error_and_a_stall_are_caught() {
    let with =
        |answers: &[Answer]| broken_by(|record| record.reports.push(report(64, Kind::Valid, 5, answers)));
    assert_eq!(with(&[closed()]), [5]);
    assert_eq!(with(&[Answer::Unknown]), [5]);
    assert_eq!(broken_by(|record| record.reports[1].tries[0].answer = Answer::Improper("500".into())), [5]);
    assert_eq!(
        broken_by(|record| record.asks.iter_mut().for_each(|ask| ask.outcome = Outcome::Waiting)),
        [5]
    );
}

#[test]
fn an_unanswered_try_that_was_sent_after_the_result_must_not_count() {
    let mut record = released(4, 7 + 32);
    record.reports.push(report(32, Kind::Valid, 12, &[Answer::Unknown, closed()]));
    assert_eq!(broken(&record), [1]);
}

#[test]
fn a_refusal_is_counted_once_at_most_and_is_lost_only_in_a_crash() {
    let with = |reason: &str, count, restarted_secs| {
        broken_by(|record| {
            record.leader_ledger[0].refused.insert(reason.into(), count);
            record.steady_since = vec![restarted_secs * SECOND];
        })
    };
    assert!(with("batch_collected", 1, 0).is_empty() && with("batch_collected", 0, 13).is_empty());
    assert_eq!(with("batch_collected", 0, 0), [1]);
    // One try went unanswered, and may have been refused too.
    assert_eq!(with("batch_collected", 3, 0), [1]);
    assert_eq!(with("unavailable", 3, 13), [1]);
    assert_eq!(with("invalid_message", 1, 13), [1]);
}

#[test]
fn a_report_for_an_earlier_key_must_be_called_outdated_and_no_other_may() {
    let with = |kind, answer| broken_by(|record| record.reports.push(report(32, kind, 5, &[answer])));
    let outdated = || Answer::Refused("outdated_config".into());
    assert!(with(Kind::EarlierKey, outdated()).is_empty());
    assert_eq!(with(Kind::EarlierKey, Answer::Accepted), [1]);
    assert_eq!(with(Kind::Valid, outdated()), [5]);
    assert_eq!(with(Kind::Invalid(Flaw::LeaderCiphertext), outdated()), [5]);
}

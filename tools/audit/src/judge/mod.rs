//! Holds a record against P1, P2, P3 and P5.
//!
//! A report that was accepted must count. One that was only ever refused must not. One whose try went unanswered, and
//! whose batch closed before it could be sent again, may count either way, and only then is a total held to bounds.

mod refusals;
mod summary;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};
use std::fmt;

use crate::prio3::{Measurement, Shape};
use crate::record::*;

pub use summary::summary;

#[derive(Debug)]
pub struct Finding {
    /// From 1 to 5.
    pub promise: u8,
    pub detail: String,
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "P{} is broken: {}", self.promise, self.detail)
    }
}

/// What the uploads alone say that a bucket holds.
#[derive(Default)]
struct Expected {
    certain: Vec<Measurement>,
    possible: Vec<Measurement>,
    /// The least and the most, by the ledger's reason.
    rejected: BTreeMap<&'static str, (u64, u64)>,
    /// The least: a node may make copies of its own.
    duplicates: u64,
}

impl Expected {
    /// A try that was sent after the bucket's result had been `released` cannot be in it.
    fn of(reports: &[&Report], draft: u8, released: Option<Micros>) -> Self {
        let mut distinct: HashMap<ReportId, (&Report, u64, bool)> = HashMap::new();
        for report in reports {
            let (_, accepted, unanswered) = distinct.entry(report.id).or_insert((report, 0, false));
            for one in &report.tries {
                *accepted += u64::from(one.answer == Answer::Accepted);
                *unanswered |= matches!(one.answer, Answer::Unknown | Answer::Improper(_))
                    && released.is_none_or(|released| one.sent <= released);
            }
        }
        let mut expected = Self::default();
        for (report, accepted, unanswered) in distinct.into_values() {
            expected.duplicates += accepted.saturating_sub((report.kind != Kind::ReusedId).into());
            match report.kind {
                Kind::Valid if accepted > 0 => expected.certain.push(report.measurement),
                Kind::Valid if unanswered => expected.possible.push(report.measurement),
                Kind::ReleasedId if accepted > 0 || unanswered => {
                    expected.possible.push(report.measurement);
                    expected.rejected.entry("report_replayed").or_default().1 += 1;
                }
                Kind::Invalid(flaw) => {
                    let (least, most) = expected.rejected.entry(reason(flaw, draft)).or_default();
                    *least += u64::from(accepted > 0);
                    *most += u64::from(accepted > 0 || unanswered);
                }
                _ => {}
            }
        }
        expected
    }

    fn count(&self) -> std::ops::RangeInclusive<u64> {
        self.certain.len() as u64..=(self.certain.len() + self.possible.len()) as u64
    }
}

/// The refusal of a report for an outdated key, as the ledger and DAP-18 name it, and as DAP-09 does.
const OUTDATED: [&str; 2] = ["outdated_config", "outdatedConfig"];

fn reason(flaw: Flaw, draft: u8) -> &'static str {
    match flaw {
        Flaw::OutOfRange | Flaw::BrokenProof | Flaw::FalseJointRandomness => "vdaf_verify_error",
        Flaw::UndecodableShare => "invalid_message",
        Flaw::UnknownHelperKey if draft == 9 => "hpke_unknown_config_id",
        Flaw::UnknownHelperKey | Flaw::LeaderCiphertext | Flaw::HelperCiphertext => "hpke_decrypt_error",
    }
}

/// Everything that the record has on one bucket.
struct Case<'a> {
    record: &'a Record,
    bucket: Bucket,
    reports: Vec<&'a Report>,
    expected: Expected,
    /// Of this bucket alone.
    asks: Vec<&'a Ask>,
    /// The first result, and when it arrived.
    result: Option<(Micros, &'a Batch)>,
    findings: Vec<Finding>,
}

pub fn judge(record: &Record) -> Vec<Finding> {
    let mut findings = Vec::new();
    for mut case in cases(record) {
        case.uploads();
        case.collections();
        case.totals();
        case.ledgers();
        findings.append(&mut case.findings);
    }
    findings.extend(refusals::judge(record));
    for Probe { what, expected, got } in record.probes.iter().filter(|probe| probe.got != probe.expected) {
        findings.push(Finding {
            promise: 3,
            detail: format!("{}: {what} got {got}, not {expected}", record.task),
        });
    }
    findings
}

fn cases(record: &Record) -> impl Iterator<Item = Case<'_>> {
    let rows = record.leader_ledger.iter().chain(&record.helper_ledger);
    let named =
        rows.map(|row| row.start / record.precision_secs).chain(record.asks.iter().map(|ask| ask.bucket));
    let mut buckets: BTreeMap<Bucket, Vec<&Report>> = named.map(|bucket| (bucket, Vec::new())).collect();
    for report in &record.reports {
        buckets.entry(report.bucket).or_default().push(report);
    }
    buckets.into_iter().map(move |(bucket, reports)| {
        let asks: Vec<&Ask> =
            record.asks.iter().filter(|ask| (ask.bucket, ask.span) == (bucket, 1)).collect();
        let results = asks.iter().filter_map(|ask| match &ask.outcome {
            Outcome::Released(batch) => Some((ask.ended, batch)),
            _ => None,
        });
        let result = results.min_by_key(|(ended, _)| *ended);
        let expected = Expected::of(&reports, record.draft, result.map(|(released, _)| released));
        Case { record, bucket, reports, expected, asks, result, findings: Vec::new() }
    })
}

impl Case<'_> {
    fn broken(&mut self, promise: u8, detail: impl fmt::Display) {
        let start = self.bucket * self.record.precision_secs;
        self.findings.push(Finding { promise, detail: format!("{} at {start}: {detail}", self.record.task) });
    }

    fn end(&self) -> Micros {
        (self.bucket + 1) * self.record.precision_secs * SECOND
    }

    /// Whether the Leader had any right to close the bucket by then.
    fn may_be_closed(&self, time: Micros) -> bool {
        let enough = *self.expected.count().end() >= self.record.min_batch_size;
        enough && self.end() <= time && self.asks.iter().any(|ask| ask.asked <= time)
    }

    fn uploads(&mut self) {
        let mut faults: BTreeMap<(u8, String), (u64, ReportId)> = BTreeMap::new();
        for report in &self.reports {
            let mut note =
                |promise, what: String| faults.entry((promise, what)).or_insert((0, report.id)).0 += 1;
            for Try { sent, ended, answer, .. } in &report.tries {
                match answer {
                    Answer::Accepted if report.kind == Kind::Untimely => {
                        note(1, "accepted out of time".into())
                    }
                    Answer::Accepted if report.kind == Kind::EarlierKey => {
                        note(1, "accepted for an earlier Leader's key".into())
                    }
                    Answer::Accepted if self.result.is_some_and(|(released, _)| released < *sent) => {
                        note(3, "accepted after the result".into());
                    }
                    Answer::Refused(why) => {
                        let (closed, late) =
                            (["reportRejected", "batch_collected"], self.may_be_closed(*ended));
                        let untimely =
                            ["reportRejected", "reportTooEarly", "report_dropped", "report_too_early"];
                        let rightly = match report.kind {
                            Kind::Untimely => untimely.contains(&why.as_str()),
                            Kind::EarlierKey if OUTDATED.contains(&why.as_str()) => true,
                            _ => late && closed.contains(&why.as_str()),
                        };
                        if !rightly {
                            note(5, format!("refused with {why}"));
                        }
                    }
                    Answer::Improper(reply) => note(5, format!("answered with {reply}")),
                    _ => {}
                }
            }
            if !matches!(report.tries.last(), Some(Try { answer: Answer::Accepted | Answer::Refused(_), .. }))
            {
                note(5, "never given an outcome".into());
            }
        }
        for ((promise, what), (count, first)) in faults {
            self.broken(promise, format_args!("{count} uploads were {what}, such as {}", hex::encode(first)));
        }
    }

    fn collections(&mut self) {
        let (bucket, min) = (self.bucket, self.record.min_batch_size);
        for ask in self.record.asks.iter().filter(|ask| ask.bucket == bucket) {
            match (&ask.outcome, self.result) {
                (Outcome::Improper(reply), _) => self.broken(5, format_args!("a collection got {reply}")),
                (Outcome::Refused(why), Some(_)) if ask.span > 1 && why == "batchOverlap" => {}
                (other, Some(_)) if ask.span > 1 => self.broken(3, format_args!("an overlap got {other:?}")),
                (Outcome::Refused(why), _) => {
                    self.broken(5, format_args!("a collection was refused with {why}"))
                }
                (Outcome::Released(batch), Some((_, first))) if batch != first => {
                    self.broken(3, format_args!("the result changed from {first:?} to {batch:?}"));
                }
                (Outcome::Waiting, Some((released, _))) if released < ask.asked => {
                    self.broken(5, "a released batch could not be collected again");
                }
                _ => {}
            }
        }
        // The manual gives a batch a sixtieth of the time precision after its end.
        let due = self.end() + self.record.precision_secs * SECOND / 60;
        match self.result {
            Some((_, batch)) if batch.count < min => {
                self.broken(3, format_args!("a batch of {} was released", batch.count));
            }
            Some((released, _)) if released < self.end() => self.broken(3, "released before its end"),
            None if *self.expected.count().start() >= min
                && self.asks.iter().any(|ask| ask.asked > due + SECOND) =>
            {
                self.broken(5, "a full batch was never released");
            }
            _ => {}
        }
    }

    fn totals(&mut self) {
        let Some((_, batch)) = self.result else { return };
        let (count, shape) = (self.expected.count(), self.record.shape);
        if !count.contains(&batch.count) {
            return self.broken(1, format_args!("the count is {}, for {count:?} valid reports", batch.count));
        }
        if batch.interval != (self.bucket, 1) {
            self.broken(2, format_args!("the result is for {:?}", batch.interval));
        }
        let sum = batch.totals.iter().copied().fold(0, u128::saturating_add);
        if shape == Shape::PageLoad && sum != u128::from(batch.count) {
            self.broken(2, "the histogram does not add up to its count");
        }
        let unsure = (batch.count - count.start()) as usize;
        for (place, total) in batch.totals.iter().enumerate() {
            let certain: u128 = self.expected.certain.iter().map(|one| shape.adds(one, place)).sum();
            let mut possible: Vec<u128> =
                self.expected.possible.iter().map(|one| shape.adds(one, place)).collect();
            possible.sort_unstable();
            let least = certain + possible.iter().take(unsure).sum::<u128>();
            let most = certain + possible.iter().rev().take(unsure).sum::<u128>();
            if !(least..=most).contains(total) {
                return self.broken(2, format_args!("total {place} is {total}, not {least}..={most}"));
            }
        }
    }

    fn ledgers(&mut self) {
        let start = self.bucket * self.record.precision_secs;
        let empty = Row { state: "open".into(), ..Row::default() };
        let [leader, helper] = [&self.record.leader_ledger, &self.record.helper_ledger]
            .map(|ledger| ledger.iter().find(|row| row.start == start).unwrap_or(&empty));
        for (side, row) in [("Leader", leader), ("Helper", helper)] {
            let rejected: u64 = row.rejected.values().sum();
            if row.stored != row.aggregated + rejected + row.duplicate + row.expired + row.pending
                || row.expired > 0
            {
                self.broken(
                    1,
                    format_args!("the {side}'s ledger does not balance, or expires reports: {row:?}"),
                );
            }
            if row.pending > 0 {
                self.broken(5, format_args!("{} reports are still pending at the {side}", row.pending));
            }
            let right_state = match self.result {
                Some(_) => row.state == "collected",
                None => row.state == "open" || self.may_be_closed(self.record.ended),
            };
            if !right_state {
                self.broken(3, format_args!("the {side}'s ledger says that it is {}", row.state));
            }
        }
        let count = self.result.map_or(self.expected.count(), |(_, batch)| batch.count..=batch.count);
        if !count.contains(&leader.aggregated) || leader.duplicate < self.expected.duplicates {
            let duplicates = self.expected.duplicates;
            self.broken(
                1,
                format_args!("{count:?} reports and {duplicates} repeats, but the ledger has {leader:?}"),
            );
        }
        if helper.aggregated != leader.aggregated {
            self.broken(2, format_args!("the ledgers disagree: {leader:?} and {helper:?}"));
        }
        let rejected = &self.expected.rejected;
        let agrees = |reason: &str| {
            let (least, most) = rejected.get(reason).copied().unwrap_or_default();
            (least..=most).contains(leader.rejected.get(reason).unwrap_or(&0))
        };
        if !leader.rejected.keys().map(String::as_str).chain(rejected.keys().copied()).all(agrees) {
            self.broken(
                1,
                format!("the ledger rejects {:?}, for invalid reports {rejected:?}", leader.rejected),
            );
        }
    }
}

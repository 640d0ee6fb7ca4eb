//! Holds the ledger's counts of refused uploads against the record.
//!
//! No refusal may count twice, but a try that went unanswered may have been refused too. A crash may lose counts, so
//! only those are demanded that a node made after its last start.

use std::collections::BTreeMap;

use super::{Finding, OUTDATED};
use crate::record::{Answer, Bucket, Kind, Record, SECOND};

/// Stands for `unavailable` and `too_slow`, after which a client tries again.
const DEFERRED: &str = "deferred";
const TOO_EARLY: &str = "report_too_early";

/// What the record and the ledger have for one reason.
#[derive(Default)]
struct Tally {
    /// Refusals that the ledger must have.
    demanded: u64,
    /// Refusals that a client saw.
    seen: u64,
    /// Tries whose client heard no verdict.
    unanswered: u64,
    ledger: u64,
}

/// A refusal of a wild timestamp, or of a request that was not read, counts in the bucket in which it arrived. So those
/// reasons are tallied over the whole task.
fn tallies(record: &Record) -> BTreeMap<(&str, Option<Bucket>), Tally> {
    let key = |reason, bucket| (reason, (reason != DEFERRED && reason != TOO_EARLY).then_some(bucket));
    let mut tallies: BTreeMap<_, Tally> = BTreeMap::new();
    for report in &record.reports {
        let reason = match report.kind {
            Kind::Untimely if report.bucket * record.precision_secs > record.ended / SECOND => TOO_EARLY,
            Kind::Untimely => "report_dropped",
            _ => "batch_collected",
        };
        for one in report.tries.iter().filter(|one| one.answer != Answer::Accepted) {
            let reason = match &one.answer {
                Answer::Refused(why) if OUTDATED.contains(&why.as_str()) => OUTDATED[0],
                _ => reason,
            };
            let tally = tallies.entry(key(reason, report.bucket)).or_default();
            if let Answer::Refused(_) = one.answer {
                let since = record.steady_since.get(usize::from(one.node));
                tally.demanded += u64::from(since.is_some_and(|since| *since <= one.sent));
                tally.seen += 1;
            } else {
                let may_be_refused = u64::from(one.answer != Answer::NotTaken);
                tally.unanswered += may_be_refused;
                if report.kind == Kind::EarlierKey {
                    tallies.entry(key(OUTDATED[0], report.bucket)).or_default().unanswered += may_be_refused;
                }
                tallies.entry((DEFERRED, None)).or_default().unanswered += 1;
            }
        }
    }
    for row in &record.leader_ledger {
        for (reason, count) in &row.refused {
            let reason =
                if ["unavailable", "too_slow"].contains(&reason.as_str()) { DEFERRED } else { reason };
            tallies.entry(key(reason, row.start / record.precision_secs)).or_default().ledger += count;
        }
    }
    tallies
}

/// Finds the counts that are too high or too low.
pub fn judge(record: &Record) -> Vec<Finding> {
    let mut findings = Vec::new();
    for ((reason, bucket), Tally { demanded, seen, unanswered, ledger }) in tallies(record) {
        let allowed = demanded..=seen + unanswered;
        if !allowed.contains(&ledger) {
            let place =
                bucket.map(|bucket| format!(" at {}", bucket * record.precision_secs)).unwrap_or_default();
            let detail = format!(
                "{}{place}: the ledger has {ledger} refusals for {reason}, not {allowed:?}",
                record.task
            );
            findings.push(Finding { promise: 1, detail });
        }
    }
    findings
}

/// How tightly the final refusals were checked.
pub fn summary(record: &Record) -> String {
    let mut tallies = tallies(record);
    let deferred = tallies.remove(&(DEFERRED, None)).unwrap_or_default();
    let sum = |field: fn(&Tally) -> u64| tallies.values().map(field).sum::<u64>();
    let exact = tallies.values().filter(|tally| tally.seen > 0 && tally.unanswered == 0);
    format!(
        "the ledger has {} of {} final refusals, and had to have {}; {} of its counts had no room above; it has {} \
         deferrals for {} tries without a verdict",
        sum(|tally| tally.ledger),
        sum(|tally| tally.seen),
        sum(|tally| tally.demanded),
        exact.count(),
        deferred.ledger,
        deferred.unanswered,
    )
}

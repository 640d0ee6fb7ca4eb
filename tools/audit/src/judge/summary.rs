//! What a record covers, so that a clean verdict can be weighed.

use super::{cases, refusals};
use crate::record::{Answer, Flaw, Kind, Outcome, Record, Report, SECOND};

pub fn summary(record: &Record) -> String {
    let count =
        |wanted: &dyn Fn(&Report) -> bool| record.reports.iter().filter(|report| wanted(report)).count();
    let accepted = |report: &Report| report.tries.iter().any(|one| one.answer == Answer::Accepted);
    let (start, end) = record.load;
    let rate = |reports| reports as u64 * SECOND / (end - start);
    let in_time = |report: &Report| report.tries.last().is_some_and(|last| last.ended <= end);
    let (mut exact, mut bounded, mut unsure, mut repeats, mut counted) = (0, 0, 0, 0, 0);
    for case in cases(record) {
        repeats += case.expected.duplicates;
        let Some((_, batch)) = case.result else { continue };
        counted += batch.count;
        let count = case.expected.count();
        *if count.start() == count.end() { &mut exact } else { &mut bounded } += 1;
        unsure += count.end() - count.start();
    }
    let released = record.asks.iter().filter(|ask| matches!(ask.outcome, Outcome::Released(_)));
    format!(
        "{}: {} reports sent; during the load {}/s had an outcome and {}/s were accepted\n  \
         accepted: {} invalid ({} with false joint randomness), {repeats} repeats and reused IDs\n  \
         refused: {} late, {} untimely, {} for an earlier key; sent again after no answer: {}\n  \
         {counted} reports in {exact} batches held to equality, and {bounded} held to bounds by {unsure} unanswered \
         reports; {} results read, the slowest in {} s\n  {}",
        record.task,
        record.reports.len(),
        rate(count(&in_time)),
        rate(count(&|report| in_time(report) && accepted(report))),
        count(&|report| accepted(report) && matches!(report.kind, Kind::Invalid(_))),
        count(&|report| accepted(report) && report.kind == Kind::Invalid(Flaw::FalseJointRandomness)),
        count(&|report| !accepted(report) && !matches!(report.kind, Kind::Untimely | Kind::EarlierKey)),
        count(&|report| !accepted(report) && report.kind == Kind::Untimely),
        count(&|report| !accepted(report) && report.kind == Kind::EarlierKey),
        count(&|report| report.tries.iter().any(|one| one.answer == Answer::Unknown)),
        released.clone().count(),
        released.map(|ask| ask.ended - ask.asked).max().unwrap_or(0) / SECOND,
        refusals::summary(record),
    )
}

//! Compares one task's results and ledgers with what its clients know that they sent.

use std::{collections::BTreeSet, ops::RangeInclusive};

use anyhow::{Context, Result};
use dap::{Bucket, Interval, Reason, Role};
use state::{BucketState, aggregates::Counts};

use super::{
    Verdict,
    truth::{Expected, TaskTruth},
};
use crate::{
    history::{Promise, Promise::*, Released, Reply, Value},
    noise::Noise,
};

/// One bucket in a ledger.
type Row = (BucketState, Counts);

/// Adds to `verdict` every way in which this task broke P1, P2, P3 or P5.
pub(super) fn check(truth: &TaskTruth, verdict: &mut Verdict) -> Result<()> {
    let Some((&first, &last)) = truth.buckets.keys().next().zip(truth.buckets.keys().next_back()) else {
        return Ok(());
    };
    let [leader, helper] = [Role::Leader, Role::Helper].map(|role| truth.ledgers.get(&role));
    let leader = leader.with_context(|| format!("no history holds the ledger of {}", truth.task.name))?;
    let released: Vec<_> = truth.replies.keys().filter_map(|&at| Some((at, truth.result(at)?))).collect();
    let size = truth.task.options.batch_size;
    let noise = Noise::of(&truth.task).map(|noise| noise.summed(size.map_or(1, |_| released.len())));
    let mut judge = Judge { truth, released: &released, noise: noise.as_ref(), verdict };
    for (&interval, replies) in &truth.replies {
        judge.replies(interval, replies);
    }
    let mut errors = Vec::new();
    let sum = size.map(|size| judge.sum_of_selected(size, Interval { start: first, end: last.next() }));
    for (interval, result) in sum.as_ref().map_or(released.clone(), |sum| vec![(sum.span, sum)]) {
        judge.result(interval, result, &mut errors);
        let aggregated: u64 = leader.rows.range(interval.range()).map(|(_, row)| row.1.aggregated).sum();
        judge.require(aggregated == result.count, P1, interval.start, || {
            format!("the result counts {} reports, and the ledger {aggregated}", result.count)
        });
    }
    if let Some(Err(error)) = noise.as_ref().map(|noise| noise.check_spread(&errors)) {
        judge.breach(P2, first, error.to_string());
    }
    // The clusters may have had other traffic before and after the drill.
    let in_ledger = leader.rows.range(first..=last).map(|(bucket, _)| bucket);
    let nothing = Expected::default();
    let blank = (BucketState::Open, Counts::default());
    for &bucket in truth.buckets.keys().chain(in_ledger).collect::<BTreeSet<_>>() {
        let expected = truth.buckets.get(&bucket).unwrap_or(&nothing);
        let row = leader.rows.get(&bucket).unwrap_or(&blank);
        judge.counts(bucket, expected, &row.1);
        match size {
            Some(_) => {
                judge.require(expected.closed == 0, P3, bucket, || "it was closed, and is no batch".into())
            }
            None => judge.state(bucket, expected, row),
        }
        if let Some(helper) = helper.filter(|_| row.1.pending == 0) {
            let ours = row.1.aggregated;
            let theirs = helper.rows.get(&bucket).unwrap_or(&blank).1.aggregated;
            judge.require(ours == theirs, P2, bucket, || {
                format!("the Leader has added {ours} reports, and the Helper {theirs}")
            });
        }
    }
    Ok(())
}

/// The checks of one task.
struct Judge<'a> {
    truth: &'a TaskTruth,
    released: &'a [(Interval, &'a Released)],
    noise: Option<&'a Noise>,
    verdict: &'a mut Verdict,
}

impl Judge<'_> {
    /// Checks that every request for one interval got the same result, and was refused only for overlapping
    /// another.
    fn replies(&mut self, interval: Interval, replies: &[Reply]) {
        let overlaps = self.released.iter().any(|(other, _)| *other != interval && other.overlaps(&interval));
        let first = self.truth.result(interval);
        let at = interval.start;
        for reply in replies {
            match reply {
                Reply::Released(result) => {
                    self.verdict.count("results received", 1);
                    self.require(Some(result) == first, P3, at, || {
                        format!("collecting again gave {result:?} after {first:?}")
                    });
                    self.require(!overlaps, P3, at, || "it was released, and overlaps another batch".into());
                }
                Reply::Refused(_) if overlaps && first.is_none() => {
                    self.verdict.count("overlapping requests refused", 1);
                }
                Reply::Refused(cause) => self.breach(P5, at, format!("a collection was refused: {cause}")),
                Reply::Unusable(cause) => self.breach(P2, at, format!("a result is unusable: {cause}")),
                Reply::Waiting => {}
            }
        }
    }

    /// Checks the size of each batch that the Leader has selected, and adds them up to one result for `span`.
    fn sum_of_selected(&mut self, size: u64, span: Interval) -> Released {
        let mut sum = Released { count: 0, span, totals: Vec::new() };
        for (number, Released { count, totals, .. }) in self.released {
            self.require(*count == size, P3, span.start, || {
                format!("batch {} has {count} reports, of {size}", number.start.0)
            });
            sum.count += count;
            sum.totals.resize(totals.len(), 0);
            sum.totals.iter_mut().zip(totals).for_each(|(sum, total)| *sum += total);
        }
        self.verdict.count("batches of a fixed size", self.released.len() as u64);
        sum
    }

    /// Checks a released batch's size, count and totals. `errors` gets the noise of each total whose truth is known.
    fn result(&mut self, interval: Interval, result: &Released, errors: &mut Vec<(usize, u128)>) {
        let mut expected = Expected::default();
        let at = interval.start;
        self.truth.buckets.range(interval.range()).for_each(|(_, bucket)| expected.add(bucket));
        let count = result.count;
        let minimum = self.truth.task.min_batch_size;
        self.require(count >= minimum, P3, at, || format!("{count} reports were released, of {minimum}"));
        let allowed = expected.valid_range();
        if !allowed.contains(&count) {
            let what = format!("the result counts {count} reports, and clients sent {}", show(&allowed));
            return self.breach(P1, at, what);
        }
        // The count says how many of the doubtful reports are in, though not which.
        let extra = (count - expected.valid) as usize;
        let positions = (0..result.totals.len() as u32).chain(expected.totals.keys().copied());
        let noise = self.noise;
        let mut is_exact = noise.is_none();
        for position in positions.collect::<BTreeSet<_>>() {
            let allowed = expected.total_range(position, extra);
            let total = result.totals.get(position as usize).copied().unwrap_or(0);
            let error =
                total.abs_diff(total.clamp(allowed.start().cast_signed(), allowed.end().cast_signed()));
            if noise.is_some() && allowed.start() == allowed.end() {
                errors.push((position as usize, error));
            }
            is_exact &= allowed.start() == allowed.end();
            self.require(error <= noise.map_or(0, |noise| noise.reach_at(position as usize)), P2, at, || {
                format!("total {position} is {total}, and clients sent {}", show(&allowed))
            });
        }
        self.verdict.count(if is_exact { "batches held to equality" } else { "batches held to bounds" }, 1);
    }

    /// Checks that a bucket's row balances, and accounts for every accepted report under the right heading.
    fn counts(&mut self, at: Bucket, expected: &Expected, counts: &Counts) {
        let Counts { stored, aggregated, duplicate, expired, pending, .. } = *counts;
        let rejected: u64 = counts.rejected.values().sum();
        self.require(stored == aggregated + rejected + duplicate + expired + pending, P1, at, || {
            format!("the ledger does not balance: {counts:?}")
        });
        if pending > 0 {
            return self.breach(P5, at, format!("{pending} reports are still pending"));
        }
        let mut within = |heading: &str, found: u64, allowed: RangeInclusive<u64>| {
            self.require(allowed.contains(&found), P1, at, || {
                format!("the ledger has {found} {heading}, and clients sent {}", show(&allowed))
            });
        };
        within("aggregated", aggregated, expected.valid_range());
        within("expired", expired, 0..=0);
        for reason in Reason::ALL {
            let sure = expected.invalid.get(&reason).copied().unwrap_or(0);
            let doubtful = expected.doubtful.iter().filter(|&value| *value == Value::Invalid(reason)).count();
            let found = counts.rejected.get(&reason).copied().unwrap_or(0);
            within(reason.name(), found, sure..=sure + doubtful as u64);
        }
        // A slow lane makes copies that no client sees, so there is no upper bound.
        self.require(duplicate >= expected.repeats, P1, at, || {
            format!("the ledger has {duplicate} duplicates, and {} repeats were accepted", expected.repeats)
        });
        self.verdict.count("invalid reports rejected", rejected);
    }

    /// Checks that a bucket closed only on request and at its minimum size, and was released if it could be.
    fn state(&mut self, at: Bucket, expected: &Expected, (state, counts): &Row) {
        let was_asked = self.truth.replies.keys().any(|interval| interval.contains(at));
        let is_released = self.released.iter().any(|(interval, _)| interval.contains(at));
        let is_enough = counts.aggregated >= self.truth.task.min_batch_size;
        let was_closed = expected.closed > 0 || *state != BucketState::Open;
        if is_released {
            self.require(*state == BucketState::Collected, P3, at, || {
                format!("it has a result, and the ledger calls it {state:?}")
            });
        } else if was_closed && !(was_asked && is_enough) {
            let what =
                format!("it was closed unasked or below its minimum, at {} reports", counts.aggregated);
            self.breach(P3, at, what);
        } else if is_enough {
            self.breach(P5, at, format!("it has {} reports and no result: {state:?}", counts.aggregated));
        } else if was_asked {
            self.verdict.count("short batches withheld", 1);
        }
    }

    fn require(&mut self, holds: bool, promise: Promise, at: Bucket, what: impl FnOnce() -> String) {
        if !holds {
            self.breach(promise, at, what());
        }
    }

    fn breach(&mut self, promise: Promise, at: Bucket, what: String) {
        let task = &self.truth.task;
        self.verdict.breach(promise, format!("{} {}: {what}", task.name, task.start_of(at).0));
    }
}

impl TaskTruth {
    fn result(&self, interval: Interval) -> Option<&Released> {
        self.replies[&interval].iter().find_map(|reply| match reply {
            Reply::Released(result) if interval.start < interval.end => Some(result),
            _ => None,
        })
    }
}

impl Expected {
    fn doubtful_addends(&self) -> impl Iterator<Item = &Vec<(u32, u64)>> {
        self.doubtful.iter().filter_map(|value| match value {
            Value::Valid(addends) => Some(addends),
            Value::Invalid(_) => None,
        })
    }

    fn valid_range(&self) -> RangeInclusive<u64> {
        self.valid..=self.valid + self.doubtful_addends().count() as u64
    }

    /// What a total can be with exactly `extra` of the doubtful reports.
    fn total_range(&self, position: u32, extra: usize) -> RangeInclusive<u128> {
        let addend = |addends: &Vec<(u32, u64)>| {
            addends.iter().find(|(at, _)| *at == position).map_or(0, |&(_, value)| u128::from(value))
        };
        let mut values: Vec<_> = self.doubtful_addends().map(addend).collect();
        values.sort_unstable();
        let sure = self.totals.get(&position).copied().unwrap_or(0);
        sure + values[..extra].iter().sum::<u128>()
            ..=sure + values[values.len() - extra..].iter().sum::<u128>()
    }
}

fn show<T: std::fmt::Display + PartialEq>(range: &RangeInclusive<T>) -> String {
    match (range.start(), range.end()) {
        (low, high) if low == high => low.to_string(),
        (low, high) => format!("{low} to {high}"),
    }
}

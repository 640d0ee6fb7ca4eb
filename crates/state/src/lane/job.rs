//! An open aggregation job, as a lane stores it, and the jobs that can be made from one.

use std::ops::Range;

use dap::{Interval, Time};
use serde::{Deserialize, Serialize};

use super::Stretch;
use crate::TaskKey;

/// An open aggregation job. With its ID, the task and the keys, this determines every byte that is sent.
///
/// Its reports may be of many buckets. It stays as it is when some of them expire, and ends when all have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    /// The task of all its reports.
    pub task: TaskKey,
    /// Where its reports lie in the log. There is at least one. A *position* counts reports through them, in
    /// order.
    pub stretches: Vec<Stretch>,
    /// The positions that it covers: all of them at first, and fewer in a half or a successor.
    pub positions: Range<u32>,
    /// The positions of reports that did not win their claim, or that an earlier job finished, in order.
    pub skipped: Vec<u32>,
    /// The version of the code that turns the reports into a request.
    pub encoding: u8,
    /// The Helper has refused this very job, for a reason that is not about its bytes.
    pub is_refused: bool,
    /// The sends that may have left the Leader. Each is recorded before it is made, and any of them
    /// may have been counted, whatever the Helper says later.
    pub sends_in_doubt: u64,
    /// How many jobs of the task the Helper had accepted when it first called this job, or one
    /// that it is half of, invalid.
    pub(crate) accepted_when_invalid: Option<u64>,
    /// If the Helper called these reports too early in an earlier job, when to send them again.
    pub retry_at: Option<Time>,
}

impl Job {
    /// The [`Self::encoding`] of a job, and of its halves, once an operator has said that the Helper's answers to it need no proof.
    /// It gives the same requests as the first encoding. No job has it before format 6.
    pub const WAIVED_ENCODING: u8 = 3;

    /// The positions of the job's reports.
    pub fn members(&self) -> impl Iterator<Item = u32> {
        self.positions.clone().filter(|&position| self.has_member(position))
    }

    pub(super) fn has_member(&self, position: u32) -> bool {
        self.positions.contains(&position) && self.skipped.binary_search(&position).is_err()
    }

    /// How many reports it sends.
    pub fn count(&self) -> u64 {
        (self.positions.len() - self.skipped.len()) as u64
    }

    /// Whether it may only look unsent, if 0.5.0 has had it. That took back a send which other software had refused.
    pub fn may_hide_a_send(&self) -> bool {
        self.is_refused && self.sends_in_doubt == 0 && self.encoding == 1
    }

    /// The bytes that must be read to send it.
    pub fn bytes(&self) -> u64 {
        self.stretches.iter().map(|stretch| stretch.run.bytes).sum()
    }

    /// Its own part of those bytes. The halves of a job share its stretches.
    pub(super) fn own_bytes(&self) -> u64 {
        let all: u64 = self.stretches.iter().map(|stretch| u64::from(stretch.run.count)).sum();
        self.bytes() * self.positions.len() as u64 / all
    }

    /// The first entry that it needs.
    pub fn first(&self) -> u64 {
        self.oldest().run.first
    }

    /// When the report that has waited longest arrived or, if it was held, fell due.
    pub fn waiting_since(&self) -> Time {
        self.stretches.iter().map(Stretch::waiting_since).min().expect("a job has a stretch")
    }

    /// The stretch that lies furthest back in the log.
    pub(super) fn oldest(&self) -> &Stretch {
        self.stretches.iter().min_by_key(|stretch| stretch.run.first).expect("a job has a stretch")
    }

    /// No report lies outside these buckets.
    pub fn buckets(&self) -> Interval {
        let each = self.stretches.iter().map(|stretch| stretch.buckets);
        each.reduce(Interval::spanning).expect("a job has a stretch")
    }

    /// Two jobs that share the reports, or `None` if there is only one report.
    pub(super) fn halves(&self) -> Option<[Self; 2]> {
        self.cut(self.count() / 2)
    }

    /// A job of the `first` so many reports and one of the others, unless either would be empty.
    pub(super) fn cut(&self, first: u64) -> Option<[Self; 2]> {
        let middle = self.members().nth(first as usize).filter(|_| first > 0)?;
        Some([self.positions.start..middle, middle..self.positions.end].map(|positions| Self {
            skipped: self.skipped.iter().copied().filter(|position| positions.contains(position)).collect(),
            positions,
            is_refused: false,
            sends_in_doubt: 0,
            ..self.clone()
        }))
    }

    /// A job of the members at `kept`, which are in order, unless there are none.
    pub(super) fn with_only(self, kept: &[u32]) -> Option<Self> {
        let positions = *kept.first()?..kept.last()? + 1;
        let skipped = positions.clone().filter(|position| kept.binary_search(position).is_err()).collect();
        Some(Self { positions, skipped, ..self })
    }

    /// The job that sends those members again from `retry_at` on.
    pub(super) fn successor(self, kept: &[u32], retry_at: Time) -> Option<Self> {
        Some(Self {
            is_refused: false,
            sends_in_doubt: 0,
            accepted_when_invalid: None,
            retry_at: Some(retry_at),
            // The operator has not seen the answers to this job.
            encoding: if self.encoding == Self::WAIVED_ENCODING { 1 } else { self.encoding },
            ..self.with_only(kept)?
        })
    }
}

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{QueueKey, Run};

/// A fixed aggregation job. With the task and the keys, this determines every byte that is sent.
///
/// A job's reports are all in one bucket, so it is sealed, drained and expired as a whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    pub queue: QueueKey,
    /// A *position* counts reports through these runs, in order.
    pub runs: Vec<Run>,
    /// All positions at first, and fewer once the job has been halved.
    pub positions: Range<u32>,
    /// The positions of reports that did not win their claim, in order.
    pub skipped: Vec<u32>,
    /// The version of the code that turns the reports into a request.
    pub encoding: u8,
    /// The Helper has refused this very job, for a reason that is not about its bytes.
    pub is_refused: bool,
    /// The sends that the Helper is not known to have refused. Each is recorded before it is made, and any of them
    /// may have been counted, whatever the Helper says later.
    pub sends_in_doubt: u64,
    /// How many jobs of the task the Helper had accepted when it first called this job, or one
    /// that it is half of, invalid.
    pub(super) accepted_when_invalid: Option<u64>,
}

impl Job {
    /// The positions of the job's reports.
    pub fn members(&self) -> impl Iterator<Item = u32> {
        self.positions.clone().filter(|position| self.skipped.binary_search(position).is_err())
    }

    pub fn count(&self) -> u64 {
        (self.positions.len() - self.skipped.len()) as u64
    }

    /// Whether the Helper has called it, or a job that it is half of, invalid.
    pub fn was_called_invalid(&self) -> bool {
        self.accepted_when_invalid.is_some()
    }

    /// The bytes that must be read to send it.
    pub fn bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.bytes).sum()
    }

    /// Two jobs that share the reports, or `None` if there is only one report.
    pub(super) fn halves(&self) -> Option<[Self; 2]> {
        let middle = self.members().nth(self.count() as usize / 2).filter(|_| self.count() > 1)?;
        Some([self.positions.start..middle, middle..self.positions.end].map(|positions| Self {
            skipped: self.skipped.iter().copied().filter(|position| positions.contains(position)).collect(),
            positions,
            is_refused: false,
            sends_in_doubt: 0,
            ..self.clone()
        }))
    }
}

//! The valid report that a Leader has made itself, to see whether its Helper rejects a task's reports for a wrong verify key.
//!
//! A Helper in good order counts it. So it is on record before it is sent, and the Leader takes it out of its batch again.

use bytes::Bytes;
use crypto::BatchAggregation;
use dap::Time;
use serde::{Deserialize, Serialize};

use super::Founded;
use crate::{TaskKey, message::requests};

requests! {
    since V7;
    Command NoteOwnReport => Option<OwnReport>;
    Query ReadOwnReport => Option<OwnReport>;
}

handlers! {
    note_own_report,
}

/// A task's latest such report. Each earlier one was rejected.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OwnReport {
    /// Its ID, which is also that of its job.
    pub id: [u8; 16],
    /// Its timestamp.
    pub time: Time,
    /// Its job, which is sent again until the Helper has answered it.
    pub request: Bytes,
    /// Its count and checksum, and what [cancels](BatchAggregation::cancel) the Helper's share of it.
    pub offset: BatchAggregation,
    /// Whether the Helper has counted it, once it has said.
    pub is_counted: Option<bool>,
    /// The Helper has called this report or an earlier one invalid, and has counted none since.
    pub shows_difference: bool,
}

/// Records a report, or the first verdict on it. A new one can replace only one that was rejected. The reply is what is then on
/// record.
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteOwnReport(pub TaskKey, pub OwnReport);

/// Reads a task's [`OwnReport`].
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadOwnReport(pub TaskKey);

impl Founded {
    fn note_own_report(&mut self, NoteOwnReport(task, new): NoteOwnReport) -> Option<OwnReport> {
        self.metadata.tasks.get(&task)?;
        let gives_way = |old: &OwnReport| old.is_counted == (old.id != new.id).then_some(false);
        if self.added.own_reports.get(&task).is_none_or(gives_way) {
            self.added.own_reports.insert(task, new);
        }
        self.own_report(ReadOwnReport(task))
    }

    pub(super) fn own_report(&self, ReadOwnReport(task): ReadOwnReport) -> Option<OwnReport> {
        self.added.own_reports.get(&task).cloned()
    }
}

//! The valid report that a Leader has made itself, to see whether its Helper rejects a task's reports for a wrong verify key.
//!
//! A Helper in good order counts it. So it is on record before it is sent, and the Leader takes it out of its batch again.

use bytes::Bytes;
use crypto::BatchAggregation;
use dap::Time;
use serde::{Deserialize, Serialize};

use crate::control::Founded;
use crate::{TaskKey, message::requests};

requests! {
    V7 Command NoteOwnReport => Option<OwnReport>;
    V7 Command DoubtOwnReport => ();
    V7 Query ReadOwnReport => Option<OwnReport>;
}

handlers! {
    commands: note_own_report, doubt_own_report;
    queries: own_report;
}

/// How many of a task's reports can be in doubt. A batch may have to be asked for with every subset of them.
const MOST_DOUBTED: usize = 6;

/// A task's latest such report. Each earlier one was rejected or given up.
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
    /// Whether the Helper has counted it, once it has said. It is false too for one that was given up.
    pub is_counted: Option<bool>,
    /// The Helper has called this report or an earlier one invalid, and has counted none since.
    pub shows_difference: bool,
    /// The reports so far, this one included, of which a send got no answer. Control keeps this list, and ignores a proposer's.
    pub doubted: Vec<DoubtedReport>,
}

/// A report that the Helper may count without the Leader hearing of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DoubtedReport {
    /// Its ID.
    pub id: [u8; 16],
    /// Its timestamp.
    pub time: Time,
    /// See [`OwnReport::offset`].
    pub offset: BatchAggregation,
    /// No send of it was answered. Otherwise it counts only if a late copy meets a task that was set up anew.
    is_given_up: bool,
}

/// Records that a send of the task's latest report has had no answer, unless that report has a verdict.
#[derive(Debug, Serialize, Deserialize)]
pub struct DoubtOwnReport {
    /// The report's task.
    pub task: TaskKey,
    /// Its ID.
    pub id: [u8; 16],
    /// Whether to let another report take its place, as long as there would be room to doubt that one too.
    pub gives_up: bool,
}

/// Records a report, or the first verdict on it. A new one can replace only one that was rejected or given up. The reply is what
/// is then on record.
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteOwnReport(pub TaskKey, pub OwnReport);

/// Reads a task's [`OwnReport`].
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadOwnReport(pub TaskKey);

impl Founded {
    fn note_own_report(&mut self, NoteOwnReport(task, new): NoteOwnReport) -> Option<OwnReport> {
        self.metadata.tasks.get(&task)?;
        let gives_way = |old: &OwnReport| old.is_counted == (old.id != new.id).then_some(false);
        if self.catalog.own_reports.get(&task).is_none_or(gives_way) {
            let doubted = self.catalog.own_reports.remove(&task).map_or(Vec::new(), |old| old.doubted);
            self.catalog.own_reports.insert(task, OwnReport { doubted, ..new });
        }
        self.own_report(ReadOwnReport(task))
    }

    fn doubt_own_report(&mut self, DoubtOwnReport { task, id, gives_up }: DoubtOwnReport) {
        let own =
            self.catalog.own_reports.get_mut(&task).filter(|own| own.id == id && own.is_counted.is_none());
        let Some(OwnReport { time, offset, is_counted, doubted, .. }) = own else { return };
        doubted.retain(|it| it.id != id);
        let is_given_up = gives_up && doubted.iter().filter(|it| it.is_given_up).count() + 1 < MOST_DOUBTED;
        let excess = (doubted.len() + 1).saturating_sub(MOST_DOUBTED);
        doubted.extract_if(.., |it| !it.is_given_up).take(excess).for_each(drop);
        doubted.push(DoubtedReport { id, time: *time, offset: offset.clone(), is_given_up });
        *is_counted = is_given_up.then_some(false);
    }

    fn own_report(&self, ReadOwnReport(task): ReadOwnReport) -> Option<OwnReport> {
        self.catalog.own_reports.get(&task).cloned()
    }
}

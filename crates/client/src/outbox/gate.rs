//! Keeps reports on the device whose new date may have gone bad, so that it can be taken back.

use std::{
    collections::HashSet,
    sync::{Mutex, MutexGuard},
};

use dap::{ProblemType, Reason, ReportId, Time};

use crate::{
    Error, SealedReport,
    upload::{Gate, Reply},
};

/// The [`Gate`] of one round.
pub(super) struct DateGate {
    /// From when no report leaves for the first time under the round's date.
    closes_at: Time,
    /// Whether a refusal of that date closes it too.
    heeds_refusals: bool,
    passage: Mutex<Passage>,
}

/// What a gate has seen.
#[derive(Default)]
pub(super) struct Passage {
    /// The items that the round has dated, and of which no report has left.
    pub unsent: HashSet<ReportId>,
    /// The items whose date the Leader has refused, whichever round gave it.
    pub refused: HashSet<ReportId>,
    /// It has refused the round's own date.
    pub was_refused: bool,
    pub has_withheld: bool,
}

impl DateGate {
    pub(super) fn new(newly_dated: HashSet<ReportId>, closes_at: Time, heeds_refusals: bool) -> Self {
        Self {
            closes_at,
            heeds_refusals,
            passage: Passage { unsent: newly_dated, ..Passage::default() }.into(),
        }
    }

    pub(super) fn end(self) -> Passage {
        self.passage.into_inner().expect("no holder panics")
    }

    fn passage(&self) -> MutexGuard<'_, Passage> {
        self.passage.lock().expect("no holder panics")
    }
}

impl Gate for DateGate {
    fn admits(&self, reports: &[SealedReport]) -> bool {
        let mut passage = self.passage();
        let is_closed = crate::now() >= self.closes_at || self.heeds_refusals && passage.was_refused;
        let withholds = is_closed && reports.iter().any(|report| passage.unsent.contains(&report.id));
        passage.has_withheld |= withholds;
        !withholds
    }

    fn asks_first(&self, reports: &[SealedReport]) -> bool {
        let passage = self.passage();
        reports.iter().any(|report| passage.unsent.contains(&report.id))
    }

    fn note_sent(&self, reports: &[SealedReport], reply: &Reply) {
        let refuses_date = |id| match reply {
            Ok(refused) => matches!(
                refused.get(id),
                Some(Reason::BatchCollected | Reason::ReportDropped | Reason::TaskExpired)
            ),
            Err(error) => matches!(error, Error::Refused(problem) if problem.is(ProblemType::ReportRejected)),
        };
        let mut passage = self.passage();
        for SealedReport { id, .. } in reports {
            let is_first = passage.unsent.remove(id);
            if refuses_date(id) {
                passage.refused.insert(*id);
                passage.was_refused |= is_first;
            }
        }
    }
}

//! What a Helper's answers show of a task. Nothing here sends or stores anything.
//!
//! A splitsum Helper describes the task under a MAC. Of any other, the Leader has only its verdicts on test reports.

use dap::{Draft, Reason, Time};

use crate::wire::{
    status::Status,
    test_job::{Comparison, Harm, VERIFY_KEY},
};

/// Whether the Helper holds the task as the Leader does.
#[derive(Clone, Debug)]
pub enum Agreement {
    /// It has described the task, and nothing that it describes differs in a way that matters.
    Confirmed(Comparison),
    /// It has accepted a valid report, so it has our verify key and our type of measurement.
    Verified,
    /// It has decrypted a report, and rejected it for its broken proof.
    Decrypted,
    /// Its answer shows nothing either way, for this reason.
    Unknown(&'static str),
    /// Reports would be rejected, or results could not be had.
    Differs(Difference),
}

/// How the Helper's copy of a task differs from the Leader's.
#[derive(Clone, Debug)]
pub struct Difference {
    /// What differs, for a person to read.
    pub what: String,
    /// What the worst of it costs.
    pub harm: Harm,
    /// The Helper's description, which is empty if it gave none.
    pub comparison: Comparison,
}

/// What the Helper has shown when it was last examined.
#[derive(Clone, Debug)]
pub struct Finding {
    /// Whether the Helper's copy of the task equals ours.
    pub agreement: Agreement,
    /// The Helper's time, if its reply gave one.
    pub helper_time: Option<Time>,
    /// When the task starts and ends at the Helper, if it has shown that.
    pub span: Option<[Option<Time>; 2]>,
    /// What else it has said, if it has proved to be splitsum.
    pub(crate) status: Option<Status>,
    /// The edge from which it has handed this Leader the task.
    pub(crate) resumes_at: Option<Time>,
    /// When another Leader has taken the task over, if the Helper has said that one has.
    pub moved_at: Option<Time>,
    /// What this Leader has by the last ownership that it has claimed, if the Helper is one that hands tasks over.
    pub(crate) tenure: Option<state::control::Tenure>,
    /// A hand-over waits for this Leader's answer.
    pub awaits_answer: bool,
    /// When it has gone on without some of its past, if it may have forgotten releases then.
    pub(crate) forgot_at: Option<Time>,
    /// What each well-formed report adds to a job's request. It is zero if no test job was made.
    pub report_bytes: usize,
}

impl Finding {
    pub(super) fn of(agreement: Agreement) -> Self {
        Self {
            agreement,
            helper_time: None,
            span: None,
            status: None,
            resumes_at: None,
            moved_at: None,
            tenure: None,
            awaits_answer: false,
            forgot_at: None,
            report_bytes: 0,
        }
    }

    /// When the task starts at the Helper, if it has said.
    pub fn helper_start(&self) -> Option<Time> {
        self.span?[0]
    }

    /// When it ends there, likewise.
    pub fn helper_end(&self) -> Option<Time> {
        self.span?[1]
    }
}

impl Agreement {
    /// The Helper's description of the task, if it gave one, as only splitsum does.
    pub(crate) fn description(&self) -> Option<&Comparison> {
        match self {
            Self::Confirmed(comparison) => Some(comparison),
            Self::Differs(Difference { comparison, .. }) => {
                Some(comparison).filter(|it| !it.differing.is_empty())
            }
            Self::Verified | Self::Decrypted | Self::Unknown(_) => None,
        }
    }

    /// Whether the Helper differs, unless this shows nothing either way.
    pub(super) fn differs(&self) -> Option<bool> {
        (!matches!(self, Self::Unknown(_))).then_some(matches!(self, Self::Differs(_)))
    }

    pub(super) fn of(comparison: Comparison) -> Self {
        let harm = comparison.harm();
        if harm == Harm::None {
            return Self::Confirmed(comparison);
        }
        let harmful = comparison.differing.iter().filter(|(_, harm)| *harm > Harm::None);
        let names = Vec::from_iter(harmful.map(|&(name, _)| name));
        let what = format!("the Helper's {} differs from ours", names.join(" and "));
        Self::Differs(Difference { what, harm, comparison })
    }

    /// That of a splitsum Helper which cannot check our MAC.
    pub(super) fn of_other_verify_key() -> Self {
        Self::of(Comparison { differing: vec![(VERIFY_KEY, Harm::Total)], ..Comparison::default() })
    }

    fn failing(what: impl ToString) -> Self {
        Self::Differs(Difference {
            what: what.to_string(),
            harm: Harm::Total,
            comparison: Comparison::default(),
        })
    }

    /// That of a Helper which cannot be tested. Only a test that passes ends a pause.
    pub(super) fn without_key(was_differing: bool) -> Self {
        match was_differing {
            true => Self::failing(
                "the last test of the Helper failed, and it now offers no key that a test report can be encrypted to",
            ),
            false => Self::Unknown("it offers no key that a test report can be encrypted to"),
        }
    }

    /// What follows from the `verdict` on a report that is sound but for its proof.
    pub(super) fn of_broken_proof(verdict: Result<(), Reason>, draft: Draft) -> Self {
        match verdict {
            Ok(()) => Self::failing("the Helper accepts a test report whose proof is broken"),
            Err(Reason::VdafVerifyError) => Self::Decrypted,
            Err(reason) if is_about_date(reason) => Self::Unknown("it rejects the test report for its date"),
            Err(Reason::HpkeDecryptError) if draft.rules().binds_configuration => Self::failing(
                "the Helper cannot decrypt a test report, so it lacks its key, or its name, leader_url, helper_url, \
                 time_precision, min_batch_size or vdaf differs from ours, if only by a trailing slash",
            ),
            Err(Reason::ReportDropped) => Self::failing(
                "the Helper drops a new test report. If it runs splitsum, say so with `splitsum task link \
                 --helper-software splitsum`",
            ),
            Err(reason) => {
                Self::failing(format!("the Helper rejects a test report as {reason}, and not for its proof"))
            }
        }
    }

    /// This, once the Helper has given its `verdict` on a valid report of long ago, which it need not have verified.
    pub(super) fn after_valid_report(self, verdict: Result<(), Reason>) -> Self {
        match verdict {
            Ok(()) => Self::Verified,
            Err(reason) if is_about_date(reason) || reason == Reason::ReportDropped => self,
            Err(reason) => Self::failing(format!(
                "the Helper rejects a valid test report as {reason}, so its verify_key or its vdaf differs from ours"
            )),
        }
    }
}

/// Whether a Helper in good order may give this verdict on a report of the present time. Each job is preceded by a test with
/// its own date, so such a verdict need stop no other.
fn is_about_date(reason: Reason) -> bool {
    matches!(
        reason,
        Reason::ReportTooEarly | Reason::TaskNotStarted | Reason::TaskExpired | Reason::BatchCollected
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_test_passes_only_by_being_rejected_for_its_proof() {
        for draft in Draft::ALL {
            let differs = |verdict| Agreement::of_broken_proof(verdict, draft).differs();
            assert_eq!(differs(Err(Reason::VdafVerifyError)), Some(false));
            assert_eq!(differs(Err(Reason::TaskExpired)), None);
            assert_eq!(differs(Ok(())), Some(true));
            for reason in [
                Reason::HpkeUnknownConfigId,
                Reason::HpkeDecryptError,
                Reason::InvalidMessage,
                Reason::ReportDropped,
            ] {
                assert_eq!(differs(Err(reason)), Some(true), "{reason}");
            }
        }
    }

    #[test]
    fn a_test_that_cannot_be_made_neither_begins_a_pause_nor_ends_one() {
        assert_eq!([false, true].map(|was| Agreement::without_key(was).differs()), [None, Some(true)]);
    }

    #[test]
    fn a_valid_report_shows_nothing_if_it_is_rejected_for_its_age() {
        let after = |verdict| Agreement::Decrypted.after_valid_report(verdict);
        assert!(matches!(after(Ok(())), Agreement::Verified));
        assert!(matches!(after(Err(Reason::ReportDropped)), Agreement::Decrypted));
        assert!(matches!(after(Err(Reason::VdafVerifyError)), Agreement::Differs(_)));
    }
}

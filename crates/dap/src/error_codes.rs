use serde::{Deserialize, Serialize};

use crate::{Draft, Malformed};

/// Why one report was rejected. Files and the ledger use DAP-18's names under both drafts.
///
/// Stored data numbers these by position, so new reasons go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    BatchCollected,
    ReportReplayed,
    ReportDropped,
    HpkeUnknownConfigId,
    HpkeDecryptError,
    VdafVerifyError,
    BatchSaturated,
    TaskExpired,
    InvalidMessage,
    ReportTooEarly,
    TaskNotStarted,
    OutdatedConfig,
}

impl Reason {
    pub const ALL: [Self; 12] = [
        Self::BatchCollected,
        Self::ReportReplayed,
        Self::ReportDropped,
        Self::HpkeUnknownConfigId,
        Self::HpkeDecryptError,
        Self::VdafVerifyError,
        Self::BatchSaturated,
        Self::TaskExpired,
        Self::InvalidMessage,
        Self::ReportTooEarly,
        Self::TaskNotStarted,
        Self::OutdatedConfig,
    ];

    /// The name, and the code under DAP-09 and DAP-18 where the draft has one.
    fn row(self) -> (&'static str, Option<u8>, Option<u8>) {
        match self {
            Self::BatchCollected => ("batch_collected", Some(0), Some(1)),
            Self::ReportReplayed => ("report_replayed", Some(1), Some(2)),
            Self::ReportDropped => ("report_dropped", Some(2), Some(3)),
            Self::HpkeUnknownConfigId => ("hpke_unknown_config_id", Some(3), Some(4)),
            Self::HpkeDecryptError => ("hpke_decrypt_error", Some(4), Some(5)),
            Self::VdafVerifyError => ("vdaf_verify_error", Some(5), Some(6)),
            Self::BatchSaturated => ("batch_saturated", Some(6), None),
            Self::TaskExpired => ("task_expired", Some(7), Some(7)),
            Self::InvalidMessage => ("invalid_message", Some(8), Some(8)),
            Self::ReportTooEarly => ("report_too_early", Some(9), Some(9)),
            Self::TaskNotStarted => ("task_not_started", None, Some(10)),
            Self::OutdatedConfig => ("outdated_config", None, Some(11)),
        }
    }

    pub fn name(self) -> &'static str {
        self.row().0
    }

    fn exact_code(self, draft: Draft) -> Option<u8> {
        match draft {
            Draft::V09 => self.row().1,
            Draft::V18 => self.row().2,
        }
    }

    /// A reason that the draft lacks is sent as `report_dropped`.
    pub(crate) fn code(self, draft: Draft) -> u8 {
        self.exact_code(draft).unwrap_or_else(|| Self::ReportDropped.code(draft))
    }

    pub(crate) fn from_code(draft: Draft, code: u8) -> Result<Self, Malformed> {
        let found = Self::ALL.into_iter().find(|reason| reason.exact_code(draft) == Some(code));
        found.ok_or(Malformed("a report error has an unknown code"))
    }
}

impl std::fmt::Display for Reason {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.name())
    }
}

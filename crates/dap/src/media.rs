//! Media types: how `Content-Type` names each message.

use crate::{Draft, Problem};

/// A kind of message, as `Content-Type` names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Media {
    /// An aggregator's public keys.
    HpkeConfigList,
    /// A client's reports.
    Upload,
    /// The reports of a bulk upload that the Leader refused.
    UploadErrors,
    /// The Leader's request for an aggregation job.
    JobRequest,
    /// The Helper's answer for each report of that job.
    JobResponse,
    /// The collector's request for a batch.
    CollectionRequest,
    /// The result of a collection job.
    Collection,
    /// The Leader's request for the Helper's aggregate share.
    ShareRequest,
    /// The Helper's encrypted aggregate share.
    Share,
    /// A refusal, as a problem document.
    Problem,
}

impl Media {
    /// The value of `Content-Type` for this message under `draft`.
    pub fn name(self, draft: Draft) -> &'static str {
        let types = &draft.rules().media_types;
        match self {
            Self::HpkeConfigList => types.hpke_config_list,
            Self::Upload => types.upload,
            Self::UploadErrors => "application/ppm-dap;message=upload-errors",
            Self::JobRequest => types.job_request,
            Self::JobResponse => types.job_response,
            Self::CollectionRequest => types.collection_request,
            Self::Collection => types.collection,
            Self::ShareRequest => types.share_request,
            Self::Share => types.share,
            Self::Problem => Problem::MEDIA_TYPE,
        }
    }

    /// Whether a `Content-Type` names this message, allowing for case, spaces, quotes and further parameters.
    pub fn matches(self, draft: Draft, header: &[u8]) -> bool {
        let name = self.name(draft);
        if header == name.as_bytes() {
            return true;
        }
        let header = String::from_utf8_lossy(header).replace([' ', '\t', '"'], "").to_ascii_lowercase();
        let mut wanted = name.split(';');
        let mut given = header.split(';');
        wanted.next() == given.next() && wanted.all(|parameter| given.any(|other| other == parameter))
    }
}

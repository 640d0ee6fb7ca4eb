use crate::Draft;

/// A kind of message, as `Content-Type` names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Media {
    HpkeConfigList,
    Upload,
    UploadErrors,
    JobRequest,
    JobResponse,
    CollectionRequest,
    Collection,
    ShareRequest,
    Share,
    Problem,
}

impl Media {
    pub fn name(self, draft: Draft) -> &'static str {
        macro_rules! by_draft {
            ($v09:literal, $v18:literal) => {
                match draft {
                    Draft::V09 => concat!("application/dap-", $v09),
                    Draft::V18 => concat!("application/ppm-dap;message=", $v18),
                }
            };
        }
        match self {
            Self::HpkeConfigList => by_draft!("hpke-config-list", "hpke-config-list"),
            Self::Upload => by_draft!("report", "upload-req"),
            Self::UploadErrors => "application/ppm-dap;message=upload-errors",
            Self::JobRequest => by_draft!("aggregation-job-init-req", "aggregation-job-init-req"),
            Self::JobResponse => by_draft!("aggregation-job-resp", "aggregation-job-resp"),
            Self::CollectionRequest => by_draft!("collect-req", "collection-job-req"),
            Self::Collection => by_draft!("collection", "collection-job-resp"),
            Self::ShareRequest => by_draft!("aggregate-share-req", "aggregate-share-req"),
            Self::Share => by_draft!("aggregate-share", "aggregate-share"),
            Self::Problem => "application/problem+json",
        }
    }

    /// Whether a `Content-Type` names this message, allowing for case, spaces, quotes and further parameters.
    pub fn matches(self, draft: Draft, header: &[u8]) -> bool {
        let name = self.name(draft);
        if header == name.as_bytes() {
            return true;
        }
        let header = String::from_utf8_lossy(header).replace([' ', '\t', '"'], "").to_ascii_lowercase();
        let (mut wanted, mut given) = (name.split(';'), header.split(';'));
        wanted.next() == given.next() && wanted.all(|parameter| given.any(|other| other == parameter))
    }
}

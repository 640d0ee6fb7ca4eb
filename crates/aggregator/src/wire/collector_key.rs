//! How a Leader's request for a share names the collector's key.
//!
//! Each operator can repair that key while the task is in use, and a result is made only once. One whose shares were
//! encrypted to two keys could never be read.

use state::control::TaskSettings;

use crate::{
    error::TransientError,
    wire::test_job::{COLLECTOR_KEY, digest},
};

/// How the query of such a request begins. Unlike a header, no proxy strips it.
pub const QUERY: &str = "collector_key=";
/// What both operators are told while their keys differ.
pub(crate) const DIFFERS: &str = "the operators' collector_hpke_config differs. Whoever has the wrong one must run \
                                  `splitsum task repair`";

/// The name of this operator's copy of the key.
pub(crate) fn name(settings: &TaskSettings) -> String {
    digest(COLLECTOR_KEY, &settings.collector)
}

/// Refuses a request that has `named` another key. Other software names none, and nor does 0.5.0.
pub(crate) fn check(settings: &TaskSettings, named: Option<&str>) -> Result<(), TransientError> {
    if named.is_some_and(|named| named != name(settings)) {
        return Err(TransientError::Busy(DIFFERS));
    }
    Ok(())
}

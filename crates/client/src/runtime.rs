//! What uploading needs of its runtime. `runtime/browser.rs` has the same for WebAssembly.

pub(crate) use futures::future::BoxFuture;
pub(crate) use tokio::{
    task::spawn_blocking as compute,
    time::{Instant, sleep, timeout},
};

/// How many reports a thread makes at one time. It finishes them even if the call is cancelled.
pub(crate) const REPORTS_A_PART: usize = 64;
/// How many threads make one call's reports.
pub(crate) const PARTS_AT_ONCE: usize = 8;

/// The URL of the page or worker that runs this code, and a client for it. Only a browser has one.
pub(crate) fn own_site() -> Option<(crate::http::Http, String)> {
    None
}

/// Whether a service worker may answer in place of that site.
pub(crate) fn may_have_service_worker() -> bool {
    false
}

/// Whether the device is known to have no network. Only a browser tells.
pub(crate) fn is_offline() -> bool {
    false
}

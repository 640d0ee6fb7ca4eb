//! The wall clock. In a browser, the standard library has none.

use std::time::Duration;
#[cfg(not(target_family = "wasm"))]
use std::time::UNIX_EPOCH;

#[cfg(target_family = "wasm")]
use web_time::UNIX_EPOCH;

/// The time since 1970, by this machine's clock.
pub fn since_epoch() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

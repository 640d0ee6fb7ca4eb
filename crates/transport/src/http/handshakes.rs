//! The addresses whose handshakes take longer than some requests wait.
//!
//! A request that is given up unconnected cannot tell an address that hangs from one that is slow. So a connection is
//! then made that no request waits for. If that succeeds, the time that it took is added to later requests' limits.

use std::{collections::HashMap, sync::Arc, time::Duration};

use http::{Uri, uri::Authority};
use parking_lot::Mutex;
use tokio::time::Instant;
use tower::ServiceExt;

use crate::dial::Dialer;

/// How long a slow connection is remembered. It outlasts the time for which a Leader shuns an address.
const REMEMBERED_FOR: Duration = Duration::from_secs(180);

/// The latest trial of each address at which a request was given up.
#[derive(Default)]
pub(super) struct SlowHandshakes(Arc<Mutex<HashMap<Authority, Trial>>>);

#[derive(Default)]
struct Trial {
    is_running: bool,
    /// How long the last one took and when it ended, unless it failed.
    connected: Option<(Duration, Instant)>,
}

impl SlowHandshakes {
    /// It is zero unless the address is known to be slow.
    pub(super) fn time_at(&self, url: &Uri) -> Duration {
        let connected = url.authority().and_then(|address| self.0.lock().get(address)?.connected);
        connected.filter(|(_, at)| at.elapsed() < REMEMBERED_FOR).map_or(Duration::ZERO, |(took, _)| took)
    }

    /// Begins a trial, unless one is running. The dialer's timeouts end it.
    pub(super) fn note_given_up(&self, url: &Uri, dialer: &Dialer) {
        let Some(address) = url.authority().cloned() else { return };
        if std::mem::replace(&mut self.0.lock().entry(address.clone()).or_default().is_running, true) {
            return;
        }
        let (trials, connecting, began) =
            (self.0.clone(), dialer.clone().oneshot(url.clone()), Instant::now());
        tokio::spawn(async move {
            let connected = connecting.await.ok().map(|_| (began.elapsed(), Instant::now()));
            trials.lock().insert(address, Trial { is_running: false, connected });
        });
    }
}

//! Counts failed TLS handshakes by their cause, and says when they are too many to be strangers' noise.
//!
//! A client whose handshake fails sends no request, so nothing else on the node would show that its upload is lost.

use std::{
    collections::VecDeque,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use prometheus::{IntCounter, IntCounterVec};
use rustls::{AlertDescription, Error, InvalidMessage, PeerMisbehaved};

/// Fewer failures of one cause than this, in the time that is watched, raise no alarm.
const MIN_FAILURES: u64 = 5;
/// Nor do they if they are fewer than one in this many connections.
const CONNECTIONS_A_FAILURE: u64 = 10;

/// Why a handshake failed.
#[derive(Clone, Copy)]
enum Cause {
    NotTls,
    ServerName,
    Certificate,
    Other,
}

/// Each cause's label in the metrics, and its explanation for an operator, in the order of [`Cause`].
const CAUSES: [(&str, &str); 4] = [
    (
        "not_tls",
        "they do not start with TLS; a balancer must not send the PROXY protocol (send-proxy) or plain HTTP",
    ),
    ("server_name", "the server name (SNI) is no host name; a proxy must send it without a port"),
    ("certificate", "clients refuse the certificate; check its names, its chain and its expiry"),
    (
        "other",
        "clients break the TLS protocol, or share no version, cipher suite or key exchange with the node",
    ),
];

/// One port's counts since the node started.
pub(crate) struct HandshakeCounts {
    begun: AtomicU64,
    failed: [IntCounter; CAUSES.len()],
}

impl HandshakeCounts {
    pub(super) fn new(port: &str, failed: &IntCounterVec) -> Self {
        Self { begun: 0.into(), failed: CAUSES.map(|(label, _)| failed.with_label_values(&[port, label])) }
    }

    pub(super) fn note_begun(&self) {
        self.begun.fetch_add(1, Relaxed);
    }

    /// Counts the `error` that ended a handshake. A client that merely left may be a health check, and is not counted.
    pub(crate) fn note_error(&self, error: &Error) {
        use AlertDescription::*;
        let cause = match error {
            Error::InvalidMessage(InvalidMessage::InvalidContentType) => Cause::NotTls,
            Error::PeerMisbehaved(PeerMisbehaved::ServerNameMustContainOneHostName) => Cause::ServerName,
            Error::AlertReceived(BadCertificate | CertificateExpired | CertificateUnknown | UnknownCA) => {
                Cause::Certificate
            }
            _ => Cause::Other,
        };
        self.failed[cause as usize].inc();
    }
}

/// The latest readings of a port's counts, the oldest first.
#[derive(Default)]
pub(super) struct HandshakeWatch(VecDeque<(u64, [u64; CAUSES.len()])>);

impl HandshakeWatch {
    /// Takes a reading, and describes the leading cause of failure over the last `readings`, if it is common.
    pub(super) fn read(&mut self, counts: &HandshakeCounts, readings: usize) -> Option<String> {
        let (begun, failed) = (counts.begun.load(Relaxed), counts.failed.each_ref().map(IntCounter::get));
        self.0.push_back((begun, failed));
        let (begun_before, failed_before) =
            if self.0.len() > readings { self.0.pop_front()? } else { Default::default() };
        let (failures, cause) = (0..CAUSES.len()).map(|at| (failed[at] - failed_before[at], at)).max()?;
        let connections = (begun - begun_before).max(failures);
        let is_common = failures >= MIN_FAILURES && failures * CONNECTIONS_A_FAILURE >= connections;
        is_common
            .then(|| format!("{failures} of {connections} recent TLS handshakes failed: {}", CAUSES[cause].1))
    }
}

//! Which of the Helper's addresses a request goes to, given how each has been doing. This has no I/O.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use state::NodeId;
use tokio::time::Instant;

/// How long an address that failed is used only as a last resort.
const SHUN: Duration = Duration::from_secs(5);
/// How long others are preferred to an address that may refuse what they would take. It outlasts the wait before a
/// refused request is sent again.
const AVOID: Duration = Duration::from_secs(30);
/// A node keeps to this many of the Helper's addresses while they work, so its connections are few.
const NEAR_ADDRESSES: usize = 4;
/// Another is used once each of those has this many requests. Every Helper node with jobs adds its own rounds of claims.
const REQUESTS_TO_GO_FAR: usize = 8;

/// How each of the Helper's addresses has been doing.
#[derive(Default)]
pub(super) struct Addresses(Mutex<BTreeMap<String, Address>>);

#[derive(Clone, Copy, Default)]
struct Address {
    in_flight: usize,
    last_used: Option<Instant>,
    shunned_until: Option<Instant>,
    avoided_until: Option<Instant>,
}

/// Counts one request as in flight to an address, until it is dropped.
pub(super) struct InUse<'a> {
    addresses: &'a Addresses,
    pub url: &'a str,
    /// It has failed a moment ago.
    pub is_shunned: bool,
}

impl Addresses {
    /// The least busy of the addresses near `node` that have not been `tried`, so one that hangs soon gets no more requests.
    pub(super) fn pick<'a>(&'a self, node: NodeId, urls: &'a [String], tried: &[&str]) -> Option<InUse<'a>> {
        let mut known = self.0.lock();
        let now = Some(Instant::now());
        let load = |&(place, url): &(usize, &String)| {
            let at = known.get(url).copied().unwrap_or_default();
            let in_flight = at.in_flight + if place < NEAR_ADDRESSES { 0 } else { REQUESTS_TO_GO_FAR };
            (at.shunned_until > now, at.avoided_until > now, in_flight, place / NEAR_ADDRESSES, at.last_used)
        };
        let start = if urls.len() > NEAR_ADDRESSES { node.0 as usize % urls.len() } else { 0 };
        let in_order = urls[start..].iter().chain(&urls[..start]).enumerate();
        let (_, url) = in_order.filter(|(_, url)| !tried.contains(&url.as_str())).min_by_key(load)?;
        let address = known.entry(url.clone()).or_default();
        (address.in_flight, address.last_used) = (address.in_flight + 1, now);
        Some(InUse { addresses: self, url, is_shunned: address.shunned_until > now })
    }

    /// Notes that `url` was unavailable.
    pub(super) fn shun(&self, url: &str) {
        self.change(url, |address| address.shunned_until = Some(Instant::now() + SHUN));
    }

    /// Notes that `url` has refused a request which another address took, or might have.
    pub(super) fn avoid(&self, url: &str) {
        self.change(url, |address| address.avoided_until = Some(Instant::now() + AVOID));
    }

    fn change(&self, url: &str, change: impl FnOnce(&mut Address)) {
        self.0.lock().get_mut(url).map(change);
    }
}

impl Drop for InUse<'_> {
    fn drop(&mut self) {
        self.addresses.change(self.url, |address| address.in_flight -= 1);
    }
}

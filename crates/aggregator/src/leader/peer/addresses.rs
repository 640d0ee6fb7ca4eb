//! Which of the Helper's addresses a request goes to, given how each has been doing. This has no I/O.

use std::{collections::BTreeMap, time::Duration};

use grid::Penalty;
use parking_lot::Mutex;
use state::NodeId;
use tokio::time::Instant;

/// How long an address that failed is used only as a last resort.
const SHUN: Duration = Duration::from_secs(5);
/// The same for one that keeps requests waiting in vain while others answer, since each try of it holds up a job.
const PENALTY: Penalty = Penalty::new(Duration::from_secs(10), Duration::from_secs(80));
/// A failure that comes sooner than this has cost little, and may only say that the Helper is busy.
const COSTLY: Duration = Duration::from_secs(1);
/// How long others are preferred to an address that may refuse what they would take. It outlasts the wait before a
/// refused request is sent again.
const AVOID: Duration = Duration::from_secs(30);
/// An address that has answered within this time is only busy if it is slow to connect.
const LATELY: Duration = Duration::from_secs(5);
/// A node keeps to this many of the Helper's addresses while they work, so its connections are few.
const NEAR_ADDRESSES: usize = 4;
/// Another is used once each of those has this many requests. Every Helper node with jobs adds its own rounds of claims.
const REQUESTS_TO_GO_FAR: usize = 8;

/// The parts into which a list of addresses usually falls.
const ZONES: usize = 3;

/// How each of the Helper's addresses has been doing.
#[derive(Default)]
pub(super) struct Addresses(Mutex<BTreeMap<String, Address>>);

#[derive(Clone, Copy, Default)]
struct Address {
    in_flight: usize,
    last_used: Option<Instant>,
    answered_at: Option<Instant>,
    failed_at: Option<Instant>,
    penalty: Option<Penalty>,
    avoided_until: Option<Instant>,
}

impl Address {
    fn is_shunned(&self, now: Instant) -> bool {
        // Until it has answered again, one request at a time finds out whether it is back.
        let is_on_trial = self.is_in_doubt() && self.in_flight > 0;
        is_on_trial || self.failed_at.is_some_and(|at| now < at + SHUN) || self.has_penalty(now)
    }

    fn has_penalty(&self, now: Instant) -> bool {
        self.penalty.is_some_and(|penalty| penalty.left(now).is_some())
    }

    fn is_in_doubt(&self) -> bool {
        self.failed_at > self.answered_at
    }
}

/// Counts one request as in flight to an address, until it is dropped.
pub(super) struct InUse<'a> {
    addresses: &'a Addresses,
    /// All of the Helper's addresses.
    urls: &'a [String],
    began: Instant,
    pub url: &'a str,
    /// It has failed a moment ago.
    pub is_shunned: bool,
    /// It has not answered lately, so it may hang, and the call has an address left that neither fails nor refuses.
    pub has_stand_in: bool,
}

impl Addresses {
    /// The least busy of the addresses near `node` that have not been `tried`, so one that hangs soon gets no more requests.
    ///
    /// A call that has failed once takes no second chance on an address that is in doubt. Neighbours in the list often
    /// fail together, as in a zone, so it also looks in another part of the list.
    pub(super) fn pick<'a>(&'a self, node: NodeId, urls: &'a [String], tried: &[&str]) -> Option<InUse<'a>> {
        let mut known = self.0.lock();
        let now = Instant::now();
        let load = |&(place, url): &(usize, &String)| {
            let at = known.get(url).copied().unwrap_or_default();
            let flaws = (
                at.is_shunned(now),
                at.has_penalty(now),
                at.avoided_until > Some(now),
                at.is_in_doubt() && !tried.is_empty(),
            );
            let in_flight = at.in_flight + if place < NEAR_ADDRESSES { 0 } else { REQUESTS_TO_GO_FAR };
            (flaws, in_flight, place / NEAR_ADDRESSES, at.last_used)
        };
        let first = node.0 as usize + tried.len() * urls.len() / ZONES;
        let start = if urls.len() > NEAR_ADDRESSES { first % urls.len() } else { 0 };
        let in_order = urls[start..].iter().chain(&urls[..start]).enumerate();
        let (_, url) = in_order.filter(|(_, url)| !tried.contains(&url.as_str())).min_by_key(load)?;
        let is_sound =
            |url| known.get(url).is_none_or(|at| !at.is_in_doubt() && at.avoided_until <= Some(now));
        let has_other = urls.iter().any(|it| it != url && !tried.contains(&it.as_str()) && is_sound(it));
        let address = known.entry(url.clone()).or_default();
        let has_stand_in = has_other && address.answered_at.is_none_or(|at| now >= at + LATELY);
        let is_shunned = address.is_shunned(now);
        (address.in_flight, address.last_used) = (address.in_flight + 1, Some(now));
        Some(InUse { addresses: self, urls, began: now, url, is_shunned, has_stand_in })
    }

    /// Notes that `url` has refused a request which another address took, or might have.
    pub(super) fn avoid(&self, url: &str) {
        self.change(url, |address| address.avoided_until = Some(Instant::now() + AVOID));
    }

    fn change(&self, url: &str, change: impl FnOnce(&mut Address)) {
        self.0.lock().get_mut(url).map(change);
    }
}

impl InUse<'_> {
    /// Notes how the request has ended. A refusal is an answer too.
    pub(super) fn note(&self, is_answered: bool) {
        let (mut known, now) = (self.addresses.0.lock(), Instant::now());
        let others = self.urls.iter().filter(|url| *url != self.url);
        let other_answered_at = || others.filter_map(|url| known.get(url)?.answered_at).max();
        // When the whole Helper is down or overloaded, no address is worse than the rest.
        let is_outdone = !is_answered
            && now >= self.began + COSTLY
            && other_answered_at() > known[self.url].failed_at.or(Some(self.began));
        let address = known.get_mut(self.url).expect("it was picked");
        *(if is_answered { &mut address.answered_at } else { &mut address.failed_at }) = Some(now);
        if is_outdone {
            address.penalty.get_or_insert(PENALTY).impose(now);
        }
    }
}

impl Drop for InUse<'_> {
    fn drop(&mut self) {
        self.addresses.change(self.url, |address| address.in_flight -= 1);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// Makes calls of up to three tries, one after another, for `secs`. A try at a `dark` address fails after 2 s.
    /// Returns how many calls failed, how many tries did, and the addresses that answered.
    async fn run(addresses: &Addresses, secs: u64, dark: impl Fn(usize) -> bool) -> (u32, u32, Vec<usize>) {
        let urls = Vec::from_iter((0..15).map(|place| place.to_string()));
        let (end, mut calls, mut tries, mut used) =
            (Instant::now() + Duration::from_secs(secs), 0, 0, Vec::new());
        'calls: while Instant::now() < end {
            let mut tried = Vec::new();
            while tried.len() < 3 {
                let address = addresses.pick(NodeId(1), &urls, &tried).unwrap();
                let place = address.url.parse().unwrap();
                sleep(Duration::from_millis(if dark(place) { 2000 } else { 100 })).await;
                address.note(!dark(place));
                if !dark(place) {
                    used.extend(Some(place).filter(|place| !used.contains(place)));
                    continue 'calls;
                }
                tried.push(address.url);
                tries += 1;
            }
            calls += 1;
        }
        used.sort();
        (calls, tries, used)
    }

    #[tokio::test(start_paused = true)]
    async fn a_dark_zone_fails_no_call_is_tried_ever_less_often_and_is_used_again_once_it_is_back() {
        let addresses = Addresses::default();
        let (calls, early, _) = run(&addresses, 180, |place| place < 5).await;
        let (later_calls, late, _) = run(&addresses, 180, |place| place < 5).await;
        assert!(
            calls + later_calls == 0 && late <= 12 && late < early,
            "{calls} {later_calls} {early} {late}"
        );
        run(&addresses, 90, |_| false).await;
        assert_eq!(run(&addresses, 5, |_| false).await.2, [1, 2, 3, 4]);
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_is_waited_for_if_it_has_just_answered_or_all_others_have_failed() {
        let (addresses, urls) = (Addresses::default(), ["a", "b"].map(String::from));
        let turn = |is_answered| {
            let address = addresses.pick(NodeId(1), &urls, &[]).unwrap();
            address.note(is_answered);
            (address.url, address.has_stand_in)
        };
        assert_eq!([true; 3].map(turn), [("a", true), ("b", true), ("a", false)]);
        sleep(LATELY).await;
        assert_eq!([false; 3].map(turn), [("a", true), ("b", false), ("a", false)]);
        assert!(!Addresses::default().pick(NodeId(1), &urls, &["a"]).unwrap().has_stand_in);
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_is_waited_for_if_the_only_other_one_refuses() {
        let (addresses, urls) = (Addresses::default(), ["a", "b"].map(String::from));
        addresses.pick(NodeId(1), &urls, &["b"]).unwrap().note(true);
        addresses.avoid("a");
        let address = addresses.pick(NodeId(1), &urls, &[]).unwrap();
        assert_eq!((address.url, address.has_stand_in), ("b", false));
    }

    #[tokio::test(start_paused = true)]
    async fn after_an_outage_of_the_whole_helper_the_load_is_spread_again_within_seconds() {
        let addresses = Addresses::default();
        run(&addresses, 5, |_| false).await;
        run(&addresses, 600, |_| true).await;
        run(&addresses, 5, |_| false).await;
        assert_eq!(run(&addresses, 1, |_| false).await.2, [1, 2, 3, 4]);
    }
}

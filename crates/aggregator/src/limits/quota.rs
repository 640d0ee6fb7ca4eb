//! A Helper's quota on each partner's reports, and its suspension of a partner. Either defers whole jobs, and rejects no report.
//!
//! A quota holds for the cluster, however a Leader spreads its jobs. So one member keeps each partner's token bucket, and the
//! others ask it. If that member does not answer, the next keeps a bucket of its own, so a fault never stops a partner.

use std::{collections::BTreeMap, num::NonZeroU32, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use state::{
    control::{Partner, PartnerKey},
    format,
};
use tokio::time::Instant;

use crate::{core::Core, error::TransientError};

/// The first byte of a [call](crate::env::Groups::call) to a bucket's keeper.
pub(crate) const CALL_TAG: u8 = b'Q';
/// How long a keeper has to answer.
const ANSWER_WITHIN: Duration = Duration::from_millis(250);
/// How many members are asked before a node goes by its own bucket.
const KEEPERS_TRIED: usize = 2;
/// For how long a partner can save its quota up. A Leader that backs off for less than this loses none of it.
const BURST_SECS: f64 = 30.0;
/// The share of what an overdrawn bucket earns that jobs may spend before the debt is made up.
const SPARE_SHARE: f64 = 0.5;

/// The detail of a suspended partner's 503. A Leader's alarms go by these very words.
pub(crate) const SUSPENDED: &str = "the Helper's operator has suspended this partner";
/// The same for a quota.
pub(crate) const OVER_QUOTA: &str = "this partner has used up its quota of reports for now";

/// Fails while the partner is suspended.
pub(crate) fn check_not_suspended(partner: &Partner) -> Result<(), TransientError> {
    match partner.limits.is_some_and(|limits| limits.is_suspended) {
        true => Err(TransientError::Busy(SUSPENDED)),
        false => Ok(()),
    }
}

/// The buckets that this node keeps.
#[derive(Default)]
pub(crate) struct Quotas(Mutex<BTreeMap<PartnerKey, Bucket>>);

impl Quotas {
    /// Charges a job of this many `reports` to a partner, or fails if it must wait.
    pub(crate) async fn admit(
        &self,
        core: &Core,
        partner: (PartnerKey, &Partner),
        reports: usize,
    ) -> Result<(), TransientError> {
        self.ask_keeper(core, partner, reports).await.inspect_err(|_| core.note_limited(partner.0))
    }

    async fn ask_keeper(
        &self,
        core: &Core,
        (key, partner): (PartnerKey, &Partner),
        reports: usize,
    ) -> Result<(), TransientError> {
        check_not_suspended(partner)?;
        let Some(rate) = partner.limits.and_then(|limits| limits.max_rate) else { return Ok(()) };
        let charge = (key, rate, reports);
        let cache = core.cache().ok_or(TransientError::Starting)?;
        let members = &cache.metadata.members;
        let keepers = members.keys().cycle().skip(key.0 as usize % members.len());
        let mut answer = None;
        for &keeper in keepers.take(KEEPERS_TRIED) {
            if keeper == core.id || answer.is_some() {
                break;
            }
            let call = format::append(&charge, vec![CALL_TAG]).into();
            answer = core
                .env
                .groups
                .call(keeper, call, ANSWER_WITHIN)
                .await
                .and_then(|it| format::decode(&it).ok());
        }
        match answer.unwrap_or_else(|| self.charge(charge)) {
            true => Ok(()),
            false => Err(TransientError::Busy(OVER_QUOTA)),
        }
    }

    /// Answers another node's call.
    pub(crate) fn answer(&self, call: &[u8]) -> Option<Bytes> {
        Some(format::append(&self.charge(format::decode(call).ok()?), Vec::new()).into())
    }

    fn charge(&self, (partner, rate, reports): (PartnerKey, NonZeroU32, usize)) -> bool {
        let now = Instant::now();
        self.0.lock().entry(partner).or_insert(Bucket::new(now)).charge(now, rate, reports)
    }
}

/// A job cannot be taken in part, so it may overdraw the bucket. Until that is made up, only jobs follow that fit into
/// what is `spare`. So small jobs pass a backlog of large ones, which still get half of the rate, and the debt never grows.
struct Bucket {
    balance: f64,
    spare: f64,
    at: Instant,
}

impl Bucket {
    fn new(now: Instant) -> Self {
        Self { balance: 0.0, spare: 0.0, at: now }
    }

    fn charge(&mut self, now: Instant, rate: NonZeroU32, reports: usize) -> bool {
        let rate = f64::from(rate.get());
        let earned = rate * (now - std::mem::replace(&mut self.at, now)).as_secs_f64();
        self.balance = (self.balance + earned).min(rate * BURST_SECS);
        self.spare = if self.balance < 0.0 { self.spare + SPARE_SHARE * earned } else { 0.0 };
        let reports = reports as f64;
        let is_admitted = self.balance >= 0.0 || reports <= self.spare;
        if is_admitted {
            (self.balance, self.spare) = (self.balance - reports, (self.spare - reports).max(0.0));
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jobs_of_any_size_get_the_rate_and_no_more_than_the_burst_beyond_it() {
        let (start, rate) = (Instant::now(), NonZeroU32::new(10).unwrap());
        for (size, idle_secs, expected) in [(1, 0, 10_000), (1, 9999, 10_300), (5000, 0, 10_000)] {
            let mut bucket = Bucket::new(start);
            let at = |tick: u64| start + Duration::from_secs(idle_secs) + Duration::from_millis(10 * tick);
            let admitted = size * (0..100_000).filter(|&tick| bucket.charge(at(tick), rate, size)).count();
            assert_eq!(admitted, expected);
        }
    }

    #[test]
    fn small_and_large_jobs_that_both_want_all_of_the_rate_share_it() {
        let (start, rate) = (Instant::now(), NonZeroU32::new(10).unwrap());
        let (mut bucket, mut admitted) = (Bucket::new(start), [0; 2]);
        for secs in 0..1000 {
            for (sum, size) in admitted.iter_mut().zip([1000, 20]) {
                *sum += size * usize::from(bucket.charge(start + Duration::from_secs(secs), rate, size));
            }
            assert!(admitted.iter().sum::<usize>() <= 10 * secs as usize + 1000);
        }
        assert!(admitted[0] >= 5000 && admitted[1] >= 4500, "{admitted:?}");
    }
}

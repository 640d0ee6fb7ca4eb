//! Shares a Leader's memory for jobs among its partners.
//!
//! A job holds its memory until the Helper answers or times out, so room for others must be kept free beforehand. A partner
//! may hold three quarters of what the others leave, as with the dynamic thresholds of a switch's buffer. Busy partners thus
//! tend to equal shares, with some left over. A lone partner may hold all.
//!
//! Among many tasks, a partner's jobs go in two [ways](Way). While one waits for memory, the same rule divides the partner's share
//! between them, and one that holds nothing goes first.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use super::memory::{Budget, Permit};
use crate::core::{holders::Holder, shares::Shares};

/// The most bytes that a partner may hold for each that it leaves free.
pub(super) const HELD_PER_FREE: u64 = 3;
/// The same within a partner's share, for a job that [leaves room](Claim::leaves_room).
const HELD_PER_KEPT: u64 = 15;
/// A way that was refused counts as waiting for this long. Both ask far more often.
const WAITS_FOR: Duration = Duration::from_secs(1);

/// How a job goes to its Helper.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Way {
    Single,
    Bundled,
}

/// Who asks for memory.
#[derive(Clone, Copy)]
pub(crate) struct Claim<'a> {
    pub holder: &'a Holder,
    pub way: Way,
    /// No other partner could use the memory.
    pub is_alone: bool,
    /// Some of the partner's share must stay free, so that urgent jobs need not wait for these to end.
    pub leaves_room: bool,
}

/// The memory for the reports of all jobs under way.
pub(crate) struct JobMemory {
    pub(crate) whole: Budget,
    /// Each byte that a partner holds takes one of its places.
    partners: Shares<(Holder, Way)>,
    /// When each was refused, unless it has since got memory.
    refused: Mutex<BTreeMap<(Holder, Way), Instant>>,
}

/// One job's memory, until this is dropped.
pub(crate) type JobPermit = [Permit; 2];

impl JobMemory {
    pub(crate) fn new(whole: Budget) -> Self {
        Self { partners: Shares::new(whole.size() as usize), whole, refused: Mutex::default() }
    }

    pub(crate) fn held_by(&self, holder: &Holder) -> u64 {
        [Way::Single, Way::Bundled].map(|way| self.partners.taken((holder.clone(), way)) as u64).iter().sum()
    }

    /// Takes `bytes`, if they are free and within the partner's share. Its first job always is within that.
    pub(crate) fn try_take(&self, claim: Claim, bytes: u64) -> Option<JobPermit> {
        let Claim { holder, way, is_alone, leaves_room } = claim;
        let (key, mut refused) = ((holder.clone(), way), self.refused.lock());
        let other = (holder.clone(), if way == Way::Single { Way::Bundled } else { Way::Single });
        let other_waits = refused.get(&other).is_some_and(|at| at.elapsed() < WAITS_FOR);
        let (held, own) = (self.held_by(holder), self.partners.taken(key.clone()) as u64);
        // How much more the partner could take after this.
        let left = self.whole.free().checked_sub(bytes).and_then(|free| match is_alone {
            true => Some(free),
            false => Some((HELD_PER_FREE * free).checked_sub(held + bytes)? / (HELD_PER_FREE + 1)),
        });
        let is_within = |left| match () {
            () if own == 0 => true,
            () if other_waits => own < held && own + bytes <= HELD_PER_FREE * left,
            () => !leaves_room || own + bytes <= HELD_PER_KEPT * left,
        };
        let Some(memory) =
            (held == 0 || left.is_some_and(is_within)).then(|| self.whole.try_take(bytes)).flatten()
        else {
            refused.insert(key, Instant::now());
            return None;
        };
        refused.remove(&key);
        Some([self.partners.try_take(key, memory.num_permits() as u32)?, memory])
    }
}

#[cfg(test)]
mod tests {
    use state::control::PartnerKey;

    use super::*;

    fn fill(memory: &JobMemory, partner: usize, is_alone: bool) -> Vec<JobPermit> {
        let holder = Holder::Named(PartnerKey(partner as u32));
        let claim = Claim { holder: &holder, way: Way::Single, is_alone, leaves_room: false };
        std::iter::from_fn(|| memory.try_take(claim, 1)).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_partner_s_single_jobs_and_bundles_come_to_equal_shares_whichever_began() {
        for is_alone in [true, false] {
            let (memory, holder) = (JobMemory::new(Budget::bytes(1000)), Holder::Named(PartnerKey(0)));
            let fill = |way, bytes| {
                let claim = Claim { holder: &holder, way, is_alone, leaves_room: true };
                Vec::from_iter(std::iter::from_fn(|| memory.try_take(claim, bytes)))
            };
            // One single job is far more than the bundles leave free.
            let (mut bundles, mut singles) = (fill(Way::Bundled, 1), Vec::new());
            assert_eq!(bundles.len(), if is_alone { 937 } else { 703 });
            for _ in 0..1000 {
                singles.extend(fill(Way::Single, 80));
                bundles.pop();
                bundles.extend(fill(Way::Bundled, 1));
            }
            assert!(!singles.is_empty());
            for _ in 0..1000 {
                singles.extend(fill(Way::Single, 1));
                bundles.pop();
                bundles.extend(fill(Way::Bundled, 1));
            }
            assert!((memory.held_by(&holder) / 2).abs_diff(bundles.len() as u64) <= 2);
        }
    }

    #[test]
    fn a_lone_partner_gets_all_and_several_come_to_equal_shares_with_room_for_another() {
        let memory = JobMemory::new(Budget::bytes(100));
        assert_eq!(fill(&memory, 0, true).len(), 100);
        let mut jobs = [0, 1, 2].map(|partner| fill(&memory, partner, false));
        assert_eq!(jobs.each_ref().map(Vec::len), [75, 18, 5]);
        for partner in (0..3).cycle().take(300) {
            jobs[partner].pop();
            jobs[partner].extend(fill(&memory, partner, false));
        }
        assert_eq!(jobs.each_ref().map(Vec::len), [30; 3]);
    }
}

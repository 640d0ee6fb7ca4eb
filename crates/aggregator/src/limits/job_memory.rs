//! Shares a Leader's memory for jobs among its partners.
//!
//! A job holds its memory until the Helper answers or times out, so room for others must be kept free beforehand. A partner
//! may hold three quarters of what the others leave, as with the dynamic thresholds of a switch's buffer. Busy partners thus
//! tend to equal shares, with some left over. A lone partner may hold all.

use super::memory::{Budget, Permit};
use crate::core::{holders::Holder, shares::Shares};

/// The most bytes that a partner may hold for each that it leaves free.
pub(super) const HELD_PER_FREE: u64 = 3;

/// The memory for the reports of all jobs under way.
pub(crate) struct JobMemory {
    pub(crate) whole: Budget,
    /// Each byte that a partner holds takes one of its places.
    partners: Shares<Holder>,
}

/// One job's memory, until this is dropped.
pub(crate) type JobPermit = [Permit; 2];

impl JobMemory {
    pub(crate) fn new(whole: Budget) -> Self {
        Self { partners: Shares::new(whole.size() as usize), whole }
    }

    pub(crate) fn held_by(&self, holder: &Holder) -> u64 {
        self.partners.taken(holder.clone()) as u64
    }

    /// Takes `bytes`, if they are free and within the partner's share. Its first job always is within that.
    pub(crate) fn try_take(&self, holder: &Holder, is_alone: bool, bytes: u64) -> Option<JobPermit> {
        let (held, left) = (self.held_by(holder), self.whole.free().saturating_sub(bytes));
        if !is_alone && held > 0 && held + bytes > HELD_PER_FREE * left {
            return None;
        }
        let memory = self.whole.try_take(bytes)?;
        Some([self.partners.try_take(holder.clone(), memory.num_permits() as u32)?, memory])
    }
}

#[cfg(test)]
mod tests {
    use state::control::PartnerKey;

    use super::*;

    fn fill(memory: &JobMemory, partner: usize, is_alone: bool) -> Vec<JobPermit> {
        let holder = Holder::Named(PartnerKey(partner as u32));
        std::iter::from_fn(|| memory.try_take(&holder, is_alone, 1)).collect()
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

//! Decides whether another replica's log contradicts an entry that this one knows to be committed. It does no I/O.
//!
//! A term and an index name one entry and all that come before it, and terms only rise along a log. So the names of a few entries
//! tell two histories apart, even after the entries themselves have been deleted.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Terms;
use crate::raft::{LogId, term_of, times_forced};

/// A log up to a committed entry, by its terms alone.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct History {
    pub terms: Arc<Terms>,
    pub last: LogId,
}

impl History {
    /// Its last entry, and the first and last of each term before that.
    pub(crate) fn edges(&self) -> Vec<LogId> {
        self.terms.edges_until(self.last)
    }

    /// Whether a log of this `term`, with the entries `theirs`, cannot have this whole history. One that has been forced since may
    /// lack any of it.
    pub(crate) fn is_contradicted_by(&self, term: u64, theirs: impl IntoIterator<Item = LogId>) -> bool {
        let Self { terms, last } = self;
        // A leader's log may lag behind what it has committed.
        let own_term_at = |index| if terms.admits(*last) { terms.term_at(index) } else { None };
        let conflicts = |other: LogId| match other.index.cmp(&last.index) {
            std::cmp::Ordering::Less => {
                term_of(&other) > term_of(last)
                    || own_term_at(other.index).is_some_and(|own| own != term_of(&other))
            }
            std::cmp::Ordering::Equal => other != *last,
            std::cmp::Ordering::Greater => term_of(&other) < term_of(last),
        };
        times_forced(term) == times_forced(term_of(last)) && theirs.into_iter().any(conflicts)
    }
}

#[cfg(test)]
mod tests {
    use openraft::EntryPayload;

    use super::*;
    use crate::raft::{LogEntry, TERM_LEAP, log_id};

    /// A log whose entries have these terms.
    fn history(terms: &[u64]) -> History {
        let entry = |(index, &term)| LogEntry { log_id: log_id(term, index), payload: EntryPayload::Blank };
        let entries = Vec::from_iter((0..).zip(terms).map(entry));
        History { terms: Terms::default().with(&entries).into(), last: entries.last().unwrap().log_id }
    }

    fn contradicts(theirs: &History, own: &History) -> bool {
        own.is_contradicted_by(term_of(&theirs.last), theirs.edges())
    }

    /// Every log of one to five entries in three terms.
    fn all_logs() -> Vec<Vec<u64>> {
        let spell =
            |(length, number): (u32, u64)| Vec::from_iter((0..length).map(|at| number / 3_u64.pow(at) % 3));
        let numbers = (1..=5).flat_map(|length| (0..3_u64.pow(length)).map(move |number| (length, number)));
        numbers.map(spell).filter(|log| log.is_sorted()).collect()
    }

    #[test]
    fn two_logs_contradict_each_other_unless_one_begins_with_the_other() {
        for (own, theirs) in all_logs().iter().flat_map(|own| all_logs().into_iter().map(move |it| (own, it)))
        {
            let agree = own.starts_with(&theirs) || theirs.starts_with(own);
            assert_eq!(contradicts(&history(&theirs), &history(own)), !agree, "{own:?} and {theirs:?}");
        }
    }

    #[test]
    fn a_log_is_told_apart_after_a_purge_and_by_a_replica_that_got_only_its_snapshot() {
        let (own, whole) = (history(&[1, 1, 1]), history(&[1, 1, 2, 2, 3, 3]));
        let purged = History { terms: whole.terms.after(whole.last).into(), ..whole };
        let mut installed = History { terms: Terms::default().after(whole.last).into(), ..whole };
        assert!(contradicts(&purged, &own) && !contradicts(&installed, &own));
        installed.terms = installed.terms.preceded_by(&purged.terms).into();
        assert!(contradicts(&installed, &own) && !contradicts(&installed, &history(&[1, 1, 2])));
    }

    #[test]
    fn a_commit_that_is_not_in_the_own_log_is_still_compared() {
        let own = History { last: log_id(2, 3), ..history(&[1, 1, 1]) };
        assert!(!contradicts(&history(&[1, 2, 2, 2, 3]), &own));
        assert!(contradicts(&history(&[1, 1, 3]), &own) && contradicts(&history(&[1, 1, 1, 1, 3]), &own));
    }

    #[test]
    fn a_forced_group_contradicts_nothing_from_before() {
        assert!(!contradicts(&history(&[1, TERM_LEAP + 1]), &history(&[1, 1, 1])));
    }
}

//! Which records are absent.

use std::{ops::Range, sync::Arc};

use rangemap::RangeSet;

use crate::Minute;

/// The expiries whose records are absent. It only ever grows, and is cheap to clone.
#[derive(Clone, Default)]
pub(crate) struct Forgotten {
    /// This expiry and all earlier ones.
    pub watermark: Minute,
    /// Later ones, which were forgotten out of turn.
    ranges: Arc<RangeSet<Minute>>,
}

impl Forgotten {
    pub(crate) fn through(watermark: Minute) -> Self {
        Self { watermark, ..Self::default() }
    }

    pub(crate) fn add(&mut self, expiries: impl IntoIterator<Item = Range<Minute>>) {
        Arc::make_mut(&mut self.ranges).extend(expiries.into_iter().filter(|range| !range.is_empty()));
    }

    /// Whether a record with this expiry is still there.
    pub(crate) fn keeps(&self, expiry: Minute) -> bool {
        expiry > self.watermark && !self.is_out_of_turn(expiry)
    }

    pub(crate) fn is_out_of_turn(&self, expiry: Minute) -> bool {
        self.ranges.contains(&expiry)
    }

    /// Whether any expiry from `first` through `last` has been forgotten out of turn since `earlier`.
    pub(crate) fn has_grown_within(&self, earlier: &Self, first: Minute, last: Minute) -> bool {
        let span = first..Minute(last.0.saturating_add(1));
        let is_new = |range: &Range<Minute>| {
            earlier.ranges.gaps(&(range.start.max(span.start)..range.end.min(span.end))).next().is_some()
        };
        !span.is_empty() && self.ranges.overlapping(&span).any(is_new)
    }

    /// Whether any expiry from `first` through `last` may be kept.
    pub(crate) fn keeps_any(&self, first: Minute, last: Minute) -> bool {
        last > self.watermark && self.ranges.get(&first).is_none_or(|range| range.end <= last)
    }
}

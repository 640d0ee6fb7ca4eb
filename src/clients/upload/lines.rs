//! Sets of line numbers, written as `3-7,12,500-`.

use std::{fmt, ops::RangeInclusive, str::FromStr};

use anyhow::{Context, ensure};
use rangemap::RangeSet;

/// The end of a range that runs to the end of the input.
const END: u64 = u64::MAX;

/// A set of line numbers. They count from 1, and blank lines count too.
#[derive(Clone, Debug, Default)]
pub(super) struct Lines(RangeSet<u64>);

impl Lines {
    pub(super) fn contains(&self, line: u64) -> bool {
        self.0.contains(&line)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those that are not after `last`.
    pub(super) fn up_to(&self, last: u64) -> Self {
        let mut lines = Self::default();
        lines.add(self, 1..=last);
        lines
    }

    /// Those that are not among `others`.
    pub(super) fn without(mut self, others: &Self) -> Self {
        others.0.iter().for_each(|range| self.0.remove(range.clone()));
        self
    }

    /// Adds those of `selected` that lie in `span`.
    pub(super) fn add(&mut self, selected: &Self, span: RangeInclusive<u64>) {
        let span = *span.start()..span.end().saturating_add(1);
        let overlapping = selected.0.overlapping(&span);
        self.0.extend(overlapping.map(|range| range.start.max(span.start)..range.end.min(span.end)));
    }
}

impl FromStr for Lines {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let number = |word: &str| {
            let line = word.trim().parse().ok().filter(|line| (1..END).contains(line));
            line.with_context(|| format!("{word:?} is no line number: write lines as 3-7,12,500-"))
        };
        let range = |part: &str| {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            let range = number(first)?..if last.is_empty() { END } else { number(last)? + 1 };
            ensure!(!range.is_empty(), "{part} ends before it starts");
            Ok(range)
        };
        Ok(Self(text.split(',').map(range).collect::<Result<_, _>>()?))
    }
}

impl fmt::Display for Lines {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts = self.0.iter().map(|range| match (range.start, range.end) {
            (first, END) => format!("{first}-"),
            (first, end) if end == first + 1 => first.to_string(),
            (first, end) => format!("{first}-{}", end - 1),
        });
        f.write_str(&Vec::from_iter(parts).join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_are_written_as_they_are_read() {
        let lines: Lines = "500-,12,3-5,6-7".parse().unwrap();
        assert_eq!(lines.to_string(), "3-7,12,500-");
        for (span, expected) in [(7..=501, "7,12,500-501"), (13..=END, "500-")] {
            let mut within = Lines::default();
            within.add(&lines, span);
            assert_eq!(within.to_string(), expected);
        }
        for bad in ["", "0", "7-3", "-5", "1,,2"] {
            assert!(bad.parse::<Lines>().is_err(), "{bad}");
        }
    }
}

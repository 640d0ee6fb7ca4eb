//! What the figures lack.
//!
//! A slice is due for all of the time that is asked about, as far as it existed then. That follows from the public files and the
//! question, and not from the sum that is being judged. Only where the question leaves an edge open does the time end with the
//! task's saved reports, of any slice. A figure lacks each slice that is due in its period, and whose batches do not cover just that.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use dap::SliceName;
use rangemap::RangeSet;

use crate::{
    Labels,
    coverage::{Coverage, Kept, common, hull},
    date,
    dimensions::Dimensions,
    list,
    saved::{Origin, Saved},
    sums::Key,
};

/// Why a slice's batches do not give just the reports of some time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lack {
    /// A batch was skipped, or is absent between two others.
    Hole,
    /// No slice has reports so early, or so late.
    Unsaved,
    /// Others have, and this one has no batch.
    Behind,
    /// A numbered batch that is missing may have reports of this time, although its neighbours have none.
    Unordered,
    /// Its batch has reports of other periods too.
    Crossing,
    /// Its batch is left out for want of its file.
    Ungiven,
    /// A numbered batch after the last saved one may have reports of this time. Nothing shows that there is one, so it marks no figure.
    Unsettled,
}

/// What one figure lacks, or one row of the table in one period.
#[derive(Clone, Copy, Default)]
pub(crate) struct Marks {
    pub incomplete: bool,
    pub missing_slices: u64,
}

/// What is lacking in each period.
pub(crate) struct Table {
    /// One for the slices of a file that go into the same figures. The key is a period's start.
    rows: Vec<BTreeMap<u64, Marks>>,
    /// The rows that go into the figures of each metric and labels.
    feeding: BTreeMap<(String, Labels), BTreeSet<usize>>,
    /// When each lack begins, and whose it is.
    lacks: BTreeMap<Lack, Vec<(u64, String)>>,
}

impl Table {
    /// The table for the figures that have these `keys`.
    pub(crate) fn new(task: &Saved<'_>, dimensions: &Dimensions<'_>, keys: &[&Key]) -> Self {
        let (calendar, periods) =
            (Calendar::of(task), BTreeSet::from_iter(keys.iter().map(|key| key.period)));
        let (mut rows, mut lacks) = (BTreeMap::<_, BTreeMap<_, Marks>>::new(), BTreeMap::<_, Vec<_>>::new());
        for (name, (origin, coverage)) in &task.slices {
            let Some(labels) = dimensions.of_slice(name) else { continue };
            let mut marks = BTreeSet::new();
            for (lack, time) in calendar.lacks(name, origin, coverage) {
                lacks.entry(lack).or_default().push((time.start, name.to_string()));
                if lack == Lack::Unsettled {
                    continue;
                }
                let first = task.question.period_at(time.start).expect("a lack is in the span").start;
                marks.extend(periods.range(first..time.end).map(|&period| (period, lack <= Lack::Unsaved)));
            }
            for (period, is_incomplete) in marks {
                let cell =
                    rows.entry((origin.version(), labels.clone())).or_default().entry(period).or_default();
                cell.incomplete |= is_incomplete;
                cell.missing_slices += u64::from(!is_incomplete);
            }
        }
        let shown = BTreeSet::from_iter(keys.iter().map(|key| (&key.metric, &key.labels)));
        let mut feeding = BTreeMap::<_, BTreeSet<_>>::new();
        for (row, (version, labels)) in rows.keys().enumerate() {
            let fed: Vec<_> = match *version {
                Some(version) => {
                    let groups =
                        task.versions[version].groups.iter().filter_map(|it| dimensions.of_group(it));
                    groups
                        .map(|(metric, own)| (metric, own.into_iter().chain(labels.clone()).collect()))
                        .collect()
                }
                // Its metrics and groups are not known, so it may have any.
                None => {
                    let fits = |its: &Labels| labels.iter().all(|(name, label)| its.get(name) == Some(label));
                    shown
                        .iter()
                        .filter(|it| fits(it.1))
                        .map(|&(metric, its)| (metric.clone(), its.clone()))
                        .collect()
                }
            };
            fed.into_iter().for_each(|figure| _ = feeding.entry(figure).or_default().insert(row));
        }
        Self { rows: rows.into_values().collect(), feeding, lacks }
    }

    /// What these figures of one period lack together.
    pub(crate) fn marks(&self, keys: &[&Key]) -> Marks {
        let rows = keys.iter().filter_map(|key| self.feeding.get(&(key.metric.clone(), key.labels.clone())));
        let rows = BTreeSet::from_iter(rows.flatten());
        let cells = rows.into_iter().filter_map(|&row| self.rows[row].get(&keys[0].period));
        cells.fold(Marks::default(), |all, cell| Marks {
            incomplete: all.incomplete || cell.incomplete,
            missing_slices: all.missing_slices + cell.missing_slices,
        })
    }

    /// The same in words, with what is lacking where there is no figure.
    pub(crate) fn notes(&self) -> impl Iterator<Item = String> {
        self.lacks.iter().map(|(lack, all)| {
            let (start, name) = all.iter().min().expect("none is empty");
            let first = format!("the first is of {name:?}, from {}", date(*start));
            let (count, names) = (all.len(), list(BTreeSet::from_iter(all.iter().map(|it| it.1.clone()))));
            match lack {
                Lack::Hole => format!("INCOMPLETE: batches were skipped or are not among the files (gaps: {count}; {first})"),
                Lack::Unsaved => format!("INCOMPLETE: some of the time is before the first saved batch or after the last ({first})"),
                Lack::Behind => format!("these slices or versions have no batch of their own for some of the time: {names}"),
                Lack::Unordered => format!("numbered batches are not filled in the order of time, so the missing ones may have reports of any time that had not expired ({first})"),
                Lack::Crossing => format!("{count} of the batches cross an edge of the span or of a period, and count whole where they begin ({first})"),
                Lack::Ungiven => format!("left out, since no given file has their version: batches of {names}"),
                Lack::Unsettled => format!("numbered batches are not filled in the order of time, so any after the last saved one may add to the figures from {} on", date(*start)),
            }
        })
    }
}

/// When the slices of one name are due.
struct Calendar<'a> {
    task: &'a Saved<'a>,
    /// From the first saved report to the last.
    reported: Range<u64>,
    /// When the slices begin that were added in one bucket, by that bucket's start. A report may be dated before its task.
    beginnings: BTreeMap<u64, u64>,
}

impl<'a> Calendar<'a> {
    fn of(task: &'a Saved<'a>) -> Self {
        let given = || task.slices.iter().filter_map(|(name, it)| Some((name, it.0.version()?, &it.1)));
        let reported = hull(given().flat_map(|(.., coverage)| coverage.batches().map(Kept::reports)));
        let mut calendar = Self { task, reported: reported.unwrap_or_default(), beginnings: BTreeMap::new() };
        for (name, version, coverage) in given() {
            let added = task.lives(name).map(|life| calendar.added(version, &life)).min().unwrap_or(0);
            let own = coverage.beginning(calendar.numbered(version).is_some());
            let beginning = calendar.beginnings.entry(added).or_insert(added);
            *beginning = own.into_iter().fold(*beginning, u64::min);
        }
        calendar
    }

    fn bucket_secs(&self, version: usize) -> u64 {
        self.task.versions[version].file.parameters().time_precision_secs
    }

    /// The length of a bucket, if the version has a `batch_size`.
    fn numbered(&self, version: usize) -> Option<u64> {
        self.task.versions[version].file.parameters().is_leader_selected().then(|| self.bucket_secs(version))
    }

    /// The start of the bucket in which a slice was added.
    fn added(&self, version: usize, life: &Range<u64>) -> u64 {
        life.start - life.start % self.bucket_secs(version)
    }

    /// The times for which a slice is due, with any that its batches have `reported` before or after.
    fn due(&self, name: &SliceName, version: usize, reported: &Range<u64>) -> RangeSet<u64> {
        let lives = self.task.lives(name).map(|life| {
            let added = self.added(version, &life);
            self.beginnings.get(&added).copied().unwrap_or(added)..life.end
        });
        let mut lives = Vec::from_iter(lives);
        lives.last_mut().into_iter().for_each(|last| last.end = last.end.max(reported.end));
        lives.into_iter().filter(|it| !it.is_empty()).collect()
    }

    /// The time that is asked about. Numbered batches have no edges, so the last bucket of the last never counts as awaited.
    fn asked(&self, numbered: Option<u64>) -> Range<u64> {
        let (question, Range { start, end }) = (&self.task.question, self.reported.clone());
        let period = |time| question.every.and(question.period_at(time));
        let start = question.start.or(period(start).map(|it| it.start)).unwrap_or(start);
        let last_period = period(end.saturating_sub(1)).map(|it| it.end);
        start..question.end.or(last_period).unwrap_or(end.saturating_sub(numbered.unwrap_or(0)))
    }

    /// The times in the span for which a slice is due, and has no batch of its own.
    fn lacks(&self, name: &SliceName, origin: &Origin<'_>, coverage: &Coverage) -> Vec<(Lack, Range<u64>)> {
        let (question, reports) = (&self.task.question, || coverage.batches().map(Kept::reports));
        let within =
            |limit: &Range<u64>, (lack, time): (Lack, Range<u64>)| Some((lack, common(&time, limit)?));
        let Some(version) = origin.version() else {
            return reports().filter_map(|time| within(&question.span(), (Lack::Ungiven, time))).collect();
        };
        let (numbered, reported) = (self.numbered(version), hull(reports()).unwrap_or_default());
        let (asked, Range { start, end }) = (self.asked(numbered), self.reported.clone());
        let stretches =
            [(Lack::Unsaved, 0..start), (Lack::Behind, start..end), (Lack::Unsaved, end..u64::MAX)];
        let (edges, holes) = (coverage.edges(numbered), coverage.holes(numbered.is_some()));
        // A report may wait for any number of batches, until it expires. A question with no end is about the saved ones.
        let longest_wait =
            self.task.versions[version].file.traits().shortest_expiry_secs().unwrap_or(u64::MAX);
        let [earlier, later] = &edges;
        let missing = holes.iter().chain([earlier]).map(|time| (Lack::Unordered, time));
        let later = question.end.or(question.every).map(|_| (Lack::Unsettled, later));
        let unsaved = missing.chain(later).filter(|(_, time)| numbered.is_some() && !time.is_empty());
        let unordered = unsaved.map(|(lack, it)| {
            (lack, it.start.saturating_sub(longest_wait)..it.end.saturating_add(longest_wait))
        });
        let unordered = Vec::from_iter(unordered.filter_map(|lack| within(&asked, lack)));
        let edges = edges.into_iter().filter_map(|edge| common(&edge, &asked));
        let edges = edges.flat_map(|edge| stretches.clone().map(|stretch| within(&edge, stretch))).flatten();
        let holes = holes.into_iter().map(|time| (Lack::Hole, time));
        let crossing = reports().filter(|time| question.divides(time)).map(|time| (Lack::Crossing, time));
        let lacks = holes.chain(edges).chain(unordered).chain(crossing);
        let due = self.due(name, version, &reported);
        let lacks = lacks.flat_map(|lack| due.iter().filter_map(move |life| within(life, lack.clone())));
        lacks.filter_map(|lack| within(&question.span(), lack)).collect()
    }
}

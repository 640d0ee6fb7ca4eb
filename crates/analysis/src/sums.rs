//! Adds up the batches that go into each figure, and into its comparison.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    ops::Range,
};

use crate::{
    Error, Installs, Labels,
    coverage::{Kept, hull},
    dimensions::Dimensions,
    refuse,
    sample::Sample,
    saved::Saved,
    strata::{Comparison, Pieces},
};

/// Which figures of a task a sum is for.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key {
    pub metric: String,
    pub labels: Labels,
    /// The start of the period, or else of the span.
    pub period: u64,
}

impl Key {
    /// The key of the figures that these are compared with, unless they are the baseline.
    pub(crate) fn baseline(&self, task: &Saved<'_>, dimensions: &Dimensions<'_>) -> Option<Self> {
        let (name, label) = task.question.compare.as_ref()?;
        let mut key = self.clone();
        key.labels.insert(name.clone(), dimensions.spelled(name, label));
        (key != *self).then_some(key)
    }

    /// The refusal of versions that differ by `cause`.
    pub(crate) fn unlike(&self, cause: &Error) -> Error {
        Error(format!(
            "the versions of {:?} have {cause}: keep the versions apart, or ask for other metrics",
            self.metric
        ))
    }
}

pub(crate) struct Sum {
    pub sample: Sample,
    pub batches: u64,
    /// The seconds that had reports.
    pub time: Range<u64>,
    /// Whether an operator has marked a batch.
    pub is_marked: bool,
    pub comparison: Comparison,
}

/// What batches share whose bare totals can be added: their file, the labels of their figures, and their reports' time.
type Likeness = (usize, Labels, (u64, u64));
type Alike<'a> = BTreeMap<Likeness, Vec<&'a Kept>>;

/// The batches that count, by their period and stratum.
pub(crate) fn counted<'a>(
    task: &'a Saved<'_>,
    dimensions: &Dimensions<'_>,
) -> BTreeMap<(u64, Labels), Alike<'a>> {
    let mut strata = BTreeMap::<_, Alike<'_>>::new();
    for (name, (origin, coverage)) in &task.slices {
        let Some((version, labels)) = origin.version().zip(dimensions.of_slice(name)) else { continue };
        let stratum = dimensions.stratum(name);
        for batch in coverage.batches() {
            let Range { start, end } = batch.reports();
            let Some(period) = task.question.period_at(start) else { continue };
            let alike = strata.entry((period.start, stratum.clone())).or_default();
            alike.entry((version, labels.clone(), (start, end))).or_default().push(batch);
        }
    }
    strata
}

pub(crate) fn add_up(
    task: &Saved<'_>,
    dimensions: &Dimensions<'_>,
    strata: &BTreeMap<(u64, Labels), Alike<'_>>,
) -> Result<BTreeMap<Key, Sum>, Error> {
    let mut sums = BTreeMap::<_, Sum>::new();
    for (period, stretch) in
        strata.iter().flat_map(|(&(period, _), it)| stretches(it).map(move |it| (period, it)))
    {
        let mut branches = BTreeMap::<_, Pieces>::new();
        for ((version, labels, (start, end)), batches) in stretch {
            let (count, is_marked) =
                (batches.len() as u64, batches.iter().any(|it| it.incomplete == Some(true)));
            for ((metric, mut own), sample) in samples(task, dimensions, *version, batches)? {
                own.extend(labels.clone());
                let key = Key { metric, labels: own, period };
                if task.question.compare.is_some() {
                    let pieces = branches.entry(key.clone()).or_default();
                    pieces.collected.extend(batches.iter().map(|it| it.time.clone()));
                    let parameters = task.versions[*version].file.parameters();
                    pieces.is_numbered |= parameters.is_leader_selected();
                    pieces.bucket_secs = pieces.bucket_secs.max(parameters.time_precision_secs);
                    add_at(&mut pieces.samples, (*start, *end), sample.clone())
                        .map_err(|cause| key.unlike(&cause))?;
                }
                let (time, comparison) = (*start..*end, Comparison::default());
                match sums.get_mut(&key) {
                    None => _ = sums.insert(key, Sum { sample, batches: count, time, is_marked, comparison }),
                    Some(sum) => {
                        sum.sample.add(sample).map_err(|cause| key.unlike(&cause))?;
                        sum.time = hull([sum.time.clone(), time]).expect("there are two");
                        sum.batches += count;
                        sum.is_marked |= is_marked;
                    }
                }
            }
        }
        for (key, own) in &branches {
            if let Some(baseline) = key.baseline(task, dimensions).and_then(|key| branches.get(&key)) {
                let sum = sums.get_mut(key).expect("each piece has gone into one");
                sum.comparison.add([own, baseline]).map_err(|cause| key.unlike(&cause))?;
            }
        }
    }
    Ok(sums)
}

/// Parts a stratum at each time that no batch crosses. No comparison crosses one, so only one part's samples are in memory at once.
fn stretches<'s, 'a>(stratum: &'s Alike<'a>) -> impl Iterator<Item = Vec<(&'s Likeness, &'s Vec<&'a Kept>)>> {
    let time = |batches: &[&Kept]| hull(batches.iter().map(|it| it.time.clone())).unwrap_or_default();
    let mut all = Vec::from_iter(stratum.iter().map(|it| (time(it.1), it)));
    all.sort_by_key(|it| it.0.start);
    let mut all = all.into_iter().peekable();
    std::iter::from_fn(move || {
        let (Range { mut end, .. }, first) = all.next()?;
        let mut stretch = vec![first];
        while let Some((time, next)) = all.next_if(|it| it.0.start < end) {
            end = end.max(time.end);
            stretch.push(next);
        }
        Some(stretch)
    })
}

/// The sum of `batches`, for each metric and for its labels that are kept apart.
fn samples(
    task: &Saved<'_>,
    dimensions: &Dimensions<'_>,
    version: usize,
    batches: &[&Kept],
) -> Result<BTreeMap<(String, Labels), Sample>, Error> {
    let version = &task.versions[version];
    let mut sum = version.empty.clone();
    for batch in batches {
        sum.count =
            sum.count.checked_add(batch.count).map_or_else(|| refuse("the count is too large"), Ok)?;
        sum.totals.iter_mut().zip(batch.totals()).for_each(|(sum, total)| *sum += total);
    }
    let usual = if version.metric.meaning().is_ping() { Installs::Same } else { Installs::Different };
    let senders = (task.question.installs.unwrap_or(usual), version.file.parameters().time_precision_secs);
    let mut samples = BTreeMap::new();
    for group in version.metric.groups(&sum) {
        if let Some(key) = dimensions.of_group(&group) {
            let source = (batches.len() as u64, sum.count, batches[0].reports());
            add_at(&mut samples, key, Sample::of(&group, source, senders))?;
        }
    }
    Ok(samples)
}

fn add_at<K: Ord>(samples: &mut BTreeMap<K, Sample>, key: K, sample: Sample) -> Result<(), Error> {
    match samples.entry(key) {
        Entry::Vacant(entry) => _ = entry.insert(sample),
        Entry::Occupied(mut entry) => entry.get_mut().add(sample)?,
    }
    Ok(())
}

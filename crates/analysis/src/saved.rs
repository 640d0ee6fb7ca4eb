//! The saved batches of one name: which file each belongs to, and which belong to none.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, RandomState},
    ops::Range,
};

use client::{
    Batch, Bucket, Interval, LeaderTraits, PublicFile, Slice, Task,
    metric::{Group, Metric, Row},
};
use dap::{SliceName, TaskId};

use crate::{
    Error, Question,
    coverage::{Coverage, Kept, common},
    date,
    lines::{Line, Outcome, Traits},
    refuse,
};

/// More than a task with a meaning can reach, and so little that no sum overflows.
const MAX_TOTAL: u128 = 1 << 80;

/// A public file, with the form of its batches.
pub(crate) struct Version<'a> {
    pub file: &'a PublicFile,
    pub metric: Metric<'a>,
    pub empty: Batch,
    /// Those of the `empty` batch.
    pub groups: Vec<Group<'a>>,
    traits: Traits,
}

/// How a slice is known. A task without slices is one. The number is its place among the [`Saved::versions`].
pub(crate) enum Origin<'a> {
    Listed(usize, Slice<'a>),
    /// Its file lacks it, as after its deletion, but its lines have that file's parameters. It has this ID, if any has said so.
    Unlisted(usize, Option<TaskId>),
    /// Its version's file was not given, so its batches are not added.
    Ungiven,
}

impl Origin<'_> {
    pub(crate) fn version(&self) -> Option<usize> {
        match *self {
            Self::Listed(version, _) | Self::Unlisted(version, _) => Some(version),
            Self::Ungiven => None,
        }
    }
}

pub(crate) struct Saved<'a> {
    pub name: String,
    /// With times that are edges of these tasks' buckets.
    pub question: Question,
    /// The oldest first.
    pub versions: Vec<Version<'a>>,
    pub slices: BTreeMap<SliceName, (Origin<'a>, Coverage)>,
    /// The seconds in which the slices existed that the files call deleted.
    deleted: BTreeMap<SliceName, Range<u64>>,
    /// The other tasks that have the name of one of these, and lines among theirs.
    pub namesakes: BTreeSet<(String, TaskId)>,
    hasher: RandomState,
}

impl<'a> Saved<'a> {
    pub(crate) fn of_each_name(
        files: &'a [PublicFile],
        question: &Question,
    ) -> Result<BTreeMap<String, Self>, Error> {
        let mut by_name = BTreeMap::<_, Vec<_>>::new();
        files.iter().for_each(|file| by_name.entry(file.name().name).or_default().push(file));
        by_name
            .into_iter()
            .map(|(name, files)| Ok((name.clone(), Self::new(name, files, question)?)))
            .collect()
    }

    fn new(name: String, mut files: Vec<&'a PublicFile>, question: &Question) -> Result<Self, Error> {
        files.sort_by_key(|file| file.name());
        let mut slices = BTreeMap::new();
        for (version, slice) in (0..).zip(&files).flat_map(|(at, file)| file.slices().map(move |it| (at, it)))
        {
            let name = slice.name().clone();
            if slices.insert(name.clone(), (Origin::Listed(version, slice), Coverage::default())).is_some() {
                return refuse(format!("two files are of {:?}", name.whole()));
            }
        }
        let mut deleted = BTreeMap::new();
        for (version, file) in files.iter().enumerate() {
            for (name, life) in file.deleted() {
                slices.entry(name.clone()).or_insert((Origin::Unlisted(version, None), Coverage::default()));
                deleted.insert(name, life.start.0..life.end.0);
            }
        }
        let longest_bucket = files.iter().map(|file| file.parameters().time_precision_secs).fold(1, u64::max);
        Ok(Self {
            name,
            question: question.in_buckets_of(longest_bucket),
            versions: files.into_iter().map(Version::of).collect::<Result<_, _>>()?,
            slices,
            deleted,
            namesakes: BTreeSet::new(),
            hasher: RandomState::new(),
        })
    }

    pub(crate) fn add(&mut self, line: Line<'_>) -> Result<(), Error> {
        if let Some(id) = line.id.filter(|&id| !self.is_own(&line.name, id)) {
            self.namesakes.insert((line.name.to_string(), id));
            return Ok(());
        }
        let (origin, coverage) = self.slices.entry(line.name.clone()).or_insert_with(|| {
            let version = sliced_version(&self.versions, &line.name);
            (version.map_or(Origin::Ungiven, |it| Origin::Unlisted(it, None)), Coverage::default())
        });
        if let Origin::Unlisted(_, id) = origin {
            *id = id.or(line.id);
        }
        let (place, outcome) = line.outcome()?;
        let version = origin.version().map(|it| &self.versions[it]);
        version.map_or(Ok(()), |version| version.check(&line, &outcome))?;
        let (time, reports, incomplete, count, totals) = match outcome {
            Outcome::Batch { time, reports, incomplete, count, totals } => {
                (time, reports, incomplete, count, totals)
            }
            Outcome::Skipped(gap) => {
                coverage.skip(place, gap);
                return Ok(());
            }
        };
        let (start, digest) = (time.start, self.hasher.hash_one(totals));
        let may_count = version.is_some() && common(&time, &self.question.span()).is_some();
        let packed = postcard::to_stdvec(if may_count { totals } else { &[] }).expect("they are plain data");
        let batch = Kept { place, time, reports, incomplete, count, digest, packed: packed.into() };
        // Without their files, nothing shows whether two batches are of one task.
        if !coverage.add(batch) && version.is_some() {
            let name = line.name.to_string();
            return refuse(format!(
                "another batch of {name:?} overlaps this one, which begins {}",
                date(start)
            ));
        }
        Ok(())
    }

    /// The seconds in which a slice may have existed. One of which its file says nothing may be newer than the file. So only its lines
    /// tell when it began, and it may have lasted as long as any.
    pub(crate) fn lives(&self, name: &SliceName) -> impl Iterator<Item = Range<u64>> + use<> {
        let (deleted, (origin, coverage)) = (self.deleted.get(name).cloned(), &self.slices[name]);
        let life =
            |it: LeaderTraits| it.added_at.map_or(0, |at| at.0)..it.ends_at.map_or(u64::MAX, |at| at.0);
        let latest = match origin {
            Origin::Listed(_, slice) => Some(life(slice.traits())),
            Origin::Unlisted(version, _) if deleted.is_none() => {
                let file = self.versions[*version].file;
                let (whole, is_numbered) = (life(file.traits()), file.parameters().is_leader_selected());
                let after_expired = || coverage.places().filter(|_| !is_numbered).map(|it| it.end);
                Some(coverage.beginning(is_numbered).or_else(after_expired).unwrap_or(whole.start)..whole.end)
            }
            _ => None,
        };
        deleted.into_iter().chain(latest)
    }

    /// Whether `id` is that of the slice `name`, as far as the files can tell.
    fn is_own(&self, name: &SliceName, id: TaskId) -> bool {
        match self.slices.get(name) {
            Some((Origin::Listed(_, slice), _)) => slice.may_have(id),
            Some((Origin::Unlisted(_, Some(own)), _)) if *own == id => true,
            // An ID takes a millisecond to derive.
            _ if self.namesakes.contains(&(name.to_string(), id)) => false,
            _ => sliced_version(&self.versions, name).is_none_or(|version| {
                let task = self.versions[version].file.parameters();
                id.is_salted() && Task { id, name: name.to_string(), ..task.clone() }.check_id().is_ok()
            }),
        }
    }
}

/// The place of the file that has the version and the dimensions of the slice `name`.
fn sliced_version(versions: &[Version<'_>], name: &SliceName) -> Option<usize> {
    let is_alike =
        |it: Slice<'_>| it.name().version == name.version && it.name().labels.keys().eq(name.labels.keys());
    versions.iter().position(|it| it.file.is_sliced() && it.file.slices().next().is_some_and(is_alike))
}

impl<'a> Version<'a> {
    fn of(file: &'a PublicFile) -> Result<Self, Error> {
        let task = file.parameters();
        let length = dap::Shape::of_task(task).or_else(|error| refuse(error.to_string()))?.output_len;
        let metric = Metric::of(task).or_else(|error| refuse(error.to_string()))?;
        let empty =
            Batch { count: 0, span: Interval::of(Bucket(1)), totals: vec![0; length], incomplete: false };
        let traits = Line::parse(Row::new(task, empty.span, Ok(&empty), &[]).line().as_bytes())?.traits()?;
        Ok(Self { file, metric, groups: metric.groups(&empty), empty, traits })
    }

    /// Refuses a line that this task cannot have given.
    fn check(&self, line: &Line<'_>, outcome: &Outcome<'_>) -> Result<(), Error> {
        let (task, name) = (self.file.parameters(), line.name.whole());
        if line.is_numbered() != task.is_leader_selected() {
            return refuse(format!("only one of this line and the file of {name:?} has a batch_size"));
        }
        let Outcome::Batch { count, totals, .. } = *outcome else { return Ok(()) };
        let passes_max = |group: &Group<'_>| {
            let most = count as f64 * group.spread.most;
            group.spread.noise == 0.0 && group.cells.iter().any(|cell| totals[cell.index] as f64 > most)
        };
        if totals.len() != self.empty.totals.len()
            || (line.id.is_none() && (line.traits()? != self.traits || self.groups.iter().any(passes_max)))
        {
            return refuse(format!(
                "this batch has other buckets, labels, units, noise or max than the file of {name:?}"
            ));
        } else if totals.iter().any(|total| total.unsigned_abs() > MAX_TOTAL) {
            return refuse("a total is larger than the task allows");
        }
        Ok(())
    }
}

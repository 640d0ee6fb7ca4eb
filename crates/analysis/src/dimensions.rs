//! The dimensions of one name's tasks, and which figure a slice or a group belongs to.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use client::metric::Group;
use dap::SliceName;

use crate::{
    Error, Labels, Question,
    coverage::hull,
    list, refuse,
    saved::{Origin, Saved},
};

/// What the dimension of the task's versions is called. It has the second name if a task has the first in its `by`.
const VERSION: [&str; 2] = ["version", "task_version"];

/// The label of `public_by` that takes the reports of all that a version does not list.
const OTHER: &str = "other";

/// When each label of one dimension is listed in one version, by its lower case. That is not known of a deleted one.
type Lives = BTreeMap<String, Option<Range<u64>>>;

pub(crate) struct Dimensions<'a> {
    task: &'a Saved<'a>,
    version: &'static str,
    /// Each dimension's labels in lower case, with the spelling of the oldest version that has them.
    labels: BTreeMap<&'a str, BTreeMap<String, String>>,
    /// For each file, its dimensions of `public_by`.
    public: Vec<BTreeSet<&'a str>>,
    /// For each of those dimensions, the labels that are part of [`OTHER`] in one version while they are not in another.
    unsteady: BTreeMap<&'a str, BTreeSet<String>>,
    /// The versions and dimensions that have that label.
    with_other: BTreeSet<(u32, &'a str)>,
}

impl<'a> Dimensions<'a> {
    pub(crate) fn of(task: &'a Saved<'a>) -> Self {
        let hidden = || task.versions.iter().flat_map(|it| &it.metric.meaning().by);
        let version = VERSION[usize::from(hidden().any(|(name, _)| name == VERSION[0]))];
        let (mut labels, mut public) = (BTreeMap::new(), vec![BTreeSet::new(); task.versions.len()]);
        let mut note = |name: &'a str, label: &str| {
            let spellings: &mut BTreeMap<_, _> = labels.entry(name).or_default();
            spellings.entry(label.to_ascii_lowercase()).or_insert_with(|| label.to_owned());
        };
        hidden().for_each(|(name, labels)| labels.iter().for_each(|label| note(name, label)));
        for (slice, file) in task.slices.iter().filter_map(|(name, it)| Some((name, it.0.version()?))) {
            note(version, &slice.version.to_string());
            slice.labels.iter().for_each(|(name, label)| note(name, label));
            public[file].extend(slice.labels.keys().map(String::as_str));
        }
        let lives = lives(task);
        let mut unsteady = BTreeMap::<_, BTreeSet<_>>::new();
        for (&(_, name), own) in &lives {
            let all = || lives.iter().filter(|(it, _)| it.1 == name).map(|(_, lives)| lives);
            let differs = |(label, life): &(&String, &Option<_>)| {
                life.is_none() || all().any(|it| it.get(*label) != Some(life))
            };
            unsteady
                .entry(name)
                .or_default()
                .extend(own.iter().filter(differs).map(|(label, _)| label.clone()));
        }
        Self { task, version, labels, public, unsteady, with_other: lives.into_keys().collect() }
    }

    /// The one spelling that figures have of a label.
    pub(crate) fn spelled(&self, name: &str, label: &str) -> String {
        let known = self.labels.get(name).and_then(|labels| labels.get(&label.to_ascii_lowercase()));
        known.map_or(label, String::as_str).into()
    }

    /// The labels of a slice that are kept apart, or `None` if its reports are left out.
    pub(crate) fn of_slice(&self, slice: &SliceName) -> Option<Labels> {
        let version = slice.version.to_string();
        self.select(
            slice.labels.iter().map(|(name, label)| (&**name, &**label)).chain([(self.version, &*version)]),
        )
    }

    /// The same for one group of a batch, with the name of its metric.
    pub(crate) fn of_group(&self, group: &Group<'_>) -> Option<(String, Labels)> {
        let (metric, asked) =
            (group.part.map_or(&*self.task.name, |it| it.metric), &self.task.question.metrics);
        let labels = self.select(group.by.iter().map(|(&name, &label)| (name, label)))?;
        (asked.is_empty() || asked.iter().any(|it| it == metric)).then(|| (metric.into(), labels))
    }

    fn select<'l>(&self, labels: impl Iterator<Item = (&'l str, &'l str)>) -> Option<Labels> {
        let (question, mut kept) = (&self.task.question, Labels::new());
        for (name, label) in labels {
            question.only.get(name).is_none_or(|it| it.eq_ignore_ascii_case(label)).then_some(())?;
            kept.extend(question.keeps_apart(name).then(|| (name.into(), self.spelled(name, label))));
        }
        Some(kept)
    }

    /// What a slice shares with those that it is compared with. Two versions may not have the same dimensions.
    pub(crate) fn stratum(&self, slice: &SliceName) -> Labels {
        let question = &self.task.question;
        let is_shared = |name: &str| match question.compares(self.version) {
            true => self.public.iter().all(|names| names.contains(name)),
            false => question.compare.is_some() && !question.compares(name),
        };
        let version = slice.version.to_string();
        let labels =
            slice.labels.iter().map(|(name, label)| (&**name, label)).chain([(self.version, &version)]);
        let shared = labels.filter(|(name, _)| is_shared(name));
        shared.map(|(name, label)| (name.into(), self.shared_label(slice, name, label))).collect()
    }

    /// The label under which a slice is compared. Between versions, [`OTHER`] must stand for the same installs in each. So it takes in
    /// the labels that they do not list alike, or has no match if the question keeps those out of it.
    fn shared_label(&self, slice: &SliceName, name: &str, label: &str) -> String {
        let (question, label) = (&self.task.question, label.to_ascii_lowercase());
        let has_other = question.compares(self.version) && self.with_other.contains(&(slice.version, name));
        let Some(unsteady) = self.unsteady.get(name).filter(|it| has_other && !it.is_empty()) else {
            return label;
        };
        match question.keeps_apart(name) || question.only.contains_key(name) {
            true if label == OTHER => format!("{OTHER},version={}", slice.version),
            false if unsteady.contains(&label) => OTHER.into(),
            _ => label,
        }
    }
}

/// The lives for each version and dimension that has [`OTHER`]. One that lasts as long as its version has no bounds.
fn lives<'a>(task: &'a Saved<'_>) -> BTreeMap<(u32, &'a str), Lives> {
    let mut all = BTreeMap::<_, Lives>::new();
    for (name, (origin, _)) in &task.slices {
        let life = match origin {
            Origin::Listed(..) => hull(task.lives(name)),
            Origin::Unlisted(..) => None,
            Origin::Ungiven => continue,
        };
        for (dimension, label) in &name.labels {
            let lives = all.entry((name.version, &**dimension)).or_default();
            let known = lives.entry(label.to_ascii_lowercase()).or_default();
            *known = hull(known.take().into_iter().chain(life.clone()));
        }
    }
    all.retain(|_, lives| lives.contains_key(OTHER));
    for lives in all.values_mut() {
        let whole = hull(lives.values().flatten().cloned()).unwrap_or_default();
        for life in lives.values_mut().flatten() {
            life.start = if life.start == whole.start { 0 } else { life.start };
            life.end = if life.end == whole.end { u64::MAX } else { life.end };
        }
    }
    all
}

/// Refuses a dimension that any file lacks, and a label that all lack.
pub(crate) fn check(all: &[Dimensions<'_>], question: &Question) -> Result<(), Error> {
    let labelled = question.only.iter().chain(question.compare.iter().map(|(name, label)| (name, label)));
    let named =
        labelled.map(|(name, label)| (name, Some(label))).chain(question.by.iter().map(|it| (it, None)));
    for (name, label) in named {
        for (task, (version, public)) in
            all.iter().flat_map(|it| it.task.versions.iter().zip(&it.public).map(move |file| (it, file)))
        {
            let hidden = version.metric.meaning().by.keys().map(String::as_str);
            let known = BTreeSet::from_iter(hidden.chain(public.iter().copied()).chain([task.version]));
            if !known.contains(&**name) {
                let (task, known) = (version.file.name().whole(), list(known.into_iter().map(String::from)));
                return refuse(format!("{task:?} has no dimension {name:?}: it has {known}"));
            }
        }
        let labels = BTreeMap::from_iter(all.iter().filter_map(|it| it.labels.get(&**name)).flatten());
        if let Some(label) = label.filter(|label| !labels.contains_key(&label.to_ascii_lowercase())) {
            return refuse(format!(
                "{name:?} has no label {label:?}: it has {}",
                list(labels.into_values().cloned())
            ));
        }
    }
    Ok(())
}

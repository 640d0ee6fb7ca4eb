//! The names of slices and versions.
//!
//! An entry of a task file with `public_by` becomes one task for each combination of labels, called a slice. One with a
//! `version` above 1 becomes tasks apart from those of its other versions. Such a task is an ordinary one, whose name says
//! which it is: `daily::version=2,channel=beta,country=DE`. So its ID binds its own labels and no others, and both operators
//! can tell which tasks belong together.

use std::{collections::BTreeMap, fmt};

use crate::{ConfigError, meaning::check_texts};

/// What comes between the name that users see and the rest.
const SEPARATOR: &str = "::";
/// The key of the version, which is therefore no dimension's name.
const VERSION: &str = "version";
/// How a name writes the characters of a label that would end it. The escape character is first.
const ESCAPES: [(&str, &str); 4] = [("%", "%25"), (",", "%2C"), (":", "%3A"), ("=", "%3D")];
/// The most slices of one version. Their public file then has about a megabyte at most.
const MAX_SLICES: usize = 10_000;
/// The label that stands for all that are not listed.
const OTHER: &str = "other";

/// A task's name, taken apart.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SliceName {
    /// The name that users see.
    pub name: String,
    /// It counts from 1.
    pub version: u32,
    /// The slice's label in each dimension. A task that is not sliced has none.
    pub labels: BTreeMap<String, String>,
}

impl SliceName {
    /// Reads a task's name. Any that [`Display`](fmt::Display) would not write in just this way is a whole name, of version 1.
    pub fn of(task_name: &str) -> Self {
        let parsed = Self::parse(task_name).filter(|it| it.to_string() == task_name);
        parsed.map_or_else(
            || Self { name: task_name.into(), version: 1, labels: BTreeMap::new() },
            |SliceWord { name, version, labels }| Self { name, version: version.unwrap_or(1), labels },
        )
    }

    fn parse(text: &str) -> Option<SliceWord> {
        SliceWord::parse(text).filter(|word| word.version.is_none_or(|version| version > 1))
    }

    /// Whether a name or a word could have several parts. This is quick, for a search among many tasks.
    pub fn may_have_parts(text: &str) -> bool {
        text.contains(SEPARATOR)
    }

    /// Whether it has labels.
    pub fn is_slice(&self) -> bool {
        !self.labels.is_empty()
    }

    /// The name without the labels, which all slices of one version share.
    pub fn whole(&self) -> String {
        Self { name: self.name.clone(), version: self.version, labels: BTreeMap::new() }.to_string()
    }

    /// The labels alone, as in `channel=beta,country=DE`.
    pub fn key(&self) -> String {
        pairs(None, &self.labels)
    }

    /// The slice of this name and version that has this [key](Self::key).
    pub fn with_key(&self, key: &str) -> Option<Self> {
        let labels = SliceWord::parse(&[SEPARATOR, key].concat())?.labels;
        Some(Self { labels, ..self.clone() }).filter(|it| it.key() == key)
    }
}

impl fmt::Display for SliceName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_name(f, &self.name, Some(self.version).filter(|&version| version > 1), &self.labels)
    }
}

/// What a person types to mean some of a name's tasks: `daily::country=DE`, or `daily::version=1`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SliceWord {
    /// The name that users see.
    pub name: String,
    /// Only this version.
    pub version: Option<u32>,
    /// Only the slices with these labels.
    pub labels: BTreeMap<String, String>,
}

impl SliceWord {
    /// Reads a word. One that names no version and no label is a whole name.
    pub fn of(word: &str) -> Self {
        Self::parse(word).unwrap_or_else(|| Self {
            name: word.into(),
            version: None,
            labels: BTreeMap::new(),
        })
    }

    fn parse(text: &str) -> Option<Self> {
        let (name, rest) = text.rsplit_once(SEPARATOR)?;
        let mut labels = BTreeMap::new();
        for pair in rest.split(',') {
            let (key, label) = pair.split_once('=').filter(|&(key, _)| is_dimension(key))?;
            let label =
                ESCAPES.iter().rev().fold(label.to_owned(), |text, (raw, code)| text.replace(code, raw));
            labels.insert(key.to_owned(), label).is_none().then_some(())?;
        }
        let version = labels.remove(VERSION).map(|number| number.parse()).transpose().ok()?;
        Some(Self { name: name.into(), version, labels })
    }

    /// Whether a task has this word's version and labels, in either case. The caller compares the names.
    pub fn admits(&self, task: &SliceName) -> bool {
        let has = |(key, label): (&String, &String)| {
            task.labels.get(key).is_some_and(|its| its.eq_ignore_ascii_case(label))
        };
        self.version.is_none_or(|version| version == task.version) && self.labels.iter().all(has)
    }
}

impl fmt::Display for SliceWord {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_name(f, &self.name, self.version, &self.labels)
    }
}

fn write_name(
    f: &mut fmt::Formatter<'_>,
    name: &str,
    version: Option<u32>,
    labels: &BTreeMap<String, String>,
) -> fmt::Result {
    let rest = pairs(version, labels);
    write!(f, "{name}{}{rest}", if rest.is_empty() { "" } else { SEPARATOR })
}

fn pairs(version: Option<u32>, labels: &BTreeMap<String, String>) -> String {
    let escaped =
        |label: &String| ESCAPES.iter().fold(label.clone(), |text, (raw, code)| text.replace(raw, code));
    let labels = labels.iter().map(|(key, label)| format!("{key}={}", escaped(label)));
    Vec::from_iter(version.map(|number| format!("{VERSION}={number}")).into_iter().chain(labels)).join(",")
}

fn is_dimension(name: &str) -> bool {
    !name.is_empty() && name.chars().all(|c| c.is_alphanumeric() || matches!(c, '_' | '-'))
}

/// The dimensions that a task is sliced by, each with its labels. Both operators see a report's labels.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(transparent)]
pub struct PublicBy(pub BTreeMap<String, Vec<String>>);

impl PublicBy {
    /// How many slices the labels make.
    pub fn count(&self) -> usize {
        self.0.values().map(Vec::len).fold(1, usize::saturating_mul)
    }

    /// Refuses labels that could not be typed, shown or told apart, and too many of them.
    pub fn check(&self) -> Result<(), ConfigError> {
        let demand = |holds, cause: String| ConfigError::unless(holds, "public_by", cause);
        check_texts("public_by", self.0.keys())?;
        for (name, labels) in &self.0 {
            demand(is_dimension(name), format!("the name {name:?} may have only letters, digits, _ and -"))?;
            demand(
                name != VERSION,
                "\"version\" means the task's own: use a name such as app_version".into(),
            )?;
            demand(!labels.is_empty(), format!("{name} has no labels"))?;
            check_texts("public_by", labels)?;
        }
        let count = self.count();
        demand(count <= MAX_SLICES, format!("it makes {count} slices, and the limit is {MAX_SLICES}"))
    }

    /// The labels of every slice. The last dimension changes fastest.
    pub fn combinations(&self) -> Vec<BTreeMap<String, String>> {
        self.0.iter().fold(vec![BTreeMap::new()], |earlier, (name, labels)| {
            let longer = |start: &BTreeMap<_, _>, label: &String| {
                start.clone().into_iter().chain([(name.clone(), label.clone())]).collect()
            };
            earlier.iter().flat_map(|start| labels.iter().map(move |label| longer(start, label))).collect()
        })
    }

    /// The labels of the slice for a report that has the `given` ones, in either case. One that is not listed goes to `other`.
    /// If its dimension lacks that too, there is no slice.
    pub fn choose(&self, given: &[(&str, &str)]) -> Result<Option<BTreeMap<String, String>>, ConfigError> {
        let demand = |holds, cause: String| ConfigError::unless(holds, "public_by", cause);
        demand(given.is_empty() || !self.0.is_empty(), "the task has no slices".into())?;
        // A message quotes nothing that was given, which may be about a person.
        let is_whole =
            given.len() == self.0.len() && self.0.keys().all(|name| given.iter().any(|it| it.0 == name));
        let names = Vec::from_iter(self.0.keys().map(String::as_str)).join(", ");
        demand(
            is_whole,
            format!("the task is sliced, so give one label for each of {names}, and for nothing else"),
        )?;
        let listed = |&(name, label): &(&str, &str)| {
            let find = |wanted: &str| self.0[name].iter().find(|known| known.eq_ignore_ascii_case(wanted));
            Some((name.to_owned(), find(label.trim()).or_else(|| find(OTHER))?.clone()))
        };
        Ok(given.iter().map(listed).collect())
    }
}

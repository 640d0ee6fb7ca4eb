//! The rules for task names, which people type and compare by eye.
//!
//! A task keeps its name for good. A second task whose name looked the same would take part of the first
//! one's reports unnoticed.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Result, bail, ensure};
use dap::{SliceName, SliceWord, Task, TaskId};
use unicode_normalization::UnicodeNormalization;
use unicode_security::skeleton;

use super::task_file::stem_of_version;

/// How many other words a refusal suggests.
const MAX_SHOWN: usize = 10;

/// Whether `word` is this name, however a keyboard composed its accents.
pub fn is_same(name: &str, word: &str) -> bool {
    if name.is_ascii() && word.is_ascii() { name == word } else { name.nfc().eq(word.nfc()) }
}

/// The name in Unicode's composed form (NFC), as new tasks store it.
pub fn composed(name: &str) -> String {
    name.nfc().collect()
}

/// Whether a command's `word` is this name, alone or as `PARTNER/NAME`.
fn fits(word: &str, name: &str, partner: Option<&str>) -> bool {
    is_same(name, word)
        || word.split_once('/').is_some_and(|(owner, rest)| partner == Some(owner) && is_same(name, rest))
}

/// Whether `word` takes in the task with this name, as `daily` does all its versions and slices, and `daily::country=DE` some.
pub fn covers(word: &SliceWord, name: &str, partner: Option<&str>) -> bool {
    let parts = SliceName::of(name);
    fits(&word.name, &parts.name, partner) && word.admits(&parts)
}

/// Reads a word for [`covers`].
pub fn word(typed: &str) -> SliceWord {
    SliceWord::of(&composed(typed))
}

/// Refuses a `word` that has covered tasks with these names, if they are of several versions.
pub fn check_one_version<'a>(word: &str, names: impl Iterator<Item = &'a str>) -> Result<()> {
    let versions = BTreeSet::from_iter(names.map(|name| SliceName::of(name).version));
    let words = versions.iter().map(|&it| SliceWord { version: Some(it), ..self::word(word) }.to_string());
    ensure!(versions.len() < 2, "{word:?} has several versions: say one of {:?}", Vec::from_iter(words));
    Ok(())
}

/// Tests whether a command's `word` may mean the task with this ID, name and partner.
pub fn word_test(word: &str) -> impl Fn(TaskId, &str, Option<&str>) -> bool {
    let (wanted, wide) = (word.parse().ok(), self::word(word));
    move |id, name, partner| {
        wanted == Some(id)
            || fits(word, name, partner)
            || [word, name].into_iter().any(SliceName::may_have_parts) && covers(&wide, name, partner)
    }
}

/// The tasks that a command's `word` means: the one with that ID, or else all that it [`covers`]. It fails unless those are the
/// slices and versions of one task of one partner. `parts` gives a task's parameters and its partner's name.
pub fn select<'a, T>(
    word: &str,
    tasks: impl IntoIterator<Item = T>,
    parts: impl Fn(&T) -> (&'a Task, Option<&'a str>),
) -> Result<Vec<T>> {
    let (id, is_meant) = (word.parse().ok(), word_test(word));
    let mut owners = BTreeMap::<_, Vec<_>>::new();
    for item in tasks {
        let (task, partner) = parts(&item);
        if id == Some(task.id) {
            return Ok(vec![item]);
        } else if is_meant(task.id, &task.name, partner) {
            // Without an agreement, only the URLs tell one other operator from the next.
            let operators = [&task.leader_url, &task.helper_url].map(|url| task.cluster_of(url));
            owners.entry((partner, SliceName::of(&task.name).name, operators)).or_default().push(item);
        }
    }
    // A version has slices or it has none. Other tasks are only named like its slices.
    let shapes = owners.values().flatten().map(|item| SliceName::of(&parts(item).0.name));
    let shapes = BTreeSet::from_iter(shapes.map(|name| (name.version, name.is_slice())));
    let is_mixed = shapes.iter().any(|&(version, is_slice)| shapes.contains(&(version, !is_slice)));
    if owners.len() < 2 && !is_mixed {
        return Ok(owners.into_values().flatten().collect());
    }
    let mut words = Vec::new();
    for ((partner, ..), items) in &owners {
        let is_alone = owners.len() > 1 && owners.keys().filter(|(other, ..)| other == partner).count() == 1;
        match partner.filter(|partner| is_alone && !word.starts_with(&format!("{partner}/"))) {
            Some(partner) => words.push(format!("{partner}/{word}")),
            None => words.extend(items.iter().map(|item| parts(item).0.id.to_string())),
        }
    }
    let count = words.len();
    words.truncate(MAX_SHOWN);
    bail!("{word:?} could be any of {count} tasks: say one of {words:?}")
}

/// The only one of the `tasks` that a `word` has [selected](select), for a command that takes no more.
pub fn single<'a, T>(word: &str, mut tasks: Vec<T>, name: impl Fn(&T) -> &'a str) -> Result<Option<T>> {
    check_one_version(word, tasks.iter().map(&name))?;
    let names = Vec::from_iter(tasks.iter().take(MAX_SHOWN).map(&name));
    ensure!(tasks.len() < 2, "{word:?} has {} slices, and this takes one: say one of {names:?}", tasks.len());
    Ok(tasks.pop())
}

/// The refusal of a `word` that means none of the tasks with these names.
pub fn unknown<'a>(word: &str, names: impl Iterator<Item = &'a str>) -> String {
    format!("no task has the name or ID {word:?}; the tasks are {:?}", Vec::from_iter(names.take(MAX_SHOWN)))
}

/// A set of names, by how they look.
#[derive(Default)]
pub(super) struct Names<'a>(HashMap<(usize, String), &'a str>);

impl<'a> Names<'a> {
    /// Refuses a name that differs from one of the set only in case, spaces, invisible characters, or letters that Unicode
    /// lists as confusable (UTS 39).
    pub(super) fn add(&mut self, name: &'a str) -> Result<()> {
        let alike = looks(name).into_iter().enumerate().map(|look| *self.0.entry(look).or_insert(name));
        match alike.filter(|other| *other != name).last() {
            Some(other) => bail!("name: it looks like that of the task {other:?}, so choose another"),
            None => Ok(()),
        }
    }
}

/// A name as it is searched.
pub(crate) fn folded(name: &str) -> String {
    if name.is_ascii() { name.to_ascii_lowercase() } else { composed(name).to_lowercase() }
}

/// Tests whether a task's name, with its partner's, could be in the way of `name`: by its files or, without an agreement, by
/// how it looks.
pub(crate) fn clash_test(name: &str) -> impl Fn(&str, Option<&str>) -> bool + use<> {
    let (stem, own) = (stem_of_version(&SliceName::of(name)), looks(name));
    move |other, partner| {
        stem_of_version(&SliceName::of(other)).eq_ignore_ascii_case(&stem)
            || partner.is_none() && looks(other).iter().zip(&own).any(|(theirs, ours)| theirs == ours)
    }
}

fn looks(name: &str) -> [String; 2] {
    let plain: String = name.nfkc().filter(|c| !c.is_whitespace()).collect();
    [skeleton(&plain).collect(), skeleton(&plain.to_lowercase()).collect()]
}

/// Refuses a name that only looks like that of one of the `tasks`.
pub fn check_distinct<'a>(name: &str, tasks: impl IntoIterator<Item = &'a Task>) -> Result<()> {
    let mut names = Names::default();
    tasks.into_iter().filter(|task| task.name != name).for_each(|task| _ = names.add(&task.name));
    names.add(name)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::setup::TaskSpec;

    /// A task, its partner, and the place of its entry among all of the partners' entries.
    type Held = (Task, Option<&'static str>, usize);

    fn task(number: u8, name: &str, leader: &str) -> Task {
        let file = "[[task]]\nname = 't'\ndap = 18\nrate = true\ntime_precision = '1h'\nmin_batch_size = 9";
        let task = TaskSpec::parse(file, "").unwrap()[0].unplaced_task();
        Task { id: TaskId([number; 32]), name: name.into(), leader_url: format!("https://{leader}/"), ..task }
    }

    fn selected<'a>(word: &str, held: &'a [Held]) -> Result<Vec<&'a Held>> {
        select(word, held, |(task, partner, _)| (task, *partner))
    }

    #[test]
    fn a_task_that_is_only_named_like_a_slice_does_not_go_with_its_namesake() {
        let held = [(task(1, "load", "l"), Some("a"), 0), (task(2, "load::os=linux", "l"), Some("a"), 1)];
        assert!(selected("load", &held).unwrap_err().to_string().contains(&held[0].0.id.to_string()));
        assert_eq!(selected("load::os=linux", &held).unwrap(), [&held[1]]);
    }

    proptest! {
        #[test]
        fn a_word_selects_all_that_it_covers_of_one_partners_task_or_is_refused(
            // For each owner and name, whether each of two versions is absent, plain or sliced.
            shapes in proptest::collection::vec([0..3, 0..3], 8),
            prefix in proptest::sample::select(vec!["", "a/", "b/"]),
            name in proptest::sample::select(vec!["daily", "a/daily"]),
            suffix in proptest::sample::select(vec!["", "::version=1", "::version=2", "::country=DE"]),
        ) {
            let owners = [(Some("a"), "a"), (Some("b"), "a"), (None, "c"), (None, "d")];
            let entries = owners.into_iter().flat_map(|owner| ["daily", "a/daily"].map(|name| (owner, name)));
            let (word, mut held, mut covered) = (format!("{prefix}{name}{suffix}"), Vec::new(), Vec::new());
            for (entry, (((partner, leader), own), versions)) in entries.zip(shapes).enumerate() {
                let titles = [own.to_owned(), partner.map(|it| format!("{it}/{own}")).unwrap_or_default()];
                for (version, shape) in (1..).zip(versions) {
                    for label in [&[][..], &[None], &[Some("DE"), Some("US")]][shape as usize] {
                        let labels = label.map(|it| ("country".into(), it.into())).into_iter().collect();
                        let whole = SliceName { name: own.into(), version, labels }.to_string();
                        held.push((task(held.len() as u8, &whole, leader), partner, entry));
                        let parts = ["".into(), format!("::version={version}"), format!("::country={}", label.unwrap_or(""))];
                        if titles.contains(&format!("{prefix}{name}")) && parts.contains(&suffix.into()) {
                            covered.extend(held.last().cloned());
                        }
                    }
                }
            }
            let is_clear = covered.iter().all(|(.., entry)| *entry == covered[0].2);
            prop_assert_eq!(selected(&word, &held).ok(), is_clear.then(|| Vec::from_iter(&covered)));
            for one in &held {
                prop_assert_eq!(selected(&one.0.id.to_string(), &held).unwrap(), [one]);
            }
        }
    }
}

//! The rules for task names, which people type and compare by eye.
//!
//! A task keeps its name for good. A second task whose name looked the same would take part of the first
//! one's reports unnoticed.

use std::{
    cell::LazyCell,
    collections::{BTreeSet, HashMap},
};

use anyhow::{Result, bail, ensure};
use dap::{SliceName, SliceWord, Task};
use unicode_normalization::UnicodeNormalization;
use unicode_security::skeleton;

use super::task_file::stem_of_version;

/// How many of the tasks that a word fits are named.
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
pub fn fits(word: &str, name: &str, partner: Option<&str>) -> bool {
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

/// Finds the task that a command's `word` means: an ID, a name, or `PARTNER/NAME`. `parts` gives a task's parameters and its
/// partner's name. If none has that name, it may be one that the word [`covers`]. It fails if several fit.
pub fn find<'a, T>(
    word: &str,
    tasks: impl IntoIterator<Item = T>,
    parts: impl Fn(&T) -> (&'a Task, Option<&'a str>),
) -> Result<Option<T>> {
    let id = word.parse().ok();
    let (mut fitting, mut covered, wide) = (Vec::new(), Vec::new(), LazyCell::new(|| self::word(word)));
    for item in tasks {
        let (task, partner) = parts(&item);
        if id == Some(task.id) {
            return Ok(Some(item));
        }
        if fits(word, &task.name, partner) {
            fitting.push(item);
        } else if [word, &task.name].into_iter().any(SliceName::may_have_parts)
            && covers(&wide, &task.name, partner)
        {
            covered.push(item);
        }
    }
    if fitting.is_empty() {
        fitting = covered;
    }
    if fitting.len() > 1 {
        let words = fitting.iter().take(MAX_SHOWN).map(|item| match parts(item) {
            (task, Some(partner)) if format!("{partner}/{}", task.name) != word => {
                format!("{partner}/{}", task.name)
            }
            (task, None) if task.name != word => task.name.clone(),
            (task, _) => task.id.to_string(),
        });
        bail!("{word:?} could be any of {} tasks: say one of {:?}", fitting.len(), Vec::from_iter(words));
    }
    Ok(fitting.pop())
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

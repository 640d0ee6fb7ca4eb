//! The rules for task names, which people type and compare by eye.
//!
//! A task keeps its name for good. A second task whose name looked the same would take part of the first
//! one's reports unnoticed.

use anyhow::{Result, bail, ensure};
use dap::Task;
use unicode_normalization::UnicodeNormalization;
use unicode_security::skeleton;

/// Whether `word` is this name, however a keyboard composed its accents.
pub fn is_same(name: &str, word: &str) -> bool {
    name.nfc().eq(word.nfc())
}

/// The name in Unicode's composed form (NFC), as new tasks store it.
pub fn composed(name: &str) -> String {
    name.nfc().collect()
}

/// Refuses control characters, including those that change the direction of text.
pub(super) fn check(name: &str) -> Result<()> {
    let reorders = |c| matches!(c, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    ensure!(
        !name.contains(|c: char| c.is_control() || reorders(c)),
        "name: it must have no control characters"
    );
    Ok(())
}

/// Refuses a name that differs from another task's only in case, spaces, invisible characters, or letters that
/// Unicode lists as confusable (UTS 39).
pub fn check_distinct<'a>(name: &str, tasks: impl IntoIterator<Item = &'a Task>) -> Result<()> {
    let looks = |name: &str| {
        let plain: String = name.nfkc().filter(|c| !c.is_whitespace()).collect();
        [skeleton(&plain).collect::<String>(), skeleton(&plain.to_lowercase()).collect()]
    };
    let own = looks(name);
    for Task { name: other, .. } in tasks {
        if other != name && looks(other).iter().zip(&own).any(|(theirs, ours)| theirs == ours) {
            bail!("name: it looks like that of the task {other:?}, so choose another");
        }
    }
    Ok(())
}

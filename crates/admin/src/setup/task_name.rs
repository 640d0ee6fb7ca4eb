//! Task names, which people type and compare by eye. A task never changes and keeps its name for good, so a
//! second one that looks like it would split its reports unnoticed.

use anyhow::{Result, bail, ensure};
use dap::Task;
use unicode_normalization::UnicodeNormalization;
use unicode_security::skeleton;

/// Whether `word` is this name, however a keyboard composed its accents.
pub fn is_same(name: &str, word: &str) -> bool {
    name.nfc().eq(word.nfc())
}

pub(super) fn composed(name: &str) -> String {
    name.nfc().collect()
}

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

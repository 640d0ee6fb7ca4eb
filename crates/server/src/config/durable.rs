//! Refuses to keep reports or keys in memory, where a reboot would lose what the node has acknowledged.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};

use super::Config;
use admin::files::{self, Access};

/// The file systems that live in memory, by the numbers that `statfs(2)` gives them.
const IN_MEMORY: [(u32, &str); 2] = [(0x0102_1994, "tmpfs"), (0x8584_58f6, "ramfs")];

/// The file whose presence says that the data of the node configured in `config_path` may be lost.
///
/// It is not a key of `node.toml` because 0.1.0 refuses keys that it does not know, and an upgraded node must be able
/// to go back.
pub(super) fn disposable_marker(config_path: &Path) -> PathBuf {
    config_path.with_file_name("disposable")
}

/// Lets the node that is configured in `config_path` keep its data and keys in memory.
pub fn declare_disposable(config_path: &Path) -> Result<()> {
    let marker = disposable_marker(config_path);
    if marker.exists() {
        return Ok(());
    }
    files::write(&marker, "This node's data and keys may be kept in memory, and lost.\n", Access::Public)
}

impl Config {
    /// Fails if the data or the keys would not survive a reboot, unless they are disposable.
    pub(crate) fn check_durable(&self) -> Result<()> {
        if self.is_disposable {
            return Ok(());
        }
        for (key, dir) in [("data_dir", &self.data_dir), ("keys_dir", &self.keys_dir)] {
            if let Some(kind) = in_memory_kind(dir)? {
                bail!(
                    "{key}: {} is on {kind}, so a reboot would lose every report that this node has acknowledged. \
                     Put it on a disk. If the data is disposable, give `init` or `join` the option --disposable, \
                     or create a file named `disposable` beside node.toml",
                    dir.display()
                );
            }
        }
        Ok(())
    }
}

/// The name of the file system that holds `dir`, or would once it is created, if that one lives in memory.
fn in_memory_kind(dir: &Path) -> Result<Option<&'static str>> {
    let existing = dir.ancestors().find(|path| path.exists()).unwrap_or(dir);
    let found =
        rustix::fs::statfs(existing).with_context(|| format!("cannot read {}", existing.display()))?;
    Ok(IN_MEMORY.iter().find(|(number, _)| *number == found.f_type as u32).map(|(_, name)| *name))
}

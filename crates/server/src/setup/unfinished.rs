//! Undoing an `init` or a `join` that failed or was killed, so that it can be run again.
//!
//! A node is whole once its `node.toml` exists, which is written last. Until then, each resource that the set-up writes to
//! holds a marker: a symbolic link to that `node.toml`. A link is made in one step and never replaces another, so only
//! one set-up at a time gets a resource. A link that leads nowhere shows that what lies beside it is from a node that never
//! ran, and only then is anything deleted.

use std::{
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use admin::files::{self, NewDirs};
use anyhow::{Context, Result, ensure};

use crate::config::KeyFile;

/// A set of files that a new node needs for itself.
#[derive(Clone, Copy)]
pub(super) enum Resource {
    /// Everything in the data directory.
    Data,
    /// The key files in a folder that the operator named.
    Keys,
    /// The admin profile in the operator's folder.
    Profile,
}

impl Resource {
    fn marker(self) -> &'static str {
        match self {
            Self::Data => "unfinished-data",
            Self::Keys => "unfinished-keys",
            Self::Profile => "unfinished-profile",
        }
    }

    /// What `folder` holds of this kind.
    fn contents(self, folder: &Path) -> Vec<PathBuf> {
        let mut paths = match self {
            Self::Data => {
                let entries = folder.read_dir().into_iter().flatten().flatten();
                let is_data = |entry: &fs::DirEntry| {
                    !["lost+found", self.marker()].map(Into::into).contains(&entry.file_name())
                };
                entries.filter(is_data).map(|entry| entry.path()).collect()
            }
            Self::Keys => KeyFile::ALL.map(|file| file.within(folder)).to_vec(),
            Self::Profile => vec![folder.join("admin.toml")],
        };
        paths.retain(|path| path.symlink_metadata().is_ok());
        paths
    }

    fn refusal(self, folder: &Path, found: &Path) -> String {
        let [folder, found] = [folder, found].map(Path::display);
        match self {
            Self::Data => format!(
                "{folder} is not empty, and a new node cannot read another's data: put back the keys that belong to it, or empty it if they are lost"
            ),
            Self::Keys => format!("{found} exists already: give each node a keys folder of its own"),
            Self::Profile => format!("{found} exists, so a cluster was already founded here"),
        }
    }
}

/// One set-up's hold on a resource. Dropping it empties the resource again, unless the node is whole by then.
pub(super) struct Unfinished {
    resource: Resource,
    folder: PathBuf,
    config: PathBuf,
    _new: NewDirs,
}

impl Unfinished {
    /// Takes a resource that is empty, or that a killed set-up of the same node left. `config` is the node's absolute
    /// `node.toml`, and the caller holds a lock that keeps out other set-ups of that node.
    pub(super) fn begin(resource: Resource, folder: &Path, config: &Path) -> Result<Self> {
        let marker = folder.join(resource.marker());
        if let Ok(owner) = fs::read_link(&marker) {
            ensure!(
                owner == config || owner.exists(),
                "{} belongs to the unfinished set-up of {}: run that again, or delete {} and what it made",
                folder.display(),
                owner.display(),
                marker.display()
            );
            drop(Self {
                resource,
                folder: folder.into(),
                config: owner,
                _new: NewDirs::on_the_way_to(folder),
            });
        }
        if let Some(found) = resource.contents(folder).first() {
            anyhow::bail!(resource.refusal(folder, found));
        }
        let new = NewDirs::on_the_way_to(folder);
        files::create_private_dir(folder)?;
        symlink(config, &marker).with_context(|| format!("cannot create {}", marker.display()))?;
        Ok(Self { resource, folder: folder.into(), config: config.into(), _new: new })
    }
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        let remove = |path: &PathBuf| fs::remove_file(path).or_else(|_| fs::remove_dir_all(path)).is_ok();
        // Any doubt about the configuration counts as a whole node.
        let is_whole = self.config.try_exists().unwrap_or(true);
        if is_whole || self.resource.contents(&self.folder).iter().all(remove) {
            _ = fs::remove_file(self.folder.join(self.resource.marker()));
        }
    }
}

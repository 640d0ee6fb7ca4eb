//! The file in which `upload` keeps the operators' keys between runs.
//!
//! It is only a cache: a file that is missing or damaged costs a fetch, and one that cannot be written a warning.

use std::path::PathBuf;

use admin::files::{self, Access};
use anyhow::{Context, Result};
use client::{Client, SavedKeys};
use dap::Task;

use super::Args;

/// One task's saved keys.
pub struct KeyCache {
    /// `None` if this user has no folder for caches.
    path: Option<PathBuf>,
    found: Option<SavedKeys>,
}

impl KeyCache {
    /// Reads the file for this task and these authorities. A key that one authority vouched for must not be used by
    /// a run that trusts another, so both are in the file's name.
    pub fn open(args: &Args, task: &Task) -> Result<Self> {
        let folder = match (&args.key_cache, args.source.local_dir()?) {
            (Some(folder), _) => Some(folder.clone()),
            (None, Some(dir)) => Some(dir.join("client-keys")),
            (None, None) => dirs::cache_dir().map(|caches| caches.join("splitsum")),
        };
        let [leader_ca, helper_ca] = [args.source.ca.as_deref(), args.helper_ca.as_deref()]
            .map(|ca| ca.map(files::read_text).transpose());
        let hash = aggregator::token_hash(&serde_json::to_vec(&(task, leader_ca?, helper_ca?))?).0;
        let name: String = hash[..16].iter().map(|byte| format!("{byte:02x}")).collect();
        let path = folder.map(|folder| folder.join(format!("keys-{name}.json")));
        Ok(Self { found: path.as_deref().and_then(|path| files::read_json(path).ok()), path })
    }

    /// Gives `client` the keys that were saved.
    pub fn restore(&self, client: Client) -> Client {
        self.found.clone().into_iter().fold(client, Client::with_saved_keys)
    }

    /// Saves the client's keys, if they have changed.
    pub async fn save(&self, client: &Client) {
        let keys = client.saved_keys().await;
        if self.found.as_ref() == Some(&keys) {
            return;
        }
        let path = self.path.as_deref().context("there is no home folder: give --key-cache");
        if let Err(error) = path.and_then(|path| files::write_json(path, &keys, Access::Private)) {
            eprintln!(
                "warning: the operators' keys were not saved, so the next upload needs both: {error:#}"
            );
        }
    }
}

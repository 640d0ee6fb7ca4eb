//! The record of when this node ended without writing its counts of refused uploads, so that the ledger can say
//! that it is incomplete.
//!
//! Like a file system's dirty bit, a mark is set at each start and cleared at a clean stop.

use std::path::{Path, PathBuf};

use admin::files::{self, Access};
use dap::Time;
use serde::{Deserialize, Serialize};

/// The contents of the file.
#[derive(Default, Serialize, Deserialize)]
struct Record {
    is_running: bool,
    /// When the node last started after a crash.
    restarted_at: Option<Time>,
}

fn path(data_dir: &Path) -> PathBuf {
    data_dir.join("crashes.json")
}

/// Sets the mark, and returns when the node last started after a crash. Call it once the directory is locked.
pub(crate) fn note_start(data_dir: &Path, now: Time) -> Option<Time> {
    let path = path(data_dir);
    let record = if path.exists() { files::read_json(&path).ok() } else { Some(Record::default()) };
    let restarted_at = match record {
        Some(Record { is_running: false, restarted_at }) => restarted_at,
        _ => Some(now),
    };
    write(data_dir, &Record { is_running: true, restarted_at });
    restarted_at
}

/// Clears the mark, and keeps what [`note_start`] returned.
pub(crate) fn note_clean_stop(data_dir: &Path, restarted_at: Option<Time>) {
    write(data_dir, &Record { is_running: false, restarted_at });
}

/// A full disk must not keep the node from starting or stopping.
fn write(data_dir: &Path, record: &Record) {
    if let Err(error) = files::write_json(&path(data_dir), record, Access::Private) {
        tracing::warn!("cannot record whether this node has stopped cleanly: {error:#}");
    }
}

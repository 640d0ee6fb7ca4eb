//! The names that releases up to 0.7.0 gave the files of unfinished uploads. Those serve as tickets, but only their names
//! say which task they are for.
//!
//! A name is `uploads/SHELF/REST.RANDOM.jsonl`, where the shelf and the rest are a hash of the task and the [`Supply`]. In
//! 0.7.0 that of an upload from a file also has a hash of the task alone, before `.jsonl`.

use std::path::Path;

use dap::Task;

use super::input::{Input, Supply};

/// The length of a shelf's name.
const SHELF_CHARS: usize = 2;

/// Whether a file has a name of that form.
pub(super) fn is_name(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let hex_len = |part: &str| part.bytes().all(|byte| byte.is_ascii_hexdigit()).then_some(part.len());
    let parts: Option<Vec<_>> =
        name.strip_suffix(".jsonl").and_then(|it| it.split('.').map(hex_len).collect());
    matches!(parts.as_deref(), Some([30, 16] | [30, 16, 16]))
}

/// Whether the name shows an upload to `task`: from a file, from a pipe, or with the arguments in `input`.
pub(super) fn is_for(path: &Path, task: &Task, input: &Input) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let is_from = |supply: &Supply| {
        let hash = blake3::hash(&serde_json::to_vec(&(task.id, supply)).expect("it is plain data"));
        name.starts_with(&hash.to_hex()[SHELF_CHARS..32])
    };
    name.contains(&blake3::hash(&task.id.0).to_hex()[..16])
        || is_from(&Supply::Stream)
        || is_from(&input.supply)
}

//! Writes the tasks' ends into their public files, so that `results` and `collect` await no batch after those.

use std::{collections::BTreeMap, path::Path};

use anyhow::Result;
use dap::SliceName;

use super::{read_public_file, task_file::stem_of_version};
use crate::{
    api::PartnerTask,
    files::{self, Access},
};

/// Brings up to date each file in `out` that is of one of the `held` tasks, also if the task file no longer lists that.
pub(super) fn publish<'a>(out: &Path, held: impl Iterator<Item = &'a PartnerTask>) -> Result<()> {
    let mut ends = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (task, end) in held.filter_map(|task| Some((task, task.ends_at?))) {
        let name = SliceName::of(&task.name);
        ends.entry(stem_of_version(&name)).or_default().insert(name, (task.id, end));
    }
    for (stem, ends) in ends {
        let path = out.join(format!("{stem}.task.json"));
        let Some(members) = read_public_file(&path).ok().and_then(|file| file.members_for_ends(&ends)) else {
            continue;
        };
        let mut json: serde_json::Map<_, _> = files::read_json(&path)?;
        json.extend(members);
        let text = serde_json::to_string_pretty(&json)? + "\n";
        files::write(&path, text, Access::Public)?;
    }
    Ok(())
}

//! The slices of a task file, as `task apply` judges and publishes them together.
//!
//! Each slice is launched as a task of its own. What needs all slices of one version is here: that they have one layout, that
//! they are within the limits together, and their one public file.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::{Result, bail, ensure};
use client::{PublicFile, Slice, SliceList};
use dap::{HpkeConfig, Role, SliceName, Task, TaskId, Time};
use state::control::Slices;

use super::{
    TaskSpec,
    offer::{Public, task_file_in},
};
use crate::{
    api::PartnerTask,
    files::{self, Access},
};

/// How a refusal ends when a layout has changed.
pub(super) const NEW_VERSION: &str =
    "a task never changes: keep the entry as it was, and add one with a higher `version`";

/// Reads a task's public file, with or without slices.
pub fn read_public_file(path: &Path) -> Result<PublicFile> {
    let json: serde_json::Value = files::read_json(path)?;
    if json.get("slices").is_none() {
        // Its message names the member that is wrong.
        files::read_json::<Task>(path)?;
    }
    PublicFile::from_json(json.to_string().as_bytes())
        .map_err(|error| anyhow::anyhow!("{}: {error}", path.display()))
}

/// One version of a sliced task.
pub(super) struct Sliced<'a> {
    /// Those that the task file lists.
    listed: Vec<&'a TaskSpec>,
    /// The parameters that they share, under the name that users see.
    parameters: Task,
    /// The ID of each slice that the cluster holds, listed or not, and when that was added.
    held: BTreeMap<SliceName, (TaskId, Option<Time>)>,
    pub file: PathBuf,
    /// What that file held before this run, if it is a public file.
    earlier: Option<PublicFile>,
    had_collect_early: bool,
}

impl<'a> Sliced<'a> {
    /// Those among `specs`, by name and version. `task` gives a spec's parameters.
    pub(super) fn all(
        specs: &'a [TaskSpec],
        out: &Path,
        task: impl Fn(&TaskSpec) -> Task,
    ) -> BTreeMap<String, Self> {
        let mut all = BTreeMap::new();
        for (spec, name) in specs.iter().filter_map(|spec| Some((spec, spec.slice()?))) {
            let new = || {
                let file = task_file_in(out, spec);
                let members: serde_json::Value = files::read_json(&file).unwrap_or_default();
                Self {
                    listed: Vec::new(),
                    parameters: Task { name: name.name.clone(), ..task(spec) },
                    held: BTreeMap::new(),
                    earlier: read_public_file(&file).ok(),
                    had_collect_early: members["collect_early"] == true,
                    file,
                }
            };
            all.entry(name.whole()).or_insert_with(new).listed.push(spec);
        }
        all
    }

    /// Notes the tasks that are slices of any of `all`, or that have the name and version of one and no slices.
    pub(super) fn note_held<'t>(
        all: &mut BTreeMap<String, Self>,
        tasks: impl Iterator<Item = &'t PartnerTask>,
    ) {
        for task in tasks {
            Self::note(all, &task.name, task.id, task.added_at);
        }
    }

    pub(super) fn note(all: &mut BTreeMap<String, Self>, name: &str, id: TaskId, added_at: Option<Time>) {
        let name = SliceName::of(name);
        if let Some(sliced) = all.get_mut(&name.whole()) {
            sliced.held.insert(name, (id, added_at));
        }
    }

    fn is_held(&self, spec: &TaskSpec) -> bool {
        spec.slice().is_some_and(|name| self.held.contains_key(name))
    }

    /// How many slices the cluster will hold, with those that the file has dropped.
    pub(super) fn count(&self) -> u64 {
        (self.held.len() + self.listed.iter().filter(|spec| !self.is_held(spec)).count()) as u64
    }

    /// Refuses slices that do not go with those that the cluster holds.
    pub(super) fn check(&self) -> Result<()> {
        let Some((held, &(id, _))) = self.held.first_key_value() else { return Ok(()) };
        let spec = self.listed[0];
        ensure!(
            held.labels.keys().eq(spec.public_by.0.keys()),
            "public_by: this version has other dimensions, and {NEW_VERSION}"
        );
        let task = Task { id, name: held.to_string(), ..self.parameters.clone() };
        ensure!(
            id.is_salted() && task.check_id().is_ok(),
            "this version has other parameters, and {NEW_VERSION}"
        );
        if self.count() > self.held.len() as u64
            && let Err(cause) = Slices::of(self.count(), &task, spec.max_report_age_secs(None)).check_sums()
        {
            bail!("{cause}. Slices that the file has dropped count until they are deleted");
        }
        Ok(())
    }

    /// Whether the public file is another task's. `id_of` gives the ID that a listed slice has or will have.
    pub(super) fn is_file_taken(&self, id_of: impl Fn(&str) -> Option<TaskId>) -> bool {
        let is_own = |slice: Slice<'_>| {
            let held = self.held.get(slice.name()).map(|&(id, _)| id);
            held.or_else(|| id_of(&slice.name().to_string())).is_some_and(|id| slice.may_have(id))
        };
        self.earlier.as_ref().is_some_and(|file| !file.slices().any(is_own))
    }

    /// Whether the public file says that the slice `id` has had `collect_early`.
    pub(super) fn was_collected_early(&self, id: TaskId) -> bool {
        self.had_collect_early && self.earlier.as_ref().is_some_and(|file| file.slice_with_id(id).is_some())
    }

    /// Writes the public file, unless a client could then choose a slice that the cluster lacks.
    pub(super) fn publish(&self, collector: &HpkeConfig) -> Result<()> {
        if !self.listed.iter().all(|spec| self.is_held(spec)) {
            return Ok(());
        }
        // As for any task, the earliest time that is known loses nothing.
        let mut slices = self.held.clone();
        slices.values_mut().for_each(|(_, at)| *at = at.map(|at| at.min(client::now())));
        for slice in self.earlier.iter().flat_map(PublicFile::slices) {
            if let Some((_, at)) = slices.get_mut(slice.name()).filter(|(id, _)| slice.may_have(*id)) {
                *at = at.iter().copied().chain(slice.traits().added_at).min();
            }
        }
        let (spec, added_at) = (self.listed[0], slices.values().filter_map(|&(_, at)| at).min());
        let public =
            Public::new(spec, &self.parameters, collector, Role::Leader, added_at, self.had_collect_early);
        let list = SliceList::new((&self.parameters, spec.version, &spec.public_by), added_at, &slices);
        let list = self.earlier.iter().fold(list, |list, earlier| list.after(earlier, client::now()));
        let file = public.with_slices(list, spec.max_report_age_secs(None))?;
        let text = serde_json::to_string_pretty(&file)? + "\n";
        files::write_one_of_many(&self.file, text.as_bytes(), Access::Public)
    }
}

//! A task's public file, which stands for many tasks if it has slices.
//!
//! A sliced file has the parameters once, and a salt in place of each slice's ID. An ID takes a millisecond to derive, so only
//! those of the slices in use are.

use std::{collections::BTreeMap, ops::Range};

use dap::{Opaque, PublicBy, SliceName, Task, TaskId, Time};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::{Error, LeaderTraits, from_task_file};

const CHANGED: &str = "the file's checksum does not fit its parameters and slices, so it has been changed: ask for the \
                       task's original file";

/// The members that only a sliced file has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SliceList {
    version: u32,
    /// The labels that clients choose from.
    public_by: PublicBy,
    /// Each slice's salt, by its labels. Slices that the task file has dropped are here for the collector.
    slices: BTreeMap<String, Opaque>,
    /// The `added_at` of each slice that was added in a later bucket than the first.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    added_later: BTreeMap<String, Time>,
    /// The end of each slice that has one, unless that is the file's `ends_at`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    ending_earlier: BTreeMap<String, Time>,
    /// When each slice that has been deleted was added, and when it had ended. Its saved batches outlive it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    deleted: BTreeMap<String, (Time, Time)>,
    /// It guards against accidents. Other parameters would give IDs that no operator has, and every report would be refused.
    checksum: u32,
}

impl SliceList {
    /// The list for a file with the parameters of `task`, which has the name that users see, and which says `added_at`. Each slice
    /// comes with its salted ID, and the time at which it was added.
    pub fn new(
        (task, version, public_by): (&Task, u32, &PublicBy),
        added_at: Option<Time>,
        slices: &BTreeMap<SliceName, (TaskId, Option<Time>)>,
    ) -> Self {
        let mut list = Self { version, public_by: public_by.clone(), ..Self::default() };
        let is_later = |&at: &Time| added_at.is_some_and(|first| task.bucket_of(first) < task.bucket_of(at));
        for (name, (id, added_at)) in slices {
            list.slices.extend(id.salt().map(|salt| (name.key(), Opaque(salt.into()))));
            list.added_later.extend(added_at.filter(is_later).map(|at| (name.key(), at)));
        }
        Self { checksum: list.checksum_with(task), ..list }
    }

    /// Remembers the slices that the `earlier` copy of its file has had, and that are gone by `now`.
    pub fn after(mut self, earlier: &PublicFile, now: Time) -> Self {
        self.deleted = earlier.list.as_ref().map(|list| list.deleted.clone()).unwrap_or_default();
        for slice in earlier.slices().filter(|it| !self.slices.contains_key(&it.name.key())) {
            let LeaderTraits { added_at, ends_at, .. } = slice.traits();
            let (start, end) = (added_at.unwrap_or_default(), ends_at.unwrap_or(now).min(now));
            let life = self.deleted.entry(slice.name.key()).or_insert((start, end));
            *life = (life.0.min(start), life.1.max(end));
        }
        self
    }

    fn checksum_with(&self, task: &Task) -> u32 {
        let own =
            serde_json::to_vec(&(self.version, &self.public_by, &self.slices)).expect("it is plain data");
        crc32fast::hash(&[task.hashed_parameters(), own].concat())
    }
}

/// A task's public file, with or without slices. One without is like one with a single slice, which has no labels.
#[derive(Clone, Debug)]
pub struct PublicFile {
    /// With slices, it has the name that users see, and no ID.
    task: Task,
    /// The file's members, but for those of the `list`.
    members: Map<String, Value>,
    traits: LeaderTraits,
    list: Option<SliceList>,
}

/// One of the tasks that a [`PublicFile`] stands for.
#[derive(Clone, Debug)]
pub struct Slice<'a> {
    file: &'a PublicFile,
    name: SliceName,
    salt: Option<[u8; TaskId::SALT_BYTES]>,
}

impl PublicFile {
    /// Reads and checks a file. This derives no ID.
    pub fn from_json(json: &[u8]) -> Result<Self, Error> {
        let mut members: Map<String, Value> = from_task_file(json)?;
        let traits = from_task_file(json)?;
        if members.remove("slices").is_none() {
            return Ok(Self { task: from_task_file(json)?, members, traits, list: None });
        }
        let list: SliceList = from_task_file(json)?;
        members.retain(|key, _| {
            !matches!(
                &**key,
                "version" | "public_by" | "added_later" | "ending_earlier" | "deleted" | "checksum"
            )
        });
        members.insert("id".into(), TaskId([0; 32]).to_string().into());
        let task: Task = from_task_file(Value::from(members.clone()).to_string().as_bytes())?;
        task.check().map_err(Error::input)?;
        list.public_by.check().map_err(Error::input)?;
        if list.checksum != list.checksum_with(&task) {
            return Err(Error::input(CHANGED));
        }
        Ok(Self { task, members, traits, list: Some(list) })
    }

    /// Whether it has `public_by`.
    pub fn is_sliced(&self) -> bool {
        self.list.is_some()
    }

    /// The parameters that its slices share. If it is sliced, the ID and the name are no task's.
    pub fn parameters(&self) -> &Task {
        &self.task
    }

    /// Its name and version, with no labels.
    pub fn name(&self) -> SliceName {
        match &self.list {
            Some(list) => {
                SliceName { name: self.task.name.clone(), version: list.version, labels: BTreeMap::new() }
            }
            None => SliceName::of(&self.task.name),
        }
    }

    /// The slice for a report with these labels, one for each dimension of `public_by`. A label that is not listed goes to
    /// `other`. If its dimension lacks that too, there is no slice, and nothing is to be sent.
    pub fn choose(&self, public_by: &[(&str, &str)]) -> Result<Option<Slice<'_>>, Error> {
        let Some(list) = &self.list else {
            return PublicBy::default().choose(public_by).map(|_| self.slices().next()).map_err(Error::input);
        };
        let composed = Vec::from_iter(public_by.iter().map(|(_, label)| composed(label)));
        let given =
            Vec::from_iter(public_by.iter().zip(&composed).map(|(&(name, _), label)| (name, &**label)));
        let Some(labels) = list.public_by.choose(&given).map_err(Error::input)? else { return Ok(None) };
        let key = SliceName { labels, ..self.name() }.key();
        list.slices
            .get(&key)
            .and_then(|salt| self.slice(&key, salt))
            .map(Some)
            .ok_or_else(|| Error::input(CHANGED))
    }

    /// Every slice, also those that clients no longer choose.
    pub fn slices(&self) -> impl Iterator<Item = Slice<'_>> {
        let whole = self.list.is_none().then(|| Slice { file: self, name: self.name(), salt: None });
        let listed = self.list.iter().flat_map(|list| &list.slices);
        listed.filter_map(|(key, salt)| self.slice(key, salt)).chain(whole)
    }

    /// The slices that have been deleted, each from when it was added until it ended. One may have been added again since.
    pub fn deleted(&self) -> impl Iterator<Item = (SliceName, Range<Time>)> {
        let all = self.list.iter().flat_map(|list| &list.deleted);
        all.filter_map(|(key, &(start, end))| Some((self.name().with_key(key)?, start..end)))
    }

    /// What it says of the Leader, and of when the first slice was added and the last ends.
    pub fn traits(&self) -> LeaderTraits {
        self.traits
    }

    /// The slice that has this ID. Only one with the same salt has its ID derived.
    pub fn slice_with_id(&self, id: TaskId) -> Option<Slice<'_>> {
        let Some(list) = &self.list else { return self.slices().find(|_| self.task.id == id) };
        let salt = id.salt()?;
        let alike = list.slices.iter().filter(|(_, its)| its.0 == salt);
        alike.filter_map(|(key, salt)| self.slice(key, salt)).find(|slice| slice.task().id == id)
    }

    /// The members that say when its slices end, given the ID and the end of tasks. There are none if it says so already.
    pub fn members_for_ends(&self, ends: &BTreeMap<SliceName, (TaskId, Time)>) -> Option<Map<String, Value>> {
        let end = |slice: &Slice<'_>| {
            let told = ends.get(&slice.name).filter(|&&(id, _)| slice.may_have(id));
            told.map(|&(_, end)| end).or(slice.traits().ends_at)
        };
        if self.slices().all(|slice| end(&slice) == slice.traits().ends_at) {
            return None;
        }
        let last = self.slices().try_fold(Time(0), |last, slice| Some(last.max(end(&slice)?)));
        let earlier = self.slices().filter(|slice| end(slice) != last);
        let earlier = Map::from_iter(earlier.filter_map(|it| Some((it.name.key(), end(&it)?.0.into()))));
        let earlier = self.is_sliced().then(|| ("ending_earlier".into(), earlier.into()));
        Some(last.map(|end| ("ends_at".into(), end.0.into())).into_iter().chain(earlier).collect())
    }

    fn slice(&self, key: &str, salt: &Opaque) -> Option<Slice<'_>> {
        let name = self.name().with_key(key).filter(|name| name.to_string().len() <= Task::MAX_NAME_BYTES)?;
        Some(Slice { file: self, name, salt: Some(salt.0[..].try_into().ok()?) })
    }
}

impl Slice<'_> {
    /// Its name, version and labels.
    pub fn name(&self) -> &SliceName {
        &self.name
    }

    /// Its task. Deriving the ID takes a millisecond.
    pub fn task(&self) -> Task {
        let Some(salt) = self.salt else { return self.file.task.clone() };
        let task = Task { name: self.name.to_string(), ..self.file.task.clone() };
        Task { id: task.salted_id(salt), ..task }
    }

    /// Whether `id` has this slice's salt, or is its very ID if the file has no slices. This derives nothing.
    pub fn may_have(&self, id: TaskId) -> bool {
        self.salt.map_or(self.file.task.id == id, |salt| id.salt() == Some(salt))
    }

    /// What the file says of the Leader, and of when this slice was added and ends.
    pub fn traits(&self) -> LeaderTraits {
        let (shared, key) = (self.file.traits, self.name.key());
        let Some(list) = &self.file.list else { return shared };
        LeaderTraits {
            added_at: list.added_later.get(&key).copied().or(shared.added_at),
            ends_at: list.ending_earlier.get(&key).copied().or(shared.ends_at),
            ..shared
        }
    }

    /// The public file that it would have by itself, for [`Client::from_json`](crate::Client::from_json), a collector, or
    /// other software.
    pub fn to_json(&self) -> String {
        let (Task { id, name, .. }, mut members) = (self.task(), self.file.members.clone());
        members.extend([("id".into(), id.to_string().into()), ("name".into(), name.into())]);
        let LeaderTraits { added_at, ends_at, .. } = self.traits();
        members.extend(added_at.map(|at| ("added_at".into(), at.0.into())));
        members.extend(ends_at.map(|at| ("ends_at".into(), at.0.into())));
        Value::from(members).to_string()
    }
}

/// A label as task files store it, however a keyboard composed its accents. A browser's own library does this for the package.
fn composed(label: &str) -> String {
    cfg_select! {
        target_family = "wasm" => { label.into() }
        _ => { unicode_normalization::UnicodeNormalization::nfc(label).collect() }
    }
}

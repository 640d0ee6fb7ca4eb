//! Reads the reports of runs back from the lane's log.

use std::{collections::BTreeMap, io, sync::Arc};

use bytes::Bytes;
use dap::{Bucket, Report, Task};
use parking_lot::Mutex;
use state::{
    GroupId, TaskKey,
    lane::{Contents, Stored, Stretch, TaskWork},
};

use crate::{core::Core, error::TransientError};

/// How many sections of entries are cached, which is about 4 MB. That covers the entries which a lane takes while
/// its smallest jobs linger.
const KNOWN_SECTIONS: usize = 64_000;
/// What remembering an entry costs besides its sections, in sections.
const ENTRY_COST: usize = 4;

/// Reads one lane's log. Many queues share its entries, so it caches what the latest of them hold.
pub(crate) struct LogReader {
    lane: GroupId,
    known: Mutex<Known>,
    unreadable: Mutex<Unreadable>,
}

/// Why the last reading of some stretches failed, by their task and the first entry that they need.
pub(crate) type Unreadable = BTreeMap<(TaskKey, u64), String>;

/// The cached tables of contents, by the entry's index, and their total cost in sections.
#[derive(Default)]
struct Known {
    entries: BTreeMap<u64, Arc<Contents>>,
    sections: usize,
}

impl Known {
    fn insert(&mut self, index: u64, contents: Arc<Contents>) {
        let cost = |contents: &Contents| ENTRY_COST + contents.section_count();
        self.sections += cost(&contents);
        self.sections -= self.entries.insert(index, contents).map_or(0, |old| cost(&old));
        while self.sections > KNOWN_SECTIONS
            && let Some((_, oldest)) = self.entries.pop_first()
        {
            self.sections -= cost(&oldest);
        }
    }
}

impl LogReader {
    pub(crate) fn new(lane: GroupId) -> Self {
        Self { lane, known: Mutex::default(), unreadable: Mutex::default() }
    }

    /// The reports of `stretches`. A failure is remembered until they have been read, or are no longer needed.
    pub(crate) async fn load(
        &self,
        core: &Core,
        task: TaskKey,
        stretches: &[Stretch],
    ) -> Result<Reports, TransientError> {
        let outcome = self.read(core, task, stretches).await;
        let key = (task, stretches.iter().map(|stretch| stretch.run.first).min().unwrap_or_default());
        match &outcome {
            Ok(_) => self.unreadable.lock().remove(&key),
            Err(error) => self.unreadable.lock().insert(key, error.to_string()),
        };
        outcome.map_err(TransientError::local)
    }

    /// The failures so far.
    pub(crate) fn failures(&self) -> Unreadable {
        self.unreadable.lock().clone()
    }

    /// Those of `failures` whose reports the lane still needs. The others are forgotten: another driver had finished
    /// or moved the reports, so their entries were rightly deleted. `work` must have been read after `failures`.
    pub(crate) fn still_needed(
        &self,
        mut failures: Unreadable,
        work: &BTreeMap<TaskKey, TaskWork>,
    ) -> Unreadable {
        let needs = |work: &TaskWork, first| {
            let mut queued = work.ready.iter().flat_map(|ready| &ready.stretches);
            work.jobs.iter().any(|job| job.first == first) || queued.any(|stretch| stretch.run.first == first)
        };
        let is_over =
            |&(task, first): &(TaskKey, u64)| work.get(&task).is_none_or(|work| !needs(work, first));
        for (key, _) in failures.extract_if(.., |key, _| is_over(key)) {
            self.unreadable.lock().remove(&key);
        }
        failures
    }

    /// Reads each entry once, however many of the stretches reach across it.
    async fn read(&self, core: &Core, task: TaskKey, stretches: &[Stretch]) -> io::Result<Reports> {
        let mut covering = BTreeMap::<u64, Vec<usize>>::new();
        for (place, Stretch { run, .. }) in stretches.iter().enumerate() {
            (run.first..=run.last).for_each(|index| covering.entry(index).or_default().push(place));
        }
        let mut found = vec![Vec::new(); stretches.len()];
        for (index, places) in covering {
            let is_wanted =
                |contents: &Contents| places.iter().any(|&at| contents.holds(task, &stretches[at]));
            let Some((contents, body)) = self.entry(core, index, is_wanted).await? else { continue };
            for place in places {
                found[place].extend(contents.read(task, &stretches[place], &body)?);
            }
        }
        for (Stretch { run, .. }, sections) in stretches.iter().zip(&found) {
            let count: u32 = sections.iter().map(|section| section.count).sum();
            if count != run.count {
                let lane = self.lane;
                let first = run.first;
                let last = run.last;
                let listed = run.count;
                let cause = format!("entries {first} to {last} of {lane} hold {count} reports, not {listed}");
                return Err(io::Error::other(cause));
            }
        }
        Ok(Reports(found.into_iter().flatten().collect()))
    }

    /// An entry's sections and body, unless it is known not to be wanted.
    async fn entry(
        &self,
        core: &Core,
        index: u64,
        is_wanted: impl Fn(&Contents) -> bool,
    ) -> io::Result<Option<(Arc<Contents>, Bytes)>> {
        let known = self.known.lock().entries.get(&index).cloned();
        if known.as_ref().is_some_and(|contents| !is_wanted(contents)) {
            return Ok(None);
        }
        let Some(entry) = core.env.groups.entry(self.lane, index).await? else { return Ok(None) };
        let contents = match known {
            Some(contents) => contents,
            None => {
                let contents = Arc::new(Contents::of(index, &entry.command)?);
                self.known.lock().insert(index, contents.clone());
                contents
            }
        };
        Ok(Some((contents, entry.body)))
    }
}

/// Sections in the order that gives their reports their positions.
pub(crate) struct Reports(pub Vec<Stored>);

impl Reports {
    /// The bucket of the report at each position.
    pub(crate) fn buckets(&self) -> impl Iterator<Item = Bucket> {
        self.0.iter().flat_map(|section| std::iter::repeat_n(section.key.bucket, section.count as usize))
    }

    /// The report at each position.
    pub(crate) fn decode(&self, task: &Task) -> Vec<Report<'_>> {
        let mut reports = Vec::with_capacity(self.0.iter().map(|section| section.count as usize).sum());
        for section in &self.0 {
            reports
                .extend(Report::decode_all(task, &section.reports).expect("only decoded reports are stored"));
        }
        reports
    }
}

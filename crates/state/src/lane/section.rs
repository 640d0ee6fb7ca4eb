//! How reports lie in a log entry: its command lists sections, and its body holds their bytes in order.

use std::{io, ops::Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Move, QueueKey, Store, Stretch, v1};
use crate::{Request, TaskKey, format::damaged, message::Message};

/// Reports of one task and bucket, one after another, as their clients encoded them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Section {
    /// Their task, bucket and due time.
    pub queue: QueueKey,
    /// How many reports there are.
    pub count: u32,
    /// Their length in the entry's body.
    pub bytes: u32,
}

/// Where a section was first stored. With a report's position in it, this names one stored copy for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The log index of the entry that stored it.
    pub index: u64,
    /// Its place among that entry's sections.
    pub section: u32,
}

/// A section read back from the log.
#[derive(Clone)]
pub struct Stored {
    /// Where it was first stored, even if it has been moved since.
    pub origin: Origin,
    /// Its reports' task, bucket and due time.
    pub key: QueueKey,
    /// How many reports it has.
    pub count: u32,
    /// The reports, one after another.
    pub reports: Bytes,
}

/// The sections that one entry holds.
pub struct Contents {
    index: u64,
    moved: bool,
    /// Each with its offset in the body. They are sorted by task, and a task's own keep the order of the entry.
    sections: Vec<(Origin, Section, usize)>,
    /// The task of each, packed closely, since every task's jobs search it.
    tasks: Vec<TaskKey>,
}

impl Contents {
    /// Lists the sections of the entry at `index`. A command that stores no reports has none.
    pub fn of(index: u64, command: &[u8]) -> io::Result<Self> {
        let message = Message::parse(command)?;
        let sections: Vec<(Origin, Section)> = match message.tag {
            Store::TAG => {
                let origins = (0..).map(|section| Origin { index, section });
                origins.zip(message.decode::<Store>()?.sections).collect()
            }
            Move::TAG => message.decode::<Move>()?.sections,
            v1::Move::TAG => message.decode::<v1::Move>()?.sections,
            _ => Vec::new(),
        };
        let mut end = 0;
        let mut sections = Vec::from_iter(sections.into_iter().map(|(origin, section)| {
            let start = end;
            end += section.bytes as usize;
            (origin, section, start)
        }));
        sections.sort_by_key(|(_, section, _)| section.queue.task);
        let tasks = sections.iter().map(|(_, section, _)| section.queue.task).collect();
        Ok(Self { index, moved: message.tag != Store::TAG, sections, tasks })
    }

    /// How many sections the entry has, of all tasks.
    pub fn section_count(&self) -> usize {
        self.sections.len()
    }

    /// Where in the body each section lies.
    pub fn ranges(&self) -> impl Iterator<Item = Range<usize>> {
        self.sections.iter().map(|&(_, section, start)| start..start + section.bytes as usize)
    }

    /// The sections of `stretch`, a stretch of `task` that covers this entry.
    fn of_stretch(
        &self,
        task: TaskKey,
        stretch: &Stretch,
    ) -> impl Iterator<Item = &(Origin, Section, usize)> {
        let first = self.tasks.partition_point(|&other| other < task);
        let count = self.tasks[first..].iter().take_while(|&&other| other == task).count();
        let of_task = self.sections[first..first + count].iter();
        // A move's entry holds one run and nothing else. Runs of uploads reach across it.
        of_task.filter(|(_, section, _)| {
            self.moved == stretch.run.moved && (self.moved || stretch.filter.admits(&section.queue))
        })
    }

    /// How many bytes of the entry's body belong to `stretch`.
    pub fn bytes_of(&self, task: TaskKey, stretch: &Stretch) -> usize {
        self.of_stretch(task, stretch).map(|(_, section, _)| section.bytes as usize).sum()
    }

    /// The sections that belong to `stretch`, as yet without their reports, and where in the body those lie.
    pub fn locate(&self, task: TaskKey, stretch: &Stretch) -> impl Iterator<Item = (Stored, Range<usize>)> {
        self.of_stretch(task, stretch).map(|&(origin, Section { queue, count, bytes }, start)| {
            (Stored { origin, key: queue, count, reports: Bytes::new() }, start..start + bytes as usize)
        })
    }

    /// The sections that belong to `stretch`, cut from the entry's `body`.
    pub fn read(&self, task: TaskKey, stretch: &Stretch, body: &Bytes) -> io::Result<Vec<Stored>> {
        // A slice would keep the whole entry in memory, and a job is charged only for its own reports.
        let is_small = self.bytes_of(task, stretch) < body.len() / 2;
        let cut = |(section, range)| {
            let Some(bytes) = body.get(range) else {
                return Err(damaged(format!("entry {} is shorter than its sections", self.index)));
            };
            let reports = if is_small { Bytes::copy_from_slice(bytes) } else { body.slice_ref(bytes) };
            Ok(Stored { reports, ..section })
        };
        self.locate(task, stretch).map(cut).collect()
    }
}

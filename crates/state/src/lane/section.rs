//! How reports lie in a log entry: its command lists sections, and its body holds their bytes in order.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Move, QueueKey, Run, Store};
use crate::{Request, format::damaged, message::Message};

/// Reports of one queue, one after another, as their clients encoded them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Section {
    pub queue: QueueKey,
    pub count: u32,
    pub bytes: u32,
}

/// Where a section was first stored. With a report's position in it, this names one stored copy for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub index: u64,
    pub section: u32,
}

/// A section read back from the log.
#[derive(Clone)]
pub struct Stored {
    pub origin: Origin,
    pub count: u32,
    pub reports: Bytes,
}

/// The sections that one entry holds.
pub struct Contents {
    index: u64,
    moved: bool,
    sections: Vec<(Origin, Section)>,
}

impl Contents {
    pub fn of(index: u64, command: &[u8]) -> io::Result<Self> {
        let message = Message::parse(command)?;
        let sections = match message.tag {
            Store::TAG => {
                let origins = (0..).map(|section| Origin { index, section });
                origins.zip(message.decode::<Store>()?.sections).collect()
            }
            Move::TAG => message.decode::<Move>()?.sections,
            _ => Vec::new(),
        };
        Ok(Self { index, moved: message.tag == Move::TAG, sections })
    }

    pub fn section_count(&self) -> usize {
        self.sections.len()
    }

    /// Whether any of them belongs to `run`, a run of `queue` that covers this entry.
    pub fn holds(&self, queue: QueueKey, run: &Run) -> bool {
        self.moved == run.moved && self.sections.iter().any(|(_, section)| section.queue == queue)
    }

    /// Those that do.
    pub fn read(&self, queue: QueueKey, run: &Run, body: &Bytes) -> io::Result<Vec<Stored>> {
        let (mut found, mut start) = (Vec::new(), 0);
        for &(origin, section) in &self.sections {
            let end = start + section.bytes as usize;
            if end > body.len() {
                return Err(damaged(format!("entry {} is shorter than its sections", self.index)));
            }
            if section.queue == queue && self.moved == run.moved {
                // A slice would keep the whole entry in memory, and a job is charged only for its own reports.
                let is_small = end - start < body.len() / 2;
                let reports =
                    if is_small { Bytes::copy_from_slice(&body[start..end]) } else { body.slice(start..end) };
                found.push(Stored { origin, count: section.count, reports });
            }
            start = end;
        }
        Ok(found)
    }
}

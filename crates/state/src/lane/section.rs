//! How reports lie in a log entry: its command lists sections, and its body holds their bytes in order.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Move, QueueKey, Run, Store};
use crate::{
    Request,
    message::{Message, invalid},
};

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

/// The sections of `run`, a run of `queue`, that lie in the entry at `index`.
pub fn sections_of(
    queue: QueueKey,
    run: &Run,
    index: u64,
    command: &[u8],
    body: &Bytes,
) -> io::Result<Vec<Stored>> {
    let message = Message::parse(command)?;
    let sections: Vec<(Origin, Section)> = match (message.tag, run.moved) {
        (Store::TAG, false) => {
            let origins = (0..).map(|section| Origin { index, section });
            origins.zip(message.decode::<Store>()?.sections).collect()
        }
        (Move::TAG, true) => message.decode::<Move>()?.sections,
        _ => Vec::new(),
    };
    let (mut found, mut start) = (Vec::new(), 0);
    for (origin, section) in sections {
        let end = start + section.bytes as usize;
        if end > body.len() {
            return Err(invalid(format!("entry {index} is shorter than its sections")));
        }
        if section.queue == queue {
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

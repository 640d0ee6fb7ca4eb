//! A lane, as version 1 stores it.

use std::collections::BTreeMap;

use dap::JobId;
use serde::{Deserialize, Serialize};

use super::{Checkpoint, Format, books_v1::BooksV1};
use crate::{
    TaskKey,
    lane::{Job, Lane, Queue, QueueKey},
};

#[derive(Serialize, Deserialize)]
pub struct LaneV1 {
    books: BooksV1,
    queues: BTreeMap<QueueKey, Queue>,
    jobs: BTreeMap<JobId, Job>,
    accepted: BTreeMap<TaskKey, u64>,
    written: u64,
}

impl Checkpoint for Lane {
    type V1 = LaneV1;

    fn format(&self) -> Format {
        self.books.format
    }

    fn to_v1(&self) -> LaneV1 {
        LaneV1 {
            books: (&self.books).into(),
            queues: self.queues.clone(),
            jobs: self.jobs.clone(),
            accepted: self.accepted.clone(),
            written: self.written,
        }
    }

    fn from_v1(LaneV1 { books, queues, jobs, accepted, written }: LaneV1) -> Self {
        Self { books: books.into(), queues, jobs, accepted, written }
    }
}

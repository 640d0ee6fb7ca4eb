//! A *bundle*: the small jobs of many tasks, in one request under an [agreement](crate::wire::agreement).
//!
//! Each job has the very bytes and the name that it would have in DAP, and passes the same gate. So it can be sent again in
//! another bundle or by itself, and an [inquiry](crate::wire::vouching) can settle it. What a job's headers would say is in the body,
//! under the agreement's MAC.

use bytes::Bytes;
use dap::{JobId, TaskId, Time};
use serde::{Deserialize, Serialize};
use state::control::{LeaderId, TaskSettings};

use crate::wire::generations::Generations;

/// The most jobs in a bundle.
pub(crate) const MAX_JOBS: usize = 500;

/// What a Leader sends. With no jobs, it asks whether the Helper would take some.
#[derive(Serialize, Deserialize)]
pub struct Bundle {
    /// The Leader's cluster time.
    pub(crate) time: Option<Time>,
    /// The jobs.
    pub jobs: Vec<BundledJob>,
}

/// One job of a [`Bundle`].
#[derive(Clone, Serialize, Deserialize)]
pub struct BundledJob {
    /// Its task.
    pub task: TaskId,
    /// Its ID, if the task's draft has the Leader choose one.
    pub id: Option<JobId>,
    /// Its request.
    pub body: Bytes,
    /// The task's [`fingerprint`] at the Leader. The Helper judges no report unless it has the same, so no test need come first.
    pub(crate) fingerprint: [u8; 16],
    pub(crate) generations: Generations,
    /// The Leader, if it has taken the task over from another.
    pub(crate) successor: Option<LeaderId>,
}

/// What a Helper answers.
#[derive(Serialize, Deserialize)]
pub struct Answers {
    /// The Helper's cluster time.
    pub(crate) time: Option<Time>,
    /// One for each job.
    pub jobs: Vec<JobAnswer>,
}

/// What has come of one job of a [`Bundle`].
#[derive(Serialize, Deserialize)]
pub enum JobAnswer {
    /// It is decided.
    Verdicts {
        /// Its response.
        body: Bytes,
        /// See [`NOT_STARTED_HEADER`](crate::wire::test_job::NOT_STARTED_HEADER).
        not_started_before: Option<Time>,
    },
    /// By itself it would have got 503.
    Later,
    /// Sent by itself, it will be told what is wrong.
    Refused,
}

/// A hash of all that decides whether a report verifies.
pub(crate) fn fingerprint(settings: &TaskSettings) -> [u8; 16] {
    let parts = [settings.verify_key.expose(), &settings.task.hashed_parameters()].concat();
    *blake3::derive_key("splitsum bundled task, format 1", &parts).first_chunk().expect("a hash has 32 bytes")
}

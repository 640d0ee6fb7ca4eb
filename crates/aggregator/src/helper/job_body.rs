//! The body of a job's request, and how one is read that is too long to keep.
//!
//! A Leader of other software may take a report of any length from anybody, and may abandon a job that is refused. So an
//! oversized job is [trimmed](Trimmer) as it arrives, and is refused only if it is still too long after that. A job within
//! the limit is never trimmed, so it keeps the name that every release gives it.

use aws_lc_rs::digest::{Context, SHA256};
use bytes::Bytes;
use dap::{JobId, Trimmer};

use crate::{core::metadata::KnownTask, wire::vouching::Digest};

/// A job's request, as the Helper works on it.
pub struct JobBody {
    /// The request, or what trimming has left of it.
    pub bytes: Bytes,
    /// The digest of the whole request.
    pub digest: Digest,
    /// The bytes are not the request's own.
    is_derived: bool,
}

impl JobBody {
    /// What the job is named by. It depends on every byte of the request, and no whole job is as short as a digest.
    pub(super) fn identity(&self) -> &[u8] {
        if self.is_derived { &self.digest.0 } else { &self.bytes }
    }

    /// The part of this job that begins with its report at `first`, given the job's `id` and the part's `bytes`.
    pub(super) fn part(&self, id: Option<JobId>, first: u32, bytes: Bytes) -> Self {
        let name = [&self.digest.0[..], &id.map_or([0; 16], |id| id.0), &first.to_be_bytes()].concat();
        Self { bytes, digest: Digest::of(&name), is_derived: true }
    }
}

/// Makes a [`JobBody`] of the bytes that arrive.
pub struct JobReader<'a> {
    task: &'a KnownTask,
    /// Once the request has proved too long: its trimmer, and the hash of all of it so far.
    trimming: Option<(Trimmer, Context)>,
}

impl<'a> JobReader<'a> {
    /// A reader for a job of this task.
    pub fn new(task: &'a KnownTask) -> Self {
        Self { task, trimming: None }
    }

    /// Adds the next `bytes` of a request that has proved too long to `kept`, and trims that. At the first call, `kept`
    /// holds all that came before.
    pub fn add_trimmed(&mut self, kept: &mut Vec<u8>, bytes: &[u8]) {
        let (trimmer, hash) = self.trimming.get_or_insert_with(|| {
            let mut hash = Context::new(&SHA256);
            hash.update(kept);
            (Trimmer::new(self.task.dap(), self.task.verifier.shape()), hash)
        });
        hash.update(bytes);
        kept.extend_from_slice(bytes);
        trimmer.trim(kept);
    }

    /// The body, given what has been `kept` of it.
    pub fn finish(self, kept: Bytes) -> JobBody {
        let is_derived = self.trimming.is_some();
        let digest =
            self.trimming.map_or_else(|| Digest::of(&kept), |(_, hash)| Digest::of_hash(hash.finish()));
        JobBody { bytes: kept, digest, is_derived }
    }
}

//! Task IDs that are a hash of the task's parameters.
//!
//! A DAP-09 report is bound to its task's ID and to nothing else. So a Leader could promise clients a minimum
//! batch size of 10,000, and agree on 100 with the Helper. If the ID is a hash of the parameters, and both the
//! client and the Helper check it, then a report decrypts only at a Helper that holds the client's parameters.
//!
//! The idea is that of the taskprov draft, which flags such tasks with an extension that Firefox does not send.
//! Here the flag is a fixed start of the ID itself. Removing the flag changes the ID, and the Helper's copy of the
//! task then no longer decrypts the client's reports.

use aws_lc_rs::digest::{SHA256, digest};

use crate::{Task, TaskId};

/// How a bound ID starts: `bound_1_` in base64url. One random ID in 2^48 starts so. The other 26 bytes are the hash,
/// so two tasks with one ID take about 2^104 steps to find.
const MARKER: [u8; 6] = [0x6e, 0x8b, 0xa7, 0x77, 0xfd, 0x7f];

impl TaskId {
    /// Whether this ID claims to be a hash of its task's parameters. [`Task::check_id`] tests the claim.
    pub fn is_bound(&self) -> bool {
        self.0.starts_with(&MARKER)
    }
}

impl Task {
    /// The ID that binds every other field of this task, which must have passed [`Task::check`].
    pub fn bound_id(&self) -> TaskId {
        let mut input = [b"splitsum task id", &[u8::from(self.draft)][..]].concat();
        self.encode_configuration(&mut input);
        let mut id = [0; 32];
        let (marker, hash) = id.split_at_mut(MARKER.len());
        marker.copy_from_slice(&MARKER);
        hash.copy_from_slice(&digest(&SHA256, &input).as_ref()[..hash.len()]);
        TaskId(id)
    }

    /// Does [`Task::check`], and refuses a bound ID that was made for other parameters. Any other ID passes.
    pub fn check_id(&self) -> Result<(), &'static str> {
        self.check()?;
        if self.id.is_bound() && self.id != self.bound_id() {
            return Err("the task's ID is a hash of other parameters than these, so they have been changed \
                        since it was proposed: ask for the task's original file");
        }
        Ok(())
    }

    /// Whether a report decrypts only at an aggregator that holds the same parameters as its client.
    pub fn binds_parameters(&self) -> bool {
        self.draft.rules().binds_configuration || self.id.is_bound()
    }
}

//! Prio3 for two aggregators, from bytes to bytes, below DAP's encryption.

mod batch;
mod craft;
mod stock;

pub use batch::{Batch, Input, Messages, Shares};
pub(crate) use batch::{INITIALIZE, unframe};
use dap::{Draft, Reason, Role, Task, Vdaf};

use crate::{ConfigError, Measurement, MeasurementError, shape::Shape};

/// What an output of the XOF is for. The values are the specification's.
#[derive(Clone, Copy)]
pub(crate) enum Usage {
    MeasurementShare = 1,
    ProofShare = 2,
    JointRand = 3,
    ProveRand = 4,
    JointSeed = 6,
    JointPart = 7,
}

/// One Prio3 type under one draft and application context.
pub struct Prio3 {
    pub(crate) shape: Shape,
    context: Vec<u8>,
    stock: Box<dyn stock::Stock>,
}

impl Prio3 {
    pub fn new(draft: Draft, vdaf: &Vdaf, context: &[u8]) -> Result<Self, ConfigError> {
        let shape = Shape::new(draft, vdaf)?;
        Ok(Self { shape, context: context.into(), stock: stock::new(&shape, context) })
    }

    pub(crate) fn for_task(task: &Task) -> Result<Self, ConfigError> {
        task.check().map_err(|cause| ConfigError { key: "task", cause: cause.into() })?;
        Self::new(task.draft, &task.vdaf, &task.vdaf_context())
    }

    /// Verifies each report as far as `role` can: the Leader starts, and the Helper decides.
    /// A report that has already failed keeps its reason.
    pub fn verify(&self, key: &[u8], role: Role, inputs: &[Result<Input<'_>, Reason>]) -> Batch {
        let mut batch = Batch::with_capacity(&self.shape, inputs.len());
        self.verify_into(key, role, inputs, &mut batch);
        batch
    }

    /// Appends to `out`, which has room.
    pub(crate) fn verify_into(
        &self,
        key: &[u8],
        role: Role,
        inputs: &[Result<Input<'_>, Reason>],
        out: &mut Batch,
    ) {
        assert_eq!(key.len(), self.shape.seed_bytes, "the verify key's length was checked");
        for input in inputs {
            let verdict =
                input.and_then(|input| self.stock.verify(key, role, &input, out, out.verdicts.len()));
            out.verdicts.push(verdict);
        }
    }

    /// The Helper's replies for reports that it accepted. It accepts a report only if the public share
    /// states both joint randomness parts truly (R9), so the reply follows from the public share alone.
    pub fn confirmations(&self, public_shares: &[&[u8]]) -> Messages {
        let mut replies = Messages::confirmations(&self.shape, public_shares.len());
        if self.shape.joint_rand_len > 0 {
            for (i, public_share) in public_shares.iter().enumerate() {
                replies.body_mut(i).copy_from_slice(&self.joint_seed(public_share));
            }
        }
        replies
    }

    /// Splits each measurement, with fresh randomness.
    pub fn shard(&self, items: &[(&[u8; 16], &Measurement)]) -> Result<Vec<Shares>, MeasurementError> {
        let shard = |&(nonce, measurement): &(_, &Measurement)| {
            measurement.check(&self.shape.vdaf)?;
            Ok(self.stock.shard(measurement, nonce))
        };
        items.iter().map(shard).collect()
    }

    /// The length of the randomness that [`Self::craft`] takes.
    pub fn random_len(&self) -> usize {
        self.shape.random_bytes()
    }

    /// Expands a seed with the XOF into `len` encoded elements of this type's field.
    pub fn expand(&self, seed: &[u8], tag: &[u8], binder: &[u8], len: usize) -> Vec<u8> {
        self.shape.field.encode(&self.stock.expand(seed, tag, binder, len))
    }

    fn joint_seed(&self, parts: &[u8]) -> Vec<u8> {
        self.derive_seed(&[0; 32][..self.shape.seed_bytes], Usage::JointSeed, parts)
    }

    fn derive_seed(&self, seed: &[u8], usage: Usage, binder: &[u8]) -> Vec<u8> {
        self.stock.derive_seed(seed, &self.tag(usage), binder)
    }

    /// The domain separation tag.
    fn tag(&self, usage: Usage) -> Vec<u8> {
        let position = match self.shape.vdaf {
            Vdaf::Count => 0,
            Vdaf::Sum { .. } => 1,
            Vdaf::SumVec { .. } => 2,
            Vdaf::Histogram { .. } => 3,
            Vdaf::Multihot { .. } => 4,
        };
        let (version, algorithm) = match self.shape.draft {
            Draft::V09 => (8, position),
            Draft::V18 => (18, position + 1),
        };
        [&[version, 0, 0, 0, 0, algorithm, 0, usage as u8], &self.context[..]].concat()
    }
}

//! Memory budgets: semaphores that count bytes, first come, first served.

use std::{sync::Arc, time::Duration};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::TransientError;

/// How long a request waits for memory before it is told to come back.
pub const MAX_WAIT: Duration = Duration::from_secs(2);
/// What a request is told when it has waited in vain.
pub const BUSY: TransientError = TransientError::Busy("this node has more work than it can take");

/// A number of bytes that work in progress may hold. Work that is larger than the whole budget runs alone.
pub struct Budget {
    bytes: Arc<Semaphore>,
    size: u32,
}

/// Bytes that are taken from a [`Budget`], until this is dropped.
pub type Permit = OwnedSemaphorePermit;

impl Budget {
    /// A budget of this many MiB, and at least one.
    pub fn megabytes(size: u32) -> Self {
        Self::bytes(u64::from(size.max(1)) << 20)
    }

    /// A budget of this size, up to 4 GiB.
    pub fn bytes(size: u64) -> Self {
        let size = size.try_into().unwrap_or(u32::MAX);
        Self { bytes: Arc::new(Semaphore::new(size as usize)), size }
    }

    /// The whole budget, in bytes.
    pub fn size(&self) -> u64 {
        self.size.into()
    }

    /// The bytes that nothing holds.
    pub fn free(&self) -> u64 {
        self.bytes.available_permits() as u64
    }

    /// Takes `bytes` if they are free now.
    pub fn try_take(&self, bytes: u64) -> Option<Permit> {
        self.bytes.clone().try_acquire_many_owned(self.charge(bytes)).ok()
    }

    /// Waits until `held` can be made to cover `bytes` in all.
    pub async fn grow(&self, held: &mut Option<Permit>, bytes: u64) {
        let covered = held.as_ref().map_or(0, Permit::num_permits) as u64;
        let mut permit = self.wait_for(u64::from(self.charge(bytes)) - covered).await;
        if let Some(held) = held.take() {
            permit.merge(held);
        }
        *held = Some(permit);
    }

    /// Takes `bytes`, however long the wait for them is.
    pub async fn wait_for(&self, bytes: u64) -> Permit {
        self.bytes
            .clone()
            .acquire_many_owned(self.charge(bytes))
            .await
            .expect("the semaphore is never closed")
    }

    /// Takes `bytes`, or fails with [`BUSY`] after [`MAX_WAIT`].
    pub async fn take(&self, bytes: u64) -> Result<Permit, TransientError> {
        let permit = tokio::time::timeout(MAX_WAIT, self.wait_for(bytes)).await;
        permit.map_err(|_| BUSY)
    }

    fn charge(&self, bytes: u64) -> u32 {
        bytes.min(self.size.into()) as u32
    }
}

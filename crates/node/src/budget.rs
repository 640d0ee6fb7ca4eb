//! Bounds on the memory that work in progress may hold.

use std::{sync::Arc, time::Duration};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Trouble;

/// How long a request waits for memory before it is told to come back.
pub(crate) const MAX_WAIT: Duration = Duration::from_secs(2);
const BUSY: Trouble = Trouble::Busy("this node has more work than it can take");

/// A number of bytes. Work that is larger than the whole budget runs alone.
pub(crate) struct Budget {
    bytes: Arc<Semaphore>,
    size: u32,
}

pub(crate) type Permit = OwnedSemaphorePermit;

impl Budget {
    pub fn megabytes(size: u32) -> Self {
        let size = size.max(1).saturating_mul(1 << 20);
        Self { bytes: Arc::new(Semaphore::new(size as usize)), size }
    }

    pub fn size(&self) -> u64 {
        self.size.into()
    }

    pub fn try_take(&self, bytes: u64) -> Option<Permit> {
        self.bytes.clone().try_acquire_many_owned(self.charge(bytes)).ok()
    }

    /// Makes `held` cover `bytes` in all, or gives it up.
    pub fn try_grow(&self, held: Option<Permit>, bytes: u64) -> Result<Permit, Trouble> {
        let more = u64::from(self.charge(bytes)) - held.as_ref().map_or(0, Permit::num_permits) as u64;
        let mut permit = self.try_take(more).ok_or(BUSY)?;
        held.into_iter().for_each(|held| permit.merge(held));
        Ok(permit)
    }

    /// Waits its turn, however long that takes.
    pub async fn wait_for(&self, bytes: u64) -> Permit {
        self.bytes
            .clone()
            .acquire_many_owned(self.charge(bytes))
            .await
            .expect("the semaphore is never closed")
    }

    pub async fn take(&self, bytes: u64) -> Result<Permit, Trouble> {
        let permit = tokio::time::timeout(MAX_WAIT, self.wait_for(bytes)).await;
        permit.map_err(|_| BUSY)
    }

    fn charge(&self, bytes: u64) -> u32 {
        bytes.min(self.size.into()) as u32
    }
}

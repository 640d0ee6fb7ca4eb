//! Decrypts the requests to the Oblivious HTTP gateway, in batches.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;

use crate::{
    batching::batcher::{Batcher, Flush},
    core::{Core, gateway_keys::Opened},
    error::TransientError,
};

/// A batch is decrypted at once when it has this many requests, or this many bytes. Either takes under a millisecond.
const FULL_REQUESTS: usize = 128;
const FULL_BYTES: usize = 1 << 20;

/// Decrypts the requests that relays pass on.
pub struct Gateway {
    core: Arc<Core>,
    batcher: Batcher<Requests>,
}

impl Gateway {
    pub(crate) fn new(core: &Arc<Core>) -> Self {
        Self { core: core.clone(), batcher: Batcher::new(core, ()) }
    }

    /// Decrypts one request, together with others that arrive meanwhile. It is `None` if no open key decrypts it.
    pub async fn open(&self, request: Bytes) -> Result<Option<Opened>, TransientError> {
        let Some(&key_id) = request.first() else { return Ok(None) };
        // A key that the cache lacks may be new, and one that it calls closed may have been reopened.
        if !self.core.cache_with(|cache| cache.metadata.admits_key(key_id)).await?.metadata.admits_key(key_id)
        {
            return Ok(None);
        }
        let (place, receipt) = self.batcher.add(|batch| {
            batch.bytes += request.len();
            batch.requests.push(request);
            batch.requests.len() - 1
        });
        Ok(receipt.wait().await[place].clone())
    }
}

#[derive(Default)]
struct Requests {
    requests: Vec<Bytes>,
    bytes: usize,
}

impl Flush for Requests {
    type Context = ();
    type Outcome = Vec<Option<Opened>>;

    /// A request that is decrypted alone costs several times what one in a full vector does.
    fn period(&self, core: &Core) -> Duration {
        core.pace.lock().limits.shortest / 2
    }

    fn is_full(&self) -> bool {
        self.requests.len() >= FULL_REQUESTS || self.bytes >= FULL_BYTES
    }

    async fn flush(self, core: &Arc<Core>, (): &()) -> Self::Outcome {
        let cache = core.cache().expect("each request found its key in the cache");
        cache.gateway_keys().open(&self.requests)
    }
}

//! X25519 for several handshakes at once, one in each vector lane.
//!
//! Every agreement has a private key of its own, which is wiped before the agreement is handed out.

use std::mem;

use parking_lot::Mutex;
use tokio::{sync::oneshot, task::yield_now};
use verify::{hpke::x25519, lanes::Backend};
use zeroize::Zeroizing;

/// Holds at most one entry for each connection.
static WAITING: Mutex<Vec<Waiter>> = Mutex::new(Vec::new());

pub(super) struct Agreement {
    pub peer: [u8; 32],
    pub public: [u8; 32],
    /// On the heap, so that moving it leaves no copies.
    pub secret: Zeroizing<Vec<u8>>,
}

struct Waiter {
    peer: [u8; 32],
    reply: oneshot::Sender<Option<Agreement>>,
}

/// Agrees with `peer` beside every handshake that is ready now. It never waits for more to arrive.
pub(super) async fn join(peer: [u8; 32]) -> Option<Agreement> {
    let (reply, agreement) = oneshot::channel();
    WAITING.lock().push(Waiter { peer, reply });
    // The other tasks that can run do so first. Whichever resumes first then works for all.
    yield_now().await;
    if agreement.is_empty() {
        let batch = mem::take(&mut *WAITING.lock());
        let agreements = agree(&Vec::from_iter(batch.iter().map(|waiter| waiter.peer)));
        for (waiter, agreement) in batch.into_iter().zip(agreements) {
            drop(waiter.reply.send(agreement));
        }
    }
    agreement.await.expect("whoever takes a waiter answers it")
}

/// Gives `None` for a peer's key of low order.
pub(super) fn agree(peers: &[[u8; 32]]) -> Vec<Option<Agreement>> {
    let backend = Backend::best();
    let keys = x25519::generate(backend, peers.len());
    let pairs = Vec::from_iter(keys.iter().zip(peers));
    let secrets = x25519::agree(backend, &pairs);
    Vec::from_iter(pairs.into_iter().enumerate().map(|(index, (key, &peer))| {
        Some(Agreement { peer, public: *key.public(), secret: secrets.get(index)?.to_vec().into() })
    }))
}

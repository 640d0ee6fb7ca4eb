//! X25519 for several handshakes at once, one in each vector lane.
//!
//! Every agreement has a private key of its own, which is wiped before the agreement is handed out.

use std::{
    cell::RefCell,
    mem,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::{sync::oneshot, task::yield_now};
use verify::{
    hpke::x25519::{self, KeyPair},
    lanes::{Backend, Kind},
};
use zeroize::Zeroizing;

const KEYS_MADE_AT_ONCE: usize = 32;
/// Older keys are never used, so an image of the node's memory reveals nothing of later connections.
const KEY_LIFE: Duration = Duration::from_secs(1);

/// Holds at most one entry for each connection.
static WAITING: Mutex<Vec<Waiter>> = Mutex::new(Vec::new());

thread_local! {
    static UNUSED: RefCell<Keys> = RefCell::new(Keys { pairs: Vec::new(), made: Instant::now() });
}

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

struct Keys {
    pairs: Vec<KeyPair>,
    made: Instant,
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
    UNUSED.with_borrow_mut(|unused| {
        if unused.pairs.len() < peers.len() || unused.made.elapsed() > KEY_LIFE {
            let pairs = x25519::generate(backend, peers.len().max(KEYS_MADE_AT_ONCE));
            *unused = Keys { pairs, made: Instant::now() };
        }
        // Keys are used and dropped in place, as moving one out would leave its bytes behind.
        let kept = unused.pairs.len() - peers.len();
        let keys = &unused.pairs[kept..];
        let mut pairs = Vec::from_iter(keys.iter().zip(peers));
        if let ([lone], Kind::Ifma) = (&pairs[..], backend.kind()) {
            // A lone pair would go to the library, which first computes the public key again.
            pairs.push(*lone);
        }
        let secrets = x25519::agree(backend, &pairs);
        let agreements = Vec::from_iter(keys.iter().zip(peers).enumerate().map(|(index, (key, &peer))| {
            Some(Agreement { peer, public: *key.public(), secret: secrets.get(index)?.to_vec().into() })
        }));
        unused.pairs.truncate(kept);
        agreements
    })
}

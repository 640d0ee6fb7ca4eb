//! [Salted task IDs](Task::salted_id) for many tasks at once. Nearly all of the work is PBKDF2's chain of HMACs (RFC 8018).

use aws_lc_rs::{
    digest::{SHA256, digest},
    hmac,
};
use dap::{Task, TaskId};

use super::{Digests, Keys, Message};
use crate::simd::{Backend, Kernel, Kind, Lanes};

type Salt = [u8; TaskId::SALT_BYTES];

/// What [`Task::salted_id`] gives for each task and salt.
pub fn salted_ids(backend: Backend, tasks: &[(Task, Salt)]) -> Vec<TaskId> {
    if backend.kind() == Kind::Portable || tasks.len() < backend.lanes() {
        return tasks.iter().map(|(task, salt)| task.salted_id(*salt)).collect();
    }
    let chains = Vec::from_iter(tasks.iter().map(|(task, salt)| Chain::begin(task, *salt)));
    let hashes = backend.run(Stretch(&chains));
    tasks.iter().zip(hashes).map(|(&(_, salt), hash)| TaskId::salted(salt, &hash)).collect()
}

/// One task's chain, after its first link.
struct Chain {
    /// HMAC's key, as a block.
    key: [[u8; 32]; 2],
    first: [u8; 32],
}

impl Chain {
    fn begin(task: &Task, salt: Salt) -> Self {
        let (mut password, mut key) = (task.hashed_parameters(), [[0; 32]; 2]);
        if password.len() > size_of_val(&key) {
            password = digest(&SHA256, &password).as_ref().into();
        }
        key.as_flattened_mut()[..password.len()].copy_from_slice(&password);
        let message = [&TaskId::salted_head(salt)[..], &1u32.to_be_bytes()].concat();
        let first = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &password), &message);
        Self { key, first: first.as_ref().try_into().expect("a digest has 32 bytes") }
    }
}

struct Stretch<'a>(&'a [Chain]);

impl Kernel for Stretch<'_> {
    type Output = Vec<[u8; 32]>;

    #[inline(always)]
    fn run<L: Lanes>(self) -> Self::Output {
        let mut hashes = Vec::with_capacity(self.0.len());
        for chains in self.0.chunks(2 * L::N) {
            let chain = |index: usize| &chains[index % chains.len()];
            let [front, back] = [0, 1].map(|half| Digests::<L>::load(|index| &chain(index).key[half]));
            let (keys, mut link) = (Keys::new(&[&front, &back]), Digests::load(|index| &chain(index).first));
            let mut sum = link;
            for _ in 1..TaskId::HASH_ROUNDS.get() {
                link = keys.sign(Message::around(&[], &[&link], &[]));
                for word in 0..8 {
                    sum.0[word] = sum.0[word] ^ link.0[word];
                }
            }
            hashes.extend(&sum.bytes()[..chains.len()]);
        }
        hashes
    }
}

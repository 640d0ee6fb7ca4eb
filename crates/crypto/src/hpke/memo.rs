//! Keeps the cipher of each message whose key has been tried, so that opening it later repeats no public-key work.
//!
//! It is only a cache, in one process's memory: a message that it lacks costs the work again, with the same outcome. It holds no
//! plaintext, and no secret of its own. Each cipher is named and masked by a hash of the encapsulated key, keyed by the private
//! key and the info. So a cipher is only ever found for the inputs that gave it, and is lost with its private key.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::hash::{BuildHasherDefault, Hasher};
use std::sync::{Mutex, MutexGuard, PoisonError};

use dap::Ciphertext;
use zeroize::Zeroizing;

use super::Keyring;
use super::schedule::{CIPHER_BYTES, Cipher};

/// How many ciphers make a generation, of which two are kept. One is about two seconds of a saturated node's uploads, which is
/// as long as they wait for a job, and takes 12 to 24 MB.
const GENERATION: usize = 200_000;

type Name = [u8; 16];
type Table = HashMap<Name, Masked, BuildHasherDefault<Unhashed>>;
type Masked = [u8; CIPHER_BYTES];

/// A name is a keyed hash already.
#[derive(Default)]
struct Unhashed(u64);

impl Hasher for Unhashed {
    fn write(&mut self, bytes: &[u8]) {
        self.0 ^= bytes.first_chunk().map_or(0, |&start| u64::from_le_bytes(start));
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

#[derive(Default)]
pub(super) struct Memo(Mutex<Generations>);

#[derive(Default)]
struct Generations {
    newer: Table,
    older: Table,
    /// How many have been looked for since one was last added.
    searches: usize,
}

impl Generations {
    fn add(&mut self, name: Name, cipher: Masked) {
        if self.newer.len() == GENERATION {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(name, cipher);
        self.searches = 0;
    }

    fn take(&mut self, name: &Name) -> Option<Masked> {
        self.searches += 1;
        if self.searches > 2 * GENERATION {
            // Keys are no longer tried, and what is left was opened on other nodes.
            *self = Self::default();
        }
        self.newer.remove(name).or_else(|| self.older.remove(name))
    }

    fn len(&self) -> usize {
        self.newer.len() + self.older.len()
    }
}

impl Memo {
    fn lock(&self) -> MutexGuard<'_, Generations> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl fmt::Debug for Memo {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Memo(..)")
    }
}

impl Keyring {
    /// Keeps each message's cipher.
    pub(super) fn remember<'a>(
        &self,
        info: &[u8],
        messages: impl Iterator<Item = (&'a Ciphertext<'a>, &'a Cipher)>,
    ) {
        let mut hash = self.hasher(info);
        let entries = Vec::from_iter(messages.filter_map(|(message, cipher)| {
            hash(message).map(|(name, mask)| (name, xor(cipher.to_bytes(), mask)))
        }));
        let mut kept = self.memo.lock();
        entries.into_iter().for_each(|(name, cipher)| kept.add(name, cipher));
    }

    /// Takes out the cipher of each of `messages` that has one.
    pub(super) fn recall(&self, info: &[u8], messages: &[Ciphertext<'_>]) -> Vec<Option<Cipher>> {
        if self.memo.lock().len() == 0 {
            return vec![None; messages.len()];
        }
        let mut hashes = Vec::from_iter(messages.iter().map(self.hasher(info)));
        let mut kept = self.memo.lock();
        let take = |hash: &mut Option<_>| {
            let (name, mask) = std::mem::take(hash.as_mut()?);
            Some(Cipher::from_bytes(xor(kept.take(&name)?, mask)))
        };
        let ciphers = hashes.iter_mut().map(take).collect();
        zeroize::optimization_barrier(hashes.as_slice());
        ciphers
    }

    /// Gives a message's name and mask, unless its key is unknown.
    fn hasher(&self, info: &[u8]) -> impl FnMut(&Ciphertext<'_>) -> Option<(Name, Masked)> {
        let mut hash_keys = BTreeMap::new();
        move |message| {
            let key = hash_keys.entry(message.config_id).or_insert_with(|| {
                let (kind, secret) = self.get(message.config_id)?.parts();
                let material = Zeroizing::new([&[kind as u8], &secret[..], info].concat());
                Some(Zeroizing::new(::blake3::derive_key("splitsum, the memo of HPKE ciphers", &material)))
            });
            let mut hash = [0; size_of::<Name>() + CIPHER_BYTES];
            ::blake3::Hasher::new_keyed(key.as_ref()?).update(message.enc).finalize_xof().fill(&mut hash);
            Some((*hash.first_chunk()?, *hash.last_chunk()?))
        }
    }
}

fn xor(bytes: Masked, mask: Masked) -> Masked {
    std::array::from_fn(|at| bytes[at] ^ mask[at])
}

#[cfg(test)]
mod tests {
    use dap::{KeyKind, Secret};

    use super::*;
    use crate::hpke::{PrivateKey, Sealed, begin_with, open_batch, seal};

    #[test]
    fn a_tried_message_is_recalled_once_and_only_for_its_own_key_and_info() {
        for kind in [KeyKind::X25519, KeyKind::XWing] {
            let [key, other] =
                [1, 2].map(|byte| PrivateKey::new(kind, &Secret::new(vec![byte; 32])).unwrap());
            let bytes = seal(&key.config(7), b"info", b"aad", b"start, rest").unwrap();
            let (enc, rest) = bytes[3..].split_at(u16::from_be_bytes([bytes[1], bytes[2]]).into());
            let ciphertext = Ciphertext { config_id: 7, enc, payload: &rest[4..] };
            let first = Keyring::from_iter([(7, key.clone())]);
            let [same, other] =
                [key, other].map(|key| Keyring::from_iter([(7, key)]).succeeding(Some(&first)));
            let open = |keys, info, aad| {
                let junk = Sealed { aad, ciphertext: Ciphertext { enc: &[9; 32], ..ciphertext } };
                let opened = open_batch(keys, info, &[junk, Sealed { aad, ciphertext }].repeat(2));
                Vec::from_iter(opened.iter().map(|text| text == Ok(b"start, rest")))
            };

            assert_eq!(begin_with(&first, b"info", &[ciphertext], b"other"), [false]);
            assert_eq!(first.memo.lock().len(), 0);
            assert_eq!(begin_with(&first, b"info", &[ciphertext], b"start"), [true]);
            assert_eq!([open(&other, b"info", b"aad"), open(&same, b"else", b"aad")], [[false; 4]; 2]);
            assert_eq!(first.memo.lock().len(), 1);
            assert_eq!(open(&same, b"info", b"aad"), [false, true, false, true]);
            assert_eq!(first.memo.lock().len(), 0);

            begin_with(&first, b"info", &[ciphertext], b"start");
            assert_eq!(open(&same, b"info", b"bad"), [false; 4]);
            // Only the copy that is opened with the kept cipher notices damage to that.
            begin_with(&first, b"info", &[ciphertext], b"start");
            first.memo.lock().newer.values_mut().for_each(|cipher| cipher[0] ^= 1);
            assert_eq!(open(&same, b"info", b"aad"), [false, false, false, true]);
        }
    }

    #[test]
    fn ciphers_that_are_never_taken_make_room_and_go_once_no_more_come() {
        let (mut kept, name) = (Generations::default(), |number: usize| (number as u128).to_le_bytes());
        (0..3 * GENERATION).for_each(|number| kept.add(name(number), [0; CIPHER_BYTES]));
        assert_eq!(kept.len(), 2 * GENERATION);
        assert!(kept.take(&name(GENERATION)).is_some());
        (0..2 * GENERATION).for_each(|_| assert!(kept.take(&name(0)).is_none()));
        assert_eq!(kept.newer.capacity() + kept.older.capacity(), 0);
    }
}

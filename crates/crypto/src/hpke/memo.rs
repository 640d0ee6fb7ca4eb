//! Keeps the cipher of each message whose key has been tried, so that opening it later repeats no public-key work.
//!
//! It is only a cache, in one process's memory: a message that it lacks costs the work again, with the same outcome. It holds no
//! plaintext, and no secret of its own. Each cipher is named and masked by a hash of the encapsulated key, keyed by the private
//! key and the info. So a cipher is only ever found for the inputs that gave it, and is lost with its private key.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Mutex, MutexGuard, PoisonError};

use dap::{Ciphertext, KeyKind};
use zeroize::Zeroizing;

use super::Keyring;
use super::schedule::Cipher;
use crate::blake3::keyed_batch;
use crate::simd::Backend;

/// A name picks one of up to this many sets, and each holds its latest few. That takes 12 MB, and keeps nearly all ciphers until
/// 100,000 more have come, which is as long as a saturated node's uploads wait for a job.
const SETS: usize = 1 << 16;
const SET_SIZE: usize = 4;
/// While one set is searched, the one this much later is fetched from memory.
const PREFETCH_AHEAD: usize = 8;

/// A name, and a mask or a masked cipher. The name 0 marks an empty place.
#[derive(Clone, Copy, Default)]
struct Entry {
    name: u128,
    words: [u128; 2],
}

impl zeroize::DefaultIsZeroes for Entry {}

#[derive(Default)]
pub(super) struct Memo(Mutex<Table>);

#[derive(Default)]
struct Table {
    /// It is empty while no keys are tried. Each set has its newest first.
    sets: Vec<[Entry; SET_SIZE]>,
    /// How many have been looked for since one was last added.
    searches: usize,
}

impl Table {
    fn add(&mut self, entry: Entry) {
        self.searches = 0;
        // A repeated upload replaces its own cipher.
        self.remove(entry.name);
        // The table grows to its full size before it drops anything.
        while self.sets.len() < SETS
            && self.sets.get(self.place_of(entry.name)).is_none_or(|set| set.iter().all(|old| old.name != 0))
        {
            let doubled = vec![Default::default(); (2 * self.sets.len()).max(1)];
            let old = std::mem::replace(&mut self.sets, doubled);
            old.into_iter().flatten().rev().filter(|old| old.name != 0).for_each(|old| self.put(old));
        }
        self.put(entry);
    }

    /// The number of sets is a power of two, or 0.
    fn place_of(&self, name: u128) -> usize {
        name as usize & self.sets.len().saturating_sub(1)
    }

    fn put(&mut self, entry: Entry) {
        let place = self.place_of(entry.name);
        let set = &mut self.sets[place];
        let room = set.iter().position(|old| old.name == 0).unwrap_or(SET_SIZE - 1);
        set.copy_within(..room, 1);
        set[0] = entry;
    }

    fn take(&mut self, name: u128) -> Option<[u128; 2]> {
        self.searches += 1;
        if self.searches > SETS * SET_SIZE {
            // Keys are no longer tried, and what is left was opened on other nodes.
            *self = Self::default();
        }
        self.remove(name)
    }

    fn remove(&mut self, name: u128) -> Option<[u128; 2]> {
        let place = self.place_of(name);
        let set = self.sets.get_mut(place).filter(|_| name != 0)?;
        Some(std::mem::take(set.iter_mut().find(|entry| entry.name == name)?).words)
    }

    fn prefetch(&self, later: Option<&Entry>) {
        if let Some(set) = later.and_then(|entry| self.sets.get(self.place_of(entry.name))) {
            crate::prefetch(set);
        }
    }
}

impl Memo {
    fn lock(&self) -> MutexGuard<'_, Table> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl fmt::Debug for Memo {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Memo(..)")
    }
}

impl Keyring {
    /// Keeps the cipher of each of `messages` that has one at its place in `ciphers`.
    pub(super) fn remember(&self, info: &[u8], messages: &[Ciphertext<'_>], ciphers: &[Option<&Cipher>]) {
        let masks = self.masks(info, messages);
        let mut table = self.memo.lock();
        for (index, (mask, cipher)) in masks.iter().zip(ciphers).enumerate() {
            table.prefetch(masks.get(index + PREFETCH_AHEAD));
            if let Some(cipher) = cipher {
                table.add(Entry { name: mask.name, words: xor(cipher.to_words(), mask.words) });
            }
        }
    }

    /// Takes out the cipher of each of `messages` that has one. It may end early.
    pub(super) fn recall(&self, info: &[u8], messages: &[Ciphertext<'_>]) -> Vec<Option<Cipher>> {
        if self.memo.lock().sets.is_empty() {
            return Vec::new();
        }
        let masks = self.masks(info, messages);
        let mut table = self.memo.lock();
        let take = |(index, mask): (usize, &Entry)| {
            table.prefetch(masks.get(index + PREFETCH_AHEAD));
            Some(Cipher::from_words(xor(table.take(mask.name)?, mask.words)))
        };
        masks.iter().enumerate().map(take).collect()
    }

    /// Each message's name and mask. It is empty for one that no key could open.
    fn masks(&self, info: &[u8], messages: &[Ciphertext<'_>]) -> Zeroizing<Vec<Entry>> {
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        for (index, message) in messages.iter().enumerate() {
            by_key.entry(message.config_id).or_default().push(index);
        }
        let mut masks = Zeroizing::new(vec![Entry::default(); messages.len()]);
        for (id, indexes) in by_key {
            let Some((kind, secret)) = self.get(id).map(|key| key.parts()) else { continue };
            let shorten = |index: usize| match kind {
                KeyKind::X25519 => Some((index, messages[index].enc.try_into().ok()?)),
                KeyKind::XWing => Some((index, *::blake3::hash(messages[index].enc).as_bytes())),
            };
            let (indexes, encs): (Vec<_>, Vec<[u8; 32]>) = indexes.into_iter().filter_map(shorten).unzip();
            let [names, low, high] = [0, 1, 2].map(|part| {
                let material = Zeroizing::new([&[part, kind as u8], &secret[..], info].concat());
                let key =
                    Zeroizing::new(::blake3::derive_key("splitsum, the memo of HPKE ciphers", &material));
                Zeroizing::new(keyed_batch(Backend::best(), &key, &encs))
            });
            for (at, index) in indexes.into_iter().enumerate() {
                masks[index] = Entry { name: names[at], words: [low[at], high[at]] };
            }
        }
        masks
    }
}

fn xor([a, b]: [u128; 2], [c, d]: [u128; 2]) -> [u128; 2] {
    [a ^ c, b ^ d]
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
            assert_eq!(count(&first.memo.lock()), 0);
            assert_eq!(begin_with(&first, b"info", &[ciphertext], b"start"), [true]);
            assert_eq!([open(&other, b"info", b"aad"), open(&same, b"else", b"aad")], [[false; 4]; 2]);
            let hashed = *::blake3::hash(enc).as_bytes();
            let forged = Sealed { aad: b"aad", ciphertext: Ciphertext { enc: &hashed, ..ciphertext } };
            assert!(open_batch(&same, b"info", &[forged]).get(0).is_err());
            assert_eq!(count(&first.memo.lock()), 1);
            assert_eq!(open(&same, b"info", b"aad"), [false, true, false, true]);
            assert_eq!(count(&first.memo.lock()), 0);

            begin_with(&first, b"info", &[ciphertext], b"start");
            assert_eq!(open(&same, b"info", b"bad"), [false; 4]);
            // Only the copy that is opened with the kept cipher notices damage to that.
            begin_with(&first, b"info", &[ciphertext], b"start");
            first.memo.lock().sets.iter_mut().flatten().for_each(|entry| entry.words[0] ^= 1);
            assert_eq!(open(&same, b"info", b"aad"), [false, false, false, true]);
        }
    }

    fn count(table: &Table) -> usize {
        table.sets.iter().flatten().filter(|entry| entry.name != 0).count()
    }

    #[test]
    fn ciphers_that_are_never_taken_make_room_and_go_once_no_more_come() {
        let (mut table, name) = (Table::default(), |number: usize| (number * SETS) as u128);
        (1..=5).for_each(|number| table.add(Entry { name: name(number), words: [name(number); 2] }));
        assert_eq!(
            [1, 3, 3, 0].map(|number| table.take(name(number))),
            [None, Some([name(3); 2]), None, None]
        );
        table.add(Entry { name: name(6), words: [0; 2] });
        assert_eq!(table.take(name(2)), Some([name(2); 2]));
        (0..SETS * SET_SIZE).for_each(|_| assert!(table.take(1).is_none()));
        assert_eq!(table.sets.capacity(), 0);
    }
}

//! A message's AES key and nonce, encrypted so that they can be stored in place of its encapsulated key.
//!
//! A Leader that has tried its key on an upload stores the report so, and whichever node opens it repeats no public-key work.
//! The wrapping key follows from the private key alone. So a wrapped cipher tells just as much as the encapsulated key did, to the
//! same people, and is lost with the private key.
//!
//! It is two blocks of AES-256: the key, and the nonce with four zeros. Both are outputs of HKDF that nobody can choose, and
//! repeat only where the encapsulated key does, so they need no mode of operation. The message's own tag authenticates them.

use std::collections::BTreeMap;

use aws_lc_rs::cipher::{AES_256, DecryptingKey, DecryptionContext, EncryptingKey, UnboundCipherKey};
use dap::Ciphertext;
use zeroize::Zeroizing;

use super::keys::Private;
use super::schedule::Cipher;
use super::{Keyring, wipe};

/// What takes the place of the first 32 bytes of an encapsulated key.
pub type Wrapped = [u8; 32];

/// One private key's wrapping key.
pub(super) struct Wrapper(EncryptingKey, DecryptingKey);

impl Wrapper {
    pub(super) fn of(key: &Private) -> Self {
        let (kind, secret) = key.parts();
        let material = Zeroizing::new([&[kind as u8], &secret[..]].concat());
        let secret = Zeroizing::new(::blake3::derive_key("splitsum, wrapped HPKE ciphers", &material));
        let key = || UnboundCipherKey::new(&AES_256, &*secret).expect("it has 32 bytes");
        Self(EncryptingKey::ecb(key()).expect("it is AES"), DecryptingKey::ecb(key()).expect("it is AES"))
    }
}

impl Keyring {
    /// Wraps the cipher of each of `messages` that has one at its place in `ciphers`.
    pub(super) fn wrap(
        &self,
        messages: &[Ciphertext<'_>],
        ciphers: &[Option<&Cipher>],
    ) -> Vec<Option<Wrapped>> {
        let mut all = vec![None; messages.len()];
        for (Wrapper(key, _), indexes) in self.by_wrapper(messages, |index| ciphers[index].is_some()) {
            let mut blocks = Vec::with_capacity(indexes.len());
            blocks.extend(indexes.iter().filter_map(|&index| ciphers[index]).map(Cipher::to_bytes));
            key.encrypt(blocks.as_flattened_mut()).expect("they are whole blocks");
            indexes.into_iter().zip(blocks).for_each(|(index, wrapped)| all[index] = Some(wrapped));
        }
        all
    }

    /// The cipher of each of `messages` that seems to hold a wrapped one. So does one encapsulated key in 2^32.
    pub(super) fn unwrap(&self, messages: &[Ciphertext<'_>]) -> Vec<Option<Cipher>> {
        let mut all = vec![None; messages.len()];
        let wrapped = |index: usize| messages[index].enc.first_chunk().copied();
        for (Wrapper(_, key), indexes) in self.by_wrapper(messages, |index| wrapped(index).is_some()) {
            let mut blocks = Vec::<Wrapped>::with_capacity(indexes.len());
            blocks.extend(indexes.iter().filter_map(|&index| wrapped(index)));
            key.decrypt(blocks.as_flattened_mut(), DecryptionContext::None).expect("they are whole blocks");
            indexes
                .into_iter()
                .zip(&blocks)
                .for_each(|(index, bytes)| all[index] = Cipher::from_bytes(bytes));
            wipe(blocks.as_flattened_mut());
        }
        all
    }

    /// The indexes of the wanted `messages`, for each key that is held.
    fn by_wrapper(
        &self,
        messages: &[Ciphertext<'_>],
        is_wanted: impl Fn(usize) -> bool,
    ) -> impl Iterator<Item = (&Wrapper, Vec<usize>)> {
        let mut by_id = BTreeMap::<_, Vec<_>>::new();
        for index in (0..messages.len()).filter(|&index| is_wanted(index)) {
            by_id.entry(messages[index].config_id).or_default().push(index);
        }
        by_id.into_iter().filter_map(|(id, indexes)| Some((self.wrapper(id)?, indexes)))
    }
}

#[cfg(test)]
mod tests {
    use dap::{KeyKind, Secret};

    use super::*;
    use crate::hpke::{Openers, Plaintexts, PrivateKey, begin_with, open, seal};
    use crate::simd::Backend;

    const TEXT: &[u8] = b"start, rest";

    fn key(kind: KeyKind, byte: u8) -> (PrivateKey, Keyring) {
        let key = PrivateKey::new(kind, &Secret::new(vec![byte; 32])).unwrap();
        (key.clone(), Keyring::from_iter([(7, key)]))
    }

    /// Whether it opens, between a key of low order and one that is too short.
    fn opens(keys: &Keyring, message: Ciphertext<'_>, aad: &[u8]) -> bool {
        let batch = [Ciphertext { enc: &[0; 32], ..message }, message, Ciphertext { enc: &[9], ..message }];
        let (openers, mut out) = (Openers::of_stored(keys, b"info", &batch), Plaintexts::default());
        (0..3).for_each(|index| openers.open(index, aad, b"start", &mut out));
        assert!(out.iter().len() == 3 && out.get(0).is_err() && out.get(2).is_err());
        out.get(1) == Ok(TEXT)
    }

    #[test]
    fn a_wrapped_cipher_opens_its_message_at_any_node_but_only_with_its_private_key() {
        for kind in [KeyKind::X25519, KeyKind::XWing] {
            let [(key, first), (_, same), (_, other)] = [1, 1, 2].map(|byte| key(kind, byte));
            let bytes = seal(&key.config(7), b"info", b"aad", TEXT).unwrap();
            let sent = Ciphertext::decode(&bytes).unwrap();
            assert_eq!(begin_with(&other, b"info", &[sent], |_| *b"start"), [None]);
            let tried = begin_with(&first, b"info", &[sent; 2], |index| [*b"other", *b"start"][index]);
            let [None, Some(wrapped)] = tried[..] else { panic!("{tried:?}") };
            let stored = Ciphertext { enc: &[&wrapped, &sent.enc[32..]].concat(), ..sent };
            assert!(opens(&same, stored, b"aad") && opens(&same, sent, b"aad"));
            assert!(!opens(&other, stored, b"aad") && !opens(&same, stored, b"bad"));
            // Nothing from the network is unwrapped.
            assert!(open(&key, b"info", b"aad", &stored).is_err());
            assert_eq!(begin_with(&first, b"info", &[stored], |_| *b"start"), [None]);
        }
    }

    #[test]
    fn an_encapsulated_key_that_happens_to_unwrap_still_opens_its_message() {
        let keys = key(KeyKind::X25519, 1).1;
        let message = Ciphertext { config_id: 7, enc: &[], payload: &[0; 16] };
        let enc = keys.wrap(&[message], &[Some(&Cipher::default())])[0].unwrap();
        let (message, mut payload) = (Ciphertext { enc: &enc, ..message }, TEXT.to_vec());
        Openers::new(Backend::best(), &keys, b"info", &[message]).ciphers[0].seal(
            Backend::best(),
            b"aad",
            &mut payload,
        );
        assert!(keys.unwrap(&[message])[0].is_some());
        assert!(opens(&keys, Ciphertext { payload: &payload, ..message }, b"aad"));
    }

    /// Stored reports hold these bytes.
    #[test]
    fn the_wrapping_never_changes() {
        let cipher = Cipher::from_bytes(&std::array::from_fn(|at| if at < 28 { at as u8 } else { 0 }));
        let message = Ciphertext { config_id: 7, enc: &[], payload: &[] };
        let wrap = |kind| hex::encode(key(kind, 1).1.wrap(&[message], &[cipher.as_ref()])[0].unwrap());
        assert_eq!(
            [KeyKind::X25519, KeyKind::XWing].map(wrap),
            [
                "47b049db36ffca0042df290cb9d032d21667a9e3ffb5f69e8529a0332afc98c2",
                "2dbe17463d6d1f0beef450e3a71b2f9aec078a62936faa66da3c33508e5808b3"
            ]
        );
    }
}

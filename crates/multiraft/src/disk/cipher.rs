//! Encryption at rest, with AES-256-GCM.
//!
//! A busy node encrypts more messages in a month than one AES-GCM key may take with random nonces. So each
//! message draws 24 random bytes: half derive a key of its own by HMAC, and half are the nonce. They follow
//! the ciphertext and its tag.

use std::io;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hmac;

const RANDOM_BYTES: usize = 2 * NONCE_LEN;
/// What follows a ciphertext: its tag, and the random bytes.
const TRAILER_BYTES: usize = MAX_TAG_LEN + RANDOM_BYTES;

/// The storage key, ready for use.
pub(crate) struct Cipher(hmac::Key);

impl Cipher {
    pub(crate) fn new(key: &[u8; 32]) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, key))
    }

    /// Encrypts one message. `context` is authenticated, so the result cannot be moved elsewhere.
    pub(crate) fn encrypt(&self, context: &[u8], plain: &[u8]) -> Vec<u8> {
        let mut encrypted = Vec::with_capacity(plain.len() + TRAILER_BYTES);
        encrypted.extend_from_slice(plain);
        let trailer = self.encrypt_in_place(context, &mut encrypted);
        encrypted.extend_from_slice(&trailer);
        encrypted
    }

    /// The same with no copy. Returns the bytes that must follow `message`.
    pub(crate) fn encrypt_in_place(&self, context: &[u8], message: &mut [u8]) -> [u8; TRAILER_BYTES] {
        let random: [u8; RANDOM_BYTES] = rand::random();
        let (key, nonce) = self.derive(&random);
        let tag = key
            .seal_in_place_separate_tag(nonce, Aad::from(context), message)
            .expect("far below GCM's limit");
        let mut trailer = [0; TRAILER_BYTES];
        trailer[..MAX_TAG_LEN].copy_from_slice(tag.as_ref());
        trailer[MAX_TAG_LEN..].copy_from_slice(&random);
        trailer
    }

    /// Decrypts one message. Callers verify a checksum first, so a failure here means the wrong key, not
    /// damage.
    pub(crate) fn decrypt(&self, context: &[u8], encrypted: &[u8]) -> io::Result<Vec<u8>> {
        let mut plain = encrypted.to_vec();
        let len = self.decrypt_in_place(context, &mut plain)?;
        plain.truncate(len);
        Ok(plain)
    }

    /// The same with no copy. The message is left at the start of `encrypted`, and its length is returned.
    pub(crate) fn decrypt_in_place(&self, context: &[u8], encrypted: &mut [u8]) -> io::Result<usize> {
        let wrong = || io::Error::new(io::ErrorKind::InvalidInput, "was written under another storage key");
        let (message, random) = encrypted.split_last_chunk_mut().ok_or_else(wrong)?;
        let (key, nonce) = self.derive(random);
        Ok(key.open_in_place(nonce, Aad::from(context), message).map_err(|_| wrong())?.len())
    }

    fn derive(&self, random: &[u8; RANDOM_BYTES]) -> (LessSafeKey, Nonce) {
        let (salt, nonce) = random.split_at(NONCE_LEN);
        let key = UnboundKey::new(&AES_256_GCM, hmac::sign(&self.0, salt).as_ref()).expect("32 bytes");
        (LessSafeKey::new(key), Nonce::try_assume_unique_for_key(nonce).expect("12 bytes"))
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_two_messages_share_a_key_stream() {
        let cipher = super::Cipher::new(&[1; 32]);
        let [first, second] = [(); 2].map(|()| cipher.encrypt(b"context", &[0; 32]));
        assert_ne!(first[..32], second[..32]);
    }
}

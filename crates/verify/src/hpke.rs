//! HPKE (RFC 9180) in base mode, for the suite that DAP requires: X25519, HKDF-SHA256 and AES-128-GCM.
//!
//! Work is done in batches. An item that fails does so alone, and leaves no plaintext behind.

mod keys;
mod schedule;
#[cfg(test)]
mod tests;

use std::fmt;
use std::ops::Range;

use aws_lc_rs::aead::Aad;
use dap::{Ciphertext, HpkeConfig};
use zeroize::Zeroizing;

pub use self::keys::{Keyring, PrivateKey, Recipient, supports};
use self::schedule::Schedule;

const TAG_BYTES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("an HPKE private key has 32 bytes")]
    BadPrivateKey,
    #[error("the HPKE configuration is not a usable key for X25519, HKDF-SHA256 and AES-128-GCM")]
    UnsupportedConfig,
    #[error("no HPKE key has the ciphertext's configuration ID")]
    UnknownKey,
    #[error("the ciphertext is damaged, or was made for another key or context")]
    BadCiphertext,
}

/// One item for [`open_batch`].
#[derive(Clone, Copy)]
pub struct Sealed<'a> {
    pub aad: &'a [u8],
    pub ciphertext: Ciphertext<'a>,
}

/// One item for [`seal_batch`].
#[derive(Clone, Copy)]
pub struct Message<'a> {
    pub aad: &'a [u8],
    pub plaintext: &'a [u8],
}

/// Encrypts one message, and returns an encoded `HpkeCiphertext`.
pub fn seal(config: &HpkeConfig, info: &[u8], aad: &[u8], plaintext: &[u8]) -> Result<Vec<u8>, Error> {
    Ok(seal_batch(&Recipient::new(config)?, info, &[Message { aad, plaintext }]).remove(0))
}

/// Decrypts one message, whatever configuration ID it names.
pub fn open(
    key: &PrivateKey,
    info: &[u8],
    aad: &[u8],
    ciphertext: &Ciphertext<'_>,
) -> Result<Vec<u8>, Error> {
    let keys = Keyring::from_iter([(ciphertext.config_id, key.clone())]);
    open_batch(&keys, info, &[Sealed { aad, ciphertext: *ciphertext }]).get(0).map(Vec::from)
}

/// Encrypts each message under a fresh ephemeral key, and returns the encoded `HpkeCiphertext`s.
pub fn seal_batch(recipient: &Recipient, info: &[u8], messages: &[Message<'_>]) -> Vec<Vec<u8>> {
    let schedule = Schedule::new(info);
    let seal = |message: &Message<'_>| {
        let ephemeral = PrivateKey::generate();
        let dh = ephemeral.agree(&recipient.public).expect("a recipient's key is not of low order");
        let (key, nonce) = schedule.derive(&dh, ephemeral.public(), &recipient.public);
        let mut payload = Vec::with_capacity(message.plaintext.len() + TAG_BYTES);
        payload.extend(message.plaintext);
        key.seal_in_place_append_tag(nonce, Aad::from(message.aad), &mut payload).expect("under 64 GB");
        let mut out = Vec::new();
        Ciphertext { config_id: recipient.id, enc: ephemeral.public(), payload: &payload }.encode(&mut out);
        out
    };
    messages.iter().map(seal).collect()
}

/// Decrypts each item with the key that its configuration ID names.
pub fn open_batch(keys: &Keyring, info: &[u8], items: &[Sealed<'_>]) -> Plaintexts {
    let schedule = Schedule::new(info);
    let total = items.iter().map(|item| item.ciphertext.payload.len()).sum();
    let mut bytes = Zeroizing::new(vec![0; total]);
    let mut end = 0;
    let open = |Sealed { aad, ciphertext }: &Sealed<'_>| {
        let private = keys.get(ciphertext.config_id).ok_or(Error::UnknownKey)?;
        let enc = ciphertext.enc.try_into().map_err(|_| Error::BadCiphertext)?;
        let (body, tag) = ciphertext.payload.split_last_chunk::<TAG_BYTES>().ok_or(Error::BadCiphertext)?;
        let dh = private.agree(enc).ok_or(Error::BadCiphertext)?;
        let (key, nonce) = schedule.derive(&dh, enc, private.public());
        let range = end..end + body.len();
        key.open_separate_gather(nonce, Aad::from(aad), body, tag, &mut bytes[range.clone()])
            .map_err(|_| Error::BadCiphertext)?;
        end = range.end;
        Ok(range)
    };
    let items = items.iter().map(open).collect();
    Plaintexts { bytes, items }
}

/// The outcome of each item of a batch, in order. The plaintexts share a buffer that is wiped on drop.
pub struct Plaintexts {
    bytes: Zeroizing<Vec<u8>>,
    items: Vec<Result<Range<usize>, Error>>,
}

impl Plaintexts {
    pub fn get(&self, index: usize) -> Result<&[u8], Error> {
        self.items[index].clone().map(|range| &self.bytes[range])
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = Result<&[u8], Error>> {
        (0..self.items.len()).map(|index| self.get(index))
    }
}

impl fmt::Debug for Plaintexts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Plaintexts(..)")
    }
}

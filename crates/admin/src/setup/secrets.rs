//! Bearer tokens, and the fingerprints by which people compare keys.

use aws_lc_rs::digest::Digest;
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use dap::Secret;

/// A new bearer token: 256 random bits in base64url.
pub fn new_token() -> Secret {
    Secret::new(BASE64_URL_SAFE_NO_PAD.encode(rand::random::<[u8; 32]>()))
}

/// Formats the first 128 bits of a hash as a fingerprint, in groups that can be read aloud.
pub(super) fn short_hash(hash: Digest) -> String {
    hash.as_ref()[..16].chunks(4).map(hex::encode).collect::<Vec<_>>().join("-")
}

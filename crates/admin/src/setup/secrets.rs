//! Bearer tokens.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use dap::Secret;

const TOKEN_BYTES: usize = 32;

/// A new bearer token: 256 random bits in base64url.
pub fn new_token() -> Secret {
    Secret::new(BASE64_URL_SAFE_NO_PAD.encode(rand::random::<[u8; TOKEN_BYTES]>()))
}

/// Whether [`new_token`] could have made this.
pub fn is_token(text: &str) -> bool {
    BASE64_URL_SAFE_NO_PAD.decode(text).is_ok_and(|bytes| bytes.len() == TOKEN_BYTES)
}

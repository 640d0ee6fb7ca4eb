//! Bearer tokens.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use dap::Secret;

/// A new bearer token: 256 random bits in base64url.
pub fn new_token() -> Secret {
    Secret::new(BASE64_URL_SAFE_NO_PAD.encode(rand::random::<[u8; 32]>()))
}

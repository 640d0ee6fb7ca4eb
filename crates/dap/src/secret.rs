//! Bytes that must not reach a log.

use std::fmt;

use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

/// A key or a token. It cannot be printed or compared by accident, and is wiped when dropped.
#[derive(Clone, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Secret(#[serde(with = "crate::id::bytes_or_text")] Vec<u8>);

impl Secret {
    /// Takes the bytes. Any copy that the caller keeps is not wiped.
    pub fn new(bytes: impl Into<Vec<u8>>) -> Self {
        Self(bytes.into())
    }

    /// The bytes themselves. The name makes each use easy to search for.
    pub fn expose(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

impl Drop for Secret {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_secret_prints_nothing_of_itself() {
        assert_eq!(format!("{:?}", super::Secret::new("hidden")), "Secret(..)");
    }
}

//! Randomness straight from the system.
//!
//! A generator in memory is copied by a fork or a snapshot, and each copy then draws the same report IDs, masks and tokens.

/// Random bytes, fit for secrets.
pub fn bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the system has randomness");
    bytes
}

/// A random number.
pub fn number() -> u64 {
    u64::from_ne_bytes(bytes())
}

/// A random number from 0 to 1.
pub fn fraction() -> f64 {
    number() as f64 / u64::MAX as f64
}

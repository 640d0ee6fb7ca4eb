//! Arithmetic on keys: where a key lies in a sorted file, and how the filters hash it.

/// A one-to-one map under which counters spread as evenly as hashes do. Everything below [`crate::Index`]
/// sees only spread keys.
pub(crate) fn spread(key: u128) -> u128 {
    key.wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835)
}

/// Where a key lies among all keys, as a fraction of 2^64.
pub(crate) fn place(key: u128) -> u64 {
    (key >> 64) as u64
}

/// 64 bits that depend on the whole key and are unrelated to its place.
pub(crate) fn hash(key: u128) -> u64 {
    let (high, low) = scale(place(key) ^ key as u64, 0xd6e8_feb8_6659_fd93);
    high ^ low
}

/// Multiplies a fraction of 2^64 by `parts`, giving the whole part and the fraction that is left.
pub(crate) fn scale(fraction: u64, parts: u64) -> (u64, u64) {
    let product = u128::from(fraction) * u128::from(parts);
    ((product >> 64) as u64, product as u64)
}

//! Prio3's two fields, one element at a time. An element is a `u128` below the modulus.

use dap::Field;
use prio::field::{Field64, Field128};

/// Scalar arithmetic, for sums and for the constants that the vector kernels use.
pub(crate) trait Arithmetic {
    /// Reads little-endian integers, without checking that they are below the modulus.
    fn decode(self, bytes: &[u8]) -> impl Iterator<Item = u128>;

    fn encode(self, elements: &[u128]) -> Vec<u8>;

    /// Adds one encoded vector to another.
    fn add_encoded(self, sum: &mut [u8], other: &[u8]);

    /// Encodes the sum of under 2^31 encoded vectors, given the sum of each of their 64-bit words.
    fn reduce_words(self, sums: &[u128]) -> Vec<u8>;

    /// `b` is below the modulus, and the sum is below twice that.
    fn add(self, a: u128, b: u128) -> u128;

    fn sub(self, a: u128, b: u128) -> u128;

    fn mul(self, a: u128, b: u128) -> u128;

    /// The time taken depends on the exponent.
    fn pow(self, base: u128, exponent: u128) -> u128;

    /// The inverse of `n`, a power of two.
    fn inverse_of_order(self, n: usize) -> u128;

    /// The powers of the specification's principal root of unity of order `n`, a power of two.
    fn roots(self, n: usize) -> Vec<u128>;
}

impl Arithmetic for Field {
    fn decode(self, bytes: &[u8]) -> impl Iterator<Item = u128> {
        bytes.chunks_exact(self.bytes()).map(|element| {
            let mut wide = [0; 16];
            wide[..element.len()].copy_from_slice(element);
            u128::from_le_bytes(wide)
        })
    }

    fn encode(self, elements: &[u128]) -> Vec<u8> {
        elements.iter().flat_map(|element| element.to_le_bytes().into_iter().take(self.bytes())).collect()
    }

    fn add_encoded(self, sum: &mut [u8], other: &[u8]) {
        assert_eq!(sum.len(), other.len(), "only shares of one task are added");
        match self {
            Self::F64 => {
                for (a, b) in sum.as_chunks_mut().0.iter_mut().zip(other.as_chunks().0) {
                    let total = Self::F64.add(u64::from_le_bytes(*a).into(), u64::from_le_bytes(*b).into());
                    *a = (total as u64).to_le_bytes();
                }
            }
            Self::F128 => {
                for (a, b) in sum.as_chunks_mut().0.iter_mut().zip(other.as_chunks().0) {
                    *a = Self::F128.add(u128::from_le_bytes(*a), u128::from_le_bytes(*b)).to_le_bytes();
                }
            }
        }
    }

    fn reduce_words(self, sums: &[u128]) -> Vec<u8> {
        // What overflows an encoding counts for as much as the modulus falls short of that.
        let shortfall = self.modulus().wrapping_neg() & u128::MAX >> (128 - 8 * self.bytes());
        let low = |sum: u128| u128::from(sum as u64);
        let mut bytes = Vec::with_capacity(8 * sums.len());
        match self {
            Self::F64 => {
                for &sum in sums {
                    bytes.extend((Self::F64.add(low(sum), (sum >> 64) * shortfall) as u64).to_le_bytes());
                }
            }
            Self::F128 => {
                for &[first, second] in sums.as_chunks().0 {
                    let second = second + (first >> 64);
                    bytes.extend(
                        Self::F128.add(low(first) | second << 64, (second >> 64) * shortfall).to_le_bytes(),
                    );
                }
            }
        }
        bytes
    }

    #[inline]
    fn add(self, a: u128, b: u128) -> u128 {
        self.sub(a, self.modulus() - b)
    }

    #[inline]
    fn sub(self, a: u128, b: u128) -> u128 {
        let (difference, borrowed) = a.overflowing_sub(b);
        // The compiler branches on a mask that it can see through, even after `select_unpredictable`.
        let mask = std::hint::black_box(-i64::from(borrowed));
        difference.wrapping_add(self.modulus() & mask as u128)
    }

    fn mul(self, a: u128, b: u128) -> u128 {
        match self {
            Self::F64 => u64::from(Field64::from(a as u64) * Field64::from(b as u64)).into(),
            Self::F128 => (Field128::from(a) * Field128::from(b)).into(),
        }
    }

    fn pow(self, base: u128, exponent: u128) -> u128 {
        (0..u128::BITS - exponent.leading_zeros()).rev().fold(1, |power, bit| {
            let square = self.mul(power, power);
            if exponent >> bit & 1 == 1 { self.mul(square, base) } else { square }
        })
    }

    fn inverse_of_order(self, n: usize) -> u128 {
        self.modulus() - (self.modulus() - 1) / n as u128
    }

    fn roots(self, n: usize) -> Vec<u128> {
        let root = self.pow(7, (self.modulus() - 1) / n as u128);
        std::iter::successors(Some(1), |&power| Some(self.mul(power, root))).take(n).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_sums_of_words_are_reduced() {
        for field in [Field::F64, Field::F128] {
            let p = field.modulus();
            for value in [0, 1, p / 2, p / 2 + 1, p / 3 + 1, u128::from(u32::MAX), p - 2, p - 1] {
                for count in [0, 1, 2, 3, 1 << 20, (1 << 31) - 1] {
                    let encoded = field.encode(&[value]);
                    let words = encoded.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
                    let sums = Vec::from_iter(words.map(|word| u128::from(word) * count));
                    assert_eq!(field.reduce_words(&sums), field.encode(&[field.mul(value, count)]));
                }
            }
        }
    }
}

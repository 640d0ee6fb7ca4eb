//! One lane in an ordinary register: for any processor, and for a report on its own.

use std::hint::black_box;

use super::{Kind, Lanes, MAX_LANES, operators};

#[derive(Clone, Copy)]
pub(super) struct Portable(u64);

operators! { Portable:
    Add::add(a, b: Self) => Self(a.0.wrapping_add(b.0));
    Sub::sub(a, b: Self) => Self(a.0.wrapping_sub(b.0));
    BitAnd::bitand(a, b: Self) => Self(a.0 & b.0);
    BitOr::bitor(a, b: Self) => Self(a.0 | b.0);
    BitXor::bitxor(a, b: Self) => Self(a.0 ^ b.0);
    Shl::shl(a, bits: u32) => Self(a.0.wrapping_shl(bits));
    Shr::shr(a, bits: u32) => Self(a.0.wrapping_shr(bits));
}

impl Portable {
    /// Hides from the compiler that a mask has two values, or it may turn the mask's uses into branches.
    #[inline(always)]
    fn mask(set: bool) -> Self {
        Self(black_box(u64::from(set).wrapping_neg()))
    }

    #[inline(always)]
    fn halves(self, other: Self, each: impl Fn(u32, u32) -> u32) -> Self {
        let half = |shift: u32| u64::from(each((self.0 >> shift) as u32, (other.0 >> shift) as u32)) << shift;
        Self(half(0) | half(32))
    }
}

impl Lanes for Portable {
    const N: usize = 1;
    const KIND: Kind = Kind::Portable;

    #[inline(never)]
    fn outline<R>(body: impl FnOnce() -> R) -> R {
        body()
    }

    #[inline(always)]
    fn splat(value: u64) -> Self {
        Self(value)
    }

    #[inline(always)]
    fn from_array(values: [u64; MAX_LANES]) -> Self {
        Self(values[0])
    }

    #[inline(always)]
    fn to_array(self) -> [u64; MAX_LANES] {
        [self.0, 0, 0, 0, 0, 0, 0, 0]
    }

    #[inline(always)]
    fn load_rows<'a>(mut row: impl FnMut(usize) -> &'a [u8; 64]) -> [Self; 8] {
        let words = row(0).as_chunks().0;
        std::array::from_fn(|index| Self(u64::from_le_bytes(words[index])))
    }

    #[inline(always)]
    fn store_rows(words: [Self; 8], mut put: impl FnMut(usize, [u8; 64])) {
        put(0, words.map(|word| word.0.to_le_bytes()).as_flattened().try_into().expect("8 words of 8 bytes"));
    }

    #[inline(always)]
    fn and_not(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    #[inline(always)]
    fn less_than(self, other: Self) -> Self {
        Self::mask(self.0 < other.0)
    }

    #[inline(always)]
    fn equals(self, other: Self) -> Self {
        Self::mask(self.0 == other.0)
    }

    #[inline(always)]
    fn top_bits(self) -> u32 {
        (self.0 >> 63) as u32
    }

    #[inline(always)]
    fn mul_32(self, other: Self) -> Self {
        Self(u64::from(self.0 as u32) * u64::from(other.0 as u32))
    }

    #[inline(always)]
    fn add_halves(self, other: Self) -> Self {
        self.halves(other, u32::wrapping_add)
    }

    #[inline(always)]
    fn shr_halves(self, bits: u32) -> Self {
        self.halves(self, |half, _| half >> bits)
    }

    #[inline(always)]
    fn rotate_right_halves(self, bits: u32) -> Self {
        self.halves(self, |half, _| half.rotate_right(bits))
    }
}

//! Vectors of 16-byte blocks, with the VAES and VPCLMULQDQ instructions: two blocks with AVX2, and four with AVX-512.
//!
//! As in [`crate::simd`], the types are private, and [`run`] names one only on a processor that has its instructions.
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::mem::transmute;

use super::{
    Context,
    kernel::{self, Text},
};
use crate::simd::Kind;

/// `N` blocks. Unless it says otherwise, an operation treats each block by itself.
pub(super) trait Blocks: Copy {
    const N: usize;

    /// A little-endian number in every block.
    fn splat(value: u128) -> Self;
    /// Up to `N` blocks' worth of bytes, followed by zeros.
    fn load(bytes: &[u8]) -> Self;
    /// Fills up to `N` blocks' worth of bytes.
    fn store(self, bytes: &mut [u8]);
    /// The first block, as a little-endian number.
    fn first(self) -> u128;
    /// The first block, in every block.
    fn spread_first(self) -> Self;
    /// The XOR of all blocks, in the first, with zeros in the others.
    fn sum(self) -> Self;
    /// `self` in the blocks whose place, counted from the last, has this bit set, and `other` in the rest.
    fn where_place_has(self, bit: usize, other: Self) -> Self;
    fn xor(self, other: Self) -> Self;
    fn add_words(self, other: Self) -> Self;
    /// Takes each byte from the place that `order` names, or zero where its top bit is set.
    fn shuffle(self, order: u128) -> Self;
    fn aes_round(self, key: Self) -> Self;
    fn aes_last_round(self, key: Self) -> Self;
    /// The carry-less product of the two low halves.
    fn multiply_low(self, other: Self) -> Self;
    /// That of the two high halves.
    fn multiply_high(self, other: Self) -> Self;
}

/// Encrypts or decrypts `text`, and returns its tag. It is `None` if the back end has no vector AES.
#[inline(always)]
pub(super) fn run(context: Context<'_>, text: impl Text) -> Option<u128> {
    #[target_feature(enable = "avx2,aes,vaes,vpclmulqdq")]
    fn two(context: Context<'_>, text: impl Text) -> u128 {
        kernel::crypt::<Two>(context, text)
    }
    #[target_feature(enable = "avx512f,avx512bw,avx512vl,aes,vaes,vpclmulqdq")]
    fn four(context: Context<'_>, text: impl Text) -> u128 {
        kernel::crypt::<Four>(context, text)
    }
    let has_vector_aes = is_x86_feature_detected!("aes")
        && is_x86_feature_detected!("vaes")
        && is_x86_feature_detected!("vpclmulqdq");
    match context.backend.kind() {
        // SAFETY: the back end vouches for the rest of the instructions.
        Kind::Ifma if has_vector_aes => Some(unsafe { four(context, text) }),
        // SAFETY: likewise.
        Kind::Avx2 if has_vector_aes => Some(unsafe { two(context, text) }),
        _ => None,
    }
}

/// Defines methods whose bodies are intrinsics that touch no memory.
macro_rules! intrinsics {
    ($(fn $name:ident($($parameters:tt)*) -> $result:ty $body:block)*) => {$(
        #[inline(always)]
        fn $name($($parameters)*) -> $result {
            // SAFETY: only `run` names this type, once it has found the instructions. Every transmuted type has
            // 16 bytes, and admits every bit pattern.
            unsafe { $body }
        }
    )*};
}

#[derive(Clone, Copy)]
struct Two(__m256i);

impl Blocks for Two {
    const N: usize = 2;

    #[inline(always)]
    fn load(bytes: &[u8]) -> Self {
        let whole = bytes.try_into().unwrap_or_else(|_| {
            let mut padded = [0; 32];
            padded[..bytes.len()].copy_from_slice(bytes);
            padded
        });
        // SAFETY: the sizes agree, and both types admit every bit pattern.
        Self(unsafe { transmute::<[u8; 32], __m256i>(whole) })
    }

    #[inline(always)]
    fn store(self, bytes: &mut [u8]) {
        // SAFETY: as above.
        bytes.copy_from_slice(&unsafe { transmute::<__m256i, [u8; 32]>(self.0) }[..bytes.len()]);
    }

    intrinsics! {
        fn splat(value: u128) -> Self { Self(_mm256_broadcastsi128_si256(transmute::<u128, __m128i>(value))) }
        fn first(self) -> u128 { transmute::<__m128i, u128>(_mm256_castsi256_si128(self.0)) }
        fn spread_first(self) -> Self { Self(_mm256_permute2x128_si256::<0>(self.0, self.0)) }
        fn sum(self) -> Self {
            let sum = _mm_xor_si128(_mm256_castsi256_si128(self.0), _mm256_extracti128_si256::<1>(self.0));
            Self(_mm256_zextsi128_si256(sum))
        }
        fn where_place_has(self, _: usize, other: Self) -> Self { Self(_mm256_blend_epi32::<0x0f>(other.0, self.0)) }
        fn xor(self, other: Self) -> Self { Self(_mm256_xor_si256(self.0, other.0)) }
        fn add_words(self, other: Self) -> Self { Self(_mm256_add_epi32(self.0, other.0)) }
        fn shuffle(self, order: u128) -> Self { Self(_mm256_shuffle_epi8(self.0, Self::splat(order).0)) }
        fn aes_round(self, key: Self) -> Self { Self(_mm256_aesenc_epi128(self.0, key.0)) }
        fn aes_last_round(self, key: Self) -> Self { Self(_mm256_aesenclast_epi128(self.0, key.0)) }
        fn multiply_low(self, other: Self) -> Self { Self(_mm256_clmulepi64_epi128::<0x00>(self.0, other.0)) }
        fn multiply_high(self, other: Self) -> Self { Self(_mm256_clmulepi64_epi128::<0x11>(self.0, other.0)) }
    }
}

#[derive(Clone, Copy)]
struct Four(__m512i);

/// A bit for each of the first `len` bytes of a vector, and no more than 64.
#[inline(always)]
fn first_bytes(len: usize) -> __mmask64 {
    if len >= 64 { u64::MAX } else { (1 << len) - 1 }
}

impl Blocks for Four {
    const N: usize = 4;

    #[inline(always)]
    fn load(bytes: &[u8]) -> Self {
        // SAFETY: `run` has found the instruction, and the mask keeps it within the slice.
        Self(unsafe { _mm512_maskz_loadu_epi8(first_bytes(bytes.len()), bytes.as_ptr().cast()) })
    }

    #[inline(always)]
    fn store(self, bytes: &mut [u8]) {
        // SAFETY: as above.
        unsafe { _mm512_mask_storeu_epi8(bytes.as_mut_ptr().cast(), first_bytes(bytes.len()), self.0) }
    }

    intrinsics! {
        fn splat(value: u128) -> Self { Self(_mm512_broadcast_i32x4(transmute::<u128, __m128i>(value))) }
        fn first(self) -> u128 { transmute::<__m128i, u128>(_mm512_castsi512_si128(self.0)) }
        fn spread_first(self) -> Self { Self(_mm512_shuffle_i64x2::<0>(self.0, self.0)) }
        fn sum(self) -> Self {
            let half = Two(_mm512_castsi512_si256(self.0)).xor(Two(_mm512_extracti64x4_epi64::<1>(self.0)));
            Self(_mm512_zextsi256_si512(half.sum().0))
        }
        fn where_place_has(self, bit: usize, other: Self) -> Self {
            Self(_mm512_mask_blend_epi64(if bit == 1 { 0x33 } else { 0x0f }, other.0, self.0))
        }
        fn xor(self, other: Self) -> Self { Self(_mm512_xor_si512(self.0, other.0)) }
        fn add_words(self, other: Self) -> Self { Self(_mm512_add_epi32(self.0, other.0)) }
        fn shuffle(self, order: u128) -> Self { Self(_mm512_shuffle_epi8(self.0, Self::splat(order).0)) }
        fn aes_round(self, key: Self) -> Self { Self(_mm512_aesenc_epi128(self.0, key.0)) }
        fn aes_last_round(self, key: Self) -> Self { Self(_mm512_aesenclast_epi128(self.0, key.0)) }
        fn multiply_low(self, other: Self) -> Self { Self(_mm512_clmulepi64_epi128::<0x00>(self.0, other.0)) }
        fn multiply_high(self, other: Self) -> Self { Self(_mm512_clmulepi64_epi128::<0x11>(self.0, other.0)) }
    }
}

//! AES-128-GCM (NIST SP 800-38D) over vectors of [`Blocks`]. Only lengths decide branches and addresses.
//!
//! GHASH is computed as POLYVAL on reversed blocks (RFC 8452, appendix A). A *stride* of blocks is multiplied by falling
//! powers of the hash key, and the products are reduced together.

use std::ops::Range;

use super::{Context, blocks::Blocks};

/// The vectors in a stride.
const STRIDE: usize = 4;
/// The most bytes that a vector has.
const MAX_VECTOR_BYTES: usize = 64;
/// The counter has 32 bits, and its first two values are not for the text.
const MAX_TEXT_BYTES: usize = (1 << 36) - 32;
/// POLYVAL's polynomial, without its top bit.
const POLYNOMIAL: u128 = 0xc2 << 120 | 1;

// Orders for `Blocks::shuffle`.
const REVERSED: u128 = 0x0001_0203_0405_0607_0809_0a0b_0c0d_0e0f;
const HALVES_SWAPPED: u128 = 0x0706_0504_0302_0100_0f0e_0d0c_0b0a_0908;
const LAST_WORD_ROTATED: u128 = 0x0c0f_0e0d_0c0f_0e0d_0c0f_0e0d_0c0f_0e0d;
const UP_ONE_WORD: u128 = 0x0b0a_0908_0706_0504_0302_0100_8080_8080;
const UP_TWO_WORDS: u128 = 0x0706_0504_0302_0100_8080_8080_8080_8080;

/// A message, which is encrypted or decrypted a vector at a time.
pub(super) trait Text {
    fn len(&self) -> usize;
    /// Applies the key `stream` to the bytes `at`, and returns their ciphertext, followed by zeros.
    fn apply<B: Blocks>(&mut self, at: Range<usize>, stream: B) -> B;
}

/// A plaintext that is encrypted in place.
pub(super) struct Seal<'a>(pub &'a mut [u8]);

impl Text for Seal<'_> {
    #[inline(always)]
    fn len(&self) -> usize {
        self.0.len()
    }

    #[inline(always)]
    fn apply<B: Blocks>(&mut self, at: Range<usize>, stream: B) -> B {
        let bytes = &mut self.0[at];
        B::load(bytes).xor(stream).store(bytes);
        B::load(bytes)
    }
}

/// A ciphertext, and the place for its plaintext.
pub(super) struct Open<'a>(pub &'a [u8], pub &'a mut [u8]);

impl Text for Open<'_> {
    #[inline(always)]
    fn len(&self) -> usize {
        self.0.len()
    }

    #[inline(always)]
    fn apply<B: Blocks>(&mut self, at: Range<usize>, stream: B) -> B {
        let ciphertext = B::load(&self.0[at.clone()]);
        ciphertext.xor(stream).store(&mut self.1[at]);
        ciphertext
    }
}

/// A ciphertext, which its plaintext replaces.
pub(super) struct OpenInPlace<'a>(pub &'a mut [u8]);

impl Text for OpenInPlace<'_> {
    #[inline(always)]
    fn len(&self) -> usize {
        self.0.len()
    }

    #[inline(always)]
    fn apply<B: Blocks>(&mut self, at: Range<usize>, stream: B) -> B {
        let bytes = &mut self.0[at];
        let ciphertext = B::load(bytes);
        ciphertext.xor(stream).store(bytes);
        ciphertext
    }
}

/// Encrypts or decrypts `text`, and returns its tag as a little-endian number.
#[inline(always)]
pub(super) fn crypt<B: Blocks>(Context { key, nonce, aad, .. }: Context<'_>, mut text: impl Text) -> u128 {
    let len = text.len();
    assert!(len <= MAX_TEXT_BYTES, "a message is under 64 GB");
    let keys = expand::<B>(key);
    let mut hash = Hash::new(encrypt(&keys, B::splat(0)));

    // The counters are kept reversed, so that their numbers can be added to.
    let mut start = [0; 16];
    start[..12].copy_from_slice(&nonce);
    let start = B::splat(u128::from_be_bytes(start));
    let pad = encrypt(&keys, start.add_words(B::splat(1)).shuffle(REVERSED));
    let numbers = [2_u128, 3, 4, 5].map(u128::to_le_bytes);
    let mut counters = start.add_words(B::load(numbers[..B::N].as_flattened()));

    hash.absorb(
        aad.len(),
        #[inline(always)]
        |at| B::load(&aad[at]),
    );
    hash.absorb(
        len,
        #[inline(always)]
        |at| {
            let stream = encrypt(&keys, counters.shuffle(REVERSED));
            counters = counters.add_words(B::splat(B::N as u128));
            text.apply(at, stream)
        },
    );
    hash.finish((8 * aad.len() as u128) << 64 | (8 * len as u128)).xor(pad).first()
}

/// The round keys, each in every block. The last round of AES does the S-boxes, since its rows are all alike here.
#[inline(always)]
fn expand<B: Blocks>(key: &[u8; 16]) -> [B; 11] {
    const CONSTANTS: [u128; 10] = [1, 2, 4, 8, 16, 32, 64, 128, 0x1b, 0x36];
    const IN_EACH_WORD: u128 = u128::MAX / u32::MAX as u128;
    let mut keys = [B::splat(u128::from_le_bytes(*key)); 11];
    for round in 0..10 {
        let last = keys[round];
        let substituted =
            last.shuffle(LAST_WORD_ROTATED).aes_last_round(B::splat(CONSTANTS[round] * IN_EACH_WORD));
        let sums = last.xor(last.shuffle(UP_ONE_WORD));
        keys[round + 1] = sums.xor(sums.shuffle(UP_TWO_WORDS)).xor(substituted);
    }
    keys
}

#[inline(always)]
fn encrypt<B: Blocks>(keys: &[B; 11], blocks: B) -> B {
    let mut state = blocks.xor(keys[0]);
    for &key in &keys[1..10] {
        state = state.aes_round(key);
    }
    state.aes_last_round(keys[10])
}

/// An unreduced sum of products in each block, as the three parts of Karatsuba's method.
#[derive(Clone, Copy)]
struct Products<B> {
    low: B,
    crossed: B,
    high: B,
}

impl<B: Blocks> Products<B> {
    #[inline(always)]
    fn new() -> Self {
        Self { low: B::splat(0), crossed: B::splat(0), high: B::splat(0) }
    }

    #[inline(always)]
    fn plus(self, a: B, b: B) -> Self {
        let crossed = a.xor(a.shuffle(HALVES_SWAPPED)).multiply_low(b.xor(b.shuffle(HALVES_SWAPPED)));
        Self {
            low: self.low.xor(a.multiply_low(b)),
            crossed: self.crossed.xor(crossed),
            high: self.high.xor(a.multiply_high(b)),
        }
    }

    /// Montgomery's reduction, in two steps of 64 bits.
    #[inline(always)]
    fn reduce(self) -> B {
        let (Self { low, crossed, high }, polynomial) = (self, B::splat(POLYNOMIAL >> 64));
        let middle =
            crossed.xor(low).xor(high).xor(low.shuffle(HALVES_SWAPPED)).xor(low.multiply_low(polynomial));
        high.xor(middle.shuffle(HALVES_SWAPPED)).xor(middle.multiply_low(polynomial))
    }
}

#[inline(always)]
fn times<B: Blocks>(a: B, b: B) -> B {
    Products::new().plus(a, b).reduce()
}

/// GHASH, part way through a message.
struct Hash<B> {
    /// The hash key, in every block.
    key: B,
    /// Its powers for a stride, from the highest down to the first.
    powers: [B; STRIDE],
    /// The hash so far, in the first block.
    state: B,
}

impl<B: Blocks> Hash<B> {
    #[inline(always)]
    fn new(encrypted_zero: B) -> Self {
        // POLYVAL's key is GHASH's times x.
        let key = encrypted_zero.shuffle(REVERSED).first();
        let key = B::splat(key << 1 ^ ((key.cast_signed() >> 127).cast_unsigned() & POLYNOMIAL));
        let square = times(key, key);
        let mut last = square.where_place_has(1, key);
        if B::N == 4 {
            last = times(last, square).where_place_has(2, last);
        }
        let before = times(last, last.spread_first());
        let highest = before.spread_first();
        Self { key, powers: [times(before, highest), times(last, highest), before, last], state: B::splat(0) }
    }

    /// Hashes `len` bytes, padded to whole blocks. `vector` gives the bytes in a range, and is called in order.
    #[inline(always)]
    fn absorb(&mut self, len: usize, mut vector: impl FnMut(Range<usize>) -> B) {
        let bytes = 16 * B::N;
        let mut at = 0;
        while len - at >= STRIDE * bytes {
            // The first vector is added last, since only it waits for the stride before.
            let first = vector(at..at + bytes).shuffle(REVERSED);
            let mut sum = Products::new();
            for place in 1..STRIDE {
                let start = at + place * bytes;
                sum = sum.plus(vector(start..start + bytes).shuffle(REVERSED), self.powers[place]);
            }
            self.state = sum.plus(first.xor(self.state), self.powers[0]).reduce().sum();
            at += STRIDE * bytes;
        }
        if at == len {
            return;
        }
        // A short stride begins part way down the powers.
        let mut table = [0; (STRIDE + 1) * MAX_VECTOR_BYTES];
        for place in 0..STRIDE {
            self.powers[place].store(&mut table[place * bytes..][..bytes]);
        }
        let mut powers = &table[STRIDE * bytes - (len - at).next_multiple_of(16)..];
        let mut sum = Products::new();
        while at < len {
            let blocks = vector(at..len.min(at + bytes)).shuffle(REVERSED);
            sum = sum.plus(blocks.xor(self.state), B::load(&powers[..bytes]));
            (self.state, powers, at) = (B::splat(0), &powers[bytes..], at + bytes);
        }
        self.state = sum.reduce().sum();
    }

    /// Hashes the block of lengths, and returns the hash in the first block.
    #[inline(always)]
    fn finish(self, lengths: u128) -> B {
        times(self.state.xor(B::splat(lengths)), self.key).shuffle(REVERSED)
    }
}

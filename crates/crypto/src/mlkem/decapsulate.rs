//! Decapsulation of many ciphertexts under one key, whose matrix is drawn only once.

use aws_lc_rs::kem::{DecapsulationKey, ML_KEM_768};
use zeroize::{Zeroizing, zeroize_stack};

use super::{
    CIPHERTEXT_WORDS, Ciphertext, KEY_WORDS, Key, Matrix, SEED_AT, SHAKE_PADDING, STACK_BYTES, U_WORDS,
    Workspace, derive, hash, load,
    polynomial::{compress_1, decompress, inner_product, reduce, transform},
    sample, splat,
};
use crate::simd::{Backend, Kernel, Kind, Lanes};

/// Where the parts of FIPS 203's decapsulation key start, in words. The secret vector comes first, then the public key, that
/// key's hash, and the seed of the secrets that invalid ciphertexts get.
const PUBLIC_AT: usize = 144;
const HASH_AT: usize = PUBLIC_AT + KEY_WORDS;
const REJECTION_AT: usize = HASH_AT + 4;

/// A decapsulation key, which is wiped on drop.
pub(crate) struct PrivateKey {
    words: Zeroizing<Vec<u64>>,
    matrix: Box<Matrix>,
    library: DecapsulationKey,
}

impl PrivateKey {
    /// ML-KEM.KeyGen_internal (algorithm 16).
    pub(crate) fn from_seed(seed: &[u8; 64]) -> Self {
        let stock = ml_kem::DecapsulationKey768::from_seed((*seed).into());
        #[expect(deprecated, reason = "only the seed is stored, as the crate advises")]
        let expanded = Zeroizing::new(ml_kem::ExpandedKeyEncoding::to_expanded_bytes(&stock).0);
        let words = Vec::from_iter(expanded.as_chunks().0.iter().copied().map(u64::from_le_bytes));
        Self {
            matrix: Backend::best().run(DrawMatrix(&words[PUBLIC_AT + SEED_AT..HASH_AT])),
            words: Zeroizing::new(words),
            library: DecapsulationKey::new(&ML_KEM_768, &*expanded).expect("the key has just been made"),
        }
    }

    pub(crate) fn public(&self) -> Key {
        std::array::from_fn(|at| self.words[PUBLIC_AT + at / 8].to_le_bytes()[at % 8])
    }

    /// Each ciphertext's secret. An invalid one gets a secret that its maker cannot know.
    ///
    /// As in [`encapsulate`](super::encapsulate), a lone one goes to AWS-LC.
    pub(crate) fn decapsulate(
        &self,
        backend: Backend,
        ciphertexts: &[&Ciphertext],
    ) -> Zeroizing<Vec<[u8; 32]>> {
        let mut secrets = Zeroizing::new(vec![[0; 32]; ciphertexts.len()]);
        if backend.kind() != Kind::Portable && ciphertexts.len() >= 2 {
            backend.run(Decapsulate { key: self, ciphertexts, secrets: &mut secrets });
            zeroize_stack::<STACK_BYTES>();
            return secrets;
        }
        for (secret, ciphertext) in secrets.iter_mut().zip(ciphertexts) {
            let shared = self.library.decapsulate(ciphertext[..].into()).expect("the length is right");
            secret.copy_from_slice(shared.as_ref());
        }
        secrets
    }
}

/// Draws the matrix of the key that has this seed.
struct DrawMatrix<'a>(&'a [u64]);

impl Kernel for DrawMatrix<'_> {
    type Output = Box<Matrix>;

    #[inline(always)]
    fn run<L: Lanes>(self) -> Box<Matrix> {
        let (mut seed, mut entry, mut rows) = ([L::zero(); 4], [L::zero(); _], [[0; _]; _]);
        splat(self.0, &mut seed);
        let mut matrix: Box<Matrix> = Box::new([[[0; _]; _]; _]);
        for (place, words) in (0..).zip(matrix.as_flattened_mut()) {
            sample::uniform(&mut entry, &seed, [place / 3, place % 3], &mut rows);
            for (word, lanes) in words.iter_mut().zip(entry) {
                *word = lanes.to_array()[0];
            }
        }
        matrix
    }
}

/// ML-KEM.Decaps_internal (algorithm 18).
struct Decapsulate<'a> {
    key: &'a PrivateKey,
    ciphertexts: &'a [&'a Ciphertext],
    secrets: &'a mut [[u8; 32]],
}

impl Kernel for Decapsulate<'_> {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        let words = &self.key.words;
        let mut work = Workspace::<L>::new();
        // The seed for rejections, and then the ciphertext.
        let (mut key_hash, mut seeded) = ([L::zero(); 4], [L::zero(); 4 + CIPHERTEXT_WORDS]);
        splat(&words[PUBLIC_AT..], &mut work.key);
        splat(&words[HASH_AT..], &mut key_hash);
        splat(&words[REJECTION_AT..], &mut seeded);
        for (ciphertexts, secrets) in self.ciphertexts.chunks(L::N).zip(self.secrets.chunks_mut(L::N)) {
            load(ciphertexts, &mut seeded[4..]);
            let message = work.decrypt(&words[..PUBLIC_AT], &seeded[4..]);
            let [secret, seed] = derive(&message, &key_hash);
            work.encrypt(&message, &seed, Some(&self.key.matrix));
            let mut difference = L::zero();
            for (&again, &given) in work.ciphertext.iter().zip(&seeded[4..]) {
                difference = difference | (again ^ given);
            }
            let (is_valid, rejection) = (difference.equals(L::zero()), hash(&seeded, SHAKE_PADDING));
            for index in 0..4 {
                let chosen = is_valid.select(secret[index], rejection[index]).to_array();
                for (secret, word) in secrets.iter_mut().zip(chosen) {
                    secret.as_chunks_mut().0[index] = word.to_le_bytes();
                }
            }
        }
    }
}

impl<L: Lanes> Workspace<L> {
    /// K-PKE.Decrypt (algorithm 15).
    #[inline(always)]
    fn decrypt(&mut self, secret_vector: &[u64], ciphertext: &[L]) -> [L; 4] {
        let Self { public: s, secret: u, sum, .. } = self;
        for (factor, words) in u.iter_mut().zip(ciphertext.chunks(U_WORDS)) {
            for (parts, &words) in sum.as_chunks_mut::<8>().0.iter_mut().zip(words.as_chunks().0) {
                for (part, packed) in parts.iter_mut().zip(unpack_40_bits(words)) {
                    *part = decompress(packed, 10);
                }
            }
            transform(sum, factor);
        }
        let fours = s.as_flattened_mut().as_chunks_mut().0;
        for (four, &[a, b, c]) in fours.iter_mut().zip(secret_vector.as_chunks().0) {
            *four = super::unpack([L::splat(a), L::splat(b), L::splat(c)]);
        }
        inner_product(sum, s, u);
        let mut message = [L::zero(); 4];
        for (at, &product) in sum.iter().enumerate() {
            let v = decompress(ciphertext[3 * U_WORDS + at / 4] >> (at % 4 * 16) as u32, 4);
            let bits = compress_1(reduce(v.sub_quarters(product)));
            message[at / 16] = message[at / 16] | bits << (at % 16 * 4) as u32;
        }
        message
    }
}

/// The inverse of `pack_40_bits`, but for each part's high bits, which are arbitrary.
#[inline(always)]
fn unpack_40_bits<L: Lanes>([a, b, c, d, e]: [L; 5]) -> [L; 8] {
    [a, a >> 40 | b << 24, b >> 16, b >> 56 | c << 8, c >> 32 | d << 32, d >> 8, d >> 48 | e << 16, e >> 24]
}

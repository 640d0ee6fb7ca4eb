use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

/// Random values, half of them next to a power of two, where carries and rounding turn.
fn awkward(rng: &mut StdRng) -> u64 {
    match rng.random_range(0..4) {
        0 => (1u64 << rng.random_range(0..64)).wrapping_add_signed(rng.random_range(-2..=2)),
        1 => [0, 1, 1 << 51, MASK_52, u64::MAX][rng.random_range(0..5)],
        _ => rng.random(),
    }
}

struct Arithmetic([[u64; MAX_LANES]; 3], u32);

impl Kernel for Arithmetic {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        let Self([x, y, z], bits) = self;
        let (a, b, c) = (L::from_array(x), L::from_array(y), L::from_fn(|lane| z[lane]));
        let check = |name: &str, got: L, expected: &dyn Fn(u64, u64, u64) -> u64| {
            let expected = std::array::from_fn(|i| if i < L::N { expected(x[i], y[i], z[i]) } else { 0 });
            assert_eq!(got.to_array(), expected, "{name} on {:?}: {x:x?} {y:x?} {z:x?} {bits}", L::KIND);
        };
        let product = |a: u64, b: u64| u128::from(a & MASK_52) * u128::from(b & MASK_52);
        let halves = |low: u32, high: u32| u64::from(low) | u64::from(high) << 32;
        let small = bits % 31 + 1;
        check("+", a + b, &|a, b, _| a.wrapping_add(b));
        check("-", a - b, &|a, b, _| a.wrapping_sub(b));
        check("logic", (a & b) ^ (b | c), &|a, b, c| (a & b) ^ (b | c));
        check("<<", a << bits, &|a, _, _| a << bits);
        check(">>", a >> bits, &|a, _, _| a >> bits);
        check("rotate", a.rotate_left(bits), &|a, _, _| a.rotate_left(bits));
        check("and_not", a.and_not(b), &|a, b, _| a & !b);
        check("xor3", a.xor3(b, c), &|a, b, c| a ^ b ^ c);
        check("chi", a.chi(b, c), &|a, b, c| a ^ (!b & c));
        check("select", a.select(b, c), &|a, b, c| (a & b) | (!a & c));
        check("blend", a.less_than(b).blend(a, c), &|a, b, c| if a < b { a } else { c });
        check("<", a.less_than(b), &|a, b, _| if a < b { u64::MAX } else { 0 });
        check("==", a.equals(b), &|a, b, _| if a == b { u64::MAX } else { 0 });
        check("pinned", a.pinned(), &|a, _, _| a);
        check("mul_32", a.mul_32(b), &|a, b, _| (a & 0xffff_ffff) * (b & 0xffff_ffff));
        check("low", c.mul_add_low(a, b), &|a, b, c| c.wrapping_add(product(a, b) as u64 & MASK_52));
        check("high", c.mul_add_high(a, b), &|a, b, c| c.wrapping_add((product(a, b) >> 52) as u64));
        check("add_halves", a.add_halves(b), &|a, b, _| {
            halves(a.wrapping_add(b) as u32, ((a >> 32) + (b >> 32)) as u32)
        });
        check("shr_halves", a.shr_halves(small), &|a, _, _| {
            halves(a as u32 >> small, (a >> 32) as u32 >> small)
        });
        check("rotate_halves", a.rotate_right_halves(small), &|a, _, _| {
            halves((a as u32).rotate_right(small), ((a >> 32) as u32).rotate_right(small))
        });
        let quarter = |word: u64, at: u32| i32::from((word >> (16 * at)) as i16);
        let quarters = |a, b, each: fn(i32, i32) -> i32| -> u64 {
            (0..4).map(|at| u64::from(each(quarter(a, at), quarter(b, at)) as u16) << (16 * at)).sum()
        };
        check("add_quarters", a.add_quarters(b), &|a, b, _| quarters(a, b, |a, b| a + b));
        check("sub_quarters", a.sub_quarters(b), &|a, b, _| quarters(a, b, |a, b| a - b));
        check("mul_low_quarters", a.mul_low_quarters(b), &|a, b, _| quarters(a, b, |a, b| a * b));
        check("mul_high_quarters", a.mul_high_quarters(b), &|a, b, _| quarters(a, b, |a, b| (a * b) >> 16));
        check("dot_quarters", a.dot_quarters(b), &|a, b, _| {
            let [p, q, r, s] = [0, 1, 2, 3].map(|at| (quarter(a, at) * quarter(b, at)) as u32);
            halves(p.wrapping_add(q), r.wrapping_add(s))
        });
        assert_eq!(a.top_bits(), (0..L::N).map(|lane| ((x[lane] >> 63) as u32) << lane).sum::<u32>());
    }
}

#[test]
fn every_operation_matches_plain_integers() {
    let mut rng = StdRng::seed_from_u64(1);
    for round in 0..20_000 {
        let values = [(); 3].map(|()| [(); MAX_LANES].map(|()| awkward(&mut rng)));
        Backend::available().for_each(|backend| backend.run(Arithmetic(values, round % 64)));
    }
}

struct Transposition([[u8; 64]; MAX_LANES]);

impl Kernel for Transposition {
    type Output = Vec<(usize, [u8; 64])>;

    #[inline(always)]
    fn run<L: Lanes>(self) -> Self::Output {
        let words = L::load_rows(|lane| &self.0[lane]);
        for (index, word) in words.iter().enumerate() {
            for lane in 0..L::N {
                assert_eq!(word.to_array()[lane].to_le_bytes(), self.0[lane].as_chunks().0[index]);
            }
        }
        let mut rows = Vec::new();
        L::store_rows(words, |lane, row| rows.push((lane, row)));
        rows
    }
}

#[test]
fn rows_become_lanes_and_back() {
    let rows: [[u8; 64]; MAX_LANES] = StdRng::seed_from_u64(2).random();
    for backend in Backend::available() {
        let expected = Vec::from_iter(rows.into_iter().enumerate().take(backend.lanes()));
        assert_eq!(backend.run(Transposition(rows)), expected);
    }
}

#[test]
fn the_variable_caps_the_choice() {
    for backend in Backend::available() {
        assert_eq!(Backend::capped(&format!(" {} ", backend.kind().name().to_uppercase())), Ok(backend));
    }
    assert_eq!(Backend::capped("").ok(), Backend::available().last());
    assert_eq!(Backend::capped("ifma").ok(), Backend::available().last());
    let message = Backend::capped("sse").unwrap_err().to_string();
    assert_eq!(message, "SPLITSUM_CPU is \"sse\", but must be ifma, avx2 or portable");
}

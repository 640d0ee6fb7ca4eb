//! Sets the cryptography of each type of report beside its floor: what this processor would take if it did nothing but
//! the instructions that no implementation of the same algorithms can avoid.
//!
//! `cargo run --release -p splitsum-crypto --example floors`; `SPLITSUM_CPU=avx2` picks the slower back end.

use std::hint::black_box;

use dap::{Draft, Field, Role, Shape, Vdaf, VdafVersion, job::Init};
use splitsum_crypto::{
    default_chunk_length, gcm,
    simd::{Backend, Kernel, Kind, Lanes},
};

#[allow(dead_code)]
#[path = "../tests/prio3/pair.rs"]
mod pair;
mod timing;

use timing::time;

/// The products of limbs in X25519: 255 steps of five multiplications, four squarings and one by a constant.
const X25519_PRODUCTS: f64 = 255.0 * (5.0 * 25.0 + 4.0 * 15.0 + 5.0);
/// The blocks of SHA-256 in HPKE's key schedule, and one for the report's checksum.
const SHA256_BLOCKS: f64 = 19.0 + 1.0;

fn main() {
    let backend = Backend::best();
    assert!(backend.kind() != Kind::Portable, "the floors are for AVX2 and IFMA");
    println!("µs a report for both aggregators, on the {} back end.\n", backend.kind().name());
    println!("| Type | X25519 | SHA-256 | AES-GCM | Keccak | Field | Floor | Measured | Ratio |");
    println!("|---|{}", "--:|".repeat(8));
    for (name, draft, vdaf) in cases() {
        // The processor's speed drifts, so it is taken anew for each row.
        let parts = Costs::measure(backend).floors(&Shape::new(draft, &vdaf).expect("the type is valid"));
        let (floor, measured) = (parts.iter().sum::<f64>(), measure(draft, vdaf));
        let cells = parts.into_iter().chain([floor, measured, measured / floor]);
        let cells = Vec::from_iter(cells.map(|cell| format!("{cell:.0$}", if cell < 10.0 { 2 } else { 1 })));
        println!("| DAP-{:02} {name} | {} |", u8::from(draft), cells.join(" | "));
    }
}

fn cases() -> Vec<(String, Draft, Vdaf)> {
    let mut types =
        vec![("Count".into(), Vdaf::Count), ("Sum(32 bits)".into(), Vdaf::Sum { max: u32::MAX.into() })];
    let mut add = |name, lengths: &[u32], of: fn(u32, u32) -> Vdaf| {
        for &length in lengths {
            types.push((format!("{name}({length})"), of(length, default_chunk_length(&of(length, 1)))));
        }
    };
    add("Histogram", &[32, 1_000, 10_000], |length, chunk_length| Vdaf::Histogram { length, chunk_length });
    add("SumVec of bytes", &[8, 1_000, 10_000], |length, chunk_length| Vdaf::SumVec {
        length,
        max: 255,
        chunk_length,
    });
    add("Multihot", &[32, 10_000], |length, chunk_length| Vdaf::Multihot {
        length,
        max_weight: 8,
        chunk_length,
    });
    let all = Draft::ALL
        .into_iter()
        .flat_map(|draft| types.iter().map(move |(name, vdaf)| (String::clone(name), draft, vdaf.clone())));
    all.filter(|(_, draft, vdaf)| Shape::new(*draft, vdaf).is_ok()).collect()
}

/// What one report's share of each unit of work takes, in µs.
struct Costs {
    limb_product: f64,
    sha256_block: f64,
    keccak_block: f64,
    gcm_byte: f64,
}

impl Costs {
    fn measure(backend: Backend) -> Self {
        let each =
            |multiplies| time(Chains::INSTRUCTIONS * backend.lanes(), || backend.run(Chains { multiplies }));
        let (multiply, simple) = (each(true), each(false));
        // AES-GCM's floor is its own rate on a long message that is in the cache.
        let mut text = vec![0; 16 << 10];
        let context = gcm::Context { backend, key: &[0; 16], nonce: [0; 12], aad: &[] };
        let gcm_byte = time(text.len(), || context.seal(&mut text));
        // AVX-512 rotates, and combines three inputs, in one instruction. SHA-256 has two messages in each lane.
        let (limb_product, sha256_block, keccak_round) = match backend.kind() {
            Kind::Ifma => (2.0 * multiply, (64.0 * 17.0 + 48.0 * 11.0) / 2.0, 90.0),
            _ => (f64::max(2.0 * multiply, 4.0 * simple), (64.0 * 35.0 + 48.0 * 21.0) / 2.0, 186.0),
        };
        Self {
            limb_product,
            sha256_block: sha256_block * simple,
            keccak_block: 12.0 * keccak_round * simple,
            gcm_byte,
        }
    }

    /// No carry, reduction, transposition or copy is counted.
    fn floors(&self, shape: &Shape) -> [f64; 5] {
        let blocks = |elements: usize| (elements * shape.field.bytes()).div_ceil(168) as f64;
        let (measurement, proof) = (blocks(shape.measurement_len), blocks(shape.proof_len()));
        let joint =
            if shape.joint_rand_len > 0 { measurement + 1.0 + blocks(shape.joint_rand_len) } else { 0.0 };
        let keccak_blocks = measurement + proof + 2.0 * (joint + blocks(shape.query_rand_len()));
        let products_for_each_element = match (&shape.vdaf, shape.version) {
            (Vdaf::Count | Vdaf::Sum { .. }, _) => 1,
            (_, VdafVersion::V08) => 2,
            (_, VdafVersion::V18) => 3,
        };
        // Each of the proof's values is weighed, and a wire's weight takes two products to make.
        let products =
            products_for_each_element * shape.measurement_len + shape.proof_len() + 2 * shape.points;
        let limb_products = products * if shape.field == Field::F64 { 4 } else { 9 };
        [
            2.0 * X25519_PRODUCTS * self.limb_product,
            2.0 * SHA256_BLOCKS * self.sha256_block,
            (shape.payload_bytes(Role::Leader) + shape.payload_bytes(Role::Helper)) as f64 * self.gcm_byte,
            keccak_blocks * self.keccak_block,
            2.0 * limb_products as f64 * self.limb_product,
        ]
    }
}

/// Runs independent chains of one instruction, enough to keep every port busy that can run it.
struct Chains {
    multiplies: bool,
}

impl Chains {
    const CHAINS: usize = 12;
    const INSTRUCTIONS: usize = 20_000 * Self::CHAINS;

    #[inline(always)]
    fn repeat<L: Lanes>(step: impl Fn(L, L) -> L) {
        let (mut values, other) = black_box(([L::zero(); Self::CHAINS], L::zero()));
        for _ in 0..Self::INSTRUCTIONS / Self::CHAINS {
            for value in &mut values {
                *value = step(*value, other).pinned();
            }
        }
    }
}

impl Kernel for Chains {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        match (self.multiplies, L::KIND) {
            (true, Kind::Ifma) => Self::repeat::<L>(
                #[inline(always)]
                |value, other| value.mul_add_low(other, other),
            ),
            (true, _) => Self::repeat::<L>(
                #[inline(always)]
                |value, other| other.mul_add_doubles(other, value),
            ),
            (false, _) => Self::repeat::<L>(
                #[inline(always)]
                |value, other| value + other,
            ),
        }
    }
}

/// Decrypts, verifies and adds up a job of about 4 MB, or 512 reports, on both sides.
fn measure(draft: Draft, vdaf: Vdaf) -> f64 {
    let pair = pair::Pair::new(draft, vdaf);
    let verifier = &pair.verifier;
    let count = ((4 << 20) / verifier.report_len()).next_multiple_of(8).min(512);
    let uploads = pair.reports(count, &mut rand::rng()).0;
    let reports = Vec::from_iter(uploads.iter().map(|upload| pair.decode(upload)));
    let shares = Vec::from_iter(reports.iter().map(|report| report.share(Role::Leader)));
    let public_shares = Vec::from_iter(reports.iter().map(|report| report.public_share));
    let all = Vec::from_iter(0..count);
    time(count, || {
        let leading = verifier.lead(&pair.keys[0], &shares);
        let init = |i: usize| Init {
            share: reports[i].share(Role::Helper),
            message: leading.message(i).expect("valid"),
        };
        let verified = verifier.help(&pair.keys[1], &Vec::from_iter((0..count).map(init)));
        (verifier.confirmations(&public_shares), leading.aggregation(&all), verified.aggregation(&all))
    })
}

//! The seeds and field vectors that Prio3 derives, in SIMD lanes. Each is appended to a vector of words.

use dap::Role;

use super::{
    element::Element,
    hmac_aes::{Streams, Words},
    plan::{Plans, Usage, Xof},
    sponge::{Absorbing, Squeezing},
};
use crate::simd::{Lanes, MAX_LANES, outline};

/// The Helper's share of the measurement, then of the proofs, from the seeds in its input share.
#[inline(always)]
pub(super) fn helper_share<L: Lanes, const K: usize>(plans: &Plans<'_>, input_share: &[L], out: &mut Vec<L>) {
    let (shape, id) = (&plans[0].shape, aggregator_id(Role::Helper));
    // VDAF-08 has a seed for each, and VDAF-18 one for both.
    let seeds = &input_share[..input_share.len() - shape.part_bytes() / 8];
    let (first, last) = (&seeds[..shape.seed_bytes / 8], &seeds[seeds.len() - shape.seed_bytes / 8..]);
    expand::<L, K>(xofs(plans, Usage::MeasurementShare), first, &[id], &[], shape.measurement_len, out);
    let (label, len) = ([shape.proofs as u8, id], shape.proofs * shape.proof_len());
    expand::<L, K>(xofs(plans, Usage::ProofShare), last, &label, &[], len, out);
}

/// An aggregator's joint randomness part, which commits to its share of the measurement.
#[inline(always)]
pub(super) fn joint_part<L: Lanes>(
    plans: &Plans<'_>,
    role: Role,
    blind: &[L],
    nonce: &[L],
    share: &[L],
    out: &mut Vec<L>,
) {
    derive(xofs(plans, Usage::JointPart), blind, &[aggregator_id(role)], [nonce, share], out);
}

#[inline(always)]
pub(super) fn joint_seed<L: Lanes>(plans: &Plans<'_>, parts: &[L], out: &mut Vec<L>) {
    derive(xofs(plans, Usage::JointSeed), &[L::zero(); 4][..parts.len() / 2], &[], [parts, &[]], out);
}

#[inline(always)]
pub(super) fn joint_rand<L: Lanes, const K: usize>(plans: &Plans<'_>, seed: &[L], out: &mut Vec<L>) {
    for_each_proof::<L, K>(plans, Usage::JointRand, seed, &[], plans[0].shape.joint_rand_len, out);
}

#[inline(always)]
pub(super) fn query_rand<L: Lanes, const K: usize>(
    plans: &Plans<'_>,
    key: &[L],
    nonce: &[L],
    out: &mut Vec<L>,
) {
    for_each_proof::<L, K>(plans, Usage::QueryRand, key, nonce, plans[0].shape.query_rand_len(), out);
}

/// The random first value of each wire.
#[inline(always)]
pub(super) fn wire_seeds<L: Lanes, const K: usize>(plans: &Plans<'_>, seed: &[L], out: &mut Vec<L>) {
    for_each_proof::<L, K>(plans, Usage::ProveRand, seed, &[], plans[0].shape.wires, out);
}

/// Derives `len` elements for each of the type's proofs.
#[inline(always)]
fn for_each_proof<L: Lanes, const K: usize>(
    plans: &Plans<'_>,
    usage: Usage,
    seed: &[L],
    data: &[L],
    len: usize,
    out: &mut Vec<L>,
) {
    let proofs = plans[0].shape.proofs;
    expand::<L, K>(xofs(plans, usage), seed, &[proofs as u8], data, proofs * len, out);
}

#[inline(always)]
fn xofs<'a>(plans: &Plans<'a>, usage: Usage) -> [&'a Xof; MAX_LANES] {
    plans.map(|plan| plan.xof(usage))
}

fn aggregator_id(role: Role) -> u8 {
    u8::from(role == Role::Helper)
}

/// Derives a seed as long as `seed`. The binder is `label`, then `data`.
#[inline(always)]
fn derive<L: Lanes>(xofs: [&Xof; MAX_LANES], seed: &[L], label: &[u8], data: [&[L]; 2], out: &mut Vec<L>) {
    let starts = xofs.map(Xof::start);
    if let Xof::HmacAes(_) = xofs[0] {
        return Streams::new(starts, seed, label, &data).draw(Words::Any, seed.len(), out);
    }
    outline!(L, {
        let mut sponge = Absorbing::new();
        absorb(&mut sponge, starts, seed, label, &data);
        sponge.finish().words(seed.len(), out);
    });
}

/// Derives `len` encoded elements. The binder is `label`, then `data`.
#[inline(always)]
pub(super) fn expand<L: Lanes, const K: usize>(
    xofs: [&Xof; MAX_LANES],
    seed: &[L],
    label: &[u8],
    data: &[L],
    len: usize,
    out: &mut Vec<L>,
) {
    let starts = xofs.map(Xof::start);
    match xofs[0] {
        Xof::TurboShake(_) => {}
        Xof::HmacAes(_) if K == 2 => {
            return Streams::new(starts, seed, label, &[data]).draw(Words::InField64, len, out);
        }
        Xof::HmacAes(_) => unreachable!("its one type is in Field64"),
    }
    outline!(L, {
        let mut sponge = Absorbing::new();
        absorb(&mut sponge, starts, seed, label, &[data]);
        sample::<L, K>(&mut sponge.finish(), len, out);
    });
}

#[inline(always)]
fn absorb<L: Lanes>(
    sponge: &mut Absorbing<L>,
    prefixes: [&[u8]; MAX_LANES],
    seed: &[L],
    label: &[u8],
    data: &[&[L]],
) {
    sponge.rows(prefixes);
    sponge.words(seed);
    sponge.bytes(label);
    for words in data {
        sponge.words(words);
    }
}

/// Takes each lane's first `len` integers that are below the modulus.
#[inline(always)]
pub(super) fn sample<L: Lanes, const K: usize>(stream: &mut Squeezing<'_, L>, len: usize, out: &mut Vec<L>) {
    let (start, width) = (out.len(), Element::<L, K>::WORDS);
    stream.words(len * width, out);
    if Element::<L, K>::out_of_range(&out[start..]).top_bits() == 0 {
        return;
    }
    // One Field64 draw in 2^32 is skipped. That lane's later elements move up, and its stream runs on.
    let mut kept = [0; MAX_LANES];
    let mut next = start;
    while kept[..L::N].iter().any(|&kept| kept < len) {
        if next == out.len() {
            stream.words(width, out);
        }
        let skipped = Element::<L, K>::out_of_range(&out[next..next + width]).top_bits();
        for (lane, kept) in kept[..L::N].iter_mut().enumerate() {
            if skipped >> lane & 1 == 0 && *kept < len {
                let only = L::from_fn(|other| if other == lane { u64::MAX } else { 0 });
                for word in 0..width {
                    let to = start + *kept * width + word;
                    out[to] = only.select(out[next + word], out[to]);
                }
                *kept += 1;
            }
        }
        next += width;
    }
    out.truncate(start + len * width);
}

//! Every back end against `prio`, byte for byte.

use std::collections::BTreeMap;

use dap::{Draft, Reason, Role, Vdaf};
use rand::{Rng, SeedableRng, rngs::StdRng};
use splitsum_crypto::{
    prio3::{Input, Outcomes, Prio3, Shares, Unsharded},
    simd::Backend,
    verify_key_len,
};

use crate::{
    pair::{counter, fifty_metrics, histogram, layout, measurement, optional, types},
    stock::{self, Accepted, Stock},
};

const P64: u128 = 0xffff_ffff_0000_0001;
const P128: u128 = 0xffff_ffff_ffff_ffe4_0000_0000_0000_0001;

/// How many reports ended with each role and verdict.
type VerdictCounts = BTreeMap<(Role, Result<(), Reason>), usize>;

struct Rig {
    draft: Draft,
    vdaf: Vdaf,
    key: Vec<u8>,
    stock: Box<dyn Stock>,
    backends: Vec<Prio3>,
}

/// A nonce, an encoded measurement and the client's randomness.
type Source = ([u8; 16], Vec<u8>, Vec<u8>);

impl Rig {
    fn new(draft: Draft, vdaf: Vdaf, context: &[u8]) -> Self {
        let backends =
            Backend::available().map(|backend| Prio3::new(draft, &vdaf, context, backend).unwrap());
        let (key, stock) = (vec![5; verify_key_len(draft, &vdaf)], stock::new(draft, &vdaf, context));
        Self { backends: backends.collect(), draft, vdaf, key, stock }
    }

    fn source(&self, rng: &mut StdRng) -> Source {
        let digits = measurement(&self.vdaf, rng).0.digits(&self.vdaf).unwrap();
        (rng.random(), digits, random_bytes(self.backends[0].random_len(), rng))
    }

    fn shard(&self, sources: &[Source]) -> Vec<Shares> {
        let measurements: Vec<_> =
            sources.iter().map(|(nonce, digits, random)| Unsharded { nonce, digits, random }).collect();
        let expected: Vec<_> = measurements.iter().map(|item| self.stock.shard(item)).collect();
        for prio3 in &self.backends {
            assert!(prio3.shard(&measurements, false) == expected, "{:?} {:?}", self.draft, self.vdaf);
        }
        expected
    }

    fn verify(&self, role: Role, sources: &[Source], shares: &[Shares], messages: &[Vec<u8>]) -> Outcomes {
        let input = |i: usize| Input {
            nonce: &sources[i].0,
            public_share: &shares[i].public,
            input_share: &shares[i].inputs[usize::from(role == Role::Helper)],
            message: messages.get(i).map_or(&[], |message| message),
        };
        let inputs: Vec<_> = (0..sources.len()).map(|i| Ok(input(i))).collect();
        let mut batches: Vec<_> =
            self.backends.iter().map(|prio3| prio3.verify(&self.key, role, &inputs)).collect();
        for (i, Shares { public, .. }) in shares.iter().enumerate() {
            let expected = self.stock.verify(&self.key, role, &input(i));
            for (batch, prio3) in batches.iter().zip(&self.backends) {
                let found = batch.verdicts[i].map(|()| Accepted {
                    verifier_share: batch.verifier_shares.body(i).into(),
                    joint_seed: batch.confirmations.body(i).into(),
                    output: batch.expose_output(i).into(),
                });
                assert_eq!(found, expected, "{:?} {:?} {role} report {i}", self.draft, self.vdaf);
                if let (Role::Helper, Ok(accepted)) = (role, &expected) {
                    assert_eq!(prio3.confirmations(&[public]).body(0), accepted.joint_seed);
                }
            }
        }
        batches.remove(0)
    }

    /// Runs valid reports, which must be accepted.
    fn accept(&self, sources: &[Source]) {
        let shares = self.shard(sources);
        let leader = self.verify(Role::Leader, sources, &shares, &[]);
        let messages: Vec<_> = (0..sources.len()).map(|i| leader.verifier_shares.get(i).into()).collect();
        assert_eq!(
            self.verify(Role::Helper, sources, &shares, &messages).verdicts,
            vec![Ok(()); sources.len()]
        );
    }

    /// Runs a mix of valid reports, invalid ones with honest proofs, and damaged ones.
    fn mix(&self, count: usize, rng: &mut StdRng, outcomes: &mut VerdictCounts) {
        let mut sources: Vec<_> = (0..count).map(|_| self.source(rng)).collect();
        for (_, digits, _) in &mut sources {
            if rng.random_ratio(1, 5) {
                let position = rng.random_range(0..digits.len());
                digits[position] = [1 - digits[position], 2, 255][rng.random_range(0..3)];
            }
        }
        let mut shares = self.shard(&sources);
        for Shares { public, inputs: [leader, helper] } in &mut shares {
            damage(public, 0, 20, rng);
            damage(leader, 0, 4, rng);
            damage(helper, 0, 20, rng);
        }
        let leader = self.verify(Role::Leader, &sources, &shares, &[]);
        // What a rejected report has in its place is arbitrary, and goes to the Helper too.
        let mut messages: Vec<_> = (0..count).map(|i| leader.verifier_shares.get(i).to_vec()).collect();
        messages.iter_mut().for_each(|message| damage(message, 5, 6, rng));
        let helper = self.verify(Role::Helper, &sources, &shares, &messages);
        for (role, batch) in [(Role::Leader, leader), (Role::Helper, helper)] {
            batch.verdicts.iter().for_each(|&verdict| *outcomes.entry((role, verdict)).or_default() += 1);
        }
    }
}

fn random_bytes(len: usize, rng: &mut StdRng) -> Vec<u8> {
    (0..len).map(|_| rng.random()).collect()
}

/// Damages one input in `odds`. Field elements begin at `start`.
fn damage(bytes: &mut Vec<u8>, start: usize, odds: u32, rng: &mut StdRng) {
    if !rng.random_ratio(1, odds) {
        return;
    }
    let (modulus, width) = [(P64, 8), (P128, 16)][rng.random_range(0..2)];
    let edges =
        [0, 1, modulus - 1, modulus - 2, (1 << 52) - 1, (1 << 104) - 1, modulus, modulus + 1, u128::MAX];
    let edge = &edges[rng.random_range(0..edges.len())].to_le_bytes()[..width];
    let (len, elements) = (bytes.len(), (bytes.len() - start) / width);
    match rng.random_range(0..6) {
        _ if elements == 0 => bytes.push(0),
        0 => bytes.resize([0, len - 1, len + 1, len + width][rng.random_range(0..4)], 0),
        1 | 2 => bytes[rng.random_range(0..len)] ^= 1 << rng.random_range(0..8),
        3 => bytes[start..].chunks_exact_mut(width).for_each(|element| element.copy_from_slice(edge)),
        _ => bytes[start + rng.random_range(0..elements) * width..][..width].copy_from_slice(edge),
    }
}

fn random_type(rng: &mut StdRng) -> (Draft, Vdaf) {
    let draft = Draft::ALL[rng.random_range(0..2)];
    let all_ones = u64::MAX >> rng.random_range(0..64);
    let max = if draft == Draft::V09 { all_ones } else { rng.random_range(1..=all_ones.min(u64::MAX << 32)) };
    let (length, chunk_length) = (rng.random_range(1..80), rng.random_range(1..24));
    let vdaf = match rng.random_range(0..if draft == Draft::V09 { 6 } else { 8 }) {
        0 => Vdaf::Count,
        1 => Vdaf::Sum { max },
        2 | 3 => Vdaf::SumVec { length: length % 4 + 1, max, chunk_length },
        4 | 5 => Vdaf::Histogram { length, chunk_length },
        _ => Vdaf::Multihot { length, max_weight: rng.random_range(1..=length.into()), chunk_length },
    };
    (draft, vdaf)
}

/// An L1BoundSum or a multi-proof SumVec.
fn random_vector_sum(rng: &mut StdRng) -> (Draft, Vdaf) {
    let draft = Draft::ALL[rng.random_range(0..Draft::ALL.len())];
    let all_ones = u64::MAX >> rng.random_range(1..64);
    let max = if draft == Draft::V09 { all_ones } else { rng.random_range(1..=all_ones) };
    let (length, chunk_length) = (rng.random_range(1..8), rng.random_range(1..24));
    match draft == Draft::V09 || rng.random() {
        true => (draft, Vdaf::MultiproofSumVec { length, max, chunk_length, proofs: rng.random_range(2..5) }),
        false => (draft, Vdaf::L1BoundSum { length, max: 2 * max + rng.random_range(0..2), chunk_length }),
    }
}

fn random_ping(rng: &mut StdRng) -> (Draft, Vdaf) {
    let part = |rng: &mut StdRng| {
        let all_ones = u64::from(u32::MAX) >> rng.random_range(0..32);
        let max = if rng.random() { all_ones } else { rng.random_range(1..=all_ones) };
        let entries = rng.random_range(1..4);
        [histogram(rng.random_range(1..40)), counter(entries, max), optional(entries, max)]
            [rng.random_range(0..3)]
    };
    let layout = layout((0..rng.random_range(1..7)).map(|_| part(rng)));
    let vdaf = Vdaf::Ping { layout, chunk_length: rng.random_range(1..24), proofs: rng.random_range(3..5) };
    ([Draft::V18, Draft::V21][rng.random_range(0..2)], vdaf)
}

/// Each seed picks a type, a context whose length shifts every hash input, and a batch.
fn fuzz(random_type: fn(&mut StdRng) -> (Draft, Vdaf), seeds: std::ops::Range<u64>) {
    let mut outcomes = VerdictCounts::new();
    for seed in seeds {
        println!("seed {seed}");
        let rng = &mut StdRng::seed_from_u64(seed);
        let (draft, vdaf) = random_type(rng);
        let context = random_bytes(if draft == Draft::V09 { 0 } else { rng.random_range(0..200) }, rng);
        Rig::new(draft, vdaf, &context).mix(rng.random_range(0..20), rng, &mut outcomes);
    }
    println!("{outcomes:?}");
    assert_eq!(outcomes.len(), 5, "the Leader accepts or cannot decode, and the Helper may also disprove");
}

#[test]
fn random_types_and_damaged_reports_match_prio() {
    fuzz(random_type, 0..600);
    fuzz(random_vector_sum, 0..150);
}

#[test]
fn random_pings_and_damaged_reports_match_the_reference() {
    fuzz(random_ping, 0..150);
}

#[test]
fn pings_of_fifty_metrics_and_of_the_most_metrics_match_the_reference() {
    let rng = &mut StdRng::seed_from_u64(9);
    // More sum checks than one run of products holds, and the longest sum of digits.
    let most = Vdaf::ping(layout([histogram(1), optional(1, 2)].repeat(500)));
    let longest = Vdaf::ping(layout([optional(500, u32::MAX.into()), histogram(10_000)]));
    for vdaf in [fifty_metrics(counter), fifty_metrics(optional), most, longest] {
        let rig = Rig::new(Draft::V18, vdaf, &[]);
        rig.accept(&[rig.source(rng), rig.source(rng)]);
    }
}

#[test]
#[ignore = "takes about half a minute"]
fn many_more_random_types_and_damaged_reports_match_prio() {
    fuzz(random_type, 600..20_000);
    fuzz(random_vector_sum, 150..2_000);
    fuzz(random_ping, 150..2_000);
}

#[test]
fn valid_reports_match_prio_at_every_batch_size() {
    let rng = &mut StdRng::seed_from_u64(1);
    for (draft, vdaf) in types() {
        let rig = Rig::new(draft, vdaf, &[]);
        (0..=17).for_each(|count| rig.accept(&Vec::from_iter((0..count).map(|_| rig.source(rng)))));
    }
}

#[test]
fn long_vectors_and_lopsided_chunks_match_prio() {
    let rng = &mut StdRng::seed_from_u64(2);
    for draft in [Draft::V09, Draft::V18] {
        for vdaf in [
            Vdaf::Histogram { length: 10_000, chunk_length: 80 },
            Vdaf::Histogram { length: 1_000, chunk_length: 1 },
            Vdaf::Histogram { length: 10_000, chunk_length: 10_000 },
            Vdaf::SumVec { length: 10_000, max: 255, chunk_length: 314 },
        ] {
            let rig = Rig::new(draft, vdaf, &[]);
            rig.accept(&[rig.source(rng), rig.source(rng)]);
        }
    }
}

#[test]
#[ignore = "takes some seconds and some hundred megabytes"]
fn the_longest_vectors_match_prio() {
    let (rng, length) = (&mut StdRng::seed_from_u64(7), 100_000);
    for (draft, vdaf) in [
        (Draft::V09, Vdaf::Histogram { length, chunk_length: 393 }),
        (Draft::V09, Vdaf::MultiproofSumVec { length, max: 1, chunk_length: 320, proofs: 3 }),
        (Draft::V21, Vdaf::MultiproofSumVec { length, max: 15, chunk_length: 783, proofs: 2 }),
        (Draft::V21, Vdaf::Multihot { length, max_weight: 100_000, chunk_length: 393 }),
        (Draft::V21, Vdaf::L1BoundSum { length, max: 3, chunk_length: 393 }),
    ] {
        let rig = Rig::new(draft, vdaf, &[]);
        rig.accept(&[rig.source(rng), rig.source(rng)]);
    }
}

#[test]
fn a_report_is_rejected_if_any_one_of_its_proofs_is_false() {
    let vdaf = Vdaf::MultiproofSumVec { length: 5, max: 7, chunk_length: 4, proofs: 3 };
    let (rig, shape) = (Rig::new(Draft::V18, vdaf.clone(), &[]), dap::Shape::new(Draft::V18, &vdaf).unwrap());
    let sources = vec![rig.source(&mut StdRng::seed_from_u64(8)); 3];
    let mut shares = rig.shard(&sources);
    for (proof, shares) in shares.iter_mut().enumerate() {
        shares.inputs[0][8 * (shape.measurement_len + proof * shape.proof_len())] ^= 1;
    }
    let leader = rig.verify(Role::Leader, &sources, &shares, &[]);
    let messages = [0, 1, 2].map(|i| leader.verifier_shares.get(i).into());
    assert_eq!(
        rig.verify(Role::Helper, &sources, &shares, &messages).verdicts,
        [Err(Reason::VdafVerifyError); 3]
    );
}

#[test]
fn a_seed_whose_stream_leaves_the_field_matches_prio_in_every_lane() {
    let rng = &mut StdRng::seed_from_u64(4);
    let rig = Rig::new(Draft::V18, Vdaf::Sum { max: 1 << 63 }, &[]);
    // Found by search: draw 36 of this Helper's measurement share is outside Field64.
    let seed = [&13_082_796_u64.to_le_bytes()[..], &[0; 24]].concat();
    let in_field128 =
        Prio3::new(Draft::V18, &Vdaf::Histogram { length: 1, chunk_length: 1 }, &[], Backend::best());
    let stream = in_field128.unwrap().expand(&seed, &[18, 0, 0, 0, 0, 2, 0, 1], &[1], 19);
    assert_eq!(stream[36 * 8 + 4..][..4], [0xff; 4]);
    for lane in 0..9 {
        let mut sources: Vec<_> = (0..9).map(|_| rig.source(rng)).collect();
        sources[lane].2[..32].copy_from_slice(&seed);
        rig.accept(&sources);
    }
}

#[test]
fn the_leaders_message_may_not_spell_zero_as_the_modulus() {
    let rig = Rig::new(Draft::V18, Vdaf::Count, &[]);
    let sources = [rig.source(&mut StdRng::seed_from_u64(6))];
    let shares = rig.shard(&sources);
    let honest = rig.verify(Role::Leader, &sources, &shares, &[]).verifier_shares.get(0).to_vec();
    let own = rig.verify(Role::Helper, &sources, &shares, std::slice::from_ref(&honest)).verifier_shares;
    let [output, a, b, gadget] =
        [0, 1, 2, 3].map(|i| u128::from(u64::from_le_bytes(own.body(0).as_chunks().0[i])));
    for (zero, verdict) in [(0, Ok(())), (P64, Err(Reason::VdafVerifyError))] {
        // A verifier share with zero on both wires, which completes the Helper's.
        let share = [P64 - output, zero, 0, (a * b + P64 - gadget) % P64].map(|x| (x as u64).to_le_bytes());
        let message = [&honest[..5], share.as_flattened()].concat();
        assert_eq!(rig.verify(Role::Helper, &sources, &shares, &[message]).verdicts, [verdict]);
    }
}

#[test]
fn every_back_end_rejects_false_joint_randomness() {
    let rng = &mut StdRng::seed_from_u64(5);
    for draft in Draft::ALL {
        let rig = Rig::new(draft, Vdaf::SumVec { length: 8, max: 255, chunk_length: 10 }, &[]);
        for prio3 in &rig.backends {
            let (nonce, _, random) = rig.source(rng);
            let shares = prio3.shard(&[Unsharded { nonce: &nonce, digits: &[1; 64], random: &random }], true);
            let sources = [(nonce, vec![], random)];
            let message = rig.verify(Role::Leader, &sources, &shares, &[]).verifier_shares.get(0).into();
            let helper = rig.verify(Role::Helper, &sources, &shares, &[message]);
            assert_eq!(helper.verdicts, [Err(Reason::VdafVerifyError)]);
        }
    }
}

/// The first of these has more points than `prio` handles in reasonable time, so only totals are checked.
#[test]
#[ignore = "takes some seconds and some hundred megabytes"]
fn the_largest_proofs_verify() {
    let rng = &mut StdRng::seed_from_u64(3);
    for draft in [Draft::V09, Draft::V18] {
        for (length, max, chunk_length) in
            [(8_191, 255, 1), (10_000, 255, 80_000), (10_000, (1 << 24) - 1, 470)]
        {
            let pair = crate::pair::Pair::new(draft, Vdaf::SumVec { length, max, chunk_length });
            let (reports, totals) = pair.reports(3, rng);
            assert_eq!(pair.totals(&pair.run(&reports).1), totals);
        }
    }
}

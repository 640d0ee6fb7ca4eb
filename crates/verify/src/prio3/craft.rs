//! A client that proves whatever it is given, for making reports that must be rejected.

use dap::{Draft, Role, Vdaf};

use super::{Prio3, Shares, Usage};
use crate::field::Field;

impl Prio3 {
    /// Splits and proves any encoded measurement, valid or not, with the given randomness.
    ///
    /// With `false_part`, the public share misstates the Helper's joint randomness part. The aggregators
    /// then use different joint randomness, and the proof is built on the wires that they will really see.
    pub fn craft(&self, digits: &[u8], nonce: &[u8; 16], random: &[u8], false_part: bool) -> Shares {
        let (shape, field) = (&self.shape, self.shape.field);
        assert_eq!((digits.len(), random.len()), (shape.measurement_len, shape.random_bytes()));
        let (helper_share, rest) = random.split_at(shape.input_share_bytes(Role::Helper));
        let (leader_blind, prove_seed) = rest.split_at(shape.part_bytes());
        let (seeds, helper_blind) = helper_share.split_at(helper_share.len() - shape.part_bytes());
        let (first_seed, last_seed) = (&seeds[..shape.seed_bytes], &seeds[seeds.len() - shape.seed_bytes..]);
        let expand = |seed, usage, binder, len| self.stock.expand(seed, &self.tag(usage), binder, len);
        let minus = |a: &[u128], b: &[u128]| a.iter().zip(b).map(|(&a, &b)| field.sub(a, b)).collect();

        let helpers = expand(first_seed, Usage::MeasurementShare, &[1], digits.len());
        let leaders: Vec<_> = minus(&digits.iter().map(|&digit| digit.into()).collect::<Vec<_>>(), &helpers);
        let mut public = Vec::new();
        let mut joint_rands = [Vec::new(), Vec::new()];
        if shape.joint_rand_len > 0 {
            for (id, blind, share) in [(0, leader_blind, &leaders), (1, helper_blind, &helpers)] {
                let binder = [&[id], &nonce[..], &field.encode(share)].concat();
                public.extend(self.derive_seed(blind, Usage::JointPart, &binder));
            }
            joint_rands[1] = self.joint_rand(&public);
            public[shape.seed_bytes] ^= u8::from(false_part);
            joint_rands[0] = self.joint_rand(&public);
        }

        let wire_seeds = expand(prove_seed, Usage::ProveRand, &[1], shape.wires);
        let mut wires = vec![vec![0; shape.points]; shape.wires];
        wires.iter_mut().zip(&wire_seeds).for_each(|(wire, &seed)| wire[0] = seed);
        self.add_wires(&mut wires, &leaders, &joint_rands[0]);
        self.add_wires(&mut wires, &helpers, &joint_rands[1]);
        let proof = [wire_seeds, self.gadget_polynomial(&wires)].concat();
        let proof: Vec<_> = minus(&proof, &expand(last_seed, Usage::ProofShare, &[1, 1], proof.len()));
        let leader_share = [&field.encode(&leaders), &field.encode(&proof), leader_blind].concat();
        Shares { public, inputs: [leader_share, helper_share.into()] }
    }

    fn joint_rand(&self, parts: &[u8]) -> Vec<u128> {
        let tag = self.tag(Usage::JointRand);
        self.stock.expand(&self.joint_seed(parts), &tag, &[1], self.shape.joint_rand_len)
    }

    /// Adds what one aggregator feeds to the gadget at each call.
    fn add_wires(&self, wires: &mut [Vec<u128>], share: &[u128], joint_rand: &[u128]) {
        let (shape, field) = (&self.shape, self.shape.field);
        let add = |value: &mut u128, term| *value = field.add(*value, term);
        if let Vdaf::Count | Vdaf::Sum { .. } = shape.vdaf {
            for wire in wires {
                wire[1..].iter_mut().zip(share).for_each(|(value, &element)| add(value, element));
            }
            return;
        }
        let mut power = 1;
        for call in 0..shape.calls {
            let base = joint_rand[if shape.draft == Draft::V18 { call } else { 0 }];
            if shape.draft == Draft::V18 {
                power = 1;
            }
            for (column, pair) in wires.chunks_mut(2).enumerate() {
                let element = share.get(call * shape.wires / 2 + column).copied().unwrap_or(0);
                power = field.mul(power, base);
                add(&mut pair[0][call + 1], field.mul(power, element));
                add(&mut pair[1][call + 1], field.sub(element, field.inverse_of_order(2)));
            }
        }
    }

    /// The gadget applied to the wires' polynomials: its values under VDAF-18, its coefficients before.
    fn gadget_polynomial(&self, wires: &[Vec<u128>]) -> Vec<u128> {
        let (field, size) = (self.shape.field, 2 * self.shape.points);
        let roots = field.roots(size);
        let extend = |wire: &Vec<u128>| {
            let mut coefficients = interpolate(field, &roots, wire);
            coefficients.resize(size, 0);
            evaluate(field, &roots, &coefficients)
        };
        let mut values = vec![0; size];
        for pair in wires.chunks(2) {
            let left = extend(&pair[0]);
            let right = pair.get(1).map_or_else(|| left.iter().map(|&x| field.sub(x, 1)).collect(), extend);
            for (i, value) in values.iter_mut().enumerate() {
                *value = field.add(*value, field.mul(left[i], right[i]));
            }
        }
        if self.shape.draft == Draft::V09 {
            values = interpolate(field, &roots, &values);
        }
        values.truncate(size - 1);
        values
    }
}

/// A polynomial's values at as many roots of unity as it has coefficients.
fn evaluate(field: Field, roots: &[u128], coefficients: &[u128]) -> Vec<u128> {
    let n = coefficients.len();
    if n == 1 {
        return coefficients.into();
    }
    let half =
        |start| evaluate(field, roots, &Vec::from_iter(coefficients[start..].iter().copied().step_by(2)));
    let (even, odd) = (half(0), half(1));
    (0..n)
        .map(|i| field.add(even[i % (n / 2)], field.mul(roots[i * roots.len() / n], odd[i % (n / 2)])))
        .collect()
}

fn interpolate(field: Field, roots: &[u128], values: &[u128]) -> Vec<u128> {
    let mut coefficients = evaluate(field, roots, values);
    coefficients[1..].reverse();
    let scale = field.inverse_of_order(values.len());
    coefficients.into_iter().map(|coefficient| field.mul(coefficient, scale)).collect()
}

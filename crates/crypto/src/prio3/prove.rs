//! The prover's polynomial: the gadget, applied to the polynomials of its wires.

use dap::{Vdaf, VdafVersion};

use super::{
    circuit::{self, RangeWeights},
    element::{Element, Products},
    plan::Plan,
    polynomial::transform,
};
use crate::simd::Lanes;

/// A term of the measurement that goes on the wires with its own joint randomness.
#[derive(Clone, Copy)]
pub(super) struct Term<'a, L> {
    pub elements: &'a [L],
    pub joint_rand: &'a [L],
}

/// Buffers that last from one group of reports to the next.
pub(super) struct Prover<'a, L, const K: usize> {
    plan: &'a Plan,
    ranges: [RangeWeights<L, K>; 2],
    /// One pair of wires, each at the wires' points and then at the odd roots of order `2 · points`.
    pair: [Vec<Element<L, K>>; 2],
    /// The gadget's polynomial at every root of order `2 · points`, divided by `R`.
    values: Vec<Element<L, K>>,
    /// Takes a wire from its points to the odd roots.
    twist: Vec<Element<L, K>>,
}

impl<'a, L: Lanes, const K: usize> Prover<'a, L, K> {
    #[inline(always)]
    pub(super) fn new(plan: &'a Plan) -> Self {
        let blank = vec![Element::zero(); 2 * plan.shape.points];
        let mut twist = Vec::new();
        for &root in &plan.roots[..plan.shape.points] {
            twist.push(Element::splat(root).times(Element::splat(plan.inverse_points)));
        }
        let ranges = [RangeWeights::new(), RangeWeights::new()];
        Self { plan, ranges, pair: [blank.clone(), blank.clone()], values: blank, twist }
    }

    /// Appends the encoded polynomial to the wire seeds in `proof`. The measurement is the sum of `terms`:
    /// one for an honest client, and two if the aggregators' joint randomness is to differ.
    #[inline(always)]
    pub(super) fn prove(&mut self, terms: &[Term<'_, L>], proof: &mut Vec<L>) {
        let (plan, shape, points) = (self.plan, &self.plan.shape, self.plan.shape.points);
        let vector = !matches!(shape.vdaf, Vdaf::Count | Vdaf::Sum { .. });
        for (range, term) in self.ranges.iter_mut().zip(terms) {
            if vector {
                range.set(plan, term.joint_rand);
            }
        }
        self.values.fill(Element::zero());
        for column in 0..shape.wires.div_ceil(2) {
            self.fill_pair(column, terms, vector);
            for side in 0..shape.wires.min(2) {
                self.pair[side][0] = Element::read(proof, 2 * column + side);
                self.extend(side);
            }
            for i in 0..2 * points {
                let at = i / 2 + i % 2 * points;
                let mut term = Products::new();
                circuit::add_gadget_term(
                    &mut term,
                    self.pair[0][at],
                    (shape.wires > 1).then_some(self.pair[1][at]),
                );
                self.values[i] = self.values[i].plus(term.reduce());
            }
        }
        let mut scale = Element::splat(plan.radix);
        match shape.version {
            // The proof holds the polynomial as coefficients under VDAF-08, and as values under VDAF-18.
            VdafVersion::V08 => {
                transform(plan, &mut self.values);
                self.values[1..].reverse();
                scale = scale.times(Element::splat(plan.inverse_points)).times(Element::splat(plan.half));
            }
            VdafVersion::V18 => {}
        }
        for value in &self.values[..2 * points - 1] {
            value.times(scale).write(proof);
        }
    }

    /// Sets a pair of wires to what the circuit feeds them at each call.
    #[inline(always)]
    fn fill_pair(&mut self, column: usize, terms: &[Term<'_, L>], vector: bool) {
        let shape = &self.plan.shape;
        for call in 0..shape.points - 1 {
            let index = call * shape.wires.div_ceil(2) + column;
            let (mut left, mut right) = (Element::zero(), Element::zero());
            for (range, term) in self.ranges.iter_mut().zip(terms) {
                if index < shape.measurement_len {
                    let mut x = Element::read(term.elements, index);
                    right = right.plus(x);
                    if vector {
                        range.starts[call] = range.starts[call].times(range.ratios[call]);
                        x = x.times(range.starts[call]);
                    }
                    left = left.plus(x);
                }
            }
            if vector && call < shape.calls {
                right = right.minus_canonical(Element::small(L::splat(1)));
            }
            (self.pair[0][call + 1], self.pair[1][call + 1]) = (left, right);
        }
    }

    /// Computes a wire's values at the odd roots from those at its points.
    #[inline(always)]
    fn extend(&mut self, side: usize) {
        let (even, odd) = self.pair[side].split_at_mut(self.twist.len());
        odd.copy_from_slice(even);
        transform(self.plan, odd);
        odd[1..].reverse();
        for (coefficient, &twist) in odd.iter_mut().zip(&self.twist) {
            *coefficient = coefficient.times(twist);
        }
        transform(self.plan, odd);
    }
}

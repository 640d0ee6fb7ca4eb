//! Polynomials that are known by their values at roots of unity.

use super::{element::Element, plan::Plan};
use crate::simd::{Lanes, outline};

/// Turns coefficients into values, in place. The length is a power of two from 2 to `2 · points`.
///
/// Done again, it gives the coefficients times the length, with coefficient `i` at position `-i`.
#[inline(always)]
pub(super) fn transform<L: Lanes, const K: usize>(plan: &Plan, values: &mut [Element<L, K>]) {
    outline!(L, {
        let levels = values.len().ilog2();
        for i in 0..values.len() {
            let reversed = i.reverse_bits() >> (usize::BITS - levels);
            if i < reversed {
                values.swap(i, reversed);
            }
        }
        for level in 0..levels {
            let (half, step) = (1 << level, plan.shape.points >> level);
            for block in values.chunks_exact_mut(2 * half) {
                for k in 0..half {
                    let turned = block[half + k].times(Element::splat(plan.roots[k * step]));
                    (block[k], block[half + k]) = (block[k].plus(turned), block[k].minus(turned));
                }
            }
        }
    });
}

/// Finds the weights that give a polynomial's value at `t` from its values at the `points` roots of unity.
/// Returns `t^points`. All of these are weights.
///
/// For a root `w`, the weight is `(1 + u)(1 + u²)(1 + u⁴)… / points` with `u = t / w`. Roots share their
/// higher factors, so this takes two products a weight, and no inversion.
#[inline(always)]
pub(super) fn lagrange<L: Lanes, const K: usize>(
    plan: &Plan,
    t: Element<L, K>,
    weights: &mut Vec<Element<L, K>>,
) -> Element<L, K> {
    outline!(L, {
        let points = plan.shape.points;
        let levels = points.ilog2() as usize;
        // The squares of `t` wait behind the weights.
        weights.resize(points + levels + 1, t);
        let (table, squares) = weights.split_at_mut(points);
        squares[0] = t;
        for level in 0..levels {
            squares[level + 1] = squares[level].times(squares[level]);
        }
        table[0] = Element::splat(plan.inverse_points);
        for level in 0..levels {
            let (half, step, power) = (1 << level, points >> level, squares[levels - 1 - level]);
            for k in 0..half {
                let mut u = power;
                if k > 0 {
                    u = u.times(Element::splat(plan.roots[2 * points - k * step]));
                }
                let term = table[k].times(u);
                (table[k], table[half + k]) = (table[k].plus(term), table[k].minus(term));
            }
        }
        squares[levels]
    })
}

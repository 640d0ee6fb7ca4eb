//! The reference for pings: `docs/reference/ping-vdaf.md`, written on the `prio` crate.
//!
//! It takes only the list of parts from the code under test, and works out every place, weight and size for itself. Each sum
//! check and each total is a row of a matrix.

use dap::{Part, PartKind};
use prio::{
    field::{Field64, FieldElement},
    flp::{
        Flp, FlpError, Gadget, Type,
        gadgets::{Mul, ParallelSum, ParallelSumGadget},
    },
};

/// Digits by their number, each with its factor.
type Row = Vec<(usize, Field64)>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ping {
    digits: usize,
    chunk: usize,
    /// Each with what it must add up to.
    checks: Vec<(Row, u64)>,
    totals: Vec<Row>,
}

impl Ping {
    pub fn new(parts: &[Part], chunk: usize) -> Self {
        let mut ping = Self { chunk, ..Self::default() };
        for part in parts {
            match part.kind {
                PartKind::Histogram { buckets } => {
                    let bits = Vec::from_iter((0..=buckets).map(|_| ping.integer(1)));
                    ping.checks.push((bits.concat(), 1));
                    ping.totals.extend(bits);
                }
                PartKind::Counter { entries, max, optional } => {
                    let integers = Vec::from_iter((0..entries).map(|_| ping.integer(max)));
                    let mut check = Row::from_iter(integers.iter().flatten().map(|&(at, _)| (at, 1.into())));
                    ping.totals.extend(integers);
                    if optional {
                        let full = (1..).map(|k| (1 << k) - 1).find(|&it| it >= check.len() as u64).unwrap();
                        let present = ping.integer(1);
                        check.push((present[0].0, -Field64::from(full)));
                        check.extend(ping.integer(full));
                        ping.checks.push((check, 0));
                        ping.totals.push(present);
                    }
                }
            }
        }
        ping
    }

    /// Takes the next digits for an integer up to `max`. Their weights double, until they add up to it.
    fn integer(&mut self, max: u64) -> Row {
        let (mut row, mut left) = (Row::new(), max);
        while left > 0 {
            let weight = left.min(1 << row.len());
            row.push((self.digits, weight.into()));
            (self.digits, left) = (self.digits + 1, left - weight);
        }
        row
    }

    fn calls(&self) -> usize {
        self.digits.div_ceil(self.chunk)
    }
}

fn apply(row: &Row, digits: &[Field64]) -> Field64 {
    row.iter().fold(Field64::zero(), |sum, &(at, factor)| sum + factor * digits[at])
}

impl Flp for Ping {
    type Field = Field64;

    fn valid(
        &self,
        gadgets: &mut Vec<Box<dyn Gadget<Field64>>>,
        digits: &[Field64],
        ratios: &[Field64],
        shares: usize,
    ) -> Result<Vec<Field64>, FlpError> {
        // The check of the bits is that of `prio`'s own vector sum.
        type Bits = prio::flp::types::SumVec<Field64, ParallelSum<Field64, Mul>>;
        let mut outputs = Bits::new(1, self.digits, self.chunk)?.valid(gadgets, digits, ratios, shares)?;
        for (row, sum) in &self.checks {
            outputs.push(apply(row, digits) - Field64::from(*sum) / Field64::from(shares as u64));
        }
        Ok(outputs)
    }

    fn eval_output_len(&self) -> usize {
        1 + self.checks.len()
    }

    fn input_len(&self) -> usize {
        self.digits
    }

    fn joint_rand_len(&self) -> usize {
        self.calls()
    }

    fn num_gadgets(&self) -> usize {
        1
    }

    fn gadget(&self) -> Vec<Box<dyn Gadget<Field64>>> {
        vec![Box::new(ParallelSum::new(Mul::new(self.calls()), self.chunk))]
    }

    fn prove_rand_len(&self) -> usize {
        2 * self.chunk
    }

    fn proof_len(&self) -> usize {
        2 * self.chunk + 2 * ((self.calls() + 1).next_power_of_two() - 1) + 1
    }

    fn verifier_len(&self) -> usize {
        2 * self.chunk + 2
    }
}

impl Type for Ping {
    type Measurement = ();
    type AggregateResult = ();

    fn output_len(&self) -> usize {
        self.totals.len()
    }

    fn truncate(&self, digits: Vec<Field64>) -> Result<Vec<Field64>, FlpError> {
        Ok(self.totals.iter().map(|row| apply(row, &digits)).collect())
    }

    fn encode_measurement(&self, (): &()) -> Result<Vec<Field64>, FlpError> {
        unreachable!("the tests give digits to the prover")
    }

    fn decode_result(&self, _: &[Field64], _: usize) -> Result<(), FlpError> {
        unreachable!("the tests compare output shares")
    }
}

//! A ping's validity circuit, for the prover of the `prio` crate. `docs/reference/ping-vdaf.md` specifies it.

use dap::{Digits, Layout, PartKind, Shape};
use prio::{
    field::{Field64, FieldElement},
    flp::{
        Flp, FlpError, Gadget, Type,
        gadgets::{Mul, ParallelSum, ParallelSumGadget},
    },
};

/// The circuit of one layout. Its measurement is the [digits](dap::Measurement::digits), and its result the totals.
#[derive(Clone, Debug)]
pub(super) struct Circuit {
    layout: Layout,
    shape: Shape,
}

impl Circuit {
    pub(super) fn new(layout: &Layout, shape: &Shape) -> Self {
        Self { layout: layout.clone(), shape: shape.clone() }
    }

    fn chunk_length(&self) -> usize {
        self.shape.wires / 2
    }
}

impl PartialEq for Circuit {
    fn eq(&self, other: &Self) -> bool {
        self.shape.vdaf == other.shape.vdaf
    }
}

impl Eq for Circuit {}

impl Flp for Circuit {
    type Field = Field64;

    fn gadget(&self) -> Vec<Box<dyn Gadget<Field64>>> {
        vec![Box::new(ParallelSum::new(Mul::new(self.shape.calls), self.chunk_length()))]
    }

    fn num_gadgets(&self) -> usize {
        1
    }

    fn valid(
        &self,
        gadgets: &mut Vec<Box<dyn Gadget<Field64>>>,
        input: &[Field64],
        joint_rand: &[Field64],
        num_shares: usize,
    ) -> Result<Vec<Field64>, FlpError> {
        self.valid_call_check(input, joint_rand)?;
        let share_of_one = Field64::from(num_shares as u64).inv();
        let (mut in_range, mut wires) = (Field64::zero(), Vec::with_capacity(self.shape.wires));
        for (chunk, &ratio) in input.chunks(self.chunk_length()).zip(joint_rand) {
            let mut weight = Field64::one();
            wires.clear();
            for digit in
                chunk.iter().copied().chain(std::iter::repeat(Field64::zero())).take(self.chunk_length())
            {
                weight *= ratio;
                wires.extend([weight * digit, digit - share_of_one]);
            }
            in_range += gadgets[0].eval(&wires)?;
        }
        let sums = self.layout.places().filter(|(part, _)| part.has_sum_check()).map(|(part, place)| {
            let set = input[place.value].iter().fold(Field64::zero(), |sum, &digit| sum + digit);
            match part.slack_max() {
                None => set - share_of_one,
                Some(full) => {
                    let present = input[place.presence.start];
                    set + integer(&input[place.slack], full) - Field64::from(full) * present
                }
            }
        });
        Ok([in_range].into_iter().chain(sums).collect())
    }

    fn input_len(&self) -> usize {
        self.shape.measurement_len
    }

    fn proof_len(&self) -> usize {
        self.shape.proof_len()
    }

    fn verifier_len(&self) -> usize {
        self.shape.verifier_len()
    }

    fn joint_rand_len(&self) -> usize {
        self.shape.joint_rand_len
    }

    fn eval_output_len(&self) -> usize {
        self.shape.checks
    }

    fn prove_rand_len(&self) -> usize {
        self.shape.wires
    }
}

impl Type for Circuit {
    type Measurement = Vec<u8>;
    type AggregateResult = Vec<u64>;

    fn encode_measurement(&self, digits: &Vec<u8>) -> Result<Vec<Field64>, FlpError> {
        Ok(digits.iter().map(|&digit| u64::from(digit).into()).collect())
    }

    fn truncate(&self, input: Vec<Field64>) -> Result<Vec<Field64>, FlpError> {
        self.truncate_call_check(&input)?;
        let mut output = Vec::with_capacity(self.shape.output_len);
        for (part, place) in self.layout.places() {
            let value = &input[place.value];
            match part.kind {
                PartKind::Histogram { .. } => output.extend(value),
                PartKind::Counter { max, .. } => {
                    output.extend(value.chunks(Digits::up_to(max).len).map(|digits| integer(digits, max)));
                }
            }
            output.extend(&input[place.presence]);
        }
        Ok(output)
    }

    fn decode_result(&self, totals: &[Field64], _reports: usize) -> Result<Vec<u64>, FlpError> {
        Ok(totals.iter().map(|&total| total.into()).collect())
    }

    fn output_len(&self) -> usize {
        self.shape.output_len
    }
}

/// The integer from 0 to `max` that has these digits.
fn integer(digits: &[Field64], max: u64) -> Field64 {
    let (&last, low) = digits.split_last().expect("an integer has a digit");
    let low = low.iter().rev().fold(Field64::zero(), |sum, &digit| sum + sum + digit);
    low + last * Field64::from(Digits::up_to(max).last_weight)
}

//! Shares of honest and forged measurements under VDAF-08 and VDAF-18, on the stock `prio` crate.

use anyhow::{Result, ensure};
use prio::field::{Field128, FieldElement};
use rand::{Rng, random};
use serde::{Deserialize, Serialize};

use crate::record::ReportId;

/// A histogram's bucket in the first byte, or a vector of eight bytes.
pub type Measurement = [u8; 8];

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Shape {
    /// Histogram of 32 buckets, in chunks of 6.
    PageLoad,
    /// SumVec of 8 bytes, in chunks of 8. With no part-filled chunk, false joint randomness needs only a proof of zeros.
    Errors,
}

impl Shape {
    pub fn width(self) -> usize {
        match self {
            Self::PageLoad => 32,
            Self::Errors => 8,
        }
    }

    pub fn draw(self) -> Measurement {
        match self {
            Self::PageLoad => [rand::rng().random_range(0..32), 0, 0, 0, 0, 0, 0, 0],
            Self::Errors => random(),
        }
    }

    /// What a measurement adds to one place of the total.
    pub fn adds(self, measurement: &Measurement, place: usize) -> u128 {
        match self {
            Self::PageLoad => (usize::from(measurement[0]) == place).into(),
            Self::Errors => measurement[place].into(),
        }
    }

    pub fn algorithm_id(self, draft: u8) -> u32 {
        let since_draft_18 = u32::from(draft == 18);
        match self {
            Self::PageLoad => 3 + since_draft_18,
            Self::Errors => 2 + since_draft_18,
        }
    }

    fn encoded_len(self) -> usize {
        match self {
            Self::PageLoad => 32,
            Self::Errors => 64,
        }
    }
}

/// The public share and the two input shares, encoded.
pub struct Shares {
    pub public: Vec<u8>,
    pub leader: Vec<u8>,
    pub helper: Vec<u8>,
}

/// The drafts' usage numbers, which separate the uses of the hash function.
const MEASUREMENT_SHARE: u16 = 1;
const PROOF_SHARE: u16 = 2;
const JOINT_RANDOMNESS: u16 = 3;
const JOINT_SEED: u16 = 6;
const JOINT_PART: u16 = 7;

/// One task's VDAF.
pub struct Prio3 {
    shape: Shape,
    draft: u8,
    context: Vec<u8>,
}

/// Runs `$body` with `$vdaf` and its circuit from either release of `prio`. Their types differ only in their crate.
macro_rules! stock {
    ($prio:ident, $max:expr, $self:ident, |$vdaf:ident, $circuit:ident, $typed:ident| $body:expr) => {{
        #[allow(unused_imports)]
        use $prio::{codec::*, flp::*, vdaf::prio3::*, vdaf::*};
        type Sum = stock!(@gadget $prio);
        #[allow(unused_variables)]
        match $self.shape {
            Shape::PageLoad => {
                let $vdaf = || Prio3Histogram::new_histogram(2, 32, 6);
                let $circuit = || types::Histogram::<$prio::field::Field128, Sum>::new(32, 6);
                let $typed = |measurement: &Measurement| usize::from(measurement[0]);
                $body
            }
            Shape::Errors => {
                let $vdaf = || Prio3SumVec::new_sum_vec(2, $max, 8, 8);
                let $circuit = || types::SumVec::<$prio::field::Field128, Sum>::new($max, 8, 8);
                let $typed = |measurement: &Measurement| measurement.map(u128::from).to_vec();
                $body
            }
        }
    }};
    (@gadget prio) => { gadgets::ParallelSum<prio::field::Field128, gadgets::Mul> };
    (@gadget prio16) => { gadgets::ParallelSum<prio16::field::Field128, gadgets::Mul<prio16::field::Field128>> };
}

impl Prio3 {
    /// `draft` is DAP's: 9 or 18.
    pub fn new(shape: Shape, draft: u8, task_id: &[u8]) -> Self {
        Self { shape, draft, context: [b"dap-18", task_id].concat() }
    }

    pub fn shard(&self, measurement: &Measurement, id: &ReportId) -> Result<Shares> {
        macro_rules! encoded {
            ($sharded:expr) => {{
                let (public, inputs) = $sharded?;
                let (leader, helper) = (inputs[0].get_encoded()?, inputs[1].get_encoded()?);
                Ok(Shares { public: public.get_encoded()?, leader, helper })
            }};
        }
        if self.draft == 9 {
            stock!(prio16, 8, self, |vdaf, circuit, typed| encoded!(vdaf()?.shard(&typed(measurement), id)))
        } else {
            stock!(prio, 255, self, |vdaf, circuit, typed| {
                encoded!(vdaf()?.shard(&self.context, &typed(measurement), id))
            })
        }
    }

    /// A histogram with two buckets set, or a vector with a digit of 2, and an honest proof.
    pub fn out_of_range(&self, id: &ReportId) -> Result<Shares> {
        let mut input = vec![0; self.shape.encoded_len()];
        (input[0], input[1]) = if self.shape == Shape::PageLoad { (1, 1) } else { (2, 0) };
        self.share(&input, id, false)
    }

    /// With every digit set and a proof of zeros, the gadget's output is zero under any joint randomness. So the
    /// proof holds although the Leader, who believes the false part, uses other randomness than the Helper.
    pub fn false_joint_randomness(&self, id: &ReportId) -> Result<Shares> {
        ensure!(self.shape == Shape::Errors, "only a vector can have every digit set");
        self.share(&[1; 64], id, true)
    }

    /// Changes one of the proof's wire seeds. The circuit still gives zero, so only the gadget's check can tell.
    pub fn break_proof(&self, shares: &mut Shares) {
        shares.leader[self.shape.encoded_len() * 16] ^= 1;
    }

    /// The first element of each operator's measurement share, and of its output share.
    pub fn first_elements(&self, shares: &Shares) -> [[u128; 2]; 2] {
        let leader = elements(&shares.leader[..8 * 16]);
        let helper = self.expand(&shares.helper[..self.seed_len()], MEASUREMENT_SHARE, &[1], 8);
        let digits = if self.shape == Shape::Errors { 8 } else { 1 };
        [leader, helper].map(|share| {
            let add = |sum, digit: &u128| sum + sum + Field128::from(*digit);
            [share[0], share[..digits].iter().rev().fold(Field128::zero(), add).into()]
        })
    }

    /// The draft's sharding, which `prio` offers only for valid measurements.
    fn share(&self, input: &[u128], id: &ReportId, lie: bool) -> Result<Shares> {
        let draw = || random::<[u8; 32]>()[..self.seed_len()].to_vec();
        let (seed, leader_blind, helper_blind) = (draw(), draw(), draw());
        let proof_seed = if self.draft == 9 { draw() } else { seed.clone() };
        let helper_input = self.expand(&seed, MEASUREMENT_SHARE, &[1], input.len());
        let leader_input = subtract(input, &helper_input);

        let part =
            |blind, role, share: &[u8]| self.hash(blind, JOINT_PART, &[&[role], &id[..], share].concat());
        let helper_part = if lie { draw() } else { part(&helper_blind, 1, &encode(&helper_input)) };
        let public = [part(&leader_blind, 0, &leader_input), helper_part].concat();

        let mut proof = self.prove(input, &self.hash(&vec![0; self.seed_len()], JOINT_SEED, &public))?;
        if lie {
            proof.fill(0);
        }
        let leader_proof = subtract(&proof, &self.expand(&proof_seed, PROOF_SHARE, &[1, 1], proof.len()));
        let helper_seeds = if self.draft == 9 { [seed, proof_seed].concat() } else { seed };
        let leader = [leader_input, leader_proof, leader_blind].concat();
        Ok(Shares { public, leader, helper: [helper_seeds, helper_blind].concat() })
    }

    fn prove(&self, input: &[u128], joint_seed: &[u8]) -> Result<Vec<u128>> {
        macro_rules! proof {
            ($circuit:expr) => {{
                let circuit = $circuit?;
                let joint = self.expand(joint_seed, JOINT_RANDOMNESS, &[1], circuit.joint_rand_len());
                let wires: Vec<u128> = (0..circuit.prove_rand_len()).map(|_| random::<u128>() >> 1).collect();
                Ok(convert(&circuit.prove(&convert(input), &convert(&wires), &convert(&joint))?))
            }};
        }
        if self.draft == 9 {
            stock!(prio16, 8, self, |vdaf, circuit, typed| proof!(circuit()))
        } else {
            stock!(prio, 255, self, |vdaf, circuit, typed| proof!(circuit()))
        }
    }

    fn seed_len(&self) -> usize {
        if self.draft == 9 { 16 } else { 32 }
    }

    /// A seed is the start of the hash function's stream. So are the first field elements, unless one of them is
    /// past the modulus and skipped, which happens to one in 2^59.
    fn hash(&self, seed: &[u8], usage: u16, binder: &[u8]) -> Vec<u8> {
        encode(&self.expand(seed, usage, binder, self.seed_len() / 16))
    }

    fn expand(&self, seed: &[u8], usage: u16, binder: &[u8], len: usize) -> Vec<u128> {
        let version = if self.draft == 9 { 8 } else { 18 };
        let algorithm = self.shape.algorithm_id(self.draft).to_be_bytes();
        let tag = [&[version, 0][..], &algorithm, &usage.to_be_bytes()].concat();
        macro_rules! stream {
            ($prio:ident, $tag:expr) => {{
                use $prio::vdaf::xof::{IntoFieldVec, Xof, XofTurboShake128};
                let mut xof = XofTurboShake128::init(seed.try_into().expect("a whole seed"), $tag);
                xof.update(binder);
                convert(&xof.into_seed_stream().into_field_vec::<$prio::field::Field128>(len))
            }};
        }
        if self.draft == 9 { stream!(prio16, &tag) } else { stream!(prio, &[&tag, &self.context]) }
    }
}

/// Adds the two operators' encoded aggregate shares.
pub fn unshard(shape: Shape, leader: &[u8], helper: &[u8]) -> Result<Vec<u128>> {
    ensure!(
        [leader.len(), helper.len()] == [shape.width() * 16; 2],
        "an aggregate share has the wrong length"
    );
    let add = |(a, b)| u128::from(Field128::from(a) + Field128::from(b));
    Ok(elements(leader).into_iter().zip(elements(helper)).map(add).collect())
}

fn elements(encoded: &[u8]) -> Vec<u128> {
    encoded.as_chunks().0.iter().copied().map(u128::from_le_bytes).collect()
}

fn encode(elements: &[u128]) -> Vec<u8> {
    elements.iter().flat_map(|element| element.to_le_bytes()).collect()
}

/// The encoding of `a - b`.
fn subtract(a: &[u128], b: &[u128]) -> Vec<u8> {
    let difference = |(a, b): (&u128, &u128)| u128::from(Field128::from(*a) - Field128::from(*b));
    encode(&Vec::from_iter(a.iter().zip(b).map(difference)))
}

fn convert<A: Copy, B: From<A>>(items: &[A]) -> Vec<B> {
    items.iter().copied().map(B::from).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: ReportId = [7; 16];

    /// Whether stock `prio` accepts as Leader, and as Helper.
    fn verdicts(prio3: &Prio3, shares: &Shares) -> Result<[bool; 2]> {
        macro_rules! verdicts {
            ($vdaf:expr, $init:ident, $combine:ident, $next:ident, $key:expr $(, $context:expr)?) => {{
                let vdaf = $vdaf?;
                let public = ParameterizedDecode::get_decoded_with_param(&vdaf, &shares.public)?;
                let [leader, helper] = [(0, &shares.leader), (1, &shares.helper)].map(|(role, share)| {
                    let share = ParameterizedDecode::get_decoded_with_param(&(&vdaf, role), share).unwrap();
                    vdaf.$init(&$key, $($context,)? role, &(), &ID, &public, &share).unwrap()
                });
                let Ok(message) = vdaf.$combine($($context,)? &(), [leader.1, helper.1]) else {
                    return Ok([false; 2]);
                };
                Ok([leader.0, helper.0].map(|state| vdaf.$next($($context,)? state, message.clone()).is_ok()))
            }};
        }
        if prio3.draft == 9 {
            stock!(prio16, 8, prio3, |vdaf, circuit, typed| {
                verdicts!(vdaf(), prepare_init, prepare_shares_to_prepare_message, prepare_next, [1; 16])
            })
        } else {
            stock!(prio, 255, prio3, |vdaf, circuit, typed| {
                verdicts!(
                    vdaf(),
                    verify_init,
                    verifier_shares_to_message,
                    verify_next,
                    [1; 32],
                    &prio3.context
                )
            })
        }
    }

    #[test]
    fn forgeries_fail_for_their_flaw_alone() -> Result<()> {
        for (shape, draft) in [Shape::PageLoad, Shape::Errors].into_iter().flat_map(|s| [(s, 9), (s, 18)]) {
            let prio3 = Prio3::new(shape, draft, &[3; 32]);
            let mut input = vec![0; shape.encoded_len()];
            input[0] = 1;
            let mut sound = prio3.share(&input, &ID, false)?;
            assert_eq!(verdicts(&prio3, &sound)?, [true; 2]);
            assert_eq!(verdicts(&prio3, &prio3.out_of_range(&ID)?)?, [false; 2]);
            prio3.break_proof(&mut sound);
            assert_eq!(verdicts(&prio3, &sound)?, [false; 2]);
        }
        Ok(())
    }

    #[test]
    fn false_joint_randomness_passes_a_stock_helper_and_fails_a_stock_leader() -> Result<()> {
        for draft in [9, 18] {
            let prio3 = Prio3::new(Shape::Errors, draft, &[3; 32]);
            assert_eq!(verdicts(&prio3, &prio3.false_joint_randomness(&ID)?)?, [false, true]);
        }
        Ok(())
    }

    #[test]
    fn the_planted_output_shares_add_up_to_the_measurement() -> Result<()> {
        for draft in [9, 18] {
            let prio3 = Prio3::new(Shape::Errors, draft, &[3; 32]);
            let [leader, helper] = prio3.first_elements(&prio3.shard(&[201; 8], &ID)?);
            assert_eq!(Field128::from(leader[1]) + Field128::from(helper[1]), Field128::from(201));
        }
        Ok(())
    }
}

//! What a ping's circuit accepts, and what it rejects however the proof is made.

use dap::{Draft, Field, Reading, Reason, Role, Shape, Vdaf};
use rand::{Rng, SeedableRng, rngs::StdRng};
use sha2::{Digest, Sha256};
use splitsum_crypto::{
    Measurement,
    prio3::{Input, Prio3, Shares, Unsharded},
    simd::Backend,
};

use crate::{
    pair::{counter, fifty_metrics, histogram, optional, ping},
    stock::{self, Stock},
};

const KEY: &[u8] = &[1; 32];
const NONCE: &[u8; 16] = &[2; 16];
const CONTEXT: &[u8] = b"example";
const P: u128 = Field::F64.modulus();

/// A client that proves whatever it likes, before every back end and the reference.
struct Rig {
    shape: Shape,
    stock: Box<dyn Stock>,
    backends: Vec<Prio3>,
    rng: StdRng,
}

/// What both aggregators make of one report.
struct Verdict {
    /// What it adds to the totals, if it is accepted.
    adds: Option<Vec<u64>>,
    /// The circuit's output under each proof.
    outputs: Vec<u64>,
}

fn elements(bytes: &[u8]) -> Vec<u64> {
    bytes.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word)).collect()
}

fn joined(shares: [&[u8]; 2]) -> Vec<u64> {
    let [a, b] = shares.map(elements);
    a.into_iter().zip(b).map(|(a, b)| ((u128::from(a) + u128::from(b)) % P) as u64).collect()
}

impl Rig {
    fn new(vdaf: &Vdaf) -> Self {
        let on = |backend| Prio3::new(Draft::V18, vdaf, CONTEXT, backend).unwrap();
        Self {
            shape: Shape::new(Draft::V18, vdaf).unwrap(),
            stock: stock::new(Draft::V18, vdaf, CONTEXT),
            backends: Backend::available().map(on).collect(),
            rng: StdRng::seed_from_u64(1),
        }
    }

    fn prove(&mut self, digits: &[i16]) -> Shares {
        let random = Vec::from_iter((0..self.shape.random_bytes()).map(|_| self.rng.random()));
        self.stock.shard_integers(NONCE, digits, &random)
    }

    /// Has every proof claim that the gadget gave `first` at its first call, and zero at the others.
    fn forge(&mut self, digits: &[i16], first: i16) -> Shares {
        let (mut shares, shape) = (self.prove(digits), &self.shape);
        let tag = [&[18, 0, 0xff, 0xff, 0x53, 0x01, 0, 2], CONTEXT].concat();
        let helpers = self.backends[0].expand(&shares.inputs[1][..32], &tag, &[3, 1], 3 * shape.proof_len());
        let (helpers, leaders) = (elements(&helpers), shares.inputs[0].as_chunks_mut().0);
        for (proof, call) in (0..3).flat_map(|proof| (1..=shape.calls).map(move |call| (proof, call))) {
            let at = proof * shape.proof_len() + shape.wires + 2 * call;
            let claim = if call == 1 { i128::from(first) } else { 0 };
            let share = (claim - i128::from(helpers[at])).rem_euclid(P as i128) as u64;
            leaders[shape.measurement_len + at] = share.to_le_bytes();
        }
        shares
    }

    fn judge(&self, Shares { public, inputs }: &Shares) -> Verdict {
        let input = |side: usize| Input {
            nonce: NONCE,
            public_share: public,
            input_share: &inputs[side],
            message: &[],
        };
        let verdicts = self.backends.iter().map(|prio3| {
            let leader = prio3.verify(KEY, Role::Leader, &[Ok(input(0))]);
            let asked = Input { message: leader.verifier_shares.get(0), ..input(1) };
            let helper = prio3.verify(KEY, Role::Helper, &[Ok(asked)]);
            assert_eq!(leader.verdicts, [Ok(())]);
            assert!(matches!(helper.verdicts[0], Ok(()) | Err(Reason::VdafVerifyError)));
            assert_eq!(helper.verdicts[0], self.stock.verify(KEY, Role::Helper, &asked).map(drop));
            let verifier = joined([&leader, &helper].map(|it| it.verifier_shares.body(0)));
            Verdict {
                adds: helper.verdicts[0]
                    .ok()
                    .map(|()| joined([&leader, &helper].map(|it| it.expose_output(0)))),
                outputs: verifier.into_iter().step_by(self.shape.verifier_len()).take(3).collect(),
            }
        });
        verdicts
            .reduce(|first, other| {
                assert_eq!(first.adds, other.adds);
                first
            })
            .unwrap()
    }

    fn adds(&mut self, digits: &[i16]) -> Option<Vec<u64>> {
        let shares = self.prove(digits);
        self.judge(&shares).adds
    }

    /// With an honest proof, with one that hides any digit out of range, and with ones that try to cancel a sum's excess.
    fn rejects(&mut self, digits: &[i16]) {
        assert_eq!(self.adds(digits), None, "{digits:?}");
        for first in -2..=2 {
            let shares = self.forge(digits, first);
            assert_eq!(self.judge(&shares).adds, None, "{digits:?}, claiming {first}");
        }
    }
}

#[test]
fn of_all_bit_strings_just_the_valid_ones_are_accepted() {
    let mut rig = Rig::new(&ping([histogram(2), optional(1, 2), histogram(1), counter(1, 2)]));
    for number in 0..1 << 12 {
        let bits: [i16; 12] = std::array::from_fn(|i| number >> i & 1);
        let [a, b, c, low, high, present, slack_1, slack_2, d, e, one, other] = bits;
        let is_valid = a + b + c == 1 && d + e == 1 && low + high + slack_1 + 2 * slack_2 == 3 * present;
        let adds = [a, b, c, low + high, present, d, e, one + other].map(|it| it as u64);
        assert_eq!(rig.adds(&bits), is_valid.then(|| adds.into()), "{bits:?}");
    }
}

#[test]
fn a_histogram_must_have_one_bucket_whatever_the_others_have() {
    let mut rig = Rig::new(&ping([histogram(2), histogram(2)]));
    assert_eq!(rig.adds(&[0, 1, 0, 0, 0, 1]), Some(vec![0, 1, 0, 0, 0, 1]));
    let (two, none, one) = ([1, 1, 0], [0, 0, 0], [1, 0, 0]);
    for histograms in
        [[two, one], [one, two], [[1, 0, 1], one], [none, one], [one, none], [two, none], [none, two]]
    {
        rig.rejects(histograms.as_flattened());
    }
}

#[test]
fn every_digit_must_be_a_bit_even_where_all_sums_are_right() {
    let mut rig = Rig::new(&ping([histogram(2), optional(1, 7), counter(1, 3)]));
    let (bucket, value, count) = ([1, 0, 0], [0, 0, 0, 1, 1, 1], [0, 0]);
    assert!(rig.adds(&[&bucket[..], &value, &count].concat()).is_some());
    let buckets = [[2, -1, 0], [-1, 1, 1], [1, -1, 1], [1, 1, -1]];
    let values = [[2, 0, 0, 1, 1, 0], [0, 2, 0, 1, 1, 0], [0, 0, 2, 1, 1, 0], [1, 1, 1, 2, 1, 1]];
    let slacks = [[1, 0, 0, 0, -1, 0], [1, 1, 0, 0, 0, -1], [1, 0, 0, 1, 2, 0]];
    let wrong = (buckets.map(|bucket| [&bucket[..], &value, &count].concat()).into_iter())
        .chain(values.iter().chain(&slacks).map(|value| [&bucket[..], value, &count].concat()))
        .chain([[2, 0], [0, 2], [-1, 0], [2, -1]].map(|count| [&bucket[..], &value, &count].concat()));
    for digits in wrong {
        rig.rejects(&digits);
        // The forged proof does make the circuit give zero, so it is the test point that finds it out.
        let shares = rig.forge(&digits, 0);
        assert_eq!(rig.judge(&shares).outputs, [0; 3], "{digits:?}");
    }
}

#[test]
fn an_absent_counter_has_no_value_under_any_slack() {
    for (entries, slack_digits) in [(1, 4), (8, 7)] {
        let mut rig = Rig::new(&ping([optional(entries, 255)]));
        let zeros = vec![0; 8 * entries as usize];
        assert!(rig.adds(&[&zeros[..], &vec![0; 1 + slack_digits]].concat()).is_some());
        let (mut least, mut most) = (zeros.clone(), zeros);
        least[0] = 1;
        most.fill(1);
        for slack in 0..1 << slack_digits {
            let slack = Vec::from_iter((0..slack_digits).map(|i| slack >> i & 1));
            rig.rejects(&[&least[..], &[0], &slack].concat());
            rig.rejects(&[&most[..], &[0], &slack].concat());
        }
    }
}

#[test]
fn no_digits_take_a_counter_past_a_maximum_that_is_not_all_ones() {
    for (max, digits) in [(2, 2), (4, 3), (1000, 10), (3_000_000_000, 32)] {
        let mut rig = Rig::new(&ping([counter(1, 255), counter(1, max)]));
        let full = vec![1; 8 + digits];
        assert_eq!(rig.adds(&full), Some(vec![255, max]));
        for digit in 8..full.len() {
            let mut past = full.clone();
            past[digit] = 2;
            rig.rejects(&past);
        }
    }
}

#[test]
fn a_ping_is_rejected_unless_it_has_all_three_proofs_and_each_holds() {
    let mut rig = Rig::new(&ping([histogram(1), counter(1, 3)]));
    let (sound, shape) = (rig.prove(&[1, 0, 1, 1]), rig.shape.clone());
    assert_eq!(rig.judge(&sound).adds, Some(vec![1, 0, 3]));
    for element in 0..3 * shape.proof_len() {
        let mut shares = sound.clone();
        shares.inputs[0][8 * (shape.measurement_len + element)] ^= 1;
        assert_eq!(rig.judge(&shares).adds, None, "element {element}");
    }
    let mut two_proofs = sound.inputs[0].clone();
    two_proofs.drain(8 * shape.measurement_len..8 * (shape.measurement_len + shape.proof_len()));
    let input = Input { nonce: NONCE, public_share: &sound.public, input_share: &two_proofs, message: &[] };
    assert_eq!(
        rig.backends[0].verify(KEY, Role::Leader, &[Ok(input)]).verdicts,
        [Err(Reason::InvalidMessage)]
    );
}

#[test]
fn the_helper_rejects_a_ping_whose_proofs_hold_under_false_joint_randomness() {
    let vdaf = ping([counter(1, 255), counter(3, 9)]);
    assert!(vdaf.is_open_to_false_joint_randomness());
    let rig = Rig::new(&vdaf);
    let item = Unsharded { nonce: NONCE, digits: &[1; 20], random: &[3; 128] };
    for prio3 in &rig.backends {
        let verdict = rig.judge(&prio3.shard(&[item], true)[0]);
        assert_eq!((verdict.outputs, verdict.adds), (vec![0; 3], None));
    }
    // No valid value of these has every digit set.
    for part in [histogram(1), optional(1, 1), optional(1, 7)] {
        let vdaf = ping([counter(1, 255), part]);
        assert!(!vdaf.is_open_to_false_joint_randomness());
        Rig::new(&vdaf).rejects(&vec![1; vdaf.measurement_len()]);
    }
}

#[test]
fn fifty_metrics_take_under_19_kb_from_the_client_and_under_1_8_kb_between_the_operators() {
    let vdaf = fifty_metrics(counter);
    let shape = Shape::new(Draft::V18, &vdaf).unwrap();
    assert_eq!((shape.measurement_len, vdaf.vector()), (1740, Some((795, 28))));
    // The Leader sends the report without its own share, and a framed verifier share. The Helper sends back the report's ID, a
    // verdict and a framed seed.
    let request =
        shape.report_bytes() - shape.ciphertext_bytes(Role::Leader) + 4 + 5 + shape.verifier_share_bytes();
    let reply = 16 + 1 + 4 + 5 + shape.part_bytes();
    assert_eq!((shape.report_bytes(), request + reply), (18_624, 1_710));
    assert_eq!(Shape::new(Draft::V18, &fifty_metrics(optional)).unwrap().report_bytes(), 20_328);
}

/// The example of `docs/reference/ping-vdaf.md`. Clients in the field depend on these bytes.
#[test]
fn the_documented_example_has_the_documented_shares() {
    let vdaf = ping([histogram(2), counter(1, 5), optional(2, 3)]);
    let readings = vec![Reading::Bucket(1), Reading::Counts(vec![4]), Reading::Counts(vec![3, 2])];
    let digits = Measurement::Ping(readings).digits(&vdaf).unwrap();
    assert_eq!(digits, [0, 1, 0, 0, 1, 1, 1, 1, 0, 1, 1, 0, 0, 1]);
    let (rig, random) = (Rig::new(&vdaf), Vec::from_iter(0..128));
    let shares = rig.stock.shard(&Unsharded { nonce: NONCE, digits: &digits, random: &random });
    assert_eq!(rig.judge(&shares).adds, Some(vec![0, 1, 0, 4, 3, 2, 1]));
    let input =
        Input { nonce: NONCE, public_share: &shares.public, input_share: &shares.inputs[0], message: &[] };
    let verifier_share = rig.stock.verify(KEY, Role::Leader, &input).unwrap().verifier_share;
    let hashes =
        [&shares.public, &shares.inputs[0], &verifier_share].map(|it| hex::encode(Sha256::digest(it)));
    assert_eq!(
        hashes,
        [
            "0dad441d20169e75b82b0b6b322534fed20fa49da797d47f99dc7214cd04ece7",
            "74b39b6cac854d815cbe642d192db89e9c73747d09b3392f42dd5fbe7a3217ff",
            "663d4e181aed5bce585fc879f5cb917e781efb1a11a756e4742b3fbaa1b30d46"
        ]
    );
}

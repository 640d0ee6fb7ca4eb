//! The reference: the `prio` crate, version 0.16 for VDAF-08 and 0.18 for VDAF-18, one report at a time.

use dap::{
    Draft, Reason, Role, Vdaf,
    VdafVersion::{V08, V18},
};
use splitsum_crypto::prio3::{Input, Shares, Unsharded};

#[path = "stock_ping.rs"]
mod ping;

/// One aggregator's encoded results for a report that it accepts.
#[derive(Debug, PartialEq)]
pub struct Accepted {
    pub verifier_share: Vec<u8>,
    pub joint_seed: Vec<u8>,
    pub output: Vec<u8>,
}

pub trait Stock {
    /// What `prio` does, and at the Helper the check of its own joint randomness part (promise R9).
    fn verify(&self, key: &[u8], role: Role, input: &Input<'_>) -> Result<Accepted, Reason>;

    /// `prio` takes neither chosen randomness nor an invalid measurement, so this joins its prover and XOF.
    fn shard_integers(&self, nonce: &[u8; 16], digits: &[i16], random: &[u8]) -> Shares;

    fn shard(&self, item: &Unsharded<'_>) -> Shares {
        self.shard_integers(
            item.nonce,
            &Vec::from_iter(item.digits.iter().map(|&digit| digit.into())),
            item.random,
        )
    }
}

pub fn new(draft: Draft, vdaf: &Vdaf, context: &[u8]) -> Box<dyn Stock> {
    use prio::{flp::types as new, vdaf::prio3::Prio3 as New};
    use prio16::{flp::types as old, vdaf::prio3::Prio3 as Old};
    let bits = |max: u64| max.count_ones() as usize;
    let (length, chunk) = vdaf.vector().map_or((1, 1), |(length, chunk)| (length as usize, chunk as usize));
    let proofs = if let Vdaf::MultiproofSumVec { proofs, .. } | Vdaf::Ping { proofs, .. } = *vdaf {
        proofs
    } else {
        1
    };
    macro_rules! adapt {
        ($vdaf:expr, $circuit:expr) => {
            Box::new(Adapter { vdaf: $vdaf.unwrap(), circuit: $circuit, proofs, context: context.into() })
        };
    }
    match (draft.rules().vdaf, vdaf.clone()) {
        (V08, Vdaf::Count) => adapt!(Old::new_count(2), old::Count::new()),
        (V08, Vdaf::Sum { max }) => {
            adapt!(Old::new_sum(2, bits(max)), old::Sum::new(bits(max)).unwrap())
        }
        (V08, Vdaf::SumVec { max, .. }) => {
            adapt!(
                Old::new_sum_vec(2, bits(max), length, chunk),
                old::SumVec::new(bits(max), length, chunk).unwrap()
            )
        }
        (V08, Vdaf::Histogram { .. }) => {
            adapt!(Old::new_histogram(2, length, chunk), old::Histogram::new(length, chunk).unwrap())
        }
        (V08, Vdaf::Multihot { .. } | Vdaf::L1BoundSum { .. } | Vdaf::Ping { .. }) => {
            panic!("VDAF-08 has no such type")
        }
        (V08, Vdaf::MultiproofSumVec { max, .. }) => {
            use prio16::{
                field::Field64,
                flp::gadgets::{Mul, ParallelSum},
                vdaf::xof::XofHmacSha256Aes128,
            };
            let circuit =
                old::SumVec::<Field64, ParallelSum<_, Mul<_>>>::new(bits(max), length, chunk).unwrap();
            adapt!(Old::<_, XofHmacSha256Aes128, 32>::new(2, proofs, 0xffff_1003, circuit.clone()), circuit)
        }
        (V18, Vdaf::MultiproofSumVec { max, .. }) => {
            use prio::{
                field::Field64,
                flp::gadgets::{Mul, ParallelSum},
                vdaf::xof::XofHmacSha256Aes128,
            };
            let circuit = new::SumVec::<Field64, ParallelSum<_, Mul>>::new(max, length, chunk).unwrap();
            adapt!(New::<_, XofHmacSha256Aes128, 32>::new(2, proofs, 0xffff_1003, circuit.clone()), circuit)
        }
        (V18, Vdaf::L1BoundSum { max, .. }) => adapt!(
            New::new_l1_bound_sum(2, max.into(), length, chunk),
            new::L1BoundSum::new(max.into(), length, chunk).unwrap()
        ),
        (V18, Vdaf::Ping { layout, .. }) => {
            use prio::vdaf::xof::XofTurboShake128;
            let circuit = ping::Ping::new(layout.parts(), chunk);
            adapt!(New::<_, XofTurboShake128, 32>::new(2, proofs, 0xffff_5301, circuit.clone()), circuit)
        }
        (V18, Vdaf::Count) => adapt!(New::new_count(2), new::Count::new()),
        (V18, Vdaf::Sum { max }) => adapt!(New::new_sum(2, max), new::Sum::new(max).unwrap()),
        (V18, Vdaf::SumVec { max, .. }) => {
            adapt!(
                New::new_sum_vec(2, max.into(), length, chunk),
                new::SumVec::new(max.into(), length, chunk).unwrap()
            )
        }
        (V18, Vdaf::Histogram { .. }) => {
            adapt!(New::new_histogram(2, length, chunk), new::Histogram::new(length, chunk).unwrap())
        }
        (V18, Vdaf::Multihot { max_weight, .. }) => adapt!(
            New::new_multihot_count_vec(2, length, max_weight as usize, chunk),
            new::MultihotCountVec::new(length, max_weight as usize, chunk).unwrap()
        ),
    }
}

struct Adapter<V, T> {
    vdaf: V,
    circuit: T,
    proofs: u8,
    context: Vec<u8>,
}

/// The two versions differ in their names, and in whether calls take a context.
macro_rules! implement {
    ($prio:ident, $version:literal, $tag:expr,
     [$init:ident, $combine:ident, $next:ident, $transition:ident] $(, $context:ident)?) => {
        const _: () = {
            use $prio::{
                codec::{Encode, ParameterizedDecode},
                field::FieldElement,
                flp::Type,
                vdaf::{
                    Aggregator, Vdaf, $transition,
                    prio3::Prio3,
                    xof::{IntoFieldVec, Xof},
                },
            };

            fn encode(value: &impl Encode) -> Vec<u8> {
                value.get_encoded().unwrap()
            }

            fn encode_all(elements: &[impl Encode]) -> Vec<u8> {
                let mut bytes = Vec::new();
                elements.iter().for_each(|element| element.encode(&mut bytes).unwrap());
                bytes
            }

            impl<T: Type, X: Xof<SEED>, const SEED: usize> Stock for Adapter<Prio3<T, X, SEED>, T> {
                fn verify(&self, key: &[u8], role: Role, input: &Input<'_>) -> Result<Accepted, Reason> {
                    let (vdaf, id) = (&self.vdaf, usize::from(role == Role::Helper));
                    let public = ParameterizedDecode::get_decoded_with_param(vdaf, input.public_share);
                    let share = ParameterizedDecode::get_decoded_with_param(&(vdaf, id), input.input_share);
                    let (public, share) = public.ok().zip(share.ok()).ok_or(Reason::InvalidMessage)?;
                    let key = key.try_into().unwrap();
                    let (state, own) = vdaf
                        .$init(key, $(&self.$context,)? id, &(), input.nonce, &public, &share)
                        .map_err(failed)?;
                    let (verifier_share, part) = (encode(&own), input.public_share.len() / 2);
                    let message = if role == Role::Leader {
                        // The state ends in the joint seed, which the Leader expects the Helper to send.
                        let encoded = encode(&state);
                        let seed = &encoded[encoded.len() - part..];
                        ParameterizedDecode::get_decoded_with_param(&state, seed).unwrap()
                    } else {
                        let header = [&[0][..], &(verifier_share.len() as u32).to_be_bytes()].concat();
                        let stated_truly = verifier_share.ends_with(&input.public_share[part..]);
                        let body = input.message.strip_prefix(&header[..]).filter(|_| stated_truly);
                        let body = body.ok_or(Reason::VdafVerifyError)?;
                        let leaders = ParameterizedDecode::get_decoded_with_param(&state, body);
                        vdaf.$combine($(&self.$context,)? &(), [leaders.map_err(failed)?, own]).map_err(failed)?
                    };
                    let joint_seed = encode(&message);
                    match vdaf.$next($(&self.$context,)? state, message).map_err(failed)? {
                        $transition::Finish(output) => {
                            Ok(Accepted { verifier_share, joint_seed, output: encode(&output) })
                        }
                        $transition::Continue(..) => panic!("Prio3 has one round"),
                    }
                }

                fn shard_integers(&self, nonce: &[u8; 16], digits: &[i16], random: &[u8]) -> Shares {
                    let xof = |seed: &[u8], usage: u8, binder: &[u8]| {
                        let id = self.vdaf.algorithm_id().to_be_bytes();
                        let tag = [&[$version, 0][..], &id, &[0, usage], &self.context].concat();
                        let mut xof = X::init(seed.try_into().unwrap(), $tag(&[&tag[..]]));
                        xof.update(binder);
                        xof
                    };
                    let expand = |seed: &[u8], usage, binder: &[u8], len| -> Vec<T::Field> {
                        xof(seed, usage, binder).into_seed_stream().into_field_vec(len)
                    };
                    let minus = |a: &[T::Field], b: &[T::Field]| {
                        encode_all(&Vec::from_iter(a.iter().zip(b).map(|(&a, &b)| a - b)))
                    };
                    let circuit = &self.circuit;
                    let part = if circuit.joint_rand_len() > 0 { SEED } else { 0 };
                    let (rest, prove_seed) = random.split_at(random.len() - SEED);
                    let (helper_input, leader_blind) = rest.split_at(rest.len() - part);
                    let (seeds, helper_blind) = helper_input.split_at(helper_input.len() - part);

                    let count = |to: i16| (0..to).fold(T::Field::zero(), |sum, _| sum + T::Field::one());
                    let element = |&digit: &i16| count(digit) - count(-digit);
                    let measurement: Vec<_> = digits.iter().map(element).collect();
                    let helpers = expand(&seeds[..SEED], 1, &[1], measurement.len());
                    let leaders = minus(&measurement, &helpers);
                    let mut public = Vec::new();
                    let sides = [(0, leader_blind, &leaders), (1, helper_blind, &encode_all(&helpers))];
                    for (id, blind, share) in sides.into_iter().filter(|_| part > 0) {
                        let binder = [&[id][..], nonce, share].concat();
                        public.extend(encode(&xof(blind, 7, &binder).into_seed()));
                    }
                    let joint_seed = encode(&xof(&[0; SEED], 6, &public).into_seed());
                    let (proofs, joint_len, prove_len) = (self.proofs, circuit.joint_rand_len(), circuit.prove_rand_len());
                    let joint_rand = expand(&joint_seed, 3, &[proofs], usize::from(proofs) * joint_len);
                    let prove_rand = expand(prove_seed, 4, &[proofs], usize::from(proofs) * prove_len);
                    let proof = Vec::from_iter(prove_rand.chunks(prove_len).enumerate().flat_map(|(at, prove_rand)| {
                        circuit.prove(&measurement, prove_rand, &joint_rand[at * joint_len..][..joint_len]).unwrap()
                    }));
                    let proof = minus(&proof, &expand(&seeds[seeds.len() - SEED..], 2, &[proofs, 1], proof.len()));
                    Shares { public, inputs: [[&leaders, &proof, leader_blind].concat(), helper_input.into()] }
                }
            }
        };
    };
}

implement!(
    prio16,
    8,
    only,
    [prepare_init, prepare_shares_to_prepare_message, prepare_next, PrepareTransition]
);
implement!(
    prio,
    18,
    std::convert::identity,
    [verify_init, verifier_shares_to_message, verify_next, VerifyTransition],
    context
);

fn only<'a>([tag]: &[&'a [u8]; 1]) -> &'a [u8] {
    tag
}

fn failed<E>(_: E) -> Reason {
    Reason::VdafVerifyError
}

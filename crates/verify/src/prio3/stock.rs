//! The adapter to the `prio` crate: version 0.16 for VDAF-08, and 0.18 for VDAF-18.

use dap::{Draft, Reason, Role, Vdaf};

use super::{Batch, INITIALIZE, Input, Shares, unframe};
use crate::{
    Measurement,
    field::Field,
    shape::{Digits, Shape},
};

/// One report at a time. Seeds and measurements have been checked.
pub(super) trait Stock: Send + Sync {
    fn verify(
        &self,
        key: &[u8],
        role: Role,
        input: &Input<'_>,
        out: &mut Batch,
        i: usize,
    ) -> Result<(), Reason>;
    fn shard(&self, measurement: &Measurement, nonce: &[u8; 16]) -> Shares;
    fn derive_seed(&self, seed: &[u8], tag: &[u8], binder: &[u8]) -> Vec<u8>;
    fn expand(&self, seed: &[u8], tag: &[u8], binder: &[u8], len: usize) -> Vec<u128>;
}

pub(super) fn new(shape: &Shape, context: &[u8]) -> Box<dyn Stock> {
    use prio::vdaf::prio3::Prio3 as New;
    use prio16::vdaf::prio3::Prio3 as Old;
    macro_rules! adapt {
        ($vdaf:expr) => {{
            let vdaf = $vdaf.expect("the parameters were checked");
            Box::new(Adapter { vdaf, shape: *shape, context: context.into() })
        }};
    }
    let (length, chunk) = (shape.output_len, shape.wires / 2);
    match (shape.draft, shape.vdaf) {
        (Draft::V09, Vdaf::Count) => adapt!(Old::new_count(2)),
        (Draft::V09, Vdaf::Sum { .. }) => adapt!(Old::new_sum(2, shape.measurement_len)),
        (Draft::V09, Vdaf::SumVec { max, .. }) => {
            adapt!(Old::new_sum_vec(2, Digits::up_to(max).len, length, chunk))
        }
        (Draft::V09, Vdaf::Histogram { .. }) => adapt!(Old::new_histogram(2, length, chunk)),
        (Draft::V09, Vdaf::Multihot { .. }) => unreachable!("the parameters were checked"),
        (Draft::V18, Vdaf::Count) => adapt!(New::new_count(2)),
        (Draft::V18, Vdaf::Sum { max }) => adapt!(New::new_sum(2, max)),
        (Draft::V18, Vdaf::SumVec { max, .. }) => adapt!(New::new_sum_vec(2, max.into(), length, chunk)),
        (Draft::V18, Vdaf::Histogram { .. }) => adapt!(New::new_histogram(2, length, chunk)),
        (Draft::V18, Vdaf::Multihot { max_weight, .. }) => {
            adapt!(New::new_multihot_count_vec(2, length, max_weight as usize, chunk))
        }
    }
}

struct Adapter<V> {
    vdaf: V,
    shape: Shape,
    context: Vec<u8>,
}

/// The two versions differ in their names, and in whether calls take a context.
macro_rules! implement {
    ($prio:ident, $seed:literal, $init:ident, $combine:ident, $next:ident, $transition:ident,
     $tag:expr, $($context:ident)?) => {
        const _: () = {
            use $prio::{
                codec::{Encode, ParameterizedDecode},
                field::{Field64, Field128},
                flp::Type,
                vdaf::{
                    Aggregator, Client, $transition,
                    prio3::Prio3,
                    xof::{IntoFieldVec, Xof, XofTurboShake128},
                },
            };

            fn encode(value: &impl Encode) -> Vec<u8> {
                value.get_encoded().expect("Prio3's values always encode")
            }

            fn xof(seed: &[u8], tag: &[u8], binder: &[u8]) -> XofTurboShake128 {
                let mut xof = XofTurboShake128::init(seed.try_into().expect("a whole seed"), $tag(&[tag]));
                xof.update(binder);
                xof
            }

            impl<T> Stock for Adapter<Prio3<T, XofTurboShake128, $seed>>
            where
                T: Type<Measurement: Native> + Send + Sync,
            {
                fn verify(
                    &self, key: &[u8], role: Role, input: &Input<'_>, out: &mut Batch, i: usize,
                ) -> Result<(), Reason> {
                    let (vdaf, id) = (&self.vdaf, usize::from(role == Role::Helper));
                    let key = key.try_into().expect("a whole seed");
                    let public = ParameterizedDecode::get_decoded_with_param(vdaf, input.public_share);
                    let share = ParameterizedDecode::get_decoded_with_param(&(vdaf, id), input.input_share);
                    let (public, share) = public.ok().zip(share.ok()).ok_or(Reason::InvalidMessage)?;
                    let (state, own) = vdaf
                        .$init(key, $(&self.$context,)? id, &(), input.nonce, &public, &share)
                        .map_err(failed)?;
                    out.verifier_shares.body_mut(i).copy_from_slice(&encode(&own));
                    let message = match role {
                        // The state ends in the joint seed, which the Leader expects the Helper to send.
                        Role::Leader => {
                            let encoded = encode(&state);
                            let seed = self.last_part(&encoded);
                            ParameterizedDecode::get_decoded_with_param(&state, seed).map_err(failed)?
                        }
                        Role::Helper => {
                            let leaders = self.leaders_share(input, out.verifier_shares.body(i))?;
                            let leaders =
                                ParameterizedDecode::get_decoded_with_param(&state, leaders).map_err(failed)?;
                            vdaf.$combine($(&self.$context,)? &(), [leaders, own]).map_err(failed)?
                        }
                    };
                    out.confirmations.body_mut(i).copy_from_slice(&encode(&message));
                    match vdaf.$next($(&self.$context,)? state, message).map_err(failed)? {
                        $transition::Finish(output) => out.output_mut(i).copy_from_slice(&encode(&output)),
                        $transition::Continue(..) => unreachable!("Prio3 has one round"),
                    }
                    Ok(())
                }

                fn shard(&self, measurement: &Measurement, nonce: &[u8; 16]) -> Shares {
                    let measurement = Native::of(measurement).expect("the measurement was checked");
                    let shares = self.vdaf.shard($(&self.$context,)? &measurement, nonce);
                    let (public, inputs) = shares.expect("the measurement was checked");
                    Shares { public: encode(&public), inputs: [encode(&inputs[0]), encode(&inputs[1])] }
                }

                fn derive_seed(&self, seed: &[u8], tag: &[u8], binder: &[u8]) -> Vec<u8> {
                    encode(&xof(seed, tag, binder).into_seed())
                }

                fn expand(&self, seed: &[u8], tag: &[u8], binder: &[u8], len: usize) -> Vec<u128> {
                    let stream = xof(seed, tag, binder).into_seed_stream();
                    match self.shape.field {
                        Field::F64 => {
                            let elements = stream.into_field_vec::<Field64>(len);
                            elements.into_iter().map(|element| u64::from(element).into()).collect()
                        }
                        Field::F128 => {
                            stream.into_field_vec::<Field128>(len).into_iter().map(u128::from).collect()
                        }
                    }
                }
            }
        };
    };
}

implement!(
    prio16,
    16,
    prepare_init,
    prepare_shares_to_prepare_message,
    prepare_next,
    PrepareTransition,
    only,
);
implement!(
    prio,
    32,
    verify_init,
    verifier_shares_to_message,
    verify_next,
    VerifyTransition,
    std::convert::identity,
    context
);

impl<V> Adapter<V> {
    /// The Leader's verifier share, unless the public share misstates the Helper's joint randomness
    /// part (R9). `prio` lets that pass at the Helper, and only the Leader would then reject the report.
    fn leaders_share<'a>(&self, input: &Input<'a>, own_share: &[u8]) -> Result<&'a [u8], Reason> {
        let stated_truly = self.last_part(input.public_share) == self.last_part(own_share);
        let share = unframe(input.message, INITIALIZE, own_share.len());
        share.filter(|_| stated_truly).ok_or(Reason::VdafVerifyError)
    }

    fn last_part<'a>(&self, encoded: &'a [u8]) -> &'a [u8] {
        &encoded[encoded.len() - self.shape.part_bytes()..]
    }
}

fn only<'a>([tag]: &[&'a [u8]; 1]) -> &'a [u8] {
    tag
}

fn failed<E>(_: E) -> Reason {
    Reason::VdafVerifyError
}

/// A measurement as `prio` takes it.
trait Native: Sized {
    fn of(measurement: &Measurement) -> Option<Self>;
}

macro_rules! native {
    ($($type:ty: $pattern:pat => $value:expr;)*) => {$(
        impl Native for $type {
            fn of(measurement: &Measurement) -> Option<Self> {
                if let $pattern = measurement { Some($value) } else { None }
            }
        }
    )*};
}

native! {
    bool: Measurement::Count(flag) => *flag;
    u64: Measurement::Sum(value) => *value;
    u128: Measurement::Sum(value) => (*value).into();
    Vec<u128>: Measurement::SumVec(values) => values.iter().map(|&value| value.into()).collect();
    usize: Measurement::Histogram(bucket) => *bucket;
    Vec<bool>: Measurement::Multihot(flags) => flags.clone();
}

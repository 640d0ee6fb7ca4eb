//! The limits on a Prio3 type's parameters, and every size that follows from them.

use dap::{Draft, Role, Vdaf};

use crate::field::Field;

const MAX_LENGTH: u32 = 10_000;
const MAX_REPORT_BYTES: usize = 4_000_000;

/// A task that cannot be verified. The message names the key and the cause.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{key}: {cause}")]
pub struct ConfigError {
    pub key: &'static str,
    pub cause: String,
}

impl ConfigError {
    pub(crate) fn unless(holds: bool, key: &'static str, cause: impl Into<String>) -> Result<(), Self> {
        if holds { Ok(()) } else { Err(Self { key, cause: cause.into() }) }
    }
}

/// Checks that `draft` has this type, and that its parameters are within the limits.
pub fn check(draft: Draft, vdaf: &Vdaf) -> Result<(), ConfigError> {
    Shape::new(draft, vdaf).map(drop)
}

/// The chunk length that gives the shortest proof. The type's own chunk length is ignored.
pub fn default_chunk_length(vdaf: &Vdaf) -> u32 {
    let chunk_length = prio::vdaf::prio3::optimal_chunk_length(measurement_len(vdaf));
    u32::try_from(chunk_length).expect("a chunk is about the square root of the measurement's length")
}

pub fn verify_key_len(draft: Draft) -> usize {
    match draft {
        Draft::V09 => 16,
        Draft::V18 => 32,
    }
}

/// How an integer from 0 to `max` is written as binary digits.
///
/// All digits but the last weigh a power of two. The last weighs what is missing to `max`, so that no
/// choice of digits exceeds it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Digits {
    pub len: usize,
    pub last_weight: u64,
}

impl Digits {
    pub fn up_to(max: u64) -> Self {
        let low_digits = max.max(1).ilog2();
        Self { len: low_digits as usize + 1, last_weight: max - ((1 << low_digits) - 1) }
    }

    pub fn encode(self, value: u64) -> impl Iterator<Item = u8> {
        let low_digits = self.len - 1;
        let last = value >> low_digits;
        let rest = value - last * self.last_weight;
        (0..low_digits).map(move |i| (rest >> i & 1) as u8).chain([last as u8])
    }
}

/// A checked Prio3 type. Lengths count field elements, unless they say bytes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shape {
    pub draft: Draft,
    pub vdaf: Vdaf,
    pub field: Field,
    pub seed_bytes: usize,
    pub measurement_len: usize,
    pub output_len: usize,
    /// The inputs of the type's one gadget.
    pub wires: usize,
    /// How often the validity circuit calls the gadget.
    pub calls: usize,
    /// The points that define a wire's polynomial: a power of two above `calls`.
    pub points: usize,
    pub joint_rand_len: usize,
}

impl Shape {
    pub fn new(draft: Draft, vdaf: &Vdaf) -> Result<Self, ConfigError> {
        check_parameters(draft, vdaf)?;
        let measurement_len = measurement_len(vdaf);
        let (output_len, wires, calls) = match (vector(vdaf), vdaf) {
            (Some((length, chunk)), _) => {
                (length as usize, 2 * chunk as usize, measurement_len.div_ceil(chunk as usize))
            }
            (None, Vdaf::Count) => (1, 2, 1),
            (None, _) => (1, 1, measurement_len),
        };
        let (field, joint_rand_len) = match (vdaf, draft) {
            (Vdaf::Count, _) | (Vdaf::Sum { .. }, Draft::V18) => (Field::F64, 0),
            (_, Draft::V18) => (Field::F128, calls),
            (Vdaf::Histogram { .. }, Draft::V09) => (Field::F128, 2),
            (_, Draft::V09) => (Field::F128, 1),
        };
        let shape = Self {
            draft,
            vdaf: *vdaf,
            field,
            seed_bytes: verify_key_len(draft),
            measurement_len,
            output_len,
            wires,
            calls,
            points: (calls + 1).next_power_of_two(),
            joint_rand_len,
        };
        let bytes = shape.report_bytes();
        let cause = format!(
            "a report would take {bytes} bytes, and the limit is {MAX_REPORT_BYTES}; \
             lower length or max, or leave chunk_length out"
        );
        ConfigError::unless(bytes <= MAX_REPORT_BYTES, "vdaf", cause).map(|()| shape)
    }

    /// One seed for each wire, then the gadget's polynomial.
    pub fn proof_len(&self) -> usize {
        self.wires + 2 * self.points - 1
    }

    /// The circuit's output, each wire at the test point, and the gadget's polynomial there.
    pub fn verifier_len(&self) -> usize {
        self.wires + 2
    }

    /// The test point. VDAF-18 draws a weight for each of the circuit's checks before it, if there are several.
    pub fn query_rand_len(&self) -> usize {
        1 + match (self.draft, self.vdaf) {
            (Draft::V18, Vdaf::Sum { max: 2.. }) => self.calls,
            (Draft::V18, Vdaf::Histogram { .. } | Vdaf::Multihot { .. }) => 2,
            _ => 0,
        }
    }

    /// The size of a blind, a joint randomness part or the joint seed: zero if the type has none.
    pub fn part_bytes(&self) -> usize {
        if self.joint_rand_len > 0 { self.seed_bytes } else { 0 }
    }

    pub fn public_share_bytes(&self) -> usize {
        2 * self.part_bytes()
    }

    pub fn input_share_bytes(&self, role: Role) -> usize {
        self.part_bytes()
            + match (role, self.draft) {
                (Role::Leader, _) => (self.measurement_len + self.proof_len()) * self.field.bytes(),
                (Role::Helper, Draft::V09) => 2 * self.seed_bytes,
                (Role::Helper, Draft::V18) => self.seed_bytes,
            }
    }

    /// A client's randomness is the Helper's input share, the Leader's blind and the prover's seed.
    pub fn random_bytes(&self) -> usize {
        self.input_share_bytes(Role::Helper) + self.part_bytes() + self.seed_bytes
    }

    pub fn verifier_share_bytes(&self) -> usize {
        self.verifier_len() * self.field.bytes() + self.part_bytes()
    }

    pub fn output_bytes(&self) -> usize {
        self.output_len * self.field.bytes()
    }

    /// The size of an upload that uses X25519 and AES-GCM, and has no extensions.
    pub fn report_bytes(&self) -> usize {
        let metadata = 16 + 8 + if self.draft == Draft::V18 { 2 } else { 0 };
        let ciphertexts = self.ciphertext_bytes(Role::Leader) + self.ciphertext_bytes(Role::Helper);
        metadata + 4 + self.public_share_bytes() + ciphertexts
    }

    pub fn ciphertext_bytes(&self, role: Role) -> usize {
        1 + (2 + 32) + (4 + self.payload_bytes(role))
    }

    /// An encrypted input share without extensions. Every AEAD's tag has 16 bytes.
    pub fn payload_bytes(&self, role: Role) -> usize {
        dap::input_share_len(self.input_share_bytes(role)) + 16
    }
}

/// The length and chunk length of a vector type.
fn vector(vdaf: &Vdaf) -> Option<(u32, u32)> {
    match *vdaf {
        Vdaf::Count | Vdaf::Sum { .. } => None,
        Vdaf::SumVec { length, chunk_length, .. }
        | Vdaf::Histogram { length, chunk_length }
        | Vdaf::Multihot { length, chunk_length, .. } => Some((length, chunk_length)),
    }
}

fn measurement_len(vdaf: &Vdaf) -> usize {
    match *vdaf {
        Vdaf::Count => 1,
        Vdaf::Sum { max } => Digits::up_to(max).len,
        Vdaf::SumVec { length, max, .. } => length as usize * Digits::up_to(max).len,
        Vdaf::Histogram { length, .. } => length as usize,
        Vdaf::Multihot { length, max_weight, .. } => length as usize + Digits::up_to(max_weight).len,
    }
}

fn check_parameters(draft: Draft, vdaf: &Vdaf) -> Result<(), ConfigError> {
    let require = ConfigError::unless;
    if let Some((length, chunk_length)) = vector(vdaf) {
        let cause = format!("must be from 1 to {MAX_LENGTH}, not {length}");
        require((1..=MAX_LENGTH).contains(&length), "vdaf.length", cause)?;
        require(chunk_length > 0, "vdaf.chunk_length", "must be at least 1".into())?;
    }
    if let Vdaf::Sum { max } | Vdaf::SumVec { max, .. } = *vdaf {
        require(max > 0, "vdaf.max", "must be at least 1".into())?;
        let all_ones = u64::MAX >> max.leading_zeros();
        let cause = format!("DAP-09 needs one less than a power of two, such as {all_ones}, not {max}");
        require(draft == Draft::V18 || max == all_ones, "vdaf.max", cause)?;
    }
    match (*vdaf, draft) {
        (Vdaf::Sum { max }, Draft::V18) => {
            let modulus = Field::F64.modulus();
            require(u128::from(max) < modulus, "vdaf.max", format!("must be below {modulus}"))
        }
        (Vdaf::Multihot { .. }, Draft::V09) => {
            require(false, "vdaf.type", "DAP-09 has no multihot type; use DAP-18".into())
        }
        (Vdaf::Multihot { length, max_weight, .. }, Draft::V18) => {
            let cause = format!("must be from 1 to the length, {length}, not {max_weight}");
            require((1..=length.into()).contains(&max_weight), "vdaf.max_weight", cause)
        }
        _ => Ok(()),
    }
}

//! The limits on a Prio3 type's parameters, and every size that follows from them.
//!
//! Clients, aggregators and collectors all check a task here, so they agree on which tasks exist.

use crate::{Draft, Field, Role, Task, Vdaf, VdafVersion, input_share_len, vdaf::PING_PROOFS};

/// The most entries in a vector, or buckets in a histogram.
pub(crate) const MAX_LENGTH: u32 = 100_000;
/// The largest encoded report. An aggregator holds whole reports in memory, and in one entry of its log.
const MAX_REPORT_BYTES: usize = 4_000_000;
/// The tag of every AEAD in HPKE.
const TAG_BYTES: usize = 16;

/// A parameter of a task that is outside the limits, or a key that does not suit the task.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{key}: {cause}")]
pub struct ConfigError {
    /// The setting at fault, as a task file names it.
    pub key: &'static str,
    /// What is wrong with it.
    pub cause: String,
}

impl ConfigError {
    /// Fails with this key and cause, unless the condition `holds`.
    pub fn unless(holds: bool, key: &'static str, cause: impl Into<String>) -> Result<(), Self> {
        if holds { Ok(()) } else { Err(Self { key, cause: cause.into() }) }
    }
}

/// The bytes in the secret that both aggregators share, from which they derive each proof's challenge.
pub fn verify_key_len(draft: Draft, vdaf: &Vdaf) -> usize {
    match (draft.rules().vdaf, vdaf) {
        (VdafVersion::V18, _) | (_, Vdaf::MultiproofSumVec { .. }) => 32,
        (VdafVersion::V08, _) => 16,
    }
}

/// A Prio3 type that is within the limits, with the sizes of its shares and proofs.
///
/// Lengths count field elements, unless they say bytes. Those of proofs, verifiers and randomness are for one proof.
#[derive(Clone, Debug)]
pub struct Shape {
    /// The task's draft of DAP.
    pub draft: Draft,
    /// That draft's version of Prio3.
    pub version: VdafVersion,
    /// The type and its parameters.
    pub vdaf: Vdaf,
    /// The field that shares are elements of.
    pub field: Field,
    /// The size of a seed of the XOF, and so of the verify key.
    pub seed_bytes: usize,
    /// How many proofs a report has.
    pub proofs: usize,
    /// The length of an encoded measurement.
    pub measurement_len: usize,
    /// The length of an output share, and so the number of totals.
    pub output_len: usize,
    /// The inputs of the type's one gadget.
    pub wires: usize,
    /// How often the validity circuit calls the gadget.
    pub calls: usize,
    /// The points that define a wire's polynomial: a power of two above `calls`.
    pub points: usize,
    /// The length of the joint randomness, which is derived from both shares. Zero if the type needs none.
    pub joint_rand_len: usize,
    /// How many values the validity circuit gives, each of which must be zero.
    pub checks: usize,
}

impl Shape {
    /// Checks that `draft` has this type, and that its parameters are within the limits.
    pub fn new(draft: Draft, vdaf: &Vdaf) -> Result<Self, ConfigError> {
        check_parameters(draft, vdaf)?;
        let measurement_len = vdaf.measurement_len();
        let (output_len, wires, calls) = match (vdaf.vector(), vdaf) {
            (Some((length, chunk)), _) => {
                (length as usize, 2 * chunk as usize, measurement_len.div_ceil(chunk as usize))
            }
            (None, Vdaf::Count) => (1, 2, 1),
            (None, _) => (1, 1, measurement_len),
        };
        let version = draft.rules().vdaf;
        let joint_rand_len = match (vdaf, version) {
            (Vdaf::Count, _) | (Vdaf::Sum { .. }, VdafVersion::V18) => 0,
            (_, VdafVersion::V18) => calls,
            (Vdaf::Histogram { .. }, VdafVersion::V08) => 2,
            (_, VdafVersion::V08) => 1,
        };
        let checks = match vdaf {
            Vdaf::Count | Vdaf::SumVec { .. } | Vdaf::MultiproofSumVec { .. } => 1,
            Vdaf::Sum { .. } => calls,
            Vdaf::Histogram { .. } | Vdaf::Multihot { .. } | Vdaf::L1BoundSum { .. } => 2,
            Vdaf::Ping { layout, .. } => {
                1 + layout.parts().iter().filter(|part| part.has_sum_check()).count()
            }
        };
        let shape = Self {
            draft,
            version,
            vdaf: vdaf.clone(),
            field: Field::of(draft, vdaf),
            seed_bytes: verify_key_len(draft, vdaf),
            proofs: match *vdaf {
                Vdaf::MultiproofSumVec { proofs, .. } | Vdaf::Ping { proofs, .. } => proofs.into(),
                _ => 1,
            },
            measurement_len,
            output_len,
            wires,
            calls,
            points: (calls + 1).next_power_of_two(),
            joint_rand_len,
            checks,
        };
        let bytes = shape.report_bytes();
        let cause = format!(
            "a report would take {bytes} bytes, and the limit is {MAX_REPORT_BYTES}; \
             lower length or max, or leave chunk_length out"
        );
        ConfigError::unless(bytes <= MAX_REPORT_BYTES, "vdaf", cause).map(|()| shape)
    }

    /// The shape of a task from outside, whose other fields are checked too.
    pub fn of_task(task: &Task) -> Result<Self, ConfigError> {
        task.check().map_err(|cause| ConfigError { key: "task", cause: cause.into() })?;
        Self::new(task.draft, &task.vdaf)
    }

    /// One seed for each wire, then the gadget's polynomial.
    #[inline]
    pub fn proof_len(&self) -> usize {
        self.wires + 2 * self.points - 1
    }

    /// The circuit's output, each wire at the test point, and the gadget's polynomial there.
    #[inline]
    pub fn verifier_len(&self) -> usize {
        self.wires + 2
    }

    /// The test point. VDAF-18 draws a weight for each of the circuit's checks before it, if there are several.
    #[inline]
    pub fn query_rand_len(&self) -> usize {
        1 + match (self.version, self.checks) {
            (VdafVersion::V18, 2..) => self.checks,
            (VdafVersion::V08 | VdafVersion::V18, _) => 0,
        }
    }

    /// The size of a blind, a joint randomness part or the joint seed: zero if the type has none.
    #[inline]
    pub fn part_bytes(&self) -> usize {
        if self.joint_rand_len > 0 { self.seed_bytes } else { 0 }
    }

    /// The public share is both aggregators' joint randomness parts.
    #[inline]
    pub fn public_share_bytes(&self) -> usize {
        2 * self.part_bytes()
    }

    /// The Leader's input share is written out in full, and the Helper's is seeds that expand to it.
    #[inline]
    pub fn input_share_bytes(&self, role: Role) -> usize {
        self.part_bytes()
            + match (role, self.version) {
                (Role::Leader, _) => {
                    (self.measurement_len + self.proofs * self.proof_len()) * self.field.bytes()
                }
                (Role::Helper, VdafVersion::V08) => 2 * self.seed_bytes,
                (Role::Helper, VdafVersion::V18) => self.seed_bytes,
            }
    }

    /// A client's randomness is the Helper's input share, the Leader's blind and the prover's seed.
    #[inline]
    pub fn random_bytes(&self) -> usize {
        self.input_share_bytes(Role::Helper) + self.part_bytes() + self.seed_bytes
    }

    /// What an aggregator derives from its input share for the other to check: a verifier and its own part.
    #[inline]
    pub fn verifier_share_bytes(&self) -> usize {
        self.proofs * self.verifier_len() * self.field.bytes() + self.part_bytes()
    }

    /// The size of an output share, and of an aggregate share.
    #[inline]
    pub fn output_bytes(&self) -> usize {
        self.output_len * self.field.bytes()
    }

    /// The size of an upload that uses X25519 and AES-GCM, and has no extensions.
    #[inline]
    pub fn report_bytes(&self) -> usize {
        let extensions = if self.draft.rules().has_public_extensions { 2 } else { 0 };
        let metadata = 16 + 8 + extensions; // An ID and a time come first.
        let ciphertexts = self.ciphertext_bytes(Role::Leader) + self.ciphertext_bytes(Role::Helper);
        metadata + 4 + self.public_share_bytes() + ciphertexts
    }

    /// An encoded `HpkeCiphertext` for `role`: a key's ID, an X25519 key and the payload, the last two with lengths.
    #[inline]
    pub fn ciphertext_bytes(&self, role: Role) -> usize {
        1 + (2 + 32) + (4 + self.payload_bytes(role))
    }

    /// An encrypted input share without extensions.
    #[inline]
    pub fn payload_bytes(&self, role: Role) -> usize {
        input_share_len(self.input_share_bytes(role)) + TAG_BYTES
    }
}

fn check_parameters(draft: Draft, vdaf: &Vdaf) -> Result<(), ConfigError> {
    let version = draft.rules().vdaf;
    let require = ConfigError::unless;
    if let Some((length, chunk_length)) = vdaf.vector() {
        let cause = format!("must be from 1 to {MAX_LENGTH}, not {length}");
        require((1..=MAX_LENGTH).contains(&length), "vdaf.length", cause)?;
        require(chunk_length > 0, "vdaf.chunk_length", "must be at least 1".into())?;
    }
    if let Some(max) = vdaf.max() {
        let modulus = Field::of(draft, vdaf).modulus();
        require(u128::from(max) < modulus, "vdaf.max", format!("must be below {modulus}"))?;
        require(max > 0, "vdaf.max", "must be at least 1".into())?;
        match version {
            // VDAF-08 takes a number of bits, where VDAF-18 takes any maximum.
            VdafVersion::V08 => {
                let all_ones = u64::MAX >> max.leading_zeros();
                let cause =
                    format!("DAP-09 needs one less than a power of two, such as {all_ones}, not {max}");
                require(max == all_ones, "vdaf.max", cause)?;
            }
            VdafVersion::V18 => {}
        }
    }
    match (vdaf, version) {
        // With one proof in so small a field, a client could search for an invalid report that passes.
        (&Vdaf::MultiproofSumVec { proofs, .. }, _) => {
            require(proofs >= 2, "vdaf.proofs", "must be at least 2".into())
        }
        (Vdaf::Ping { .. }, VdafVersion::V08) => {
            require(false, "dap", "DAP-09 has no pings; use DAP-18".into())
        }
        (&Vdaf::Ping { proofs, .. }, VdafVersion::V18) => {
            require(proofs >= PING_PROOFS, "vdaf.proofs", format!("must be at least {PING_PROOFS}"))
        }
        (Vdaf::L1BoundSum { .. }, VdafVersion::V08) => {
            require(false, "vdaf.type", "DAP-09 has no l1-bound-sum type; use DAP-18".into())
        }
        (Vdaf::Multihot { .. }, VdafVersion::V08) => {
            require(false, "vdaf.type", "DAP-09 has no multihot type; use DAP-18".into())
        }
        (&Vdaf::Multihot { length, max_weight, .. }, VdafVersion::V18) => {
            let cause = format!("must be from 1 to the length, {length}, not {max_weight}");
            require((1..=length.into()).contains(&max_weight), "vdaf.max_weight", cause)
        }
        (_, VdafVersion::V08 | VdafVersion::V18) => Ok(()),
    }
}

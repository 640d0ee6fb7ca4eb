//! Making reports in bulk, valid or forged, for load generators, tests and the Leader's probe of its Helper.

use dap::{
    ConfigError, Digits, HpkeConfig, Measurement, MeasurementError, Metadata, Reason, Report, ReportId,
    ReportShare, Role, Task, Time, Vdaf,
};

use crate::{
    field::Arithmetic,
    hpke::{self, Message, Recipient},
    prio3::{Prio3, Shares, Unsharded},
};

/// A kind of invalid report, for fleets and drills.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Forgery {
    /// An invalid measurement, such as a histogram with two buckets set, with an honestly built proof.
    OutOfRange,
    /// A valid measurement, with one element of its proof changed.
    BrokenProof,
    /// One bit of the Leader's ciphertext is flipped.
    LeaderUndecryptable,
    /// One bit of the Helper's ciphertext is flipped.
    HelperUndecryptable,
    /// The Helper's ciphertext decrypts, but holds no input share.
    Undecodable,
    /// Passes the proof check although the aggregators' joint randomness differs (promise R9). Both SumVecs have it, and
    /// so has a ping that holds only counters, none of them optional.
    FalseJointRandomness,
}

impl Forgery {
    /// Every kind.
    pub const ALL: [Self; 6] = [
        Self::OutOfRange,
        Self::BrokenProof,
        Self::LeaderUndecryptable,
        Self::HelperUndecryptable,
        Self::Undecodable,
        Self::FalseJointRandomness,
    ];

    /// Why the aggregators reject it.
    pub fn reason(self) -> Reason {
        match self {
            Self::OutOfRange | Self::BrokenProof | Self::FalseJointRandomness => Reason::VdafVerifyError,
            Self::LeaderUndecryptable | Self::HelperUndecryptable => Reason::HpkeDecryptError,
            Self::Undecodable => Reason::InvalidMessage,
        }
    }
}

/// Makes one task's reports for one pair of keys, many at a time.
pub struct Sharder {
    task: Task,
    prio3: Prio3,
    keys: [HpkeConfig; 2],
    recipients: [Recipient; 2],
}

impl Sharder {
    /// Refuses a task that is outside the limits, and a key that is not usable.
    pub fn new(task: &Task, leader: HpkeConfig, helper: HpkeConfig) -> Result<Self, ConfigError> {
        let recipient = |key, config| {
            Recipient::new(config).map_err(|error| ConfigError { key, cause: error.to_string() })
        };
        let recipients = [recipient("the Leader's key", &leader)?, recipient("the Helper's key", &helper)?];
        Ok(Self { prio3: Prio3::for_task(task)?, task: task.clone(), keys: [leader, helper], recipients })
    }

    /// [`Sharder::new`] for the Leader's key and the Helper's, as the client library's sharder lists them.
    pub fn for_keys(task: &Task, [leader, helper]: &[HpkeConfig; 2]) -> Result<Self, ConfigError> {
        Self::new(task, leader.clone(), helper.clone())
    }

    /// One for another task with the same keys. It shares their tables, which cost far more than the rest.
    pub fn for_task(&self, task: &Task) -> Result<Self, ConfigError> {
        let (keys, recipients) = (self.keys.clone(), self.recipients.clone());
        Ok(Self { prio3: Prio3::for_task(task)?, task: task.clone(), keys, recipients })
    }

    /// The Leader's key and the Helper's.
    pub fn keys(&self) -> &[HpkeConfig; 2] {
        &self.keys
    }

    /// Makes an encoded report of each measurement, with fresh randomness.
    pub fn reports(&self, items: &[(ReportId, Time, Measurement)]) -> Result<Vec<Vec<u8>>, MeasurementError> {
        let encode =
            |(id, _, measurement): &(_, _, Measurement)| Ok((*id, measurement.digits(&self.task.vdaf)?));
        let shares = self.shard(&items.iter().map(encode).collect::<Result<Vec<_>, _>>()?, false);
        Ok(self.encrypt(items.iter().map(|&(id, time, _)| (id, time)).zip(&shares)))
    }

    /// Makes a valid report, whatever the task's type.
    pub fn any_valid_report(&self, id: ReportId, time: Time) -> Vec<u8> {
        let shares = self.shard(&[(id, self.task.vdaf.blank_digits())], false).remove(0);
        self.encrypt([((id, time), &shares)].into_iter()).remove(0)
    }

    /// Makes a report that the aggregators must reject, if the task's type has such a forgery.
    pub fn forge(&self, id: ReportId, time: Time, forgery: Forgery) -> Option<Vec<u8>> {
        let shape = self.prio3.shape();
        let digits = match (forgery, &shape.vdaf) {
            (Forgery::OutOfRange, _) => self.invalid_digits(),
            // With every digit set, the gadget gives zero whatever the joint randomness is.
            (Forgery::FalseJointRandomness, Vdaf::SumVec { .. } | Vdaf::MultiproofSumVec { .. }) => {
                vec![1; shape.measurement_len]
            }
            (Forgery::FalseJointRandomness, ping @ Vdaf::Ping { .. })
                if ping.is_open_to_false_joint_randomness() =>
            {
                vec![1; shape.measurement_len]
            }
            (Forgery::FalseJointRandomness, _) => return None,
            _ => self.task.vdaf.blank_digits(),
        };
        let mut shares = self.shard(&[(id, digits)], forgery == Forgery::FalseJointRandomness).remove(0);
        match forgery {
            Forgery::BrokenProof => {
                let last = shape.measurement_len + shape.proofs * shape.proof_len() - 1;
                let element = &mut shares.inputs[0][last * shape.field.bytes()..][..shape.field.bytes()];
                shape.field.add_encoded(element, &shape.field.encode(&[1]));
            }
            Forgery::Undecodable => shares.inputs[1].push(0),
            _ => {}
        }
        let mut report = self.encrypt([((id, time), &shares)].into_iter()).remove(0);
        let end = report.len();
        match forgery {
            Forgery::LeaderUndecryptable => {
                let payload = Report::decode_all(&self.task, &report).ok()?[0].leader_share.payload;
                let last = report.element_offset(payload.last()?)?;
                report[last] ^= 1;
            }
            Forgery::HelperUndecryptable => report[end - 1] ^= 1,
            _ => {}
        }
        Some(report)
    }

    fn shard(&self, items: &[(ReportId, Vec<u8>)], false_part: bool) -> Vec<Shares> {
        let mut random = vec![0; items.len() * self.prio3.random_len()];
        aws_lc_rs::rand::fill(&mut random).expect("the system has randomness");
        let measurements = items.iter().zip(random.chunks(self.prio3.random_len()));
        let measurements =
            measurements.map(|((id, digits), random)| Unsharded { nonce: &id.0, digits, random });
        self.prio3.shard(&Vec::from_iter(measurements), false_part)
    }

    fn invalid_digits(&self) -> Vec<u8> {
        let mut digits = self.task.vdaf.blank_digits();
        let last = digits.len() - 1;
        match self.task.vdaf {
            Vdaf::Histogram { .. } => digits[last] += 1,
            Vdaf::Multihot { length, max_weight, .. } if max_weight < u64::from(length) => {
                digits[..=max_weight as usize].fill(1);
                digits[length as usize..].fill(1);
            }
            // Each entry is in range, and they overspend the budget.
            Vdaf::L1BoundSum { length: 2.., .. } => digits.fill(1),
            Vdaf::Sum { max }
            | Vdaf::SumVec { max, .. }
            | Vdaf::L1BoundSum { max, .. }
            | Vdaf::MultiproofSumVec { max, .. } => {
                digits[last + 1 - Digits::up_to(max).len..].fill(1);
                digits[last] = 2;
            }
            // A second bucket, or a value for an absent counter.
            Vdaf::Ping { ref layout, .. } if layout.parts()[0].has_sum_check() => digits[0] = 1,
            Vdaf::Count | Vdaf::Multihot { .. } | Vdaf::Ping { .. } => digits[0] = 2,
        }
        digits
    }

    /// Encrypts each report's two input shares.
    fn encrypt<'a>(&self, items: impl Iterator<Item = ((ReportId, Time), &'a Shares)>) -> Vec<Vec<u8>> {
        let prefix = self.task.aad_prefix();
        let mut aads = Vec::new();
        let mut plaintexts = Vec::new();
        let mut metadata = Vec::new();
        for ((id, time), shares) in items {
            metadata.clear();
            Metadata::encode(&self.task, id, time, &mut metadata);
            let mut aad = Vec::with_capacity(prefix.len() + metadata.len() + 4 + shares.public.len());
            aad.extend_from_slice(&prefix);
            ReportShare::encode_aad_suffix(&metadata, &shares.public, &mut aad);
            aads.push(aad);
            plaintexts.push(shares.inputs.each_ref().map(|share| {
                let mut plaintext = Vec::with_capacity(dap::input_share_len(share.len()));
                dap::encode_input_share(share, &mut plaintext);
                plaintext
            }));
        }
        let [leaders, helpers] = [(0, Role::Leader), (1, Role::Helper)].map(|(side, role)| {
            let messages =
                aads.iter().zip(&plaintexts).map(|(aad, both)| Message { aad, plaintext: &both[side] });
            let info = self.task.input_share_info(role);
            hpke::seal_batch(&self.recipients[side], &info, &Vec::from_iter(messages))
        });
        // A report begins as the associated data ends: with the metadata and the public share.
        (0..aads.len()).map(|i| [&aads[i][prefix.len()..], &leaders[i], &helpers[i]].concat()).collect()
    }
}

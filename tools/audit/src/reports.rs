//! Makes a task's reports, sound and unsound, and notes the secrets of a sample for the leak search.

use std::sync::{Arc, Mutex};

use anyhow::Result;
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{random, random_range, random_ratio};
use rayon::prelude::*;

use crate::clusters::Role;
use crate::dap::{Key, Sealed, Task};
use crate::prio3::{Measurement, Prio3, Shape, Shares};
use crate::record::{Bucket, Flaw, Kind, Report, ReportId};
use crate::search::Needle;

/// False joint randomness is last, since a histogram cannot have it.
const FLAWS: [Flaw; 7] = [
    Flaw::OutOfRange,
    Flaw::BrokenProof,
    Flaw::UndecodableShare,
    Flaw::LeaderCiphertext,
    Flaw::HelperCiphertext,
    Flaw::UnknownHelperKey,
    Flaw::FalseJointRandomness,
];

/// One report in so many strays into another bucket, so that requests, entries and jobs mix open and closed ones.
const STRAY: u32 = 10;

/// One request's reports, and its body.
pub struct Upload {
    pub reports: Vec<Report>,
    pub body: Bytes,
}

pub struct Maker {
    task: Arc<Task>,
    prio3: Prio3,
    keys: [Key; 2],
    /// The Leader has just been founded by this release, and so tries its key on each upload.
    pub is_leader_new: bool,
    needles: Mutex<Vec<Needle>>,
}

impl Maker {
    pub fn new(task: Arc<Task>, keys: [Key; 2]) -> Result<Self> {
        let both = [Role::Leader, Role::Helper];
        let needles = vec![
            Needle::secret("the verify key", &BASE64.decode(&task.offer.verify_key)?, &both),
            Needle::secret("the Leader's token", task.offer.aggregator_token.as_bytes(), &both),
            Needle::secret("the collector's token", task.collector.token.as_bytes(), &[Role::Leader]),
            Needle::secret("the collector's key", &BASE64.decode(&task.collector.private_key)?, &[]),
        ];
        Ok(Self {
            prio3: Prio3::new(task.shape, task.draft, &task.id),
            task,
            keys,
            is_leader_new: false,
            needles: needles.into(),
        })
    }

    pub fn needles(&self) -> Vec<Needle> {
        self.needles.lock().expect("no thread panics").clone()
    }

    /// `size` reports, of which 2% are invalid and a few untimely. On top, 1% are sent again later, and 0.5% race a
    /// twin with the same ID and other shares. One in `plant` is searched for. One in [`STRAY`] is dated in any of
    /// `others` instead of `bucket`.
    pub fn traffic(&self, bucket: Bucket, others: &[Bucket], size: u64, plant: u32) -> Result<Vec<Upload>> {
        let make = |_| {
            let bucket =
                *others.choose(&mut rand::rng()).filter(|_| random_ratio(1, STRAY)).unwrap_or(&bucket);
            let (id, measurement) = (random(), self.task.shape.draw());
            let valid = |planted| self.make(id, bucket, Kind::Valid, measurement, planted);
            Ok(match random_range(0..1000) {
                0..20 => vec![self.invalid(bucket)?],
                20 => vec![self.fresh(bucket - 1000, Kind::Untimely)?],
                21 => vec![self.fresh(bucket + 1000, Kind::Untimely)?],
                27 if self.is_leader_new => vec![self.fresh(bucket, Kind::EarlierKey)?],
                22..27 => vec![valid(false)?, valid(false)?],
                _ => vec![valid(random_ratio(1, plant))?],
            })
        };
        let made: Vec<Vec<Upload>> = (0..size).into_par_iter().map(make).collect::<Result<_>>()?;
        let mut placed = Vec::new();
        for (place, upload) in made.into_iter().flatten().enumerate() {
            if upload.reports[0].kind == Kind::Valid && random_ratio(1, 100) {
                let repeat = Upload { reports: upload.reports.clone(), body: upload.body.clone() };
                placed.push((place + random_range(0..size as usize / 4), repeat));
            }
            placed.push((place, upload));
        }
        placed.sort_by_key(|(place, _)| *place);
        Ok(self.bundle(placed.into_iter().map(|(_, upload)| upload)))
    }

    /// Exactly so many valid reports, and so many invalid ones.
    pub fn exactly(&self, bucket: Bucket, valid: u64, invalid: u64) -> Result<Vec<Upload>> {
        let make = |n| if n < valid { self.fresh(bucket, Kind::Valid) } else { self.invalid(bucket) };
        let made: Vec<Upload> = (0..valid + invalid).into_par_iter().map(make).collect::<Result<_>>()?;
        Ok(self.bundle(made.into_iter()))
    }

    pub fn fresh(&self, bucket: Bucket, kind: Kind) -> Result<Upload> {
        self.make(random(), bucket, kind, self.task.shape.draw(), false)
    }

    pub fn planted(&self, bucket: Bucket) -> Result<Upload> {
        self.make(random(), bucket, Kind::Valid, self.task.shape.draw(), true)
    }

    pub fn reusing(
        &self,
        id: ReportId,
        bucket: Bucket,
        kind: Kind,
        measurement: Measurement,
    ) -> Result<Upload> {
        self.make(id, bucket, kind, measurement, false)
    }

    fn invalid(&self, bucket: Bucket) -> Result<Upload> {
        let flaws = &FLAWS[..FLAWS.len() - usize::from(self.task.shape == Shape::PageLoad)];
        let flaw = *flaws.choose(&mut rand::rng()).expect("there are flaws");
        // Error paths are where a share is most likely to be logged.
        self.make(random(), bucket, Kind::Invalid(flaw), self.task.shape.draw(), random_ratio(1, 50))
    }

    fn make(
        &self,
        id: ReportId,
        bucket: Bucket,
        kind: Kind,
        measurement: Measurement,
        planted: bool,
    ) -> Result<Upload> {
        let mut shares = match kind {
            Kind::Invalid(Flaw::OutOfRange) => self.prio3.out_of_range(&id)?,
            Kind::Invalid(Flaw::FalseJointRandomness) => self.prio3.false_joint_randomness(&id)?,
            _ => self.prio3.shard(&measurement, &id)?,
        };
        match kind {
            Kind::Invalid(Flaw::BrokenProof) => self.prio3.break_proof(&mut shares),
            // An element past the modulus.
            Kind::Invalid(Flaw::UndecodableShare) => shares.leader[160..176].fill(0xff),
            _ => {}
        }
        let mut sealed = self.task.seal(&self.keys, &id, bucket, &shares)?;
        match kind {
            // With another encapsulated key the Leader derives another secret, just as with another key of its own.
            Kind::EarlierKey => sealed.ciphertexts[0][3] ^= 1,
            Kind::Invalid(Flaw::LeaderCiphertext) => sealed.ciphertexts[0][50] ^= 1,
            Kind::Invalid(Flaw::HelperCiphertext) => sealed.ciphertexts[1][50] ^= 1,
            Kind::Invalid(Flaw::UnknownHelperKey) => sealed.ciphertexts[1][0] ^= 0x80,
            _ => {}
        }
        if planted {
            self.plant(&shares, &sealed);
        }
        let report = Report { id, bucket, kind, measurement, tries: Vec::new() };
        Ok(Upload { reports: vec![report], body: sealed.encode().into() })
    }

    fn plant(&self, shares: &Shares, sealed: &Sealed) {
        let [leader, helper] = self.prio3.first_elements(shares).map(|pair| pair.map(u128::to_le_bytes));
        let end = |share: &[u8]| share[share.len() - 16..].to_vec();
        self.needles.lock().expect("no thread panics").extend([
            Needle::secret("a Leader's input share", &leader[0], &[Role::Leader]),
            Needle::secret("a Leader's output share", &leader[1], &[Role::Leader]),
            Needle::secret("a Leader's blind", &end(&shares.leader), &[Role::Leader]),
            Needle::secret("a Helper's seed", &shares.helper, &[Role::Helper]),
            Needle::secret("a Helper's input share", &helper[0], &[Role::Helper]),
            Needle::secret("a Helper's output share", &helper[1], &[Role::Helper]),
            Needle::secret("a Helper's blind", &end(&shares.helper), &[Role::Helper]),
            Needle::marker(&end(&sealed.ciphertexts[1])),
        ]);
    }

    /// Under DAP-18, about a quarter of the reports go alone, and the rest in bulk.
    fn bundle(&self, mut singles: impl Iterator<Item = Upload>) -> Vec<Upload> {
        let next = || {
            let count = if self.task.draft == 18 && random_ratio(1, 20) { random_range(2..120) } else { 1 };
            let parts: Vec<Upload> = singles.by_ref().take(count).collect();
            let body = parts.iter().map(|part| &part.body[..]).collect::<Vec<_>>().concat().into();
            let reports: Vec<Report> = parts.into_iter().flat_map(|part| part.reports).collect();
            (!reports.is_empty()).then_some(Upload { reports, body })
        };
        std::iter::from_fn(next).collect()
    }
}

//! A client and both aggregators of one task, joined without a network.

use dap::{
    Draft, HpkeConfig, Layout, Part, PartKind, Reading, Reason, Report, ReportId, Role, Secret, Task, TaskId,
    Time, Vdaf, job::Init,
};
use rand::Rng;
use splitsum_crypto::{
    BatchAggregation, Measurement, Sharder, Verifier,
    hpke::{Keyring, PrivateKey},
};

pub const TIME: Time = Time(1_800_000_000);

/// Every type under every draft that has it, with chunks that do and do not divide the length.
pub fn types() -> impl Iterator<Item = (Draft, Vdaf)> {
    let both = [
        Vdaf::Count,
        Vdaf::Sum { max: 1 },
        Vdaf::Sum { max: 255 },
        Vdaf::SumVec { length: 8, max: 255, chunk_length: 10 },
        Vdaf::SumVec { length: 2, max: u64::MAX, chunk_length: 16 },
        Vdaf::Histogram { length: 32, chunk_length: 6 },
        Vdaf::Histogram { length: 1, chunk_length: 3 },
        Vdaf::MultiproofSumVec { length: 8, max: 255, chunk_length: 10, proofs: 3 },
    ];
    let newer = [
        Vdaf::Sum { max: 1337 },
        Vdaf::L1BoundSum { length: 5, max: 1000, chunk_length: 7 },
        Vdaf::L1BoundSum { length: 1, max: 1, chunk_length: 1 },
        Vdaf::SumVec { length: 3, max: 1000, chunk_length: 1 },
        Vdaf::Multihot { length: 10, max_weight: 3, chunk_length: 4 },
        Vdaf::Multihot { length: 4, max_weight: 4, chunk_length: 7 },
        ping([histogram(3), counter(1, 1000), optional(2, 255), histogram(1), optional(1, 1)]),
        ping([optional(3, 5), counter(2, u32::MAX.into())]),
        ping([counter(1, 255), counter(3, 9)]),
    ];
    let both = both.into_iter().flat_map(|vdaf| Draft::ALL.map(|draft| (draft, vdaf.clone())));
    both.chain(newer.map(|vdaf| (Draft::V18, vdaf)))
}

pub fn histogram(buckets: u32) -> PartKind {
    PartKind::Histogram { buckets }
}

pub fn counter(entries: u32, max: u64) -> PartKind {
    PartKind::Counter { entries, max, optional: false }
}

pub fn optional(entries: u32, max: u64) -> PartKind {
    PartKind::Counter { entries, max, optional: true }
}

/// A layout whose parts have equal shares of epsilon.
pub fn layout(kinds: impl IntoIterator<Item = PartKind>) -> Layout {
    Layout::new(kinds.into_iter().map(|kind| Part { kind, noise_weight: 1 }).collect()).unwrap()
}

pub fn ping(kinds: impl IntoIterator<Item = PartKind>) -> Vdaf {
    Vdaf::ping(layout(kinds))
}

/// Fifty metrics: 20 timings, and 30 counters of which half have labels.
pub fn fifty_metrics(counter: fn(u32, u64) -> PartKind) -> Vdaf {
    ping([vec![histogram(32); 20], vec![counter(1, 255); 15], vec![counter(8, 255); 15]].concat())
}

pub fn task(draft: Draft, vdaf: Vdaf) -> Task {
    Task {
        id: TaskId([7; 32]),
        name: "test".into(),
        draft,
        vdaf,
        leader_url: "https://leader.example/".into(),
        helper_url: "https://helper.example/".into(),
        time_precision_secs: 3600,
        min_batch_size: 1,
        options: Default::default(),
    }
}

/// A valid measurement, often an extreme one, and what it adds to the totals.
pub fn measurement(vdaf: &Vdaf, rng: &mut impl Rng) -> (Measurement, Vec<i128>) {
    let mut up_to = |max: u64| [0, max, rng.random_range(0..=max)][rng.random_range(0..3)];
    let (measurement, adds) = match *vdaf {
        Vdaf::Count => {
            let value = up_to(1);
            (Measurement::Count(value == 1), vec![value])
        }
        Vdaf::Sum { max } => {
            let value = up_to(max);
            (Measurement::Sum(value), vec![value])
        }
        Vdaf::L1BoundSum { length, max, .. } => {
            let (mut values, mut left) = (vec![0; length as usize], max);
            for _ in 0..4 {
                let part = up_to(left);
                values[up_to(u64::from(length) - 1) as usize] += part;
                left -= part;
            }
            (Measurement::SumVec(values.clone()), values)
        }
        Vdaf::SumVec { length, max, .. } | Vdaf::MultiproofSumVec { length, max, .. } => {
            let values: Vec<_> = (0..length).map(|_| up_to(max)).collect();
            (Measurement::SumVec(values.clone()), values)
        }
        Vdaf::Histogram { length, .. } => {
            let bucket = up_to(u64::from(length) - 1);
            (
                Measurement::Histogram(bucket as usize),
                (0..length.into()).map(|i| u64::from(i == bucket)).collect(),
            )
        }
        Vdaf::Multihot { length, max_weight, .. } => {
            let mut flags = vec![false; length as usize];
            (0..up_to(max_weight)).for_each(|_| flags[rng.random_range(0..length as usize)] = true);
            (Measurement::Multihot(flags.clone()), flags.into_iter().map(u64::from).collect())
        }
        Vdaf::Ping { ref layout, .. } => {
            let read = |part: &Part| match (part.kind, up_to(3) > 0) {
                (PartKind::Histogram { buckets }, _) => {
                    let bucket = up_to(buckets.into());
                    let reading = if bucket < u64::from(buckets) {
                        Reading::Bucket(bucket as usize)
                    } else {
                        Reading::Absent
                    };
                    (reading, Vec::from_iter((0..=buckets.into()).map(|i| u64::from(i == bucket))))
                }
                (PartKind::Counter { entries, max, optional }, true) => {
                    let counts = Vec::from_iter((0..entries).map(|_| up_to(max)));
                    (Reading::Counts(counts.clone()), [counts, vec![1; optional.into()]].concat())
                }
                (PartKind::Counter { entries, optional, .. }, false) => {
                    (Reading::Absent, vec![0; entries as usize + usize::from(optional)])
                }
            };
            let (readings, adds): (_, Vec<_>) = layout.parts().iter().map(read).unzip();
            (Measurement::Ping(readings), adds.concat())
        }
    };
    (measurement, adds.into_iter().map(i128::from).collect())
}

pub struct Pair {
    pub task: Task,
    pub verify_key: Vec<u8>,
    pub sharder: Sharder,
    pub verifier: Verifier,
    pub keys: [Keyring; 2],
    pub configs: [HpkeConfig; 2],
}

impl Pair {
    pub fn new(draft: Draft, vdaf: Vdaf) -> Self {
        let task = task(draft, vdaf.clone());
        let private = [PrivateKey::generate(), PrivateKey::generate()];
        let configs = private.each_ref().map(|key| key.config(1));
        let verify_key = vec![9; splitsum_crypto::verify_key_len(draft, &vdaf)];
        Self {
            sharder: Sharder::new(&task, configs[0].clone(), configs[1].clone()).unwrap(),
            verifier: Verifier::new(&task, &Secret::new(verify_key.clone())).unwrap(),
            keys: private.map(|key| Keyring::from_iter([(1, key)])),
            task,
            verify_key,
            configs,
        }
    }

    /// Valid measurements, and their true totals.
    pub fn items(&self, count: usize, rng: &mut impl Rng) -> (Vec<(ReportId, Time, Measurement)>, Vec<i128>) {
        let (items, adds): (Vec<_>, Vec<_>) = (0..count)
            .map(|_| {
                let (measurement, adds) = measurement(&self.task.vdaf, rng);
                ((ReportId(rng.random()), TIME, measurement), adds)
            })
            .unzip();
        let totals = (0..adds[0].len()).map(|i| adds.iter().map(|adds| adds[i]).sum()).collect();
        (items, totals)
    }

    pub fn reports(&self, count: usize, rng: &mut impl Rng) -> (Vec<Vec<u8>>, Vec<i128>) {
        let (items, totals) = self.items(count, rng);
        (self.sharder.reports(&items).unwrap(), totals)
    }

    pub fn decode<'a>(&self, report: &'a [u8]) -> Report<'a> {
        Report::decode_all(&self.task, report).unwrap().remove(0)
    }

    /// Runs one job, and returns each report's verdict and both sides' aggregations.
    pub fn run(&self, reports: &[Vec<u8>]) -> (Vec<Result<(), Reason>>, [BatchAggregation; 2]) {
        let reports: Vec<_> = reports.iter().map(|report| self.decode(report)).collect();
        let shares: Vec<_> = reports.iter().map(|report| report.share(Role::Leader)).collect();
        let leading = self.verifier.lead(&self.keys[0], &shares);
        let mut verdicts: Vec<_> = (0..reports.len()).map(|i| leading.message(i).map(drop)).collect();
        let sent: Vec<_> = (0..reports.len()).filter(|&i| verdicts[i].is_ok()).collect();
        let init =
            |&i: &usize| Init { share: reports[i].share(Role::Helper), message: leading.message(i).unwrap() };
        let verified = self.verifier.help(&self.keys[1], &Vec::from_iter(sent.iter().map(init)));
        sent.iter().enumerate().for_each(|(j, &i)| verdicts[i] = verified.verdict(j));

        let (at_helper, at_leader): (Vec<_>, Vec<_>) =
            sent.into_iter().enumerate().filter(|&(_, i)| verdicts[i].is_ok()).unzip();
        let public_shares: Vec<_> = at_leader.iter().map(|&i| reports[i].public_share).collect();
        let replies = self.verifier.confirmations(&public_shares);
        for (k, &i) in at_leader.iter().enumerate() {
            assert!(leading.confirms(i, replies.get(k)), "the Helper accepted what the Leader rejects");
        }
        (verdicts, [leading.aggregation(&at_leader), verified.aggregation(&at_helper)])
    }

    pub fn totals(&self, [leader, helper]: &[BatchAggregation; 2]) -> Vec<i128> {
        assert_eq!((leader.count, leader.checksum), (helper.count, helper.checksum));
        splitsum_crypto::unshard(&self.task, [leader.expose_share(), helper.expose_share()], leader.count)
            .unwrap()
    }
}

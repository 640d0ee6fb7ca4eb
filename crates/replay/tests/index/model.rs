//! Random histories give the same answers from the index as from the reference model.

use rand::{Rng, SeedableRng, rngs::StdRng};
use splitsum_replay::Memory;

use super::*;

#[test]
fn answers_match_the_model() {
    (0..12).for_each(check);
}

#[test]
#[ignore = "takes a minute or two"]
fn answers_match_the_model_for_many_seeds() {
    (12..400).for_each(check);
}

struct History {
    rng: StdRng,
    disk: Disk,
    index: Index,
    model: Memory,
    watermark: u32,
    /// Few enough that keys repeat, before and after they expire.
    keys: u64,
    lifetime: u32,
    /// A frozen checkpoint and the last finished one, each with the model and watermark of its moment.
    frozen: Option<(Checkpoint, Memory, u32)>,
    saved: Option<(Saved, Memory, u32)>,
}

fn check(seed: u64) {
    let disk = Disk::new();
    let mut history = History {
        rng: StdRng::seed_from_u64(seed),
        index: disk.empty(),
        disk,
        model: Memory::default(),
        watermark: 0,
        keys: [300, 5000, 40_000][seed as usize % 3],
        lifetime: [200, 60_000, 1_000_000, 1 << 28][seed as usize % 4],
        frozen: None,
        saved: None,
    };
    for step in 0..600 {
        let context = format!("seed {seed}, step {step}");
        match history.rng.random_range(0..100) {
            0..45 => history.insert(&context),
            45..50 => history.get(&context),
            50..58 => history.forget(),
            58..93 => history.advance_checkpoint(),
            93..95 => history.frozen = None,
            95..97 => wait_for_merges(&history.index),
            _ => history.restart(),
        }
    }
    history.compare_digests(seed);
    let all: Vec<_> =
        (0..history.keys).map(|n| Record { key: key(n), value: 0, expires: Minute::MAX }).collect();
    assert!(history.index.insert(&all).unwrap() == history.model.insert(&all).unwrap(), "seed {seed}");
}

/// Counters, keys that differ only in their top bits, and keys near the largest.
fn key(number: u64) -> u128 {
    [u128::from(number), u128::from(number) << 112, !u128::from(number)][number as usize % 3]
}

impl History {
    fn insert(&mut self, context: &str) {
        let most = [3, 50, 800][self.rng.random_range(0..3)];
        let records: Vec<_> = (0..self.rng.random_range(0..most))
            .map(|_| Record {
                key: key(self.rng.random_range(0..self.keys)),
                value: self.rng.random(),
                expires: minute(self.watermark + self.rng.random_range(1..=self.lifetime)),
            })
            .collect();
        assert_eq!(self.index.insert(&records).unwrap(), self.model.insert(&records).unwrap(), "{context}");
    }

    fn get(&mut self, context: &str) {
        for _ in 0..50 {
            let key = key(self.rng.random_range(0..self.keys));
            assert_eq!(self.index.get(key).unwrap(), self.model.get(key).unwrap(), "{context}");
        }
    }

    /// An index that was given only the model's live records, in one go, has the same digest. One more record changes it.
    fn compare_digests(&self, seed: u64) {
        let live = |key| Some(Record { key, value: self.model.get(key).unwrap()?, expires: Minute::MAX });
        let mut plain = self.disk.empty();
        plain.insert(&Vec::from_iter((0..self.keys).map(key).filter_map(live))).unwrap();
        let digest = self.index.digest()().unwrap();
        assert_eq!(plain.digest()().unwrap(), digest, "seed {seed}");
        plain.insert(&[Record { key: key(self.keys), value: 0, expires: Minute::MAX }]).unwrap();
        assert_ne!(plain.digest()().unwrap(), digest, "seed {seed}");
    }

    /// Sometimes tries to move the watermark back.
    fn forget(&mut self) {
        let step = self.rng.random_range(0..self.lifetime / 8);
        let watermark = (self.watermark + step).saturating_sub(self.lifetime / 40);
        self.index.forget_through(minute(watermark));
        self.model.forget_through(minute(watermark));
        self.watermark = self.watermark.max(watermark);
    }

    fn advance_checkpoint(&mut self) {
        match self.frozen.take() {
            None => self.frozen = Some((self.index.checkpoint(), self.model.clone(), self.watermark)),
            Some((checkpoint, model, watermark)) => {
                self.saved = Some((self.disk.save(checkpoint).unwrap(), model, watermark));
            }
        }
    }

    fn restart(&mut self) {
        if let Some((saved, model, watermark)) = &self.saved {
            self.frozen = None;
            self.index = self.disk.open(saved).unwrap();
            (self.model, self.watermark) = (model.clone(), *watermark);
        }
    }
}

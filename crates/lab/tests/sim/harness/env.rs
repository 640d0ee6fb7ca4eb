//! What every part of one run shares: its dice, its trace, its coverage marks and its weather.

use std::{
    collections::BTreeSet,
    fmt::Debug,
    hash::{DefaultHasher, Hash, Hasher},
    ops::Range,
    time::Duration,
};

use parking_lot::Mutex;
use rand::{Rng, RngCore, SeedableRng, rngs::StdRng};
use tokio::time::Instant;

use super::Mark;

/// The true time at which every run begins: a whole hour.
pub const EPOCH_SECS: u64 = 1_800_000_000;

/// How messages and disks behave.
#[derive(Clone, Copy, Default)]
pub struct Weather {
    /// The chance that a message is lost.
    pub loss: f64,
    /// The chance that a message, a sync or a computation is late, by up to half a minute.
    pub lateness: f64,
}

pub struct Env {
    dice: Mutex<StdRng>,
    start: Instant,
    trace: Mutex<DefaultHasher>,
    marks: Mutex<BTreeSet<Mark>>,
    pub weather: Mutex<Weather>,
}

impl Env {
    pub fn new(seed: u64) -> Self {
        Self {
            dice: Mutex::new(StdRng::seed_from_u64(seed)),
            start: Instant::now(),
            trace: Mutex::default(),
            marks: Mutex::default(),
            weather: Mutex::default(),
        }
    }

    pub fn chance(&self, probability: f64) -> bool {
        self.dice.lock().random_bool(probability)
    }

    pub fn number(&self, range: Range<u64>) -> u64 {
        self.dice.lock().random_range(range)
    }

    pub fn millis(&self, range: Range<u64>) -> Duration {
        Duration::from_millis(self.number(range))
    }

    pub fn bytes<const N: usize>(&self) -> [u8; N] {
        let mut bytes = [0; N];
        self.dice.lock().fill_bytes(&mut bytes);
        bytes
    }

    pub fn pick<T>(&self, items: impl IntoIterator<Item = T>) -> Option<T> {
        let mut items = Vec::from_iter(items);
        (!items.is_empty()).then(|| items.swap_remove(self.number(0..items.len() as u64) as usize))
    }

    pub fn one_of<T, const N: usize>(&self, items: [T; N]) -> T {
        self.pick(items).expect("there is a choice")
    }

    /// How long one step takes. Short delays are as likely as long ones, by order of magnitude.
    pub fn delay(&self) -> Duration {
        let lateness = self.weather.lock().lateness;
        let longest = if self.chance(lateness) { 32 << self.number(0..11) } else { 4 };
        self.millis(0..longest)
    }

    /// Carries one message, and returns whether it arrives.
    pub async fn transit(&self) -> bool {
        pass(self.delay()).await;
        let loss = self.weather.lock().loss;
        !self.chance(loss)
    }

    /// The time since the epoch, on a clock that is right.
    pub fn true_time(&self) -> Duration {
        Duration::from_secs(EPOCH_SECS) + self.start.elapsed()
    }

    /// Adds an event to the trace. Ciphertexts and shares differ between runs, so no event holds one.
    pub fn note(&self, event: impl Hash + Debug) {
        tracing::trace!("{:?} {event:?}", self.start.elapsed());
        (self.start.elapsed(), event).hash(&mut *self.trace.lock());
    }

    pub fn digest(&self) -> u64 {
        self.trace.lock().finish()
    }

    pub fn mark(&self, mark: Mark) {
        self.marks.lock().insert(mark);
    }

    pub fn marks(&self) -> BTreeSet<Mark> {
        self.marks.lock().clone()
    }
}

/// Like a sleep, but without a timer's turn if there is nothing to wait for.
pub async fn pass(time: Duration) {
    if !time.is_zero() {
        tokio::time::sleep(time).await;
    }
}

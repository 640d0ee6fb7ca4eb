//! The decisions of an outbox. There is no I/O here, no clock and no randomness.
//!
//! A store keeps a [`Queue`]'s bytes, and changes them under a lock. Recording appends an [`Item`]'s line. A flusher reaches the Leader,
//! calls [`Queue::stamp`], stores the queue, sends those items, and then calls [`Queue::settle`] and stores it again.

use std::{collections::HashSet, time::Duration};

use dap::{Measurement, ReportId, Time};
use serde::{Deserialize, Serialize};

use crate::Error;

/// The longest pause after one failed flush. It doubles with each further one.
const FIRST_PAUSE_SECS: u64 = 30;
/// The longest pause of all, whatever a server asks for.
const MAX_PAUSE_SECS: u64 = 3600;
/// How far ahead of the device's own clock a date is still waited for. Later ones would fill the outbox.
const MAX_WAIT_SECS: u64 = 86_400;

/// One measurement that has no outcome yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    /// The ID of every report that is ever made of it.
    pub id: ReportId,
    /// Their timestamp, which never changes once it is set. Operators may count an ID again under another.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time: Option<Time>,
    /// It is kept in the clear, since the operators' keys may change before it is sent.
    #[serde(with = "StoredMeasurement")]
    pub measurement: Measurement,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Measurement", rename_all = "lowercase")]
enum StoredMeasurement {
    Count(bool),
    Sum(u64),
    SumVec(Vec<u64>),
    Histogram(usize),
    Multihot(Vec<bool>),
}

impl Item {
    /// What is appended to a queue's bytes to add it.
    pub fn line(&self) -> Vec<u8> {
        line(self)
    }
}

/// A line starts with its break, so that one which was cut short cannot spoil the next.
fn line(value: &impl Serialize) -> Vec<u8> {
    let mut line = vec![b'\n'];
    serde_json::to_writer(&mut line, value).expect("it is plain data");
    line
}

/// The wait after flushes have failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Pause {
    failures: u32,
    until: Time,
}

/// An outbox's measurements, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Queue {
    items: Vec<Item>,
    pause: Option<Pause>,
}

impl Queue {
    /// Reads a queue's bytes. A line that was cut short is left out, since it was never confirmed.
    pub fn decode(bytes: &[u8]) -> Self {
        let lines = || bytes.split(|&byte| byte == b'\n').filter(|line| !line.is_empty());
        Self {
            items: lines().filter_map(|line| serde_json::from_slice(line).ok()).collect(),
            pause: lines().next().and_then(|line| serde_json::from_slice(line).ok()),
        }
    }

    /// The bytes to store.
    pub fn encode(&self) -> Vec<u8> {
        Vec::from_iter(self.pause.iter().map(line).chain(self.items.iter().map(line))).concat()
    }

    /// The measurements that have no outcome.
    pub fn items(&self) -> &[Item] {
        &self.items
    }

    /// When the next flush may begin, unless it may now. A clock that has been set back does not prolong the pause.
    pub fn paused_until(&self, now: Time) -> Option<Time> {
        Some(self.pause?.until).filter(|&until| now < until && until <= now.plus(MAX_PAUSE_SECS))
    }

    /// Up to `most` items after the oldest `skip`, each with its timestamp. Those without one get `now`. Store the queue before
    /// sending any.
    pub fn stamp(&mut self, skip: usize, most: usize, now: Time) -> Vec<(ReportId, Time, Measurement)> {
        let stamp = |item: &mut Item| (item.id, *item.time.get_or_insert(now), item.measurement.clone());
        self.items.iter_mut().skip(skip).take(most).map(stamp).collect()
    }

    /// Whether the report with this `time` is not tried again after this outcome.
    pub fn is_final(outcome: &Result<ReportId, Error>, time: Time, now: Time) -> bool {
        match outcome {
            Ok(_) => true,
            Err(Error::Input(_) | Error::Reply(_)) => false,
            Err(error) if error.is_too_early() => time > now.plus(MAX_WAIT_SECS),
            Err(error) => !error.is_transient() && !error.needs_new_key(),
        }
    }

    /// Removes the items whose final outcome the caller has been told. Any such outcome ends the pause.
    pub fn settle(&mut self, settled: &HashSet<ReportId>) {
        self.items.retain(|item| !settled.contains(&item.id));
        self.pause = self.pause.filter(|_| settled.is_empty());
    }

    /// Pauses after a failed flush, and returns until when. `random`, from 0 to 1, parts devices that failed together.
    pub fn pause(&mut self, now: Time, asked: Option<Duration>, random: f64) -> Time {
        let failures = self.pause.map_or(0, |pause| pause.failures);
        let longest = FIRST_PAUSE_SECS.saturating_mul(2_u64.saturating_pow(failures)).min(MAX_PAUSE_SECS);
        let least = asked.unwrap_or_default().as_secs().clamp(longest / 2, MAX_PAUSE_SECS / 2);
        let until = now.plus((least as f64 * (1.0 + random)) as u64);
        self.pause.insert(Pause { failures: failures.saturating_add(1), until }).until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn item(number: u8) -> Item {
        Item { id: ReportId([number; 16]), time: None, measurement: Measurement::Sum(1234) }
    }

    #[test]
    fn a_line_that_is_cut_anywhere_is_no_item_and_spoils_no_other() {
        for cut in 0..item(2).line().len() {
            let bytes = [&item(1).line(), &item(2).line()[..cut], &item(3).line()].concat();
            assert_eq!(Queue::decode(&bytes).items(), [item(1), item(3)]);
        }
    }

    #[test]
    fn pauses_double_up_to_an_hour_and_outlast_a_restart_but_not_a_clock_that_is_set_back() {
        let now = Time(1_000_000);
        for (random, expected) in [(0.0, [15, 30, 60, 1800]), (1.0, [30, 60, 120, 3600])] {
            let mut queue = Queue::default();
            let pauses = Vec::from_iter((0..100).map(|_| {
                queue.pause(now, None, random);
                queue = Queue::decode(&queue.encode());
                queue.paused_until(now).unwrap().0 - now.0
            }));
            assert_eq!([0, 1, 2, 99].map(|failure| pauses[failure]), expected);
            assert_eq!([now.minus(3600), now.plus(3600)].map(|time| queue.paused_until(time)), [None; 2]);
        }
        assert_eq!(Queue::default().pause(now, Some(Duration::from_secs(100)), 0.5), now.plus(150));
    }
}

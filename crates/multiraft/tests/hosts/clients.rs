//! The clients of a storm, which propose numbered entries and remember what they are told.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::rig::*;

/// In a body, this is followed by its entry's number, in eight bytes.
pub const TAG: &[u8] = b"the entry with the number ";

/// The start of a body. It names the entry twice, since a large batch takes several writes, and the end of one may split a name.
pub fn tagged(number: usize) -> Vec<u8> {
    [TAG, &number.to_le_bytes()].concat().repeat(2)
}

#[derive(Clone, Default)]
struct History {
    sent: usize,
    /// The index of each entry that was acknowledged.
    committed: BTreeMap<usize, u64>,
    refused: BTreeSet<usize>,
    /// The latest entry acknowledged before each read began, and how many entries that read saw, ending with which.
    reads: Vec<(Option<usize>, usize, Option<usize>)>,
    latest: Option<usize>,
}

#[derive(Clone)]
pub struct Clients {
    history: Arc<Mutex<History>>,
    timeout: Duration,
    /// Is given the number of each entry as it is acknowledged.
    on_success: Arc<dyn Fn(usize) + Send + Sync>,
}

fn parse(heads: &[u8]) -> Vec<usize> {
    str::from_utf8(heads).unwrap().split_whitespace().map(|head| head.parse().unwrap()).collect()
}

impl Clients {
    pub fn new(timeout: Duration, on_success: impl Fn(usize) + Send + Sync + 'static) -> Self {
        Self { history: Arc::default(), timeout, on_success: Arc::new(on_success) }
    }

    /// Has two clients use a node until it stops.
    pub fn load(&self, rig: &Rig, node: u32) {
        (0..2).for_each(|_| _ = rig.runtime_of(node).spawn(self.clone().run(rig.host(node).clone())));
    }

    /// The index of the last entry that was acknowledged.
    pub fn reached(&self) -> u64 {
        self.history.lock().committed.values().max().copied().unwrap_or(0)
    }

    /// Proposes the next entry, and returns its number.
    pub async fn propose(&self, host: &Host) -> usize {
        let number = {
            let mut history = self.history.lock();
            history.sent += 1;
            history.sent
        };
        let body = [tagged(number), vec![7; number * 7919 % 20_000]].concat();
        match host
            .propose(GROUP, Entry { head: number.to_string().into(), body: body.into() }, self.timeout)
            .await
        {
            Ok(index) => {
                (self.on_success)(number);
                let mut history = self.history.lock();
                history.committed.insert(number, parse(&index)[0] as u64);
                history.latest = Some(number);
            }
            Err(Error::Refused(_)) => _ = self.history.lock().refused.insert(number),
            Err(Error::Unknown(_)) => {}
        }
        number
    }

    async fn run(self, host: Host) {
        loop {
            let number = self.propose(&host).await;
            let latest = self.history.lock().latest;
            if number % 8 == 0
                && let Ok(heads) = host.read(GROUP, Default::default(), self.timeout).await
            {
                let heads = parse(&heads);
                self.history.lock().reads.push((latest, heads.len(), heads.last().copied()));
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    /// Checks the log, and each of the `voters`, against what the clients were told.
    pub fn judge(&self, rig: &Rig, voters: &[u32]) {
        let history = self.history.lock().clone();
        let log = parse(rig.read(1).as_bytes());
        let place: BTreeMap<usize, usize> = log.iter().zip(0..).map(|(number, at)| (*number, at)).collect();
        assert_eq!(place.len(), log.len(), "an entry was applied twice");
        assert!(
            history.refused.iter().all(|number| !place.contains_key(number)),
            "a refused entry was applied"
        );
        let mut by_index: Vec<_> =
            history.committed.iter().map(|(number, index)| (index, place.get(number))).collect();
        by_index.sort();
        assert!(by_index.iter().all(|(_, place)| place.is_some()), "an acknowledged entry was lost");
        assert!(by_index.is_sorted_by(|a, b| a.0 < b.0 && a.1 < b.1), "the log's order changed");
        for (acknowledged, length, last) in &history.reads {
            assert_eq!(log[..*length].last(), last.as_ref(), "a read saw another history");
            assert!(acknowledged.is_none_or(|number| place[&number] < *length), "a read was stale");
        }
        for &node in voters {
            let heads = || rig.read_stale(node).map(|heads| parse(heads.as_bytes()));
            until("every replica holds that log", || heads().is_some_and(|heads| heads.starts_with(&log)));
        }
        assert!(!history.committed.is_empty() && !history.reads.is_empty());
        println!(
            "{} sent, {} committed, {} refused",
            history.sent,
            history.committed.len(),
            history.refused.len()
        );
    }
}

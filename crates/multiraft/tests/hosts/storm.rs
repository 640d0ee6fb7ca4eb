//! Random faults under load, judged afterwards by what the clients were told.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::rig::*;

const NODES: u32 = 4;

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

struct Storm {
    rig: Rig,
    history: Arc<Mutex<History>>,
    random: StdRng,
    voters: Vec<u32>,
}

fn parse(heads: &[u8]) -> Vec<usize> {
    str::from_utf8(heads).unwrap().split_whitespace().map(|head| head.parse().unwrap()).collect()
}

async fn client(host: Host, history: Arc<Mutex<History>>) {
    let timeout = Duration::from_millis(300);
    loop {
        let number = {
            let mut history = history.lock();
            history.sent += 1;
            history.sent
        };
        let entry = Entry { head: number.to_string().into(), body: vec![7; number * 7919 % 20_000].into() };
        match host.propose(GROUP, entry, timeout).await {
            Ok(index) => {
                let mut history = history.lock();
                history.committed.insert(number, parse(&index)[0] as u64);
                history.latest = Some(number);
            }
            Err(Error::Refused(_)) => _ = history.lock().refused.insert(number),
            Err(Error::Unknown(_)) => {}
        }
        let latest = history.lock().latest;
        if number % 8 == 0
            && let Ok(heads) = host.read(GROUP, Default::default(), timeout).await
        {
            let heads = parse(&heads);
            history.lock().reads.push((latest, heads.len(), heads.last().copied()));
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

impl Storm {
    fn start(&mut self, node: u32) {
        self.rig.start(node);
        self.rig.publish();
        self.load(node);
    }

    fn load(&self, node: u32) {
        let history = self.history.clone();
        self.rig.on(node, |host| async {
            (0..2).for_each(move |_| _ = tokio::spawn(client(host.clone(), history.clone())))
        });
    }

    fn linger(&mut self) {
        std::thread::sleep(Duration::from_millis(self.random.random_range(0..500)));
    }

    fn fault(&mut self) {
        let node = self.voters[self.random.random_range(0..3)];
        let others = (1..=NODES).filter(|other| *other != node).map(|other| (node, other));
        match self.random.random_range(0..9) {
            0 => {
                let _paused = self.rig.pause(node);
                self.linger();
            }
            1 => {
                let cuts: Vec<_> = others.filter(|_| self.random.random_bool(0.8)).collect();
                self.rig.cut(&cuts);
                self.linger();
                self.rig.cut(&[]);
            }
            2 => {
                (1..=NODES).for_each(|node| self.rig.kill(node));
                (1..=NODES).for_each(|node| self.rig.clear_marks(node));
                (1..=NODES).for_each(|node| self.start(node));
            }
            3 => {
                let spare = (1..=NODES).find(|node| !self.voters.contains(node)).unwrap();
                self.voters.retain(|voter| *voter != node);
                self.voters.insert(self.random.random_range(0..3), spare);
                self.rig.place(&self.voters.clone());
                self.linger();
                self.rig.kill(node);
                self.start(node);
            }
            kind => self.crash(node, kind),
        }
    }

    /// One voter is cut off until it is excused. Another then crashes, with any fault of its disk, about when the first returns.
    fn fault_in_an_absence(&mut self) {
        self.await_presence();
        let at = self.random.random_range(0..3);
        let (absent, other) = (self.voters[at], self.voters[(at + self.random.random_range(1..3)) % 3]);
        self.rig.cut(&Vec::from_iter((1..=NODES).map(|node| (absent, node))));
        until("it is excused", || self.rig.status(other).is_some_and(|it| it.excused == [NodeId(absent)]));
        if self.random.random_bool(0.3) {
            self.rig.cut(&[]);
            self.linger();
        }
        let kind = self.random.random_range(4..8);
        self.crash(other, kind);
        self.linger();
        self.rig.cut(&[]);
    }

    fn crash(&mut self, node: u32, kind: u32) {
        self.rig.kill(node);
        if kind == 4 {
            self.rig.back_up(node);
            self.start(node);
            self.linger();
            self.rig.kill(node);
            self.rig.restore(node);
        } else if kind == 5 {
            fs::remove_dir_all(&self.rig.configs[&node].data_dir).unwrap();
        } else if kind == 6 {
            let mut files = files_under(&self.rig.group_dir(node));
            files.retain(|path| fs::metadata(path).unwrap().len() > 50);
            flip_byte(&files[self.random.random_range(0..files.len())], 50);
        }
        if self.random.random() {
            self.rig.clear_marks(node);
        }
        self.linger();
        self.start(node);
    }

    /// Only one disk may be faulty at a time, so each fault waits until the last is repaired.
    fn await_repair(&self) {
        let mut voters = self.voters.clone();
        voters.sort();
        let reached = self.history.lock().committed.values().max().copied().unwrap_or(0);
        let is_past = |&node: &u32| self.rig.status(node).is_some_and(|status| status.applied > reached);
        until("every voter applies new entries", || voters.iter().all(is_past));
        self.rig.await_voters(&voters);
    }

    /// A group does without only one voter. An absent one gets no entries, so a new entry shows that its return has been
    /// proposed, and those after it that all have applied that. What the clients were told may lag too far to show this.
    fn await_presence(&self) {
        let applied = || self.voters.iter().map(|&node| self.rig.status(node).map(|status| status.applied));
        for _ in 0..3 {
            let furthest = applied().max();
            until("no voter is absent", || applied().min() > furthest);
        }
    }

    fn judge(self) {
        let history = self.history.lock().clone();
        let log = parse(self.rig.read(1).as_bytes());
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
        for &node in &self.voters {
            let heads = || self.rig.read_stale(node).map(|heads| parse(heads.as_bytes()));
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

fn run(seed: u64, faults: u32) {
    run_with(crate::compaction::eager(), Storm::fault, seed, faults);
}

fn run_with(timing: Timing, fault: fn(&mut Storm), seed: u64, faults: u32) {
    println!("seed {seed}");
    let rig = Rig::grown(NODES, timing);
    let mut storm =
        Storm { rig, history: Arc::default(), random: StdRng::seed_from_u64(seed), voters: vec![1, 2, 3] };
    (1..=NODES).for_each(|node| storm.load(node));
    for _ in 0..faults {
        fault(&mut storm);
        storm.await_repair();
    }
    storm.judge();
}

#[test]
fn a_few_random_faults_lose_and_repeat_nothing() {
    run(0, 8);
}

#[test]
#[ignore = "takes about a minute"]
fn hundreds_of_random_faults_lose_and_repeat_nothing() {
    std::thread::scope(|scope| (1..=8).for_each(|seed| _ = scope.spawn(move || run(seed, 60))));
}

#[test]
#[ignore = "takes about a minute"]
fn random_faults_beside_an_excused_voter_lose_and_repeat_nothing() {
    let timing = || Timing { excuse_after: Some(Duration::from_millis(500)), ..crate::compaction::eager() };
    std::thread::scope(|scope| {
        (1..=4).for_each(|seed| {
            _ = scope.spawn(move || run_with(timing(), Storm::fault_in_an_absence, seed, 12))
        })
    });
}

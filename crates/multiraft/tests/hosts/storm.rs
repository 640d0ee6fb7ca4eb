//! Random faults under load, judged afterwards by what the clients were told.

use std::fs;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::clients::Clients;
use crate::rig::*;

const NODES: u32 = 4;

struct Storm {
    rig: Rig,
    clients: Clients,
    random: StdRng,
    voters: Vec<u32>,
}

impl Storm {
    fn start(&mut self, node: u32) {
        self.rig.start(node);
        self.rig.publish();
        self.clients.load(&self.rig, node);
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
        let reached = self.clients.reached();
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
}

fn run(seed: u64, faults: u32) {
    run_with(crate::compaction::eager(), Storm::fault, seed, faults);
}

fn run_with(timing: Timing, fault: fn(&mut Storm), seed: u64, faults: u32) {
    println!("seed {seed}");
    let rig = Rig::grown(NODES, timing);
    let clients = Clients::new(Duration::from_millis(300), drop);
    let mut storm = Storm { rig, clients, random: StdRng::seed_from_u64(seed), voters: vec![1, 2, 3] };
    (1..=NODES).for_each(|node| storm.clients.load(&storm.rig, node));
    for _ in 0..faults {
        fault(&mut storm);
        storm.await_repair();
    }
    storm.clients.judge(&storm.rig, &storm.voters);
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

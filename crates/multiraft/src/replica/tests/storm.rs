//! A storm of overlapping faults that Raft alone must weather: held syncs, kills that drop queued writes, reboots, pauses, and links
//! that are cut or stall in one direction. No disk goes back in time.
//!
//! Each entry must be synced on a majority by the time that it is acknowledged, as the disks themselves tell. No replica may halt or
//! panic. The seed fixes the faults, but not the threads' timing. Among them are two *ambushes*, which watch the group and strike at
//! moments that chance seldom finds. One that misses its moment is only another fault, so no verdict depends on the machine's speed.

use std::collections::BTreeMap;
use std::sync::{Arc, Once, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::clients::Clients;
use super::gate::{Gates, Syncs};
use super::replica_of;
use super::rig::*;
use crate::raft::{Vote, term_of};

/// The most faults at a time.
const OVERLAP: usize = 4;
/// How long a client waits, and an ambush for each of its moments.
const PATIENCE: Duration = Duration::from_secs(3);
/// Within what a node allows for connecting.
const DIAL_JITTER: Duration = Duration::from_millis(800);
/// More entries than are applied at once, and than one append holds.
const LONG_TAIL: usize = 300;

/// What any thread of a node has panicked with. Its runtime would hide that.
static PANICS: Mutex<Vec<String>> = Mutex::new(Vec::new());

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Disk(u32, Syncs),
    Paused(u32),
    Down(u32),
    /// Down, and it will have lost its marks.
    Off(u32),
    /// The first cannot call the second.
    Cut(u32, u32),
    /// What the first sends to the second is late.
    Stall(u32, u32),
    Isolated(u32),
    /// Connections take uneven times to be made.
    SlowDials,
}

struct Storm {
    /// Before the rig, which cannot stop a paused node.
    pauses: BTreeMap<u32, mpsc::Sender<()>>,
    rig: Rig,
    gates: Gates,
    clients: Clients,
    /// The entries that were acknowledged too soon, and who had synced them.
    unsynced: Arc<Mutex<BTreeMap<usize, Vec<u32>>>>,
    random: StdRng,
    voters: Vec<u32>,
    faults: Vec<Fault>,
}

impl Fault {
    /// The node, if this is a fault of one. A node has one at a time.
    fn node(self) -> Option<u32> {
        match self {
            Self::Disk(node, _) | Self::Paused(node) | Self::Down(node) | Self::Off(node) => Some(node),
            Self::Cut(..) | Self::Stall(..) | Self::Isolated(_) | Self::SlowDials => None,
        }
    }
}

impl Storm {
    fn new(seed: u64, voters: u32) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let timing = Timing {
            checkpoint_interval: Duration::from_millis(*[300, 30_000].choose(&mut random).unwrap()),
            excuse_after: random.random_bool(0.5).then_some(Duration::from_secs(1)),
            ..timing()
        };
        let (rig, gates) = Gates::grown(voters, timing);
        let unsynced = Arc::<Mutex<BTreeMap<_, _>>>::default();
        let (disks, list) = (gates.clone(), unsynced.clone());
        let clients = Clients::new(PATIENCE, move |number| {
            let holders = disks.holders(number);
            list.lock().extend((2 * holders.len() <= voters as usize).then_some((number, holders)));
        });
        let voters = Vec::from_iter(1..=voters);
        voters.iter().for_each(|&node| clients.load(&rig, node));
        Self { pauses: BTreeMap::new(), rig, gates, clients, unsynced, random, voters, faults: Vec::new() }
    }

    /// Adds a fault, in place of any other of its node's. A kill leaves no time for what a held disk has queued.
    fn begin(&mut self, fault: Fault) {
        match self.faults.iter().find(|it| it.node().is_some() && it.node() == fault.node()) {
            Some(&earlier @ Fault::Disk(..)) if !matches!(fault, Fault::Paused(_)) => {
                self.faults.retain(|it| *it != earlier)
            }
            Some(&earlier) => self.end(earlier),
            None => {}
        }
        tracing::info!(?fault, "a fault begins");
        self.faults.push(fault);
        match fault {
            Fault::Disk(node, syncs) => self.gates.set(node, syncs),
            Fault::Paused(node) => _ = self.pauses.insert(node, self.rig.pause(node)),
            Fault::Down(node) | Fault::Off(node) => self.gates.kill(&mut self.rig, node),
            _ => self.set_links(),
        }
    }

    fn end(&mut self, fault: Fault) {
        tracing::info!(?fault, "a fault ends");
        self.faults.retain(|it| *it != fault);
        match fault {
            Fault::Disk(node, _) => self.gates.set(node, Syncs::Pass),
            Fault::Paused(node) => _ = self.pauses.remove(&node),
            Fault::Down(node) | Fault::Off(node) => {
                if fault == Fault::Off(node) {
                    self.rig.clear_marks(node);
                }
                self.rig.start(node);
                self.rig.publish();
                self.clients.load(&self.rig, node);
            }
            _ => self.set_links(),
        }
    }

    fn set_links(&self) {
        let (mut cuts, mut stalls) = (Vec::new(), Vec::new());
        for &fault in &self.faults {
            match fault {
                Fault::Cut(from, to) => cuts.push((from, to)),
                Fault::Stall(from, to) => stalls.push((from, to)),
                Fault::Isolated(node) => {
                    cuts.extend(self.voters.iter().flat_map(|&it| [(node, it), (it, node)]))
                }
                _ => {}
            }
        }
        self.rig.cut_calls(&cuts);
        self.rig.stall(&stalls);
        self.rig.jitter_dials(if self.faults.contains(&Fault::SlowDials) {
            DIAL_JITTER
        } else {
            Duration::ZERO
        });
    }

    fn linger(&mut self, most_ms: u64) {
        std::thread::sleep(Duration::from_millis(self.random.random_range(0..most_ms)));
        self.check();
    }

    /// `None` if the moment does not come.
    fn await_moment<T>(&self, mut moment: impl FnMut(&Self) -> Option<T>) -> Option<T> {
        let deadline = Instant::now() + PATIENCE;
        while Instant::now() < deadline {
            match moment(self) {
                None => std::thread::sleep(Duration::from_millis(1)),
                found => return found,
            }
        }
        None
    }

    fn running(&self) -> impl Iterator<Item = u32> {
        self.voters.iter().copied().filter(|node| !self.rig.stopped().contains(node))
    }

    fn leader(&self) -> Option<u32> {
        self.running().find(|&node| self.rig.leads(node))
    }

    fn vote(&self, node: u32) -> Option<Vote> {
        replica_of(&self.rig, node)?.log.position().vote
    }

    /// The term, if the node has won the last election that it knows of.
    fn won(&self, node: u32) -> Option<u64> {
        let vote = self.vote(node).filter(|it| it.committed && it.leader_id.voted_for.node.0 == node);
        vote.map(|it| it.leader_id.term)
    }

    /// Has a node propose so many entries at once.
    fn burst(&self, node: u32, count: usize) {
        for _ in 0..count {
            let (clients, host) = (self.clients.clone(), self.rig.host(node).clone());
            self.rig.runtime_of(node).spawn(async move { clients.propose(&host).await });
        }
    }

    /// Begins or ends one fault. Half of them strike the leader.
    fn step(&mut self) {
        let mut nodes = self.voters.clone();
        nodes.shuffle(&mut self.random);
        let (aims, other) = (self.random.random_bool(0.5), nodes[1]);
        let node = self.leader().filter(|&it| aims && it != other).unwrap_or(nodes[0]);
        let slow = Syncs::Slow(Duration::from_millis(self.random.random_range(5..100)));
        let disks =
            [Syncs::Held, Syncs::Held, Syncs::WitnessHeld, slow].map(|syncs| Fault::Disk(node, syncs));
        let processes = [Fault::Paused(node), Fault::Down(node), Fault::Down(node), Fault::Off(node)];
        let links = [
            Fault::Cut(node, other),
            Fault::Cut(other, node),
            Fault::Stall(node, other),
            Fault::Stall(other, node),
        ];
        let fault = *[
            &disks[..],
            &processes,
            &links,
            &[Fault::Isolated(node), Fault::Isolated(node), Fault::SlowDials],
        ]
        .concat()
        .choose(&mut self.random)
        .unwrap();
        match self.faults.get(self.random.random_range(0..OVERLAP)) {
            Some(&earlier) => self.end(earlier),
            None => self.begin(fault),
        }
        self.linger(400);
    }

    /// Ends every fault, and waits until all voters apply new entries. Returns the leader, and the others in a random order.
    fn calm(&mut self) -> (u32, Vec<u32>) {
        while let Some(&fault) = self.faults.first() {
            self.end(fault);
        }
        let (reached, mut leader) = (self.clients.reached(), None);
        until("the group heals", || {
            self.check();
            leader = self.leader();
            let is_past =
                |&node: &u32| self.rig.status(node).is_some_and(|it| it.applied > reached && !it.recovering);
            leader.is_some() && self.clients.reached() > reached && self.voters.iter().all(is_past)
        });
        let mut others = self.voters.clone();
        others.shuffle(&mut self.random);
        others.retain(|&node| Some(node) != leader);
        (leader.unwrap(), others)
    }

    /// The followers' appends wait for their disks, while the leader stands still and they begin an election. Then all are killed.
    fn elect_over_queued_appends(&mut self) -> Option<()> {
        let (leader, others) = self.calm();
        // Without this wait, the leader might ask for a second witness.
        self.await_moment(|it| replica_of(&it.rig, leader).filter(|it| it.wholeness.holds(&it.log)))?;
        others.iter().for_each(|&node| self.begin(Fault::Disk(node, Syncs::Held)));
        self.burst(leader, 5);
        self.linger(60);
        self.begin(Fault::Paused(leader));
        let is_voting =
            |it: &Self, node| replica_of(&it.rig, node).is_some_and(|it| it.log.vote_took().is_none());
        let moment = self.await_moment(|it| others.iter().find(|&&node| is_voting(it, node)));
        self.end(Fault::Paused(leader));
        self.linger(200);
        self.voters.clone().into_iter().for_each(|node| self.begin(Fault::Down(node)));
        others.iter().for_each(|&node| self.end(Fault::Down(node)));
        self.linger(1000);
        moment.map(drop)
    }

    /// Figure 8 of the Raft paper. A leader is cut off with a tail. A rival wins the next term, but its first entry is stored by nobody
    /// else. The first wins again and commits its tail, and the rival comes back when only a part of that has been applied.
    fn return_of_a_deposed_rival(&mut self) -> Option<()> {
        let (first, others) = self.calm();
        let ([rival, backers @ ..], rest) = others.split_at(self.voters.len() / 2 + 1) else {
            unreachable!()
        };
        let (rival, term) = (*rival, self.won(first)?);
        self.begin(Fault::Isolated(first));
        self.burst(first, LONG_TAIL);
        rest.iter().for_each(|&node| self.begin(Fault::Isolated(node)));
        self.begin(Fault::Disk(rival, Syncs::Slow(Duration::from_millis(15))));
        for &backer in backers {
            others.iter().for_each(|&node| self.begin(Fault::Cut(backer, node)));
        }
        for &backer in backers {
            let backs = |vote: &Vote| vote.leader_id.term > term && vote.leader_id.voted_for.node.0 == rival;
            self.await_moment(|it| it.vote(backer).filter(backs))?;
            self.begin(Fault::Disk(backer, Syncs::Held));
        }
        let rivals_term = self.await_moment(|it| it.won(rival))?;
        self.begin(Fault::Isolated(rival));
        for &backer in backers {
            self.begin(Fault::Down(backer));
            self.end(Fault::Down(backer));
        }
        let applied = |it: &Self| replica_of(&it.rig, first)?.applier.applied();
        let before = applied(self);
        self.begin(Fault::Disk(first, Syncs::WitnessHeld));
        self.end(Fault::Isolated(first));
        self.await_moment(|it| it.won(first).filter(|&won| won > rivals_term))?;
        self.await_moment(|it| applied(it).filter(|&now| Some(now) > before && term_of(&now) == term))?;
        // The rival's entry races with the heartbeat that would tell it that it has been deposed.
        self.begin(Fault::SlowDials);
        others.iter().for_each(|&node| self.begin(Fault::Cut(rival, node)));
        others.iter().for_each(|&node| self.begin(Fault::Cut(node, rival)));
        self.begin(Fault::Cut(first, rival));
        self.end(Fault::Isolated(rival));
        self.await_moment(|it| it.won(rival).is_none().then_some(()))
    }

    fn check(&self) {
        assert_eq!(
            *self.unsynced.lock(),
            [].into(),
            "entries were acknowledged that only these nodes had synced"
        );
        assert_eq!(*PANICS.lock(), [""; 0], "a node has panicked");
        for node in self.running() {
            assert_eq!(self.rig.status(node).and_then(|it| it.halted), None, "node {node} has halted");
        }
    }
}

fn note_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let earlier = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            if std::thread::current()
                .name()
                .is_some_and(|it| it.starts_with("tokio-") || it.starts_with("disk-"))
            {
                PANICS.lock().push(panic.to_string());
            }
            earlier(panic);
        }));
    });
}

/// Each round is ten steps and both ambushes. Odd seeds have three voters, and even ones five.
fn run(seed: u64, rounds: u32) {
    note_panics();
    let mut storm = Storm::new(seed, if seed % 2 == 1 { 3 } else { 5 });
    let mut hits = [0; 2];
    for _ in 0..rounds {
        (0..10).for_each(|_| storm.step());
        hits[0] += storm.elect_over_queued_appends().iter().len();
        (0..10).for_each(|_| storm.step());
        hits[1] += storm.return_of_a_deposed_rival().iter().len();
    }
    storm.calm();
    storm.clients.judge(&storm.rig, &storm.voters);
    storm.check();
    println!("seed {seed}: of {rounds} ambushes of each kind, {hits:?} found their moments");
}

#[test]
fn a_round_of_held_syncs_kills_and_cuts_loses_nothing_and_halts_nothing() {
    run(1, 1);
}

/// `SPLITSUM_STORM_SEED` names the first of six seeds.
#[test]
#[ignore = "takes about a minute"]
fn many_rounds_of_them_lose_nothing_and_halt_nothing_with_three_voters_or_five() {
    let first = std::env::var("SPLITSUM_STORM_SEED").map_or(2, |seed| seed.parse().unwrap());
    std::thread::scope(|scope| {
        for seed in first..first + 6 {
            let thread = std::thread::Builder::new().name(format!("seed {seed}"));
            thread.spawn_scoped(scope, move || run(seed, 6)).unwrap();
        }
    });
}

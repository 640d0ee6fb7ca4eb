use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const TICK: Duration = Duration::from_millis(100);
const NOBODY: [bool; 3] = [false; 3];
const FIRST: [bool; 3] = [true, false, false];

/// Three nodes that call each other on each tick.
struct Triple {
    nodes: [Health; 3],
    now: Instant,
    work: [OwnWork; 3],
    /// What is before each node's probes.
    bytes: [usize; 3],
}

fn prompt(_: Call, _: u32, _: u32) -> Option<f64> {
    Some(0.0)
}

/// Heartbeats are prompt, and so are the probes of the links that are not `bad`. The others take `ticks`, or fail.
fn probes(ticks: Option<f64>, bad: impl Fn(u32, u32) -> bool) -> impl Fn(Call, u32, u32) -> Option<f64> {
    move |call, from, to| if matches!(call, Call::Probe) && bad(from, to) { ticks } else { Some(0.0) }
}

fn syncs_in(millis: u64) -> OwnWork {
    OwnWork { sync: Duration::from_millis(millis), is_syncing: true, ..OwnWork::default() }
}

impl Triple {
    fn new() -> Self {
        let nodes = [0, 1, 2].map(|node| Health::new(NodeId(node), Timing::default()));
        let mut triple = Self { nodes, now: Instant::now(), work: Default::default(), bytes: [0; 3] };
        triple.run(5, prompt);
        triple
    }

    /// `takes` gives a call's ticks, or `None` if it fails. Returns which nodes were sick at any time.
    fn run(&mut self, ticks: u32, mut takes: impl FnMut(Call, u32, u32) -> Option<f64>) -> [bool; 3] {
        let mut were_sick = NOBODY;
        for _ in 0..ticks {
            for (from, to) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
                for call in [Call::Heartbeat, Call::Probe] {
                    let took = takes(call, from, to);
                    let answer = took.map(|_| self.nodes[to as usize].report());
                    let bytes = if matches!(call, Call::Probe) { self.bytes[from as usize] } else { 0 };
                    let caller = &mut self.nodes[from as usize];
                    caller.begin(call, NodeId(to), bytes);
                    caller.end(call, NodeId(to), TICK.mul_f64(took.unwrap_or(0.0)), answer);
                }
            }
            self.now += TICK;
            for (place, node) in self.nodes.iter_mut().enumerate() {
                node.tick(self.now, 1, self.work[place]);
                were_sick[place] |= node.is_sick();
            }
        }
        were_sick
    }

    /// For how many ticks node 0 stands back, once all is well.
    fn ticks_to_return(&mut self) -> usize {
        let stands_back = |_: &_| {
            self.run(1, prompt);
            self.nodes[1].stands_back(NodeId(0))
        };
        (0..10_000).take_while(stands_back).count()
    }
}

#[test]
fn a_distant_node_stands_back_until_its_links_have_been_good_for_a_while() {
    let mut triple = Triple::new();
    let distant = |_, from, to| Some(if from == 0 || to == 0 { 3.4 } else { 0.0 });
    assert_eq!(triple.run(10, distant), NOBODY);
    assert_eq!(triple.run(30, distant), FIRST);
    assert!((20..=45).contains(&triple.ticks_to_return()));
}

#[test]
fn a_node_whose_links_carry_heartbeats_and_no_work_is_sick() {
    for ticks in [None, Some(30.0)] {
        let mut triple = Triple::new();
        assert_eq!(triple.run(45, probes(ticks, |from, _| from == 0)), FIRST);
        assert!(triple.nodes[0].is_stalled());
    }
}

#[test]
fn so_is_one_whose_disk_is_slow_or_whose_entries_stand_still() {
    let stands_still = OwnWork { standstill: Some(Duration::from_secs(6)), ..OwnWork::default() };
    for work in [syncs_in(400), stands_still] {
        let mut triple = Triple::new();
        triple.work = [work, syncs_in(5), syncs_in(5)];
        assert_eq!(triple.run(45, prompt), FIRST);
        assert!(!triple.nodes[0].is_stalled());
    }
}

#[test]
fn nobody_is_sick_for_one_bad_link_and_calls_go_around_it() {
    let mut triple = Triple::new();
    assert_eq!(triple.run(100, |_, from, to| (from + to != 1).then_some(0.0)), NOBODY);
    assert_eq!(triple.run(100, probes(None, |from, to| from + to == 1)), NOBODY);
    assert_eq!([1, 2].map(|to| triple.nodes[0].should_go_around(NodeId(to))), [true, false]);
    assert!(!triple.nodes[0].wants_probe(NodeId(2), false));
    triple.nodes.iter_mut().for_each(|node| node.tick(triple.now, LARGE_PROBE_TICKS, OwnWork::default()));
    assert!(triple.nodes[0].wants_probe(NodeId(2), false) && !triple.nodes[2].wants_probe(NodeId(0), false));
}

#[test]
fn nobody_is_sick_when_all_are_as_slow_however_much_that_varies() {
    let mut random = StdRng::seed_from_u64(1);
    for mean_ticks in [1.0, 3.4, 10.0, 40.0] {
        let mut triple = Triple::new();
        assert_eq!(triple.run(100, |_, _, _| Some(mean_ticks)), NOBODY);
        // For an hour, each delay is drawn afresh twice a second.
        for _ in 0..7200 {
            let mut draw = || mean_ticks * random.random_range(0.1..1.9);
            triple.work = [(); 3].map(|()| syncs_in((100.0 * draw()) as u64));
            let links = [(); 9].map(|()| draw());
            assert_eq!(triple.run(5, |_, from, to| Some(links[(3 * from + to) as usize])), NOBODY);
        }
    }
}

#[test]
fn the_only_busy_node_is_not_sick_while_its_links_carry_much_or_idle_disks_were_as_slow() {
    let mut triple = Triple::new();
    triple.bytes[0] = 4 << 20;
    let idle = OwnWork { is_syncing: false, ..syncs_in(900) };
    triple.work = [syncs_in(900), idle, idle];
    assert_eq!(triple.run(200, probes(Some(10.0), |from, _| from == 0)), NOBODY);
}

/// A known issue: a link that carries over 10 Mbit/s counts as busy, however much better the others are.
#[test]
#[should_panic(expected = "the slow node is not called sick")]
fn a_node_whose_links_are_sixty_times_slower_under_the_same_load_is_sick() {
    let mut triple = Triple::new();
    triple.bytes = [8 << 20; 3];
    let takes = |call, from, to| match call {
        Call::Heartbeat => Some(0.0),
        Call::Probe => Some(if from == 0 || to == 0 { 60.0 } else { 1.0 }),
    };
    assert_ne!(triple.run(6000, takes), NOBODY, "the slow node is not called sick");
}

#[test]
fn when_all_links_are_narrow_only_the_first_busy_node_is_found_sick() {
    let mut triple = Triple::new();
    let were_sick = [0, 1, 0, 2, 1].map(|busy| {
        triple.bytes = [0; 3];
        triple.run(45, prompt);
        triple.bytes[busy as usize] = 1 << 20;
        triple.run(200, probes(Some(30.0), |from, _| from == busy))
    });
    assert_eq!(were_sick, [FIRST, NOBODY, NOBODY, NOBODY, NOBODY]);
}

#[test]
fn an_idle_node_is_not_sick_for_its_last_sync() {
    let mut triple = Triple::new();
    triple.work[0] = OwnWork { is_syncing: false, ..syncs_in(3000) };
    assert_eq!(triple.run(200, prompt), NOBODY);
}

#[test]
fn the_time_for_which_a_node_was_down_is_not_held_against_it() {
    let mut triple = Triple::new();
    triple.run(100, |_, from, to| (from != 0 && to != 0).then_some(0.0));
    assert!(triple.ticks_to_return() <= 3);
}

#[test]
fn a_node_that_fails_whenever_it_leads_is_tried_ever_less_often_but_can_relieve_another() {
    let mut triple = Triple::new();
    triple.work[0].standstill = Some(Duration::ZERO);
    let seconds = [(); 5].map(|()| {
        triple.run(45, probes(None, |from, _| from == 0));
        triple.ticks_to_return() / 10
    });
    assert_eq!(seconds, [5, 10, 20, 40, 80].map(|penalty| penalty + DEBT_TICKS as usize / 10));
    triple.run(45, probes(None, |from, _| from == 0));
    triple.run(45, prompt);
    assert_eq!(triple.run(45, probes(None, |from, _| from == 1)), [false, true, false]);
    assert!(triple.nodes[1].stands_back(NodeId(0)) && !triple.nodes[1].is_unfit(NodeId(0)));
}

#[test]
fn this_release_and_the_last_read_each_others_reports() {
    let mut triple = Triple::new();
    triple.run(1, |_, _, to| (to != 2).then_some(3.0));
    // Two grades: node 1 is slow, and node 2 fails.
    assert_eq!(postcard::to_stdvec(&triple.nodes[0].report()).unwrap()[..5], [2, 1, 1, 2, 0]);
    let old: Report = postcard::from_bytes(&[2, 1, 2, 2, 0, 1]).unwrap();
    assert_eq!([1, 2].map(|to| old.link(NodeId(to))), [Some(Delay(0)), Some(Delay::FAILED)]);
    assert!(old.stands_back);
}

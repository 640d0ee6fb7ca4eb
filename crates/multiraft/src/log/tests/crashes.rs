//! Random work on a node's logs, with failing syncs, and then a crash at every moment of it.
//!
//! Whatever a call has returned for must be there after any crash. Of the call that was under way, each replica may
//! have all or nothing, or for a cut any step on the way. No mark may be ahead of its disk.

use std::io;
use std::ops::Range;
use std::time::Duration;

use openraft::LogIdOptionExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::node::{GROUPS, Held, Node, USUAL_SECTORS};
use crate::api::GroupId;
use crate::disk::Sectors;
use crate::disk::recorder::Crash;
use crate::log::mark::Mark;
use crate::log::{Continuity, Meta};
use crate::raft::{LogEntry, Vote, log_id};

const STEPS: usize = 60;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    /// An append of one or more replicas to the shared log.
    Share,
    Append,
    Cut,
    Purge,
    Vote,
    Roll,
    Settle,
    Tend,
    Restart,
}

/// What a run consists of.
struct Mix {
    /// Each with its weight.
    kinds: &'static [(Kind, u32)],
    body_bytes: &'static [Range<usize>],
    failing_share: f64,
    checkpoint_interval: Duration,
}

const EVERYTHING: Mix = Mix {
    kinds: &[
        (Kind::Share, 7),
        (Kind::Append, 3),
        (Kind::Cut, 2),
        (Kind::Purge, 2),
        (Kind::Vote, 1),
        (Kind::Roll, 1),
        (Kind::Settle, 1),
        (Kind::Tend, 2),
        (Kind::Restart, 1),
    ],
    body_bytes: &[1..3, 0..200, 3900..4100, 0..20_000, 0..20_000, 60_000..90_000],
    failing_share: 0.15,
    checkpoint_interval: Duration::ZERO,
};

/// Segments fill up and are written over, and old batches often start just where new ones end.
const STEADY_LOAD: Mix = Mix {
    kinds: &[(Kind::Share, 3), (Kind::Append, 3), (Kind::Purge, 2), (Kind::Tend, 2)],
    body_bytes: &[30_000..30_001, 30_000..30_001],
    failing_share: 0.0,
    checkpoint_interval: Duration::from_secs(3600),
};

/// One call that was made.
#[derive(Debug)]
struct Call {
    kind: Kind,
    /// The moments from just after its start to its return.
    moments: Range<usize>,
    before: Vec<Held>,
    /// What it was to bring about.
    intended: Vec<Held>,
    /// What had been promised by its end. That differs only if it failed, and the replicas were opened again.
    after: Vec<Held>,
}

struct Work {
    node: Node,
    mix: &'static Mix,
    rng: StdRng,
    /// The term of new entries. It rises whenever an index may be used again.
    term: u64,
    held: Vec<Held>,
}

impl Work {
    fn entries(&mut self, group: usize) -> Vec<LogEntry> {
        let sizes = self.mix.body_bytes;
        let size =
            |rng: &mut StdRng| sizes.choose(rng).cloned().map(|range| rng.random_range(range)).unwrap();
        let sizes = Vec::from_iter((0..self.rng.random_range(1..4)).map(|_| size(&mut self.rng)));
        let entries = self.node.next_entries(group, self.term, &sizes);
        self.held[group].extend(&entries);
        entries
    }

    /// Makes one random call, and changes `held` as if it had succeeded.
    fn call(&mut self) -> (Kind, io::Result<()>) {
        let group = self.rng.random_range(0..GROUPS);
        let mut kind = self.mix.kinds.choose_weighted(&mut self.rng, |(_, weight)| *weight).unwrap().0;
        if kind == Kind::Share
            && !self.node.shared.takes(GroupId(0), &self.node.next_entries(0, 0, &[0]), Duration::ZERO)
        {
            kind = Kind::Append;
        }
        let (store, held) = (&mut self.node.stores[group], &mut self.held[group]);
        let result = match kind {
            Kind::Share => {
                let groups = (0..self.rng.random_range(1..=GROUPS)).map(|step| (group + step) % GROUPS);
                let batches = Vec::from_iter(groups.map(|group| (group, self.entries(group))));
                self.node.append_shared(&batches)
            }
            Kind::Append => {
                let entries = self.entries(group);
                self.node.stores[group].append(&entries)
            }
            Kind::Cut => {
                held.entries.truncate(held.entries.len().saturating_sub(self.rng.random_range(1..5)));
                self.term += 1;
                store.truncate_after(held.last())
            }
            Kind::Purge => {
                let count = self.rng.random_range(0..held.entries.len() + 2);
                let past_the_end = log_id(self.term, held.purged.next_index() + count as u64);
                let upto = held.entries.get(count).map_or(past_the_end, |(id, _)| *id);
                held.entries.retain(|(id, _)| id.index > upto.index);
                held.purged = Some(upto);
                store.purge(upto)
            }
            Kind::Vote => {
                held.term += 1;
                store.save(Meta { vote: Some(Vote::new(held.term, store.meta.id)), ..store.meta })
            }
            Kind::Roll => store.roll_if_quiet(Duration::ZERO).map(drop),
            Kind::Settle => store.settle(),
            Kind::Tend => self.node.shared.tend(),
            Kind::Restart => self.node.restart(),
        };
        (kind, result)
    }

    /// One call. Now and then its syncs start to fail, after which the node opens its replicas again or is killed.
    fn step(&mut self) -> Call {
        let recorder = self.node.recorder.clone();
        let (start, before) = (recorder.moment(), self.held.clone());
        recorder.fail_from(
            self.rng.random_bool(self.mix.failing_share).then(|| start + self.rng.random_range(0..5)),
        );
        let (kind, result) = self.call();
        recorder.fail_from(None);
        let intended = self.held.clone();
        if result.is_err() {
            if self.rng.random() { self.node.reopen() } else { self.node.restart() }.unwrap();
            self.held = self.node.held().unwrap();
            self.term += 1;
            assert_between(&self.node, &before, &intended, kind);
        }
        for (store, held) in self.node.stores.iter().zip(&self.held) {
            let mark = Mark::read(&store.shared.disk.mark_path(store.group)).unwrap().unwrap();
            assert_eq!(mark.synced, held.last(), "the mark after {kind:?}");
        }
        Call { kind, moments: start + 1..recorder.moment() + 1, before, intended, after: self.held.clone() }
    }
}

#[track_caller]
fn assert_between(node: &Node, before: &[Held], after: &[Held], when: impl std::fmt::Debug) {
    assert_eq!(node.found, [Continuity::Proven; GROUPS], "{when:?}");
    for ((found, before), after) in node.held().unwrap().iter().zip(before).zip(after) {
        let is_partly_cut = (found.term, found.purged) == (before.term, before.purged)
            && before.purged == after.purged
            && before.entries.starts_with(&found.entries)
            && found.entries.starts_with(&after.entries);
        assert!(found == before || found == after || is_partly_cut, "{found:?}\nin {when:#?}");
    }
}

/// Crashes at the end of each call, and at `share` of the moments within them.
fn check(seed: u64, mix: &'static Mix, sectors: Sectors, format: u8, share: f64) {
    let mut node = Node::new(sectors, format);
    node.checkpoint_interval = mix.checkpoint_interval;
    node.restart().and_then(|()| node.shared.tend()).unwrap();
    let mut work =
        Work { node, mix, rng: StdRng::seed_from_u64(seed), term: 1, held: vec![Held::default(); GROUPS] };
    let calls = Vec::from_iter((0..STEPS).map(|_| work.step()));
    for call in &calls {
        for moment in call.moments.clone() {
            let has_returned = moment + 1 == call.moments.end;
            if !has_returned && !work.rng.random_bool(share) {
                continue;
            }
            let crash =
                *[Crash::Kill, Crash::LoseAll, Crash::Tear, Crash::Tear].choose(&mut work.rng).unwrap();
            let when = (seed, moment, crash, call.kind, call);
            let node = work.node.after_crash(moment, crash, &mut work.rng);
            let node = node.unwrap_or_else(|error| panic!("{error}\nin {when:#?}"));
            let [before, after] =
                if has_returned { [&call.after; 2] } else { [&call.before, &call.intended] };
            assert_between(&node, before, after, when);
        }
    }
}

/// Disks with logical and physical sectors of these sizes.
fn disks() -> impl Iterator<Item = Sectors> {
    let sizes = [(512, 512), (4096, 4096), (8192, 8192), (16384, 16384), (512, 16384)];
    sizes.into_iter().map(|(logical_bytes, physical_bytes)| Sectors { logical_bytes, physical_bytes })
}

#[test]
fn no_crash_loses_what_a_call_returned_for_whatever_the_sectors() {
    (0..).zip(disks()).for_each(|(seed, sectors)| check(seed, &EVERYTHING, sectors, 4, 0.2));
}

#[test]
fn nor_does_one_before_the_format_is_raised() {
    check(10, &EVERYTHING, USUAL_SECTORS, 3, 0.2);
}

#[test]
fn nor_does_one_while_records_are_carried_to_the_shared_logs_end() {
    (12..14).for_each(|seed| check(seed, &EVERYTHING, USUAL_SECTORS, 5, 0.2));
}

#[test]
fn nor_are_old_records_taken_for_entries_in_segments_that_are_written_over() {
    check(11, &STEADY_LOAD, USUAL_SECTORS, 4, 0.2);
}

#[test]
#[ignore = "starts a node on thousands of crashed disks"]
fn no_crash_at_any_moment_of_more_runs_loses_anything() {
    for (seed, sectors) in (100..).zip(disks().chain(disks())) {
        check(seed, if seed % 3 == 0 { &STEADY_LOAD } else { &EVERYTHING }, sectors, 4, 1.0);
    }
    (200..203).for_each(|seed| check(seed, &EVERYTHING, USUAL_SECTORS, 5, 1.0));
}

#[test]
fn an_entry_whose_sync_has_failed_is_not_taken_back_from_the_page_cache() {
    let mut node = Node::new(USUAL_SECTORS, 4);
    let append = |node: &mut Node| {
        let entries = node.next_entries(0, 1, &[10]);
        node.stores[0].append(&entries)
    };
    append(&mut node).unwrap();
    node.recorder.fail_from(Some(0));
    append(&mut node).unwrap_err();
    node.recorder.strand_unsynced_writes();
    node.recorder.fail_from(None);
    node.reopen().unwrap();
    append(&mut node).unwrap();
    let after = node.after_crash(node.recorder.moment(), Crash::LoseAll, &mut rand::rng()).unwrap();
    assert_eq!(after.held().unwrap(), node.held().unwrap());
}

#[test]
fn a_log_goes_on_when_it_is_moved_to_a_disk_with_other_sectors() {
    let mut node = Node::new(USUAL_SECTORS, 4);
    let mut held = vec![Held::default(); GROUPS];
    for sectors in disks().chain(disks()) {
        node = node.moved_to(sectors);
        assert_eq!(node.held().unwrap(), held);
        node.shared.tend().unwrap();
        let batches = [0, 1].map(|group| (group, node.next_entries(group, 1, &[10])));
        node.stores[0].append(&batches[0].1).unwrap();
        node.append_shared(&batches[1..]).unwrap();
        batches.iter().for_each(|(group, entries)| held[*group].extend(entries));
    }
}

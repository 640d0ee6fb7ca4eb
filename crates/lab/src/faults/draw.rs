//! A scenario's faults in order of time, with the random ones drawn and every node named.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dap::Role;
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};

use crate::{
    local::{MAX_NODES, role_of},
    scenario::{Fault, Kind, Random, Scenario},
};

/// How wrong a random clock is: from just past the five minutes that a timestamp may be ahead, to past every
/// expiry.
const CLOCK_ERROR_SECS: [u64; 4] = [600, 3 * 3600, 9 * 86_400, 400 * 86_400];

/// Lists a scenario's faults, and checks that each can be injected. `is_remote` means that the drill did not
/// start the clusters.
pub fn schedule(scenario: &Scenario, is_remote: bool) -> Result<Vec<Fault>> {
    let sizes = [(Role::Leader, scenario.clusters.leaders), (Role::Helper, scenario.clusters.helpers)];
    let least = scenario.clusters.copies.count();
    let names = |(role, count): (Role, Option<usize>)| {
        (1..=count.unwrap_or(least).clamp(least, MAX_NODES)).map(move |number| format!("{role}-{number}"))
    };
    let names = Names(sizes.into_iter().flat_map(names).collect());
    let own_disks = names.expand(&scenario.clusters.own_disks).context("clusters.own_disks")?;
    let mut faults = scenario.fault.clone();
    let drawn = scenario.random.iter().flat_map(|random| draw(random, &names, &own_disks));
    faults.extend(drawn.map(|fault| Fault { is_drawn: true, ..fault }));
    for (at, fault) in faults.iter_mut().enumerate() {
        let kind = fault.kind;
        ensure!(
            !is_remote || kind.is_remote(),
            "fault[{at}]: the drill did not start these clusters, so it takes a command to cause a {kind}"
        );
        names.complete(fault, &own_disks).with_context(|| format!("fault[{at}]"))?;
    }
    faults.sort_by_key(|fault| fault.at);
    Ok(faults)
}

/// The names of all nodes of both clusters.
struct Names(Vec<String>);

impl Names {
    fn of(&self, role: Role) -> Vec<String> {
        self.0.iter().filter(|name| role_of(name) == role).cloned().collect()
    }

    fn expand(&self, words: &[String]) -> Result<Vec<String>> {
        let means = |word: &String, name: &String| word == name || *word == role_of(name).to_string();
        for word in words {
            ensure!(self.0.iter().any(|name| means(word, name)), "{word:?} is none of {}", self.0.join(", "));
        }
        Ok(self.0.iter().filter(|name| words.iter().any(|word| means(word, name))).cloned().collect())
    }

    fn complete(&self, fault: &mut Fault, own_disks: &[String]) -> Result<()> {
        let nodes = self.expand(&fault.nodes).context("nodes")?;
        let kind = fault.kind;
        let shares_cluster = |name: &&String| nodes.iter().any(|node| role_of(node) == role_of(name));
        let mut others = self.expand(&fault.others).context("others")?;
        if kind.is_network() && others.is_empty() {
            others =
                self.0.iter().filter(shares_cluster).filter(|name| !nodes.contains(name)).cloned().collect();
            ensure!(!others.is_empty(), "others: name the far end of this {kind}");
        }
        let leaders = self.of(Role::Leader);
        for (near, far) in [(&nodes, &others), (&others, &nodes)] {
            let crosses = near.iter().any(|name| leaders.contains(name))
                && !far.iter().all(|name| leaders.contains(name));
            ensure!(
                !crosses || leaders.iter().all(|name| near.contains(name)),
                "between the clusters, a fault takes in all of the Leader's nodes"
            );
        }
        let ends_here = |role| nodes.iter().any(|name| role_of(name) == role);
        ensure!(
            !matches!(kind, Kind::OneWay | Kind::LostReplies)
                || ends_here(Role::Leader)
                || others.iter().any(|name| role_of(name) == Role::Helper),
            "nodes: they are the callers, and the Helper never calls the Leader"
        );
        ensure!(
            kind != Kind::FullDisk || nodes.iter().all(|name| own_disks.contains(name)),
            "nodes: only those in clusters.own_disks can be filled"
        );
        if matches!(kind, Kind::FastClock | Kind::SlowClock) {
            super::clock::library()?;
        }
        let whole = |name: &&String| kind == Kind::PowerCut && shares_cluster(name) || nodes.contains(name);
        (fault.nodes, fault.others) = (self.0.iter().filter(whole).cloned().collect(), others);
        Ok(())
    }
}

/// Draws random faults. The kinds are dealt like a shuffled deck of cards, so that each comes up equally
/// often.
fn draw(random: &Random, names: &Names, own_disks: &[String]) -> Vec<Fault> {
    let mut rng = StdRng::seed_from_u64(random.seed);
    let mut at = Duration::ZERO;
    let mut deck = Vec::new();
    let mut faults = Vec::new();
    while faults.len() < random.faults {
        let Some(kind) = deck.pop() else {
            deck = random.kinds.clone();
            deck.shuffle(&mut rng);
            continue;
        };
        at += random.gap.mul_f64(rng.random_range(0.0..2.0));
        let lasts = random.longest.mul_f64(rng.random_range(0.05..1.0));
        let mut fault = Fault { at, kind, lasts, ..Fault::default() };
        let mut cluster = names.of(if rng.random_bool(0.6) { Role::Leader } else { Role::Helper });
        cluster.shuffle(&mut rng);
        let strikes_two = !kind.is_minority_only() && rng.random_bool(0.2);
        fault.nodes = cluster[..1 + usize::from(strikes_two)].to_vec();
        match kind {
            Kind::PowerCut if rng.random_bool(0.2) => fault.nodes = names.0.clone(),
            Kind::EmptyDisk | Kind::OldDisk | Kind::DamagedDisk => fault.reboot = rng.random(),
            Kind::FullDisk => fault.nodes = Vec::from_iter(own_disks.choose(&mut rng).cloned()),
            Kind::FastClock | Kind::SlowClock => {
                fault.by = Duration::from_secs(*CLOCK_ERROR_SECS.choose(&mut rng).expect("it is not empty"));
            }
            Kind::Burst => (fault.nodes, fault.times) = (Vec::new(), Some(rng.random_range(2..=4).into())),
            Kind::Delay => fault.by = Duration::from_millis(rng.random_range(10..800)),
            _ => {}
        }
        if kind.is_network() {
            match rng.random_range(0..4) {
                0 => {
                    let mut helpers = names.of(Role::Helper);
                    helpers.shuffle(&mut rng);
                    helpers.truncate(rng.random_range(1..=helpers.len()));
                    (fault.nodes, fault.others) = (names.of(Role::Leader), helpers);
                }
                // Both ends still reach the third node.
                1 => fault.others = cluster[cluster.len() - 1..].to_vec(),
                _ => {}
            }
        }
        faults.push(fault);
    }
    faults
}

//! Faults for one operator's nodes, one after another. The two operators' faults overlap.

use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;

use crate::clusters::{Role, output};
use crate::record::{Micros, SECOND, now};
use crate::site::{Node, Site};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    Stop,
    Pause,
    EmptyDisk,
    OldDisk,
    /// From the rest of its cluster, while clients and the other operator still reach it.
    Isolate,
    /// From one other node.
    CutLink,
    /// What this operator sends the other is lost.
    CutOperators,
    PowerCut,
}

/// Deals every kind of fault in a seeded order, again and again, between `start` and `end`.
pub fn inflict(site: &Site, role: Role, seed: u64, start: Micros, end: Micros) -> Result<()> {
    use Fault::*;
    let mut rng = StdRng::seed_from_u64(seed * 2 + role as u64);
    let mut nodes: Vec<&Node> = site.nodes(role).iter().collect();
    let others = site.nodes(if role == Role::Leader { Role::Helper } else { Role::Leader });
    let mut deck = Vec::new();
    loop {
        std::thread::sleep(Duration::from_millis(rng.random_range(1000..4000)));
        if deck.is_empty() {
            deck = vec![Crash, Stop, Pause, EmptyDisk, OldDisk, Isolate, CutLink, CutOperators, PowerCut];
            deck.shuffle(&mut rng);
        }
        let fault = deck.pop().expect("the deck was refilled");
        // The promises allow one bad disk in a group at a time. Any other fault may strike during its recovery.
        if let EmptyDisk | OldDisk = fault {
            site.recovered(role)?;
        }
        if now() > end {
            return Ok(());
        }
        nodes.shuffle(&mut rng);
        // A node whose upgrade is due comes back from this fault with the binary under test.
        if let Crash | Stop | EmptyDisk | OldDisk | PowerCut = fault
            && let Some(due) = due_for_upgrade(site, role, start, end)
        {
            nodes.sort_by_key(|node| node.name != due.name);
            site.upgrade(due);
            eprintln!("        {} is upgraded in the next fault", due.name);
        }
        let (node, length, reboot) =
            (nodes[0], Duration::from_millis(rng.random_range(500..6000)), rng.random());
        let target =
            if let CutOperators | PowerCut = fault { format!("{role:?}") } else { node.name.clone() };
        eprintln!("{:4} s  {fault:?} {target} for {length:.1?}", now().saturating_sub(start) / SECOND);
        let hold = || wait(length);
        let (data, copy) = (node.dir.join("data"), node.dir.join("old-data"));
        match fault {
            Crash => restart(&[node], Signal::KILL, reboot, hold)?,
            Stop => restart(&[node], Signal::TERM, reboot, hold)?,
            PowerCut => restart(&nodes, Signal::KILL, true, || wait(length / 4))?,
            Pause => paused(node, hold)?,
            EmptyDisk => restart(&[node], Signal::KILL, reboot, || Ok(fs::remove_dir_all(&data)?))?,
            OldDisk => {
                paused(node, || output(Command::new("cp").arg("-a").args([&data, &copy])).map(drop))?;
                hold()?;
                restart(&[node], Signal::KILL, reboot, || {
                    Ok(fs::remove_dir_all(&data).and(fs::rename(&copy, &data))?)
                })?;
            }
            Isolate => cut(nodes[1..].iter().flat_map(|other| [(node, *other), (*other, node)]), hold)?,
            CutLink => cut([(node, nodes[1])].into_iter(), hold)?,
            CutOperators => cut(nodes.iter().flat_map(|from| others.iter().map(|to| (*from, to))), hold)?,
        }
    }
}

/// The next outdated node, once its turn has come. The turns are spread over the first half of the load.
fn due_for_upgrade(site: &Site, role: Role, start: Micros, end: Micros) -> Option<&Node> {
    let nodes = site.nodes(role);
    let place = nodes.iter().position(|node| site.is_outdated(node))?;
    (now() >= start + (end - start) / 2 * place as u64 / nodes.len() as u64).then(|| &nodes[place])
}

/// Waits for the cluster's format version to rise above `first`, which must happen before the load's `end`.
pub fn await_raise(site: &Site, role: Role, first: u64, start: Micros, end: Micros) -> Result<()> {
    while site.status(role)?["format"].as_u64().is_none_or(|format| format <= first) {
        ensure!(now() < end, "the {role:?} did not raise its format version during the load");
        std::thread::sleep(Duration::from_secs(1));
    }
    eprintln!("{:4} s  The {role:?} has raised its format version", (now() - start) / SECOND);
    Ok(())
}

/// Every node of both operators crashes and reboots at once.
pub fn blackout(site: &Site) -> Result<()> {
    restart(&Vec::from_iter(site.leaders.iter().chain(&site.helpers)), Signal::KILL, true, || Ok(()))?;
    site.recovered(Role::Leader)?;
    site.recovered(Role::Helper)
}

fn restart(
    nodes: &[&Node],
    signal: Signal,
    reboot: bool,
    meanwhile: impl FnOnce() -> Result<()>,
) -> Result<()> {
    if nodes.len() > 1 {
        nodes.iter().try_for_each(|node| node.signal(Signal::STOP))?;
    }
    for node in nodes {
        node.end(signal)?;
        if reboot && node.marks().exists() {
            fs::remove_dir_all(node.marks())?;
        }
    }
    meanwhile()?;
    nodes.iter().try_for_each(|node| node.start())
}

fn paused(node: &Node, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
    node.signal(Signal::STOP)?;
    // A thread that is in a system call stops only when it returns.
    while !node.is_stopped()? {
        std::thread::sleep(Duration::from_millis(5));
    }
    meanwhile()?;
    node.signal(Signal::CONT)
}

fn cut<'a>(
    links: impl Iterator<Item = (&'a Node, &'a Node)> + Clone,
    hold: impl FnOnce() -> Result<()>,
) -> Result<()> {
    links.clone().try_for_each(|(from, to)| from.cut(to))?;
    hold()?;
    links.into_iter().try_for_each(|(from, to)| from.mend(to))
}

fn wait(length: Duration) -> Result<()> {
    std::thread::sleep(length);
    Ok(())
}

//! A drill's verdict, for people.

use std::fmt::Write;

use indicatif::HumanCount;
use lab::{
    check::{NodeService, Verdict},
    history::Promise,
};

use crate::print;

/// With more faults than this, the text shows only the worst. JSON has them all.
const MAX_FAULTS_SHOWN: usize = 12;

pub fn describe(verdict: &Verdict) -> String {
    let counts = verdict.counts.iter().map(|(what, &amount)| [what.clone(), HumanCount(amount).to_string()]);
    let mut text = print::table(["checked", "count"], counts) + "\n";
    let mut faults: Vec<_> = verdict.faults.iter().collect();
    if faults.len() > MAX_FAULTS_SHOWN {
        let failed =
            |nodes: &[NodeService]| nodes.iter().map(|node| node.first_tries - node.accepted).sum::<u64>();
        faults.sort_by_key(|fault| std::cmp::Reverse(failed(&fault.nodes)));
        faults.truncate(MAX_FAULTS_SHOWN);
        _ = writeln!(text, "The {MAX_FAULTS_SHOWN} faults after which most first tries failed:");
    }
    let windows = faults.into_iter().map(|fault| (format!("10 s from {}", fault.what), &fault.nodes));
    let rows = windows.chain([("the whole run".into(), &verdict.nodes)]).flat_map(|(mut window, nodes)| {
        nodes.iter().map(move |node| {
            [
                std::mem::take(&mut window),
                node.node.clone(),
                HumanCount(node.first_tries).to_string(),
                format!("{:.3}%", 100.0 * node.accepted as f64 / node.first_tries.max(1) as f64),
                format!("{:.1}", node.p50_ms),
                format!("{:.1}", node.p99_ms),
            ]
        })
    });
    text += &(print::table(["in", "node", "first tries", "accepted", "p50 ms", "p99 ms"], rows) + "\n");
    for promise in [Promise::P1, Promise::P2, Promise::P3, Promise::P4, Promise::P5] {
        _ = match verdict.breaches.get(&promise) {
            Some(breaches) => {
                writeln!(
                    text,
                    "{promise:?} BROKEN, {} times:\n  {}",
                    breaches.count,
                    breaches.first.join("\n  ")
                )
            }
            None if promise == Promise::P4 && !verdict.counts.contains_key("bytes searched") => {
                writeln!(text, "P4 was not checked: that needs clusters of the drill's own")
            }
            None => writeln!(text, "{promise:?} holds"),
        };
    }
    text
}

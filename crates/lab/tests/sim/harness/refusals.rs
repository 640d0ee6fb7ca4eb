//! Checks the ledger's counts of refused uploads against the refusals that clients heard.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use aggregator::Node;
use state::{NodeId, TaskKey};
use tokio::time::sleep;

use super::{Sim, TaskInfo, secs, until};

/// One reply that turned reports away.
pub struct HeardRefusal {
    task: TaskKey,
    /// The process that sent it. If that has crashed since, it may have taken the count with it.
    node: Weak<Node>,
    reports: u64,
    is_final: bool,
    /// The node crashed before it replied. It may have written its refusal first.
    is_cut_off: bool,
}

impl Sim {
    /// Notes that node `from` has just refused `reports` for good, or else answered them with 503 or not at all.
    pub(super) fn hear_refusal(&self, task: &TaskInfo, from: NodeId, reports: usize, is_final: bool) {
        let node =
            self.leader.nodes().iter().find(|node| node.id == from).map_or(Weak::new(), Arc::downgrade);
        let heard =
            HeardRefusal { task: task.key, node, reports: reports as u64, is_final, is_cut_off: false };
        self.history.record.lock().refusals.push(heard);
    }

    /// Notes that a node crashed while it held an upload of `reports`.
    pub(super) fn hear_nothing(&self, task: &TaskInfo, reports: usize) {
        let (node, reports) = (Weak::new(), reports as u64);
        let heard = HeardRefusal { task: task.key, node, reports, is_final: false, is_cut_off: true };
        self.history.record.lock().refusals.push(heard);
    }

    /// The Leader's refusals of a task by their reason, over all buckets.
    pub async fn refused(&self, task: &TaskInfo) -> BTreeMap<String, u64> {
        let mut totals = BTreeMap::new();
        for (reason, count) in self.ledger(&self.leader, task).await.into_iter().flat_map(|row| row.refused) {
            *totals.entry(reason).or_default() += count;
        }
        totals
    }

    /// No upload is counted twice, and within ten seconds each refusal is counted whose node has not crashed.
    pub(super) async fn check_refusals(&self, task: &TaskInfo) {
        let heard = |which: &dyn Fn(&HeardRefusal) -> bool| -> u64 {
            let record = self.history.record.lock();
            record.refusals.iter().filter(|it| it.task == task.key && which(it)).map(|it| it.reports).sum()
        };
        let running = Vec::from_iter(self.leader.nodes().iter().map(Arc::downgrade));
        let survives = |it: &HeardRefusal| it.is_final && running.iter().any(|node| node.ptr_eq(&it.node));
        let least = heard(&survives);
        if least > 0 {
            // A stalled disk is a fault that outlasts the weather, and the ten seconds are for a sound cluster.
            let is_stalled = |lane| self.leader.group(lane, |it| it.is_stalled());
            until("no disk is stalled", async || !self.leader.lanes().into_iter().any(is_stalled)).await;
            sleep(secs(10)).await;
        }
        let mut refused = self.refused(task).await;
        let (deferred, most) = (refused.remove("unavailable").unwrap_or(0), heard(&|it| !it.is_final));
        assert!(deferred <= most, "the ledger has {deferred} uploads with 503, and clients heard {most}");
        let (counted, most) = (refused.values().sum::<u64>(), heard(&|it| it.is_final || it.is_cut_off));
        assert!(counted + deferred <= heard(&|_| true), "an upload is counted as both refused and deferred");
        assert!(
            (least..=most).contains(&counted),
            "clients heard {least} to {most} refusals, not {refused:?}"
        );
    }
}

//! What `/readyz` says. A load balancer sends clients by it, and a container platform also takes it as leave to stop the next
//! node. So a node that can serve still fails it while it lacks its copies, and once it is about to be removed.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use aggregator::{Node, Readiness};
use futures::future::join_all;
use multiraft::Host;
use parking_lot::Mutex;
use state::control::Stage;
use tokio::time::sleep;

/// The pause between two looks at the replicas of a node that has just started.
const CATCH_UP_POLL: Duration = Duration::from_millis(100);
/// How often that node asks whether the groups that it lacks are up, and how long their replicas have to answer.
const SURVEY_GAP: Duration = Duration::from_secs(3);
/// It stops waiting for groups that have been down for this long, since the other groups' clients need some node.
const DOWN_AFTER: Duration = Duration::from_secs(10);

/// One node's answer to `/readyz`.
pub(crate) struct Probe {
    node: Arc<Node>,
    host: Host,
    is_catching_up: AtomicBool,
    last_passed: Mutex<Option<Instant>>,
}

impl Probe {
    pub(crate) fn start(node: Arc<Node>, host: Host) -> Arc<Self> {
        let probe = Arc::new(Self { node, host, is_catching_up: true.into(), last_passed: None.into() });
        probe.node.spawn(probe.clone().await_copies());
        probe
    }

    pub(crate) async fn answer(&self) -> Readiness {
        let answer = match readiness(&self.node, &self.host).await {
            _ if self.is_drained() || self.is_catching_up.load(Relaxed) => Readiness::Unready,
            readiness => readiness,
        };
        if answer != Readiness::Unready {
            *self.last_passed.lock() = Some(Instant::now());
        }
        answer
    }

    /// Whether a balancer has been told to use this node, and may not have noticed anything else yet.
    pub(crate) fn may_be_in_balancer(&self) -> bool {
        let notice = Duration::from_secs(self.node.settings.stop_notice_secs.into());
        self.last_passed.lock().is_some_and(|at| at.elapsed() < notice)
    }

    /// Whether other nodes have been given all of this one's places, for good.
    fn is_drained(&self) -> bool {
        self.node.cache().is_some_and(|cache| {
            let placement = &cache.metadata.placement;
            placement.draining.contains(&self.node.id) && !placement.is_placed(self.node.id)
        })
    }

    /// Returns once every replica that belongs here has been in service. One that falls behind later does not count, or one
    /// fault could take every node out of the balancer.
    async fn await_copies(self: Arc<Self>) {
        let mut seen_up = Instant::now();
        loop {
            match self.lacking() {
                None => seen_up = Instant::now(),
                Some(groups) if groups.is_empty() => return self.is_catching_up.store(false, Relaxed),
                Some(groups) if seen_up.elapsed() > SURVEY_GAP => {
                    let asked =
                        Vec::from_iter(groups.into_iter().map(|group| self.counts_on_this_node(group)));
                    if join_all(asked).await.contains(&true) {
                        seen_up = Instant::now();
                    } else {
                        sleep(SURVEY_GAP).await;
                    }
                    self.is_catching_up.store(seen_up.elapsed() < DOWN_AFTER, Relaxed);
                }
                Some(_) => {}
            }
            sleep(CATCH_UP_POLL).await;
        }
    }

    /// The groups that belong here and have no replica in service here, once the node knows its cluster.
    fn lacking(&self) -> Option<Vec<(multiraft::GroupId, Stage)>> {
        let cache = self.node.cache().filter(|_| self.node.is_ready())?;
        let (placement, replicas) = (&cache.metadata.placement, self.host.replicas());
        let serving = placement.groups.iter().filter(|(_, group)| group.serves());
        let own = serving.filter(|&(&id, _)| placement.nodes(id).contains(&self.node.id));
        let own = own.map(|(id, group)| (multiraft::GroupId(id.0), group.stage));
        Some(own.filter(|(id, _)| !replicas.iter().any(|it| it.group == *id && !it.recovering)).collect())
    }

    /// Whether a group is up, and is a copy short without this node. One that is only moving here still has its old copies.
    async fn counts_on_this_node(&self, (group, stage): (multiraft::GroupId, Stage)) -> bool {
        let survey = self.host.survey(group, SURVEY_GAP).await;
        survey.is_up()
            && (stage == Stage::Settled || survey.voters().contains(&multiraft::NodeId(self.node.id.0)))
    }
}

/// Whether this node can take uploads or jobs, and goes on doing so. Many clients never retry, so a node that is about
/// to close its port is not ready.
pub(crate) async fn readiness(node: &Node, host: &Host) -> Readiness {
    if node.leaving.is_cancelled() || host.is_cut_off() {
        return Readiness::Unready;
    }
    match node.readiness().await {
        Readiness::Ready if !host.healthy() => Readiness::Unready,
        readiness => readiness,
    }
}

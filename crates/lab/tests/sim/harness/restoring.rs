//! What `splitsum backup` and `splitsum restore` do, and the loss of a cluster between the two.

use std::sync::Arc;

use bytes::Bytes;
use crypto::hpke::PrivateKey;
use dap::{Role, Time};
use state::{
    Format, NodeId, TaskKey,
    control::{Control, Finished, NoteBackup, ReadSnapshot, Restore},
};

use super::{Cluster, Report, Sim, TaskInfo, until};

pub struct Backup {
    snapshot: Bytes,
    results: Vec<(TaskKey, Finished)>,
}

impl Cluster {
    pub async fn back_up(&self, allow_early: &[TaskKey]) -> Backup {
        self.order(&NoteBackup::Begun { allow_early: allow_early.into() }).await.unwrap();
        let node = self.any_node().unwrap();
        let (coverage, snapshot) =
            node.read(state::GroupId::CONTROL, &ReadSnapshot { now: self.time() }).await.unwrap().unwrap();
        let results = aggregator::backups::read_results(&node, None).await.unwrap();
        self.order(&NoteBackup::Written(coverage)).await.unwrap();
        Backup { snapshot, results }
    }

    /// Returns the time of the loss.
    pub fn destroy(&self) -> Time {
        self.ids().into_iter().for_each(|id| self.crash(id));
        self.time()
    }
}

impl Sim {
    /// Restores a cluster that has been destroyed, on machines of the same names.
    pub async fn restore(&self, cluster: &Arc<Cluster>, backup: &Backup, lost_at: Option<Time>) {
        if cluster.role == Role::Helper {
            self.history.forget_answers();
        }
        cluster.machines.lock().groups.clear();
        // A real node runs only once all of this is done.
        *self.wire.link_fails.lock() = Some("refused");
        // The new machines run this release, whichever made the backup.
        cluster.ids().into_iter().for_each(|id| cluster.host(id, |host| host.holds_format = None));
        cluster.start(NodeId(1));
        cluster.found_control(Control::metadata_in(&backup.snapshot).unwrap().identity, Format::LATEST).await;
        let pieces = backup.snapshot.chunks(500).map(|piece| Restore::Piece(Bytes::copy_from_slice(piece)));
        for step in pieces.chain([Restore::Adopt { lost_at }, Restore::Results(backup.results.clone())]) {
            cluster.order(&step).await.unwrap();
        }
        cluster.restart(NodeId(1));
        *self.wire.link_fails.lock() = None;
        cluster.invite().await;
        for id in cluster.ids().into_iter().skip(1) {
            cluster.start(id);
            cluster.join(id).await;
        }
        until("the restored cluster is ready", async || cluster.is_ready()).await;
    }

    /// The only task, under the key that the Leader has given it since a loss.
    pub fn with_leaders_key(&self, task: &TaskInfo) -> Arc<TaskInfo> {
        let key = self.leader.metadata().tasks.key_of(&task.dap.id).unwrap();
        let collector = PrivateKey::new(dap::KeyKind::X25519, &task.collector.to_secret()).unwrap();
        let task =
            Arc::new(TaskInfo::with(key, task.settings.clone(), collector, &self.leader, &self.helper));
        self.history.record.lock().tasks = vec![task.clone()];
        task
    }

    /// Tells the history that these reports must be in no result.
    pub fn expect_dropped(&self, reports: &[Arc<Report>]) {
        self.history.record.lock().fates.retain(|key, _| reports.iter().all(|report| report.id != key.1));
    }
}

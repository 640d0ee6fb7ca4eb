//! The Leader's operator, when a job waits for `task settle`.

use aggregator::leader::Replica;
use state::lane::{ReadWork, WaiveProof};
use tokio::time::sleep;

use super::{Sim, TaskInfo, secs, until};

impl Sim {
    /// Whether an alarm tells the operator of `task settle`.
    pub fn advises_settling(&self) -> bool {
        self.leader
            .nodes()
            .iter()
            .flat_map(|node| node.alarms())
            .any(|alarm| alarm.detail.contains("task settle"))
    }

    /// Waits for that advice, and follows it for each of the task's open jobs.
    pub async fn settle_as_advised(&self, task: &TaskInfo) {
        until("an alarm names the way out", async || self.advises_settling()).await;
        // Other lanes may still be making their jobs.
        sleep(secs(5)).await;
        let node = self.leader.any_node().unwrap();
        let revision = self.leader.metadata().tasks[&task.key].closed.revision();
        for lane in self.leader.lanes() {
            let query = ReadWork { now: self.leader.time(), runs_per_task: 0, asked: Default::default() };
            let mut work = node.leader().unwrap().lanes().work(Replica::Current, lane, query).await.unwrap();
            for job in work.remove(&task.key).unwrap_or_default().jobs {
                let order = WaiveProof { id: job.id, task: task.key, revision };
                assert_eq!(node.propose(lane, &order).await.unwrap(), Some(true));
            }
        }
    }
}

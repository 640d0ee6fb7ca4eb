//! Reads the reports of runs back from the lane's log.

use dap::{Report, Task};
use state::{
    GroupId,
    lane::{QueueKey, Run, Stored, sections_of},
};

use crate::{Node, Trouble};

/// Sections in the order that gives their reports their positions.
#[derive(Clone)]
pub(super) struct Reports(pub Vec<Stored>);

impl Reports {
    pub async fn load(node: &Node, lane: GroupId, queue: QueueKey, runs: &[Run]) -> Result<Self, Trouble> {
        let mut sections = Vec::new();
        for run in runs {
            for index in run.first..=run.last {
                if let Some(entry) = node.world.groups.entry(lane, index).await.map_err(Trouble::local)? {
                    sections.extend(
                        sections_of(queue, run, index, &entry.command, &entry.body)
                            .map_err(Trouble::local)?,
                    );
                }
            }
        }
        let found: u32 = sections.iter().map(|section| section.count).sum();
        if found != runs.iter().map(|run| run.count).sum::<u32>() {
            return Err(Trouble::local(format!(
                "the log of {lane} does not hold the reports that its state lists"
            )));
        }
        Ok(Self(sections))
    }

    /// The report at each position.
    pub fn decode(&self, task: &Task) -> Vec<Report<'_>> {
        let mut reports = Vec::with_capacity(self.0.iter().map(|section| section.count as usize).sum());
        for section in &self.0 {
            reports
                .extend(Report::decode_all(task, &section.reports).expect("only decoded reports are stored"));
        }
        reports
    }
}

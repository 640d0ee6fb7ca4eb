//! Reads the reports of runs back from the lane's log.

use std::{collections::BTreeMap, sync::Arc};

use dap::{Report, Task};
use parking_lot::Mutex;
use state::{
    GroupId,
    lane::{Contents, QueueKey, Run, Stored},
};

use crate::{Node, Trouble};

/// About 4 MB of them. That covers the entries which a lane has taken while its smallest jobs linger.
const KNOWN_SECTIONS: usize = 64_000;
/// What remembering an entry costs besides its sections, in sections.
const ENTRY_COST: usize = 4;

/// One lane's log. Many queues share its entries, so it remembers what the latest of them hold.
pub(super) struct Reader {
    lane: GroupId,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    entries: BTreeMap<u64, Arc<Contents>>,
    sections: usize,
}

impl Known {
    fn insert(&mut self, index: u64, contents: Arc<Contents>) {
        let cost = |contents: &Contents| ENTRY_COST + contents.section_count();
        self.sections += cost(&contents);
        self.sections -= self.entries.insert(index, contents).map_or(0, |old| cost(&old));
        while self.sections > KNOWN_SECTIONS
            && let Some((_, oldest)) = self.entries.pop_first()
        {
            self.sections -= cost(&oldest);
        }
    }
}

impl Reader {
    pub fn new(lane: GroupId) -> Self {
        Self { lane, known: Mutex::default() }
    }

    pub async fn load(&self, node: &Node, queue: QueueKey, runs: &[Run]) -> Result<Reports, Trouble> {
        let mut sections = Vec::new();
        for run in runs {
            for index in run.first..=run.last {
                sections.extend(self.sections(node, queue, run, index).await.map_err(Trouble::local)?);
            }
        }
        let found: u32 = sections.iter().map(|section| section.count).sum();
        if found != runs.iter().map(|run| run.count).sum::<u32>() {
            let lane = self.lane;
            return Err(Trouble::local(format!(
                "the log of {lane} does not hold the reports that its state lists"
            )));
        }
        Ok(Reports(sections))
    }

    async fn sections(
        &self,
        node: &Node,
        queue: QueueKey,
        run: &Run,
        index: u64,
    ) -> std::io::Result<Vec<Stored>> {
        let known = self.known.lock().entries.get(&index).cloned();
        if known.as_ref().is_some_and(|contents| !contents.holds(queue, run)) {
            return Ok(Vec::new());
        }
        let Some(entry) = node.world.groups.entry(self.lane, index).await? else { return Ok(Vec::new()) };
        let contents = match known {
            Some(contents) => contents,
            None => {
                let contents = Arc::new(Contents::of(index, &entry.command)?);
                self.known.lock().insert(index, contents.clone());
                contents
            }
        };
        contents.read(queue, run, &entry.body)
    }
}

/// Sections in the order that gives their reports their positions.
pub(super) struct Reports(pub Vec<Stored>);

impl Reports {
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

//! When a node has read clocks that disagree, without the one that would settle it.

use std::collections::BTreeMap;

use dap::Time;
use state::NodeId;
use tokio::time::Instant;

#[derive(Clone)]
pub struct Dispute {
    asker: NodeId,
    /// How far ahead the later clock was.
    pub lead_secs: u64,
    /// When that node had its next reading.
    pub ended_at: Option<Time>,
}

#[derive(Default)]
pub struct Disputes {
    /// When each node last asked the voters for the time, and the error of each clock that it has heard from or given up on.
    rounds: BTreeMap<NodeId, (Instant, Vec<Option<i64>>)>,
    pub all: Vec<Dispute>,
}

impl Disputes {
    pub fn note(
        &mut self,
        asker: NodeId,
        voters: usize,
        asked_at: Instant,
        error_secs: Option<i64>,
        now: Time,
    ) {
        let round = self.rounds.entry(asker).or_insert((asked_at, Vec::new()));
        if round.0 != asked_at {
            *round = (asked_at, Vec::new());
        }
        round.1.push(error_secs);
        let mut heard = Vec::from_iter(round.1.iter().flatten().copied());
        if round.1.len() < voters || heard.len() <= voters / 2 {
            return;
        }
        for earlier in self.all.iter_mut().filter(|dispute| dispute.asker == asker) {
            earlier.ended_at.get_or_insert(now);
        }
        heard.sort_unstable();
        // The median, if the silent clocks are all behind, and if they are all ahead.
        let (earliest, latest) = (heard[heard.len() - 1 - voters / 2], heard[voters / 2]);
        if earliest < latest
            && let Ok(lead_secs) = latest.try_into()
        {
            self.all.push(Dispute { asker, lead_secs, ended_at: None });
        }
    }
}

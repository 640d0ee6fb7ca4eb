//! When a node has read clocks that disagree, without the one that would settle it.

use std::collections::BTreeMap;

use state::NodeId;
use tokio::time::Instant;

#[derive(Default)]
pub struct Disputes {
    /// When each node last asked the voters for the time, and the error of each clock that it has heard from or given up on.
    rounds: BTreeMap<NodeId, (Instant, Vec<Option<i64>>)>,
    /// How far ahead the later clock of any such round has been.
    pub lead_secs: u64,
}

impl Disputes {
    pub fn note(&mut self, asker: NodeId, asked_at: Instant, error_secs: Option<i64>) {
        let round = self.rounds.entry(asker).or_insert((asked_at, Vec::new()));
        if round.0 != asked_at {
            *round = (asked_at, Vec::new());
        }
        round.1.push(error_secs);
        if round.1.contains(&None)
            && let [first, second] = Vec::from_iter(round.1.iter().flatten())[..]
            && first != second
        {
            self.lead_secs = self.lead_secs.max(u64::try_from(*first.max(second)).unwrap_or(0));
        }
    }
}

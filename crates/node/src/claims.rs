//! Claims report IDs. The claims of every job and task on a node travel together, one entry a shard.

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use state::shard::{Claim, Claimed, Claims};

use crate::{
    Node, Trouble,
    gather::{Batch, Gather},
};

pub(crate) type Claimer = Gather<Pending>;

#[derive(Default)]
pub(crate) struct Pending(Vec<Claim>);

impl Batch for Pending {
    type Outcome = Result<Vec<Claimed>, Trouble>;
    // No client waits for a claim, and an entry costs as much as a few hundred of them.
    const PERIOD: Duration = Duration::from_millis(150);

    fn is_full(&self) -> bool {
        self.0.len() >= 100_000
    }

    async fn send(self, node: &Arc<Node>) -> Self::Outcome {
        let catalog = node.catalog_with(|catalog| catalog.is_ready).await?;
        let shards = catalog.shards()?;
        let mut by_shard = vec![Vec::new(); shards.len()];
        for (at, claim) in self.0.iter().enumerate() {
            by_shard[catalog.shard_number(claim.key)].push(at);
        }
        let used = shards.iter().zip(&by_shard).filter(|(_, places)| !places.is_empty());
        let sends = used.clone().map(|(&shard, places)| {
            let claims: Claims = places.iter().map(|&at| self.0[at]).collect();
            async move { node.insist(shard, &claims).await }
        });
        let mut outcomes = vec![Claimed::Lost; self.0.len()];
        for ((_, places), replies) in used.clone().zip(try_join_all(sends.collect::<Vec<_>>()).await?) {
            places.iter().zip(replies).for_each(|(&at, claimed)| outcomes[at] = claimed);
        }
        Ok(outcomes)
    }
}

impl Node {
    /// The outcome of each claim. Asking again with the same owners gives the same winners.
    pub(crate) async fn claim(self: &Arc<Self>, claims: Vec<Claim>) -> Result<Vec<Claimed>, Trouble> {
        if claims.is_empty() {
            return Ok(Vec::new());
        }
        let (range, receipt) = self.claimer.add(self, |Pending(all)| {
            let start = all.len();
            all.extend(claims);
            start..all.len()
        });
        receipt.wait().await.as_ref().map(|outcomes| outcomes[range].to_vec()).map_err(Clone::clone)
    }
}

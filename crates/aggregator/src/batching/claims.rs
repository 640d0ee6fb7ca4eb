//! Claims report IDs. The claims of every job and task on a node travel together, one entry a shard.

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use state::{
    GroupId, Request,
    shard::{Claim, Claimed, Claims},
};

use crate::{
    Node, TransientError,
    cache::KnownTask,
    errands::Errands,
    gather::{Batch, Gather},
    shifts::weight,
};

pub(crate) type Claimer = Gather<Pending>;

#[derive(Default)]
pub(crate) struct Pending {
    claims: Vec<Claim>,
    weight: u64,
    /// The reports hold a quarter of the memory that the Leader has for jobs, and so wait no longer.
    is_heavy: bool,
    riders: Errands,
}

impl Batch for Pending {
    type Outcome = Result<Vec<Claimed>, TransientError>;
    // No client waits for a claim, and an entry costs as much as a thousand of them.
    const PERIOD: Duration = Duration::from_millis(250);

    fn is_full(&self) -> bool {
        self.claims.len() >= 100_000 || self.is_heavy || self.riders.is_full()
    }

    async fn send(self, node: &Arc<Node>) -> Self::Outcome {
        let Self { claims, riders: mut errands, .. } = self;
        let mut tickets = Vec::new();
        let addressed = node.cache_with(|cache| cache.is_ready).await.and_then(|cache| {
            let shards = cache.shards()?;
            let mut by_shard = vec![Vec::new(); shards.len()];
            for (at, claim) in claims.iter().enumerate() {
                by_shard[cache.shard_number(claim.key)].push(at);
            }
            for (&shard, places) in shards.iter().zip(by_shard).filter(|(_, places)| !places.is_empty()) {
                let packed: Claims = places.iter().map(|&at| claims[at]).collect();
                tickets.push((errands.add(shard, packed.encode()), places));
            }
            Ok(())
        });
        // The riders go on even if the claims fail.
        let sender = node.clone();
        node.spawn(async move { errands.send(&sender).await });
        addressed?;
        let (tickets, places): (Vec<_>, Vec<_>) = tickets.into_iter().unzip();
        let replies = try_join_all(tickets.into_iter().map(|ticket| ticket.reply::<Claims>())).await?;
        let mut outcomes = vec![Claimed::Lost; claims.len()];
        for (places, replies) in places.into_iter().zip(replies) {
            places.into_iter().zip(replies).for_each(|(at, claimed)| outcomes[at] = claimed);
        }
        Ok(outcomes)
    }
}

impl Node {
    /// The outcome of each claim. Asking again with the same owners gives the same winners.
    pub(crate) async fn claim(
        self: &Arc<Self>,
        task: &KnownTask,
        claims: Vec<Claim>,
    ) -> Result<Vec<Claimed>, TransientError> {
        if claims.is_empty() {
            return Ok(Vec::new());
        }
        let (range, receipt) = self.claimer.add(self, |pending| {
            let start = pending.claims.len();
            let reports = claims.len() as u64;
            pending.weight += weight(reports, reports * task.verifier.report_len() as u64);
            pending.is_heavy = pending.weight >= self.jobs.size() / 4;
            pending.claims.extend(claims);
            start..pending.claims.len()
        });
        receipt.wait().await.as_ref().map(|outcomes| outcomes[range].to_vec()).map_err(Clone::clone)
    }

    /// Sends a shard a request that is safe to repeat, in the entry of the next claims.
    pub(crate) async fn ride_with_claims<R: Request>(
        self: &Arc<Self>,
        shard: GroupId,
        request: &R,
    ) -> Result<R::Reply, TransientError> {
        let request = request.encode();
        self.claimer.add(self, |pending| pending.riders.add(shard, request)).0.reply::<R>().await
    }
}

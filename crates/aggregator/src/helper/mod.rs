//! The Helper: the operator that verifies and adds up its shares when the Leader asks.
//!
//! It has no drivers. Every step is the answer to a request, and any node can answer any request:
//!
//! 1. `aggregation` verifies a job's reports, claims their IDs, and commits verdicts and sums together. `job_body`
//!    has first trimmed a job that is too long.
//! 2. `release` frees the IDs of reports that were too early, for a later job.
//! 3. `gate` tells the Leader what has become of a job, or cancels it. `abandoned` warns of one that is deleted.
//! 4. `aggregate_share` checks a batch, seals it, and encrypts its sum to the collector.
//! 5. `keys` tells the Leader which keys were an earlier Helper's.
//! 6. `status` tells it how the task stands here, and hears how it stands there. `ownership` finds which buckets are that Leader's.
//! 7. `partner` admits tasks under an agreement, and answers for many of them at once. `taskprov` admits those of other software.
//! 8. `bundle` takes the small jobs of many tasks.
//! 9. `rollbacks` finds with the Leader what either of them has lost.

mod abandoned;
mod aggregate_share;
mod aggregation;
mod bundle;
mod gate;
mod job_body;
mod keys;
mod launch_log;
mod ownership;
mod partner;
mod release;
mod rollbacks;
mod selected;
mod status;
mod taskprov;
mod visit;

use std::sync::Arc;

use bytes::Bytes;
use dap::{Problem, Time};
use state::control::{BatchError, LeaderId, PartnerKey, TokenHash};
use tokio::sync::Mutex;

use self::aggregate_share::release_share;
use crate::{
    Shares,
    batching::rounds::Rounds,
    core::{
        Core,
        metadata::{KnownTask, MetadataCache},
    },
    error::{RequestError, TransientError},
    readiness::{Readiness, ShardProbes},
    restores,
    wire::{
        generations::Generations,
        test_job::Description,
        vouching::{Digest, Inquiry, KnowsMark, UNSOUND_INQUIRY, seal},
    },
};

pub use self::{
    aggregate_share::AggregateShare,
    aggregation::{AggregationJobs, JobResponse},
    job_body::{JobBody, JobReader},
    partner::Partners,
};

/// How many of the batches that one partner has asked for together a node works on at once.
const BATCHES_PER_PARTNER: usize = 2048;

/// The state that only a Helper node has.
pub struct Helper {
    /// Verifies and adds up the reports that the Leader sends.
    pub aggregation_jobs: AggregationJobs,
    /// Answers the Leaders that have an agreement.
    pub partners: Partners,
    core: Arc<Core>,
    probes: Mutex<ShardProbes>,
    releasing: Shares<PartnerKey>,
}

impl Helper {
    pub(crate) fn new(core: &Arc<Core>) -> Self {
        Self {
            aggregation_jobs: AggregationJobs::new(core),
            partners: Partners::new(core),
            core: core.clone(),
            probes: Mutex::default(),
            releasing: Shares::new(BATCHES_PER_PARTNER),
        }
    }

    /// Answers the Leader's request for this operator's share of a batch, and seals the batch. The request may
    /// [name the collector's key](crate::wire::collector_key).
    pub async fn aggregate_share(
        &self,
        task: &Arc<KnownTask>,
        body: &[u8],
        named_key: Option<&str>,
    ) -> Result<AggregateShare, RequestError> {
        release_share(&self.core, task, body, named_key).await
    }

    /// Fails unless a request about a job, from this `leader` and with this `token`, names the generations that `task` has here.
    pub async fn check_generations(
        &self,
        task: &KnownTask,
        headers: &http::HeaderMap,
        leader: Option<LeaderId>,
        token: Option<TokenHash>,
    ) -> Result<(), TransientError> {
        self.check_named_generations(task, Generations::named_in(headers), leader, token).await
    }

    async fn check_named_generations(
        &self,
        task: &KnownTask,
        named: Option<Generations>,
        leader: Option<LeaderId>,
        token: Option<TokenHash>,
    ) -> Result<(), TransientError> {
        let cache = self.core.cache_with(|cache| cache.is_ready).await?;
        let awaits_move = restores::awaited_successor(&self.core, &task.handshake).is_some();
        let sender = task.handshake.successor.and_then(|_| {
            let owners = cache.metadata.owners(task.key);
            owners.id(owners.sender(leader, token)?)
        });
        let fits = |named: Generations| {
            named.fit(&task.handshake, sender, task.leader_id.0, cache.metadata.restored_at())
                && !(awaits_move && named.are_news(&task.handshake))
                && !named.leader.is_some_and(|it| cache.metadata.awaits_outgoing_restore(task.key, it))
        };
        if !cache.metadata.is_restore_undated()
            && visit::record_of(&cache, task.key).map(|it| (it.handshake.restores, it.closed.resets()))?
                == (task.handshake.restores, task.closed.resets())
            && named.is_none_or(fits)
        {
            return Ok(());
        }
        self.core.refresh().await?;
        Err(TransientError::Busy(
            "one of the two clusters has been restored, and the other has not heard of that",
        ))
    }

    /// The task as it is for the `leader` that has sent a job with this `token`: without the buckets that another Leader has.
    pub async fn task_for(
        &self,
        task: &Arc<KnownTask>,
        leader: Option<LeaderId>,
        token: Option<TokenHash>,
    ) -> Result<Arc<KnownTask>, TransientError> {
        let cache = self.core.cache().ok_or(TransientError::Starting)?;
        if leader.is_none() && !cache.metadata.has_moved(task.key) {
            return Ok(task.clone());
        }
        let spans_in = |cache: &MetadataCache| {
            let owners = cache.metadata.owners(task.key);
            Some(owners.spans(owners.sender(leader, token)?))
        };
        // A Leader's buckets are taken from it minutes ahead, but it may have only just claimed more.
        let owned = match spans_in(&cache) {
            Some(spans) if spans.last().is_some_and(|it| it.end == Time(u64::MAX)) => spans,
            _ => spans_in(&*self.core.refresh().await?)
                .ok_or(TransientError::Busy("the task has yet to be handed over to this Leader"))?,
        };
        Ok(KnownTask { owned: Some(owned), ..KnownTask::clone(task) }.into())
    }

    /// The body of the reply to the [`Inquiry`] in `body`, which has this `digest`.
    pub async fn answer_inquiry(
        &self,
        task: &Arc<KnownTask>,
        token: Option<TokenHash>,
        body: &[u8],
        digest: Digest,
    ) -> Result<Vec<u8>, RequestError> {
        let cache = self.core.cache_with(|cache| cache.is_ready).await?;
        let settings = &task.settings;
        let name = (digest, dap::job::decode_request(task.dap(), body)?[0].share.metadata.id);
        let inquiry = Inquiry::decode(body).filter(|_| Inquiry::is_genuine(settings, body));
        Ok(match inquiry.ok_or_else(|| Problem::plain(400, UNSOUND_INQUIRY))? {
            Inquiry::Job(job, ask) => {
                seal(settings, name, &self.aggregation_jobs.answer_inquiry(&cache, task, job, ask).await?)
            }
            Inquiry::Task => match Inquiry::rider(settings, body) {
                Some(ask) => seal(settings, name, &status::answer(&self.core, task.key, token, ask).await?),
                // A Leader of 0.5.0 sends none.
                None => {
                    let cache = self.core.refresh().await?;
                    visit::record_of(&cache, task.key)?;
                    let term = crate::wire::test_job::term_of(&cache.metadata, task.key, token);
                    seal(settings, name, &Description::of(&cache.metadata, task.key, term))
                }
            },
            Inquiry::Share(request) => {
                let named_key: Option<String> = Inquiry::rider(settings, body);
                match self.aggregate_share(task, &request, named_key.as_deref()).await {
                    Err(RequestError::Batch(BatchError::Forgotten | BatchError::Deleted)) => {
                        seal(settings, name, &Bytes::new())
                    }
                    share => match Inquiry::outer_rider(settings, body) {
                        Some(KnowsMark) => seal(settings, name, &share?.body.encode()),
                        None => seal(settings, name, &share?.body.message),
                    },
                }
            }
            Inquiry::Released(requests) => {
                seal(settings, name, &rollbacks::recall(&self.core, task, token, &requests).await?)
            }
            Inquiry::Compare(request) => {
                seal(settings, name, &rollbacks::compare(&self.core, task, &request).await?)
            }
            Inquiry::Sift(request) => seal(settings, name, &self.aggregation_jobs.sift(task, request).await?),
            Inquiry::Keys(seen) => {
                let all_own = Inquiry::rider(settings, body).unwrap_or_default();
                let fresh = self.core.refresh().await?;
                seal(settings, name, &keys::answer(&self.core, &fresh, &seen, all_own).await?)
            }
        })
    }

    /// The body of the reply to an [`Inquiry::Keys`] that has come with only the [token for that](crate::wire::lost_keys::token_to_ask).
    pub async fn name_lost_keys(
        &self,
        task: &KnownTask,
        body: &[u8],
        digest: Digest,
    ) -> Result<Vec<u8>, RequestError> {
        let Some(Inquiry::Keys(seen)) =
            Inquiry::decode(body).filter(|_| Inquiry::is_genuine(&task.settings, body))
        else {
            return Err(Problem::plain(400, UNSOUND_INQUIRY).into());
        };
        let name = (digest, dap::job::decode_request(task.dap(), body)?[0].share.metadata.id);
        Ok(seal(&task.settings, name, &keys::lost(&*self.core.refresh().await?, &seen)?))
    }

    pub(crate) fn rounds(&self) -> &Rounds {
        self.aggregation_jobs.claims.rounds()
    }

    /// Whether the shards would take a job's entries now.
    pub(crate) async fn readiness(&self, cache: &MetadataCache) -> Readiness {
        self.probes.lock().await.readiness(&self.core, cache).await
    }
}

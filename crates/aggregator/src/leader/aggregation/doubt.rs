//! Finds whether a batch can go on filling after a rollback has [put it in doubt](Places::IN_DOUBT).
//!
//! If the Helper has other reports of it, or has released it, each later report would be rejected or be lost with it. So it is given up
//! unless the Helper has the very same. Other software cannot be asked, and gets no more of a batch that control may have seen filled.

use std::time::Duration;

use dap::{
    ProblemType::{BatchInvalid, BatchOverlap},
    collect::ShareRequest,
    selected::Selector,
};
use futures::future::try_join_all;
use state::{
    GroupId, TaskKey,
    control::{AbandonBatch, Occupancy, Places, ReadPlaces, ReturnPlaces},
    lane::{ReadTally, Tally},
};

use crate::{
    core::metadata::KnownTask,
    error::TransientError,
    leader::peer::client::{HelperClient, PeerError},
    share::{NamedRequest, read_sums},
    wire::vouching::{Comparison, Inquiry},
};

/// How long each of the Helper's addresses has to answer.
const TIMEOUT: Duration = Duration::from_secs(20);

/// Frees the places of the batch that is in doubt, or gives it up, once its jobs have ended. Returns whether it has done either.
pub(super) async fn resolve(
    helper: &HelperClient,
    task: TaskKey,
    places: &Occupancy,
) -> Result<bool, TransientError> {
    let core = &helper.core;
    let awaits_only_this = |places: &Occupancy| {
        let is_alone = places.held.values().filter(|it| it.batch == places.batch).count() == 1;
        places.held.get(&Places::IN_DOUBT).copied().filter(|it| it.batch == places.batch && is_alone)
    };
    let Some(doubted @ Places { batch, .. }) = awaits_only_this(places) else { return Ok(false) };
    let cache = core.refresh().await?;
    let (known, lanes) = (core.task(task).await?, cache.groups_with_sums()?);
    let is_sound = match known.partner.is_splitsum() {
        true => is_same_at_helper(helper, &known, &lanes, doubted).await?,
        false => !cache.metadata.has_gone_back(),
    };
    // Another lane may have freed the places meanwhile, and its jobs would show as a difference.
    if awaits_only_this(&core.read(GroupId::CONTROL, &ReadPlaces(task)).await?) != Some(doubted) {
        return Ok(true);
    }
    if !is_sound {
        core.propose_idempotent(GroupId::CONTROL, &AbandonBatch(task, batch)).await?;
    }
    // Control may have forgotten some of the lanes' reports.
    let query = ReadTally { task, batch, jobs: Vec::new() };
    let counted = try_join_all(lanes.iter().map(|&lane| core.read(lane, &query))).await?;
    let own = Tally { closed: vec![Places::IN_DOUBT], aggregated: 0, oldest: None };
    let tallies = lanes.into_iter().zip(counted).chain([(GroupId::CONTROL, own)]).collect();
    core.propose_idempotent(GroupId::CONTROL, &ReturnPlaces { task, batch, tallies }).await.map(|()| true)
}

async fn is_same_at_helper(
    helper: &HelperClient,
    task: &KnownTask,
    lanes: &[GroupId],
    Places { batch, id, .. }: Places,
) -> Result<bool, TransientError> {
    let batch = batch.interval();
    let Ok(sums) = read_sums(&helper.core, lanes, task.key, batch).await? else { return Ok(false) };
    let request = ShareRequest {
        query: batch,
        batch,
        count: sums.aggregation.count,
        checksum: sums.aggregation.checksum,
    };
    // No collector has it yet, and the Helper compares no key.
    let named = NamedRequest { request, selector: Some(Selector { id, key: vec![0] }) };
    match helper.inquire_anywhere(task, &Inquiry::Compare(named.encode(task.dap()).into()), TIMEOUT).await {
        Ok(Comparison { is_same, .. }) => Ok(is_same),
        // Its batch has expired or is lost. Waiting would hold up every later report.
        Err(PeerError::Expired(_)) => Ok(false),
        Err(PeerError::Refused(it)) if it.status == 410 || it.is(BatchInvalid) || it.is(BatchOverlap) => {
            Ok(false)
        }
        // Any other refusal, as of the token or by a proxy, says nothing of the batch.
        Err(PeerError::Unavailable { .. } | PeerError::Refused(_)) => Err(TransientError::Busy(
            "the Helper has yet to compare a batch that a rollback has put in doubt",
        )),
    }
}

//! For how long each member has been silent, as control's voters remember it together.
//!
//! Only control's leader polls. If each new one began every timer afresh, a leader that keeps crashing would hold up
//! every replacement. So the leader leaves its record with the other voters, and a new one takes the newest of theirs.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use state::{GroupId, NodeId, control::ClusterMetadata, format};
use tokio::time::Instant;

use crate::core::Core;

/// The first byte of a call that exchanges records.
pub(crate) const CALL_TAG: u8 = b'q';
/// How long another voter has to answer.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// A record that is older says nothing, since its members may have come back and gone again.
const KEPT_FOR: Duration = Duration::from_secs(60);

/// A record as it travels: how old it is, and for how long each member had been silent then.
type Sent = Option<(Duration, BTreeMap<NodeId, Duration>)>;

/// Makes this node's record say that these members have been silent since then.
pub(super) fn record(core: &Core, since: &BTreeMap<NodeId, Instant>) {
    *core.silences.lock() =
        Some((Instant::now(), since.iter().map(|(&id, at)| (id, at.elapsed())).collect()));
}

/// Since when each member has been silent, by this node's record.
pub(super) fn recall(core: &Core) -> BTreeMap<NodeId, Instant> {
    let (age, spans) = own(core).unwrap_or_default();
    spans.into_iter().filter_map(|(id, span)| Some((id, Instant::now().checked_sub(age + span)?))).collect()
}

/// Exchanges records with control's other voters. Each side keeps the newer.
pub(super) async fn exchange(core: &Core, metadata: &ClusterMetadata) {
    let call = Bytes::from(format::append(&own(core), vec![CALL_TAG]));
    let others = metadata.placement.nodes(GroupId::CONTROL).into_iter().filter(|&id| id != core.id);
    let answers =
        join_all(others.map(|voter| core.env.groups.call(voter, call.clone(), ANSWER_WITHIN))).await;
    answers.into_iter().flatten().for_each(|theirs| _ = keep_newer(core, &theirs));
}

/// Answers another voter's call with this node's record.
pub(crate) fn answer(core: &Core, call: &[u8]) -> Option<Bytes> {
    keep_newer(core, call)?;
    Some(format::append(&own(core), Vec::new()).into())
}

fn own(core: &Core) -> Sent {
    let record = core.silences.lock().clone();
    record.map(|(at, spans)| (at.elapsed(), spans)).filter(|(age, _)| *age < KEPT_FOR)
}

/// `None` if the record cannot be read.
fn keep_newer(core: &Core, encoded: &[u8]) -> Option<()> {
    if let Some((age, spans)) = format::decode::<Sent>(encoded).ok()? {
        let at = Instant::now().checked_sub(age)?;
        let mut own = core.silences.lock();
        if own.as_ref().is_none_or(|(own_at, _)| *own_at < at) {
            *own = Some((at, spans));
        }
    }
    Some(())
}

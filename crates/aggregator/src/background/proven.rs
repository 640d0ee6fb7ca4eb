//! Gives a node that has just started the time that control's other voters have proven.
//!
//! Alone it can count on only from the watermark, which is up to a minute old. If it then moved the watermark, each restart would
//! add that minute to the lag, until the lag passed for a step of the clocks. Any voter may lead, and move the watermark to its own
//! proven time, so its word is as good as the watermark.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use state::{GroupId, format};

use crate::core::Core;

/// The one byte of a call for a node's proven time. Release 0.6.0 gives no answer.
pub(crate) const CALL_TAG: u8 = b'P';
/// How often a node asks, and how long it waits for an answer. A late answer is only too small.
const ASK_EVERY: Duration = Duration::from_secs(3);

/// Asks until this node no longer counts on from its start.
pub(super) async fn ask_voters(core: Arc<Core>) {
    while core.clock.is_new() {
        if let Some(cache) = core.cache().filter(|_| core.clock.proves_less_than_it_reads()) {
            let mut voters = cache.metadata.placement.nodes(GroupId::CONTROL);
            // No other node moves the watermark.
            if voters.contains(&core.id) {
                voters.retain(|&voter| voter != core.id);
                let ask = async |voter| {
                    let answer =
                        core.env.groups.call(voter, Bytes::from_static(&[CALL_TAG]), ASK_EVERY).await?;
                    format::decode(&answer).ok().map(|time| core.clock.hear_proof(time))
                };
                join_all(voters.into_iter().map(ask)).await;
            }
        }
        core.rest(ASK_EVERY).await;
    }
}

/// Answers another voter's call.
pub(crate) fn answer(core: &Core) -> Option<Bytes> {
    Some(format::append(&core.clock.proof()?, Vec::new()).into())
}

//! Gives a node that has just started the time that control's other voters have proven.
//!
//! Alone it can count on only from the watermark, which is up to a minute old. If it then moved the watermark, each restart would
//! add that minute to the lag, until the lag passed for a step of the clocks. Any voter may lead, and move the watermark to its own
//! proven time, so its word is as good as the watermark.

use std::{sync::Arc, time::Duration};

use state::GroupId;

use crate::core::Core;

/// How often a node asks, and how long it waits for an answer.
const ASK_EVERY: Duration = Duration::from_secs(3);

/// Asks until this node no longer counts on from its start.
pub(super) async fn ask_voters(core: Arc<Core>) {
    while core.clock.is_new() || core.clock.doubts_its_start() {
        if let Some(cache) = core.cache() {
            // Any node judges uploads, but only a voter moves the watermark.
            let is_voter = || cache.metadata.placement.nodes(GroupId::CONTROL).contains(&core.id);
            if core.clock.doubts_its_start() || core.clock.proves_less_than_it_reads() && is_voter() {
                core.ask_for_proofs(&cache.metadata, ASK_EVERY).await;
            }
        }
        core.rest(ASK_EVERY).await;
    }
}

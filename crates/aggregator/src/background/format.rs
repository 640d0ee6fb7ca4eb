//! Raises the cluster's format version, a step at a time, once every member can read the next one.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use state::{
    Format, GroupId, NodeId, Step,
    control::{KeyPin, Raise},
};

use crate::{core::Core, env::Entry, error::TransientError};

/// How often the members are asked, until all of them agree.
const ASK_EVERY: Duration = Duration::from_secs(1);
/// How long a member has to answer. It must sync a file first.
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// A round ends at the first node that does not agree, so a large cluster that waits asks only about this many.
const ASKED_AT_ONCE: usize = 16;

/// Runs on control's leader.
pub(super) async fn raise_format(core: Arc<Core>) {
    while let Some(next) = core.format().next() {
        match try_to_raise(&core, next).await {
            Ok(true) => tracing::info!(format = %next, "raised the cluster's format version"),
            Ok(false) => {}
            Err(error) => tracing::warn!(%error, "cannot raise the cluster's format version yet"),
        }
        core.rest(core.settings.paced(ASK_EVERY)).await;
    }
}

/// One round of a two-phase commit, which returns whether the version was raised. A node that has marked its data
/// directory cannot go back to an older release, so none does until all have agreed.
async fn try_to_raise(core: &Core, to: Format) -> Result<bool, TransientError> {
    let members =
        Vec::from_iter(core.cache().ok_or(TransientError::Starting)?.metadata.members.keys().copied());
    if ask_all(core, &members, to, false).await.is_none() {
        return Ok(false);
    }
    let Some(marked) = ask_all(core, &members, to, true).await else { return Ok(false) };
    let entry = Entry { command: Raise { marked }.encode_for(to).into(), ..Entry::default() };
    let is_raised = core.propose_entry::<Raise>(GroupId::CONTROL, entry).await?;
    core.refresh().await?;
    Ok(is_raised)
}

/// Every member's key, if all of them agree.
async fn ask_all(
    core: &Core,
    members: &[NodeId],
    to: Format,
    mark: bool,
) -> Option<BTreeMap<NodeId, KeyPin>> {
    let ask = |member| async move {
        let key = core.env.groups.agrees_to(member, to, mark, ANSWER_WITHIN).await;
        key.map(|key| (member, key)).ok_or(())
    };
    stream::iter(members.to_vec()).map(ask).buffered(ASKED_AT_ONCE).try_collect().await.ok()
}

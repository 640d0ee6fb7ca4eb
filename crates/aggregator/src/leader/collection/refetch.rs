//! Fetches the Helper's share of a collected batch again, for an operator whose collector cannot decrypt the stored copy.
//!
//! The stored request is repeated, with its count and checksum, and the Leader's share stays. So the total cannot change.

use std::time::Duration;

use bytes::Bytes;
use dap::{Ciphertext, collect::Collection};
use state::control::{Finished, ResultBody};

use super::{
    helper_share::{NoShare, Source},
    offsets::Offsets,
};
use crate::{
    core::metadata::KnownTask,
    leader::peer::client::{HelperClient, PeerError},
    share::NamedRequest,
};

/// The body of `result`, with a new copy of the Helper's share. Each of the Helper's addresses has `timeout` to give it.
pub async fn refetch(
    helper: &HelperClient,
    task: &KnownTask,
    result: &Finished,
    timeout: Duration,
) -> Result<Bytes, NoShare> {
    let first = ResultBody::decode(result.body.clone());
    let stored = Collection::decode(task.dap(), &first.message).map_err(PeerError::unavailable)?;
    let request =
        &NamedRequest::of(&helper.core, task, result.request).await.map_err(PeerError::unavailable)?;
    let mut offsets =
        Offsets::of(&helper.core, task, result.request.batch).await.map_err(PeerError::unavailable)?;
    let share = loop {
        match (Source { helper, task, request: &offsets.added_to(request) }).ask(timeout, false).await {
            Err(error) if offsets.tries_other(&error) => {}
            outcome => break outcome?,
        }
    };
    let helper_share = Ciphertext::decode(&share.message).map_err(PeerError::unavailable)?;
    let message = Collection { helper_share, ..stored }.encode(task.dap()).into();
    Ok(ResultBody { message, ..first }.encode())
}

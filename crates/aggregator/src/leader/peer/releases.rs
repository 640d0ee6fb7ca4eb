//! Tells a Helper which batches have results here, once it has said that it may have forgotten releasing some.

use std::time::Duration;

use bytes::Bytes;
use dap::{Bucket, Time};
use futures::future::try_join_all;
use state::{Capability, GroupId, TaskKey, control::ListReleasesOf};

use super::client::HelperClient;
use crate::{share::NamedRequest, wire::vouching::Inquiry};

/// How long each of the Helper's addresses has to take one page.
const TIMEOUT: Duration = Duration::from_secs(10);

/// Tells it of all the task's results, unless this process has done so since the Helper `forgot_at` that time.
pub(super) async fn tell(client: &HelperClient, task: TaskKey, forgot_at: Time) -> anyhow::Result<()> {
    let core = &client.core;
    if !core.can(Capability::Format8) || core.told_releases.lock().get(&task) == Some(&forgot_at) {
        return Ok(());
    }
    let (known, mut from) = (&core.task(task).await?, Bucket(0));
    loop {
        let page = core.read(GroupId::CONTROL, &ListReleasesOf { task, from }).await?;
        let Some(last) = page.last() else { break };
        from = last.0.batch.end;
        let named = try_join_all(page.iter().map(|it| NamedRequest::of(core, known, it.0))).await?;
        let inquiry = Inquiry::Released(named.iter().map(|it| Bytes::from(it.encode(known.dap()))).collect());
        client.inquire_anywhere::<()>(known, &inquiry, TIMEOUT).await?;
    }
    core.told_releases.lock().insert(task, forgot_at);
    Ok(())
}

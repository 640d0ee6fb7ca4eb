//! While a splitsum Helper's link is down, asks at the URL that clients use whether it has [lost a key](crate::wire::lost_keys).
//!
//! Another cluster may have taken that URL before the link has been changed, and uploads for the old keys could never count. The
//! operator has not linked that URL, so the request carries no report and not the Leader's token. Only an answer with a MAC is
//! believed, and the next review over the link overrules it.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use dap::Media;
use http::{
    Request,
    header::{AUTHORIZATION, CONTENT_TYPE},
};
use state::{
    GroupId, TaskKey,
    control::{HelperKey, KeyName, NoteHelperKeys},
};
use tokio_util::task::AbortOnDropHandle;

use super::client::{addresses_of, link_of};
use crate::{
    core::{Core, metadata::KnownTask},
    wire::{
        lost_keys,
        vouching::{self, Digest, INQUIRY_RESOURCE, Inquiry},
    },
};

/// The pause before each round of questions.
const ASK_EVERY: Duration = Duration::from_secs(3);
/// How long each may take. Nothing waits for it.
const TIMEOUT: Duration = Duration::from_secs(10);

/// The questions of one outage.
#[derive(Default)]
pub(super) struct PublicUrl(Option<AbortOnDropHandle<()>>);

impl PublicUrl {
    /// Keeps asking about these `tasks`, one of each partner, for as long as their link `is_down`.
    pub(super) fn ask_while(
        &mut self,
        is_down: bool,
        core: &Arc<Core>,
        tasks: impl Iterator<Item = TaskKey>,
    ) {
        if !is_down {
            self.0 = None;
        } else if self.0.is_none() {
            self.0 = Some(AbortOnDropHandle::new(tokio::spawn(keep_asking(core.clone(), tasks.collect()))));
        }
    }
}

async fn keep_asking(core: Arc<Core>, tasks: Vec<TaskKey>) {
    loop {
        tokio::time::sleep(ASK_EVERY).await;
        for &key in &tasks {
            if let Some(task) = core.cache().and_then(|cache| cache.task_by_key(key).cloned())
                && task.partner.is_splitsum()
                && ask(&core, &task).await.is_err()
            {
                break;
            }
        }
    }
}

/// Tells control of the keys that are lost. It fails if either the URL or control cannot be reached.
async fn ask(core: &Core, task: &KnownTask) -> Result<()> {
    let (dap, known) = (task.dap(), &task.helper_keys);
    let (own_ca, is_linked) = (link_of(task).ca_pem.as_deref(), addresses_of(task).contains(&dap.helper_url));
    if is_linked && own_ca.is_none() {
        return Ok(());
    }
    let body =
        Inquiry::Keys(lost_keys::names_to_ask(known)).encode(&task.settings, core.env.platform.random());
    let digest = Digest::of(&body);
    let url = format!("{}/tasks/{}/{INQUIRY_RESOURCE}", dap.helper_url.trim_end_matches('/'), dap.id);
    let request = Request::post(url)
        .header(CONTENT_TYPE, Media::JobRequest.name(dap.draft))
        .header(AUTHORIZATION, format!("Bearer {}", lost_keys::token_to_ask(&task.settings)))
        .body(bytes::Bytes::from(body))?;
    let send = |ca_pem| core.env.peer.send(ca_pem, request.clone(), TIMEOUT);
    let reply = match send(own_ca).await {
        // Clients go by the system's authorities.
        Err(_) if own_ca.is_some() => send(None).await?,
        reply => reply?,
    };
    let lost: Vec<KeyName> = vouching::open(&task.settings, digest, reply.body()).unwrap_or_default();
    let is_lost = |key: &HelperKey| key.lost_at.is_some() || lost.contains(&key.name);
    let new = lost_keys::revise(known, &[], is_lost, core.time_bounds()?.now);
    if new != *known {
        core.propose(GroupId::CONTROL, &NoteHelperKeys { task: task.key, old: known.clone(), new }).await?;
    }
    Ok(())
}

//! Looks for signs that a Helper which is out of reach has moved to a new cluster, and so has [lost](crate::lost_keys) its keys.
//!
//! Uploads go on during an outage, but after a move they would be acknowledged and never count. Two things happen in a move
//! and not in an outage: the Helper's address shows a certificate from another authority, or the URL that clients use
//! gives keys that are all new. After either, the known keys are [in doubt](HelperKey::is_in_doubt) until the Helper has
//! been reached and a [review](super::keys) has settled them. Neither is proof, so those uploads get 503.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, stream};
use http::{Request, Response, header::CACHE_CONTROL};
use state::{
    GroupId,
    control::{HelperKey, NoteHelperKeys},
};

use super::{
    client::{HelperClient, addresses_of, is_untrusted, link_of},
    keys::names_in,
    span::{TESTS_AT_ONCE, TIMEOUT},
};
use crate::core::{Core, metadata::KnownTask};

/// Looks once at each of the `tasks`, whose link has just failed. It `was_untrusted` if a certificate was the cause.
pub(super) async fn look(client: Arc<HelperClient>, tasks: Vec<Arc<KnownTask>>, was_untrusted: bool) {
    let core = &client.core;
    let mut by_url = BTreeMap::<_, Vec<_>>::new();
    for task in tasks.into_iter().filter(|task| task.helper_keys.iter().any(|key| !key.is_in_doubt)) {
        by_url.entry(task.dap().helper_url.clone()).or_default().push(task);
    }
    for (url, tasks) in by_url {
        let shared = match was_untrusted || addresses_of(&tasks[0]).contains(&url) {
            true => None,
            false => get_as_client(core, &tasks[0], "hpke_config").await,
        };
        let shared = shared.as_ref();
        let judge = |task: Arc<KnownTask>| async move {
            if was_untrusted || has_only_new_keys(core, &task, shared).await {
                doubt(core, &task).await;
            }
        };
        stream::iter(tasks).for_each_concurrent(TESTS_AT_ONCE, judge).await;
    }
}

/// Whether clients get keys for the task, and the Leader knows none of them. `shared` is the reply that names no task.
async fn has_only_new_keys(core: &Core, task: &KnownTask, shared: Option<&Response<Bytes>>) -> bool {
    let Some(shared) = shared else { return false };
    let is_known = |name: &_| task.helper_keys.iter().any(|key| key.name == *name);
    let mut keys = names_in(shared.body());
    if task.dap().draft.rules().key_request_names_task && !keys.iter().any(is_known) {
        let own = get_as_client(core, task, &task.dap().hpke_config_resource()).await;
        keys = own.map_or(Vec::new(), |reply| names_in(reply.body()));
    }
    !keys.is_empty() && !keys.iter().any(is_known)
}

/// The reply from a public resource at the task's `helper_url`, if the Helper is up there. That URL may have a public
/// certificate although the link has an authority of its own. No token is sent.
async fn get_as_client(core: &Core, task: &KnownTask, resource: &str) -> Option<Response<Bytes>> {
    let url = format!("{}/{resource}", task.dap().helper_url.trim_end_matches('/'));
    let request = Request::get(url).header(CACHE_CONTROL, "no-cache").body(Bytes::new()).ok()?;
    let authority = link_of(task).ca_pem.as_deref();
    let reply = match core.env.peer.send(authority, request.clone(), TIMEOUT).await {
        Err(error) if is_untrusted(&error) && authority.is_some() => {
            core.env.peer.send(None, request, TIMEOUT).await
        }
        reply => reply,
    };
    reply.ok().filter(|reply| !reply.status().is_server_error())
}

/// If this fails, the next look tries again.
async fn doubt(core: &Core, task: &KnownTask) {
    let old = task.helper_keys.clone();
    let new = old.iter().map(|&key| HelperKey { is_in_doubt: true, ..key }).collect();
    if let Ok(true) = core.propose(GroupId::CONTROL, &NoteHelperKeys { task: task.key, old, new }).await {
        tracing::warn!(
            task = task.dap().name,
            "the Helper may have moved, so uploads for its earlier keys get 503 until it is reached: run `splitsum task link`"
        );
    }
}

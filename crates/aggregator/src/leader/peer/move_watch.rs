//! Looks for signs that a Helper which is out of reach, or does not answer for a task, has moved to a new cluster, and so has [lost](crate::lost_keys) its keys.
//!
//! Uploads go on during an outage, but after a move they would be acknowledged and never count. Two things are usual in a move
//! and rare in an outage: the Helper's address shows a certificate from another authority, or the Helper gives keys that
//! are all new, and names no known one as retired. After either, the known keys are [in doubt](HelperKey::is_in_doubt) until
//! the Helper has been reached and a [review](super::keys) has settled them. Neither is proof, so those uploads get 503.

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
use crate::{
    core::{Core, metadata::KnownTask},
    lost_keys,
};

/// What the last poll over the link has met.
#[derive(Clone)]
pub(super) enum Link {
    Down,
    /// A certificate from another authority, at every address that it tried or at one that has answered before.
    Untrusted,
    /// This reply, which may hold keys.
    Gives(Response<Bytes>),
}

/// Looks once at each of the `tasks`, whose keys cannot be reviewed.
pub(super) async fn look(client: Arc<HelperClient>, tasks: Vec<Arc<KnownTask>>, link: Link) {
    let link = &link;
    let core = &client.core;
    let mut by_url = BTreeMap::<_, Vec<_>>::new();
    for task in tasks.into_iter().filter(|task| task.helper_keys.iter().any(|key| !key.is_in_doubt)) {
        by_url.entry(task.dap().helper_url.clone()).or_default().push(task);
    }
    for (url, tasks) in by_url {
        let shared = match link {
            Link::Untrusted => None,
            Link::Down if addresses_of(&tasks[0]).contains(&url) => None,
            _ => get_as_client(core, &tasks[0], "hpke_config").await,
        };
        let shared = shared.as_ref();
        let judge = |task: Arc<KnownTask>| async move {
            let shows_a_move = match link {
                Link::Down => false,
                Link::Untrusted => true,
                // Other software may have further keys for each task.
                Link::Gives(reply) => task.partner.is_splitsum() && are_all_new(&task, reply),
            };
            if shows_a_move || has_only_new_keys(core, &task, shared).await {
                doubt(core, &task).await;
            }
        };
        stream::iter(tasks).for_each_concurrent(TESTS_AT_ONCE, judge).await;
    }
}

/// Whether clients get keys for the task, and the Leader knows none of them. `shared` is the reply that names no task.
async fn has_only_new_keys(core: &Core, task: &KnownTask, shared: Option<&Response<Bytes>>) -> bool {
    let Some(shared) = shared else { return false };
    if task.dap().draft.rules().key_request_names_task && !shows_a_known_key(task, shared) {
        let own = get_as_client(core, task, &task.dap().hpke_config_resource()).await;
        return own.is_some_and(|own| are_all_new(task, &own));
    }
    are_all_new(task, shared)
}

/// Whether a `reply` from `hpke_config` has keys, and shows none that the Leader knows.
fn are_all_new(task: &KnownTask, reply: &Response<Bytes>) -> bool {
    !names_in(reply.body()).is_empty() && !shows_a_known_key(task, reply)
}

/// Whether it advertises a key that the Leader knows, or has retired one that the last Helper held.
fn shows_a_known_key(task: &KnownTask, reply: &Response<Bytes>) -> bool {
    let advertised = names_in(reply.body());
    task.helper_keys.iter().any(|key| {
        advertised.contains(&key.name)
            || key.lost_at.is_none() && lost_keys::is_retired(reply.headers(), key.name)
    })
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

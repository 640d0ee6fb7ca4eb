//! Reports whose clients spell an operator's URL otherwise than both operators do.
//!
//! DAP-18 binds both URLs into each report byte for byte, and the commonest slip is a trailing slash. When both
//! operators have made it, no test of the Helper shows it: the Leader merely cannot decrypt anything. Junk looks the
//! same, so a job is held only if one of its reports does decrypt with the other spelling. Anybody can make such a
//! report. So only its own job waits, never the task, and only until the Helper has answered any job of the task.

use crypto::{Verifier, hpke::Keyring};
use dap::{Draft, Report, Role, Task};

use crate::cache::KnownTask;

/// How many of a job's reports are tried. It bounds what junk can cost.
const TRIED_REPORTS: usize = 8;

/// The URLs that some of `reports` were made for, if they differ from the task's only by trailing slashes.
pub(super) fn urls_of_clients(task: &KnownTask, keys: &Keyring, reports: &[Report<'_>]) -> Option<String> {
    let ours = task.dap();
    if ours.draft != Draft::V18 {
        return None;
    }
    let shares = Vec::from_iter(reports.iter().take(TRIED_REPORTS).map(|report| report.share(Role::Leader)));
    let decrypts = |theirs: &Task| {
        Verifier::new(theirs, &task.settings.verify_key).is_ok_and(|verifier| {
            let leading = verifier.lead(keys, &shares);
            (0..shares.len()).any(|at| leading.message(at).is_ok())
        })
    };
    let variants = [(false, true), (true, false), (true, true)].map(|(leader, helper)| Task {
        leader_url: spelled(&ours.leader_url, leader),
        helper_url: spelled(&ours.helper_url, helper),
        ..ours.clone()
    });
    let Task { leader_url, helper_url, .. } = variants.into_iter().find(decrypts)?;
    Some(format!("leader_url {leader_url:?} and helper_url {helper_url:?}"))
}

/// The URL as it is, or `otherwise` with its trailing slash removed or added.
fn spelled(url: &str, otherwise: bool) -> String {
    match url.strip_suffix('/') {
        _ if !otherwise => url.into(),
        Some(bare) => bare.into(),
        None => format!("{url}/"),
    }
}

//! Importing a task whose parameters were agreed by hand, because the other operator runs another
//! implementation.

use std::path::Path;

use aggregator::token_hash;
use anyhow::{Context, Result, ensure};
use dap::{Role, Task};
use state::control::Start;

use super::{
    Offer, TaskSpec, Terms, base_url,
    offer::{check_files_are_free, check_helper_url, check_keeps_collect_early, check_offer},
    task_file::Token,
};
use crate::{Admin, api, files};

/// Adds a task in this cluster's role. A relative `helper_ca` starts at `folder`. `may_expire` is [`Start::may_expire`].
pub async fn import(
    admin: &Admin,
    spec: &TaskSpec,
    folder: &Path,
    terms: Terms,
    may_expire: bool,
) -> Result<Offer> {
    let (offer, mut task) = prepare(admin, spec, folder, terms.floor).await?;
    task.terms = Terms { allow_unbound: task.terms.allow_unbound, ..terms };
    if task.settings.helper.is_none() {
        check_offer(admin, &offer, task.terms).await?;
    }
    let start = Start { at: spec.agreed.as_ref().and_then(|agreed| agreed.starts_at), may_expire };
    let software = spec.agreed.as_ref().map(|agreed| agreed.partner_software).unwrap_or_default();
    admin.call(&api::ImportTask { task, start, software }).await?;
    Ok(offer)
}

/// Refuses an import whose public file in `out` would replace that of another of the cluster's tasks.
pub async fn check_import_files(admin: &Admin, spec: &TaskSpec, out: &Path) -> Result<()> {
    let cluster = admin.describe(api::TaskFilter::near(&spec.name, None).brief()).await?;
    if let Some(agreed) = spec.agreed.as_ref().filter(|_| cluster.role == Role::Leader) {
        check_keeps_collect_early(admin, out, spec, agreed.id, None).await?;
    }
    check_files_are_free(out, spec, &cluster)
}

impl TaskSpec {
    /// Whether this was agreed by hand, with the ID and the public parameters of `task`.
    pub fn has_parameters_of(&self, task: &Task) -> bool {
        let agreed = self.agreed.clone();
        agreed.is_some_and(|agreed| self.task(agreed.id, agreed.leader_url, agreed.helper_url) == *task)
    }

    /// Gives this task's parameters to the cluster's task with the same ID. `floor` is [`Terms::floor`].
    pub async fn repair(&self, admin: &Admin, folder: &Path, terms: Terms) -> Result<()> {
        let (_, mut call) = prepare(admin, self, folder, terms.floor).await?;
        call.terms.accept_risk = terms.accept_risk;
        admin.call(&api::RepairTask(call)).await
    }
}

/// The task as both operators share it, and as this cluster would hold it.
async fn prepare(
    admin: &Admin,
    spec: &TaskSpec,
    folder: &Path,
    floor: Option<u64>,
) -> Result<(Offer, api::AddTask)> {
    spec.check_has_no_end()?;
    let agreed = spec
        .agreed
        .clone()
        .context("it has no [task.agreed]: for a new task, use `splitsum task propose`")?;
    let collector = super::collector::decode_collector(agreed.collector_hpke_config.expose())
        .context("agreed.collector_hpke_config")?;
    let task = spec.task(agreed.id, agreed.leader_url, agreed.helper_url);
    let cluster = admin.describe(api::TaskFilter::word(&task.id.to_string())).await?;
    let held = cluster.tasks.iter().find(|info| info.task.id == task.id);
    let held_age = held
        .filter(|info| info.task.time_precision_secs == task.time_precision_secs)
        .map(|info| info.max_report_age_secs);
    let offer = Offer::new(spec, held_age, task, agreed.verify_key, collector, agreed.aggregator_token.0);

    let call = if cluster.role == Role::Helper {
        check_helper_url(&offer.task, &cluster.url)?;
        // Other servers draw their IDs at random, and the operator has written these parameters by hand.
        let terms = Terms { floor, allow_unbound: true, ..Terms::default() };
        api::AddTask { settings: offer.for_helper(), terms }
    } else {
        let own_url = cluster.url.clone() + spec.dap.path();
        ensure!(
            [&own_url, &cluster.url].contains(&&base_url(&offer.task.leader_url)?),
            "agreed.leader_url: this cluster is {own_url}"
        );
        // After a rotation the Leader's operator may know only its hash, so a known task can do without.
        let token = agreed.collector_token.map(|Token(token)| token_hash(token.expose()));
        ensure!(token.is_some() || held.is_some(), "agreed.collector_token: the Leader needs it");
        let ca_pem = agreed.helper_ca.map(|path| files::read_text(&folder.join(path))).transpose()?;
        let urls = vec![base_url(&offer.task.helper_url).context("agreed.helper_url")?];
        let settings = offer.for_leader(spec, token, urls, ca_pem);
        api::AddTask { settings, terms: Terms::default() }
    };
    Ok((offer, call))
}

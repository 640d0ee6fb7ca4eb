//! The checks of a task that is added or repaired.

use admin::{
    api,
    setup::{Terms, base_url, check_sum_fits, check_task, task_name},
};
use anyhow::{Context, Result, ensure};
use dap::{Role, Task};
use http::StatusCode;
use state::control::{ClusterMetadata, HelperLink, Software, TaskSettings};

use super::{ApiError, Outcome};

/// The tasks whose names must differ from that of `task`, and any that has its ID.
pub(super) fn named<'a>(metadata: &'a ClusterMetadata, task: &Task) -> impl Iterator<Item = &'a Task> {
    let partner = metadata.tasks.with_id(&task.id).map(|(_, record)| record.partner);
    let records = metadata.tasks.values().filter(move |other| metadata.shares_names(partner, task, other));
    records.map(|record| &record.settings.task)
}

/// What the cluster holds under the ID of `new`.
pub(super) fn known(metadata: &ClusterMetadata, new: &TaskSettings) -> Option<TaskSettings> {
    let (_, record) = metadata.tasks.with_id(&new.task.id)?;
    Some(metadata.settings_of(record))
}

/// The parameters that the cluster holds under the ID of `new`, and what that task's partner runs.
pub(super) fn held<'a>(metadata: &'a ClusterMetadata, new: &Task) -> Option<(&'a Task, Software)> {
    let (_, record) = metadata.tasks.with_id(&new.id)?;
    Some((&record.settings.task, metadata.partners[&record.partner].software))
}

/// Refuses a task that cannot be added. Control takes one with known parameters for a repeat, and would keep its other
/// settings without a word.
pub(super) fn check_addition(
    metadata: &ClusterMetadata,
    api::AddTask { settings, terms }: &api::AddTask,
) -> Outcome<()> {
    check_among_others(metadata, settings, *terms, named(metadata, &settings.task))?;
    if metadata.watermark.is_none() {
        let (copies, joined) = (metadata.copies, metadata.members.len());
        return Err(ApiError::unavailable(format!(
            "the cluster takes tasks once {copies} nodes run, and {joined} have joined"
        )));
    }
    let Some(old) = known(metadata, settings).filter(|old| old.has_same_parameters(settings)) else {
        return Ok(());
    };
    let advice = "`task repair` changes that, until the task is in use";
    refuse_unless(old.has_same_ages(settings), "max_report_age or expire_after", advice)?;
    refuse_unless(old.collect_early == settings.collect_early, "collect_early", advice)
}

/// Refuses a task whose buckets anybody could spoil, because a Helper of this `software` lacks splitsum's extra check. One that
/// the cluster already holds with that risk passes.
pub(super) fn check_risk(
    metadata: &ClusterMetadata,
    task: &Task,
    software: Software,
    accept_risk: bool,
) -> Outcome<()> {
    let is_exposed = |(task, software): (&Task, _)| {
        metadata.identity.role == Role::Leader
            && software == Software::Other
            && task.vdaf.is_open_to_false_joint_randomness()
    };
    if accept_risk || !is_exposed((task, software)) || held(metadata, task).is_some_and(is_exposed) {
        return Ok(());
    }
    let cause = "with this vdaf and a Helper of other software, anybody can upload one crafted report that has its whole \
                 bucket withheld. Use count, sum or histogram tasks, or say partner_software = \"splitsum\" if the Helper runs \
                 that, or give --accept-risk";
    Err(ApiError(StatusCode::CONFLICT, cause.into()))
}

/// Refuses a task's file whose tokens or authority are not those in force, since no file changes them.
pub(super) fn check_same_access(old: &TaskSettings, new: &TaskSettings) -> Outcome<()> {
    // Control's own refusal of other parameters says more.
    if !old.has_same_parameters(new) {
        return Ok(());
    }
    let has_same_token = new.tokens.is_empty() || old.tokens.last() == new.tokens.last();
    let Some((old, new)) = old.helper.as_ref().zip(new.helper.as_ref()) else {
        return refuse_unless(has_same_token, "aggregator_token", "only `key rotate-peer` changes that");
    };
    refuse_unless(
        has_same_token,
        "collector_token",
        "only `key rotate-collector` changes that, and a task's file may then leave it out",
    )?;
    let advice = "only `task link` changes that";
    refuse_unless(old.token.expose() == new.token.expose(), "aggregator_token", advice)?;
    refuse_unless(
        old.ca_pem.as_deref().map(str::trim) == new.ca_pem.as_deref().map(str::trim),
        "helper_ca",
        advice,
    )
}

/// Like [`check_same_access`], for a task that is proposed or accepted again.
pub(super) fn check_same_offer(old: &TaskSettings, new: &TaskSettings) -> Outcome<()> {
    let mut new = new.clone();
    if let Some((held, link)) = old.helper.as_ref().zip(new.helper.as_mut()) {
        let has_same_addresses = link.urls.is_empty() || link.urls == held.urls;
        refuse_unless(has_same_addresses, "--helper-address", "only `task link` changes that")?;
        // A proposal takes this token from its earlier offer, so the operator has not asked for it.
        link.token = held.token.clone();
    }
    check_same_access(old, &new)
}

fn refuse_unless(is_same: bool, key: &str, advice: &str) -> Outcome<()> {
    let refusal =
        || ApiError(StatusCode::CONFLICT, format!("the cluster has this task with another {key}: {advice}"));
    is_same.then_some(()).ok_or_else(refusal)
}

/// Refuses a task that is unusable, looks like one of the `others`, or is one that this Helper does not take.
pub(super) fn check_among_others<'t>(
    metadata: &ClusterMetadata,
    settings: &TaskSettings,
    terms: Terms,
    others: impl Iterator<Item = &'t Task>,
) -> Outcome<()> {
    let others = Vec::from_iter(others);
    let Task { name, draft, vdaf, .. } = &settings.task;
    let old = known(metadata, settings);
    let is_held = old.as_ref().is_some_and(|old| old.task.vdaf == *vdaf);
    check(settings)
        .and_then(|()| settings.check_format(metadata.format).map_err(anyhow::Error::msg))
        .and_then(|()| settings.check_new_sums(old.as_ref(), metadata.format).map_err(anyhow::Error::msg))
        .and_then(|()| {
            (old.is_some() || !settings.tokens.is_empty()).then_some(()).context("it has no token")
        })
        .and_then(|()| if is_held { Ok(()) } else { check_sum_fits(*draft, vdaf) })
        .and_then(|()| task_name::check_distinct(name, others.iter().copied()))
        .and_then(|()| match metadata.identity.role {
            Role::Leader => Ok(()),
            Role::Helper => terms.check(&metadata.policy, &metadata.launch_policy, settings, others),
        })
        .with_context(|| format!("task {name:?}"))
        .map_err(ApiError::invalid)
}

/// Validates a task's settings, so that nothing enters control that a node could not then use.
fn check(settings: &TaskSettings) -> Result<()> {
    check_task(&settings.task)?;
    settings.task.check_id().map_err(anyhow::Error::msg)?;
    let draft = settings.task.draft;
    let len = settings.verify_key.expose().len();
    let wanted = crypto::verify_key_len(draft, &settings.task.vdaf);
    ensure!(
        len == wanted,
        "verify_key: it has {len} bytes, and DAP-{:02} needs {wanted} for this type",
        u8::from(draft)
    );
    ensure!(
        settings.collector.is_usable(),
        "the collector's key is not a usable key of a standard cipher suite"
    );
    settings.helper.as_ref().map_or(Ok(()), check_link)
}

pub(super) fn check_link(HelperLink { token, urls, ca_pem }: &HelperLink) -> Result<()> {
    let is_token = !token.expose().is_empty() && token.expose().iter().all(u8::is_ascii_graphic);
    ensure!(is_token, "the Helper's token must be ASCII without spaces");
    for url in urls {
        ensure!(base_url(url)? == *url, "the Helper's address {url:?} must end with a slash");
    }
    if let Some(pem) = ca_pem {
        transport::http::tls_config(Some(pem)).context("the Helper's CA")?;
    }
    Ok(())
}

//! Which changes outdate a [backup](super::backups): all that a restored cluster could not learn again by itself.
//!
//! Control compares the records before and after each command, so no command has to say what it has changed.

use serde::Serialize;

use crate::control::{
    ClusterMetadata, Founded, LaunchPolicy, Partner, PartnerKey, Phase, Policy, Table, TaskRecord, Tasks,
};
use crate::{Capability, format::append};

/// The parts of the metadata that are compared. Its tables share their rows with control's, so it costs little.
pub(in crate::control) struct Before {
    tasks: Tasks,
    partners: Table<PartnerKey, Partner>,
    policy: Policy,
    launch_policy: LaunchPolicy,
}

impl Before {
    /// There is nothing to compare while the cluster has no backups.
    pub(in crate::control) fn of(metadata: &ClusterMetadata) -> Option<Self> {
        let ClusterMetadata { tasks, partners, policy, backups, format, .. } = metadata;
        (backups.are_in_use && format.has(Capability::ExactBackups)).then(|| Self {
            tasks: tasks.clone(),
            partners: partners.clone(),
            policy: *policy,
            launch_policy: metadata.launch_policy,
        })
    }
}

impl Founded {
    /// Outdates every backup so far, if the last command has changed what they must hold.
    pub(in crate::control) fn outdate_backups_if_changed(&mut self, before: &Before) {
        let ClusterMetadata { tasks, partners, policy, launch_policy, format, .. } = &self.metadata;
        let task_differs = |key| tasks.get(&key).map(of_task) != before.tasks.get(&key).map(of_task);
        let partner_differs =
            |key| partners.get(&key).map(of_partner) != before.partners.get(&key).map(of_partner);
        if *policy != before.policy
            || *launch_policy != before.launch_policy && format.has(Capability::Format9)
            || tasks.differences(&before.tasks).any(task_differs)
            || partners.differences(&before.partners).any(partner_differs)
        {
            self.outdate_backups();
        }
    }

    /// Makes every backup so far outdated.
    pub(in crate::control) fn outdate_backups(&mut self) {
        self.history.backups_outdated_at = self.change_metadata().version;
    }
}

/// What a backup must hold of a task. Every field is named, so that a new one cannot be overlooked.
fn of_task(record: &TaskRecord) -> Vec<u8> {
    let TaskRecord {
        settings,
        partner,
        group,
        starts_at,
        ends_at,
        standing,
        handshake,
        keep_results_secs,
        closed: _,
        helper_ends_at: _,
        spoiled: _,
        imported_at: _,
    } = record;
    // Older tokens lapse by themselves.
    let settings = crate::control::TaskSettings {
        tokens: Vec::from_iter(settings.tokens.last().copied()),
        ..settings.clone()
    };
    let orders = (standing.phase == Phase::Withdrawn, standing.is_paused, handshake.asked_end);
    encode((settings, partner, group, starts_at, ends_at, keep_results_secs, orders, handshake.successor))
}

/// The same for a partner.
fn of_partner(partner: &Partner) -> Vec<u8> {
    let Partner {
        name,
        agreement,
        limits,
        software,
        link,
        leader_tokens,
        helper_keys: _,
        abandoned_keys: _,
        showed_restore_at: _,
    } = partner;
    encode((name, agreement, limits, software, link, leader_tokens.last()))
}

/// Secrets cannot be compared as they are.
fn encode(fields: impl Serialize) -> Vec<u8> {
    append(&fields, Vec::new())
}

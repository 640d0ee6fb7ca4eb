//! The checks that a Helper applies to a task before it accepts it.
//!
//! The node that receives a task applies them. The command does so first, to name the offer that fails them.

use anyhow::{Result, anyhow, ensure};
use dap::Task;
use serde::{Deserialize, Serialize};
use state::control::{LaunchPolicy, Policy, TaskSettings};

/// The Helper operator's conditions for the tasks that one command adds, on top of the cluster's [`Policy`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Terms {
    /// The least `min_batch_size` to take. It replaces the default, but cannot undercut a minimum that the policy sets.
    pub floor: Option<u64>,
    /// Accept a task whose ID does not bind its parameters, so that its clients may have been told others.
    pub allow_unbound: bool,
    /// The operator's word that the task has never run on another server, so that it needs no start.
    #[serde(default)]
    pub never_ran_elsewhere: bool,
    /// On a Leader, take a task whose buckets [one crafted report](dap::Vdaf::is_open_to_false_joint_randomness) can spoil.
    #[serde(default)]
    pub accept_risk: bool,
    /// The partner to give the task to, which must have no agreement.
    #[serde(default)]
    pub group: Option<state::control::PartnerKey>,
    /// Takes any task, and leaves a known one's tokens and link as they are. This is for `local up`, where one person is both operators.
    pub waive_all: bool,
}

impl Terms {
    /// Refuses a task that is outside these terms or `policy`, unless it is among the `known` ones.
    pub fn check<'a>(
        &self,
        policy: &Policy,
        launch_policy: &LaunchPolicy,
        settings: &TaskSettings,
        known: impl IntoIterator<Item = &'a Task>,
    ) -> Result<()> {
        let task = &settings.task;
        // Adding a known task again changes nothing.
        if self.waive_all || known.into_iter().any(|other| other == task) {
            return Ok(());
        }
        let policy = Policy { min_batch_size: self.floor.max(policy.min_batch_size), ..*policy };
        let checked = if launch_policy.takes_older_tasks {
            policy.check_whole(settings)
        } else {
            policy.check(settings, state::Format::LATEST)
        };
        checked.map_err(|cause| anyhow!("{cause}; see `splitsum task policy`"))?;
        ensure!(
            task.binds_parameters() || self.allow_unbound,
            "it has a random ID, so under DAP-09 nothing shows that its clients are told these parameters: ask the \
             Leader to propose it with a newer splitsum, or compare them yourself and give --allow-unbound"
        );
        Ok(())
    }
}

//! Partners that have a name but no agreement, such as an operator of other software.
//!
//! Such a partner *groups* tasks that were offered or imported. Each keeps the link or the token that it came with, since other
//! software has one for each task. Limits, fair shares, usage and limited tokens go by the group.

use serde::{Deserialize, Serialize};

use crate::control::{Declined, Founded, Partner, PartnerKey, PutTask, TaskRecord};
use crate::{TaskKey, message::requests};

requests! {
    V6 Command PutTaskIn => Result<TaskKey, Declined>;
}

handlers! { commands: put_task_in; }

/// A [`PutTask`] that may also give the task to a group. A task that is new there must be within the group's limits.
#[derive(Debug, Serialize, Deserialize)]
pub struct PutTaskIn(pub Option<PartnerKey>, pub PutTask);

impl TaskRecord {
    /// The partner whose limits, shares and tokens apply to the task: its group, if it has one.
    pub fn owner(&self) -> PartnerKey {
        self.group.unwrap_or(self.partner)
    }

    pub(super) fn check_may_be_grouped(&self) -> Result<(), Declined> {
        let cause = "the task is under an agreement, and can move only to another";
        Declined::unless(!self.partner.has_agreement(), cause)
    }
}

impl Partner {
    fn is_group(&self) -> bool {
        self.name.is_some() && self.agreement.is_none()
    }
}

impl Founded {
    fn put_task_in(&mut self, PutTaskIn(group, put): PutTaskIn) -> Result<TaskKey, Declined> {
        let Some(key) = group else { return self.put_task(put) };
        let partner = self.metadata.partners.get(&key).filter(|it| it.is_group()).ok_or_else(|| {
            Declined("--partner: it has an agreement, so leave this out, and then have both operators run `task move`".into())
        })?;
        match self.metadata.tasks.with_id(&put.settings.task.id) {
            Some((_, known)) => Declined::unless(
                known.group == group,
                "the cluster has this task, but not for that partner: `task move` changes that",
            )?,
            None => {
                partner.limits.map_or(Ok(()), |limits| limits.check(&self.metadata, &put.settings))?;
                self.metadata.room_of(key, None).take()?;
            }
        }
        let task = self.put_task(put)?;
        self.change_task(task).group = group;
        Ok(task)
    }
}

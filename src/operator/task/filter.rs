//! Which tasks `task list` and `status` show.

use admin::{
    Admin,
    api::{Cluster, TaskFilter, TaskInfo, TaskState},
};
use anyhow::Result;

use crate::{
    operator::{Operator, describe},
    print,
};

#[derive(Default, clap::Args)]
pub(crate) struct Conditions {
    /// Only the tasks whose name contains this, or the one with this ID
    #[arg(allow_hyphen_values = true)]
    text: Option<String>,
    /// Only this partner's
    #[arg(long, value_name = "NAME")]
    partner: Option<String>,
    /// Only those that are running, unconfirmed, paused or ended
    #[arg(long)]
    state: Option<TaskState>,
}

#[derive(Default, clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    conditions: Conditions,
    /// Do not stop after the oldest 1,000. As JSON it never does
    #[arg(long)]
    all: bool,
    /// Give each slice a row of its own. As JSON each always has one
    #[arg(long)]
    pub(super) slices: bool,
}

impl Conditions {
    /// It is `None` if no condition is given.
    pub(crate) fn into_filter(self) -> Option<TaskFilter> {
        let Self { mut text, partner, state } = self;
        (text.is_some() || partner.is_some() || state.is_some()).then(|| {
            let words = text.take_if(|text| text.parse::<dap::TaskId>().is_ok()).map(|id| vec![id]);
            TaskFilter { words, containing: text, partner, state, ..Default::default() }
        })
    }
}

impl Args {
    pub(super) async fn fetch(self, operator: &Operator) -> Result<Vec<TaskInfo>> {
        let (admin, wants_all) = (operator.admin()?, self.all || operator.json);
        let filter = TaskFilter {
            limit: (!wants_all).then_some(TaskFilter::USUAL_LIMIT),
            is_brief: !operator.json,
            ..self.conditions.into_filter().unwrap_or_default()
        };
        let Cluster { tasks, more_tasks, .. } = describe(&admin, filter).await?;
        if more_tasks > 0 {
            print::say!("{more_tasks} more tasks are left out: give part of a name, or --all");
        }
        Ok(tasks)
    }
}

/// The tasks that a command shows after it has changed some.
pub(super) async fn oldest(admin: &Admin) -> Result<Vec<TaskInfo>> {
    Ok(describe(admin, TaskFilter::first(TaskFilter::USUAL_LIMIT)).await?.tasks)
}

//! Which tasks `task list` shows.

use admin::{
    Admin,
    api::{TaskFilter, TaskInfo, TaskState},
};
use anyhow::Result;

use crate::{
    operator::{Operator, describe},
    print,
};

/// How many tasks are asked for at a time. Even with long labels they fit in a reply.
const PAGE_TASKS: usize = 5000;

#[derive(Default, clap::Args)]
pub(crate) struct Args {
    /// Only the tasks whose name contains this, or the one with this ID
    #[arg(allow_hyphen_values = true)]
    text: Option<String>,
    /// Only this partner's
    #[arg(long, value_name = "NAME")]
    partner: Option<String>,
    /// Only those that are running, unconfirmed, paused or ended
    #[arg(long)]
    state: Option<TaskState>,
    /// Do not stop after the oldest 1,000. As JSON it never does
    #[arg(long)]
    all: bool,
}

impl Args {
    pub(super) async fn fetch(self, operator: &Operator) -> Result<Vec<TaskInfo>> {
        let Self { mut text, partner, state, all } = self;
        let (admin, wants_all) = (operator.admin()?, all || operator.json);
        let words = text.take_if(|text| text.parse::<dap::TaskId>().is_ok()).map(|id| vec![id]);
        let limit = Some(if wants_all { PAGE_TASKS } else { TaskFilter::USUAL_LIMIT });
        let mut filter = TaskFilter { words, containing: text, partner, state, limit, ..Default::default() };
        let mut tasks = Vec::new();
        loop {
            let page = describe(&admin, filter.clone()).await?;
            tasks.extend(page.tasks);
            match page.next_task.zip(page.more_tasks) {
                Some((next, _)) if wants_all => filter.from = next,
                Some((_, more)) => {
                    print::say!("{more} more tasks are left out: give part of a name, or --all");
                    return Ok(tasks);
                }
                None => return Ok(tasks),
            }
        }
    }
}

/// The tasks that a command shows after it has changed some.
pub(super) async fn oldest(admin: &Admin) -> Result<Vec<TaskInfo>> {
    Ok(describe(admin, TaskFilter::first(TaskFilter::USUAL_LIMIT)).await?.tasks)
}

//! Asking for some of a cluster's tasks, since all of them may come to a hundred megabytes.

use dap::{HpkeConfig, Task, TaskId};
use serde::{Deserialize, Serialize};

use super::{Call, Cluster, Describe, Health, ReadHealth};
use crate::setup::task_name;

/// A [`Describe`] whose reply has only some tasks.
#[derive(Serialize, Deserialize)]
pub struct DescribeWith {
    /// Which tasks.
    #[serde(default)]
    pub tasks: TaskFilter,
}

impl Call for DescribeWith {
    const NAME: &str = Describe::NAME;
    type Reply = Cluster;

    fn is_stale(cluster: &Cluster) -> bool {
        Describe::is_stale(cluster)
    }
}

/// A [`ReadHealth`] that leaves out the alarms which concern only other tasks or their Helpers.
#[derive(Default, Serialize, Deserialize)]
pub struct ReadHealthOf {
    /// Which tasks. Its limit is ignored.
    #[serde(default)]
    pub tasks: Option<TaskFilter>,
}

impl Call for ReadHealthOf {
    const NAME: &str = ReadHealth::NAME;
    type Reply = Health;
}

/// The tasks that meet every condition that is given, the oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct TaskFilter {
    /// One of these words is its ID, its name, or `PARTNER/NAME`, or [covers](task_name::covers) it.
    pub words: Option<Vec<String>>,
    /// A new task with this name, and perhaps this ID, could clash with it.
    pub near: Option<(String, Option<TaskId>)>,
    /// Its name contains this, in any case. If this has a slash, `PARTNER/NAME` may.
    pub containing: Option<String>,
    /// Its partner has this name.
    pub partner: Option<String>,
    /// It has this collector.
    pub collector: Option<HpkeConfig>,
    /// It is in this state.
    pub state: Option<TaskState>,
    /// One of an earlier reply's [`Cluster::next_pages`], to go on from there.
    pub from: u32,
    /// A later one of them, to stop there.
    pub before: Option<u32>,
    /// The most tasks to give.
    pub limit: Option<usize>,
    /// Leave out each task's [meaning](dap::TaskOptions::meaning), which is most of a ping. A node of 0.8.0 gives it anyway.
    pub is_brief: bool,
}

/// Where a task is in its life. It is in the first of these that fits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TaskState {
    /// The Leader's operator has stopped its jobs.
    Paused,
    /// Its end has come.
    Ended,
    /// The Helper has yet to confirm it.
    Unconfirmed,
    /// Any other.
    Running,
}

impl TaskState {
    /// The state of a task of which these things are so.
    pub fn of(is_paused: bool, has_ended: bool, is_unconfirmed: bool) -> Self {
        let states =
            [(is_paused, Self::Paused), (has_ended, Self::Ended), (is_unconfirmed, Self::Unconfirmed)];
        states.into_iter().find(|&(fits, _)| fits).map_or(Self::Running, |(_, state)| state)
    }
}

impl std::str::FromStr for TaskState {
    type Err = &'static str;

    fn from_str(word: &str) -> Result<Self, Self::Err> {
        serde_json::from_value(word.trim().to_lowercase().into())
            .map_err(|_| "it must be running, unconfirmed, paused or ended")
    }
}

impl TaskFilter {
    /// How many tasks are shown unless more are asked for.
    pub const USUAL_LIMIT: usize = 1000;

    /// No task at all.
    pub fn none() -> Self {
        Self::first(0)
    }

    /// The oldest tasks.
    pub fn first(count: usize) -> Self {
        Self { limit: Some(count), ..Self::default() }
    }

    /// Those that a command's `word` may mean.
    pub fn word(word: &str) -> Self {
        Self { words: Some(vec![word.into()]), ..Self::default() }
    }

    /// Those that a new task must be compared with.
    pub fn near(name: &str, id: Option<TaskId>) -> Self {
        Self { near: Some((name.into(), id)), ..Self::default() }
    }

    /// The same tasks, [briefly](Self::is_brief).
    pub fn brief(self) -> Self {
        Self { is_brief: true, ..self }
    }

    /// The test of a task, its partner's name, its collector and its state. It is made once, and then run on each task.
    pub fn test(&self) -> impl Fn(&Task, Option<&str>, Option<&HpkeConfig>, TaskState) -> bool {
        let part = self.containing.as_deref().map(task_name::folded);
        let picked = self.containing.as_deref().map(task_name::word);
        let picked = picked.filter(|word| word.version.is_some() || !word.labels.is_empty());
        let is_near = self.near.as_ref().map(|(name, id)| (task_name::clash_test(name), *id));
        let words =
            self.words.as_ref().map(|all| Vec::from_iter(all.iter().map(|it| task_name::word_test(it))));
        move |task, partner, collector, state| {
            let is_picked = picked.as_ref().is_some_and(|word| task_name::covers(word, &task.name, partner));
            let contains = |part: &String| {
                is_picked
                    || match partner.filter(|_| part.contains('/')) {
                        Some(partner) => {
                            task_name::folded(&format!("{partner}/{}", task.name)).contains(part)
                        }
                        None => task_name::folded(&task.name).contains(part),
                    }
            };
            self.state.is_none_or(|wanted| wanted == state)
                && self.partner.as_deref().is_none_or(|wanted| Some(wanted) == partner)
                && self.collector.as_ref().is_none_or(|wanted| Some(wanted) == collector)
                && words
                    .as_ref()
                    .is_none_or(|words| words.iter().any(|means| means(task.id, &task.name, partner)))
                && part.as_ref().is_none_or(contains)
                && is_near
                    .as_ref()
                    .is_none_or(|(clashes, id)| *id == Some(task.id) || clashes(&task.name, partner))
        }
    }
}

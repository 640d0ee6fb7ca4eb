//! Commands whose word for a task takes in several: its slices, and its versions.

use std::collections::BTreeSet;

use admin::{Admin, api, setup::task_name};
use anyhow::{Result, bail};
use dap::{Role, TaskId};
use futures::{StreamExt, stream};
use serde::Serialize;

/// How many slices have a call under way at once.
const CALLS_AT_ONCE: usize = 32;

/// What a command does to its tasks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Effect {
    /// Nothing. It takes in every version.
    Reads,
    /// Something that can be undone. It takes in every version.
    Changes,
    /// Something that cannot. Its word must leave one version.
    Lasts,
}

/// The tasks that a command's word means.
pub(crate) struct Meant {
    word: String,
    /// The ID and name of each. If there is none, the cluster refuses the word itself, and says why.
    tasks: Vec<(TaskId, String)>,
    /// Their partner, if this cluster is their Leader.
    helper: Option<String>,
}

/// A row of a reply, with its task's name if there are several.
#[derive(Serialize)]
pub(crate) struct Whose<T> {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub task: Option<String>,
    #[serde(flatten)]
    pub row: T,
}

impl Meant {
    pub(crate) async fn find(admin: &Admin, word: &str, effect: Effect) -> Result<Self> {
        let filter = api::TaskFilter::word(word);
        let api::Cluster { mut tasks, role, .. } = match effect {
            Effect::Reads => admin.describe_even_in_an_outage(filter).await?,
            _ => admin.describe(filter).await?,
        };
        // Names and partners that only look alike to the filter are for `find` to choose among, or to refuse.
        let owners =
            BTreeSet::from_iter(tasks.iter().map(|it| (&it.partner, dap::SliceName::of(&it.task.name).name)));
        let names = BTreeSet::from_iter(tasks.iter().map(|it| &it.task.name));
        if owners.len() > 1 || names.len() < tasks.len() {
            let id = super::task::find(&tasks, word)?.map(|it| it.task.id);
            tasks.retain(|it| Some(it.task.id) == id);
        }
        if effect == Effect::Lasts {
            task_name::check_one_version(word, tasks.iter().map(|it| &*it.task.name))?;
        }
        Ok(Self {
            word: word.into(),
            helper: tasks.first().and_then(|it| it.partner.clone()).filter(|_| role == Role::Leader),
            tasks: tasks.into_iter().map(|it| (it.task.id, it.task.name)).collect(),
        })
    }

    /// The same, but even a single task is called by its ID. Its name may pass to another while a call is on its way.
    pub(super) fn by_id(self) -> Self {
        match &self.tasks[..] {
            [(id, _)] => Self { word: id.to_string(), ..self },
            _ => self,
        }
    }

    /// The word, or after [`Self::by_id`] the ID of a single task.
    pub(super) fn word(&self) -> &str {
        &self.word
    }

    /// A word for one of them, where any will do.
    pub(super) fn any(&self) -> String {
        self.tasks.last().filter(|_| self.is_several()).map_or(self.word.clone(), |(id, _)| id.to_string())
    }

    /// The one call that ends them now, if there is one. A call for each would wait for the lanes each time.
    pub(super) fn retirement(&self) -> Option<api::RetireTasks> {
        let partner = self.helper.clone().filter(|_| self.is_several())?;
        Some(api::RetireTasks { partner, tasks: self.tasks.iter().map(|&(id, _)| id).collect() })
    }

    fn is_several(&self) -> bool {
        self.tasks.len() > 1
    }

    /// The start of a sentence that says what has been done to them.
    pub(super) fn subject(&self) -> String {
        if self.is_several() {
            format!("The {} slices have", self.tasks.len())
        } else {
            "The task has".into()
        }
    }

    /// Makes a call for each, and gives the replies in order. One that fails stops no other.
    pub(crate) async fn each<T>(&self, call: impl AsyncFn(String) -> Result<T>) -> Result<Vec<Whose<T>>> {
        if !self.is_several() {
            return Ok(vec![Whose { task: None, row: call(self.word.clone()).await? }]);
        }
        let calls = stream::iter(&self.tasks).map(|(id, _)| call(id.to_string()));
        let outcomes: Vec<_> = calls.buffered(CALLS_AT_ONCE).collect().await;
        let (mut replies, mut failures) = (Vec::new(), Vec::new());
        for ((_, name), outcome) in self.tasks.iter().zip(outcomes) {
            match outcome {
                Ok(row) => replies.push(Whose { task: Some(name.clone()), row }),
                Err(error) => failures.push((name, error)),
            }
        }
        if let Some((name, error)) = failures.first() {
            bail!(
                "it failed for {} of {} tasks, such as {name}: {error:#}",
                failures.len(),
                self.tasks.len()
            );
        }
        Ok(replies)
    }

    /// The same for a call that gives rows.
    pub(crate) async fn rows<T>(
        &self,
        call: impl AsyncFn(String) -> Result<Vec<T>>,
    ) -> Result<Vec<Whose<T>>> {
        let flat = |Whose { task, row: rows }: Whose<Vec<T>>| {
            rows.into_iter().map(move |row| Whose { task: task.clone(), row })
        };
        Ok(self.each(call).await?.into_iter().flat_map(flat).collect())
    }
}

/// The `table` of each task's rows, under its name if there are several tasks.
pub(crate) fn tables<T>(rows: &[Whose<T>], table: impl Fn(&[&T]) -> String) -> String {
    let one = |rows: &[Whose<T>]| {
        let heading = rows.first().and_then(|it| it.task.as_ref()).map(|name| format!("{name}\n"));
        heading.unwrap_or_default() + &table(&Vec::from_iter(rows.iter().map(|it| &it.row)))
    };
    match rows {
        [] => one(rows),
        _ => Vec::from_iter(rows.chunk_by(|a, b| a.task == b.task).map(one)).join("\n"),
    }
}

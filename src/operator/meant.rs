//! What a command's word for a task means: the slices and versions of one partner's task.
//!
//! Every command that takes such a word resolves it here, and then names tasks only by their IDs. A name may pass to another
//! task while a call is on its way.
//!
//! A launch may also come between that list and the call. So a command that changes tasks looks again, until it finds no more.
//! A slice that is launched after that takes its end, pause and token from the others.

use std::collections::{BTreeMap, BTreeSet};

use admin::{
    Admin,
    api::{self, Call, TaskFilter, TaskInfo},
    setup::task_name,
};
use anyhow::{Result, bail, ensure};
use dap::{Role, SliceName, Task, TaskId, Time};
use serde::Serialize;
use state::{Capability, Format};

/// What a command does to its tasks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Effect {
    /// Nothing. It takes in every version.
    Reads,
    /// Something that can be undone. It takes in every version.
    Changes,
    /// Something that cannot. Its word must leave one version.
    Lasts,
}

/// The tasks that a command's word means.
pub(super) struct Meant<'a> {
    admin: &'a Admin,
    pub word: &'a str,
    /// There is at least one.
    pub ids: Vec<TaskId>,
    /// The same tasks, without their meanings. There is none if the word is an ID that the cluster does not list, such as a
    /// withdrawn task's.
    pub tasks: Vec<TaskInfo>,
    effect: Effect,
    format: Format,
    role: Role,
    time: Option<Time>,
}

/// A row of a reply, with its task's name if there are several.
#[derive(Serialize)]
pub(super) struct Whose<T> {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub task: Option<String>,
    #[serde(flatten)]
    pub row: T,
}

impl<'a> Meant<'a> {
    pub(super) async fn find(admin: &'a Admin, word: &'a str, effect: Effect) -> Result<Self> {
        let filter = TaskFilter::word(word).brief();
        let api::Cluster { mut tasks, format, role, time, fresh, .. } = match effect {
            Effect::Reads => admin.describe_even_in_an_outage(filter).await?,
            _ => admin.describe(filter).await?,
        };
        let meant = task_name::select(word, &tasks, |it| (&it.task, it.partner.as_deref()))?;
        if effect == Effect::Lasts {
            task_name::check_one_version(word, meant.iter().map(|it| &*it.task.name))?;
        }
        let mut ids = Vec::from_iter(meant.iter().map(|it| it.task.id));
        if let Ok(id) = word.parse()
            && (ids.is_empty() || ids == [id])
        {
            // Another task may have that ID as its name.
            tasks.retain(|it| it.task.id == id);
            ids = vec![id];
        } else if ids.is_empty() {
            ensure!(fresh, api::NO_CONTROL);
            let others = admin.describe(TaskFilter::first(TaskFilter::USUAL_LIMIT).brief()).await?.tasks;
            bail!(task_name::unknown(word, others.iter().map(|it| &*it.task.name)));
        }
        Ok(Self { admin, word, ids, tasks, effect, format, role, time })
    }

    /// Other `tasks`, which the same command reaches.
    pub(super) fn others(&self, tasks: Vec<TaskInfo>) -> Self {
        Self { ids: tasks.iter().map(|it| it.task.id).collect(), tasks, ..*self }
    }

    /// The tasks that pass a `filter` now, but for these.
    pub(super) async fn beside(&self, filter: TaskFilter) -> Result<Vec<TaskInfo>> {
        let (mut tasks, own) =
            (self.admin.describe(filter.brief()).await?.tasks, BTreeSet::from_iter(&self.ids));
        tasks.retain(|it| !own.contains(&it.task.id));
        Ok(tasks)
    }

    /// The same for a command that only one of the operators has.
    pub(super) fn at(self, role: Role) -> Result<Self> {
        ensure!(self.role == role, "this command takes the {role}'s profile");
        Ok(self)
    }

    /// The task, for a command that takes no more than one.
    pub(super) fn single(&self) -> Result<TaskId> {
        task_name::single(self.word, Vec::from_iter(&self.tasks), |it| &it.task.name)?;
        Ok(self.ids[0])
    }

    /// A task that stands for all of them in what concerns the other operator. Only those of an agreement share that.
    pub(super) async fn any_of_one_link(&self) -> Result<TaskId> {
        if let [TaskInfo { partner: name @ Some(_), .. }, _, ..] = &self.tasks[..] {
            let partners = self.admin.call(&api::ListPartners { name: name.clone() }).await?.partners;
            if partners.iter().all(|it| it.kind != api::PartnerKind::Group) {
                return Ok(self.one_of_each_version()[0]);
            }
        }
        self.single()
    }

    /// The latest slice of each version that still runs, or else its latest.
    pub(super) fn one_of_each_version(&self) -> Vec<TaskId> {
        let mut tasks = Vec::from_iter(&self.tasks);
        tasks.sort_by_key(|it| it.ends_at.is_none_or(|end| Some(end) > self.time));
        let versions = tasks.iter().map(|it| (SliceName::of(&it.task.name).version, it.task.id));
        let latest = Vec::from_iter(BTreeMap::from_iter(versions).into_values().rev());
        if latest.is_empty() { self.ids.clone() } else { latest }
    }

    /// The one call that ends them now, if there is one. It ends all, even while a lane is down.
    pub(super) fn retirement(&self) -> Option<api::RetireTasks> {
        let [first, _, ..] = &self.tasks[..] else { return None };
        let partner = first.partner.clone().filter(|_| self.role == Role::Leader)?;
        Some(api::RetireTasks { partner, tasks: self.ids.clone() })
    }

    /// The start of a sentence that says what has been done to them.
    pub(super) fn subject(&self) -> String {
        match self.ids.len() {
            1 => "The task has".into(),
            count => format!("The {count} slices have"),
        }
    }

    /// Makes a call for each, and gives the replies in order. One that is refused stops no other.
    pub(super) async fn each<C: Call>(&self, call: impl Fn(String) -> C) -> Result<Vec<C::Reply>> {
        let others = if self.effect == Effect::Reads { "" } else { "it is done for the others, but " };
        self.unless_refused(self.admin.call_each(&self.ids, call).await?, others)
    }

    /// Fails if any of several would be refused. Only a node that can run format 9 answers such a `question`.
    pub(super) async fn judge<C: Call>(&self, question: impl Fn(String) -> C) -> Result<()> {
        if self.ids.len() > 1 && self.format.has(Capability::Format9) {
            self.unless_refused(
                self.admin.call_each(&self.ids, question).await?,
                "nothing has changed, since ",
            )?;
        }
        Ok(())
    }

    fn unless_refused<R>(&self, outcomes: Vec<Result<R>>, preface: &str) -> Result<Vec<R>> {
        let failures = Vec::from_iter(self.tasks.iter().zip(&outcomes).filter(|(_, it)| it.is_err()));
        if let ([(info, Err(error)), ..], 2..) = (&failures[..], outcomes.len()) {
            let (name, all) = (&info.task.name, outcomes.len());
            let preface = if failures.len() < all { preface } else { "" };
            bail!("{preface}it is refused for {} of {all} tasks, such as {name}: {error:#}", failures.len());
        }
        outcomes.into_iter().collect()
    }

    /// Makes a call that changes each, and each that is launched meanwhile.
    pub(super) async fn change<C: Call>(&mut self, call: impl Fn(String) -> C) -> Result<()> {
        self.change_by(async |some| some.each(&call).await.map(drop)).await
    }

    /// The same for any way to `act` on some tasks.
    pub(super) async fn change_by(&mut self, act: impl AsyncFn(&Self) -> Result<()>) -> Result<()> {
        act(self).await?;
        let (word, effect) = (self.word, self.effect);
        let Some(known) = self.tasks.first().map(|it| (it.task.clone(), it.partner.clone())) else {
            return Ok(());
        };
        if effect == Effect::Lasts && !SliceName::of(&known.0.name).is_slice() {
            return Ok(());
        }
        let is_kin = |TaskInfo { task, partner, .. }: &TaskInfo| {
            let both = [(&known.0, known.1.as_deref()), (task, partner.as_deref())];
            // What cannot be undone reaches no other version, and no other task that has taken the name.
            let is_sibling = || {
                task_name::check_one_version(word, both.iter().map(|it| &*it.0.name)).is_ok()
                    && *task == Task { id: task.id, name: task.name.clone(), ..known.0.clone() }
            };
            task_name::select(word, both, |it| *it).is_ok_and(|meant| meant.len() == both.len())
                && (effect != Effect::Lasts || is_sibling())
        };
        let kin = async |tasks: Vec<_>| Ok(tasks.into_iter().filter(is_kin).collect());
        self.catch_up(TaskFilter::word(word), kin, act).await
    }

    /// Has `act` take the further tasks that `pick` finds among those of a `filter`, until there is none. They join these.
    pub(super) async fn catch_up(
        &mut self,
        filter: TaskFilter,
        pick: impl AsyncFn(Vec<TaskInfo>) -> Result<Vec<TaskInfo>>,
        act: impl AsyncFn(&Self) -> Result<()>,
    ) -> Result<()> {
        loop {
            let late = self.others(pick(self.beside(filter.clone()).await?).await?);
            if late.ids.is_empty() {
                return Ok(());
            }
            act(&late).await?;
            self.ids.extend(late.ids);
            self.tasks.extend(late.tasks);
        }
    }

    /// The rows that [`Self::each`] has given for each task, one after another.
    pub(super) fn rows<T>(&self, replies: Vec<Vec<T>>) -> Vec<Whose<T>> {
        let name = |at: usize| (self.ids.len() > 1).then(|| self.tasks[at].task.name.clone());
        let rows =
            replies.into_iter().enumerate().flat_map(|(at, rows)| rows.into_iter().map(move |row| (at, row)));
        rows.map(|(at, row)| Whose { task: name(at), row }).collect()
    }
}

/// The `table` of each task's rows, under its name if there are several tasks.
pub(super) fn tables<T>(rows: &[Whose<T>], table: impl Fn(&[&T]) -> String) -> String {
    let one = |rows: &[Whose<T>]| {
        let heading = rows.first().and_then(|it| it.task.as_ref()).map(|name| format!("{name}\n"));
        heading.unwrap_or_default() + &table(&Vec::from_iter(rows.iter().map(|it| &it.row)))
    };
    match rows {
        [] => one(rows),
        _ => Vec::from_iter(rows.chunk_by(|a, b| a.task == b.task).map(one)).join("\n"),
    }
}

//! The calls that `task apply` makes about one partner.

use std::{collections::BTreeMap, time::Duration};

use aggregator::wire::agreement::{MAX_BODY_BYTES, MAX_TASKS};
use anyhow::{Context, Result, ensure};
use dap::{Role, SliceName};
use state::control::{Launch, Room, TaskSettings};
use tokio::time::Instant;

use super::plan::{Held, Order, shortfall};
use crate::{
    api::{self, Launched, PartnerInfo, PartnerTask, Verdict},
    client::Caller,
};

/// How long a run waits for a Helper that confirms or ends no further task.
const PATIENCE: Duration = Duration::from_secs(30);
/// How long a run that lacks room waits for the Helper to hear of earlier ends. It never does of a task that it has deleted.
const UNTOLD_ENDS_PATIENCE: Duration = Duration::from_secs(5);
/// How often it looks meanwhile.
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// How many tasks one call ends.
const RETIRED_AT_ONCE: usize = 2000;

pub(super) async fn find_partner(admin: &impl Caller, name: Option<String>) -> Result<PartnerInfo> {
    let api::Partners { role, mut partners, .. } = admin.call(&api::ListPartners { name }).await?;
    partners.retain(|it| it.kind == api::PartnerKind::Agreement);
    ensure!(role == Role::Leader, "this profile is a Helper's, and only the Leader applies a task file");
    ensure!(partners.len() < 2, "the cluster has several agreements, so name this file's with --partner");
    partners.pop().context("the cluster has no agreement yet: make one with `splitsum partner propose`")
}

/// A Leader's cluster, and the partner whose tasks a file has.
pub(super) struct Calls<'a, A> {
    pub admin: &'a A,
    pub partner: &'a PartnerInfo,
    /// See [`api::LaunchTasks::slices`].
    pub slices: BTreeMap<String, u64>,
}

impl<A: Caller> Calls<'_, A> {
    pub(super) async fn tasks(&self) -> Result<Held> {
        let (mut tasks, mut after) = (BTreeMap::new(), 0);
        loop {
            let page =
                self.admin.call(&api::ListPartnerTasks { partner: self.partner.name.clone(), after }).await?;
            let Some(last) = page.last() else { return Ok(tasks) };
            after = last.number;
            tasks.extend(page.into_iter().map(|task| (task.name.clone(), task)));
        }
    }

    /// The verdict on each launch, and the room that the Helper had at last.
    pub(super) async fn launch(&self, mut rest: &[&Launch], is_trial: bool) -> Result<Launched> {
        let mut all =
            Launched { verdicts: Vec::new(), helper_had: Default::default(), room: Room::UNLIMITED };
        while !rest.is_empty() {
            let mut bytes = 0;
            let fits = |launch: &&&Launch| {
                let before = bytes;
                bytes += serde_json::to_vec(launch).map_or(0, |text| text.len());
                // That leaves room for the task that passes the mark, however many labels it has.
                before < MAX_BODY_BYTES / 2
            };
            let (tasks, later) = rest.split_at(rest.iter().take(MAX_TASKS).take_while(fits).count());
            let names = tasks.iter().map(|launch| SliceName::of(&launch.task.name).whole());
            let slices =
                names.filter_map(|name| self.slices.get(&name).map(|&count| (name, count))).collect();
            let tasks = tasks.iter().copied().cloned().collect();
            let call = api::LaunchTasks { partner: self.partner.name.clone(), tasks, slices };
            let launched = match is_trial {
                true => self.admin.call(&api::JudgeTasks(call)).await?,
                false => self.admin.call(&call).await?,
            };
            all.verdicts.extend(launched.verdicts);
            all.helper_had.extend(launched.helper_had);
            (rest, all.room) = (later, launched.room);
        }
        Ok(all)
    }

    /// Has both operators judge the orders, and changes nothing there.
    pub(super) async fn judge(&self, orders: &mut [Order<'_>]) -> Result<Launched> {
        let mut judged = self.launch(&Vec::from_iter(orders.iter().map(|it| &it.launch)), true).await?;
        self.try_other_ages(orders, &mut judged).await?;
        let wanted = judged.verdicts.iter().filter(|it| judged.needs_room(it)).count();
        if shortfall(judged.room, wanted) > 0 && self.partner.untold_ends > 0 {
            wait_while_falling(UNTOLD_ENDS_PATIENCE, async || Ok(self.info().await?.untold_ends)).await?;
            judged.room = self.room().await?;
        }
        Ok(judged)
    }

    /// A task whose file names no age has a week or a shorter default, by the release that launched it. This cluster cannot say
    /// which if it has forgotten the task. So a refused one is judged with the other, and gets that if it passes.
    async fn try_other_ages(&self, orders: &mut [Order<'_>], judged: &mut Launched) -> Result<()> {
        let refused =
            (0..orders.len()).filter(|&place| matches!(judged.verdicts[place], Verdict::Refused(_)));
        let others = Vec::from_iter(refused.filter_map(|place| {
            let Order { spec, launch, .. } = &orders[place];
            let ages = [None, Some(TaskSettings::DEFAULT_MAX_REPORT_AGE_SECS)]
                .map(|held| spec.max_report_age_secs(held));
            let other = ages.into_iter().find(|&age| age != launch.max_report_age_secs)?;
            Some((place, Launch { max_report_age_secs: other, ..launch.clone() }))
        }));
        let answers = self.launch(&Vec::from_iter(others.iter().map(|(_, launch)| launch)), true).await?;
        judged.helper_had.extend(answers.helper_had);
        for ((place, launch), verdict) in others.into_iter().zip(answers.verdicts) {
            if !matches!(verdict, Verdict::Refused(_)) {
                (orders[place].launch, judged.verdicts[place]) = (launch, verdict);
            }
        }
        Ok(())
    }

    pub(super) async fn retire(&self, all: &[&PartnerTask]) -> Result<()> {
        for tasks in all.chunks(RETIRED_AT_ONCE) {
            let tasks = tasks.iter().map(|it| it.id).collect();
            self.admin.call(&api::RetireTasks { partner: self.partner.name.clone(), tasks }).await?;
        }
        Ok(())
    }

    async fn info(&self) -> Result<PartnerInfo> {
        find_partner(self.admin, Some(self.partner.name.clone())).await
    }

    async fn room(&self) -> Result<Room> {
        let nothing = api::LaunchTasks {
            partner: self.partner.name.clone(),
            tasks: Vec::new(),
            slices: BTreeMap::new(),
        };
        Ok(self.admin.call(&api::JudgeTasks(nothing)).await?.room)
    }

    pub(super) async fn await_room(&self, wanted: usize) -> Result<()> {
        wait_for("hear of the end of", async || Ok(shortfall(self.room().await?, wanted))).await
    }

    /// Waits until the Helper has confirmed every task but so many that are `spared`, since those are about to be pruned.
    pub(super) async fn await_confirmation(&self, spared: &[String]) -> Result<()> {
        let unconfirmed = async || match self.info().await?.unconfirmed {
            all if all == 0 || all > spared.len() => Ok(all),
            _ => {
                let mut tasks = self.tasks().await?;
                spared.iter().for_each(|name| _ = tasks.remove(name));
                Ok(tasks.values().filter(|it| it.is_unconfirmed).count())
            }
        };
        wait_for("confirm", unconfirmed).await
    }
}

/// Waits for `count` to reach zero, and fails if it stops falling.
async fn wait_for(step: &str, count: impl AsyncFn() -> Result<usize>) -> Result<()> {
    let left = wait_while_falling(PATIENCE, count).await?;
    ensure!(
        left == 0,
        "the Helper has yet to {step} {left} tasks: mend what `splitsum status` shows, and run this again"
    );
    Ok(())
}

/// Waits until `count` is zero, or has not fallen for this long, and returns it.
async fn wait_while_falling(patience: Duration, count: impl AsyncFn() -> Result<usize>) -> Result<usize> {
    let (mut least, mut since) = (usize::MAX, Instant::now());
    loop {
        let left = count().await?;
        if left < least {
            (least, since) = (left, Instant::now());
        }
        if left == 0 || since.elapsed() >= patience {
            return Ok(left);
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

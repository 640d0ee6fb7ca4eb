//! Each kind of rollback, at each operator, in each batch mode, with a task that runs, has ended or has been forgotten.
//!
//! The operators then take the manual's steps. Each acknowledged report must be in a result, or the collector must be told that it
//! may be lost. Alarms must end, and what comes later must be exact and unmarked.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use aggregator::AlarmKind;
use dap::{Bucket, Draft, Interval, JobId, Obstacle, ProblemType};
use state::{
    GroupId, GroupKind,
    control::{AcceptRestore, HearTestimony, Recollection, RetireTasks, Timeline},
};
use tokio::time::sleep;

use crate::{
    harness::*,
    recovering::{lengths, put_back, recover},
    restoring::{
        BUCKET_SECS, counted, expose_old_copy, long_buckets, next_bucket, testimony_of_another_history,
    },
    selected::of_five,
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Cause {
    Restore,
    RecoverAll,
    /// Only the lanes or the shards, which hold the sums.
    RecoverSums,
    OldDisks,
    OldDisksAndDropReports,
    /// The operator chooses nothing, and puts the newest disks back after most of an hour.
    RecoverAllUndone,
    /// The same.
    OldDisksUndone,
}

/// What had become of the task.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Life {
    Running,
    Ended,
    /// It is newer than what the cluster goes back to, and is launched again.
    Forgotten,
    /// The same, but it had ended, and so never is.
    ForgottenAndEnded,
    /// The Helper has forgotten it, and the Leader runs `task apply` before the Helper's operator has chosen anything.
    ForgottenAndApplied,
    /// The same, and the Helper has no other task.
    AloneAndApplied,
}

struct Story<'a> {
    sim: &'a Arc<Sim>,
    task: Arc<TaskInfo>,
    /// How many reports of each bucket have been acknowledged.
    acknowledged: BTreeMap<Bucket, u64>,
    /// How far the collector has come: a bucket, or a selected batch's number.
    next: u64,
    /// How many reports it has had in results.
    collected: u64,
}

impl Story<'_> {
    /// Has reports of a new bucket acknowledged and counted.
    async fn count(&mut self, count: u64) {
        next_bucket(self.sim, &self.task).await;
        self.add(count).await;
    }

    /// The same in the present bucket.
    async fn add(&mut self, count: u64) {
        let (sim, task, time) = (self.sim, &self.task, self.sim.leader.time());
        for _ in 0..count {
            until("an upload is taken", async || sim.try_to_store(task, time, 1).await == 1).await;
        }
        *self.acknowledged.entry(task.dap.bucket_of(time)).or_default() += count;
        sleep(secs(20)).await;
    }

    /// Collects as a follower does, up to the present. Returns whether it has been told of any loss.
    async fn follow(&mut self) -> bool {
        next_bucket(self.sim, &self.task).await;
        match self.task.dap.is_leader_selected() {
            true => self.follow_batches().await,
            false => self.follow_buckets().await,
        }
    }

    async fn follow_buckets(&mut self) -> bool {
        let (sim, task, mut is_told) = (self.sim, &self.task, false);
        let present = task.dap.bucket_of(sim.leader.time());
        for (&bucket, &acknowledged) in self.acknowledged.range(Bucket(self.next)..present) {
            let id = JobId(sim.env.bytes());
            let ask = async || sim.try_interval(task, id, Interval::of(bucket)).await;
            let is_final = |told: &Told| told.as_ref().err().is_none_or(|it| it.obstacle.is_some());
            match until("a bucket has its answer", async || ask().await.filter(is_final)).await {
                Ok((count, is_marked)) => {
                    assert!(
                        count == acknowledged || is_marked && count < acknowledged,
                        "{count} of {acknowledged}"
                    );
                    (self.collected, is_told) = (self.collected + count, is_told || is_marked);
                }
                Err(refusal) => {
                    // The operator who drops reports is told that their buckets expire.
                    let obstacle = refusal.obstacle.as_deref();
                    assert!(
                        matches!(obstacle, Some(Obstacle::Lost { .. } | Obstacle::Expired { .. })),
                        "{refusal:?}"
                    );
                    is_told = true;
                }
            }
        }
        self.next = present.0;
        is_told
    }

    async fn follow_batches(&mut self) -> bool {
        let mut is_told = false;
        loop {
            let ask = async || self.sim.try_batch(&self.task, self.next as u32).await;
            let is_final = |told: &Told| {
                told.as_ref().err().is_none_or(|it| {
                    it.obstacle.is_some()
                        || it.is(ProblemType::InvalidBatchSize) && !it.detail.contains("verified")
                })
            };
            let told = until("a batch has its answer", async || ask().await.filter(is_final)).await;
            self.next = match told.map_err(|refusal| refusal.obstacle.map(|it| *it)) {
                Ok((count, is_marked)) => {
                    (self.collected, is_told) = (self.collected + count, is_told || is_marked);
                    self.next + 1
                }
                Err(Some(Obstacle::LostBefore { batch })) => (is_told = true, batch.into()).1,
                Err(Some(Obstacle::Lost { .. })) => (is_told = true, self.next + 1).1,
                Err(None | Some(Obstacle::Ended | Obstacle::Short)) => return is_told,
                Err(other) => panic!("batch {} is refused: {other:?}", self.next),
            };
        }
    }
}

/// Does what `task recover` does, until no task is stopped.
async fn recover_tasks(cluster: &Cluster, expires: bool) {
    for _ in 0..3 {
        sleep(secs(30)).await;
        let partners = cluster.metadata().partners.keys().copied().collect();
        cluster.order(&AcceptRestore { partners, expires }).await;
    }
}

async fn tell(sim: &Arc<Sim>, spec: TaskSpec, cause: Cause, at_leader: bool, life: Life) {
    sim.wire.is_unrecorded.store(true, Relaxed);
    let (partnership, cluster) =
        (sim.agree("p", LIMITS).await, if at_leader { &sim.leader } else { &sim.helper });
    let launch = sim.launch_of(&partnership, "t", &spec);
    // A Helper is asked about its past only while it has a task.
    if life != Life::AloneAndApplied {
        sim.launch(&partnership, sim.launch_of(&partnership, "other", &spec)).await;
    }
    let copy = async || {
        let groups =
            [GroupKind::Control, GroupKind::Lane, GroupKind::Shard].map(|kind| lengths(cluster, kind));
        (groups.concat(), if cause == Cause::Restore { Some(cluster.back_up(&[]).await) } else { None })
    };
    sleep(secs(5)).await;
    let is_forgotten = !matches!(life, Life::Running | Life::Ended);
    let early = if is_forgotten { Some(copy().await) } else { None };
    let task = sim.launch(&partnership, launch.clone()).await;
    let next = u64::from(task.dap.is_leader_selected());
    let mut story = Story { sim, task, acknowledged: BTreeMap::new(), next, collected: 0 };

    // The copy has a batch half filled. By the loss that has been released, another waits, and a third is half filled.
    story.count(3).await;
    let (mut kept, backup) = if let Some(early) = early { early } else { copy().await };
    story.add(2).await;
    assert!(!story.follow().await && story.collected == 5);
    story.count(5).await;
    story.count(3).await;
    let has_ended = matches!(life, Life::Ended | Life::ForgottenAndEnded);
    let end = async |task: &TaskInfo| {
        let tasks = Vec::from_iter(sim.leader.metadata().tasks.key_of(&task.dap.id));
        sim.leader.order(&RetireTasks { tasks, now: sim.leader.time() }).await;
    };
    if has_ended {
        end(&story.task).await;
    }
    sleep(secs(90)).await;

    kept.retain(|&(id, _)| cause != Cause::RecoverSums || id != GroupId::CONTROL);
    let newest = Vec::from_iter(kept.iter().map(|&(id, _)| (id, cluster.group(id, |it| it.set_aside()))));
    match (cause, backup) {
        (_, Some(backup)) => sim.restore(cluster, &backup, Some(cluster.destroy())).await,
        (Cause::RecoverAll | Cause::RecoverAllUndone | Cause::RecoverSums, _) => {
            recover(cluster, &kept).await
        }
        _ => put_back(cluster, &kept).await,
    }
    if matches!(life, Life::ForgottenAndApplied | Life::AloneAndApplied) {
        sleep(secs(60)).await;
        sim.launch_all(&partnership, std::slice::from_ref(&launch), false).await;
    }
    if matches!(cause, Cause::RecoverAllUndone | Cause::OldDisksUndone) {
        sleep(secs(40 * 60)).await;
        cluster.destroy();
        newest.into_iter().for_each(|(id, put_back)| cluster.group(id, |it| put_back(it, &cluster.env)));
        cluster.heal();
        sleep(secs(60)).await;
        // The partner remembers a recovery, which the newest disks lack.
        let is_marked = cause == Cause::RecoverAllUndone;
        if is_marked {
            recover_tasks(cluster, false).await;
        }
        assert!(!cluster.has_alarm(AlarmKind::ClusterRestored));
        if !has_ended {
            story.count(2).await;
        }
        assert!(!story.follow().await || is_marked, "a result is marked or lost");
        let unfilled = if has_ended && story.task.dap.is_leader_selected() { 3 } else { 0 };
        return assert_eq!(story.collected + unfilled, story.acknowledged.values().sum::<u64>());
    }
    recover_tasks(cluster, cause == Cause::OldDisksAndDropReports).await;
    match life {
        Life::Running | Life::ForgottenAndEnded => {}
        Life::Ended => end(&story.task).await,
        Life::Forgotten | Life::ForgottenAndApplied | Life::AloneAndApplied => {
            let verdicts = sim.launch_all(&partnership, &[launch], false).await;
            assert!(verdicts[0].id().is_some(), "{verdicts:?}");
        }
    }

    // The next results may still be marked, and a selected task that has lost its IDs takes no report for a day.
    let is_selected = story.task.dap.is_leader_selected();
    let closes_a_day = is_forgotten || matches!(cause, Cause::Restore | Cause::OldDisksAndDropReports);
    sim.skip(secs(if is_selected && closes_a_day { DAY_SECS } else { 0 } + 2 * BUCKET_SECS)).await;
    if !has_ended {
        // Late reports fill a bucket that has been emptied, as joining it to the next would.
        let (&last, acknowledged) = story.acknowledged.iter_mut().next_back().unwrap();
        *acknowledged += sim
            .try_to_store(&story.task, story.task.dap.start_of(last), if is_selected { 0 } else { 2 })
            .await;
        story.count(5).await;
    }
    let is_told = story.follow().await;
    let in_unfilled_batch = if is_selected { 4 } else { 0 };
    let missing = story.acknowledged.values().sum::<u64>().checked_sub(story.collected);
    assert!(
        missing.is_some_and(|it| is_told || it <= in_unfilled_batch),
        "{missing:?} reports are lost unseen"
    );

    if !has_ended {
        // A batch that was left unfilled may have earlier reports.
        if is_selected {
            story.count(5).await;
            story.follow().await;
        }
        let before = story.collected;
        story.count(5).await;
        assert!(!story.follow().await, "a later batch is marked or lost");
        assert_eq!(story.collected, before + 5);
    }
    let key = sim.leader.metadata().tasks.key_of(&story.task.dap.id).unwrap();
    let ledger = sim.leader.any_node().unwrap().ledger(key).await.unwrap();
    assert!(
        ledger.iter().all(|row| row.counts.rejected.is_empty()),
        "valid reports are rejected: {ledger:?}"
    );
    for cluster in [&sim.leader, &sim.helper].into_iter().filter(|it| it.metadata().backups.are_in_use) {
        cluster.back_up(&[]).await;
    }
    sleep(secs(120)).await;
    let nodes = [sim.leader.nodes(), sim.helper.nodes()].concat();
    let alarms = Vec::from_iter(nodes.iter().flat_map(|node| node.alarms()).map(|it| it.detail));
    assert!(alarms.is_empty(), "{alarms:?}");
}

fn cross(cause: Cause, at_leader: bool) {
    let mut failures = Vec::new();
    for life in
        [Life::Running, Life::Ended, Life::Forgotten, Life::ForgottenAndEnded, Life::ForgottenAndApplied]
    {
        // Only control can forget a task, and no collector asks for one that its Leader lacks.
        let is_forgotten = !matches!(life, Life::Running | Life::Ended);
        if is_forgotten && (cause == Cause::RecoverSums || at_leader && life != Life::Forgotten) {
            continue;
        }
        for (is_selected, draft) in [(false, Draft::V09), (true, Draft::V18)] {
            let mut spec = TaskSpec { precision_secs: BUCKET_SECS, ..TaskSpec::new(draft) };
            is_selected.then(|| of_five(&mut spec));
            let story = async |env| {
                tell(&Sim::start(&env, &Setup::new([])).await, spec, cause, at_leader, life).await
            };
            failures.extend(run(0, story).err().map(|it| format!("{life:?}, selected: {is_selected}: {it}")));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

macro_rules! crosses {
    ($($name:ident: $cause:ident, $at_leader:literal;)*) => {$(
        #[test]
        fn $name() {
            cross(Cause::$cause, $at_leader);
        }
    )*};
}

crosses! {
    a_leaders_restore_hides_no_loss_and_spoils_nothing_later: Restore, true;
    a_helpers_restore_hides_no_loss_and_spoils_nothing_later: Restore, false;
    a_leaders_recovery_hides_no_loss_and_spoils_nothing_later: RecoverAll, true;
    a_helpers_recovery_hides_no_loss_and_spoils_nothing_later: RecoverAll, false;
    a_recovery_of_lanes_hides_no_loss_and_spoils_nothing_later: RecoverSums, true;
    a_recovery_of_shards_hides_no_loss_and_spoils_nothing_later: RecoverSums, false;
    a_leaders_old_disks_hide_no_loss_and_spoil_nothing_later: OldDisks, true;
    a_helpers_old_disks_hide_no_loss_and_spoil_nothing_later: OldDisks, false;
    dropping_the_reports_of_a_leaders_old_disks_spoils_nothing_later: OldDisksAndDropReports, true;
    dropping_the_reports_of_a_helpers_old_disks_spoils_nothing_later: OldDisksAndDropReports, false;
    a_leaders_newest_disks_lose_nothing_by_a_recovery: RecoverAllUndone, true;
    a_helpers_newest_disks_lose_nothing_by_a_recovery: RecoverAllUndone, false;
    a_leaders_newest_disks_lose_nothing_by_old_ones: OldDisksUndone, true;
    a_helpers_newest_disks_lose_nothing_by_old_ones: OldDisksUndone, false;
}

#[test]
fn a_helper_at_format_8_launches_no_selected_task_until_its_operator_has_chosen() {
    for is_recovered in [false, true] {
        scenario(Setup { format: state::Format::V8, ..Setup::new([]) }, async |sim| {
            sim.wire.is_unrecorded.store(true, Relaxed);
            let (partnership, helper) = (sim.agree("p", LIMITS).await, &sim.helper);
            let (hourly, mut selected) = (TaskSpec::new(Draft::V18), TaskSpec::new(Draft::V18));
            of_five(&mut selected);
            let launches = [("held", selected), ("hourly", hourly), ("selected", selected)]
                .map(|(name, spec)| sim.launch_of(&partnership, name, &spec));
            let are_taken = async || {
                let verdicts = sim.launch_all(&partnership, &launches, false).await;
                Vec::from_iter(verdicts.iter().map(|it| it.id().is_some()))
            };
            sim.launch(&partnership, launches[0].clone()).await;
            sleep(secs(5)).await;
            let kept = lengths(helper, GroupKind::Control);
            sleep(secs(180)).await;
            if is_recovered {
                recover(helper, &kept).await
            } else {
                put_back(helper, &kept).await
            }
            until("the tasks stop", async || helper.has_alarm(AlarmKind::ClusterRestored)).await;
            assert_eq!(are_taken().await, [true, true, false]);
            recover_tasks(helper, false).await;
            assert_eq!(are_taken().await, [true; 3]);
        });
    }
}

/// A known issue: with no task to stop, the Helper does not ask its operator to choose. The Leader closes a day of buckets for good.
#[test]
#[should_panic = "never true that an upload is taken"]
fn a_helpers_newest_disks_lose_nothing_by_a_relaunch_of_its_only_task() {
    let mut spec = TaskSpec { precision_secs: BUCKET_SECS, ..TaskSpec::new(Draft::V18) };
    of_five(&mut spec);
    scenario(Setup::new([]), async |sim| {
        tell(sim, spec, Cause::RecoverAllUndone, false, Life::AloneAndApplied).await
    });
}

#[test]
fn a_sealed_batch_that_a_restore_empties_is_called_lost_once_its_task_has_ended() {
    for at_leader in [false, true] {
        each_draft_with(long_buckets, async |sim, task| {
            sim.wire.is_unrecorded.store(true, Relaxed);
            let cluster = if at_leader { &sim.leader } else { &sim.helper };
            let (backup, (time, bucket)) = (cluster.back_up(&[]).await, next_bucket(sim, task).await);
            assert_eq!(sim.try_to_store(task, time, 4).await, 4);
            sleep(secs(20)).await;
            let (lost_at, id) = (cluster.destroy(), JobId([1; 16]));
            if !at_leader {
                assert_eq!(sim.try_to_store(task, time, 1).await, 1);
                next_bucket(sim, task).await;
                let is_sealed = || !sim.leader.metadata().tasks[&task.key].closed.is_open(bucket.start);
                until("it is sealed", async || {
                    sim.try_interval(task, id, bucket).await.is_none() && is_sealed()
                })
                .await;
            }
            sim.restore(cluster, &backup, Some(lost_at)).await;
            sleep(secs(60)).await;
            sim.leader.order(&RetireTasks { tasks: vec![task.key], now: sim.leader.time() }).await;
            next_bucket(sim, task).await;
            next_bucket(sim, task).await;
            for (asked, first) in [
                (Interval { end: bucket.end.next(), ..bucket }, Some(task.dap.start_of(bucket.start))),
                (bucket, None),
            ] {
                let id = JobId(sim.env.bytes());
                let told = until("it is refused", async || sim.try_interval(task, id, asked).await).await;
                assert_eq!(told.unwrap_err().obstacle.as_deref(), Some(&Obstacle::Lost { first }));
            }
            let rest = until("so is the rest", async || {
                sim.try_interval(task, JobId([2; 16]), Interval::of(bucket.end)).await
            })
            .await;
            assert_eq!(rest.unwrap_err().obstacle.as_deref(), Some(&Obstacle::Ended));
            assert!(!sim.leader.has_alarm(AlarmKind::BatchRefused));
        });
    }
}

#[test]
fn a_partner_with_no_task_that_exposes_old_disks_raises_the_alarm_and_marks_no_later_bucket() {
    scenario(Setup::new([]), async |sim| {
        sim.wire.is_unrecorded.store(true, Relaxed);
        let (spec, helper) =
            (TaskSpec { precision_secs: BUCKET_SECS, ..TaskSpec::new(Draft::V18) }, &sim.helper);
        let (task, partnership) = (&sim.add_task(&spec).await, sim.agree("p", LIMITS).await);
        let kept = [GroupKind::Control, GroupKind::Shard].map(|kind| lengths(helper, kind)).concat();
        sim.launch(&partnership, sim.launch_of(&partnership, "forgotten", &spec)).await;
        sleep(secs(180)).await;
        put_back(helper, &kept).await;
        until("both partners have exposed it", async || helper.metadata().exposing_partners().count() == 2)
            .await;
        let partners = vec![helper.metadata().tasks[&task.key].partner];
        helper.order(&AcceptRestore { partners, expires: false }).await;
        sleep(secs(5)).await;
        assert!(helper.nodes()[0].alarms().iter().any(|it| it.detail.ends_with("stopped: p/*")));
        next_bucket(sim, task).await;
        let (time, later) = next_bucket(sim, task).await;
        assert_eq!(sim.try_to_store(task, time, 3).await, 3);
        let told =
            until("it has a result", async || sim.try_interval(task, JobId([1; 16]), later).await).await;
        assert_eq!(told.unwrap(), (3, false));
    });
}

#[test]
fn each_of_hundreds_of_partners_exposes_the_loss_of_two_minutes() {
    scenario(Setup::new(vec![TaskSpec::new(Draft::V18); 300]), async |sim| {
        sleep(secs(15)).await;
        let kept = lengths(&sim.helper, GroupKind::Control);
        sleep(secs(100)).await;
        put_back(&sim.helper, &kept).await;
        sleep(secs(30)).await;
        assert_eq!(sim.helper.metadata().exposing_partners().count(), 300);
    });
}

#[test]
fn no_report_joins_a_batch_of_which_a_recovered_leader_has_forgotten_jobs() {
    for kinds in [&[GroupKind::Lane][..], &[GroupKind::Lane, GroupKind::Control], &[GroupKind::Control]] {
        each_draft_with(of_five, async |sim, task| {
            sim.wire.is_unrecorded.store(true, Relaxed);
            let mut story =
                Story { sim, task: task.clone(), acknowledged: BTreeMap::new(), next: 1, collected: 0 };
            story.add(2).await;
            let kept = Vec::from_iter(kinds.iter().flat_map(|&kind| lengths(&sim.leader, kind)));
            story.add(1).await;
            recover(&sim.leader, &kept).await;
            recover_tasks(&sim.leader, false).await;
            // If the lanes have all three reports, their batch is sound.
            let later = if kinds == [GroupKind::Control] { 2 } else { 5 };
            story.count(later).await;
            story.follow().await;
            assert_eq!(story.collected, 5, "{kinds:?}");
        });
    }
}

#[test]
fn an_old_copy_that_was_exposed_before_the_raise_marks_no_later_bucket() {
    let spec = TaskSpec { precision_secs: BUCKET_SECS, ..TaskSpec::new(Draft::V18) };
    scenario(Setup { format: state::Format::V8, ..Setup::new([spec, spec]) }, async |sim| {
        let (helper, task) = (&sim.helper, &sim.task(0));
        let (time, earlier) = sim.past(task);
        counted(sim, task, time, 3).await;
        expose_old_copy(sim, helper.metadata().tasks[&sim.task(1).key].partner).await;
        helper.raise_format().await;
        assert!(sim.collect(task, earlier).await.unwrap().incomplete);
        next_bucket(sim, task).await;
        let (time, later) = next_bucket(sim, task).await;
        counted(sim, task, time, 3).await;
        assert!(!sim.collect(task, later).await.unwrap().incomplete);
    });
}

#[test]
fn only_a_partners_first_word_after_the_raise_marks_other_results_without_proof() {
    for is_first in [true, false] {
        let spec = TaskSpec { precision_secs: BUCKET_SECS, ..TaskSpec::new(Draft::V18) };
        scenario(Setup { format: state::Format::V8, ..Setup::new([spec, spec]) }, async |sim| {
            let (helper, task) = (&sim.helper, &sim.task(0));
            let (time, batch) = sim.past(task);
            counted(sim, task, time, 3).await;
            sleep(secs(30)).await;
            let partner = helper.metadata().tasks[&sim.task(1).key].partner;
            let (mut memory, lost) = (Recollection::default(), testimony_of_another_history(helper, partner));
            memory.hear(&Timeline::default(), None, &lost);

            *sim.wire.link_fails.lock() = is_first.then_some("refused");
            helper.raise_format().await;
            sleep(secs(30)).await;
            let testimony = memory.testimony(&Timeline::default());
            helper.order(&HearTestimony { partner, testimony, now: helper.time() }).await;
            assert!(helper.metadata().exposing_partners().eq([partner]));
            *sim.wire.link_fails.lock() = None;
            assert_eq!(sim.collect(task, batch).await.unwrap().incomplete, is_first);
        });
    }
}

/// A known issue: the Leader does not hear of the recovery.
#[test]
#[should_panic = "later reports are lost"]
fn nor_does_one_join_a_batch_of_which_a_recovered_helper_has() {
    each_draft_with(of_five, async |sim, task| {
        sim.wire.is_unrecorded.store(true, Relaxed);
        let mut story =
            Story { sim, task: task.clone(), acknowledged: BTreeMap::new(), next: 1, collected: 0 };
        let kept = lengths(&sim.helper, GroupKind::Shard);
        story.add(3).await;
        recover(&sim.helper, &kept).await;
        recover_tasks(&sim.helper, false).await;
        story.count(5).await;
        story.follow().await;
        assert_eq!(story.collected, 5, "later reports are lost");
    });
}

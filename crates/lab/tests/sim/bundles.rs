//! Bundles that meet a Helper's checks and limits, a restore, or the deletion of their tasks.

use std::{num::NonZeroU32, sync::Arc};

use aggregator::{
    AlarmKind, Trouble,
    wire::{
        agreement,
        bundle::{Answers, JobAnswer},
    },
};
use bytes::Bytes;
use dap::{Draft, Interval, Media, Vdaf};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use state::{
    NodeId, Several,
    control::{Agreement, ChangePartner, DeleteTasks, PartnerChange},
    lane::{CreateJob, ReadBacklog},
};
use tokio::time::{Duration, Instant, sleep};

use crate::{
    harness::*,
    sweeps::{TASKS, assert_counts, fill},
};

/// How many of the tasks get reports. With more than eight, their jobs do not soon go on by themselves.
const USED: usize = 20;

/// With one shard at the Helper, a run replays exactly.
fn bundled(story: impl AsyncFnOnce(&Arc<Sim>, &[Arc<TaskInfo>])) {
    scenario(Setup { shards: [3, 1], ..Setup::new([]) }, async |sim| {
        let spec = |draft| TaskSpec { precision_secs: 600, min_batch_size: 2, ..TaskSpec::new(draft) };
        let specs = [Draft::V09, Draft::V18].map(spec).repeat(USED / 2);
        story(sim, &sim.launch_among(&specs, TASKS).await).await;
    });
}

/// Puts two reports of each task into one lane, and so into one bundle.
async fn fill_one_lane(sim: &Sim, tasks: &[Arc<TaskInfo>], time: dap::Time) {
    let upload = async |task| sim.upload(NodeId(1), &sim.reports(task, time, 2)).await;
    let outcomes = join_all(tasks.iter().map(upload)).await.concat();
    assert!(outcomes.iter().all(|&it| it == Upload::Stored));
}

async fn change(cluster: &Cluster, change: PartnerChange) {
    cluster.order(&ChangePartner { partner: "p".into(), change }).await.unwrap();
    sleep(secs(3)).await;
}

fn aggregated(cluster: &Cluster) -> usize {
    cluster.nodes().iter().map(|node| node.reports_aggregated() as usize).sum()
}

fn has_trouble(sim: &Sim, trouble: Trouble) -> bool {
    sim.leader.nodes().iter().flat_map(|node| node.alarms()).any(|alarm| alarm.trouble == trouble)
}

/// A request of a partner with this `token`.
fn request(agreed: &Agreement, token: &str, body: Bytes) -> http::Request<Bytes> {
    let request = http::Request::post(format!("/{}{}", agreement::RESOURCE, hex::encode(agreed.id.0)))
        .header("authorization", format!("Bearer {token}"))
        .header("content-type", Media::JobRequest.name(Draft::V18));
    request.body(body).unwrap()
}

/// The Helper's answers to such a request.
pub async fn answers<T: DeserializeOwned>(sim: &Sim, agreed: &Agreement, token: &str, body: Vec<u8>) -> T {
    let reply = sim.helper.serve(sim.helper.any_id(), request(agreed, token, body.clone().into())).await;
    agreement::answers_in(agreed, &body, reply.unwrap().body()).unwrap()
}

#[test]
fn a_helper_judges_no_job_of_another_partner_s_task_or_with_a_wrong_fingerprint() {
    bundled(async |sim, tasks| {
        let own = sim.helper.metadata().partner_named("p").unwrap().1.agreement.clone().unwrap();
        let (stranger, caught) = (sim.agree("q", LIMITS).await, Arc::new(Mutex::new(None::<Bytes>)));
        let catch = caught.clone();
        sim.wire.script(move |sent| {
            catch.lock().get_or_insert(sent.request.body().clone());
            Act::Lose
        });
        fill_one_lane(sim, tasks, sim.past(&tasks[0]).0).await;
        let body = until("a bundle is sent", async || caught.lock().clone()).await;
        let bundle = || agreement::bundle_in(&own, &body).unwrap();

        // Each job goes under the name of the next task of its draft, with its own task's fingerprint.
        let mut misnamed = bundle();
        for job in &mut misnamed.jobs {
            let at = tasks.iter().position(|task| task.dap.id == job.task).unwrap();
            job.task = tasks[(at + 2) % USED].dap.id;
        }
        for (agreed, token, bundle) in
            [(&stranger.agreement, "q-token", bundle()), (&own, "p-token", misnamed)]
        {
            let answers: Answers =
                answers(sim, agreed, token, agreement::request_with(agreed, bundle, [1; 16])).await;
            assert_eq!(answers.jobs.iter().filter(|it| matches!(it, JobAnswer::Refused)).count(), USED);
        }
        for task in tasks {
            assert_eq!(sim.counts(&sim.helper, task).await.stored, 0);
        }
        sim.wire.heal();
        assert_counts(sim, tasks, 2).await;
    });
}

/// Has one node of the Helper answer, all at once, the bundles that so many reports of 18 KB for each task make. `check` gets how
/// long that took, and how many entries of the one shard.
fn answering(reports: usize, check: impl FnOnce(Duration, usize)) {
    scenario(Setup { shards: [3, 1], ..Setup::new([]) }, async |sim| {
        const WIDE: Vdaf = Vdaf::Histogram { length: 1000, chunk_length: 32 };
        let specs = [TaskSpec { vdaf: &WIDE, ..TaskSpec::new(Draft::V18) }; USED];
        let tasks = sim.launch_among(&specs, TASKS).await;
        let own = sim.helper.metadata().partner_named("p").unwrap().1.agreement.clone().unwrap();
        let caught = Arc::new(Mutex::new(Vec::<(Bytes, usize)>::new()));
        let catch = caught.clone();
        sim.wire.script(move |sent| {
            catch.lock().push((sent.request.body().clone(), sent.reports.len()));
            Act::Lose
        });
        let uploads = Vec::from_iter(tasks.iter().map(|it| sim.reports(it, sim.past(it).0, reports)));
        join_all(uploads.iter().map(|reports| sim.upload(NodeId(1), reports))).await;
        let sent = || caught.lock().iter().map(|(_, count)| count).sum::<usize>();
        until("every report is in a bundle", async || sent() == USED * reports).await;
        let (began, before, bundles) =
            (Instant::now(), sim.helper.entries::<Several>(), caught.lock().clone());
        let answer = |(body, _): (Bytes, _)| sim.helper.serve(NodeId(1), request(&own, "p-token", body));
        assert!(
            join_all(bundles.into_iter().map(answer)).await.iter().flatten().all(|it| it.status() == 200)
        );
        check(began.elapsed(), sim.helper.entries::<Several>() - before);
        sim.wire.heal();
        assert_counts(sim, &tasks, reports as u64).await;
    });
}

#[test]
fn bundles_wait_for_the_helper_s_three_rounds_only_while_they_hold_little_memory() {
    let period = Duration::from_millis(250);
    answering(10, |took, entries| assert!(took > period && entries == 3, "{took:?}, {entries}"));
    answering(26, |took, entries| assert!(took < period && entries <= 4, "{took:?}, {entries}"));
}

#[test]
fn a_suspension_holds_the_jobs_under_way_and_has_no_more_made() {
    bundled(async |sim, tasks| {
        let (time, sends) = (sim.past(&tasks[0]).0, sim.wire.always(|| Act::Lose));
        fill_one_lane(sim, tasks, time).await;
        until("a bundle is sent", async || sends() > 0).await;
        change(&sim.helper, PartnerChange::Suspended(true)).await;
        sim.wire.heal();
        until("the alarm names the cause", async || has_trouble(sim, Trouble::Suspension)).await;
        fill(sim, tasks, time).await;
        sleep(secs(60)).await;
        assert_eq!((aggregated(&sim.helper), sim.leader.committed::<CreateJob>().len()), (0, USED));
        change(&sim.helper, PartnerChange::Suspended(false)).await;
        assert_counts(sim, tasks, 4).await;
        until("the alarm ends", async || !sim.leader.has_alarm(AlarmKind::HelperUnavailable)).await;
    });
}

#[test]
fn a_quota_counts_each_report_of_a_bundle_and_rejects_none() {
    bundled(async |sim, tasks| {
        change(&sim.helper, PartnerChange::MaxRate(NonZeroU32::new(1))).await;
        let (time, began) = (sim.past(&tasks[0]).0, Instant::now());
        for _ in 0..5 {
            fill_one_lane(sim, tasks, time).await;
            sleep(secs(5)).await;
        }
        // The first bundle overdraws the quota.
        assert!(aggregated(&sim.helper) == 2 * USED && has_trouble(sim, Trouble::Quota));
        assert_counts(sim, tasks, 10).await;
        assert!(began.elapsed() < secs(10 * USED as u64));
    });
}

/// Has a backlog that takes five minutes at the Helper's quota, and then two reports for five other tasks, which must count within
/// ten seconds.
fn quiet_tasks_pass_at_a_quota(empty_bundles: Option<fn() -> Act>) {
    bundled(async |sim, tasks| {
        let (busy, quiet, time) = (&tasks[0], &tasks[1..6], sim.past(&tasks[0]).0);
        fill(sim, &tasks[..6], time).await;
        assert_counts(sim, &tasks[..6], 2).await;
        change(&sim.helper, PartnerChange::MaxRate(NonZeroU32::new(20))).await;
        for node in sim.leader.ids().into_iter().cycle().take(6) {
            sim.upload(node, &sim.reports(busy, time, 1000)).await;
            sleep(secs(2)).await;
        }
        *sim.wire.empty_bundles.lock() = empty_bundles;
        fill(sim, quiet, time).await;
        sleep(secs(10)).await;
        for task in quiet {
            assert_eq!(sim.counts(&sim.leader, task).await.aggregated, 4);
        }
        assert!(sim.counts(&sim.leader, busy).await.pending > 0 && has_trouble(sim, Trouble::Quota));
        assert_counts(sim, &tasks[..1], 6002).await;
        until("the alarm ends", async || !sim.leader.has_alarm(AlarmKind::HelperUnavailable)).await;
    });
}

#[test]
fn quiet_tasks_pass_a_backlog_that_uses_up_the_quota() {
    quiet_tasks_pass_at_a_quota(None);
}

/// A Helper of 0.8.0 does that while the quota is overdrawn.
#[test]
fn they_do_so_at_a_helper_that_defers_even_empty_bundles() {
    quiet_tasks_pass_at_a_quota(Some(Act::over_quota));
}

#[test]
fn bundles_wait_as_long_for_a_slow_helper_as_single_jobs_do() {
    for delay in [|| Act::Delay(secs(12)), || Act::Delay(secs(75))] {
        bundled(async |sim, tasks| {
            *sim.wire.empty_bundles.lock() = Some(delay);
            _ = sim.wire.always(delay);
            sleep(secs(5)).await;
            fill(sim, tasks, sim.past(&tasks[0]).0).await;
            assert_counts(sim, tasks, 2).await;
        });
    }
}

#[test]
fn a_bundle_that_a_lost_helper_had_counted_counts_once_at_the_restored_one() {
    bundled(async |sim, tasks| {
        let backup = sim.helper.back_up(&[]).await;
        sim.skip(secs(1200 - sim.leader.time().0 % 600)).await;
        let time = sim.leader.time();
        let dropped = sim.store(&tasks[0], time, 3).await;
        sim.drain(&tasks[0]).await;
        sim.wire.script(|_| Act::LoseReply);
        fill_one_lane(sim, tasks, time).await;
        until("the Helper has counted the bundle", async || aggregated(&sim.helper) >= 3 + 2 * USED).await;
        let lost_at = sim.helper.destroy();
        sim.expect_dropped(&dropped);
        sim.wire.heal();
        fill(sim, tasks, time).await;
        sim.restore(&sim.helper, &backup, Some(lost_at)).await;
        assert_counts(sim, tasks, 4).await;
        sim.skip(secs(600)).await;
        for task in &tasks[..4] {
            assert_eq!(sim.collect(task, Interval::of(task.dap.bucket_of(time))).await.unwrap().count, 4);
        }
    });
}

#[test]
fn a_restored_leader_s_bundles_count_and_those_of_the_lost_one_do_not() {
    bundled(async |sim, tasks| {
        let own = sim.helper.metadata().partner_named("p").unwrap().1.agreement.clone().unwrap();
        let (backup, caught) = (sim.leader.back_up(&[]).await, Arc::new(Mutex::new(None::<Bytes>)));
        sim.skip(secs(1200 - sim.leader.time().0 % 600)).await;
        let (time, catch) = (sim.leader.time(), caught.clone());
        let mut dropped = sim.store(&tasks[0], time, 3).await;
        sim.drain(&tasks[0]).await;
        sim.wire.script(move |sent| {
            catch.lock().get_or_insert(sent.request.body().clone());
            Act::Lose
        });
        dropped.extend(sim.store(&tasks[1], time, 3).await);
        let late = until("a bundle is sent", async || caught.lock().clone()).await;
        let lost_at = sim.leader.destroy();
        sim.expect_dropped(&dropped);
        sim.wire.heal();
        sim.restore(&sim.leader, &backup, Some(lost_at)).await;
        fill(sim, tasks, time).await;
        assert_counts(sim, tasks, 2).await;
        let answers: Answers = answers(sim, &own, "p-token", late.into()).await;
        assert!(matches!(answers.jobs[..], [JobAnswer::Later]));
        sim.skip(secs(600)).await;
        for task in &tasks[..4] {
            assert_eq!(sim.collect(task, Interval::of(task.dap.bucket_of(time))).await.unwrap().count, 2);
        }
    });
}

#[test]
fn a_task_that_either_operator_deletes_holds_up_no_other_of_its_bundle() {
    for fate in [|| Act::Lose, || Act::LoseReply] {
        bundled(async |sim, tasks| {
            let (time, sends) = (sim.past(&tasks[0]).0, sim.wire.always(fate));
            fill_one_lane(sim, tasks, time).await;
            until("a bundle is sent", async || sends() > 0).await;
            sim.leader.order(&DeleteTasks(vec![tasks[0].key])).await;
            sim.helper.order(&DeleteTasks(vec![tasks[1].key])).await;
            // The history knows of no cause for which the Helper would refuse that task's job.
            sim.wire.proxy(|sent| match agreement::named_by(sent.request.uri().path()) {
                Some(_) => Act::Pass,
                None => Act::Refuse(dap::Problem::plain(404, "no such task")),
            });
            assert_counts(sim, &tasks[2..], 2).await;
            sim.leader.order(&DeleteTasks(vec![tasks[1].key])).await;
            let is_empty = |lane| sim.leader.group(lane, |it| it.ask(&ReadBacklog)).reports == 0;
            until("nothing is left of the two", async || {
                sim.leader.lanes().into_iter().all(is_empty)
                    && sim.leader.nodes().iter().all(|node| node.alarms().is_empty())
            })
            .await;
        });
    }
}

#[test]
fn the_alarm_of_a_helper_that_is_gone_ends_once_it_is_removed() {
    bundled(async |sim, tasks| {
        *sim.wire.link_fails.lock() = Some("refused");
        fill(sim, tasks, sim.past(&tasks[0]).0).await;
        sleep(secs(30)).await;
        assert!(sim.leader.has_alarm(AlarmKind::HelperUnavailable));
        sim.leader.order(&DeleteTasks(sim.leader.metadata().tasks.keys().copied().collect())).await;
        change(&sim.leader, PartnerChange::Remove).await;
        until("the alarm ends", async || !sim.leader.has_alarm(AlarmKind::HelperUnavailable)).await;
    });
}

#[test]
fn jobs_pass_a_proxy_that_drops_long_bodies_without_a_word() {
    bundled(async |sim, tasks| {
        sim.wire.proxy(|sent| if sent.request.body().len() > 2000 { Act::Close } else { Act::Pass });
        fill_one_lane(sim, tasks, sim.past(&tasks[0]).0).await;
        assert_counts(sim, tasks, 2).await;
    });
}

#[test]
fn a_helper_that_can_commit_no_job_has_the_leader_raise_an_alarm_until_it_takes_the_jobs() {
    bundled(async |sim, tasks| {
        let broken = sim.helper.hold::<state::shard::Claims>(Leg::BrokenReply, None);
        fill_one_lane(sim, tasks, sim.past(&tasks[0]).0).await;
        until("the alarm is raised", async || sim.leader.has_alarm(AlarmKind::HelperUnavailable)).await;
        drop(broken);
        assert_counts(sim, tasks, 2).await;
        until("the alarm ends", async || !sim.leader.has_alarm(AlarmKind::HelperUnavailable)).await;
    });
}

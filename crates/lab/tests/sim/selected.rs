//! Batches that the Leader selects.

use std::sync::Arc;

use aggregator::AlarmKind;
use crypto::Forgery;
use dap::{
    BatchId, Bucket, Draft, Interval, Media, Obstacle, ProblemType, Reason, TaskOptions, job::Answer,
    selected::Selector,
};
use http::Method;
use state::{
    BucketState, GroupId,
    aggregates::ReadLedger,
    control::{BeginEra, EndTask, KeepResults, ReadPlaces, ReturnPlaces, TaskSettings},
    lane::Tally,
    usage::{CountResults, ReadUsage},
};
use tokio::time::sleep;

use crate::{harness::*, late::upload_to_one_lane};

pub fn of_five(task: &mut TaskSpec) {
    task.options = |_| TaskOptions { batch_size: Some(5), ..Default::default() };
}

pub async fn obstacle_of(sim: &Sim, task: &TaskInfo, number: u64) -> Option<Obstacle> {
    sim.ask_for_batch(task, number).await.unwrap_err().obstacle.map(|it| *it)
}

pub async fn count(sim: &Sim, task: &Arc<TaskInfo>, reports: usize) -> Vec<Arc<Report>> {
    let reports = sim.store(task, sim.leader.time(), reports).await;
    sim.drain(task).await;
    reports
}

#[test]
fn reports_in_every_lane_fill_exact_batches_around_forgeries_and_replays() {
    for mut spec in Draft::ALL.map(TaskSpec::new) {
        of_five(&mut spec);
        scenario(Setup::new([spec]), async |sim| {
            let (task, mut all) = (&sim.task(0), Vec::new());
            for (node, age) in sim.leader.ids().into_iter().zip([0, 300, 7200]) {
                let time = sim.leader.time().minus(age);
                let forged = Forgery::ALL
                    .map(|it| sim.forged(task, time, it))
                    .into_iter()
                    .filter(|it| it.forgery.is_some());
                let reports = Vec::from_iter(forged.chain(sim.reports(task, time, 4)));
                assert!(sim.upload(node, &reports).await.iter().all(|&it| it == Upload::Stored));
                all.extend(reports);
            }
            sim.drain(task).await;
            assert_eq!(obstacle_of(sim, task, 70).await, None, "a wrong number takes no batch");
            let first = sim.ask_for_batch(task, 1).await.unwrap();
            // No ID is forgotten for being in a collected batch.
            sim.skip(secs(2 * 3600)).await;
            sim.deliver(&all).await;
            let ledger = sim.drain(task).await;
            let size_of = |number, state| -> u64 {
                let parts = ledger.iter().flat_map(|row| &row.batches);
                parts.filter(|it| (it.batch.0, it.state) == (number, state)).map(|it| it.aggregated).sum()
            };
            assert_eq!(
                [
                    size_of(1, BucketState::Collected),
                    size_of(2, BucketState::Open),
                    size_of(3, BucketState::Open)
                ],
                [5, 5, 2]
            );
            assert_eq!(obstacle_of(sim, task, 3).await, None);
            let (node, so_far) = (
                sim.helper.any_node().unwrap(),
                vec![(task.key, Interval { start: Bucket(0), end: Bucket(1 << 32) })],
            );
            let shard = sim.helper.metadata().placement.shards[0];
            let parts = sim.helper.group(shard, |group| group.ask(&ReadLedger { task: task.key }));
            let usage = node.read(shard, &ReadUsage(so_far.clone())).await.unwrap();
            assert_eq!(usage[0].aggregated, parts.iter().map(|(_, it)| it.aggregated).sum::<u64>());
            assert_eq!(node.read(GroupId::CONTROL, &CountResults(so_far)).await.unwrap(), [1]);
            assert_eq!(sim.ask_for_batch(task, 1).await.unwrap(), first);
            sim.finish().await;
        });
    }
}

#[test]
fn a_helper_of_other_software_is_confirmed_and_fills_batches() {
    each_draft_with(of_five, async |sim, task| {
        sim.make_helper_foreign().await;
        count(sim, task, 253).await;
        assert_eq!(sim.ask_for_batch(task, 4).await.unwrap().count, 5);
        sim.finish().await;
    });
}

#[test]
fn junk_that_is_held_for_a_repair_keeps_no_place() {
    each_draft_with(of_five, async |sim, task| {
        let junk = (0..1200).map(|_| sim.forged(task, sim.leader.time(), Forgery::LeaderUndecryptable));
        sim.deliver(&Vec::from_iter(junk)).await;
        until("the junk is held", async || sim.leader.has_alarm(AlarmKind::ReportsHeld)).await;
        count(sim, task, 5).await;
        assert_eq!(sim.ask_for_batch(task, 1).await.unwrap().count, 5);
    });
}

pub fn share_request(
    task: &TaskInfo,
    id: u8,
    key: u8,
    sum: &crypto::BatchAggregation,
) -> http::Request<bytes::Bytes> {
    let selector = Selector { id: BatchId([id; 32]), key: vec![key] };
    let body = selector.encode_share_request(&task.dap, sum.count, sum.checksum);
    task.request(Method::POST, "aggregate_shares", Some(LEADER_TOKEN), Some((Media::ShareRequest, body)))
}

#[test]
fn a_helper_counts_no_report_in_a_second_batch_and_releases_each_batch_once() {
    each_draft_with(of_five, async |sim, task| {
        let (mut leader, reports) = (ForeignLeader::new(sim, task), sim.reports(task, sim.leader.time(), 4));
        leader.batch = Some(BatchId([1; 32]));
        let (_, three) = leader.aggregate(&reports[..3]).await;
        assert!(
            problem(&leader.send(&share_request(task, 9, 1, &three)).await).is(ProblemType::BatchInvalid)
        );
        let share = leader.send(&share_request(task, 1, 1, &three)).await;
        assert!(share.status().is_success());
        assert_eq!(leader.send(&share_request(task, 1, 1, &three)).await.body(), share.body());
        if task.dap.draft != Draft::V09 {
            assert!(
                problem(&leader.send(&share_request(task, 1, 2, &three)).await).is(ProblemType::BatchOverlap)
            );
        }
        assert_eq!(
            leader.aggregate(&sim.reports(task, sim.leader.time(), 1)).await.0,
            [Err(Reason::BatchCollected)]
        );

        sim.skip(secs(2 * 3600)).await;
        leader.batch = Some(BatchId([2; 32]));
        let (verdicts, one) = leader.aggregate(&reports[1..]).await;
        assert_eq!(verdicts, [Err(Reason::ReportReplayed), Err(Reason::ReportReplayed), Ok(())]);
        assert!(
            problem(&leader.send(&share_request(task, 2, 2, &one)).await).is(ProblemType::InvalidBatchSize)
        );
    });
}

#[test]
fn a_restore_loses_uncollected_batches_and_refuses_every_timestamp_that_may_have_counted() {
    for restores_leader in [true, false] {
        each_draft_with(of_five, async |sim, task| {
            let cluster = if restores_leader { &sim.leader } else { &sim.helper };
            count(sim, task, 12).await;
            let first = sim.ask_for_batch(task, 1).await.unwrap();
            let backup = cluster.back_up(&[]).await;
            sim.skip(secs(600)).await;
            let last = count(sim, task, 2).await;
            let lost_at = cluster.destroy();
            sim.restore(cluster, &backup, Some(lost_at)).await;
            let has_heard = async || sim.leader.metadata().tasks[&task.key].handshake.restores.lost.is_some();
            until("the Leader knows what is lost", has_heard).await;
            assert_eq!(sim.ask_for_batch(task, 1).await.unwrap(), first);
            for lost in [2, 3] {
                assert_eq!(obstacle_of(sim, task, lost).await, Some(Obstacle::Lost { first: None }));
            }

            sim.skip(secs(DAY_SECS + 1200)).await;
            let doubtful = [last, sim.reports(task, lost_at.plus(DAY_SECS), 1)].concat();
            if restores_leader {
                for report in doubtful {
                    let reply =
                        sim.leader.serve(sim.leader.any_id(), task.upload_request(&[report])).await.unwrap();
                    assert!(!reply.status().is_server_error() && !reply.body().is_empty(), "{reply:?}");
                }
            } else {
                assert_eq!(
                    ForeignLeader::new(sim, task).aggregate(&doubtful).await.0,
                    [Err(Reason::ReportDropped); 3]
                );
            }
            count(sim, task, 5).await;
            let next = if restores_leader { successor_of(sim, task, 4).await } else { 4 };
            assert_eq!(sim.ask_for_batch(task, next).await.unwrap().count, 5);
        });
    }
}

pub async fn successor_of(sim: &Sim, task: &TaskInfo, lost: u64) -> u64 {
    match obstacle_of(sim, task, lost).await {
        Some(Obstacle::LostBefore { batch }) => batch.into(),
        other => panic!("batch {lost} is not skipped: {other:?}"),
    }
}

#[test]
fn no_number_names_a_second_batch_however_often_one_backup_is_restored() {
    each_draft_with(of_five, async |sim, task| {
        let (backup, mut number) = (sim.leader.back_up(&[]).await, 1);
        for _ in 0..2 {
            count(sim, task, 5).await;
            let lost_at = sim.leader.destroy();
            sim.restore(&sim.leader, &backup, Some(lost_at)).await;
            sim.skip(secs(DAY_SECS + 7200)).await;
            count(sim, task, 5).await;
            let next = successor_of(sim, task, number).await;
            assert_eq!(sim.ask_for_batch(task, next).await.unwrap().count, 5);
            number = next + 1;
        }
    });
}

#[test]
fn a_recovery_of_control_that_forgets_nothing_loses_no_batch() {
    each_draft_with(of_five, async |sim, task| {
        count(sim, task, 7).await;
        sim.leader.order(&BeginEra(1)).await;
        count(sim, task, 8).await;
        for number in [1, 2, successor_of(sim, task, 3).await] {
            assert_eq!(sim.ask_for_batch(task, number).await.unwrap().count, 5);
        }
    });
}

/// Control is told a wrong count, which leaves it as if `recover` had lost entries of its own or of the lane's.
#[test]
fn a_batch_that_a_recovery_has_left_with_another_size_is_lost_and_the_next_one_fills() {
    for (counted, believed, later) in [(3, 0, 5), (4, 5, 0), (1, 5, 0)] {
        each_draft_with(of_five, async |sim, task| {
            // Control forgets the job's places before the job can give them back.
            sim.wire.script(|_| Act::Delay(secs(3)));
            upload_to_one_lane(sim, &sim.reports(task, sim.leader.time(), counted)).await;
            let read = || sim.leader.group(GroupId::CONTROL, |group| group.ask(&ReadPlaces(task.key)));
            until("the job has places", async || !read().held.is_empty()).await;
            let places = read();
            let lane = places.held.values().next().unwrap().lane;
            let tally =
                Tally { closed: places.held.into_keys().collect(), aggregated: believed, oldest: None };
            sim.leader
                .order(&ReturnPlaces { task: task.key, batch: places.batch, tallies: vec![(lane, tally)] })
                .await;
            sim.drain(task).await;
            sim.wire.script(|_| Act::Pass);
            count(sim, task, later + 5).await;
            assert_eq!(obstacle_of(sim, task, 1).await, Some(Obstacle::Lost { first: None }));
            assert_eq!(sim.ask_for_batch(task, 2).await.unwrap().count, 5);
            let parts = sim.ledger(&sim.leader, task).await.into_iter().flat_map(|row| row.batches);
            assert_eq!(
                parts.filter(|part| part.batch.0 == 1).count(),
                0,
                "the lost batch is still aggregated"
            );
        });
    }
}

#[test]
fn a_helper_counts_a_whole_job_for_no_second_batch_at_any_age_even_once_the_result_is_deleted() {
    let adjust = |task: &mut TaskSpec| {
        of_five(task);
        short_lived(task);
    };
    each_draft_with(adjust, async |sim, task| {
        sim.helper.order(&KeepResults(task.key, Some(DAY_SECS))).await.unwrap();
        let (mut leader, reports) = (ForeignLeader::new(sim, task), sim.reports(task, sim.leader.time(), 5));
        leader.batch = Some(BatchId([1; 32]));
        let request = share_request(task, 1, 1, &leader.aggregate(&reports).await.1);
        assert!(leader.send(&request).await.status().is_success());
        let TaskSettings { max_report_age_secs: age, expire_after_secs: life, .. } = task.settings;
        for (id, wait) in (2..).zip([1, age - 600, 1200, DAY_SECS, life - DAY_SECS]) {
            sim.skip(secs(wait)).await;
            leader.batch = Some(BatchId([id; 32]));
            for verdict in leader.aggregate(&reports).await.0 {
                assert!(
                    matches!(verdict, Err(Reason::ReportReplayed | Reason::ReportDropped)),
                    "{verdict:?}"
                );
            }
        }
    });
}

#[test]
fn a_report_that_is_refused_in_a_batch_s_last_place_gives_way_once_it_is_settled() {
    each_draft_with(of_five, async |sim, task| {
        sim.make_helper_foreign().await;
        count(sim, task, 4).await;
        let poison = sim.reports(task, sim.leader.time(), 1);
        sim.wire.poison.lock().insert(poison[0].id);
        sim.deliver(&poison).await;
        sleep(secs(5)).await;
        sim.store(task, sim.leader.time(), 6).await;
        sim.settle_as_advised(task).await;
        sim.drain(task).await;
        for number in [1, 2] {
            assert_eq!(sim.ask_for_batch(task, number).await.unwrap().count, 5);
        }
    });
}

#[test]
fn a_batch_expires_with_its_oldest_report_and_the_next_one_fills() {
    let adjust = |task: &mut TaskSpec| {
        of_five(task);
        short_lived(task);
    };
    each_draft_with(adjust, async |sim, task| {
        count(sim, task, 12).await;
        let first = sim.ask_for_batch(task, 1).await.unwrap();
        sim.skip(secs(task.settings.expire_after_secs + 1200)).await;
        count(sim, task, 5).await;
        for expired in [2, 3] {
            assert!(matches!(obstacle_of(sim, task, expired).await, Some(Obstacle::Expired { .. })));
        }
        assert_eq!(sim.ask_for_batch(task, 1).await.unwrap(), first);
        assert_eq!(sim.ask_for_batch(task, 4).await.unwrap().count, 5);
        for cluster in [&sim.leader, &sim.helper] {
            let counts = sim.counts(cluster, task).await;
            assert_eq!((counts.aggregated, counts.expired), (10, 7));
        }
    });
}

#[test]
fn both_ledgers_expire_a_batch_s_younger_reports_with_its_oldest() {
    let adjust = |task: &mut TaskSpec| {
        of_five(task);
        short_lived(task);
    };
    // The Helper dates a batch by its first job, which need not have the oldest report.
    for ages in [[3000, 0], [0, 3000]] {
        each_draft_with(adjust, async |sim, task| {
            for age in ages {
                sim.store(task, sim.leader.time().minus(age), 2).await;
                sim.drain(task).await;
            }
            sim.skip(secs(task.settings.expire_after_secs - 1500)).await;
            count(sim, task, 3).await;
            assert!(matches!(obstacle_of(sim, task, 1).await, Some(Obstacle::Expired { .. })));
            for cluster in [&sim.leader, &sim.helper] {
                let rows = sim.ledger(cluster, task).await.into_iter();
                let rows = rows.map(|row| (row.state, row.counts.aggregated, row.counts.expired));
                let (open, expired) = (BucketState::Open, BucketState::Expired);
                assert_eq!(Vec::from_iter(rows), [(expired, 0, 2), (open, 0, 2), (open, 3, 0)]);
            }
        });
    }
}

#[test]
fn reports_wait_while_too_many_batches_are_uncollected() {
    let adjust = |task: &mut TaskSpec| {
        task.options = |_| TaskOptions { batch_size: Some(10), ..Default::default() };
        (task.vdaf, task.max_age_secs) = (&dap::Vdaf::Histogram { length: 100_000, chunk_length: 316 }, 600);
    };
    let mut spec = TaskSpec::new(Draft::V21);
    adjust(&mut spec);
    scenario(Setup::new([spec]), async |sim| {
        let task = &sim.task(0);
        for _ in 0..42 {
            sim.store(task, sim.leader.time(), 1).await;
        }
        sleep(secs(60)).await;
        let counts = sim.counts(&sim.leader, task).await;
        assert_eq!((task.settings.most_uncollected(), counts.aggregated, counts.pending), (4, 40, 2));
        sim.ask_for_batch(task, 1).await.unwrap();
        sim.drain(task).await;
    });
}

#[test]
fn an_ended_task_gives_its_full_batches_and_then_says_that_it_has_no_more() {
    each_draft_with(of_five, async |sim, task| {
        count(sim, task, 7).await;
        sim.leader.order(&EndTask { task: task.key, at: sim.leader.time() }).await.unwrap();
        sleep(secs(60)).await;
        assert_eq!(obstacle_of(sim, task, 2).await, Some(Obstacle::Ended));
        assert_eq!(sim.ask_for_batch(task, 1).await.unwrap().count, 5);
    });
}

#[test]
fn a_batch_that_the_helper_calls_collected_is_given_up_and_takes_no_later_report_with_it() {
    each_draft_with(of_five, async |sim, task| {
        sim.make_helper_foreign().await;
        count(sim, task, 2).await;
        sim.wire.script(|sent| {
            let answers = sent.reports.iter().map(|&id| (id, Answer::Reject(Reason::BatchCollected)));
            let body = dap::job::encode_response(&sent.task.dap, answers);
            if sent.reports.is_empty() {
                Act::Pass
            } else {
                Act::Rewrite(Box::new(move |_| body.clone().into()))
            }
        });
        count(sim, task, 1).await;
        sim.wire.script(|_| Act::Pass);
        count(sim, task, 5).await;
        assert_eq!(obstacle_of(sim, task, 1).await, Some(Obstacle::Lost { first: None }));
        assert_eq!(sim.ask_for_batch(task, 2).await.unwrap().count, 5);
    });
}

#[test]
fn a_job_in_doubt_keeps_its_places_and_later_reports_wait_for_it() {
    each_draft_with(of_five, async |sim, task| {
        count(sim, task, 3).await;
        let stuck = sim.reports(task, sim.leader.time(), 1);
        let id = stuck[0].id;
        sim.wire.script(move |sent| if sent.reports.contains(&id) { Act::Lose } else { Act::Pass });
        sim.deliver(&stuck).await;
        sleep(secs(5)).await;
        sim.store(task, sim.leader.time(), 8).await;
        sleep(secs(20)).await;
        let counts = sim.counts(&sim.leader, task).await;
        assert_eq!((counts.aggregated, counts.pending), (4, 8));
        sim.finish().await;
    });
}

#[test]
fn an_old_report_that_is_invalid_does_not_shorten_its_batch_s_life() {
    let adjust = |task: &mut TaskSpec| {
        of_five(task);
        short_lived(task);
    };
    each_draft_with(adjust, async |sim, task| {
        count(sim, task, 1).await;
        sim.deliver(&[sim.forged(task, sim.leader.time().minus(3500), Forgery::LeaderUndecryptable)]).await;
        sim.drain(task).await;
        count(sim, task, 4).await;
        sim.skip(secs(task.settings.expire_after_secs - 1200)).await;
        assert_eq!(sim.ask_for_batch(task, 1).await.unwrap().count, 5);
    });
}

#[test]
fn old_junk_that_expires_in_a_waiting_job_does_not_end_its_batch() {
    let adjust = |task: &mut TaskSpec| {
        of_five(task);
        short_lived(task);
    };
    each_draft_with(adjust, async |sim, task| {
        count(sim, task, 1).await;
        let now = sim.leader.time();
        let mut reports = sim.reports(task, now, 1);
        let id = reports[0].id;
        sim.wire.script(move |sent| if sent.reports.contains(&id) { Act::Lose } else { Act::Pass });
        reports.insert(0, sim.forged(task, now.minus(3500), Forgery::LeaderUndecryptable));
        sim.leader.order(&state::control::PauseTask { task: task.key, is_paused: true }).await.unwrap();
        sleep(secs(5)).await;
        for report in reports.chunks(1) {
            upload_to_one_lane(sim, report).await;
        }
        sim.leader.order(&state::control::PauseTask { task: task.key, is_paused: false }).await.unwrap();
        sleep(secs(5)).await;
        sleep(secs(10)).await;
        let places = sim.leader.group(GroupId::CONTROL, |group| group.ask(&ReadPlaces(task.key)));
        assert!(places.held.values().any(|it| it.count == 2), "they share no job");
        sim.skip(secs(task.settings.expire_after_secs - 1200)).await;
        sim.wire.script(|_| Act::Pass);
        count(sim, task, 4).await;
        assert_eq!(sim.ask_for_batch(task, 1).await.unwrap().count, 5);
    });
}

#[test]
fn a_helper_that_takes_no_new_batch_still_lets_one_fill() {
    let mut spec = TaskSpec::new(Draft::V21);
    spec.options = |_| TaskOptions { batch_size: Some(10), ..Default::default() };
    (spec.vdaf, spec.max_age_secs) = (&dap::Vdaf::Histogram { length: 100_000, chunk_length: 316 }, 600);
    scenario(Setup { shards: [1, 1], ..Setup::new([spec]) }, async |sim| {
        let task = &sim.task(0);
        let (mut leader, most) = (ForeignLeader::new(sim, task), task.settings.most_selected_sums() as u8);
        for batch in (0..=most).chain([0]) {
            leader.batch = Some(BatchId([batch + 1; 32]));
            let job = leader.job(&sim.reports(task, sim.leader.time(), 1));
            let reply = sim.helper.serve(sim.helper.any_id(), job.request).await.unwrap();
            assert_eq!(reply.status().is_success(), batch < most, "batch {batch}");
        }
    });
}

#[test]
fn a_job_that_expires_with_its_batch_keeps_no_place() {
    let adjust = |task: &mut TaskSpec| {
        of_five(task);
        short_lived(task);
    };
    each_draft_with(adjust, async |sim, task| {
        count(sim, task, 1).await;
        let stuck = sim.reports(task, sim.leader.time(), 1);
        let id = stuck[0].id;
        sim.wire.script(move |sent| if sent.reports.contains(&id) { Act::Lose } else { Act::Pass });
        sim.deliver(&stuck).await;
        let held = || sim.leader.group(GroupId::CONTROL, |group| group.ask(&ReadPlaces(task.key))).held;
        until("the job has a place", async || !held().is_empty()).await;
        sim.skip(secs(task.settings.expire_after_secs + 1200)).await;
        until("its place is given back", async || held().is_empty()).await;
    });
}

#[test]
fn junk_does_not_take_a_batchs_last_place_one_report_at_a_time() {
    flood_the_last_place(false);
}

/// A known issue: other software cannot verify a report without counting it.
#[test]
#[should_panic = "the junk took"]
fn nor_does_junk_at_other_software() {
    flood_the_last_place(true);
}

fn flood_the_last_place(is_foreign: bool) {
    for mut spec in Draft::ALL.map(TaskSpec::new) {
        of_five(&mut spec);
        scenario(Setup::new([spec]), async |sim| {
            if is_foreign {
                sim.make_helper_foreign().await;
            }
            let (task, time) = (&sim.task(0), sim.leader.time());
            count(sim, task, 4).await;
            let kinds = [Forgery::BrokenProof, Forgery::LeaderUndecryptable, Forgery::HelperUndecryptable];
            let mut reports =
                Vec::from_iter(kinds.into_iter().cycle().take(300).map(|it| sim.forged(task, time, it)));
            reports.splice(250..250, sim.reports(task, time, 1));
            sim.deliver(&reports).await;
            sim.drain(task).await;
            let jobs = sim.leader.committed::<state::lane::FinishJob>().len();
            assert!(jobs < 60, "the junk took {jobs} jobs");
            assert_eq!(sim.ask_for_batch(task, 1).await.unwrap().count, 5);
            sim.finish().await;
        });
    }
}

#[test]
fn a_job_that_expires_just_before_it_takes_its_places_overfills_no_batch() {
    let mut spec = TaskSpec::new(Draft::V21);
    of_five(&mut spec);
    // The lane hears of the expiry a moment after control, and the job must come between the two.
    for lead_ms in [0, 5, 10, 20, 50] {
        scenario(Setup::new([spec]), async |sim| {
            sim.make_helper_foreign().await;
            let (task, now) = (&sim.task(0), sim.leader.time());
            count(sim, task, 5).await;
            let old = sim.reports(task, now.minus(7200), 1);
            let (id, time, tested) = (old[0].id, old[0].time, Arc::new(tokio::sync::Notify::new()));
            let tell = tested.clone();
            sim.wire.proxy(move |sent| {
                let inits = dap::job::decode_request(&sent.task.dap, sent.request.body()).unwrap_or_default();
                if sent.reports.contains(&id) {
                    Act::Delay(secs(4))
                } else if inits.iter().any(|it| it.share.metadata.time == time) {
                    tell.notify_one();
                    Act::Delay(secs(1))
                } else {
                    Act::Pass
                }
            });
            sim.deliver(&old).await;
            tokio::time::timeout(secs(10), tested.notified()).await.unwrap();
            sleep(secs(1) - std::time::Duration::from_millis(lead_ms)).await;
            sim.leader.order(&state::control::HearOfLoss(task.key, old[0].bucket().next())).await;
            sleep(secs(10)).await;
            count(sim, task, 5).await;
            let results = [sim.ask_for_batch(task, 2).await, sim.ask_for_batch(task, 3).await];
            assert_eq!(Vec::from_iter(results.iter().flatten().map(|it| it.count)), [5]);
        });
    }
}

#[test]
fn a_batch_that_fills_steadily_is_called_short_though_each_job_takes_seconds() {
    let of_thousands =
        |task: &mut TaskSpec| task.options = |_| TaskOptions { batch_size: Some(5000), ..Default::default() };
    each_draft_with(of_thousands, async |sim, task| {
        let trickle = async {
            loop {
                sim.store(task, sim.past(task).0, 1).await;
                sleep(secs(1) / 5).await;
            }
        };
        let watch = async {
            for (delay, said, within) in [(3, "enough valid reports", 8), (1000, "still being verified", 3)] {
                _ = sim.wire.always(move || Act::Delay(secs(delay)));
                sleep(secs(20)).await;
                for _ in 0..5 {
                    let began = tokio::time::Instant::now();
                    let detail = sim.ask_for_batch(task, 1).await.unwrap_err().detail;
                    assert!(
                        detail.ends_with(said) && began.elapsed() < secs(within),
                        "{detail}: {:?}",
                        began.elapsed()
                    );
                }
            }
        };
        tokio::select! { biased; () = watch => {}, _ = trickle => {} }
    });
}

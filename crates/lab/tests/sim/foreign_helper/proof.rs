//! A job that has been sent changes only on proof, or at an operator's word. Meanwhile it holds up no other.

use std::sync::Arc;

use aggregator::AlarmKind;
use dap::{Draft, JobId, Problem, Reason};
use state::{
    Format, GroupId, NodeId,
    control::PauseTask,
    lane::{CreateJob, GateJob, NoteRefusal, SplitJob},
};
use tokio::time::sleep;

use super::{each_foreign_draft, invalid_message};
use crate::harness::*;

fn each_foreign(story: impl AsyncFn(&Arc<Sim>, &Arc<TaskInfo>)) {
    each_foreign_draft(|_| {}, story);
}

#[test]
fn a_lasting_refusal_splits_no_job_that_a_foreign_helper_has_counted() {
    let refusals = [invalid_message(), Problem::plain(413, "too large")];
    for (refusal, count) in refusals.iter().flat_map(|it| [(it, 4), (it, 1)]) {
        each_foreign(async |sim, task| {
            let ((time, batch), refusal) = (sim.past(task), refusal.clone());
            let reports = sim.reports(task, time, count);
            let first = reports[0].id;
            // The proxy calls a fence invalid too. Tests and other jobs pass.
            sim.wire.proxy(move |sent| match () {
                () if sent.reports.contains(&first) => Act::Overrule(refusal.clone()),
                () if is_fence(&sent.request) => Act::Overrule(invalid_message()),
                () => Act::Pass,
            });
            sim.upload(NodeId(1), &reports).await;
            sleep(secs(20)).await;
            sim.upload(NodeId(1), &sim.reports(task, time, 2)).await;
            sleep(secs(600)).await;
            assert!(sim.advises_settling());
            let counts = sim.counts(&sim.leader, task).await;
            assert_eq!((counts.aggregated, counts.pending), (2, count as u64));
            sim.heal();
            assert_eq!(sim.collect(task, batch).await.unwrap().count, count as u64 + 2);
        });
    }
}

#[test]
fn no_refusal_takes_a_send_out_of_doubt() {
    each_foreign(async |sim, task| {
        let ((time, batch), lane) = (sim.past(task), sim.leader.lanes()[0]);
        _ = sim.wire.always(|| Act::Overrule(Problem::plain(403, "no")));
        sim.upload(sim.leader.leader_of(lane), &sim.reports(task, time, 4)).await;
        until("it is refused twice", async || sim.leader.committed::<NoteRefusal>().len() == 2).await;
        // A size limit, a trial and a plain `task split` all ask for this.
        let id = sim.leader.committed::<CreateJob>()[0].0.id;
        let halve = SplitJob { id, halves: [JobId([1; 16]), JobId([2; 16])], even_in_doubt: false };
        assert!(!sim.leader.any_node().unwrap().propose(lane, &halve).await.unwrap());
        sim.heal();
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
    });
}

#[test]
fn a_send_that_an_earlier_release_took_back_is_in_doubt_after_the_upgrade() {
    for is_raised in [false, true] {
        scenario(
            Setup { format: Format::PREVIOUS, ..Setup::new([TaskSpec::new(Draft::V18)]) },
            async |sim| {
                let (task, lane, node) =
                    (&sim.task(0), sim.leader.lanes()[0], || sim.leader.any_node().unwrap());
                let pause = async |is_paused| {
                    let pause = PauseTask { task: task.key, is_paused };
                    node().propose(GroupId::CONTROL, &pause).await.unwrap().unwrap();
                };
                sim.make_helper_foreign().await;

                let (time, batch) = sim.past(task);
                _ = sim.wire.always(|| Act::Overrule(Problem::plain(403, "no")));
                sim.upload(sim.leader.leader_of(lane), &sim.reports(task, time, 4)).await;
                until("it is refused twice", async || sim.leader.committed::<NoteRefusal>().len() == 2).await;
                pause(true).await;
                let id = sim.leader.committed::<CreateJob>()[0].0.id;
                for _ in 0..2 {
                    node().propose(lane, &NoteRefusal { id, may_have_acted: false }).await.unwrap();
                }
                // That release made such jobs with the first encoding.
                assert!(node().propose(lane, &GateJob { id, encoding: 1 }).await.unwrap());
                sim.leader.ids().into_iter().for_each(|id| sim.leader.restart(id));
                sleep(secs(10)).await;
                if is_raised {
                    sim.raise_formats().await;
                }

                let halve = SplitJob { id, halves: [JobId([1; 16]), JobId([2; 16])], even_in_doubt: false };
                assert!(!node().propose(lane, &halve).await.unwrap(), "it is split (raised: {is_raised})");
                sim.heal();
                pause(false).await;
                assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
            },
        );
    }
}

/// A limit: under DAP-18 no request shows that a Helper has not counted a job.
#[test]
fn a_report_that_gets_whole_jobs_refused_needs_one_order_under_dap_18_and_none_under_dap_09() {
    each_foreign(async |sim, task| {
        let (time, batch) = sim.past(task);
        // A task that has counted nothing splits its first job before it sends it.
        sim.store(task, time.minus(7200), 1).await;
        sim.drain(task).await;
        let reports = sim.reports(task, time, 16);
        sim.wire.poison.lock().insert(reports[5].id);
        sim.upload(NodeId(1), &reports).await;
        if task.dap.draft == Draft::V18 {
            sleep(secs(600)).await;
            assert!(sim.leader.committed::<SplitJob>().is_empty());
            sim.settle_as_advised(task).await;
        }
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 15);
        assert_eq!(sim.counts(&sim.leader, task).await.rejected, [(Reason::InvalidMessage, 1)].into());
        until("the alarm ends", async || !sim.leader.has_alarm(AlarmKind::JobRefused)).await;
    });
}

#[test]
fn refused_reports_of_a_quiet_task_hold_their_batch_until_an_operator_settles_them() {
    for count in [1, 20] {
        let story = async |sim: &Arc<Sim>, task: &Arc<TaskInfo>| {
            let (time, batch) = sim.past(task);
            sim.store(task, time, 2).await;
            sim.drain(task).await;
            let poison = sim.reports(task, time, count);
            sim.wire.poison.lock().extend(poison.iter().map(|report| report.id));
            sim.upload(NodeId(1), &poison).await;
            let mut job = sim.collection(task, batch);
            sim.keeps_waiting(&mut job, secs(400)).await;
            sim.settle_as_advised(task).await;
            assert_eq!(sim.wait(&mut job).await.unwrap().count, 2);
            let rejected = sim.counts(&sim.leader, task).await.rejected;
            assert_eq!(rejected, [(Reason::InvalidMessage, count as u64)].into());
        };
        each_draft(story);
        each_foreign(story);
    }
}

#[test]
fn a_job_that_always_fails_holds_up_no_other_whatever_its_status() {
    for status in [Some(500), Some(502), Some(503), None] {
        each_foreign(async |sim, task| {
            let (time, node) = (sim.past(task).0, sim.leader.leader_of(sim.leader.lanes()[0]));
            let late = sim.reports(task, time.minus(7200), 1);
            let id = late[0].id;
            sim.wire.script(move |sent| match sent.reports.contains(&id) {
                true => status.map_or(Act::Lose, |status| Act::Refuse(Problem::plain(status, "no"))),
                false => Act::Pass,
            });
            sim.upload(node, &late).await;
            // Timeouts take longer to add up.
            sleep(secs(if status.is_some() { 30 } else { 1500 })).await;
            sim.upload(node, &sim.reports(task, time, 4)).await;
            sleep(secs(300)).await;
            assert_eq!(
                sim.counts(&sim.leader, task).await.aggregated,
                4,
                "one job holds up its lane: {status:?}"
            );
            assert!(sim.leader.has_alarm(AlarmKind::JobRefused));
            sim.heal();
            sim.drain(task).await;
            assert_eq!(sim.counts(&sim.leader, task).await.aggregated, 5);
        });
    }
}

#[test]
fn an_outage_puts_one_job_in_doubt_and_few_if_tests_pass_through_it() {
    for (status, fails_tests, most) in [(503, true, 1), (500, true, 1), (503, false, 6), (500, false, 6)] {
        each_foreign(async |sim, task| {
            let (time, node) = (sim.past(task).0, sim.leader.leader_of(sim.leader.lanes()[0]));
            sim.upload(node, &sim.reports(task, time, 1)).await;
            sim.drain(task).await;
            let fail = move |_: &Sent| Act::Refuse(Problem::plain(status, "no"));
            if fails_tests {
                sim.wire.proxy(fail)
            } else {
                sim.wire.script(fail)
            }
            for _ in 0..40 {
                sim.upload(node, &sim.reports(task, time, 1)).await;
                sleep(secs(3)).await;
            }
            let jobs = sim.leader.committed::<CreateJob>().len() - 1;
            assert!((1..=most).contains(&jobs), "{jobs} jobs are open after {status}");
            sim.heal();
            sim.drain(task).await;
            assert_eq!(sim.counts(&sim.leader, task).await.aggregated, 41);
        });
    }
}

/// A limit: only a receipt could show it.
#[test]
fn damage_that_leaves_a_foreign_helpers_reply_sound_gets_its_batch_withheld() {
    each_foreign(async |sim, task| {
        let (time, batch) = sim.past(task);
        super::tamper(sim, |answers| answers[0].1 = dap::job::Answer::Reject(Reason::VdafVerifyError));
        sim.upload(NodeId(1), &sim.reports(task, time, 4)).await;
        assert!(sim.collect(task, batch).await.unwrap_err().is(dap::ProblemType::BatchMismatch));
    });
}

/// A limit: only a digest could show it.
#[test]
fn damage_that_leaves_a_job_sound_gets_its_report_rejected_by_both() {
    each_foreign(async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.wire.script(|sent| if sent.reports.is_empty() { Act::Pass } else { Act::DamageUnnoticed });
        sim.upload(NodeId(1), &sim.reports(task, time, 4)).await;
        sim.drain(task).await;
        for cluster in [&sim.leader, &sim.helper] {
            let rows = cluster.any_node().unwrap().ledger(task.key).await.unwrap();
            let row = rows.iter().find(|row| row.start == task.dap.start_of(batch.start)).unwrap();
            assert_eq!(row.counts.aggregated, 3);
        }
        assert_eq!(sim.counts(&sim.leader, task).await.rejected.values().sum::<u64>(), 1);
    });
}

/// A limit: only the Helper can tell such a report in time, and the Leader must not count it.
#[test]
fn a_report_that_only_the_leader_finds_invalid_gets_only_its_bucket_withheld() {
    each_foreign(async |sim, task| {
        let (time, batch) = sim.past(task);
        let earlier = sim.store(task, time.minus(task.dap.time_precision_secs), 3).await;
        sim.drain(task).await;
        // As with false joint randomness, the Helper counts a report whose last message the Leader cannot confirm.
        super::tamper(sim, |answers| answers[0].1 = dap::job::Answer::Continue(b"another seed"));
        sim.upload(NodeId(1), &sim.reports(task, time, 4)).await;
        sim.settle_as_advised(task).await;
        assert!(sim.collect(task, batch).await.unwrap_err().is(dap::ProblemType::BatchMismatch));
        assert_eq!(sim.collect(task, dap::Interval::of(earlier[0].bucket())).await.unwrap().count, 3);
    });
}

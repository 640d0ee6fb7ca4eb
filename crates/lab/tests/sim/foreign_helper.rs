//! The Leader, facing a Helper that runs other software.

mod ages;
mod body_limits;
mod known_issues;
mod mismatch;
mod proof;
mod proxies;
mod slowness;
mod spans;

use std::sync::Arc;

use aggregator::AlarmKind;
use bytes::Bytes;
use crypto::Forgery;
use dap::{
    Draft, Problem, ProblemType, Reason,
    job::{Answer, decode_response, encode_response},
};
use state::{
    NodeId,
    lane::{CreateJob, SplitJob},
};
use tokio::time::sleep;

use crate::harness::*;

/// Runs a scenario under each draft, with a Helper that knows nothing of splitsum's additions.
fn each_foreign_draft(adjust: fn(&mut TaskSpec), story: impl AsyncFn(&Arc<Sim>, &Arc<TaskInfo>)) {
    each_draft_with(adjust, async |sim, task| {
        sim.make_helper_foreign().await;
        story(sim, task).await;
    });
}

fn invalid_message() -> Problem {
    Problem::new(Draft::V09, ProblemType::InvalidMessage, "no")
}

#[test]
fn a_job_that_the_helper_calls_invalid_is_halved_down_to_the_report() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        let reports = sim.reports(task, time, 16);
        sim.wire.poison.lock().insert(reports[5].id);
        sim.deliver(&reports).await;
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 15);
        assert_eq!(sim.leader.committed::<SplitJob>().len(), 4);
        assert_eq!(sim.counts(&sim.leader, task).await.rejected, [(Reason::InvalidMessage, 1)].into());
        sim.finish().await;
    });
}

#[test]
fn a_helper_that_calls_everything_invalid_costs_no_report() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        // Neither a job accepted before the refusals nor one finished locally shows that the Helper works.
        sim.upload(NodeId(1), &sim.reports(task, time, 1)).await;
        sim.drain(task).await;
        sim.wire.script(|_| Act::Refuse(invalid_message()));
        sim.upload(NodeId(1), &sim.reports(task, time, 4)).await;
        sleep(secs(5)).await;
        sim.upload(NodeId(1), &[sim.forged(task, time, Forgery::LeaderUndecryptable)]).await;
        sleep(secs(60)).await;
        assert_eq!(sim.counts(&sim.leader, task).await.pending, 4);
        assert!(sim.leader.has_alarm(AlarmKind::JobRefused));
        sim.heal();
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 5);
    });
}

#[test]
fn any_other_refusal_raises_an_alarm_and_the_job_is_resent_whole_and_slowly() {
    for problem in [Problem::plain(400, "no"), invalid_message().with_status(415)] {
        each_draft(async |sim, task| {
            let (time, batch) = sim.past(task);
            let problem = problem.clone();
            let sends = sim.wire.always(move || Act::Refuse(problem.clone()));
            sim.store(task, time, 4).await;
            sleep(secs(60)).await;
            assert!((3..=7).contains(&sends()), "{} sends", sends());
            assert!(
                sim.leader.has_alarm(AlarmKind::JobRefused) && sim.leader.committed::<SplitJob>().is_empty()
            );
            sim.heal();
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
            until("the alarm ends", async || !sim.leader.has_alarm(AlarmKind::JobRefused)).await;
        });
    }
}

#[test]
fn a_reply_that_cannot_be_decoded_is_a_failed_attempt() {
    each_foreign_draft(
        |_| {},
        async |sim, task| {
            let (time, batch) = sim.past(task);
            let sends = sim.wire.always(|| Act::Rewrite(Box::new(|body| body.slice(..body.len() - 1))));
            sim.store(task, time, 4).await;
            until("the job is resent", async || sends() > 3).await;
            sim.heal();
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
        },
    );
}

#[test]
fn a_rejection_with_an_unknown_code_costs_only_its_report() {
    each_foreign_draft(
        |_| {},
        async |sim, task| {
            let (time, batch) = sim.past(task);
            sim.store(task, time, 4).await;
            sim.drain(task).await;
            // The reply to a job of one rejected report ends in the code.
            _ = sim
                .wire
                .always(|| Act::Rewrite(Box::new(|body| [&body[..body.len() - 1], &[200]].concat().into())));
            sim.upload(NodeId(1), &[sim.forged(task, time, Forgery::HelperUndecryptable)]).await;
            sim.drain(task).await;
            sim.heal();
            assert_eq!(sim.counts(&sim.leader, task).await.rejected, [(Reason::ReportDropped, 1)].into());
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
        },
    );
}

#[test]
fn a_helper_that_answers_later_is_polled() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let (task, sends) = (sim.task(0), sim.wire.always(|| Act::Defer));
        let (time, batch) = sim.past(&task);
        sim.store(&task, time, 4).await;
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 4);
        assert_eq!(sends(), 2, "the job is sent once, and the share, which has a receipt, is fetched once");
    });
}

type Tampering = fn(&mut Vec<(dap::ReportId, Answer<'_>)>);

/// Changes the answers in each reply to a job.
fn tamper(sim: &Sim, change: Tampering) {
    sim.wire.script(move |sent| {
        let dap = sent.task.dap.clone();
        let rewrite = move |body: Bytes| {
            let mut answers = decode_response(&dap, &body).unwrap();
            change(&mut answers);
            encode_response(&dap, answers).into()
        };
        if sent.reports.is_empty() { Act::Pass } else { Act::Rewrite(Box::new(rewrite)) }
    });
}

#[test]
fn the_leader_rejects_what_a_foreign_helper_wrongly_accepts() {
    each_foreign_draft(
        |task| task.vdaf = &TaskSpec::SUM_VEC,
        async |sim, task| {
            let (time, batch) = sim.past(task);
            tamper(sim, |answers| {
                let (_, accepted) =
                    *answers.iter().find(|(_, answer)| matches!(answer, Answer::Continue(_))).unwrap();
                answers
                    .iter_mut()
                    .filter(|it| matches!(it.1, Answer::Reject(_)))
                    .for_each(|it| it.1 = accepted);
            });
            let forged = sim.forged(task, time, Forgery::FalseJointRandomness);
            sim.deliver(&[sim.reports(task, time, 2), vec![forged]].concat()).await;
            sim.settle_as_advised(task).await;
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 2);
            assert!(sim.leader.has_alarm(AlarmKind::HelperDisagrees));
            sim.finish().await;
        },
    );
}

#[test]
fn answers_for_other_ids_are_rejected_and_the_helpers_count_decides_the_batch() {
    each_foreign_draft(
        |_| {},
        async |sim, task| {
            let (time, batch) = sim.past(task);
            tamper(sim, |answers| answers[0].0.0[0] ^= 1);
            sim.store(task, time, 3).await;
            sim.settle_as_advised(task).await;
            assert!(sim.collect(task, batch).await.unwrap_err().is(ProblemType::BatchMismatch));
            assert!(
                sim.leader.has_alarm(AlarmKind::HelperDisagrees)
                    && sim.leader.has_alarm(AlarmKind::BatchRefused)
            );
            let counts = sim.counts(&sim.leader, task).await;
            assert_eq!((counts.aggregated, counts.rejected), (2, [(Reason::ReportDropped, 1)].into()));
        },
    );
}

#[test]
fn a_reply_that_lists_the_wrong_reports_costs_nothing_however_long_it_lasts() {
    let changes: [Tampering; 5] = [
        |answers| answers.push(answers[0]),
        |answers| _ = answers.pop(),
        |answers| answers[0].0.0[0] ^= 1,
        |answers| answers.iter_mut().for_each(|(id, _)| id.0[0] ^= 1),
        |answers| answers[0].1 = Answer::Continue(b"damaged"),
    ];
    for change in changes {
        each_foreign_draft(
            |_| {},
            async |sim, task| {
                let (time, batch) = sim.past(task);
                tamper(sim, change);
                sim.upload(NodeId(1), &sim.reports(task, time, 3)).await;
                sleep(secs(600)).await;
                assert_eq!(sim.counts(&sim.leader, task).await.pending, 3);
                assert!(sim.leader.nodes().iter().any(|node| !node.alarms().is_empty()));
                sim.heal();
                assert_eq!(sim.collect(task, batch).await.unwrap().count, 3);
                sim.finish().await;
            },
        );
    }
}

#[test]
fn a_reply_that_always_has_an_answer_too_many_counts_each_report_once_and_raises_an_alarm() {
    each_foreign_draft(
        |_| {},
        async |sim, task| {
            let (time, batch) = sim.past(task);
            tamper(sim, |answers| answers.push(answers[0]));
            sim.upload(NodeId(1), &sim.reports(task, time, 2)).await;
            sim.settle_as_advised(task).await;
            sim.drain(task).await;
            let counts = sim.counts(&sim.leader, task).await;
            assert_eq!((counts.stored, counts.aggregated), (2, 2));
            assert!(sim.leader.has_alarm(AlarmKind::HelperDisagrees));
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 2);
        },
    );
}

#[test]
fn answers_in_another_order_are_as_good() {
    each_foreign_draft(
        |_| {},
        async |sim, task| {
            let (time, batch) = sim.past(task);
            tamper(sim, |answers| answers.reverse());
            let forged = sim.forged(task, time, Forgery::BrokenProof);
            sim.deliver(&[sim.reports(task, time, 3), vec![forged]].concat()).await;
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 3);
            assert!(!sim.leader.has_alarm(AlarmKind::HelperDisagrees));
        },
    );
}

#[test]
fn a_job_that_was_counted_stays_whole_whatever_a_proxy_says_later() {
    let refusals = [invalid_message().with_status(415), invalid_message(), Problem::plain(413, "no")];
    // The proxy refuses real jobs alone for a while, or everything for a long time.
    let cases = refusals.iter().flat_map(|it| [(it, false, 25), (it, true, 600)]);
    for ((refusal, hits_tests, lasts_secs), count) in cases.flat_map(|case| [(case, 1), (case, 4)]) {
        each_draft(async |sim, task| {
            let ((time, batch), refusal) = (sim.past(task), refusal.clone());
            let reports = sim.reports(task, time, count);
            let (first, mut was_counted) = (reports[0].id, false);
            let script = move |sent: &Sent| match (sent.reports.contains(&first), was_counted) {
                (true, false) => {
                    was_counted = true;
                    Act::LoseReply
                }
                (is_that_job, true) if is_that_job || sent.reports.is_empty() => Act::Refuse(refusal.clone()),
                _ => Act::Pass,
            };
            if hits_tests {
                sim.wire.proxy(script)
            } else {
                sim.wire.script(script)
            }
            sim.upload(NodeId(1), &reports).await;
            sleep(secs(8)).await;
            // Other jobs pass meanwhile, as they would through another of the proxy's machines.
            sim.store(task, time, 2).await;
            sleep(secs(lasts_secs - 8)).await;
            sim.heal();
            assert_eq!(sim.collect(task, batch).await.unwrap().count, count as u64 + 2);
            sim.finish().await;
        });
    }
}

#[test]
fn an_invalid_job_is_halved_although_an_earlier_send_got_no_answer() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        let reports = sim.reports(task, time, 4);
        // The driver that takes over cannot know whether the job was sent.
        let (lane, fix) = (sim.leader.lanes()[0], sim.leader.hold_next::<CreateJob>(Leg::Reply));
        sim.wire.poison.lock().insert(reports[0].id);
        sim.upload(sim.leader.leader_of(lane), &reports).await;
        fix.caught().await;
        sim.leader.restart(sim.leader.leader_of(lane));
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 3);
    });
}

#[test]
fn a_report_refused_alone_is_rejected_once_a_job_is_accepted_in_any_lane() {
    each_draft(async |sim, task| {
        let ((time, batch), lanes) = (sim.past(task), sim.leader.lanes());
        let poison = sim.reports(task, time, 1);
        sim.wire.poison.lock().insert(poison[0].id);
        sim.upload(sim.leader.leader_of(lanes[0]), &poison).await;
        until("the job is refused", async || sim.leader.has_alarm(AlarmKind::JobRefused)).await;
        sim.upload(sim.leader.leader_of(lanes[1]), &sim.reports(task, time, 2)).await;
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 2);
    });
}

#[test]
fn an_alarm_lasts_though_another_lane_of_the_node_has_no_transient() {
    each_draft(async |sim, task| {
        let time = sim.leader.time();
        for id in sim.leader.ids() {
            sim.upload(id, &sim.reports(task, time, 1)).await;
        }
        sim.drain(task).await;
        // Each lane has had a job of the task, and after the crash one node leads two of them.
        let lost = sim.leader.lanes()[0];
        let fix = sim.leader.hold_next::<CreateJob>(Leg::Request);
        sim.upload(sim.leader.leader_of(lost), &sim.reports(task, time, 1)).await;
        fix.caught().await;
        sim.leader.crash(sim.leader.leader_of(lost));
        sim.wire.script(|_| Act::Refuse(Problem::plain(403, "no")));
        until("the job is refused", async || sim.leader.has_alarm(AlarmKind::JobRefused)).await;
        sleep(secs(2)).await;
        assert!(sim.leader.has_alarm(AlarmKind::JobRefused));
        sim.finish().await;
    });
}

#[test]
fn reports_that_are_refused_alone_never_block_their_task() {
    for count in [8, 300] {
        scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
            let (task, node) = (sim.task(0), sim.leader.leader_of(sim.leader.lanes()[0]));
            let (time, batch) = sim.past(&task);
            let poison = sim.reports(&task, time, count);
            sim.wire.poison.lock().extend(poison.iter().map(|report| report.id));
            sim.upload(node, &poison).await;
            until("each is alone", async || sim.leader.committed::<SplitJob>().len() == count - 1).await;
            sleep(secs(120)).await;
            sim.upload(node, &sim.reports(&task, time, 2)).await;
            assert_eq!(sim.collect(&task, batch).await.unwrap().count, 2);
        });
    }
}

//! A proxy before the Helper that refuses what it has passed on, and damages or strips what it carries.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use aggregator::{
    AlarmKind,
    wire::vouching::{Ask, Digest, Inquiry, JobName, Outcome},
};
use bytes::Bytes;
use dap::{
    Draft, JobId, Media, Problem, Reason,
    job::{Answer, decode_response, encode_response},
};
use state::{
    NodeId,
    control::{DeclareSoftware, NoteHelperVouches, SetHelperLink, Software},
    lane::{CreateJob, NoteRefusal, SplitJob},
    shard::Commit,
};
use tokio::time::sleep;

use super::{each_foreign_draft, invalid_message, tamper};
use crate::harness::*;

fn too_large() -> Problem {
    Problem::plain(413, "too large")
}

/// Uploads `count` reports as one job, and demands that all of them count while the wire stays as it is.
async fn all_count(sim: &Arc<Sim>, task: &Arc<TaskInfo>, count: usize) {
    let (time, batch) = sim.past(task);
    sim.upload(NodeId(1), &sim.reports(task, time, count)).await;
    sim.drain(task).await;
    sim.heal();
    assert_eq!(sim.collect(task, batch).await.unwrap().count, count as u64);
    sim.finish().await;
}

#[test]
fn a_job_that_the_helper_has_counted_counts_whole_though_every_reply_is_a_refusal() {
    for refusal in [invalid_message(), too_large(), Problem::plain(403, "no")] {
        each_draft(async |sim, task| {
            let refusal = refusal.clone();
            _ = sim.wire.always(move || Act::Overrule(refusal.clone()));
            all_count(sim, task, 4).await;
        });
    }
}

#[test]
fn a_refused_job_that_arrives_after_the_inquiry_is_not_split() {
    each_draft(async |sim, task| {
        let ((time, batch), lane) = (sim.past(task), sim.leader.lanes()[0]);
        let mut first = Some(Act::RefuseEarly(Problem::plain(400, "no")));
        sim.wire.script(move |_| first.take().unwrap_or(Act::Pass));
        sim.upload(sim.leader.leader_of(lane), &sim.reports(task, time, 4)).await;
        until("it is refused", async || !sim.leader.committed::<NoteRefusal>().is_empty()).await;
        // A size limit, a trial and `task split` all ask for this.
        let id = sim.leader.committed::<CreateJob>()[0].0.id;
        let halve = SplitJob { id, halves: [JobId([1; 16]), JobId([2; 16])], even_in_doubt: false };
        assert!(!sim.leader.any_node().unwrap().propose(lane, &halve).await.unwrap());
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
    });
}

#[test]
fn a_lost_inquiry_does_not_leave_a_task_without_vouching() {
    lose_inquiries(Some(secs(60)));
}

/// A known issue: the reports wait until an inquiry is answered.
#[test]
#[should_panic(expected = "never true that nothing is pending")]
fn reports_count_though_every_inquiry_is_lost() {
    lose_inquiries(None);
}

fn lose_inquiries(time: Option<std::time::Duration>) {
    each_draft(async |sim, task| {
        sim.wire.proxy(|sent| {
            if is_inquiry(&sent.request) { Act::Refuse(Problem::plain(502, "no")) } else { Act::Pass }
        });
        sim.link_anew().await;
        sim.upload(NodeId(1), &sim.reports(task, sim.past(task).0.minus(600), 2)).await;
        if let Some(time) = time {
            sleep(time).await;
            sim.wire.heal();
        }
        sim.drain(task).await;
        _ = sim.wire.always(|| Act::Overrule(too_large()));
        all_count(sim, task, 4).await;
    });
}

#[test]
fn a_few_refusals_split_no_job_that_a_foreign_helper_has_counted() {
    for refusal in [invalid_message(), too_large()] {
        each_foreign_draft(
            |_| {},
            async |sim, task| {
                let mut lies = std::iter::repeat_n(refusal.clone(), 5);
                sim.wire.script(move |_| lies.next().map_or(Act::Pass, Act::Overrule));
                all_count(sim, task, 4).await;
            },
        );
    }
}

#[test]
fn no_damage_to_replies_changes_a_verdict_however_long_it_lasts() {
    let changes: [super::Tampering; 7] = [
        |answers| answers.push(answers[0]),
        |answers| answers.reverse(),
        |answers| answers.iter_mut().for_each(|(id, _)| id.0[0] ^= 1),
        |answers| answers[0].1 = Answer::Continue(b"damaged"),
        |answers| answers[0].0.0[0] ^= 1,
        |answers| _ = answers.pop(),
        |answers| answers[0].1 = Answer::Reject(Reason::VdafVerifyError),
    ];
    for (change, strips) in changes.into_iter().flat_map(|it| [(it, None), (it, Some("splitsum"))]) {
        each_draft(async |sim, task| {
            *sim.wire.strips.lock() = strips;
            tamper(sim, change);
            all_count(sim, task, 4).await;
        });
    }
}

#[test]
fn nor_does_a_reply_that_cannot_be_decoded() {
    each_draft(async |sim, task| {
        _ = sim.wire.always(|| Act::Rewrite(Box::new(|body| body.slice(..body.len() - 1))));
        all_count(sim, task, 4).await;
    });
}

#[test]
fn a_restart_does_not_forget_that_the_helper_vouches() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        *sim.wire.strips.lock() = Some("splitsum");
        sim.wire.proxy(|sent| {
            let dap = sent.task.dap.clone();
            let reject = move |body: Bytes| {
                let answers = decode_response(&dap, &body).unwrap();
                encode_response(
                    &dap,
                    answers.iter().map(|&(id, _)| (id, Answer::Reject(Reason::ReportDropped))),
                )
                .into()
            };
            match () {
                () if is_inquiry(&sent.request) => Act::Refuse(Problem::plain(404, "no")),
                () if sent.reports.is_empty() => Act::Pass,
                () => Act::Rewrite(Box::new(reject)),
            }
        });
        sim.leader.ids().into_iter().for_each(|id| sim.leader.restart(id));
        sim.store(task, time, 4).await;
        sleep(secs(600)).await;
        assert_eq!(sim.counts(&sim.leader, task).await.pending, 4);
        sim.heal();
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
    });
}

#[test]
fn a_request_that_is_damaged_on_its_way_costs_no_report() {
    each_draft(async |sim, task| {
        let mut first = Some(Act::Damage);
        sim.wire.script(move |_| first.take().unwrap_or(Act::Pass));
        all_count(sim, task, 4).await;
    });
}

#[test]
fn a_limit_that_falls_after_a_send_got_no_answer_needs_no_operator() {
    let limits: [fn() -> Act; 4] = [
        || Act::Refuse(too_large()),
        || Act::Close,
        || Act::Refuse(Problem::plain(502, "no")),
        || Act::Refuse(Problem::plain(403, "no")),
    ];
    // The Helper has counted the job, or has never seen it, or has claimed its IDs and no more.
    for (limit, stage) in limits.into_iter().flat_map(|limit| [0, 1, 2].map(|stage| (limit, stage))) {
        each_draft(async |sim, task| {
            let (time, batch) = sim.past(task);
            let commits = (stage == 2).then(|| sim.helper.hold::<Commit>(Leg::Request, None));
            let sends = sim.wire.always(move || if stage == 1 { Act::Lose } else { Act::LoseReply });
            sim.upload(NodeId(1), &sim.reports(task, time, 100)).await;
            until("the job is sent", async || sends() > 0).await;
            sleep(secs(1)).await;
            sim.wire.proxy(move |sent| if sent.request.body().len() > 20_000 { limit() } else { Act::Pass });
            if stage == 2 {
                sim.helper.ids().into_iter().for_each(|id| sim.helper.restart(id));
                sleep(secs(3)).await;
            }
            drop(commits);
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 100);
            assert!(stage != 0 || sim.leader.committed::<SplitJob>().is_empty());
            sim.finish().await;
        });
    }
}

#[test]
fn a_lone_report_that_is_refused_is_given_up_when_its_own_bucket_expires() {
    each_draft_with(short_lived, async |sim, task| {
        let (time, lane) = (sim.past(task).0, sim.leader.lanes()[0]);
        let counted = sim.store(task, time, 1).await;
        sim.drain(task).await;
        // The copy is no part of the job, but the job's stretch reaches into its bucket.
        let poison = sim.reports(task, time.minus(2400), 1);
        sim.wire.poison.lock().insert(poison[0].id);
        sim.upload(sim.leader.leader_of(lane), &[poison, counted].concat()).await;
        until("it is refused", async || sim.leader.has_alarm(AlarmKind::JobRefused)).await;
        sim.skip(secs(task.settings.expire_after_secs - 2000)).await;
        sleep(secs(120)).await;
        let counts = sim.counts(&sim.leader, task).await;
        assert_eq!((counts.expired, counts.aggregated), (1, 1));
        assert!(!sim.leader.has_alarm(AlarmKind::JobRefused), "the job is still being sent");
    });
}

#[test]
fn no_alarm_repeats_a_token_that_a_gateway_quotes() {
    each_draft(async |sim, task| {
        _ = sim
            .wire
            .always(|| Act::Refuse(Problem::plain(401, format!("bad header: Bearer {LEADER_TOKEN}"))));
        sim.store(task, sim.past(task).0, 1).await;
        let alarms = || format!("{:?}", Vec::from_iter(sim.leader.nodes().iter().map(|node| node.alarms())));
        until("the refusal shows", async || alarms().contains("bad header")).await;
        assert!(!alarms().contains(LEADER_TOKEN));
    });
}

/// Runs a DAP-09 scenario with other software. That refuses a second body for a job's ID, as DAP-09 demands and Janus does.
fn with_unique_job_ids(story: impl AsyncFn(&Arc<Sim>, &Arc<TaskInfo>)) {
    scenario(Setup::new([TaskSpec::new(Draft::V09)]), async |sim| {
        sim.make_helper_foreign().await;
        story(sim, &sim.task(0)).await;
    });
}

#[test]
fn a_lasting_refusal_splits_no_job_that_a_helper_with_unique_job_ids_has_counted() {
    for refusal in [invalid_message(), too_large()] {
        with_unique_job_ids(async |sim, task| {
            let ((time, batch), refusal) = (sim.past(task), refusal.clone());
            let mut has_begun = false;
            sim.wire.proxy(move |sent| {
                has_begun |= sent.reports.len() > 1;
                let is_hit = has_begun && sent.request.body().len() > 2000;
                if is_hit { Act::Overrule(refusal.clone()) } else { Act::Pass }
            });
            sim.upload(NodeId(1), &sim.reports(task, time, 8)).await;
            sleep(secs(600)).await;
            assert!(sim.leader.has_alarm(AlarmKind::JobRefused));
            sim.heal();
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 8);
        });
    }
}

/// Has a proxy pass on every job and test for ten minutes, and call all but the smallest invalid.
async fn assert_that_refused_tests_split_no_counted_job(sim: &Arc<Sim>, task: &Arc<TaskInfo>) {
    let (time, batch) = sim.past(task);
    sim.wire.proxy(|sent| match sent.request.body().len() {
        ..64 => Act::Pass,
        _ => Act::Overrule(invalid_message()),
    });
    sim.upload(NodeId(1), &sim.reports(task, time, 8)).await;
    sleep(secs(600)).await;
    assert!(sim.leader.has_alarm(AlarmKind::JobRefused));
    sim.heal();
    assert_eq!(sim.collect(task, batch).await.unwrap().count, 8);
}

#[test]
fn nor_does_one_that_extends_to_tests() {
    with_unique_job_ids(assert_that_refused_tests_split_no_counted_job);
}

#[test]
fn such_a_helper_has_a_job_split_that_never_arrived_and_one_made_anew_that_is_stuck_behind_its_fence() {
    for is_stuck in [false, true] {
        with_unique_job_ids(async |sim, task| {
            let (time, batch) = sim.past(task);
            let split = is_stuck.then(|| sim.leader.hold::<SplitJob>(Leg::Request, None));
            sim.wire.script(
                |sent| if sent.reports.len() > 2 { Act::Refuse(invalid_message()) } else { Act::Pass },
            );
            sim.upload(NodeId(1), &sim.reports(task, time, 4)).await;
            if let Some(split) = &split {
                split.caught().await;
                sim.leader.ids().into_iter().for_each(|id| sim.leader.restart(id));
                sim.heal();
            }
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
            assert_eq!(sim.leader.committed::<SplitJob>().is_empty(), is_stuck);
        });
    }
}

fn refuse_four(sent: &Sent) -> Act {
    if sent.reports.len() == 4 { Act::Refuse(invalid_message()) } else { Act::Pass }
}

#[test]
fn a_job_that_is_stuck_behind_its_fence_counts_once_the_helper_proves_to_be_splitsum() {
    for has_claimed_ids in [false, true] {
        with_unique_job_ids(async |sim, task| {
            let ((time, batch), helper) = (sim.past(task), sim.helper.clone());
            let (split, mut commit) = (sim.leader.hold::<SplitJob>(Leg::Request, None), None);
            sim.wire.script(move |sent| {
                if !has_claimed_ids || commit.is_some() {
                    return refuse_four(sent);
                }
                commit = Some(helper.hold_next::<Commit>(Leg::Request));
                Act::Pass
            });
            sim.upload(NodeId(1), &sim.reports(task, time, 4)).await;
            split.caught().await;
            sim.wire.is_foreign.store(false, Relaxed);
            let partner = sim.leader.metadata().tasks[&task.key].partner;
            sim.leader.order(&DeclareSoftware { partner, software: Software::Splitsum }).await.unwrap();
            sim.leader.ids().into_iter().for_each(|id| sim.leader.restart(id));
            drop(split);
            sim.heal();
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
        });
    }
}

#[test]
fn a_job_stays_as_it_is_if_another_request_than_its_fence_has_counted_under_its_id() {
    scenario(Setup::new([TaskSpec::new(Draft::V09)]), async |sim| {
        let (task, caught) = (sim.task(0), Arc::new(parking_lot::Mutex::new(None)));
        let catch = caught.clone();
        sim.wire.script(move |sent| {
            *catch.lock() = Some(sent.request.clone());
            Act::Lose
        });
        sim.upload(NodeId(1), &sim.reports(&task, sim.past(&task).0, 4)).await;
        let job = until("the job is sent", async || caught.lock().clone()).await;
        let mut other = job.map(|body| [&body[..body.len() - 1], &[!body[body.len() - 1]]].concat().into());
        other.headers_mut().remove("content-digest");
        other.headers_mut().insert("content-type", Media::JobRequest.name(Draft::V09).parse().unwrap());
        assert!(sim.helper.serve(NodeId(1), other).await.unwrap().status().is_success());
        sim.wire.is_unrecorded.store(true, Relaxed);
        sleep(secs(300)).await;
        assert!(sim.leader.has_alarm(AlarmKind::JobRefused));
        assert_eq!(sim.counts(&sim.leader, &task).await.pending, 4);
    });
}

#[test]
fn a_job_that_was_cancelled_before_the_helper_was_hidden_can_be_settled() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let (task, split) = (sim.task(0), sim.leader.hold::<SplitJob>(Leg::Request, None));
        let (time, batch) = sim.past(&task);
        sim.wire.script(refuse_four);
        sim.upload(NodeId(1), &sim.reports(&task, time, 4)).await;
        split.caught().await;
        sim.make_helper_foreign().await;
        sim.leader.ids().into_iter().for_each(|id| sim.leader.restart(id));
        sim.wire.heal();
        sleep(secs(120)).await;
        assert_eq!(sim.counts(&sim.leader, &task).await.pending, 4);
        sim.settle_as_advised(&task).await;
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 4);
    });
}

#[test]
fn a_proxy_that_passes_only_well_formed_dap_stops_no_task() {
    each_draft(async |sim, task| {
        sim.wire.hides_inquiries.store(true, Relaxed);
        *sim.wire.strips.lock() = Some("splitsum");
        sim.wire.proxy(|sent| {
            let dap = sent.task.dap.clone();
            if !sent.request.uri().path().contains("aggregation_jobs") {
                Act::Pass
            } else if dap::job::decode_request(&dap, sent.request.body()).is_err() {
                Act::Refuse(invalid_message())
            } else {
                let is_sound = move |body: &Bytes| decode_response(&dap, body).is_ok();
                Act::Rewrite(Box::new(move |body| {
                    Some(body).filter(is_sound).unwrap_or("an error page".into())
                }))
            }
        });
        let (time, batch) = sim.past(task);
        sim.store(task, time, 4).await;
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
        assert!(sim.leader.metadata().partner_of(task.key).unwrap().is_splitsum());
    });
}

/// A client can choose the last bytes of the Leader's verifier share, and so of a job.
#[test]
fn a_job_that_ends_as_an_inquiry_does_is_answered_as_a_job() {
    each_draft(async |sim, task| {
        let (leader, time) = (ForeignLeader::new(sim, task), sim.past(task).0);
        let job = leader.job(&sim.reports(task, time, 2)).request;
        let mut other = task.settings.clone();
        other.verify_key = dap::Secret::new(vec![7; other.verify_key.expose().len()]);
        let (inquiry, mut body) = (Inquiry::Task.encode(&other, [0; 16]), job.body().to_vec());
        let end = &inquiry[inquiry.len() - 37..];
        body.splice(body.len() - end.len().., end.iter().copied());
        assert!(Inquiry::decode(&body).is_some());
        let reply = leader.send(&job.map(|_| body.into())).await;
        let answers = decode_response(&task.dap, reply.body());
        assert!(matches!(answers.as_deref(), Ok([(_, Answer::Continue(_)), (_, Answer::Reject(_))])));
    });
}

#[test]
fn a_helper_that_begins_to_give_receipts_is_known_as_splitsum() {
    each_draft(async |sim, task| {
        let is_splitsum = || sim.leader.metadata().partner_of(task.key).unwrap().is_splitsum();
        sim.make_helper_foreign().await;
        sleep(secs(600)).await;
        assert!(!is_splitsum());
        sim.wire.is_foreign.store(false, Relaxed);
        sleep(secs(70)).await;
        assert!(is_splitsum());
    });
}

#[test]
fn a_cancelled_job_stays_cancelled_once_its_latest_bucket_is_collected() {
    each_draft(async |sim, task| {
        let (leader, (time, later)) = (ForeignLeader::new(sim, task), sim.past(task));
        let halves = [time.minus(600), time].map(|time| sim.reports(task, time, 2));
        let id = JobId([1; 16]);
        let whole = leader.job_named(id, &halves.concat());
        let id = Some(id).filter(|_| task.dap.draft == Draft::V09);
        let job = JobName { id, digest: Digest::of(whole.request.body()), latest: time };
        let cancel = Inquiry::Job(job, Ask::Cancel(Vec::new()));
        assert_eq!(leader.inquire(&cancel).await, Outcome::Cancelled { holds_ids: false });
        leader.totals(later, &leader.aggregate(&halves[1]).await.1).await.unwrap();
        sleep(secs(5)).await;
        assert_eq!(leader.send(&whole.request).await.status(), 409);
        assert_eq!(leader.aggregate(&halves[0]).await.0, [Ok(()); 2]);
    });
}

#[test]
fn a_helper_that_refuses_every_real_job_costs_a_sealed_batch_no_report() {
    let story = async |sim: &Arc<Sim>, task: &Arc<TaskInfo>| {
        let (time, batch) = sim.past(task);
        sim.store(task, time, 2).await;
        sim.drain(task).await;
        _ = sim.wire.always(|| Act::Refuse(invalid_message()));
        sim.store(task, time, 1).await;
        let mut job = sim.collection(task, batch);
        sim.keeps_waiting(&mut job, secs(600)).await;
        sim.heal();
        assert_eq!(sim.wait(&mut job).await.unwrap().count, 3);
    };
    each_draft(story);
    each_foreign_draft(|_| {}, story);
}

#[test]
fn a_proxy_that_has_always_hidden_inquiries_splits_no_counted_job_and_stops_none() {
    let refusals: [fn() -> Act; 2] = [|| Act::Overrule(too_large()), || Act::Refuse(too_large())];
    for refusal in refusals {
        each_draft(async |sim, task| {
            sim.wire.hides_inquiries.store(true, Relaxed);
            sim.link_anew().await;
            sim.wire.script(move |sent| if sent.reports.len() > 2 { refusal() } else { Act::Pass });
            all_count(sim, task, 4).await;
        });
    }
}

#[test]
fn nor_does_one_that_has_always_hidden_all_of_splitsums_headers_too() {
    each_draft(async |sim, task| {
        assert!(!task.dap.id.is_bound());
        sim.wire.hides_inquiries.store(true, Relaxed);
        *sim.wire.strips.lock() = Some("splitsum");
        sim.wire.script(|sent| if sent.reports.len() > 2 { Act::Overrule(too_large()) } else { Act::Pass });
        all_count(sim, task, 4).await;
    });
}

#[test]
fn a_request_that_is_damaged_and_stripped_of_its_digest_costs_no_report() {
    each_draft(async |sim, task| {
        *sim.wire.strips_from_requests.lock() = Some("content-digest");
        let mut first = Some(Act::Damage);
        sim.wire.script(move |_| first.take().unwrap_or(Act::Pass));
        all_count(sim, task, 4).await;
    });
}

#[test]
fn a_proxy_that_takes_only_daps_very_media_types_stops_no_job() {
    each_draft(async |sim, task| {
        sim.wire.proxy(|sent| {
            let (draft, given) = (sent.task.dap.draft, &sent.request.headers()["content-type"]);
            let is_known = [Media::JobRequest, Media::ShareRequest].iter().any(|it| given == it.name(draft));
            if is_known { Act::Pass } else { Act::Refuse(Problem::plain(415, "no")) }
        });
        let (time, batch) = sim.past(task);
        sim.store(task, time, 4).await;
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
    });
}

#[test]
fn a_job_from_before_the_helper_was_known_to_vouch_is_not_split_while_a_send_may_yet_arrive() {
    each_draft(async |sim, task| {
        let ((time, batch), lane) = (sim.past(task), sim.leader.lanes()[0]);
        sim.wire.proxy(|_| Act::Unreachable);
        sim.link_anew().await;
        sim.upload(sim.leader.leader_of(lane), &sim.reports(task, time, 4)).await;
        until("the job is made", async || !sim.leader.committed::<CreateJob>().is_empty()).await;
        let refusals = sim.leader.committed::<NoteRefusal>().len();
        let mut first = Some(Act::RefuseEarly(Problem::plain(400, "no")));
        sim.wire.script(move |_| first.take().unwrap_or(Act::Pass));
        until("it is refused", async || sim.leader.committed::<NoteRefusal>().len() > refusals).await;
        let id = sim.leader.committed::<CreateJob>()[0].0.id;
        let halve = SplitJob { id, halves: [JobId([1; 16]), JobId([2; 16])], even_in_doubt: false };
        assert!(!sim.leader.any_node().unwrap().propose(lane, &halve).await.unwrap());
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
    });
}

#[test]
fn a_refused_job_from_before_the_helper_was_known_to_vouch_needs_no_operator() {
    each_draft(async |sim, task| {
        let ((time, batch), lane) = (sim.past(task), sim.leader.lanes()[0]);
        sim.make_helper_foreign().await;
        let reports = sim.reports(task, time, 4);
        sim.wire.script(|_| Act::Lose);
        sim.upload(sim.leader.leader_of(lane), &reports).await;
        sleep(secs(60)).await;
        assert!(!sim.leader.metadata().partner_of(task.key).unwrap().is_splitsum());
        sim.wire.is_foreign.store(false, Relaxed);
        let partner = sim.leader.metadata().tasks[&task.key].partner;
        sim.leader.order(&DeclareSoftware { partner, software: Software::Splitsum }).await.unwrap();
        sleep(secs(60)).await;
        sim.wire.script(|sent| if sent.reports.len() == 4 { Act::Refuse(too_large()) } else { Act::Pass });
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
    });
}

#[test]
fn a_test_over_the_old_link_says_nothing_of_the_helper_behind_a_new_one() {
    each_draft(async |sim, task| {
        let note = sim.leader.hold::<NoteHelperVouches>(Leg::Request, None);
        sim.link_anew().await;
        sim.upload(NodeId(1), &sim.reports(task, sim.past(task).0, 2)).await;
        note.caught().await;
        let mut link = task.leader_settings(&sim.helper).helper.unwrap();
        link.urls.pop();
        sim.wire.is_foreign.store(true, Relaxed);
        sim.leader.order(&SetHelperLink { task: task.key, link }).await.unwrap();
        drop(note);
        sim.drain(task).await;
        assert!(!sim.leader.metadata().partner_of(task.key).unwrap().is_splitsum());
    });
}

#[test]
fn no_inquiry_repeats_the_bytes_of_another_since_its_answer_may_differ() {
    each_draft(async |sim, task| {
        sim.wire.hides_inquiries.store(true, Relaxed);
        let bodies = Arc::new(parking_lot::Mutex::new(std::collections::BTreeSet::new()));
        let seen = bodies.clone();
        sim.wire.proxy(move |sent| {
            let body = sent.request.body().clone();
            assert!(!is_inquiry(&sent.request) || seen.lock().insert(body), "an inquiry is repeated");
            if sent.reports.is_empty() { Act::Pass } else { Act::Refuse(Problem::plain(403, "no")) }
        });
        sim.upload(NodeId(1), &sim.reports(task, sim.past(task).0, 2)).await;
        until("the job is asked about again", async || bodies.lock().len() > 2).await;
    });
}

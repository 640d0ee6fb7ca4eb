//! Reports that wait for a Helper or a repair until they are too old to count.

use crypto::Forgery;
use dap::{JobId, Reason, job::Answer};
use state::lane::{CreateJob, SplitJob};
use tokio::time::sleep;

use crate::harness::*;

#[test]
fn queued_reports_are_dropped_at_their_age_however_many_jobs_wait_for_the_helper() {
    each_draft_with(short_lived, async |sim, task| {
        let (time, lane) = (sim.past(task).0, sim.leader.lanes()[0]);
        let node = sim.leader.leader_of(lane);
        sim.wire.proxy(|_| Act::Unreachable);
        sim.upload(node, &sim.reports(task, time, 512)).await;
        until("the job is made", async || !sim.leader.committed::<CreateJob>().is_empty()).await;
        let mut jobs = Vec::from_iter(sim.leader.committed::<CreateJob>().iter().map(|(job, _)| job.id));
        while let Some(id) = jobs.pop() {
            let halves = [(); 2].map(|()| JobId(sim.env.bytes()));
            let halve = SplitJob { id, halves, even_in_doubt: true };
            if sim.leader.any_node().unwrap().propose(lane, &halve).await.unwrap() {
                jobs.extend(halves);
            }
        }
        sim.upload(node, &sim.reports(task, time, 2)).await;
        sim.skip(secs(DAY_SECS + 2 * 3600)).await;
        sleep(secs(60)).await;
        assert_eq!(sim.counts(&sim.leader, task).await.rejected, [(Reason::ReportDropped, 2)].into());
    });
}

#[test]
fn unreadable_reports_wait_for_a_repair_only_until_their_ids_expire() {
    each_draft_with(short_lived, async |sim, task| {
        let forge = |_| sim.forged(task, sim.past(task).0, Forgery::LeaderUndecryptable);
        sim.upload(sim.leader.any_id(), &Vec::from_iter((0..150).map(forge))).await;
        sleep(secs(60)).await;
        assert_eq!(sim.counts(&sim.leader, task).await.pending, 150);
        sim.skip(secs(DAY_SECS + 2 * 3600)).await;
        assert_eq!(sim.counts(&sim.leader, task).await.pending, 0);
    });
}

#[test]
fn no_reply_changes_a_counted_job_though_its_ids_have_expired() {
    let refuse: fn(&Sim) = |sim| _ = sim.wire.always(|| Act::Refuse(super::invalid_message()));
    let damage: fn(&Sim) =
        |sim| super::tamper(sim, |answers| answers[0].1 = Answer::Reject(Reason::VdafVerifyError));
    for lie in [refuse, damage] {
        each_draft_with(short_lived, async |sim, task| {
            let (time, batch) = sim.past(task);
            _ = sim.wire.always(|| Act::LoseReply);
            sim.upload(sim.leader.any_id(), &sim.reports(task, time, 4)).await;
            until("it is counted", async || sim.counts(&sim.helper, task).await.aggregated == 4).await;
            sim.skip(secs(DAY_SECS + 2 * 3600)).await;
            *sim.wire.strips.lock() = Some("splitsum");
            lie(sim);
            sleep(secs(900)).await;
            sim.heal();
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 4);
        });
    }
}

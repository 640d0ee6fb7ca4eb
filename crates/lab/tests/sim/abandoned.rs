//! Jobs that a Leader of other software gives up. These are limits: only it has its shares of their reports.

use aggregator::AlarmKind;
use dap::{JobId, ProblemType};
use http::Method;

use crate::harness::*;

async fn delete(leader: &ForeignLeader, task: &TaskInfo, job: &str) {
    let request = task.request(Method::DELETE, &format!("aggregation_jobs/{job}"), Some(LEADER_TOKEN), None);
    assert_eq!(leader.send(&request).await.status(), 204);
}

#[test]
fn a_counted_job_that_a_foreign_leader_deletes_raises_an_alarm_and_only_its_bucket_is_withheld() {
    each_draft(async |sim, task| {
        let (leader, (time, batch), id) = (ForeignLeader::new(sim, task), sim.past(task), JobId([1; 16]));
        let (_, kept) = leader.aggregate(&sim.reports(task, time, 4)).await;
        let earlier = sim.reports(task, time.minus(task.dap.time_precision_secs), 3);
        let (_, sound) = leader.aggregate(&earlier).await;
        let reply = leader.send(&leader.job_named(id, &sim.reports(task, time, 2)).request).await;
        let named = reply.headers().get("location").and_then(|path| path.to_str().ok()?.rsplit('/').next());
        assert!(!sim.helper.has_alarm(AlarmKind::JobAbandoned));
        delete(&leader, task, named.unwrap_or(&id.to_string())).await;
        assert!(leader.totals(batch, &kept).await.unwrap_err().is(ProblemType::BatchMismatch));
        let totals = leader.totals(dap::Interval::of(earlier[0].bucket()), &sound).await;
        assert_eq!(totals.unwrap(), leader.truth(&earlier));
        for (wait, lasts) in [(3000, true), (700, false)] {
            sim.skip(secs(wait)).await;
            assert_eq!(sim.helper.has_alarm(AlarmKind::JobAbandoned), lasts);
        }
    });
}

#[test]
fn a_job_that_a_foreign_leader_gives_up_halfway_costs_only_its_own_reports() {
    each_draft(async |sim, task| {
        let (leader, (time, batch), id) = (ForeignLeader::new(sim, task), sim.past(task), JobId([1; 16]));
        let reports = sim.reports(task, time, 6);
        let (_, kept) = leader.aggregate(&reports[..4]).await;
        leader
            .send(&leader.job_named(id, &reports[4..]).request.map(|body| body.slice(..body.len() / 2)))
            .await;
        delete(&leader, task, &id.to_string()).await;
        assert_eq!(leader.totals(batch, &kept).await.unwrap(), leader.truth(&reports[..4]));
        assert!(!sim.helper.has_alarm(AlarmKind::JobAbandoned));
    });
}

/// A known issue.
#[test]
#[should_panic = "the bucket is withheld"]
fn a_counted_job_that_a_foreign_leader_abandons_spares_its_bucket() {
    each_draft(async |sim, task| {
        let (leader, (time, batch)) = (ForeignLeader::new(sim, task), sim.past(task));
        let (_, kept) = leader.aggregate(&sim.reports(task, time, 4)).await;
        _ = leader.aggregate(&sim.reports(task, time, 2)).await;
        assert!(leader.totals(batch, &kept).await.is_ok(), "the bucket is withheld");
    });
}

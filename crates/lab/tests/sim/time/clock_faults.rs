//! Clocks that are wrong or are stepped: what the operators are told, and that cluster time keeps up.

use aggregator::AlarmKind;
use state::NodeId;
use tokio::time::sleep;

use crate::harness::*;

#[test]
fn the_leader_raises_an_alarm_while_the_helpers_time_is_wrong() {
    for error in [-120, 120] {
        each_draft(async |sim, task| {
            let (time, _) = sim.past(task);
            sim.upload(NodeId(1), &sim.reports(task, time, 1)).await;
            sim.drain(task).await;
            assert!(!sim.leader.has_alarm(AlarmKind::HelperClock));
            sim.set_clocks(&sim.helper, error);
            sleep(secs(6)).await;
            sim.upload(NodeId(1), &sim.reports(task, time, 1)).await;
            sim.drain(task).await;
            assert!(sim.leader.has_alarm(AlarmKind::HelperClock));
            sim.set_clocks(&sim.helper, 0);
            until("it ends without another job", async || !sim.leader.has_alarm(AlarmKind::HelperClock))
                .await;
        });
    }
}

#[test]
fn a_cluster_raises_an_alarm_while_its_clocks_disagree() {
    // The fourth node is not one of control's voters.
    for wrong in [NodeId(2), NodeId(4)] {
        scenario(Setup { nodes: [3, 4], ..Setup::new([]) }, async |sim| {
            assert!(!sim.helper.has_alarm(AlarmKind::ClocksDisagree));
            sim.helper.host(wrong, |host| host.clock_error_secs = -600);
            until("it is raised", async || sim.helper.has_alarm(AlarmKind::ClocksDisagree)).await;
            let mut alarms = sim.helper.nodes().into_iter().flat_map(|node| node.alarms());
            assert!(
                alarms.any(|alarm| alarm.detail.starts_with(&format!("the clock of helper-{}", wrong.0)))
            );
            sim.helper.host(wrong, |host| host.clock_error_secs = 0);
            until("it ends", async || !sim.helper.has_alarm(AlarmKind::ClocksDisagree)).await;
        });
    }
}

#[test]
fn the_helper_calls_nothing_too_early_just_after_a_suspend() {
    each_draft(async |sim, task| {
        sim.set_clocks(&sim.helper, 3600);
        let reports = sim.reports(task, sim.helper.time(), 2);
        assert_eq!(ForeignLeader::new(sim, task).aggregate(&reports).await.0, [Ok(()); 2]);
    });
}

#[test]
fn the_leader_refuses_no_upload_as_too_early_just_after_a_suspend() {
    each_draft(async |sim, task| {
        for cluster in [&sim.leader, &sim.helper] {
            sim.set_clocks(cluster, 3600);
        }
        for id in sim.leader.ids() {
            assert_eq!(sim.upload(id, &sim.reports(task, sim.leader.time(), 1)).await, [Upload::Stored]);
        }
        sim.finish().await;
    });
}

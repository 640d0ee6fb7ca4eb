//! Repairs of the collector's key while its task is in use.

use aggregator::{AlarmKind, wire::vouching::Inquiry};
use crypto::hpke::PrivateKey;
use dap::{HpkeConfig, Problem, Role};
use state::control::{Declined, Put, PutTask, Software, TaskSettings};

use crate::harness::*;

async fn repair(
    sim: &Sim,
    task: &TaskInfo,
    role: Role,
    change: impl Fn(&mut TaskSettings),
) -> Result<(), Declined> {
    let (cluster, mut settings) = match role {
        Role::Leader => (&sim.leader, task.leader_settings(&sim.helper)),
        Role::Helper => (&sim.helper, task.settings.clone()),
    };
    change(&mut settings);
    cluster.order(&PutTask { settings, software: Software::Other, how: Put::Repair }).await.map(drop)
}

async fn set_key(sim: &Sim, task: &TaskInfo, role: Role, key: &HpkeConfig) {
    repair(sim, task, role, |settings| settings.collector = key.clone()).await.unwrap();
}

#[test]
fn no_share_is_released_until_both_operators_have_repaired_the_collectors_key() {
    for [first, second] in [[Role::Leader, Role::Helper], [Role::Helper, Role::Leader]] {
        each_draft(async |sim, task| {
            let right = &task.settings.collector;
            let (wrong, (time, batch)) = (PrivateKey::generate().config(right.id), sim.past(task));
            sim.store(task, time, 3).await;
            sim.drain(task).await;
            set_key(sim, task, first, &wrong).await;
            set_key(sim, task, second, &wrong).await;
            *sim.wire.strips.lock() = Some("splitsum");

            set_key(sim, task, first, right).await;
            let mut job = sim.collection(task, batch);
            sim.keeps_waiting(&mut job, secs(60)).await;
            assert!(sim.leader.has_alarm(AlarmKind::BatchRefused));
            sim.store(task, sim.leader.time(), 1).await;
            set_key(sim, task, second, right).await;
            assert_eq!(sim.wait(&mut job).await.unwrap().count, 3);
            sim.drain(task).await;

            // A stored result is never made again.
            set_key(sim, task, first, &wrong).await;
            set_key(sim, task, second, &wrong).await;
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 3);
        });
    }
}

#[test]
fn a_repair_just_after_the_leader_has_compared_the_keys_spoils_no_batch() {
    // After a 410 the Leader asks for the share in an inquiry.
    for status in [None, Some(410)] {
        each_draft(async |sim, task| {
            let (right, (time, batch)) = (&task.settings.collector, sim.past(task));
            sim.store(task, time, 3).await;
            sim.drain(task).await;
            let (compared, mut has_compared) = tokio::sync::mpsc::unbounded_channel();
            let comparison_bytes = Inquiry::Task.encode(&task.settings, [0; 16]).len();
            sim.wire.proxy(move |Sent { request, .. }| match status {
                _ if is_inquiry(request) && request.body().len() == comparison_bytes => {
                    _ = compared.send(());
                    Act::Delay(secs(8))
                }
                Some(status) if request.uri().path().ends_with("aggregate_shares") => {
                    Act::Refuse(Problem::plain(status, "no"))
                }
                _ => Act::Pass,
            });
            let mut job = sim.collection(task, batch);
            let mistake = async {
                has_compared.recv().await;
                tokio::time::sleep(secs(1)).await;
                set_key(sim, task, Role::Helper, &PrivateKey::generate().config(right.id)).await;
            };
            futures::join!(sim.keeps_waiting(&mut job, secs(60)), mistake);
            set_key(sim, task, Role::Helper, right).await;
            assert_eq!(sim.wait(&mut job).await.unwrap().count, 3);
        });
    }
}

#[test]
fn a_new_collectors_key_carries_no_other_repair_into_a_task_that_is_in_use() {
    each_draft(async |sim, task| {
        sim.store(task, sim.past(task).0, 3).await;
        sim.drain(task).await;
        for role in [Role::Leader, Role::Helper] {
            let lower_minimum = |settings: &mut TaskSettings| {
                settings.collector = PrivateKey::generate().config(1);
                settings.task.min_batch_size = 1;
            };
            let Declined(cause) = repair(sim, task, role, lower_minimum).await.unwrap_err();
            assert!(cause.contains("can no longer change"), "{cause}");
        }
    });
}

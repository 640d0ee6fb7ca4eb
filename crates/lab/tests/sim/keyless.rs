//! Acknowledged reports for a key that the Helper has lost.

use std::sync::Arc;

use aggregator::{AlarmKind, lost_keys::name_of, vouching::Inquiry};
use crypto::{Forgery, hpke::PrivateKey};
use dap::{Draft, Time};
use state::control::{AbandonKeys, HelperKey, ImportKey, NoteHelperKeys, StartTask};
use tokio::time::sleep;

use crate::harness::*;

const LOST_ID: u8 = 77;

/// In an outage, stores three reports for a key that the Helper then lacks, and `sound` others. Returns that key.
async fn lose_a_key(sim: &Sim, task: &Arc<TaskInfo>, time: Time, sound: usize) -> PrivateKey {
    let known = || sim.leader.metadata().partner_of(task.key).unwrap().helper_keys.clone();
    until("the Leader has seen the Helper's key", async || known().len() == 1).await;
    sim.store(task, time, 3).await;
    sim.drain(task).await;
    *sim.wire.link_fails.lock() = Some("refused");
    sleep(secs(15)).await;
    let key = PrivateKey::generate();
    let new = [vec![HelperKey { name: name_of(&key.config(LOST_ID)), ..known()[0] }], known()].concat();
    assert!(sim.leader.order(&NoteHelperKeys { task: task.key, old: known(), new }).await);
    let mut reports = sim.reports(task, time, sound);
    task.use_keys(sim.leader.key.config(1), key.config(LOST_ID));
    reports.extend(sim.reports(task, time, 3));
    sim.history.record.lock().keyless.extend(reports[sound..].iter().map(|report| report.id));
    assert_eq!(sim.deliver(&reports).await, vec![Upload::Stored; sound + 3]);
    // A new Helper advertises a key that the Leader has not seen.
    sim.helper.any_node().unwrap().rotate_key(1).await.unwrap().unwrap();
    sleep(secs(5)).await;
    *sim.wire.link_fails.lock() = None;
    key
}

async fn assert_held(sim: &Sim, task: &Arc<TaskInfo>, pending: u64) {
    sleep(secs(600)).await;
    let sends = sim.wire.always(|| Act::Pass);
    sleep(secs(600)).await;
    let counts = sim.counts(&sim.leader, task).await;
    assert_eq!((counts.pending, counts.rejected.len(), sends()), (pending, 0, 0), "{counts:?}");
    assert!(sim.leader.has_alarm(AlarmKind::ReportsHeld));
}

async fn restore(sim: &Sim, task: &TaskInfo, key: &PrivateKey) {
    let (settings, now) = (task.settings.clone(), sim.helper.time());
    let start = StartTask { settings, at: StartTask::NEVER_RAN_ELSEWHERE, may_expire: false, now };
    sim.helper.order(&start).await.unwrap();
    sim.helper.order(&ImportKey { id: LOST_ID, secret: key.to_secret(), replace: false, now }).await.unwrap();
}

#[test]
fn reports_for_a_lost_key_wait_alone_and_count_once_the_helper_has_imported_it() {
    for sound in [0, 2] {
        each_draft(async |sim, task| {
            let (time, batch) = sim.past(task);
            let key = lose_a_key(sim, task, time, sound).await;
            assert_held(sim, task, 3).await;
            restore(sim, task, &key).await;
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 6 + sound as u64);
            assert!(!sim.leader.has_alarm(AlarmKind::ReportsHeld));
        });
    }
}

/// The Helper answers the job's next send with the verdicts that it stored while it lacked the key.
#[test]
fn so_do_those_whose_rejection_reaches_the_leader_only_after_the_import() {
    for sound in [0, 2] {
        each_draft(async |sim, task| {
            let (time, batch) = sim.past(task);
            let key = lose_a_key(sim, task, time, sound).await;
            sim.wire.proxy(|sent| match Inquiry::decode(sent.request.body()) {
                Some(Inquiry::Keys(_)) => Act::Close,
                _ => Act::Pass,
            });
            until("the Helper has rejected them", async || {
                sim.counts(&sim.helper, task).await.rejected.values().sum::<u64>() >= 3
            })
            .await;
            restore(sim, task, &key).await;
            sim.wire.heal();
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 6 + sound as u64);
        });
    }
}

#[test]
fn with_other_software_the_whole_job_waits_for_a_lost_key() {
    scenario(Setup::new([TaskSpec::new(Draft::V09)]), async |sim| {
        let task = &sim.task(0);
        sim.make_helper_foreign().await;
        let (time, batch) = sim.past(task);
        let key = lose_a_key(sim, task, time, 2).await;
        assert_held(sim, task, 5).await;
        restore(sim, task, &key).await;
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 8);
    });
}

#[test]
fn reports_for_an_abandoned_key_are_rejected_and_free_their_batch() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.leader.order(&AbandonKeys(task.key)).await.unwrap_err();
        lose_a_key(sim, task, time, 2).await;
        assert_held(sim, task, 3).await;
        sim.history.record.lock().abandons_keyless = true;
        assert_eq!(sim.leader.order(&AbandonKeys(task.key)).await.unwrap(), [LOST_ID]);
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 5);
        assert_eq!(sim.counts(&sim.leader, task).await.rejected.values().sum::<u64>(), 3);
    });
}

#[test]
fn junk_under_a_key_that_the_helper_holds_is_rejected_once() {
    each_draft(async |sim, task| {
        sleep(secs(10)).await;
        sim.deliver(&[sim.forged(task, sim.past(task).0, Forgery::HelperUndecryptable)]).await;
        sim.drain(task).await;
        for cluster in [&sim.leader, &sim.helper] {
            assert_eq!(sim.counts(cluster, task).await.rejected.values().sum::<u64>(), 1);
        }
    });
}

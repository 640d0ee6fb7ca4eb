//! Acknowledged reports for a key that the Helper has lost.

use std::sync::Arc;

use aggregator::{
    AlarmKind,
    wire::{lost_keys::name_of, vouching::Inquiry},
};
use crypto::{Forgery, hpke::PrivateKey};
use dap::{Draft, KeyKind, Problem, Secret, Time};
use state::{
    control::{AbandonKeys, HelperKey, ImportKey, ImportXWingKey, NoteHelperKeys, StartTask},
    shard::Commit,
};
use tokio::time::sleep;

use crate::harness::*;

const LOST_ID: u8 = 77;

/// In an outage, stores three reports for a key that the Helper then lacks, and `sound` others. Returns that key.
async fn lose_a_key(sim: &Sim, task: &Arc<TaskInfo>, time: Time, sound: usize) -> PrivateKey {
    lose(sim, task, time, sound, PrivateKey::generate()).await
}

async fn lose(sim: &Sim, task: &Arc<TaskInfo>, time: Time, sound: usize, key: PrivateKey) -> PrivateKey {
    let known = || sim.leader.metadata().partner_of(task.key).unwrap().helper_keys.clone();
    until("the Leader has seen the Helper's key", async || known().len() == 1).await;
    sim.store(task, time, 3).await;
    sim.drain(task).await;
    *sim.wire.link_fails.lock() = Some("refused");
    sleep(secs(15)).await;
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
    let import = ImportKey { id: LOST_ID, secret: key.to_secret(), replace: false, now };
    match key.config(LOST_ID).public_key.len() {
        32 => sim.helper.order(&import).await.unwrap(),
        _ => sim.helper.order(&ImportXWingKey(import)).await.unwrap(),
    }
}

fn asks_for_keys(sent: &Sent) -> bool {
    matches!(Inquiry::decode(sent.request.body()), Some(Inquiry::Keys(_)))
}

async fn until_helper_rejects(sim: &Sim, task: &Arc<TaskInfo>, count: u64) {
    until("the Helper has rejected them", async || {
        sim.counts(&sim.helper, task).await.rejected.values().sum::<u64>() >= count
    })
    .await;
}

/// Has the Helper reject the three reports, and keeps the Leader from finishing their job.
async fn reject_unrecorded(sim: &Sim, task: &Arc<TaskInfo>) {
    sim.wire.proxy(|sent| if asks_for_keys(sent) { Act::Close } else { Act::Pass });
    until_helper_rejects(sim, task, 3).await;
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

#[test]
fn so_do_those_for_a_lost_x_wing_key_through_a_restart_of_every_node() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        let key =
            lose(sim, task, time, 2, PrivateKey::new(KeyKind::XWing, &Secret::new([7; 32])).unwrap()).await;
        assert_held(sim, task, 3).await;
        restore(sim, task, &key).await;
        for cluster in [&sim.leader, &sim.helper] {
            cluster.ids().into_iter().for_each(|id| cluster.restart(id));
        }
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 8);
    });
}

/// The Helper answers the job's next send with the verdicts that it stored while it lacked the key.
#[test]
fn so_do_those_whose_rejection_reaches_the_leader_only_after_the_import() {
    for sound in [0, 2] {
        each_draft(async |sim, task| {
            let (time, batch) = sim.past(task);
            let key = lose_a_key(sim, task, time, sound).await;
            reject_unrecorded(sim, task).await;
            restore(sim, task, &key).await;
            sim.wire.heal();
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 6 + sound as u64);
        });
    }
}

/// Until control has recorded the loss, the reports go from one successor to the next.
#[test]
fn so_do_those_of_a_retry_that_was_rejected_just_before_the_import() {
    for is_resent in [false, true] {
        each_draft(async |sim, task| {
            let (time, batch) = sim.past(task);
            let key = lose_a_key(sim, task, time, 2).await;
            let _record = sim.leader.hold::<NoteHelperKeys>(Leg::Request, None);
            let mut is_retried = false;
            sim.wire.proxy(move |sent| {
                is_retried |= (1..5).contains(&sent.reports.len());
                match is_retried {
                    true if is_resent && asks_for_keys(sent) => Act::Close,
                    true if !is_resent && !sent.reports.is_empty() => Act::Delay(secs(3)),
                    _ => Act::Pass,
                }
            });
            until_helper_rejects(sim, task, 6).await;
            sleep(secs(if is_resent { 10 } else { 0 })).await;
            restore(sim, task, &key).await;
            sim.wire.heal();
            assert_eq!(sim.collect(task, batch).await.unwrap().count, 8);
        });
    }
}

/// A send that claimed their IDs and got no further would make replays of them.
#[test]
fn so_do_those_whose_next_send_stalls_at_the_helper() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let task = &sim.task(0);
        let (time, batch) = sim.past(task);
        let key = lose_a_key(sim, task, time, 2).await;
        let _record = sim.leader.hold::<NoteHelperKeys>(Leg::Request, None);
        reject_unrecorded(sim, task).await;
        sim.wire.proxy(|_| Act::Close);
        sleep(secs(1)).await;
        restore(sim, task, &key).await;
        // A commit that times out is proposed once more.
        let _stalls = [(); 2].map(|()| sim.helper.hold_next::<Commit>(Leg::Request));
        // A proxy refuses all but one more send, so the Leader must then ask for the stored verdicts.
        let mut is_resent = false;
        sim.wire.proxy(move |sent| match sent.reports.len() {
            5 if std::mem::replace(&mut is_resent, true) => Act::Refuse(Problem::plain(403, "no")),
            0 if !is_resent && asks_for_keys(sent) => Act::Close,
            _ => Act::Pass,
        });
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 8);
    });
}

/// The first send's verdicts are stored, and the second's claims. Neither gets further, and the Leader can then only ask.
#[test]
fn so_do_those_whose_two_sends_overlap_across_the_import() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        let key = lose_a_key(sim, task, time, 2).await;
        let _record = sim.leader.hold::<NoteHelperKeys>(Leg::Request, None);
        let pass_one_send = || {
            let mut has_passed = false;
            sim.wire.script(move |_| match std::mem::replace(&mut has_passed, true) {
                false => Act::RefuseEarly(Problem::plain(403, "no")),
                true => Act::Refuse(Problem::plain(403, "no")),
            });
        };
        let first = sim.helper.hold_next::<Commit>(Leg::Request);
        pass_one_send();
        first.caught().await;
        let later = sim.helper.hold::<Commit>(Leg::Request, None);
        restore(sim, task, &key).await;
        pass_one_send();
        sleep(secs(60)).await;
        drop(first);
        until_helper_rejects(sim, task, 3).await;
        drop(later);
        sleep(secs(60)).await;
        sim.wire.heal();
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 8);
    });
}

#[test]
fn junk_under_an_imported_key_is_rejected_at_its_second_try() {
    each_draft(async |sim, task| {
        let (time, batch) = sim.past(task);
        let key = lose_a_key(sim, task, time, 0).await;
        assert_held(sim, task, 3).await;
        restore(sim, task, &key).await;
        sim.drain(task).await;
        sleep(secs(10)).await;
        let sends = sim.wire.always(|| Act::Pass);
        let junk = sim.forged(task, time, Forgery::HelperUndecryptable);
        sim.history.record.lock().keyless.insert(junk.id);
        sim.history.record.lock().abandons_keyless = true;
        assert_eq!(sim.deliver(&[junk]).await, [Upload::Stored]);
        sim.drain(task).await;
        assert_eq!(sends(), 2);
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 6);
    });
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

/// A known issue: only a share that is encrypted to a key tests it, and format 6 kept only the names of keys.
#[test]
#[should_panic = "they are rejected"]
fn so_it_does_under_dap_18_for_a_key_that_was_retired_before_format_7() {
    scenario(Setup::new([TaskSpec::new(Draft::V18)]), async |sim| {
        let task = &sim.task(0);
        sim.make_helper_foreign().await;
        lose_a_key(sim, task, sim.past(task).0, 2).await;
        sleep(secs(600)).await;
        assert!(sim.counts(&sim.leader, task).await.rejected.is_empty(), "they are rejected");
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

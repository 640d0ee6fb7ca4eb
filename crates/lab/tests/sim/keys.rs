//! HPKE keys that clients have built in, over days of cluster time.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use crypto::{Measurement, Sharder, hpke::PrivateKey};
use dap::{Draft, Media, ProblemType, Reason, ReportId, Task};
use futures::future::join_all;
use http::Method;
use state::{
    Format, GroupId, NodeId,
    control::{
        CloseKey, HelperKey, ImportKey, KeyName, KeyState, NoteHelperKeys, PauseTask, ReopenKey, StartTask,
    },
};
use tokio::time::sleep;

use crate::harness::*;

/// Rotates both operators' keys. The task's clients go on using the first ones.
async fn rotate_both(sim: &Sim) {
    for cluster in [&sim.leader, &sim.helper] {
        cluster.any_node().unwrap().rotate_key(1).await.unwrap().unwrap();
    }
}

#[test]
fn a_client_that_never_fetches_keys_is_counted_long_after_they_retire() {
    scenario(Setup::new([short_lived_task()]), async |sim| {
        let task = sim.task(0);
        rotate_both(sim).await;
        // Format version 1 would have closed the keys by now, and deleted them.
        sim.skip(secs(4 * DAY_SECS + task.settings.expire_after_secs)).await;
        let (time, batch) = sim.past(&task);
        sim.store(&task, time, 3).await;
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 3);
        for cluster in [&sim.leader, &sim.helper] {
            until("control hears of the use", async || {
                cluster.metadata().keys[0].usage.last_used > Some(time)
            })
            .await;
            assert_eq!(cluster.metadata().keys[1].usage.last_used, None);
        }
        sim.finish().await;
    });
}

#[test]
fn raising_the_format_lets_a_client_with_a_closed_key_upload_again() {
    scenario(Setup { format: Format::V1, ..Setup::new([short_lived_task()]) }, async |sim| {
        let task = sim.task(0);
        for cluster in [&sim.leader, &sim.helper] {
            let (secret, now) = (PrivateKey::generate().to_secret(), cluster.time());
            cluster.order(&state::control::RotateKey { after: 1, secret, now }).await.unwrap();
        }
        sim.skip(secs(2 * DAY_SECS + 3600)).await;
        for cluster in [&sim.leader, &sim.helper] {
            assert_eq!(cluster.metadata().keys[0].state, KeyState::Closed);
        }
        sim.raise_formats().await;
        sim.skip(secs(2 * DAY_SECS + task.settings.expire_after_secs)).await;
        let (time, batch) = sim.past(&task);
        sim.store(&task, time, 3).await;
        assert_eq!(sim.collect(&task, batch).await.unwrap().count, 3);
        sim.finish().await;
    });
}

#[test]
fn reports_that_were_stored_before_their_keys_closed_are_counted_after_an_outage() {
    each_draft_with(short_lived, async |sim, task| {
        let (time, batch) = sim.past(task);
        sim.wire.script(|_| Act::Lose);
        sim.store(task, time, 3).await;
        rotate_both(sim).await;
        for cluster in [&sim.leader, &sim.helper] {
            let close = CloseKey { id: 1, force: true, now: cluster.time() };
            until("the key closes", async || cluster.order(&close).await.is_ok()).await;
        }
        sim.skip(secs(DAY_SECS - 3600)).await;
        sim.heal();
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 3);
        sim.finish().await;
    });
}

#[test]
fn every_node_takes_uploads_under_a_key_as_soon_as_it_is_reopened() {
    each_draft(async |sim, task| {
        rotate_both(sim).await;
        let close = CloseKey { id: 1, force: true, now: sim.leader.time() };
        until("the key closes", async || sim.leader.order(&close).await.is_ok()).await;
        sleep(secs(5)).await;
        sim.leader.order(&ReopenKey { id: 1, now: sim.leader.time() }).await.unwrap();
        let upload = async |node| sim.upload(node, &sim.reports(task, sim.past(task).0, 1)).await;
        assert_eq!(join_all(sim.leader.ids().into_iter().map(upload)).await, [[Upload::Stored]; 3]);
        sim.finish().await;
    });
}

#[test]
fn after_a_stop_a_keys_use_is_dated_rightly_and_a_new_key_waits_a_minute_for_a_silent_node() {
    scenario(Setup::new([TaskSpec::new(Draft::V09)]), async |sim| {
        let (task, leader) = (sim.task(0), &sim.leader);
        leader.ids().into_iter().for_each(|id| leader.crash(id));
        [leader, &sim.helper].into_iter().for_each(|cluster| sim.set_clocks(cluster, 6 * 3600));
        [NodeId(1), NodeId(2)].into_iter().for_each(|id| leader.start(id));
        let (time, _) = sim.past(&task);
        sim.store(&task, time, 1).await;
        let used =
            until("control hears of the use", async || leader.metadata().keys[0].usage.last_used).await;
        assert!(used > time);

        leader.any_node().unwrap().rotate_key(1).await.unwrap().unwrap();
        sleep(secs(70)).await;
        assert_eq!(leader.metadata().newest_key().state, KeyState::Advertised);
    });
}

/// Whether the Leader stores a report that is made for these keys, by a client that holds the task as `dap`.
async fn is_stored(sim: &Sim, task: &TaskInfo, dap: &Task, [leader, helper]: [&PrivateKey; 2]) -> bool {
    let sharder = Sharder::new(dap, leader.config(1), helper.config(1)).unwrap();
    let item = (ReportId(sim.env.bytes()), sim.leader.time(), Measurement::Histogram(0));
    let method = if dap.draft == Draft::V09 { Method::PUT } else { Method::POST };
    let upload = (Media::Upload, sharder.reports(&[item]).unwrap().remove(0));
    let reply =
        sim.leader.serve(NodeId(1), task.request(method, "reports", None, Some(upload))).await.unwrap();
    let is_outdated = match dap.draft {
        _ if reply.body().is_empty() => return true,
        Draft::V09 => problem(&reply).is(ProblemType::OutdatedConfig),
        Draft::V18 | Draft::V21 => {
            dap::upload::decode_failures(dap.draft, reply.body()).unwrap()[0].1 == Reason::OutdatedConfig
        }
    };
    assert!(is_outdated, "{reply:?}");
    false
}

#[test]
fn a_leader_of_any_age_refuses_an_earlier_leaders_key() {
    each_draft(async |sim, task| {
        sim.leader.order(&PauseTask { task: task.key, is_paused: true }).await.unwrap();
        let earlier = [&PrivateKey::generate(), &sim.helper.key];
        for wait in [3, 7 * DAY_SECS - 7200, 4 * 3600] {
            sim.skip(secs(wait)).await;
            assert!(!is_stored(sim, task, &task.dap, earlier).await);
        }
    });
}

#[test]
fn a_tried_report_is_stored_with_its_cipher_before_and_after_the_raise() {
    use aggregator::leader::{CheckedUpload, Uploads};
    scenario(Setup { format: Format::PREVIOUS, ..Setup::new([TaskSpec::new(Draft::V18)]) }, async |sim| {
        let task = &sim.task(0);
        let (settings, now) = (task.leader_settings(&sim.helper), sim.leader.time());
        let start = StartTask { settings, at: now.minus(DAY_SECS), may_expire: true, now };
        sim.leader.order(&start).await.unwrap();
        let (time, batch) = sim.past(task);
        for _ in 0..2 {
            sleep(secs(10)).await;
            let (node, report) = (sim.leader.any_node().unwrap(), sim.reports(task, time, 1).remove(0));
            let (cache, mut body) = (node.cache().unwrap(), report.bytes.to_vec());
            let (known, bounds) = (cache.task(&task.dap.id).unwrap(), node.time_bounds().unwrap());
            let mut upload = Uploads::check_quickly(&cache, known, bounds, &body).unwrap();
            CheckedUpload::try_keys(&cache, [(&mut upload, &mut body[..])]);
            assert_ne!(body, report.bytes[..]);
            sim.store(task, time, 20).await;
            sim.raise_formats().await;
        }
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 40);
    });
}

#[test]
fn a_task_that_has_moved_here_refuses_an_earlier_leaders_key_but_no_other_parameters() {
    each_draft(async |sim, task| {
        sim.skip(secs(8 * DAY_SECS)).await;
        let pause = PauseTask { task: task.key, is_paused: true };
        sim.leader.order(&pause).await.unwrap();
        let (settings, now) = (task.leader_settings(&sim.helper), sim.leader.time());
        sim.leader.order(&StartTask { settings, at: now.minus(600), may_expire: true, now }).await.unwrap();
        sleep(secs(3)).await;
        let (ours, earlier) = ([&sim.leader.key, &sim.helper.key], PrivateKey::generate());
        assert!(!is_stored(sim, task, &task.dap, [&earlier, ours[1]]).await);
        assert!(is_stored(sim, task, &task.dap, ours).await);
        // A repair may yet save this one.
        assert!(is_stored(sim, task, &Task { min_batch_size: 99, ..task.dap.clone() }, ours).await);
    });
}

#[test]
fn an_earlier_leaders_key_is_refused_for_a_week_from_the_import_whatever_the_start() {
    scenario(Setup::new([]), async |sim| {
        sim.skip(secs(8 * DAY_SECS)).await;
        let start = sim.leader.time().minus(30 * DAY_SECS);
        let task = sim.import_task(&TaskSpec::new(Draft::V09), start).await;
        sim.leader.order(&PauseTask { task: task.key, is_paused: true }).await.unwrap();
        sleep(secs(3)).await;
        assert!(!is_stored(sim, &task, &task.dap, [&PrivateKey::generate(), &sim.helper.key]).await);
    });
}

#[test]
fn a_helper_leaves_the_ids_of_an_earlier_helpers_keys_and_the_leader_refuses_them() {
    each_draft(async |sim, task| {
        let known = || sim.leader.metadata().partner_of(task.key).unwrap().helper_keys.clone();
        until("the Leader has seen the Helper's key", async || known().len() == 1).await;
        let earlier = [1, 2].map(|id| HelperKey {
            name: KeyName { id, digest: [0; 8] },
            lost_at: None,
            is_in_doubt: false,
        });
        assert!(
            sim.leader.order(&NoteHelperKeys { task: task.key, old: known(), new: earlier.into() }).await
        );
        until("the Leader has seen a free ID", async || known().last().unwrap().name.id == 3).await;
        sleep(secs(3)).await;
        // Reports for the new Helper's own first key look just the same.
        for wait in [0, 9 * DAY_SECS] {
            sim.skip(secs(wait)).await;
            for key in [&PrivateKey::generate(), &sim.helper.key] {
                assert!(!is_stored(sim, task, &task.dap, [&sim.leader.key, key]).await);
            }
        }
        task.use_newest_keys(&sim.leader, &sim.helper);
        let (time, batch) = sim.past(task);
        sim.store(task, time, 3).await;
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 3);
        assert_eq!(sim.helper.metadata().keys.len(), 2);
    });
}

#[test]
fn so_it_does_for_a_new_task_if_only_an_older_one_knew_the_earlier_helper() {
    each_draft(async |sim, old| {
        let known = || sim.leader.metadata().partner_of(old.key).unwrap().helper_keys.clone();
        until("the Leader has seen the Helper's key", async || known().len() == 1).await;
        // Its keys are no longer reviewed, as if the Helper did not know it.
        sim.leader
            .order(&state::control::WithdrawTask { task: old.key, now: sim.leader.time() })
            .await
            .unwrap();
        sleep(secs(120)).await;
        let new = vec![HelperKey { name: KeyName { id: 1, digest: [0; 8] }, ..known()[0] }];
        assert!(sim.leader.order(&NoteHelperKeys { task: old.key, old: known(), new }).await);
        sleep(secs(10)).await;
        assert_eq!(sim.helper.metadata().keys.len(), 1);
        let task = &sim.add_task(&TaskSpec::new(old.dap.draft)).await;
        sleep(secs(10)).await;
        let keys = [&sim.leader.key, &PrivateKey::generate()];
        assert!(!is_stored(sim, task, &task.dap, keys).await, "a report for a lost key is acknowledged");
        task.use_newest_keys(&sim.leader, &sim.helper);
        let (time, batch) = sim.past(task);
        sim.store(task, time, 3).await;
        assert_eq!(sim.collect(task, batch).await.unwrap().count, 3);
    });
}

#[test]
fn an_earlier_helpers_key_is_taken_again_once_the_helper_has_imported_it() {
    each_draft(async |sim, task| {
        let known = || sim.leader.metadata().partner_of(task.key).unwrap().helper_keys.clone();
        until("the Leader has seen the Helper's key", async || known().len() == 1).await;
        let key = PrivateKey::generate();
        let name = aggregator::wire::lost_keys::name_of(&key.config(77));
        let new = [vec![HelperKey { name, lost_at: None, is_in_doubt: false }], known()].concat();
        assert!(sim.leader.order(&NoteHelperKeys { task: task.key, old: known(), new }).await);
        until("the key is lost", async || known()[0].lost_at.is_some()).await;
        let (settings, now) = (task.settings.clone(), sim.helper.time());
        let start = StartTask { settings, at: StartTask::NEVER_RAN_ELSEWHERE, may_expire: false, now };
        sim.helper.order(&start).await.unwrap();
        sleep(secs(10)).await;
        sim.helper.order(&ImportKey { id: 77, secret: key.to_secret(), replace: false, now }).await.unwrap();
        until("the key is no longer refused", async || known()[0].lost_at.is_none()).await;
    });
}

/// Stores a report every other second for a minute and a half, and expects each to count once the wire has healed.
async fn assert_that_uploads_go_on_and_count(sim: &Sim, task: &Arc<TaskInfo>) {
    let (time, batch) = sim.past(task);
    for _ in 0..45 {
        sleep(secs(2)).await;
        assert_eq!(sim.upload(NodeId(1), &sim.reports(task, time, 1)).await, [Upload::Stored]);
    }
    *sim.wire.link_fails.lock() = None;
    sim.heal();
    assert_eq!(sim.collect(task, batch).await.unwrap().count, 45);
}

#[test]
fn an_untrusted_certificate_at_the_helper_stops_no_upload() {
    for is_foreign in [false, true] {
        each_draft(async |sim, task| {
            if is_foreign {
                sim.make_helper_foreign().await;
            }
            let known = || sim.leader.metadata().partner_of(task.key).unwrap().helper_keys.clone();
            until("the Leader has seen the Helper's key", async || known().len() == 1).await;
            *sim.wire.link_fails.lock() = Some(transport::http::UNTRUSTED);
            assert_that_uploads_go_on_and_count(sim, task).await;
        });
    }
}

#[test]
fn a_rotation_at_a_helper_that_answers_no_job_stops_no_upload() {
    let refuse = |status| Act::Refuse(dap::Problem::plain(status, "no"));
    for (status, strips) in
        [(None, None), (Some(503), None), (Some(503), Some("splitsum")), (Some(403), Some("splitsum"))]
    {
        each_draft(async |sim, task| {
            let known = || sim.leader.metadata().partner_of(task.key).unwrap().helper_keys.clone();
            until("the Leader has seen the Helper's key", async || known().len() == 1).await;
            *sim.wire.strips.lock() = strips;
            sleep(secs(5)).await;
            sim.wire.proxy(move |_| status.map_or(Act::Delay(secs(3)), refuse));
            sim.helper.any_node().unwrap().rotate_key(1).await.unwrap().unwrap();
            assert_that_uploads_go_on_and_count(sim, task).await;
        });
    }
}

#[test]
fn an_earlier_helpers_key_is_refused_if_other_software_with_keys_for_each_task_lacks_its_id() {
    scenario(Setup::new([TaskSpec::new(Draft::V09)]), async |sim| {
        let task = sim.task(0);
        let known = || sim.leader.metadata().partner_of(task.key).unwrap().helper_keys.clone();
        sim.wire.has_keys_by_task.store(true, Relaxed);
        sim.make_helper_foreign().await;
        sim.leader.restart(sim.leader.leader_of(GroupId::CONTROL));
        // The Helper holds its first key still, but no longer advertises it.
        sim.helper.any_node().unwrap().rotate_key(1).await.unwrap().unwrap();
        until("the Leader has seen the task's new key", async || known().len() == 2).await;
        let earlier = HelperKey { name: KeyName { id: 77, digest: [0; 8] }, ..known()[0] };
        let new = vec![earlier, known()[0]];
        assert!(sim.leader.order(&NoteHelperKeys { task: task.key, old: known(), new }).await);
        until("the Leader has looked again", async || known().len() == 3).await;
        assert_eq!(Vec::from_iter(known().iter().map(|key| key.lost_at.is_some())), [true, false, false]);
    });
}

fn short_lived_task() -> TaskSpec {
    let mut spec = TaskSpec::new(Draft::V09);
    short_lived(&mut spec);
    spec
}

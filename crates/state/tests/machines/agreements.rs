//! What a Helper's control takes under an agreement, whatever any node's cache has said.

use dap::{Epsilon, HpkeConfig, Privacy, Role, Secret, TaskId, Vdaf};
use splitsum_state::{Format, control::*};

use crate::fixture::*;

const LIMITS: Limits = Limits {
    min_batch_size: 10,
    max_epsilon: None,
    max_tasks: 2,
    max_report_bytes: 1000,
    max_rate: None,
    is_suspended: false,
};

/// A Helper with one offered task, and the partners `0` and `1`.
pub fn helper() -> Control {
    let mut control = control(Role::Helper, 10);
    raise(&mut control, Format::LATEST);
    for number in [0, 1] {
        control.run(&acceptance(number)).unwrap();
    }
    control
}

fn acceptance(number: u8) -> AddPartner {
    let agreement = Agreement {
        id: AgreementId([number; 16]),
        secret: Secret::new([number; 32]),
        leader_url: "leader/".into(),
        helper_url: String::new(),
        collectors: vec![Collector { key: HpkeConfig::x25519(1, [9; 32]), token: None }],
        is_taskprov: false,
    };
    AddPartner {
        name: number.to_string(),
        agreement: Some(agreement),
        limits: Some(LIMITS),
        link: None,
        leader_token: Some(TokenHash([number; 32])),
    }
}

/// Launches a task with this ID, which is also its name, once `change` has been made to it.
fn launch(
    control: &mut Control,
    partner: u8,
    id: u8,
    change: impl FnOnce(&mut Launch),
) -> Result<(), String> {
    let TaskSettings { mut task, collector, verify_key, .. } =
        metadata(control).tasks[&TASK].settings.clone();
    (task.id, task.name, task.helper_url) = (TaskId([id; 32]), id.to_string(), "/v18/".into());
    let mut launch = Launch {
        task,
        collector,
        max_report_age_secs: 0,
        expire_after_secs: EXPIRE_AFTER_SECS,
        collect_early: false,
        ends_after_secs: None,
        keep_results_secs: None,
    };
    change(&mut launch);
    let (agreement, tasks) = (AgreementId([partner; 16]), vec![(launch, verify_key)]);
    control.run(&LaunchTasks { agreement, tasks, now: Some(NOW) }).remove(0).map_err(|declined| declined.0)
}

#[track_caller]
fn assert_refused(outcome: Result<(), String>, part: &str) {
    assert!(outcome.as_ref().is_err_and(|cause| cause.contains(part)), "{outcome:?} lacks {part:?}");
}

fn change(control: &mut Control, change: PartnerChange) -> Result<(), String> {
    control.run(&ChangePartner { partner: "0".into(), change }).map_err(|declined| declined.0)
}

#[test]
fn a_second_leader_under_an_agreement_gets_no_task_that_is_in_use_by_launching_another() {
    let control = &mut helper();
    let leaders = [1, 2].map(|number| {
        launch(control, 0, number, |_| {}).unwrap();
        let task = metadata(control).tasks.key_of(&TaskId([number; 32])).unwrap();
        let leader = LeaderId([number; 8]);
        control.run(&ClaimTask { task, leader, token: None, regained: None });
        assert!(control.run(&FixTask { task, repairs: 0 }));
        (task, leader)
    });
    for (task, leader) in leaders {
        assert_eq!(metadata(control).partners_leader(task), Some(leader));
    }
}

#[test]
fn one_claim_covers_a_launch_and_no_later_leader_gets_any_of_it() {
    let control = &mut helper();
    control.run(&AddPartner { limits: Some(Limits { max_tasks: 6, ..LIMITS }), ..acceptance(2) }).unwrap();
    let [first, second] = [LeaderId([1; 8]), LeaderId([2; 8])];
    let mut tasks = Vec::new();
    for (number, claimant) in (1..).zip([None, Some(first), None, Some(second), Some(first), None]) {
        launch(control, 2, number, |_| {}).unwrap();
        let task = metadata(control).tasks.key_of(&TaskId([number; 32])).unwrap();
        if let Some(leader) = claimant {
            control.run(&ClaimTask { task, leader, token: None, regained: None });
        }
        tasks.push(task);
    }
    control.run(&ClaimTask { task: tasks[0], leader: second, token: None, regained: None });
    let leaders = Vec::from_iter(tasks.iter().map(|&task| metadata(control).partners_leader(task)));
    assert_eq!(leaders, [Some(first), Some(first), Some(second), Some(second), Some(first), None]);
}

#[test]
fn each_limit_of_the_partner_and_of_the_cluster_refuses_a_launch() {
    let control = &mut helper();
    let mut refuses = |part, change: fn(&mut Launch)| assert_refused(launch(control, 0, 1, change), part);
    refuses("min_batch_size", |it| it.task.min_batch_size = 9);
    refuses("takes up to 1000", |it| it.task.vdaf = Vdaf::Histogram { length: 100, chunk_length: 10 });
    refuses("collector's key", |it| it.collector = HpkeConfig::x25519(1, [8; 32]));
    refuses("another Leader", |it| it.task.leader_url = "other/v18/".into());
    refuses("expire_after", |it| it.expire_after_secs = u64::MAX);
    refuses("control characters", |it| it.task.name = "a\nb".into());
    refuses("time_precision", |it| it.task.time_precision_secs = 0);

    control.run(&ChangePolicy { min_batch_size: Some(11), ..Default::default() }).unwrap();
    assert_refused(launch(control, 0, 1, |_| ()), "floor of 11");
    control.run(&ChangePolicy { min_batch_size: Some(1), ..Default::default() }).unwrap();
    let epsilon = |value: f64| Epsilon::try_from(value).unwrap();
    let noise =
        |value| move |it: &mut Launch| it.task.options.privacy = Some(Privacy { epsilon: epsilon(value) });
    change(control, PartnerChange::MaxEpsilon(Some(epsilon(1.0)))).unwrap();
    assert_refused(launch(control, 0, 1, |_| ()), "privacy");
    assert_refused(launch(control, 0, 1, noise(1.5)), "privacy");
    assert_eq!(metadata(control).tasks.len(), 1);
    assert_eq!(launch(control, 0, 1, noise(1.0)), Ok(()));
    assert_eq!(launch(control, 1, 2, |_| ()), Ok(()));
}

#[test]
fn a_partner_has_a_limit_on_its_running_tasks_and_on_those_that_have_ended() {
    let control = &mut helper();
    for id in 1..=20 {
        launch(control, 0, id, |_| ()).unwrap();
        if id > 1 {
            assert_refused(launch(control, 0, 99, |_| ()), "limit on this partner's tasks");
            assert_eq!(launch(control, 0, id, |_| ()), Ok(()), "a repeat takes no room");
            let task = metadata(control).tasks.key_of(&TaskId([id; 32])).unwrap();
            control.run(&AgreeToEnd(EndTask { task, at: NOW }));
        }
    }
    assert_refused(launch(control, 0, 99, |_| ()), "ended tasks");
    assert_eq!(launch(control, 1, 99, |_| ()), Ok(()));
}

#[test]
fn no_partner_takes_an_id_that_has_been_anothers_and_a_name_is_unique_only_within_a_partner() {
    let control = &mut helper();
    let named = |it: &mut Launch| it.task.name = "task".into();
    assert_eq!([launch(control, 0, 1, named), launch(control, 1, 2, named)], [Ok(()), Ok(())]);
    let differs = |it: &mut Launch| (it.task.name, it.task.min_batch_size) = ("task".into(), 11);
    assert_refused(launch(control, 0, 3, differs), "choose a new name");
    let task = metadata(control).tasks.key_of(&TaskId([1; 32])).unwrap();
    assert!(control.run(&MoveTask { task, to: "1".into() }).unwrap_err().0.contains("this name"));
    control.run(&WithdrawTask { task, now: NOW }).unwrap();
    for id in [0, 1] {
        assert_eq!(launch(control, 1, id, |_| ()), Err("another task has its ID".into()));
    }
}

#[test]
fn offered_tasks_may_share_a_name_only_if_they_name_different_leaders() {
    let control = &mut helper();
    let mut settings = metadata(control).tasks[&TASK].settings.clone();
    settings.task.id = TaskId([1; 32]);
    for (leader_url, is_taken) in [("leader/v18/", false), ("other/v18/", true)] {
        settings.task.leader_url = leader_url.into();
        let put = PutTask { settings: settings.clone(), software: Software::Other, how: Put::Add };
        assert_eq!(control.run(&put).is_ok(), is_taken);
    }
}

#[test]
fn beside_an_imported_key_a_launched_task_starts_at_the_next_edge_and_no_repeat_moves_that() {
    let control = &mut helper();
    control.run(&WithdrawTask { task: TASK, now: NOW }).unwrap();
    control.run(&ImportKey { id: 77, secret: Secret::new([7; 32]), replace: false, now: NOW }).unwrap();
    for _ in 0..2 {
        launch(control, 0, 1, |it| it.ends_after_secs = Some(1)).unwrap();
        let metadata = metadata(control);
        let (_, record) = metadata.tasks.with_id(&TaskId([1; 32])).unwrap();
        assert_eq!(
            (record.starts_at, record.ends_at),
            (Some(record.settings.task.start_of(BATCH.end.next())), None)
        );
    }
}

#[test]
fn accepting_an_agreement_again_undoes_nothing_and_only_an_unused_partner_is_removed() {
    let control = &mut helper();
    change(control, PartnerChange::MaxTasks(0)).unwrap();
    control.run(&acceptance(0)).unwrap();
    assert_refused(launch(control, 0, 1, |_| ()), "--max-tasks");
    control.run(&AddPartner { name: "2".into(), ..acceptance(0) }).unwrap_err();
    control.run(&AddPartner { name: "0".into(), ..acceptance(2) }).unwrap_err();
    change(control, PartnerChange::Remove).unwrap();
    assert_refused(launch(control, 0, 1, |_| ()), "no such agreement");
    control.run(&acceptance(0)).unwrap();
    launch(control, 0, 1, |_| ()).unwrap();
    assert_refused(change(control, PartnerChange::Remove), "still has tasks");
}

#[test]
fn a_withdrawn_task_is_refused_before_its_id_is_known() {
    let control = &mut helper();
    launch(control, 0, 1, |_| ()).unwrap();
    let task = metadata(control).tasks.key_of(&TaskId([1; 32])).unwrap();
    control.run(&WithdrawTask { task, now: NOW }).unwrap();
    assert_refused(launch(control, 0, 2, |it| it.task.name = "1".into()), "withdrawn");
    assert_eq!(launch(control, 1, 2, |it| it.task.name = "1".into()), Ok(()));
    assert_eq!(launch(control, 0, 3, |it| (it.task.name, it.task.min_batch_size) = ("1".into(), 11)), Ok(()));
}

#[test]
fn a_rotation_of_a_partners_token_that_was_held_up_does_not_replace_a_later_one() {
    let control = &mut helper();
    launch(control, 0, 1, |_| ()).unwrap();
    let bearer = Bearer::Task(metadata(control).tasks.key_of(&TaskId([1; 32])).unwrap());
    let seen = metadata(control).version;
    let outcomes = [8, 9].map(|byte| {
        let rotation = RotateToken { bearer, token: TokenHash([byte; 32]), now: NOW, overlap_secs: 0 };
        control.run_at(byte.into(), &RotateTokenUnlessOvertaken { rotation, seen }).is_ok()
    });
    assert_eq!(outcomes, [true, false]);
}

#[test]
fn only_under_an_agreement_does_a_leader_end_a_task_unasked() {
    let control = &mut helper();
    launch(control, 0, 1, |_| ()).unwrap();
    let launched = metadata(control).tasks.key_of(&TaskId([1; 32])).unwrap();
    for (task, end) in [(TASK, None), (launched, Some(NOW))] {
        control.run(&AgreeToEnd(EndTask { task, at: NOW }));
        assert_eq!(metadata(control).tasks[&task].ends_at, end);
    }
}

/// Launches a slice whose open buckets can take 12 MB, or with no `age` next to nothing.
fn launch_slice(control: &mut Control, partner: u8, id: u8, name: &str, has_age: bool) -> Result<(), String> {
    launch(control, partner, id, |it| {
        (it.task.name, it.task.vdaf, it.task.time_precision_secs) = (name.into(), Vdaf::Count, 1);
        (it.max_report_age_secs, it.expire_after_secs) = (46_000 * u64::from(has_age), 1_000_000);
    })
}

fn roomy_helper() -> Control {
    let mut control = helper();
    for partner in ["0", "1"] {
        let change = PartnerChange::MaxTasks(100);
        control.run(&ChangePartner { partner: partner.into(), change }).unwrap();
    }
    control
}

#[test]
fn the_slices_of_one_version_share_the_limit_on_open_sums() {
    let mut control = roomy_helper();
    launch_slice(&mut control, 0, 11, "a::c=DE", true).unwrap();
    launch_slice(&mut control, 0, 12, "a::c=US", true).unwrap();
    assert_refused(launch_slice(&mut control, 0, 13, "a::c=FR", true), "all its slices together");
    launch_slice(&mut control, 0, 12, "a::c=US", true).expect("a slice that is held goes on");
    launch_slice(&mut control, 0, 14, "a::version=2,c=FR", true).expect("another version");
    launch_slice(&mut control, 0, 15, "b::c=FR", true).expect("another task");
    launch_slice(&mut control, 1, 16, "a::c=FR", true).expect("another partner");
}

#[test]
fn the_policy_limits_the_slices_of_new_launches() {
    let mut control = roomy_helper();
    let limit = |control: &mut Control, most| {
        control.run(&ChangeLaunchPolicy { max_slices: Some(most), takes_older_tasks: None })
    };
    limit(&mut control, 1);
    launch_slice(&mut control, 0, 11, "a::c=DE", false).unwrap();
    assert_refused(launch_slice(&mut control, 0, 12, "a::c=US", false), "allows a task 1 slices");
    limit(&mut control, 0);
    launch_slice(&mut control, 0, 11, "a::c=DE", false).expect("a slice that is held goes on");
    launch_slice(&mut control, 0, 13, "a::version=2", false).expect("a version is no slice");
    limit(&mut control, u32::MAX);
    launch_slice(&mut control, 0, 12, "a::c=US", false).unwrap();
}

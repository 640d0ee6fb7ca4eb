//! Keys and tokens over months of cluster time.

use dap::{Draft, HpkeConfig, Task, TaskId, Vdaf};

use crate::control::{
    KeyState::{Advertised, Closed, Pending, Retired},
    *,
};

const START: Time = Time(1_800_000_000);
const DAY: u64 = 86_400;

fn cluster() -> Founded {
    let mut state = released_cluster();
    raise(&mut state);
    state
}

fn raise(state: &mut Founded) {
    assert!(state.raise(
        Raise { marked: state.metadata.members.keys().map(|&id| (id, KeyPin([0; 32]))).collect() },
        Format::V2
    ));
}

/// A Helper of two nodes in format version 1, with one task whose hourly buckets expire after 10 days.
fn released_cluster() -> Founded {
    let secret = || Secret::new([1; 32]);
    let text = String::new;
    let member = Member { name: text(), zone: text(), address: text(), url: text(), admin_url: text() };
    let mut control = Control::default();
    let command = Found {
        identity: Identity { role: Role::Helper, url: text(), secret: secret(), shards: 1 },
        admin_token: TokenHash([0; 32]),
        authority: Authority { cert_pem: text(), key_pem: secret() },
        member: member.clone(),
        hpke_key: secret(),
    };
    control.found(1, command);
    let mut state = control.0.unwrap();
    state.metadata.members.insert(NodeId(2), member);
    state.advance(Advance { now: START });
    let settings = TaskSettings {
        task: Task {
            id: TaskId([0; 32]),
            name: "task".into(),
            draft: Draft::V18,
            vdaf: Vdaf::Count,
            leader_url: "l".into(),
            helper_url: "h".into(),
            time_precision_secs: 3600,
            min_batch_size: 1,
            options: Default::default(),
        },
        verify_key: secret(),
        collector: HpkeConfig::x25519(1, [9; 32]),
        max_report_age_secs: DAY,
        expire_after_secs: 10 * DAY,
        collect_early: false,
        tokens: Vec::new(),
        helper: None,
    };
    state.add_task(AddTask(settings)).unwrap();
    state
}

fn now(state: &Founded) -> Time {
    state.metadata.watermark.unwrap()
}

fn pass(state: &mut Founded, secs: u64) {
    for _ in 0..secs / Advance::EVERY_SECS {
        state.advance(Advance { now: now(state).plus(Advance::EVERY_SECS) });
    }
}

fn rotate(state: &mut Founded, after: u8) -> Result<(), Declined> {
    state.rotate_key(RotateKey { after, secret: Secret::new([2; 32]), now: now(state) })
}

#[test]
fn a_control_that_was_recovered_gives_no_key_the_id_of_one_that_it_has_forgotten() {
    let next_ids = |era| {
        let mut state = cluster();
        state.begin_era(BeginEra(era));
        [(); 3].map(|()| {
            let after = state.metadata.newest_key().id;
            rotate(&mut state, after).unwrap();
            pass_days(&mut state, 1);
            state.metadata.newest_key().id
        })
    };
    let (lost, later) = (next_ids(0), next_ids(1));
    assert_eq!(lost, [2, 3, 4]);
    assert!(later.iter().all(|id| *id > 4), "{later:?}");
}

/// Passes whole days, in the watermark's longest steps.
fn pass_days(state: &mut Founded, days: u64) {
    for _ in 0..days * DAY / Advance::MAX_STEP_SECS {
        state.advance(Advance { now: now(state).plus(Advance::MAX_STEP_SECS) });
    }
}

fn close(state: &mut Founded, id: u8, force: bool) -> Result<(), Declined> {
    state.close_key(CloseKey { id, force, now: now(state) })
}

fn keys(state: &Founded) -> Vec<(u8, KeyState)> {
    state.metadata.keys.iter().map(|key| (key.id, key.state)).collect()
}

#[test]
fn a_key_is_advertised_once_every_member_holds_it() {
    let mut state = cluster();
    for new in [2, 3] {
        rotate(&mut state, new - 1).unwrap();
        rotate(&mut state, new - 1).unwrap();
        state.hold_key(HoldKey { node: NodeId(2), id: new - 1, now: START });
        state.hold_key(HoldKey { node: NodeId(1), id: new, now: START });
        assert!(keys(&state).ends_with(&[(new - 1, Advertised), (new, Pending)]));
        state.hold_key(HoldKey { node: NodeId(2), id: new, now: START });
        rotate(&mut state, new - 1).unwrap();
        assert!(keys(&state).ends_with(&[(new - 1, Retired), (new, Advertised)]));
    }
}

#[test]
fn before_the_raise_a_key_outlives_caches_and_every_bucket_that_can_hold_its_reports() {
    let mut state = released_cluster();
    rotate(&mut state, 1).unwrap();
    pass(&mut state, 60 + Key::CACHE_SECS);
    assert_eq!(keys(&state), [(1, Retired), (2, Advertised)]);
    assert!(state.metadata.admits_key(1));
    pass(&mut state, Key::CACHE_SECS);
    assert!(!state.metadata.admits_key(1));

    let (task, latest) = (TaskKey(1), now(&state).plus(TaskSettings::MAX_LEAD_SECS));
    let last_bucket = state.metadata.tasks[&task].settings.task.bucket_of(latest);
    while state.metadata.tasks[&task].closed.expired_before() <= last_bucket {
        assert_eq!(keys(&state)[0], (1, Closed));
        pass(&mut state, 60);
    }
    pass(&mut state, 2 * DAY);
    assert_eq!(keys(&state), [(2, Advertised)]);
}

#[test]
fn a_retired_key_stays_open_for_years_without_a_report() {
    let mut state = cluster();
    rotate(&mut state, 1).unwrap();
    pass_days(&mut state, 800);
    assert_eq!(keys(&state), [(1, Retired), (2, Advertised)]);
}

#[test]
fn the_schedule_waits_for_the_raise_which_reopens_closed_keys() {
    let mut state = released_cluster();
    rotate(&mut state, 1).unwrap();
    pass_days(&mut state, 3);
    assert_eq!(keys(&state), [(1, Closed), (2, Advertised)]);
    assert!(!state.metadata.is_rotation_due(START.plus(40 * DAY)));
    raise(&mut state);
    pass_days(&mut state, 40);
    assert!(state.metadata.admits_key(1) && state.metadata.is_rotation_due(now(&state)));
}

#[test]
fn a_key_that_may_be_in_use_is_closed_only_by_force() {
    let mut state = cluster();
    assert!(close(&mut state, 1, true).is_err() && close(&mut state, 9, true).is_err());
    rotate(&mut state, 1).unwrap();
    for _ in 0..3 {
        pass_days(&mut state, 29);
        assert!(close(&mut state, 1, false).is_err());
        state.note_key_use(NoteKeyUse { ids: vec![1] });
    }
    close(&mut state, 1, true).unwrap();
    assert!(!state.metadata.admits_key(1));
    state.reopen_key(ReopenKey { id: 1, now: now(&state) }).unwrap();
    assert!(state.metadata.admits_key(1));
    pass_days(&mut state, 30);
    close(&mut state, 1, false).unwrap();
}

#[test]
fn a_closed_key_outlives_every_bucket_of_a_job_that_can_hold_its_reports() {
    let mut state = cluster();
    rotate(&mut state, 1).unwrap();
    pass(&mut state, 60);
    close(&mut state, 1, true).unwrap();
    let settings = state.metadata.tasks[&TaskKey(1)].settings.clone();
    let last_upload = settings.task.bucket_of(now(&state).plus(TaskSettings::MAX_LEAD_SECS));
    let newest_in_its_job = settings.task.bucket_of(settings.remembers_until(last_upload));
    while now(&state) <= settings.expires_at(newest_in_its_job) {
        assert_eq!(keys(&state)[0], (1, Closed));
        pass(&mut state, 600);
    }
    pass_days(&mut state, 2);
    assert_eq!(keys(&state), [(2, Advertised)]);
}

#[test]
fn reports_that_reach_the_helper_put_off_a_deletion_unless_it_was_forced() {
    for force in [false, true] {
        let mut state = cluster();
        rotate(&mut state, 1).unwrap();
        pass_days(&mut state, 31);
        close(&mut state, 1, force).unwrap();
        for _ in 0..5 {
            pass_days(&mut state, 10);
            state.note_key_use(NoteKeyUse { ids: vec![1] });
        }
        assert_eq!(keys(&state).contains(&(1, Closed)), !force);
        pass_days(&mut state, 14);
        assert_eq!(keys(&state), [(2, Advertised)]);
    }
}

#[test]
fn daily_rotation_goes_on_past_the_limit_and_spares_a_key_that_is_used_once_a_year() {
    let mut state = cluster();
    state.schedule_keys(ScheduleKeys { every_secs: Some(DAY) }).unwrap();
    let import = ImportKey { id: 77, secret: Secret::new([7; 32]), replace: false, now: START };
    state.import_key(import).unwrap();
    let mut rotations = 0;
    for day in 0..620 {
        pass_days(&mut state, 1);
        if day % 365 == 200 {
            state.note_key_use(NoteKeyUse { ids: vec![1] });
        }
        if state.metadata.is_rotation_due(now(&state).plus(3600)) {
            let newest = state.metadata.newest_key().id;
            rotate(&mut state, newest).unwrap();
            rotations += 1;
        }
    }
    assert!(rotations > 350, "{rotations}");
    let first_two = state.metadata.keys.iter().take(2).map(|key| (key.id, key.secret.expose()[0], key.state));
    assert_eq!(Vec::from_iter(first_two), [(77, 7, Retired), (1, 1, Retired)]);
}

#[test]
fn an_imported_key_takes_the_id_of_another_only_on_request_and_before_any_task() {
    let mut state = cluster();
    let import = |state: &mut Founded, id, replace| {
        state.import_key(ImportKey { id, secret: Secret::new([7; 32]), replace, now: START }).is_ok()
    };
    assert!(import(&mut state, 2, false) && import(&mut state, 2, false) && !import(&mut state, 1, true));
    rotate(&mut state, 1).unwrap();
    assert_eq!(keys(&state), [(2, Retired), (1, Advertised), (3, Pending)]);
    state.metadata.tasks = Default::default();
    assert!(!import(&mut state, 1, false) && import(&mut state, 1, true));
    assert_eq!(state.metadata.keys[1].secret.expose(), [7; 32]);
}

#[test]
fn a_time_that_leaps_ahead_neither_closes_nor_deletes_a_key() {
    let mut state = released_cluster();
    rotate(&mut state, 1).unwrap();
    pass(&mut state, 60);
    for _ in 0..3 {
        state.advance(Advance { now: START.plus(1000 * DAY) });
    }
    assert_eq!(keys(&state), [(1, Retired), (2, Advertised)]);
}

#[test]
fn the_schedule_falls_due_and_key_ids_wrap_without_a_clash() {
    let mut state = cluster();
    assert!(
        !state.metadata.is_rotation_due(START.plus(29 * DAY))
            && state.metadata.is_rotation_due(START.plus(30 * DAY))
    );
    assert!(state.schedule_keys(ScheduleKeys { every_secs: Some(3600) }).is_err());
    state.schedule_keys(ScheduleKeys { every_secs: None }).unwrap();
    assert!(!state.metadata.is_rotation_due(START.plus(900 * DAY)));

    state.metadata.keys[0].id = 250;
    let refused = (0..256).any(|_| {
        pass(&mut state, 60);
        let newest = state.metadata.newest_key().id;
        rotate(&mut state, newest).is_err()
    });
    let ids: BTreeSet<_> = state.metadata.keys.iter().map(|key| key.id).collect();
    assert!(refused && ids.len() == state.metadata.keys.len() && ids.contains(&0));
}

#[test]
fn an_old_token_lapses_at_the_end_of_its_overlap_and_the_newest_never() {
    let mut state = cluster();
    let mut rotate = |byte, overlap_secs| {
        let command =
            RotateToken { bearer: Bearer::Admin, token: TokenHash([byte; 32]), now: START, overlap_secs };
        state.rotate_token(command).unwrap();
    };
    rotate(1, 120);
    rotate(2, 600);
    rotate(2, 0);
    let mut tokens_after = |secs| {
        pass(&mut state, secs);
        state.metadata.admin_tokens.iter().map(|token| token.0[0]).collect::<Vec<_>>()
    };
    assert_eq!([tokens_after(60), tokens_after(60), tokens_after(DAY)], [&[0, 1, 2][..], &[1, 2], &[2]]);
}

#[test]
fn a_call_that_was_under_way_cannot_undo_a_reset() {
    let mut control = Control(Some(cluster()));
    let mut rotate = |from, to| {
        let rotation =
            RotateToken { bearer: Bearer::Admin, token: TokenHash([to; 32]), now: START, overlap_secs: 0 };
        let order = AsAdmin { token: TokenHash([from; 32]), command: rotation.encode().into() };
        AsAdmin::decode_reply(&control.apply(9, &order.encode()).unwrap()).unwrap().is_some()
    };
    assert_eq!([rotate(0, 1), rotate(0, 2)], [true, false]);
    assert_eq!(control.0.unwrap().metadata.admin_tokens, [TokenHash([1; 32])]);
}

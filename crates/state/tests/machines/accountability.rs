//! What control lets a limited token do, and what its audit log keeps.

use dap::HpkeConfig;
use splitsum_state::{Command, Request, control::*};

use crate::{agreements::helper, fixture::*};

const TOKEN: TokenHash = TokenHash([7; 32]);

fn grant(control: &mut Control, partner: Option<PartnerKey>, may_change: bool) {
    control.run(&ChangeGrants::Revoke("it".into())).unwrap();
    control.run(&ChangeGrants::Add(TOKEN, Grant { name: "it".into(), partner, may_change })).unwrap();
}

fn is_applied(control: &mut Control, command: &impl Command) -> bool {
    let guard = Guard { token: Some(TOKEN), ..Guard::default() };
    control.run(&Guarded { guard, command: Some(command.encode().into()) }).is_ok()
}

#[test]
fn control_applies_a_limited_tokens_command_only_to_its_own_partners_task() {
    let mut control = helper();
    let (own, other) =
        (metadata(&control).tasks[&TASK].partner, metadata(&control).partner_named("1").unwrap().0);
    let end = EndTask { task: TASK, at: NOW };
    for (partner, may_change) in [(None, true), (Some(own), false), (Some(other), true)] {
        grant(&mut control, partner, may_change);
        assert!(!is_applied(&mut control, &end));
        assert!(!is_applied(&mut control, &RetireTasks { tasks: vec![TASK], now: NOW }));
    }
    grant(&mut control, Some(own), true);
    assert!(is_applied(&mut control, &end));
    assert!(!is_applied(&mut control, &ChangePolicy::default()));
    assert!(!is_applied(&mut control, &ChangeGrants::Revoke("it".into())));
    assert!(!is_applied(&mut control, &splitsum_state::Commands(vec![end.encode().into()])));
    control.run(&ChangeGrants::Revoke("it".into())).unwrap();
    assert!(!is_applied(&mut control, &end));
}

#[test]
fn a_late_copy_of_the_call_that_made_a_token_does_not_undo_its_revocation() {
    let mut control = helper();
    let add = ChangeGrants::Add(TOKEN, Grant { name: "it".into(), partner: None, may_change: false });
    let call = Some(AdminCall { id: 5, revision: control.ask(&ReadAdminRevision(None)) });
    let add = Guarded { guard: Guard { call, ..Guard::default() }, command: Some(add.encode().into()) };
    control.run_at(10, &add).unwrap();
    control.run_at(11, &ChangeGrants::Revoke("it".into())).unwrap();
    assert_eq!(control.run_at(12, &add), Err(Unmet::Revision));
}

#[test]
fn a_partners_call_ends_only_its_own_earlier_ones_and_the_admins_ends_all() {
    const RIVAL: TokenHash = TokenHash([8; 32]);
    let (admin, own, rival) = (None, Some(TOKEN), Some(RIVAL));
    for (late, first, is_ended) in
        [(admin, own, false), (rival, own, false), (own, own, true), (own, admin, true), (admin, admin, true)]
    {
        let mut control = helper();
        let partners =
            [metadata(&control).tasks[&TASK].partner, metadata(&control).partner_named("1").unwrap().0];
        for ((token, name), partner) in [(TOKEN, "own"), (RIVAL, "rival")].into_iter().zip(partners.map(Some))
        {
            control
                .run(&ChangeGrants::Add(token, Grant { name: name.into(), partner, may_change: true }))
                .unwrap();
        }
        let begin = |control: &Control, id, token| {
            let call = Some(AdminCall { id, revision: control.ask(&ReadAdminRevision(token)) });
            Guarded { guard: Guard { token, call, version: None }, command: None }
        };
        control.run_at(10, &begin(&control, 1, late)).unwrap();
        let held_up = begin(&control, 2, late);
        control.run_at(11, &begin(&control, 3, first)).unwrap();
        assert_eq!(control.run_at(12, &held_up).err(), is_ended.then_some(Unmet::Revision));
    }
}

#[test]
fn a_caller_that_floods_the_audit_log_pushes_out_only_its_own_entries() {
    let mut control = helper();
    for caller in ["admin"].into_iter().chain(["flood"; 20_000]) {
        let [call, object, details] = ["c", "o", "d"].map(|text| text.repeat(300));
        control.run(&RecordCall(AuditEntry {
            time: NOW,
            caller: caller.into(),
            call,
            object,
            details,
            outcome: None,
        }));
    }
    control.run(&RecordOutcome { number: 1, outcome: "done".into() });
    let saved = splitsum_state::save(&control);
    assert!(saved.len() < 8 << 20);
    let kept = splitsum_state::load::<Control>(&saved).unwrap().ask(&ReadAudit { after: 0 }).entries;
    assert_eq!((kept[0].0, kept[0].1.outcome.as_deref()), (1, Some("done")));
    assert!(kept[1].0 > 10_000);
}

#[test]
fn a_batch_that_was_released_before_a_repair_keeps_the_key_that_it_was_encrypted_to() {
    let mut control = helper();
    let mut result = finish(&aggregation(1), b"share");
    result.result.request.count = 10;
    control.run(&result).unwrap();
    let old = metadata(&control).tasks[&TASK].settings.clone();
    let settings = TaskSettings { collector: HpkeConfig::x25519(2, [8; 32]), ..old.clone() };
    control.run(&PutTask { settings, software: Software::Other, how: Put::Repair }).unwrap();
    let earlier = &control.ask(&ReadEarlierCollectors)[&TASK][0];
    assert!(earlier.key == old.collector && earlier.until.any_collected(BATCH));
}

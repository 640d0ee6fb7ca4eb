//! A taskprov task that Janus 0.9.0-prerelease-1 (commit 05630af9e) has taken as a Helper, with keys that were made for it.
//!
//! Janus's client made the reports, and a script sealed them again with extensions. Janus counted the first eleven.

use crypto::{
    Verifier,
    hpke::{Keyring, PrivateKey},
};
use dap::{Reason, Report, Role, Secret, Shape, TaskId, Trimmer, job, taskprov};

#[derive(serde::Deserialize)]
struct Recorded {
    header: String,
    task_id: TaskId,
    verify_key_init: Secret,
    verify_key: Secret,
    private_key: Secret,
    reports: String,
}

#[test]
fn a_task_gets_the_id_and_the_key_that_janus_gave_it_and_taskbind_is_judged_alike() {
    let recorded: Recorded = serde_json::from_str(include_str!("taskprov.json")).unwrap();
    let task = taskprov::task_in(recorded.header.as_bytes()).unwrap();
    let key = taskprov::verify_key(&recorded.verify_key_init, task.id);
    assert_eq!((task.id, key.expose()), (recorded.task_id, recorded.verify_key.expose()));

    let bytes = hex::decode(recorded.reports).unwrap();
    let (reports, verifier) =
        (Report::decode_all(&task, &bytes).unwrap(), Verifier::new(&task, &key).unwrap());
    let keys =
        Keyring::from_iter([(7, PrivateKey::new(dap::KeyKind::X25519, &recorded.private_key).unwrap())]);
    let leading = verifier.lead(&keys, &Vec::from_iter(reports.iter().map(|it| it.share(Role::Leader))));
    let inits = reports.iter().enumerate().map(|(at, report)| job::Init {
        share: report.share(Role::Helper),
        message: leading.message(at).or(leading.message(0)).unwrap(),
    });
    let whole = job::encode_request(&task, &Vec::from_iter(inits));
    let verdicts = |request: &[u8]| {
        let verified = verifier.help(&keys, &job::decode_request(&task, request).unwrap());
        Vec::from_iter((0..reports.len()).map(|at| verified.verdict(at)))
    };
    // The last four have taskbind twice, with data, beside another extension, and not at all.
    let expected = [&[Ok(()); 11][..], &[Err(Reason::InvalidMessage); 3], &[Ok(())]].concat();
    assert_eq!(verdicts(&whole), expected);
    let mut trimmed = whole.clone();
    Trimmer::new(&task, &Shape::of_task(&task).unwrap()).trim(&mut trimmed);
    assert!(verdicts(&trimmed).iter().map(Result::is_ok).eq(expected.iter().map(Result::is_ok)));
}

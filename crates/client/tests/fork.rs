//! A process and its fork draw different randomness. The test has a binary of its own, so that no other thread holds a lock.
#![cfg(unix)]

use std::io::{Read, Write};

use dap::{Draft, Interval, Report, ReportId, Role, Task, TaskId, Time, Vdaf};
use splitsum_client::{Bucket, CollectionJob, CollectorCredential, Measurement, Sharder, outbox::Item};

/// Each kind of thing that is drawn at random, as a line that names it.
fn draws(sharders: &[(Task, Sharder)]) -> String {
    let mut lines = Vec::new();
    for (task, sharder) in sharders {
        let bytes =
            sharder.reports(&[(ReportId([1; 16]), Time(0), Measurement::Histogram(1))]).unwrap().concat();
        let report = &Report::decode_all(task, &bytes).unwrap()[0];
        // With one ID and one measurement, the public share depends on nothing but the masks.
        lines.push(format!("masks of {:?}: {:?}", task.draft, report.public_share));
        lines.push(format!("encapsulated key: {:?}", report.share(Role::Leader).ciphertext.enc));
        lines.push(format!("report ID: {}", Item::new(task, Measurement::Histogram(1), None).unwrap().id));
    }
    lines.push(format!("job: {:?}", CollectionJob::new(Interval { start: Bucket(1), end: Bucket(2) })));
    lines.push(format!("token: {}", serde_json::to_value(CollectorCredential::generate()).unwrap()["token"]));
    lines.join("\n")
}

#[test]
#[expect(unsafe_code, reason = "there is no safe way to fork")]
fn a_forked_process_shares_no_mask_key_id_or_token_with_its_parent() {
    let sharders = [Draft::V09, Draft::V18].map(|draft| {
        let task = Task {
            id: TaskId([7; 32]),
            name: "test".into(),
            draft,
            vdaf: Vdaf::Histogram { length: 4, chunk_length: 2 },
            leader_url: "https://leader.example/".into(),
            helper_url: "https://helper.example/".into(),
            time_precision_secs: 3600,
            min_batch_size: 1,
            options: Default::default(),
        };
        let [leader, helper] = [(); 2].map(|()| CollectorCredential::generate().hpke_config());
        let sharder = Sharder::new(&task, leader, helper).unwrap();
        (task, sharder)
    });
    // A generator is seeded as it is first used.
    draws(&sharders);
    let (mut from_child, mut to_parent) = std::io::pipe().unwrap();
    // SAFETY: The only other thread is the harness's, which waits for this one.
    if unsafe { libc::fork() } == 0 {
        to_parent.write_all(draws(&sharders).as_bytes()).unwrap();
        std::process::exit(0);
    }
    drop(to_parent);
    let (ours, mut theirs) = (draws(&sharders), String::new());
    from_child.read_to_string(&mut theirs).unwrap();
    assert_eq!(ours.lines().count(), theirs.lines().count());
    let shared = Vec::from_iter(ours.lines().filter(|line| theirs.lines().any(|other| other == *line)));
    assert!(shared.is_empty(), "{shared:#?}");
}

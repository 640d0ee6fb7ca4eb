//! `splitsum upload --input`, stopped part of the way and resumed.

use std::{fs, process::Stdio};

use admin::api::Ledger;
use dap::Role;
use futures::future::try_join_all;
use lab::local::LocalNode;
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    Clusters,
    common::{SPLITSUM, command, eventually, fails, run, serving, succeeds},
};

const LINES: usize = 50_000;
/// The task's width. Each stretch of the file goes to a bucket of its own, so a line that counts twice shows.
const BUCKETS: usize = 50;

fn bucket_of(line: usize) -> usize {
    (line - 1) * BUCKETS / LINES
}

fn task(name: &str, draft: u8) -> String {
    format!(
        "[[task]]\nname = \"{name}\"\ndap = {draft}\nvdaf = {{ type = \"histogram\", length = {BUCKETS} }}\n\
         time_precision = \"1h\"\nmin_batch_size = 3\n"
    )
}

/// Stops an upload once some of it is stored, with a `signal` or else by killing the whole Leader, and resumes it.
/// Unless both runs name a ticket, the second is given the one that the first has printed.
async fn stop_and_resume(clusters: &Clusters, task: &str, signal: Option<Signal>, has_ticket: bool) {
    let mut line = format!("upload --dir . {task} --at {} --input lines.txt", clusters.time.0);
    if has_ticket {
        line += &format!(" --ticket {task}.ticket");
    }
    let patience = if signal.is_some() { "30s" } else { "2s" };
    let mut upload =
        tokio::process::Command::from(command(clusters.dir(), &format!("{line} --timeout {patience}")));
    let upload = upload.stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let admin = clusters.local.operator(Role::Leader).admin().unwrap();
    let ledger = Ledger { task: task.into() };
    eventually("some are stored", async || !admin.call(&ledger).await.unwrap().is_empty()).await;
    let nodes = &clusters.local.leader.nodes;
    match signal {
        Some(signal) => kill_process(Pid::from_raw(upload.id().unwrap() as i32).unwrap(), signal).unwrap(),
        None => _ = try_join_all(nodes.iter().map(LocalNode::kill)).await.unwrap(),
    }
    let said = String::from_utf8(upload.wait_with_output().await.unwrap().stderr).unwrap();
    if signal.is_none() {
        try_join_all(nodes.iter().map(|node| clusters.local.start(SPLITSUM.as_ref(), &node.name)))
            .await
            .unwrap();
    }

    let option = || {
        let advice = said.lines().last().and_then(|advice| advice.split('`').nth(1));
        advice.unwrap_or_else(|| panic!("it has not said how to resume:\n{said}"))
    };
    let again = if has_ticket { line } else { format!("{line} {} --state elsewhere", option()) };
    succeeds(clusters.dir(), &again).await;
    assert_eq!(clusters.collect(task).await.totals, [(LINES / BUCKETS) as i128; BUCKETS], "{said}");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes ten seconds or more on two cores"]
async fn an_upload_that_is_stopped_and_resumed_counts_every_line_once() {
    let cases = [
        ("a", 9, Some(Signal::INT), true),
        ("b", 18, Some(Signal::TERM), false),
        ("c", 9, Some(Signal::KILL), false),
        ("d", 18, Some(Signal::KILL), true),
        ("e", 9, None, true),
        ("f", 18, None, false),
    ];
    let clusters =
        Clusters::start(&serving(&cases.map(|(name, draft, ..)| task(name, draft)).concat())).await;
    let text: String = (1..=LINES).map(|line| format!("{}\n", bucket_of(line))).collect();
    fs::write(clusters.dir().join("lines.txt"), text).unwrap();
    for (name, _, signal, has_ticket) in cases {
        stop_and_resume(&clusters, name, signal, has_ticket).await;
    }
}

/// The operators forget an ID once its batch is collected, so in another bucket the same line would count again.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes ten seconds or more on two cores"]
async fn lines_that_are_resumed_without_their_time_do_not_count_again_in_another_bucket() {
    let clusters = Clusters::start(&serving(&task("a", 18))).await;
    fs::write(clusters.dir().join("lines.txt"), "0\n".repeat(LINES / 10)).unwrap();
    let (line, ticket) =
        ("upload --dir . a --input lines.txt --ticket ticket", clusters.dir().join("ticket"));
    succeeds(clusters.dir(), &format!("{line} --at {}", clusters.time.0)).await;
    // This is all that an upload leaves if it is killed before it has saved its progress.
    let saved = fs::read_to_string(&ticket).unwrap();
    fs::write(&ticket, &saved[..saved.find(r#""accepted":""#).unwrap()]).unwrap();
    assert_eq!(clusters.collect("a").await.totals[0], (LINES / 10) as i128);
    let resumed = run(clusters.dir(), &format!("{line} --json")).await;
    let outcomes: Vec<serde_json::Value> = serde_json::from_slice(&resumed.stdout).unwrap();
    assert_eq!((resumed.status.code(), outcomes.len()), (Some(1), LINES / 10));
    let said = String::from_utf8(resumed.stderr).unwrap();
    assert!(said.contains(&format!("never send them anew: lines 1-{}\n", LINES / 10)), "{said}");
    // Running it again resumes it, and so sends nothing under a new ID or time.
    fails(clusters.dir(), line, &["resuming", "never send them anew"]).await;
    // They have all counted, and `refused` would say that none was stored.
    for line in outcomes {
        assert!(
            line["outcome"] == "unknown" && line["error"].as_str().unwrap().contains("batch_collected"),
            "{line}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_shortest_upload_says_how_to_resume_and_a_full_output_does_not_fail_it() {
    let clusters = Clusters::start(&serving(&task("a", 18))).await;
    let line = format!("upload --dir . a 0 0 0 --at {}", clusters.time.0);
    let mut upload = tokio::process::Command::from(command(clusters.dir(), &line));
    let upload =
        upload.stdout(fs::File::create("/dev/full").unwrap()).stderr(Stdio::piped()).spawn().unwrap();
    let first = upload.wait_with_output().await.unwrap();
    let said = String::from_utf8(first.stderr).unwrap();
    assert!(first.status.success(), "{said}");
    fails(clusters.dir(), &format!("{line} {}", said.split('`').nth(1).unwrap()), &["it succeeded"]).await;
    assert_eq!(clusters.collect("a").await.count, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_that_gets_no_key_leaves_no_ticket_and_one_that_is_not_told_what_it_is_sends_nothing() {
    let clusters = Clusters::start(&serving(&task("a", 18))).await;
    let mut untold = std::process::Command::new(SPLITSUM);
    untold.args(["upload", "--dir", ".", "a", "0"]).current_dir(clusters.dir());
    let said = String::from_utf8(crate::common::output(untold).await.stderr).unwrap();
    assert!(said.contains("`--ticket FILE`") && said.contains("`--new`"), "{said}");
    let admin = clusters.local.operator(Role::Leader).admin().unwrap();
    assert!(admin.call(&Ledger { task: "a".into() }).await.unwrap().is_empty());

    try_join_all(clusters.local.helper.nodes.iter().map(LocalNode::kill)).await.unwrap();
    fails(clusters.dir(), "upload --dir . a 0 --new --timeout 1s --state state", &["the Helper's key"]).await;
    assert!(!clusters.dir().join("state").exists());
}

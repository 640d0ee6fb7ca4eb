//! `splitsum upload --input`, stopped part of the way and resumed as it says.

use std::{fs, process::Stdio};

use admin::api::Ledger;
use dap::Role;
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    Clusters,
    common::{command, eventually, serving, succeeds},
};

const LINES: usize = 50_000;
/// The task's width. Each stretch of the file goes to a bucket of its own, so a line that counts twice shows.
const BUCKETS: usize = 50;

fn bucket_of(line: usize) -> usize {
    (line - 1) * BUCKETS / LINES
}

/// Stops an upload with `signal` once some of it is stored, and resumes it. Returns how many lines it called unknown.
async fn stop_and_resume(clusters: &Clusters, task: &str, signal: Signal) -> usize {
    let line = format!("upload --dir . {task} --at {} --input lines.txt", clusters.time.0);
    let mut upload = tokio::process::Command::from(command(clusters.dir(), &line));
    let upload = upload.stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let admin = clusters.local.operator(Role::Leader).admin().unwrap();
    let ledger = Ledger { task: task.into() };
    eventually("some are stored", async || !admin.call(&ledger).await.unwrap().is_empty()).await;
    kill_process(Pid::from_raw(upload.id().unwrap() as i32).unwrap(), signal).unwrap();
    let said = String::from_utf8(upload.wait_with_output().await.unwrap().stderr).unwrap();

    let advice = said.lines().last().unwrap();
    let options =
        advice.split('`').nth(1).unwrap_or_else(|| panic!("it has not said how to resume:\n{said}"));
    succeeds(clusters.dir(), &format!("{line} {options}")).await;
    let unknown = advice.strip_prefix("if killed now: lines ").map_or(0..0, |rest| {
        let (first, last) = rest.split(' ').next().unwrap().split_once('-').unwrap();
        first.parse().unwrap()..last.parse::<usize>().unwrap() + 1
    });
    let mut least = [LINES / BUCKETS; BUCKETS];
    unknown.clone().for_each(|line| least[bucket_of(line)] -= 1);
    let totals = clusters.collect(task).await.totals;
    let is_right = |(&total, least)| (least..=LINES / BUCKETS).contains(&(total as usize));
    assert!(totals.iter().zip(least).all(is_right), "{totals:?}\n{said}");
    unknown.len()
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes ten seconds or more on two cores"]
async fn an_upload_that_is_stopped_and_resumed_counts_no_line_twice_and_names_any_that_it_may_have_lost() {
    let cases =
        [("a", 9, Signal::INT), ("b", 18, Signal::TERM), ("c", 9, Signal::KILL), ("d", 18, Signal::KILL)];
    let task = |(name, draft, _)| {
        format!(
            "[[task]]\nname = \"{name}\"\ndap = {draft}\nvdaf = {{ type = \"histogram\", length = {BUCKETS} }}\n\
             time_precision = \"1h\"\nmin_batch_size = 3\n"
        )
    };
    let clusters = Clusters::start(&serving(&cases.map(task).concat())).await;
    let text: String = (1..=LINES).map(|line| format!("{}\n", bucket_of(line))).collect();
    fs::write(clusters.dir().join("lines.txt"), text).unwrap();
    for (name, _, signal) in cases {
        let unknown = stop_and_resume(&clusters, name, signal).await;
        assert!(unknown <= if signal == Signal::KILL { LINES / 10 } else { 0 }, "{name}: {unknown}");
    }
}

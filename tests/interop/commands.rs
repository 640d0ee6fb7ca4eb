//! `upload`, `collect`, `fleet`, `demo` and `bench`, as a user runs them.

use std::{
    io::{BufRead, BufReader},
    process::{Child, Command, Stdio},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use super::{
    Clusters,
    common::{SPLITSUM, command},
    serving,
};

const TASKS: &str = r#"
[[task]]
name = "page-load"
dap = 18
vdaf = { type = "histogram", length = 4 }
time_precision = "1h"
min_batch_size = 3

[[task]]
name = "errors"
dap = 9
vdaf = { type = "sumvec", length = 3, max = 255 }
time_precision = "1h"
min_batch_size = 3
"#;

impl Clusters {
    /// What a command prints: its output if it succeeds, and its complaint if not.
    fn run(&self, line: &str) -> Result<String, String> {
        let output = command(self.dir(), line).output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    }

    fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.run(&format!("{line} --json")).unwrap()).unwrap()
    }
}

/// The cases share one pair of clusters, and each has hours of its own.
#[tokio::test]
async fn the_client_commands_work_on_running_clusters() {
    let clusters = Clusters::start(&serving(TASKS)).await;
    let this_hour = client::now().0 / 3600;
    let hour = |ago: u64| (this_hour - ago) * 3600;
    std::thread::scope(|scope| {
        scope.spawn(|| a_short_batch_is_withheld_then_collected_in_every_format(&clusters, hour(2)));
        scope.spawn(|| a_public_task_file_is_enough(&clusters, hour(3)));
        scope.spawn(|| following_resumes_after_a_crash(&clusters, [hour(7), hour(6), hour(5)]));
        scope.spawn(|| a_request_that_is_given_up_closes_nothing(&clusters, "page-load", "0", hour(16)));
        scope.spawn(|| a_request_that_is_given_up_closes_nothing(&clusters, "errors", "0,0,0", hour(16)));
        scope.spawn(|| a_collector_outlasts_a_hangup_and_another_that_gives_up(&clusters, hour(18)));
        scope.spawn(|| each_goes_on_past_a_short_bucket(&clusters, hour(21)));
        scope.spawn(|| the_fleet_trusts_only_the_named_authority(&clusters));
        for (mode, ago) in [("pooled", 10), ("http2", 11), ("new-connection", 12), ("bulk page-load", 13)] {
            let clusters = &clusters;
            scope.spawn(move || the_fleet_knows_the_true_totals(clusters, mode, hour(ago)));
        }
    });
}

fn a_short_batch_is_withheld_then_collected_in_every_format(clusters: &Clusters, hour: u64) {
    let (upload, collect) =
        (format!("upload --dir . page-load --at {hour}"), format!("collect --dir . page-load --at {hour}"));
    clusters.run(&format!("{upload} 3 3")).unwrap();
    assert!(clusters.run(&format!("{collect} --timeout 1s")).unwrap_err().contains("waiting"));
    assert!(clusters.run(&format!("{upload} 0 4")).unwrap_err().contains("measurement 2"));
    clusters.run(&format!("{upload} 1")).unwrap();

    let collect = format!("{collect} --timeout 90s");
    let expected = json!({
        "task": "page-load", "start": hour, "end": hour + 3600, "count": 3, "totals": [0, 1, 0, 2],
        "reports_start": hour, "reports_end": hour + 3600, "incomplete": false,
    });
    let mut row = clusters.json(&collect);
    assert!(row.as_object_mut().unwrap().remove("task_id").is_some_and(|id| id.is_string()));
    assert_eq!(row, expected);
    let csv = clusters.run(&format!("{collect} --format csv")).unwrap();
    let edges = Vec::from_iter(csv.lines().last().unwrap().split(',').take(2)).join(",");
    assert!(csv.starts_with("start,end,count,index,total,reports_start,reports_end,incomplete\n"), "{csv}");
    assert!(csv.ends_with(&format!(",3,3,2,{edges},false\n")), "{csv}");
    assert!(clusters.run(&collect).unwrap().contains("3  2 █"));
    // Its ticket stays, and would stand in the way of the other cases' uploads.
    assert!(clusters.run(&format!("{upload} --state late 1")).unwrap_err().contains("refused"));
}

fn a_public_task_file_is_enough(clusters: &Clusters, hour: u64) {
    let task = serde_json::to_string(&clusters.local.task("errors").unwrap()).unwrap();
    std::fs::write(clusters.dir().join("errors.json"), task).unwrap();
    let source = format!("errors.json --ca leader/ca.pem --at {hour}");
    clusters.run(&format!("upload {source} --helper-ca helper/ca.pem 1,2,3 255,0,0 255,0,1")).unwrap();
    let collect = format!("collect {source} --credential collector/errors.json --timeout 90s");
    assert!(clusters.run(&collect).unwrap_err().contains("names no collector's key"));
    std::fs::copy(clusters.dir().join("leader/tasks/errors.task.json"), clusters.dir().join("errors.json"))
        .unwrap();
    let batch = clusters.json(&collect);
    assert_eq!(batch["totals"], json!([511, 2, 4]));
    for source in [source, format!("--dir . errors --at {hour}")] {
        let stranger =
            clusters.run(&format!("collect {source} --credential collector/page-load.json --timeout 90s"));
        assert!(stranger.unwrap_err().contains("could read no result"));
    }
    let read = |name: &str| admin::files::read_json::<Value>(&clusters.dir().join(name)).unwrap();
    let mut impostor = read("collector/errors.json");
    impostor["token"] = read("collector/page-load.json")["token"].take();
    std::fs::write(clusters.dir().join("impostor.json"), impostor.to_string()).unwrap();
    assert!(clusters.run(&collect.replace("collector/errors", "impostor")).unwrap_err().contains("refused"));
}

fn following_resumes_after_a_crash(clusters: &Clusters, hours: [u64; 3]) {
    let upload =
        |hour: u64| clusters.run(&format!("upload --dir . page-load --new --at {hour} 0 1 2")).unwrap();
    let follow_until = |last: u64| {
        let line = format!(
            "collect --dir . page-load --from {} --follow follow.json --json --timeout 90s",
            hours[0]
        );
        let mut child = command(clusters.dir(), &line).stdout(Stdio::piped()).spawn().unwrap();
        let mut starts = Vec::new();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        while starts.last().is_none_or(|&start| start < last) {
            let batch: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
            starts.push(batch["start"].as_u64().unwrap());
        }
        child.kill().and_then(|()| child.wait()).unwrap();
        starts
    };
    upload(hours[0]);
    upload(hours[1]);
    assert_eq!(follow_until(hours[1]), hours[..2]);
    upload(hours[2]);
    // The batch that was printed just before the crash may come again.
    let resumed = follow_until(hours[2]);
    assert!(resumed == hours[1..] || resumed == hours[2..], "{resumed:?}");
}

/// Starts a collection, and returns once it has said that it waits.
fn start_waiting(mut command: Command) -> Child {
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(child.stderr.as_mut().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().contains("waiting")));
    child
}

fn a_request_that_is_given_up_closes_nothing(clusters: &Clusters, task: &str, value: &str, hour: u64) {
    let collect = |hours: u64| format!("collect --dir . {task} --from {hour} --to {}", hour + hours * 3600);
    assert!(clusters.run(&format!("{} --timeout 1s", collect(2))).unwrap_err().contains("waiting"));
    let interrupted = start_waiting(command(clusters.dir(), &collect(1)));
    kill_process(Pid::from_child(&interrupted), Signal::INT).unwrap();
    assert!(!interrupted.wait_with_output().unwrap().status.success());

    // Either request would close this hour, long before a third collector has given up on another.
    clusters.run(&format!("upload --dir . {task} --at {hour} {value} {value} {value}")).unwrap();
    clusters.run(&format!("collect --dir . {task} --at {} --timeout 3s", hour - 3600)).unwrap_err();
    clusters.run(&format!("upload --dir . {task} --at {hour} {value}")).unwrap();
    assert_eq!(clusters.json(&format!("{} --timeout 90s", collect(1)))["count"], 4);
}

fn a_collector_outlasts_a_hangup_and_another_that_gives_up(clusters: &Clusters, hour: u64) {
    let collect = format!("collect --dir . page-load --at {hour} --json --timeout");
    let mut nohup = Command::new("nohup");
    nohup.current_dir(clusters.dir()).arg(SPLITSUM).args(collect.split(' ')).arg("90s");
    let patient = start_waiting(nohup);
    kill_process(Pid::from_child(&patient), Signal::HUP).unwrap();
    clusters.run(&format!("{collect} 1s")).unwrap_err();
    clusters.run(&format!("upload --dir . page-load --new --at {hour} 0 1 2")).unwrap();
    let output = patient.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

fn each_goes_on_past_a_short_bucket(clusters: &Clusters, hour: u64) {
    let (second, end) = (hour + 3600, hour + 7200);
    clusters.run(&format!("upload --dir . page-load --new --at {second} 0 1 2")).unwrap();
    let batch = clusters.json(&format!("collect --dir . page-load --at {second} --timeout 90s"));
    let each = format!("collect --dir . page-load --from {hour} --to {end} --each --json --timeout 3s");
    let output = command(clusters.dir(), &each).output().unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap(), batch);
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("1 of 2 buckets"));
}

fn the_fleet_knows_the_true_totals(clusters: &Clusters, mode: &str, hour: u64) {
    let traffic = "--installs 150 --invalid 0.2 --repeated 0.2 --workers 1 --connections 12 --bulk-size 32";
    let summary = clusters.json(&format!("fleet --dir . --mode {mode} --at {hour} {traffic}"));
    assert!(summary["accepted"].as_u64().unwrap() >= 150);
    for task in summary["tasks"].as_array().unwrap() {
        let (name, truth) = (task["name"].as_str().unwrap(), &task["buckets"][0]);
        let batch = clusters.json(&format!("collect --dir . {name} --at {hour} --timeout 90s"));
        assert_eq!(
            (&batch["count"], &batch["totals"]),
            (&truth["valid"], &truth["totals"]),
            "{name}, {mode}"
        );
    }
}

/// The Helper's nodes are listed after the Leader's, under the Leader's authority.
fn the_fleet_trusts_only_the_named_authority(clusters: &Clusters) {
    let mut mixed = clusters.local.clone();
    mixed.leader.nodes.extend(mixed.helper.nodes.clone());
    std::fs::write(clusters.dir().join("mixed.json"), serde_json::to_vec(&mixed).unwrap()).unwrap();
    let summary = clusters.json("fleet --dir mixed.json errors --installs 30 --workers 1 --connections 6");
    let causes: Vec<_> = summary["failures"].as_object().unwrap().keys().collect();
    assert!(causes.iter().any(|cause| cause.contains("invalid peer certificate")), "{causes:?}");
}

/// Runs a command that makes clusters of its own, and demands that it leaves no file behind.
fn run_in_scratch(line: &str) -> String {
    let folder = tempfile::tempdir().unwrap();
    let output =
        command(folder.path(), line).env("TMPDIR", folder.path()).stderr(Stdio::inherit()).output().unwrap();
    assert!(output.status.success());
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
    String::from_utf8(output.stdout).unwrap()
}

#[test]
#[ignore = "sends 24,000 reports on a fixed schedule"]
fn the_demo_is_exact_and_cleans_up() {
    assert!(run_in_scratch("demo").contains("Every total is exact"));
}

#[test]
#[ignore = "plays the story, for about a minute"]
fn the_story_keeps_every_promise_and_shows_its_outage_as_a_backlog() {
    let folder = tempfile::tempdir().unwrap();
    let page = folder.path().join("story.html");
    let said = run_in_scratch(&format!("demo --story --seconds 30 --page {}", page.display()));
    let page = std::fs::read_to_string(page).unwrap();
    for promise in ["P1", "P2", "P3", "P4", "P5"].map(|promise| format!("{promise} holds")) {
        assert!(said.contains(&promise) && page.contains(&promise), "{said}");
    }
    assert_eq!(page.matches("<path").count(), 5);

    let outage = said.split_once("Helper outage.").unwrap().1.split_once("Drain.").unwrap().0;
    let backlog = |row: &str| row.split_whitespace().nth(4)?.replace(',', "").parse::<u64>().ok();
    let backlogs = Vec::from_iter(outage.lines().filter_map(backlog));
    assert!(backlogs.last() > backlogs.iter().min(), "{said}");
}

#[test]
#[ignore = "runs clusters of its own under load"]
fn the_benchmark_settles_what_it_offers_and_cleans_up() {
    let figures: Value =
        serde_json::from_str(&run_in_scratch("bench --rate 500 --seconds 2 --connections 48 --json"))
            .unwrap();
    assert!(figures["reports"].as_u64().unwrap() >= 100);
    assert!(figures["cpu_us_per_report"].as_f64().unwrap() > 0.0);
}

#[test]
#[ignore = "runs clusters of its own under load"]
fn the_benchmark_of_the_round_is_exact_through_its_faults_and_cleans_up() {
    let line = "bench --round --many-tasks 100 --partners 2 --faults kill-driver,pause-helper --rate 500 --connections 48 --json";
    let rounds: Vec<Value> = serde_json::from_str(&run_in_scratch(line)).unwrap();
    assert_eq!(Vec::from_iter(rounds.iter().map(|it| &it["fault"])), ["none", "kill-driver", "pause-helper"]);
    assert!(rounds.iter().all(|round| round["batches"].as_u64() > Some(50)), "{rounds:?}");
}

#[test]
#[ignore = "runs clusters of its own under load"]
fn the_benchmark_compares_two_builds_and_cleans_up() {
    let old = env!("CARGO_BIN_EXE_splitsum");
    let line = format!(
        "bench --mode http2 --connections 3 --rate 1500 --seconds 3 --json --pairs 1 --against {old}"
    );
    let comparison: Value = serde_json::from_str(&run_in_scratch(&line)).unwrap();
    let [new, old] =
        ["new", "old"].map(|side| comparison["pairs"][0][side]["cpu_us_per_report"].as_f64().unwrap());
    assert!((comparison["cpu_ratio"].as_f64().unwrap() - new / old).abs() < 1e-9);
}

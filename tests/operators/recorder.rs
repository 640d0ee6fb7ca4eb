//! An app with a recorder, which is killed again and again as it changes its slice and its version.

use std::{collections::HashMap, env, fs, path::Path, process::Stdio, time::Duration};

use client::{Client, PublicFile, Recorder, http::Http, recorder::Tick};
use dap::{Bucket, Interval};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
};

use crate::{Clusters, serving};

const TEST: &str = "recorder::an_app_that_is_killed_counts_each_saved_value_once_in_one_ping_a_bucket";
/// Makes the test play the app, in the clusters' folder. It holds the run's number.
const DEVICE: &str = "SPLITSUM_TEST_DEVICE";
const RUNS: usize = 20;
/// The version and the channel of each run in turn.
const INSTALLS: [(&str, &str); 3] = [("app", "beta"), ("app", "release"), ("app.v2", "release")];

/// Each run adds to a label of its own, so the totals show how often it counted.
fn tasks() -> String {
    let labels = Vec::from_iter((0..RUNS).map(|run| run.to_string()));
    let version = |version| {
        format!(
            "[[task]]\nname = 'app'\nversion = {version}\ndap = 18\ntime_precision = '1s'\nmax_report_age = '20m'\n\
             min_batch_size = 2\npublic_by = {{ channel = ['beta', 'release'] }}\n\
             [[task.metric]]\nname = 'runs'\nlabels = {labels:?}\nmean = {{ max = 9 }}\n"
        )
    };
    version(1) + &version(2)
}

fn file_of(dir: &Path, run: usize) -> Vec<u8> {
    fs::read(dir.join(format!("leader/tasks/{}.task.json", INSTALLS[run % INSTALLS.len()].0))).unwrap()
}

fn open(dir: &Path, run: usize) -> Recorder {
    let trusting =
        |operator| Http::new(Some(&fs::read_to_string(dir.join(operator).join("ca.pem")).unwrap()));
    let [leader, helper] = ["leader", "helper"].map(|operator| trusting(operator).unwrap());
    let connect = move |file: &[u8]| Client::from_json(file, leader.clone(), helper.clone());
    let labels = [("channel", INSTALLS[run % INSTALLS.len()].1)];
    Recorder::open(dir.join("telemetry"), &file_of(dir, run), &labels, connect).unwrap()
}

/// Ticks until a ping has been sent, and calls `before` ahead of each tick that may send it.
async fn send(recorder: &Recorder, before: impl Fn()) {
    loop {
        before();
        match recorder.tick().await.unwrap() {
            Tick::Sent => return,
            Tick::Waiting { until } | Tick::Paused { until, .. } => {
                while client::now() < until {
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
            }
            other => panic!("{other:?}"),
        }
    }
}

async fn play_app(run: usize) {
    let recorder = open(".".as_ref(), run);
    assert_eq!(recorder.add_to("runs", &run.to_string(), 1), None);
    recorder.save().unwrap();
    // A ping is due in the next second, unless one has just been sent in it.
    let began = client::now();
    while client::now() == began {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    send(&recorder, || eprintln!("ticking")).await;
    eprintln!("idle");
    std::future::pending().await
}

#[tokio::test]
async fn an_app_that_is_killed_counts_each_saved_value_once_in_one_ping_a_bucket() {
    if let Ok(run) = env::var(DEVICE) {
        return play_app(run.parse().unwrap()).await;
    }
    let clusters = Clusters::up_with(serving(&tasks())).await;
    let (dir, start) = (clusters.dir(), Bucket(client::now().0));
    // It follows the length of a tick, so that kills fall on every step of one.
    let (mut longest, mut dice) = (Duration::from_millis(60), StdRng::seed_from_u64(0));
    for run in 0..RUNS {
        let mut command = Command::new(env::current_exe().unwrap());
        command.args([TEST, "--exact", "--nocapture"]).env(DEVICE, format!("{run}")).current_dir(dir);
        let mut app =
            command.stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let mut lines = BufReader::new(app.stderr.take().unwrap()).lines();
        assert_eq!(lines.next_line().await.unwrap().unwrap(), "ticking");
        tokio::time::sleep(longest.mul_f64(dice.random())).await;
        app.kill().await.unwrap();
        let mut was_idle = false;
        while let Some(line) = lines.next_line().await.unwrap() {
            assert!(!line.contains("panicked"), "{line}");
            was_idle |= line == "idle";
        }
        longest = longest.mul_f64(if was_idle { 0.7 } else { 1.3 }).min(Duration::from_secs(1));
    }
    // One ping may be queued, and each task may have an open period. After those, each task gets its minimum.
    for (run, pings) in [(0, 1 + INSTALLS.len()), (0, 2), (1, 2), (2, 2)] {
        let recorder = open(dir, run);
        for _ in 0..pings {
            send(&recorder, || {}).await;
        }
    }

    let (query, mut pings) = (Interval { start, end: Bucket(client::now().0 + 1) }, HashMap::new());
    for (place, (_, channel)) in INSTALLS.into_iter().enumerate() {
        let file = PublicFile::from_json(&file_of(dir, place)).unwrap();
        let name = file.choose(&[("channel", channel)]).unwrap().unwrap().name().to_string();
        let totals =
            clusters.local.collector(&name).unwrap().collect(query, crate::PATIENCE).await.unwrap().totals;
        assert_eq!(totals, Vec::from_iter((0..RUNS).map(|run| i128::from(run % INSTALLS.len() == place))));
        let admin = clusters.local.leader.admin().unwrap();
        for row in admin
            .call(&admin::api::Ledger { task: clusters.local.task(&name).unwrap().id.to_string() })
            .await
            .unwrap()
        {
            *pings.entry(row.start).or_insert(0) += row.counts.aggregated;
        }
    }
    assert_eq!(pings.values().max(), Some(&1), "{pings:?}");
}

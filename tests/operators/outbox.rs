//! A device with an outbox, which is killed.

use std::{collections::HashMap, env, fs, path::Path, process::Stdio, time::Duration};

use client::{Measurement, Outbox, Relay, outbox::Flush};
use dap::Interval;
use lab::local::Local;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
};

use crate::{Clusters, PATIENCE, common, eventually, serving};

const TEST: &str = "outbox::a_device_that_is_killed_at_random_counts_each_confirmed_measurement_once";
/// Makes the test play the device, in the clusters' folder. It holds the run's number.
const DEVICE: &str = "SPLITSUM_TEST_DEVICE";

fn open(dir: &Path) -> Outbox {
    Outbox::open(dir.join("outbox"), Local::load(dir).unwrap().client("t").unwrap()).unwrap()
}

/// Each measurement has a bucket of its own, so the totals show how often it counted.
async fn play_device(run: usize) {
    let outbox = open(".".as_ref());
    eprintln!("started");
    for bucket in [2 * run, 2 * run + 1] {
        let id = outbox.record_measurement(Measurement::Histogram(bucket), None).unwrap();
        eprintln!("confirmed {id} {bucket} .");
        outbox.flush(|id, outcome| outcome.map(|()| eprintln!("accepted {id} .")).unwrap()).await.unwrap();
    }
    eprintln!("idle");
    std::future::pending().await
}

/// `SPLITSUM_KILLS` sets how many times it is killed at work.
#[tokio::test]
async fn a_device_that_is_killed_at_random_counts_each_confirmed_measurement_once() {
    if let Ok(run) = env::var(DEVICE) {
        return play_device(run.parse().unwrap()).await;
    }
    let mut kills = env::var("SPLITSUM_KILLS").map_or(100, |kills| kills.parse().unwrap());
    let task = format!(
        "[[task]]\nname = 't'\ndap = 18\nvdaf = {{ type = 'histogram', length = {} }}\ntime_precision = '1s'\nmin_batch_size = 1\n\
         max_report_age = '{}s'",
        4 * kills,
        // As long as the limit on open sums allows.
        500_000 / kills - 310
    );
    let clusters = Clusters::up_with(serving(&task)).await;
    let (outbox, start) = (open(clusters.dir()), dap::Bucket(client::now().0));
    let (mut confirmed, mut unsettled) = (Vec::new(), HashMap::new());
    // It follows the length of a run, so that kills fall on every step of one.
    let mut longest = Duration::from_millis(50);
    let mut dice = StdRng::seed_from_u64(0);
    for run in 0..2 * kills {
        let mut command = Command::new(env::current_exe().unwrap());
        command
            .args([TEST, "--exact", "--nocapture"])
            .env(DEVICE, format!("{run}"))
            .current_dir(clusters.dir());
        let mut device =
            command.stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let mut lines = BufReader::new(device.stderr.take().unwrap()).lines();
        assert_eq!(lines.next_line().await.unwrap().unwrap(), "started");
        tokio::time::sleep(longest.mul_f64(dice.random())).await;
        device.kill().await.unwrap();
        let mut was_idle = false;
        while let Some(line) = lines.next_line().await.unwrap() {
            match Vec::from_iter(line.split(' '))[..] {
                ["confirmed", id, bucket, "."] => {
                    confirmed.push(bucket.parse::<usize>().unwrap());
                    unsettled.insert(id.parse().unwrap(), run);
                }
                ["accepted", id, "."] => _ = unsettled.remove(&id.parse::<dap::ReportId>().unwrap()),
                ["idle"] => was_idle = true,
                _ => assert!(!line.contains("panicked"), "{line}"),
            }
        }
        let queued = outbox.queued().unwrap();
        assert_eq!(unsettled.iter().find(|(id, _)| !queued.contains(id)), None, "lost in run {run}");
        longest = longest.mul_f64(if was_idle { 0.8 } else { 1.03 }).min(Duration::from_secs(1));
        kills -= usize::from(!was_idle);
        if kills == 0 {
            break;
        }
    }
    assert_eq!(outbox.flush(|_, outcome| outcome.unwrap()).await.unwrap(), Flush::Done);
    let query = Interval { start, end: dap::Bucket(client::now().0 + 1) };
    let totals = clusters.local.collector("t").unwrap().collect(query, PATIENCE).await.unwrap().totals;
    assert_eq!(totals.iter().max(), Some(&1), "a measurement has counted twice");
    assert_eq!(confirmed.iter().find(|&&bucket| totals[bucket] == 0), None);
    assert!(kills == 0 && !confirmed.is_empty());
    println!("{} measurements were confirmed, and {} counted", confirmed.len(), totals.iter().sum::<i128>());
}

#[tokio::test]
async fn through_a_relay_only_the_values_that_their_collected_bucket_lacks_are_dated_again() {
    let clusters = Clusters::up().await;
    let (local, folder) = (&clusters.local, clusters.dir().join("outbox"));
    let gateway = format!("{}/.well-known/ohttp-gateway", local.leader.url.trim_end_matches('/'));
    let relay = Relay::new(common::http(local), &gateway).unwrap();
    let outbox = Outbox::open(&folder, local.client("sums").unwrap().through(relay)).unwrap();
    let file = folder.join(outbox.client().task().id.to_string()).join("queue");
    let record = |count| {
        (0..count)
            .for_each(|_| _ = outbox.record_measurement(Measurement::Sum(1), Some(clusters.time)).unwrap());
        fs::read_to_string(&file).unwrap()
    };
    let delivered = record(100);
    assert_eq!(outbox.flush(|_, outcome| outcome.unwrap()).await.unwrap(), Flush::Done);
    assert_eq!(clusters.collect().await, (100, 100));
    // It is what a flush leaves that has dated 200 values, and is killed once half of them have arrived.
    let queue = (delivered + &record(100)).replace(r#","crc":"#, r#","auto":true,"crc":"#);
    fs::write(&file, queue).unwrap();

    let (mut accepted, mut refused) = (0, 0);
    eventually("every value has its outcome", async || {
        let note =
            |_, outcome: Result<(), _>| *if outcome.is_ok() { &mut accepted } else { &mut refused } += 1;
        outbox.flush(note).await.unwrap() == Flush::Done
    })
    .await;
    assert_eq!((accepted, refused), (100, 100));
}

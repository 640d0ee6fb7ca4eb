//! Pings, from a task file through `task apply` and devices to labelled results.

use std::{collections::BTreeSet, fs};

use admin::setup::TaskSpec;
use client::{
    Client, Outbox,
    http::Http,
    metric::{Metric, Values},
    outbox::Flush,
};
use dap::Task;
use serde_json::{Value, json};

use crate::{Clusters, eventually, fails, partners::LEADER, succeeds, suites::X_WING};

const METRICS: &str = r#"
[[task.metric]]
name = "page-load"
buckets = [100, 1000]
unit = "ms"

[[task.metric]]
name = '=theme, "new"'
labels = ["light", "+dark"]

[[task.metric]]
name = "crashed"
rate = true

[[task.metric]]
name = "errors"
labels = ["dns", "tls"]
mean = { max = 200 }

[[task.metric]]
name = "tabs"
mean = { max = 1000 }
optional = true
"#;

const LINES: &str = "\u{feff}{\"page-load\": 850.5, \"errors\": {\"TLS\": 200}, \"tabs\": 0, \"crashed\": true}\r\n\r\n\
                     {\"Page-Load\": 100, \"errors\": [1, 2.0], \"tabs\": null, \"=theme, \\\"new\\\"\": \"+dark\"}\r\n{}\r\n";

fn ping(name: &str, keys: &str) -> String {
    format!(
        "[[task]]\nname = '{name}'\ndap = 18\ntime_precision = '1h'\nmin_batch_size = 4\n{keys}\n{METRICS}"
    )
}

/// Sends the three reports of [`LINES`] with the command, and a fourth from an outbox.
async fn send(clusters: &Clusters, name: &str) {
    let (dir, local) = (clusters.dir(), &clusters.local);
    succeeds(dir, &format!("{} --input pings.jsonl", uploading(clusters, name))).await;
    let [leader, helper] =
        [&local.leader, &local.helper].map(|it| Http::new(Some(&it.ca_pem().unwrap())).unwrap());
    let client = Client::from_json(&fs::read(dir.join(format!("{name}.task.json"))).unwrap(), leader, helper);
    let outbox = Outbox::open(dir.join("outbox"), client.unwrap()).unwrap();
    let values = Values::new().with("page-load", 5000).with("tabs", 9).with("crashed", false);
    let measurement = Metric::of(outbox.client().task()).unwrap().measurement(&values, &[]).unwrap();
    outbox.record_measurement(measurement, Some(clusters.time)).unwrap();
    assert!(matches!(outbox.flush(|_, outcome| outcome.unwrap()).await.unwrap(), Flush::Done));
}

fn uploading(clusters: &Clusters, name: &str) -> String {
    format!("upload {name}.task.json --ca leader/ca.pem --helper-ca helper/ca.pem --at {}", clusters.time.0)
}

#[tokio::test]
async fn a_ping_goes_from_its_task_file_to_labelled_results_with_and_without_noise() {
    let clusters = Clusters::up().await;
    let (dir, leader) = (clusters.dir(), &clusters.local.leader);
    for operator in [leader, &clusters.local.helper] {
        clusters.json(operator, "key rotate --x-wing").await;
    }
    clusters.agree("a", "--min-batch-size 5").await;
    let noisy = ping("noisy", "privacy = { epsilon = 1.0 }").replace("unit = \"ms\"", "noise_weight = 4");
    fs::write(dir.join("tasks.toml"), ping("daily", "") + &noisy).unwrap();
    let apply = format!("task apply tasks.toml {LEADER}");
    fails(dir, &apply, &["daily: min_batch_size", "nothing has changed"]).await;
    succeeds(dir, "partner policy a --min-batch-size 4 --profile helper/admin.toml").await;

    let told = succeeds(dir, &format!("{apply} --dry-run")).await;
    let plan = clusters.json(leader, "task apply tasks.toml --dry-run").await;
    assert!(
        told.contains("daily: 5 metrics in a report of ") && told.contains(" bytes, with no noise\n"),
        "{told}"
    );
    // Of epsilon, `page-load` has a half and `tabs` an eighth. Both operators together add twice the scale.
    for noise in [
        "page-load      noise with a standard deviation of 8.0",
        "32000.0 in each total, and of 32.0 in its count",
    ] {
        assert!(told.contains(noise), "{told}");
    }
    succeeds(dir, &apply).await;

    fs::write(dir.join("pings.jsonl"), LINES).unwrap();
    for (line, cause) in [
        (r#"{"page-lod": 1}"#, r#"line 2: unknown metric "page-lod": the task has "page-load", "#),
        (r#"{"errors": {"dns": 201}}"#, r#"line 2: metric "errors": a value is above the task's max, 200"#),
        (r#"{"tabs": 1, "tabs": 2}"#, "given twice"),
        (r#"{"tabs": 1,"#, "write each ping on one line"),
        ("850", "one object of JSON"),
    ] {
        fs::write(dir.join("bad.jsonl"), format!("{{}}\n{line}\n")).unwrap();
        fails(dir, &format!("{} --input bad.jsonl", uploading(&clusters, "daily")), &[cause]).await;
    }
    let public = fs::read_to_string(dir.join("noisy.task.json")).unwrap();
    for (agreed, other) in
        [("\"tls\"", "\"ssl\""), ("\"tabs\"", "\"taps\""), ("\"noise_weight\": 4", "\"noise_weight\": 5")]
    {
        fs::write(dir.join("other.task.json"), public.replace(agreed, other)).unwrap();
        fails(dir, &format!("{} {{}}", uploading(&clusters, "other")), &["hash of other parameters"]).await;
    }
    eventually("clients choose X-Wing", async || {
        let sharder = clusters.local.client("sums").unwrap().sharder().await.unwrap();
        sharder.keys().iter().all(|key| key.kem_id == X_WING)
    })
    .await;
    send(&clusters, "daily").await;
    send(&clusters, "noisy").await;

    let collect = async |name, options| {
        let rest = format!("--credential a.json --ca leader/ca.pem --at {} --timeout 90s", clusters.time.0);
        succeeds(dir, &format!("collect {name}.task.json {rest} {options}")).await
    };
    let (exact, noisy) = tokio::join!(collect("daily", "--json"), collect("noisy", "--json"));
    let [exact, noisy]: [Value; 2] = [exact, noisy].map(|text| text.parse().unwrap());
    assert_eq!(exact["totals"], json!([1, 1, 1, 1, 0, 1, 3, 1, 1, 2, 1, 202, 9, 2]));
    let tabs = json!({"metric": "tabs", "count": 2, "cells": [{"index": 12, "label": "mean", "total": 9, "mean": 4.5}]});
    assert_eq!(exact["groups"][4], tabs);

    let csv = async |options| {
        let without_times = |line: &str| line.splitn(3, ',').nth(2)?.rsplitn(4, ',').nth(3).map(String::from);
        Vec::from_iter(collect("daily", options).await.lines().map(|line| without_times(line).unwrap()))
    };
    assert_eq!(
        csv("--format csv").await,
        [
            "count,index,total,task,metric,reports,label,low,high,unit,mean,noise_stddev",
            "4,0,1,daily,page-load,3,0 to 100,0,100,ms,0.3333333333333333,",
            "4,1,1,daily,page-load,3,100 to 1000,100,1000,ms,0.3333333333333333,",
            "4,2,1,daily,page-load,3,over 1000,1000,,ms,0.3333333333333333,",
            r#"4,4,0,daily,"'=theme, ""new""",1,light,,,,0,"#,
            r#"4,5,1,daily,"'=theme, ""new""",1,'+dark,,,,1,"#,
            "4,8,1,daily,crashed,2,rate,,,,0.5,",
            "4,10,1,daily,errors,4,dns,,,,0.25,",
            "4,11,202,daily,errors,4,tls,,,,50.5,",
            "4,12,9,daily,tabs,2,mean,,,,4.5,",
        ]
    );
    assert_eq!(
        csv("--format csv --quantiles 50").await,
        ["count,task,metric,reports,percent,low,high,unit", "4,daily,page-load,3,50,100,1000,ms"]
    );
    let table = collect("daily", "--quantiles 50").await;
    for part in [
        "\npage-load: 3 reports\n",
        "  p50 by install: 100 to 1000 ms\n",
        "\ncrashed: 2 reports\n  rate  50.00%",
    ] {
        assert!(table.contains(part) && !table.contains("too few"), "{table}");
    }

    assert_ne!(noisy["totals"], exact["totals"]);
    let planned = plan["pings"][1]["metrics"].as_array().unwrap();
    for (place, planned) in planned.iter().enumerate() {
        let [noisy, exact] = [&noisy, &exact].map(|batch| &batch["groups"][place]);
        assert_eq!(
            [&noisy["metric"], &noisy["noise_stddev"]],
            [&planned["metric"], &planned["noise_stddev"]]
        );
        let [found, truth] = [noisy, exact].map(|group| group["cells"][0]["total"].as_f64().unwrap());
        assert!((found - truth).abs() < 20.0 * planned["noise_stddev"].as_f64().unwrap(), "{noisy}");
    }
    assert_eq!(planned.len(), 5);
}

#[tokio::test]
async fn each_slice_of_a_ping_has_its_own_result() {
    let clusters = Clusters::up().await;
    let dir = clusters.dir();
    clusters.agree("a", "--min-batch-size 4").await;
    fs::write(dir.join("tasks.toml"), ping("daily", "public_by = { arm = ['x', 'y'] }")).unwrap();
    let told = succeeds(dir, &format!("task apply tasks.toml {LEADER} --dry-run")).await;
    assert_eq!(told.matches("daily: 5 metrics in a report of ").count(), 1, "{told}");
    succeeds(dir, &format!("task apply tasks.toml {LEADER}")).await;
    for (arm, tabs) in [("x", 1), ("y", 10)] {
        fs::write(dir.join("pings.jsonl"), format!("{{\"tabs\": {tabs}}}\n").repeat(4)).unwrap();
        succeeds(
            dir,
            &format!("{} --public-by arm={arm} --input pings.jsonl", uploading(&clusters, "daily")),
        )
        .await;
    }
    let rest =
        format!("--credential a.json --ca leader/ca.pem --at {} --timeout 90s --json", clusters.time.0);
    let rows = succeeds(dir, &format!("collect daily.task.json {rest}")).await;
    let read = |line: &str| {
        let row: Value = line.parse().unwrap();
        json!([row["public_by"]["arm"], row["groups"][4]["cells"][0]["total"]]).to_string()
    };
    assert_eq!(
        BTreeSet::from_iter(rows.lines().map(read)),
        [r#"["x",4]"#.into(), r#"["y",40]"#.into()].into()
    );
}

fn parsed(text: &str) -> anyhow::Result<Task> {
    Ok(TaskSpec::parse(text, "tasks.toml")?[0].unplaced_task())
}

#[test]
fn a_ping_as_people_type_it_reads_like_a_clean_one() {
    let clean = ping("daily", "").replace("light", "clair\u{e9}");
    for (from, to) in [
        ("\n", "\r\n"),
        ("[[task.metric]]", "  [[ task.metrics ]]"),
        ("\"page-load\"", "' page-load '"),
        ("[100, 1000]", "[\n100.0,\n1_000,\n]"),
        ("\"ms\"", "\"ms \""),
        ("clair\u{e9}", "claire\u{301}"),
        ("rate = true", "rate = true\noptional = true"),
        ("mean = { max = 200 }", "mean.max = 200\noptional = false"),
    ] {
        assert!(clean.contains(from), "{from}");
        assert_eq!(parsed(&clean.replace(from, to)).unwrap(), parsed(&clean).unwrap(), "{to}");
    }
}

#[test]
fn a_wrong_ping_is_refused_with_its_metric_and_its_cause() {
    let agreed = format!(
        "agreed = {{ id = '{}', leader_url = 'https://l/', helper_url = 'https://h/', verify_key = 'AA', \
         collector_hpke_config = 'AA', aggregator_token = 'not-a-real-token' }}",
        dap::TaskId([1; 32])
    );
    let long = format!("labels = {:?}", Vec::from_iter((0..9990).map(|label| label.to_string())));
    for (keys, from, to, cause) in [
        ("by = { os = ['a'] }", "", "", "by: a ping has none"),
        ("", "rate = true", "rate = true\nby = { os = ['a'] }", "metric \"crashed\": by: a ping has none"),
        ("unit = 'ms'", "", "", "unit: in a task with metrics, it belongs below a [[task.metric]]"),
        ("vdaf = { type = 'count' }", "", "", "leave vdaf out"),
        ("vdaf = { type = 'ping' }", "", "", "write a [[task.metric]]"),
        ("dialect = 'janus-0.9'", "", "", "both operators must run splitsum"),
        (&agreed, "", "", "agreed.partner_software: a ping is splitsum's own type"),
        ("", "dap = 18", "dap = 9", "DAP-18"),
        ("", "rate = true", "unit = 's'", "metric \"crashed\": say what it measures"),
        ("", "rate = true", "rate = true\nlabels = ['a']", "make two metrics"),
        ("", "\"crashed\"", "\"TABS\"", "metric.name: \"tabs\" is there twice"),
        ("", "\"crashed\"", "\"\"", "name: each text must be 1 to 100 bytes"),
        ("", "name = \"crashed\"", "", "missing field `name`"),
        ("", "[100, 1000]", "[1000, 100]", "metric \"page-load\": buckets: each edge must be above"),
        ("", "mean = { max = 200 }", "max = 200", "mean = { max = 255 }"),
        ("", "max = 200", "max = 0", "metric \"errors\": mean.max: must be from 1"),
        ("", "optional", "optinal", "unknown field `optinal`"),
        ("", "optional = true", "max_report_age = '1d'", "move it above the first [[task.metric]]"),
        ("", "rate = true", "rate = true\noptional = false", "may always leave out"),
        ("", "rate = true", "rate = true\nnoise_weight = 2", "it needs the task's `privacy`"),
        ("privacy.epsilon = 1", "rate = true", "rate = true\nnoise_weight = 0", "at least 1"),
        ("privacy.epsilon = 1", "rate = true", "rate = true\nnoise_weight = 0.5", "noise_weight"),
        ("privacy.epsilon = 0.000001", "max = 200", "max = 4294967295", "noise"),
        ("", "rate = true", &long, "10002 totals, and the limit is 10000"),
    ] {
        let text = ping("daily", keys);
        let error = parsed(&if from.is_empty() { text } else { text.replace(from, to) }).err();
        let error = format!("{:#}", error.unwrap_or_else(|| panic!("{keys}{to:.80} is taken")));
        assert!(error.contains(cause), "{keys}{to:.80}: {error}");
    }
}

#[test]
fn a_pings_id_covers_all_that_its_metrics_say() {
    let text = ping("daily", "privacy.epsilon = 1");
    let changes = [
        ("1000]", "1001]"),
        ("\"ms\"", "\"s\""),
        ("\"tabs\"", "\"taps\""),
        ("\"dns\", \"tls\"", "\"tls\", \"dns\""),
        ("rate = true", "labels = ['no', 'yes']"),
        ("max = 200", "max = 201"),
        ("optional = true", ""),
        ("optional = true", "optional = true\nnoise_weight = 2"),
    ];
    let texts = changes.iter().map(|(from, to)| text.replace(from, to)).chain([text.clone()]);
    let ids = BTreeSet::from_iter(texts.map(|text| parsed(&text).unwrap().salted_id([0; 5])));
    assert_eq!(ids.len(), changes.len() + 1);
}

#[test]
fn the_reference_ping_fits_19_000_bytes_and_splits_its_noise_evenly() {
    let text = ping("daily", "privacy.epsilon = 1").replace(METRICS, &lab::local::reference_ping());
    let task = parsed(&text).unwrap();
    let shape = dap::Shape::of_task(&task).unwrap();
    assert_eq!((shape.measurement_len, shape.output_len), (1740, 795));
    assert!(shape.report_bytes() <= 19_000, "{}", shape.report_bytes());
    let scales = task.noise_scales().unwrap();
    assert_eq!([0, 660, 794].map(|total| scales[total].stddev().round()), [200.0, 25_500.0, 204_000.0]);
}

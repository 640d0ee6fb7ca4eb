//! From values in a task's own terms to labelled results, and to the files of `collect --all`.

use std::{collections::BTreeMap, fs, path::Path, process::Stdio, time::Duration};

use admin::files::read_json;
use client::metric::Metric;
use dap::Time;
use serde_json::{Value, json};

use crate::{Clusters, common::command, eventually, fails, serving, succeeds};

const HOUR: u64 = 3600;

fn task(name: &str, draft: u8, keys: &str) -> String {
    format!("[[task]]\nname = '{name}'\ndap = {draft}\ntime_precision = '1h'\nmin_batch_size = 3\n{keys}\n")
}

#[tokio::test]
async fn values_come_back_with_their_labels_and_one_that_does_not_fit_sends_nothing() {
    let tasks = [
        task("load", 18, "buckets = [0.5, 100]\nunit = 'ms'\nby = { arm = ['a', '=b, \"c\"'] }"),
        task(
            "size",
            9,
            "mean = { max = 1000 }\nby = { arm = ['a', 'b'] }\nvdaf = { type = 'sumvec', length = 4, max = 1023 }",
        ),
    ];
    let clusters = Clusters::up_with(serving(&tasks.concat())).await;
    let (dir, at) = (clusters.dir(), format!("--dir . --at {}", clusters.time.0));
    fs::write(dir.join("values.csv"), "0.5,a\n850 ms,\"=b, \"\"c\"\"\"\n").unwrap();
    for (values, cause) in [
        ("load 7 -1 --by arm=a", "measurement 2: the value is below 0"),
        ("load 7,a 7,z", "measurement 2: unknown arm"),
        ("load 7", "no arm is given"),
        ("size 7 1001 --by arm=a", "max, 1000"),
    ] {
        fails(dir, &format!("upload {at} {values}"), &[cause]).await;
    }
    for values in ["load --input values.csv", "load 100 --by arm=a", "load 1 --raw", "size 1000,a 1,a 4,b"] {
        succeeds(dir, &format!("upload {at} {values}")).await;
    }

    let csv = async |options| {
        let text = succeeds(dir, &format!("collect {at} {options} --format csv --timeout 90s")).await;
        let between_times = |line: &str| {
            let [start, end, rest] = Vec::from_iter(line.splitn(3, ',')).try_into().unwrap();
            let (prefix, mark) = if start == "start" { ("reports_", "incomplete") } else { ("", "false") };
            rest.strip_suffix(&format!(",{prefix}{start},{prefix}{end},{mark}")).expect(line).to_owned()
        };
        Vec::from_iter(text.lines().map(between_times))
    };
    assert_eq!(
        csv("load --quantiles 30,95").await,
        [
            "count,task,by_arm,reports,percent,low,high,unit",
            "4,load,a,3,30,0,0.5,ms",
            "4,load,a,3,95,0.5,100,ms",
            r#"4,load,"'=b, ""c""",1,30,100,,ms"#,
            r#"4,load,"'=b, ""c""",1,95,100,,ms"#,
        ]
    );
    assert_eq!(
        csv("size").await,
        [
            "count,index,total,task,by_arm,reports,label,low,high,unit,mean",
            "3,0,1001,size,a,2,mean,,,,500.5",
            "3,2,4,size,b,1,mean,,,,4",
        ]
    );
    let row: Value = succeeds(dir, &format!("collect {at} load --json")).await.parse().unwrap();
    assert_eq!(row["totals"], json!([1, 2, 0, 0, 0, 1]));
    let last = json!({"index": 5, "label": "over 100", "low": 100, "high": null, "total": 1, "mean": 1.0});
    assert_eq!(row["groups"][1]["cells"][2], last);

    let public = fs::read_to_string(&clusters.local.tasks[0].task_file).unwrap();
    fs::write(dir.join("other.json"), public.replace("0.5,", "0.6,")).unwrap();
    fails(dir, "upload other.json 7,a", &["hash of other parameters"]).await;

    let client = clusters.local.client("size").unwrap();
    let upload = async move { client.upload_value(7, &[("arm", "a")]).await };
    tokio::spawn(upload).await.unwrap().unwrap();
}

/// Each task's rows in the files of results: the hours after `first` that each starts and ends at, and its count or gap.
fn published(folder: &Path, first: u64) -> Value {
    let mut files = Vec::from_iter(fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()));
    files.retain(|path| path.is_file());
    files.sort();
    let mut tasks = BTreeMap::<_, Vec<_>>::new();
    for line in String::from_iter(files.iter().map(|path| fs::read_to_string(path).unwrap())).lines() {
        let row: Value = line.parse().unwrap();
        let [start, end] = ["start", "end"].map(|edge| (row[edge].as_u64().unwrap() - first) / HOUR);
        let rows = tasks.entry(row["task"].as_str().unwrap().to_owned()).or_default();
        // Later hours are empty.
        if start < 6 {
            rows.push(json!([start, end, row.get("count").unwrap_or(&row["skipped"])]));
        }
    }
    json!(tasks)
}

#[tokio::test]
async fn one_process_writes_each_batch_of_every_task_once_however_often_it_is_killed() {
    let names = [("old", 9), ("new", 18), ("late", 18), ("last", 18)];
    let tasks = names.map(|(name, draft)| task(name, draft, "rate = true"));
    let clusters = Clusters::up_with(serving(&tasks.concat())).await;
    let (dir, results) = (clusters.dir(), clusters.dir().join("results"));
    // Four hours before the midnight that began yesterday.
    let first = (client::now().0 / (24 * HOUR) - 1) * 24 * HOUR - 4 * HOUR;
    for (name, _) in names {
        let client = clusters.local.client(name).unwrap();
        let yes = Metric::of(client.task()).unwrap().measurement(true, &[]).unwrap();
        for (hour, count) in (0..).zip([3, 1, 4, 2, 6, 7]) {
            let outcomes = client.upload_all(&vec![yes.clone(); count], Time(first + hour * HOUR)).await;
            assert!(outcomes.unwrap().iter().all(Result::is_ok));
        }
    }
    // Another collector has taken the first hour, together with the one before it.
    let take = async |(name, _)| {
        let collector = clusters.local.collector(name).unwrap();
        let [start, end] = [first - HOUR, first + HOUR].map(|time| collector.task().bucket_of(Time(time)));
        collector.collect(client::Interval { start, end }, Duration::from_secs(120)).await.unwrap();
    };
    futures::future::join_all(names.map(take)).await;
    succeeds(dir, "task end old --profile leader/admin.toml").await;
    fs::create_dir(dir.join("followed")).unwrap();
    let add = |number: usize| {
        let task = &clusters.local.tasks[number];
        fs::copy(&task.task_file, dir.join(format!("followed/{}.task.json", task.name))).unwrap();
    };
    (0..2).for_each(add);
    let line = format!(
        "collect --all followed --state results --credential collector --ca leader/ca.pem --align 2h --from {first}"
    );
    let start = || {
        let mut command = tokio::process::Command::from(command(dir, &line));
        command.stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap()
    };
    for round in 0..20 {
        let mut follower = start();
        tokio::time::sleep(Duration::from_millis(40 + 10 * round)).await;
        follower.kill().await.unwrap();
    }
    // Buckets expire after 90 days, and a short span waits for the next.
    fails(dir, &line.replace("--align 2h", "--align 46d --once"), &["--align is too long", "2 of 2 tasks"])
        .await;
    fails(dir, "collect new --dir . --follow place --align 46d", &["--align is too long"]).await;
    let mut blind: serde_json::Value =
        admin::files::read_json(&dir.join("leader/tasks/new.task.json")).unwrap();
    blind.as_object_mut().unwrap().remove("expire_after_secs").unwrap();
    std::fs::write(dir.join("blind.json"), blind.to_string()).unwrap();
    let blindly = "collect blind.json --credential collector/new.json --follow place --align 2d";
    fails(dir, blindly, &["expire_after_secs"]).await;
    succeeds(dir, &format!("{line} --once")).await;
    // The second and the fourth hour are short, and each ends at an edge.
    let rows = json!([[0, 1, "inside_batch"], [1, 4, 7], [4, 6, 13]]);
    assert_eq!(published(&results, first), json!({"old": rows, "new": rows}));

    // A file that cannot be read holds up no other.
    fs::write(dir.join("followed/cut.task.json"), "{").unwrap();
    let positions = || results.join(".state/positions").metadata().unwrap().modified().unwrap();
    let (before, mut follower) = (positions(), start());
    eventually("the follower has started", async || positions() != before).await;
    add(2);
    let all = json!({"old": rows, "new": rows, "late": rows});
    eventually("the new task is followed", async || published(&results, first) == all).await;
    follower.kill().await.unwrap();
    fails(dir, &format!("{line} --once"), &["cut.task.json is not followed", "1 of 4 tasks"]).await;
    assert_eq!(published(&results, first), all);

    // With no --from, a task loses none of the hours since it was added.
    let path = results.join(".state/positions");
    fs::remove_file(dir.join("followed/cut.task.json")).unwrap();
    let line = line.replace(&format!("--from {first}"), "--once");
    // Nor after a run that has seen its file, but has stored no position for it, as when it is killed just then.
    let mut last: Value = read_json(&clusters.local.tasks[3].task_file).unwrap();
    let put = |public: &Value| fs::write(dir.join("followed/last.task.json"), public.to_string()).unwrap();
    let mut changed = last.clone();
    changed["min_batch_size"] = json!(4);
    put(&changed);
    fails(dir, &line, &["hash of other parameters"]).await;
    // A file of release 0.7.0 gives no start.
    last.as_object_mut().unwrap().remove("added_at").unwrap();
    put(&last);
    fails(dir, &line, &["last.task.json is not followed", "--from TIME", "1 of 4 tasks"]).await;
    last["added_at"] = json!(first + HOUR);
    put(&last);
    eventually("the task that has ended is noted", async || {
        succeeds(dir, &line).await;
        read_json::<Value>(&path).unwrap()["tasks"][clusters.local.tasks[0].id.to_string()]["ended"]
            .is_object()
    })
    .await;
    assert_eq!(published(&results, first), json!({"old": rows, "new": rows, "late": rows, "last": rows}));
}

//! A drill in which each cluster in turn is destroyed under load, and restored from a backup.

use std::{collections::BTreeMap, fs, sync::Mutex, time::Duration};

use admin::backup;
use client::{Measurement, SealedReport};
use crypto::{
    Verifier,
    hpke::{Keyring, PrivateKey},
};
use dap::{
    Bucket, Interval, Media, Reason, Role, Time,
    collect::ShareRequest,
    job::{Answer, Init},
};
use lab::local::Operator;
use serde_json::Value;
use tokio::time::sleep;

use crate::{
    Clusters, PATIENCE, SPLITSUM,
    common::{self, address_of},
    eventually, fails, serving, succeeds,
};

const BUCKET_SECS: u64 = 10;

/// What every report of a bucket measures.
fn value_in(bucket: Bucket) -> u64 {
    1 + bucket.0 % 200
}

fn bucket_now() -> Bucket {
    Bucket(client::now().0 / BUCKET_SECS)
}

impl Clusters {
    /// Kills an operator's nodes, deletes all that it has but its backup, and returns the time by which that was done.
    async fn destroy(&self, operator: &Operator) -> Time {
        futures::future::try_join_all(operator.nodes.iter().map(|node| node.kill())).await.unwrap();
        let lost_at = client::now();
        operator.nodes.iter().for_each(|node| _ = fs::remove_dir_all(&node.mark_dir));
        // The nodes' empty folders stay, since they keep other local clusters from taking the ports.
        let kept = Vec::from_iter(operator.nodes.iter().map(|node| node.config.parent().unwrap()));
        for folder in kept.iter().copied().chain(operator.profile.parent()) {
            for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
                if !kept.contains(&&*path) {
                    fs::remove_dir_all(&path).or_else(|_| fs::remove_file(&path)).unwrap();
                }
            }
        }
        lost_at
    }

    /// The options that put a node back at its address.
    fn node_options(operator: &Operator, number: usize) -> String {
        let (node, dir) = (&operator.nodes[number], operator.profile.parent().unwrap().display());
        let (name, port) = (&node.name, address_of(&node.url).port());
        format!(
            "--dir {dir} --name {name} --zone {name} --host 127.0.0.1 --port {port} --disposable --mark-dir {}",
            node.mark_dir.display()
        )
    }

    async fn restore(&self, operator: &Operator, backup: &str, Time(lost_at): Time) {
        let options = Self::node_options(operator, 0);
        succeeds(
            self.dir(),
            &format!(
                "restore {backup} --key key --lost-at {lost_at} --old-cluster-is-gone --keep-tokens {options}"
            ),
        )
        .await;
        operator.nodes[0].start(SPLITSUM.as_ref()).await.unwrap();
        let invitation =
            succeeds(self.dir(), &format!("member invite --profile {}", operator.profile.display())).await;
        fs::write(self.dir().join("invitation"), invitation).unwrap();
        for number in [1, 2] {
            succeeds(self.dir(), &format!("join invitation {}", Self::node_options(operator, number))).await;
            operator.nodes[number].start(SPLITSUM.as_ref()).await.unwrap();
        }
        self.local.ready().await.unwrap();
    }

    /// Plays a Leader that lies: with the real one's secrets, it sends the Helper these reports again, and asks for their bucket.
    async fn assert_replay_fails(&self, reports: &[SealedReport], bucket: Bucket) {
        let key = backup::PrivateKey::read(&self.dir().join("key")).unwrap();
        let (_, leader) = backup::check(&self.dir().join("leader.backup"), &key).unwrap();
        let settings = leader.settings_of(leader.tasks.values().next().unwrap());
        let (task, token) = (&settings.task, settings.helper.as_ref().unwrap().token.expose());
        let post = async |resource: &str, media: Media, body: Vec<u8>| {
            let url = format!("{}/tasks/{}/{resource}", task.helper_url.trim_end_matches('/'), task.id);
            let request = http::Request::post(url).header("authorization", [b"Bearer ", token].concat());
            let request = request.header("content-type", media.name(task.draft)).body(body.into()).unwrap();
            common::http(&self.local).send(request, PATIENCE).await.unwrap()
        };
        let keys = Keyring::from_iter(
            leader.keys.iter().map(|it| (it.id, PrivateKey::new(it.kind, &it.secret).unwrap())),
        );
        let bytes = client::upload::join(reports);
        let reports = dap::Report::decode_all(task, &bytes).unwrap();
        let shares = Vec::from_iter(reports.iter().map(|report| report.share(Role::Leader)));
        let leading = Verifier::new(task, &settings.verify_key).unwrap().lead(&keys, &shares);
        let all = Vec::from_iter(0..reports.len());
        let inits = all.iter().map(|&at| Init {
            share: reports[at].share(Role::Helper),
            message: leading.message(at).unwrap(),
        });
        let reply = post(
            "aggregation_jobs",
            Media::JobRequest,
            dap::job::encode_request(task, &Vec::from_iter(inits)),
        )
        .await;
        let answers = dap::job::decode_response(task, reply.body()).unwrap();
        let dropped =
            answers.iter().filter(|(_, answer)| matches!(answer, Answer::Reject(Reason::ReportDropped)));
        assert_eq!(dropped.count(), reports.len());
        let (batch, sums) = (Interval::of(bucket), leading.aggregation(&all));
        let ask = ShareRequest { query: batch, batch, count: sums.count, checksum: sums.checksum };
        assert_eq!(post("aggregate_shares", Media::ShareRequest, ask.encode(task)).await.status(), 410);
    }

    async fn rows(&self, operator: &Operator) -> BTreeMap<Bucket, Value> {
        let Value::Array(rows) = self.json(operator, "ledger sums").await else {
            panic!("a ledger is a list")
        };
        rows.into_iter().map(|row| (Bucket(row["start"].as_u64().unwrap() / BUCKET_SECS), row)).collect()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_cluster_is_destroyed_under_load_and_restored_and_every_result_is_exact() {
    let task = crate::sum_task("sums", 18).replace("1h", &format!("{BUCKET_SECS}s"));
    let clusters = Clusters::up_with(serving(&task)).await;
    let (local, dir) = (&clusters.local, clusters.dir());
    // Neither is made again, so they keep the first clusters' addresses, authorities, keys and token.
    let (client, collector) =
        (local.client("sums").unwrap().with_patience(PATIENCE), local.collector("sums").unwrap());
    let acknowledged = Mutex::new(BTreeMap::<Bucket, u64>::new());
    let acknowledged_in = |bucket| acknowledged.lock().unwrap().get(&bucket).copied().unwrap_or(0);
    let upload = async |bucket: Bucket| {
        let measurements = vec![Measurement::Sum(value_in(bucket)); 20];
        let outcomes = client.upload_all(&measurements, Time(bucket.0 * BUCKET_SECS)).await.unwrap();
        *acknowledged.lock().unwrap().entry(bucket).or_default() += outcomes.iter().flatten().count() as u64;
    };
    let load = async {
        loop {
            tokio::join!(upload(bucket_now()), sleep(Duration::from_millis(40)));
        }
    };
    let collect = async |bucket| {
        let batch =
            collector.collect(Interval::of(bucket), PATIENCE).await.map_err(|error| error.to_string())?;
        assert_eq!(batch.totals, [i128::from(batch.count * value_in(bucket))]);
        Ok::<_, String>(batch.count)
    };
    let number = |row: &Value, name: &str| row[name].as_u64().unwrap();
    // A bucket after `earlier` that has only just begun, and has counted some reports.
    let young_bucket = async |earlier| {
        let mut bucket = earlier;
        eventually("a new bucket has counted reports", async || {
            let rows = clusters.rows(&local.leader).await;
            bucket = bucket_now();
            let has_counted = rows.get(&bucket).is_some_and(|row| number(row, "aggregated") > 0);
            bucket > earlier && has_counted && client::now().0 % BUCKET_SECS < BUCKET_SECS / 2
        })
        .await;
        bucket
    };
    let drained = async |bucket| {
        eventually("the bucket has drained", async || {
            number(&clusters.rows(&local.leader).await[&bucket], "pending") == 0
        })
        .await
    };
    let drill = async {
        let old = Bucket(bucket_now().0 - 100);
        upload(old).await;
        assert_eq!(collect(old).await, Ok(20));
        succeeds(dir, "backup keygen key").await;
        assert_eq!(clusters.json(&local.helper, "backup helper.backup --to key.pub").await["results"], 1);
        clusters.json(&local.leader, "backup leader.backup --to key.pub").await;
        assert!(succeeds(dir, "backup check leader.backup --key key").await.contains("results: 1"));
        let released = Bucket(old.0 - 1);
        let measurements = vec![Measurement::Sum(value_in(released)); 20];
        let replayed = client.seal(&measurements, Time(released.0 * BUCKET_SECS)).await.unwrap();
        client.send(&replayed).await;
        assert_eq!(collect(released).await, Ok(20));
        upload(old.next()).await;
        drained(old.next()).await;

        let first = young_bucket(old).await;
        let lost_at = clusters.destroy(&local.helper).await;
        eventually("reports of two buckets wait", async || acknowledged_in(first.next()) > 0).await;
        clusters.restore(&local.helper, "helper.backup", lost_at).await;
        let audit = async || clusters.json(&local.helper, "audit").await.to_string();
        eventually("the audit log marks the restore", async || audit().await.contains("\"restore\"")).await;
        assert!(audit().await.contains("begin-backup"));
        assert_eq!(clusters.json(&local.helper, "releases").await[0]["count"], 20);
        drained(first).await;
        clusters.assert_replay_fails(&replayed[1..], released).await;
        let count = collect(first).await.unwrap();
        let rows = clusters.rows(&local.leader).await;
        assert!(number(&rows[&first], "expired") > 0);
        assert_eq!(count + number(&rows[&first], "expired"), acknowledged_in(first));
        assert_eq!(number(&clusters.rows(&local.helper).await[&first], "aggregated"), count);
        assert_eq!(
            (&rows[&old.next()]["lost"], number(&rows[&old.next()], "expired")),
            (&Value::Bool(true), 20)
        );
        assert!(collect(old.next()).await.unwrap_err().contains("has lost"));
        assert_eq!(collect(first.next()).await, Ok(acknowledged_in(first.next())));

        let second = young_bucket(first.next()).await;
        let lost_at = clusters.destroy(&local.leader).await;
        let before_loss = acknowledged_in(second);
        clusters.restore(&local.leader, "leader.backup", lost_at).await;
        upload(second).await;
        let whole = young_bucket(bucket_now()).await;
        assert_eq!(collect(old).await, Ok(20));
        assert!(collect(first).await.unwrap_err().contains("has lost"));
        let count = collect(second).await.unwrap();
        assert!(count <= acknowledged_in(second) - before_loss);
        assert_eq!(collect(whole).await, Ok(acknowledged_in(whole)));
        let (leaders, helpers) = (clusters.rows(&local.leader).await, clusters.rows(&local.helper).await);
        assert!(number(&helpers[&second], "expired") > 0 && number(&helpers[&second], "aggregated") == count);
        assert_eq!(
            [first, second, whole].map(|bucket| leaders[&bucket]["unknown"] == true),
            [true, true, false]
        );
    };
    tokio::select! { () = Box::pin(drill) => {}, () = load => {} }

    let mut damaged = fs::read(dir.join("leader.backup")).unwrap();
    *damaged.last_mut().unwrap() ^= 1;
    fs::write(dir.join("damaged.backup"), damaged).unwrap();
    succeeds(dir, "backup keygen other").await;
    for (arguments, cause) in [
        ("damaged.backup --key key --old-cluster-is-gone", "is damaged"),
        ("leader.backup --key other --old-cluster-is-gone", "another key"),
        ("leader.backup --key key.pub --old-cluster-is-gone", "public key"),
        ("leader.backup --key key --old-cluster-is-gone --lost-at 2020-01-01", "still ran then"),
        ("leader.backup --key key", "--old-cluster-is-gone"),
    ] {
        fails(
            dir,
            &format!("restore {arguments} --dir new --name one --host 127.0.0.1 --disposable"),
            &[cause],
        )
        .await;
        assert!(!dir.join("new").exists());
    }
}

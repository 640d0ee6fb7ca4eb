//! `splitsum collect --follow`, through quiet hours, outages and crashes.

use std::{
    fs,
    path::Path,
    process::Stdio,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use crypto::Measurement;
use dap::{Bucket, Interval, JobId, Role};
use http_body_util::{BodyExt, Full};
use serde_json::{Value, json};
use tokio::process::{Child, Command};

use crate::{
    Clusters, PATIENCE, SPLITSUM,
    common::{command, eventually, fails, http, serving, succeeds},
};

const TASKS: [&str; 2] = ["old", "new"];

async fn start() -> Clusters {
    let task = |(name, draft)| {
        format!(
            "[[task]]\nname = \"{name}\"\ndap = {draft}\nvdaf = {{ type = \"count\" }}\n\
             time_precision = \"1h\"\nmin_batch_size = 3\n"
        )
    };
    Clusters::start(&serving(&TASKS.into_iter().zip([9, 18]).map(task).collect::<String>())).await
}

/// One task's hours, numbered from a first that lies well in the past.
struct Hours<'a> {
    clusters: &'a Clusters,
    name: &'a str,
    client: client::Client,
    first: u64,
}

impl<'a> Hours<'a> {
    fn new(clusters: &'a Clusters, name: &'a str) -> Self {
        let client = clusters.local.client(name).unwrap();
        Self { clusters, name, client, first: clusters.time.0 / 3600 - 100 }
    }

    fn interval(&self, start: u64, end: u64) -> Interval {
        Interval { start: Bucket(self.first + start), end: Bucket(self.first + end) }
    }

    /// Uploads this many reports to each hour from `start` on.
    async fn upload(&self, start: u64, counts: &[usize]) {
        for (hour, &count) in (self.first + start..).zip(counts) {
            let reports = vec![Measurement::Count(true); count];
            let outcomes = self.client.upload_all(&reports, dap::Time(hour * 3600)).await.unwrap();
            assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
        }
    }

    async fn collect(&self, start: u64, end: u64) {
        self.clusters
            .local
            .collector(self.name)
            .unwrap()
            .collect(self.interval(start, end), PATIENCE)
            .await
            .unwrap();
    }

    fn file(&self, kind: &str) -> std::path::PathBuf {
        self.clusters.dir().join(format!("{}.{kind}", self.name))
    }

    /// Starts a follower that appends to the task's files. It is killed when it is dropped.
    fn follow(&self, options: &str) -> Child {
        let append = |path: &Path| fs::File::options().create(true).append(true).open(path).unwrap();
        let (name, from) = (self.name, self.first * 3600);
        let line = format!("collect --dir . {name} --from {from} --follow {name}.position --json{options}");
        let mut command = Command::from(command(self.clusters.dir(), &line));
        command.stdin(Stdio::null()).stdout(append(&self.file("out"))).stderr(append(&self.file("err")));
        command.kill_on_drop(true).spawn().unwrap()
    }

    /// The start, end and count of each batch that has been printed.
    fn printed(&self) -> Vec<[u64; 3]> {
        let row = |line: &str| {
            let batch: Value = serde_json::from_str(line).ok()?;
            let [start, end, count] = ["start", "end", "count"].map(|key| batch[key].as_u64().unwrap());
            Some([start / 3600 - self.first, end / 3600 - self.first, count])
        };
        fs::read_to_string(self.file("out")).unwrap().lines().filter_map(row).collect()
    }

    /// The start and end of each line of the record, with its count or why it was skipped.
    fn recorded(&self) -> Value {
        let row = |line: &str| {
            let entry: Value = serde_json::from_str(line).unwrap();
            let [start, end] = ["start", "end"].map(|key| entry[key].as_u64().unwrap() / 3600 - self.first);
            json!([start, end, entry.get("skipped").unwrap_or(&entry["count"])])
        };
        fs::read_to_string(self.file("position.record.jsonl")).unwrap().lines().map(row).collect()
    }

    fn said(&self) -> String {
        fs::read_to_string(self.file("err")).unwrap()
    }

    async fn assert_prints(&self, follower: &mut Child, batches: &[[u64; 3]]) {
        eventually("the batches are printed", async || {
            assert!(follower.try_wait().unwrap().is_none(), "the follower has ended:\n{}", self.said());
            self.printed().last().is_some_and(|last| last[1] >= batches[batches.len() - 1][1])
        })
        .await;
        assert_eq!(self.printed(), batches, "{}", self.said());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_joins_short_hours_and_waits_out_outages_of_both_operators() {
    let clusters = start().await;
    let tasks = TASKS.map(|name| Hours::new(&clusters, name));
    for hours in &tasks {
        hours.client.sharder().await.unwrap();
    }
    for node in &clusters.local.helper.nodes {
        node.kill().await.unwrap();
    }
    for hours in &tasks {
        hours.upload(0, &[3, 4, 1, 0, 2, 5]).await;
    }
    let mut followers = [tasks[0].follow(" --timeout 100ms"), tasks[1].follow("")];
    for hours in &tasks {
        eventually("the follower waits", async || hours.said().contains("being verified")).await;
    }
    for node in &clusters.local.leader.nodes {
        node.kill().await.unwrap();
    }
    for hours in &tasks {
        eventually("it misses the Leader", async || hours.said().contains("cannot connect")).await;
        assert!(!hours.said().contains("minimum"), "{}", hours.said());
    }
    for node in [Role::Leader, Role::Helper].into_iter().flat_map(|role| &clusters.local.operator(role).nodes)
    {
        clusters.local.start(SPLITSUM.as_ref(), &node.name).await.unwrap();
    }
    for (hours, follower) in tasks.iter().zip(&mut followers) {
        hours.assert_prints(follower, &[[0, 1, 3], [1, 2, 4], [2, 5, 3], [5, 6, 5]]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes ten seconds or more on two cores"]
async fn a_follower_finds_its_way_past_batches_that_were_closed_behind_its_back() {
    let clusters = start().await;
    for hours in TASKS.map(|name| Hours::new(&clusters, name)) {
        hours.upload(0, &[3, 3, 1, 1, 1, 2, 3, 3]).await;
        for (start, end) in [(0, 1), (2, 5), (6, 7)] {
            hours.collect(start, end).await;
        }
        // The file, in its first layout, of a follower whose first hour was sealed as it went on to ask for three.
        let job = json!({ "query": hours.interval(0, 3), "id": JobId([7; 16]), "path": null });
        let position = json!({ "version": 1, "task": hours.client.task().id, "job": job });
        fs::write(hours.file("position"), position.to_string()).unwrap();
        let mut follower = hours.follow("");
        eventually("the sixth hour has nothing to join", async || hours.said().contains("--skip-to")).await;
        hours.upload(5, &[1]).await;
        let batches = [[0, 1, 3], [1, 2, 3], [2, 5, 3], [5, 6, 3], [6, 7, 3], [7, 8, 3]];
        hours.assert_prints(&mut follower, &batches).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "waits until an ended task can have no more reports"]
async fn a_follower_ends_after_the_last_batch_of_a_task_that_has_ended() {
    let clusters = start().await;
    let follow = async |name| {
        let hours = Hours::new(&clusters, name);
        hours.upload(0, &[1, 3, 0, 1, 2, 1]).await;
        hours.collect(1, 2).await;
        succeeds(clusters.dir(), &format!("task end {name} --profile leader/admin.toml")).await;
        let mut follower = hours.follow("");
        let ended = tokio::time::timeout(PATIENCE, follower.wait()).await;
        assert!(ended.is_ok_and(|status| status.unwrap().success()), "{}", hours.said());
        assert_eq!(hours.recorded(), json!([[0, 1, "short"], [1, 2, 3], [2, 5, 3]]));
    };
    futures::future::join_all(TASKS.map(follow)).await;
}

/// What a proxy answers in the Leader's place, given a request's head and body.
type Script = Arc<Mutex<dyn FnMut(&http::request::Parts, &[u8]) -> Option<(u16, &'static str)> + Send>>;

/// Puts a proxy before the Leader, for the commands that read `local.json`.
async fn start_proxy(clusters: &Clusters, script: Script) {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut local = clusters.local.clone();
    let node = std::mem::replace(
        &mut local.leader.nodes[0].url,
        format!("http://{}/", listener.local_addr().unwrap()),
    );
    local.leader.nodes.truncate(1);
    fs::write(clusters.dir().join("local.json"), serde_json::to_vec(&local).unwrap()).unwrap();
    let client = http(&clusters.local);
    let service = hyper::service::service_fn(move |request: http::Request<hyper::body::Incoming>| {
        let (client, node, script) = (client.clone(), node.clone(), script.clone());
        async move {
            let (mut head, body) = request.into_parts();
            let body = body.collect().await?.to_bytes();
            if let Some((status, page)) = script.lock().unwrap()(&head, &body) {
                return Ok(http::Response::builder().status(status).body(Full::from(page))?);
            }
            head.uri = format!("{}{}", node.trim_end_matches('/'), head.uri).parse()?;
            anyhow::Ok(client.send(http::Request::from_parts(head, body), PATIENCE).await?.map(Full::new))
        }
    });
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let server = hyper::server::conn::http1::Builder::new();
            tokio::spawn(server.serve_connection(hyper_util::rt::TokioIo::new(stream), service.clone()));
        }
    });
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes ten seconds or more on two cores"]
async fn one_follower_outlives_a_manual_collection_error_pages_an_abandoned_job_and_a_new_token() {
    const ABANDONED: &str =
        r#"{"type":"https://docs.divviup.org/references/janus-errors#collection-job-abandoned"}"#;
    for name in TASKS {
        let clusters = start().await;
        // The sixth hour has ended last, and the follower starts inside a batch of the first three.
        let mut hours = Hours { first: client::now().0 / 3600 - 6, ..Hours::new(&clusters, name) };
        hours.upload(0, &[3, 3, 3, 4, 5]).await;
        hours.collect(0, 3).await;
        hours.first += 1;
        let doomed = dap::collect::encode_request(hours.client.task(), hours.interval(2, 3));
        let (mut pages, abandoned) = (0, Arc::new(AtomicUsize::new(0)));
        let counter = abandoned.clone();
        let script = move |head: &http::request::Parts, body: &[u8]| {
            pages += 1;
            let is_doomed = body == doomed && head.uri.path().contains("collection_jobs");
            match pages {
                1..=4 => Some((404, "<html>Not Found</html>")),
                _ => is_doomed.then(|| counter.fetch_add(1, Relaxed)).map(|_| (500, ABANDONED)),
            }
        };
        start_proxy(&clusters, Arc::new(Mutex::new(script))).await;
        let mut follower = hours.follow("");
        eventually("five jobs are abandoned", async || abandoned.load(Relaxed) >= 5).await;
        follower.kill().await.unwrap();
        assert_eq!(hours.recorded(), json!([[0, 2, "inside_batch"]]));
        let mut follower = hours.follow(&format!(" {}", hours.said().split('`').nth(1).unwrap()));
        hours.assert_prints(&mut follower, &[[3, 4, 5]]).await;
        eventually("it waits for the last hour", async || hours.said().contains("minimum")).await;

        let options = format!("--credential collector/{name}.json --overlap 0s --profile leader/admin.toml");
        succeeds(clusters.dir(), &format!("key rotate-collector {name} {options}")).await;
        eventually("its token is refused", async || hours.said().contains("credential again")).await;
        hours.upload(4, &[6]).await;
        hours.assert_prints(&mut follower, &[[3, 4, 5], [4, 5, 6]]).await;
        assert_eq!(
            hours.recorded(),
            json!([[0, 2, "inside_batch"], [2, 3, "requested"], [3, 4, 5], [4, 5, 6]])
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes ten seconds or more on two cores"]
async fn a_follower_that_is_killed_again_and_again_loses_and_repeats_nothing() {
    let clusters = start().await;
    for hours in TASKS.map(|name| Hours::new(&clusters, name)) {
        hours.upload(0, &[1, 2, 3].repeat(5)).await;
        let batches = Vec::from_iter((0..5).flat_map(|n| [[3 * n, 3 * n + 2, 3], [3 * n + 2, 3 * n + 3, 3]]));
        for _ in 1..batches.len() {
            // The kill comes as soon as a batch shows, which is mostly before the follower has noted that.
            let (mut follower, printed) = (hours.follow(""), hours.printed().len());
            let began = std::time::Instant::now();
            while hours.printed().len() == printed && printed < batches.len() {
                assert!(began.elapsed() < PATIENCE, "{}", hours.said());
                std::thread::sleep(Duration::from_micros(50));
            }
            follower.kill().await.unwrap();
        }
        hours.assert_prints(&mut hours.follow(""), &batches).await;
        assert_eq!(hours.recorded(), json!(batches));
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes ten seconds or more on two cores"]
async fn a_follower_lets_a_rush_of_late_reports_pass_before_it_closes_their_hour() {
    let clusters = start().await;
    let follow = async |name| {
        // It is the hour that ended last, so the follower has nothing to join it to.
        let hours = Hours { first: client::now().0 / 3600 - 1, ..Hours::new(&clusters, name) };
        hours.upload(0, &[1]).await;
        let mut follower = hours.follow("");
        eventually("the follower waits", async || hours.said().contains("waiting")).await;
        for burst in 0..40 {
            hours.upload(0, &[10]).await;
            tokio::time::sleep(Duration::from_millis(100)).await;
            if burst == 20 {
                // One that starts in mid-rush has never seen the hour short.
                follower.kill().await.unwrap();
                follower = hours.follow("");
            }
        }
        hours.assert_prints(&mut follower, &[[0, 1, 401]]).await;
    };
    futures::future::join_all(TASKS.map(follow)).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes ten seconds or more on two cores"]
async fn a_standing_request_can_be_cancelled_and_a_lag_leaves_an_hour_open() {
    let clusters = start().await;
    let hours = Hours::new(&clusters, "old");
    let task = async |command: &str| {
        let printed =
            succeeds(clusters.dir(), &format!("task {command} --json --profile leader/admin.toml")).await;
        serde_json::from_str::<Value>(&printed).unwrap()
    };
    let [from, to] = [0, 10].map(|hour| (hours.first + hour) * 3600);
    let query = dap::Interval { start: dap::Bucket(hours.first), end: dap::Bucket(hours.first + 10) };
    clusters.local.collector("old").unwrap().poll(&mut client::CollectionJob::new(query)).await.unwrap();
    let standing = json!([{ "start": from, "end": to, "sealed": false }]);
    eventually("the request is listed", async || task("requests old").await == standing).await;
    assert_eq!(task(&format!("cancel old --at {to}")).await, standing);
    assert_eq!(task(&format!("cancel old --at {from}")).await, json!([]));

    hours.upload(0, &[3, 3, 3, 3]).await;
    // With this lag, the second hour has only just fallen due.
    let lag = client::now().0 - (hours.first + 2) * 3600;
    let mut follower = hours.follow(&format!(" --lag {lag}s"));
    hours.assert_prints(&mut follower, &[[0, 1, 3], [1, 2, 3]]).await;
    eventually("it leaves the third hour", async || hours.said().contains("any lag to pass")).await;
    assert_eq!(task("requests old").await, json!([]));
    hours.upload(2, &[1]).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes ten seconds or more on two cores"]
async fn a_follower_that_starts_inside_a_batch_prints_the_joined_ones_after_it() {
    let clusters = start().await;
    let follow = async |name| {
        let mut hours = Hours { first: client::now().0 / 3600 - 10, ..Hours::new(&clusters, name) };
        hours.upload(0, &[2; 7]).await;
        for (start, end) in [(0, 2), (2, 5), (5, 7)] {
            hours.collect(start, end).await;
        }
        hours.first += 1;
        hours.assert_prints(&mut hours.follow(""), &[[1, 4, 6], [4, 6, 4]]).await;
        assert_eq!(hours.said().matches("skipped:").count(), 1, "{}", hours.said());
    };
    futures::future::join_all(TASKS.map(follow)).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes ten seconds or more on two cores"]
async fn a_follower_that_starts_inside_a_long_batch_does_not_try_every_interval() {
    let clusters = start().await;
    let mut hours = Hours { first: client::now().0 / 3600 - 710, ..Hours::new(&clusters, "new") };
    hours.upload(699, &[3, 2, 2, 3]).await;
    for (start, end) in [(0, 700), (700, 702)] {
        hours.collect(start, end).await;
    }
    hours.first += 1;
    hours.assert_prints(&mut hours.follow(""), &[[699, 701, 4], [701, 702, 3]]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_waits_for_a_closed_batch_whose_end_is_within_its_lag() {
    let clusters = start().await;
    let hours = Hours { first: client::now().0 / 3600 - 10, ..Hours::new(&clusters, "new") };
    hours.upload(0, &[1; 3]).await;
    hours.collect(0, 3).await;
    let lag = client::now().0 - (hours.first + 1) * 3600;
    let mut follower = hours.follow(&format!(" --lag {lag}s"));
    eventually("it waits", async || hours.said().contains("any lag to pass")).await;
    follower.kill().await.unwrap();
    assert!(!hours.said().contains("skipped"), "{}", hours.said());
    hours.assert_prints(&mut hours.follow(""), &[[0, 3, 3]]).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes ten seconds or more on two cores"]
async fn a_follower_skips_hours_that_expired_early_and_none_that_was_refused_once() {
    const INVALID: &str = r#"{"type":"urn:ietf:params:ppm:dap:error:batchInvalid"}"#;
    let clusters = start().await;
    let recent = Hours { first: client::now().0 / 3600 - 5, ..Hours::new(&clusters, "new") };
    let old = Hours::new(&clusters, "old");
    recent.upload(0, &[3, 3, 4]).await;
    old.upload(0, &[3, 4]).await;
    let start = (recent.first + 2) * 3600;
    succeeds(
        clusters.dir(),
        &format!("task start new --at {start} --expire-earlier --profile leader/admin.toml"),
    )
    .await;
    let mut refused = Some(dap::collect::encode_request(old.client.task(), old.interval(0, 1)));
    let script = move |_: &http::request::Parts, body: &[u8]| {
        refused.take_if(|refused| *refused == body).map(|_| (400, INVALID))
    };
    start_proxy(&clusters, Arc::new(Mutex::new(script))).await;
    let mut followers = [old.follow(""), recent.follow("")];
    old.assert_prints(&mut followers[0], &[[0, 1, 3], [1, 2, 4]]).await;
    recent.assert_prints(&mut followers[1], &[[2, 3, 4]]).await;
    assert_eq!(recent.recorded(), json!([[0, 2, "expired"], [2, 3, 4]]));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "waits for the first follower's lock"]
async fn a_second_follower_on_one_position_is_refused() {
    let clusters = start().await;
    let hours = Hours { first: client::now().0 / 3600 - 1, ..Hours::new(&clusters, "new") };
    hours.upload(0, &[3]).await;
    let mut first = hours.follow("");
    hours.assert_prints(&mut first, &[[0, 1, 3]]).await;
    let second = fails(clusters.dir(), "collect --dir . new --follow new.position", &["another follower"]);
    tokio::time::timeout(Duration::from_secs(60), second).await.expect("the second follower ends");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_joins_short_hours_behind_a_proxy_that_forbids_withdrawals() {
    let clusters = start().await;
    let hours = Hours::new(&clusters, "new");
    hours.upload(0, &[1, 2]).await;
    let script = |head: &http::request::Parts, _: &[u8]| (head.method == "DELETE").then_some((403, "<html>"));
    start_proxy(&clusters, Arc::new(Mutex::new(script))).await;
    hours.assert_prints(&mut hours.follow(""), &[[0, 2, 3]]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_collect_nor_a_follower_takes_a_result_that_differs_from_an_earlier_one() {
    let clusters = start().await;
    let (hours, dir) = (Hours::new(&clusters, "new"), clusters.dir());
    hours.upload(0, &[3, 4]).await;
    let [first, second, third] = [0, 1, 2].map(|hour| (hours.first + hour) * 3600);
    for _ in 0..2 {
        succeeds(dir, &format!("collect --dir . new --at {first}")).await;
    }
    // The collector now remembers the first hour's result as the second's.
    let path = dir.join(format!("client-state/results/{}", hours.client.task().id));
    let seen = fs::read_to_string(&path).unwrap();
    fs::write(path, seen.replace(&format!("{first},{second}"), &format!("{second},{third}"))).unwrap();
    for options in ["", " --follow position"] {
        let line = format!("collect --dir . new --at {second}{options}");
        tokio::time::timeout(PATIENCE, fails(dir, &line, &["differs from an earlier one"])).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn collecting_each_hour_leaves_a_short_one_for_last() {
    let clusters = start().await;
    let hours = Hours::new(&clusters, "new");
    hours.upload(0, &[2, 4]).await;
    let [from, to] = [0, 2].map(|hour| (hours.first + hour) * 3600);
    let line = format!("collect --dir . new --from {from} --to {to} --each --json");
    let [out, err] = ["out", "err"].map(|kind| fs::File::create(hours.file(kind)).unwrap());
    let mut each = Command::from(command(clusters.dir(), &line));
    let mut each = each.stdout(out).stderr(err).kill_on_drop(true).spawn().unwrap();
    hours.assert_prints(&mut each, &[[1, 2, 4]]).await;
    hours.upload(0, &[1]).await;
    assert!(tokio::time::timeout(PATIENCE, each.wait()).await.unwrap().unwrap().success());
    assert_eq!(hours.printed(), [[1, 2, 4], [0, 1, 3]]);
}

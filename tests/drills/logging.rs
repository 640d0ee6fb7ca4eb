//! Logging at its most verbose, on the error paths.

use std::{collections::BTreeSet, io::Write, time::Duration};

use admin::api;
use bytes::Bytes;
use client::{Measurement, SealedReport};
use crypto::Forgery;
use dap::{Draft, Interval, JobId, Media, Report, ReportId, Role, Task, Time, job::Init};
use http::Request;
use lab::leaks::{Findings, Secrets, search_node};

use super::{CLIENT, Clusters, PATIENCE, command, dial, eventually, metric, metrics_page, output, task};

const TASKS: [&str; 2] = ["old", "new"];

struct Probe {
    clusters: Clusters,
    secrets: Secrets,
    /// Each reply's headers and body.
    replies: Vec<Vec<u8>>,
    statuses: BTreeSet<u16>,
}

#[tokio::test]
#[ignore = "six nodes that log everything take half a minute on two cores"]
async fn no_share_key_token_or_client_address_shows_in_logs_metrics_or_errors() {
    let clusters = Clusters::up(&(task("old", 9, "1h", 1) + &task("new", 18, "1h", 1)), "trace", &[]).await;
    let (local, secrets) = (clusters.local.clone(), Secrets::read(&clusters.local).unwrap());
    let mut probe = Probe { clusters, secrets, replies: Vec::new(), statuses: BTreeSet::new() };
    let hour = |ago: u64| client::now().minus(ago * 3600);

    for name in TASKS {
        let reports = probe.plant(name, hour(2)).await;
        probe.misuse(&local.task(name).unwrap(), &reports).await;
        // The batch holds one valid report, so each operator's aggregate share is that report's.
        let collector = local.collector(name).unwrap();
        let batch = collector.collect(Interval::of(collector.task().bucket_of(hour(2))), PATIENCE).await;
        assert_eq!(batch.unwrap().count, 1);
    }
    probe.misuse_admin().await;
    probe.fail_nodes(hour(3)).await;
    assert!(
        probe.statuses.is_superset(&[200, 201, 400, 401, 404, 405, 413, 415].into()),
        "{:?}",
        probe.statuses
    );

    let findings = probe.search().await;
    assert_eq!(findings.leaks, BTreeSet::new());
    for role in [Role::Leader, Role::Helper] {
        assert!(findings.in_place.contains(&format!("the {role}'s sum of one report")));
        assert!(findings.in_place.contains(&format!("the {role}'s HPKE key")));
    }
    let log = &local.helper.nodes[1].log;
    assert!(std::fs::read_to_string(log).unwrap().contains("DEBUG"));
    writeln!(std::fs::File::options().append(true).open(log).unwrap(), "from {CLIENT}").unwrap();
    assert_eq!(probe.search().await.leaks.len(), 1);
}

impl Probe {
    /// Uploads one valid report, twice, and one of each forgery.
    async fn plant(&mut self, name: &str, time: Time) -> Vec<SealedReport> {
        let client = self.clusters.local.client(name).unwrap();
        let (task, values) = (client.task(), rand::random::<[u8; 16]>());
        self.secrets.needles.add_measurement(&values);
        let mut reports =
            client.seal(&[Measurement::SumVec(values.map(u64::from).into())], time).await.unwrap();
        reports.push(reports[0].clone());
        let sharder = crypto::Sharder::for_keys(task, client.sharder().await.unwrap().keys()).unwrap();
        for forgery in Forgery::ALL {
            let id = ReportId(rand::random());
            let bytes = sharder.forge(id, time, forgery).unwrap();
            reports.push(SealedReport { id, bytes: bytes.into() });
        }
        for (report, protocol) in reports.iter().zip(["h2", "http/1.1"].iter().cycle()) {
            assert!(!self.secrets.plant(task, &report.bytes).unwrap());
            let url = format!("{}{}", task.leader_url, client::upload::resource(task));
            let request = client::upload::head(task.draft).uri(url).body(report.bytes.clone());
            assert_eq!(self.send(protocol, request.unwrap()).await, Some(200));
        }
        // A broken client sends its measurement as it is.
        let request =
            client::upload::head(task.draft).uri(format!("{}tasks/{}/reports", task.leader_url, task.id));
        assert_eq!(self.send("h2", request.body(values.to_vec().into()).unwrap()).await, Some(400));
        reports
    }

    /// Sends every resource of both operators each kind of body, with each party's token.
    async fn misuse(&mut self, task: &Task, reports: &[SealedReport]) {
        let local = self.clusters.local.clone();
        let collector = local.entry(&task.name).unwrap().credential().unwrap().token().clone();
        let metadata = self.secrets.metadata(Role::Leader);
        let peer = metadata.tasks.values().find(|record| record.settings.task == *task);
        let peer = metadata.settings_of(peer.unwrap()).helper.unwrap().token;
        let admin = local.leader.admin().unwrap().profile().token.clone();
        let report = Report::decode_all(task, &reports[2].bytes).unwrap().remove(0);
        let init = Init { share: report.share(Role::Helper), message: &[0, 0, 0, 0, 1, 7] };
        let job = Bytes::from(dap::job::encode_request(task, &[init]));
        let (cut, huge) = (reports[0].bytes.slice(..100), Bytes::from(vec![0; 200 << 10]));
        let (verb, id) = match task.draft {
            Draft::V09 => ("PUT", format!("/{}", JobId(rand::random()))),
            Draft::V18 | Draft::V21 => ("POST", String::new()),
        };
        let resources = [
            (&task.leader_url, verb, "reports".into(), Media::Upload),
            (&task.leader_url, verb, format!("collection_jobs{id}"), Media::CollectionRequest),
            (&task.leader_url, "PATCH", "reports".into(), Media::Upload),
            (&task.leader_url, verb, "reports".into(), Media::JobRequest),
            (&task.leader_url, verb, format!("aggregation_jobs{id}"), Media::JobRequest),
            (&task.helper_url, verb, format!("aggregation_jobs{id}"), Media::JobRequest),
            (&task.helper_url, "POST", "aggregate_shares".into(), Media::ShareRequest),
        ];
        for (base, method, resource, media) in resources {
            for token in [&collector, &peer, &admin].map(|token| String::from_utf8_lossy(token.expose())) {
                for (body, protocol) in [(&job, "h2"), (&cut, "http/1.1"), (&huge, "h2")] {
                    let request = Request::builder()
                        .method(method)
                        .uri(format!("{base}tasks/{}/{resource}", task.id))
                        .header("content-type", media.name(task.draft))
                        .header("authorization", format!("Bearer {token}"))
                        .header("dap-auth-token", &*token)
                        .header("x-forwarded-for", CLIENT.to_string());
                    self.send(protocol, request.body(body.clone()).unwrap()).await;
                }
            }
        }
    }

    async fn misuse_admin(&mut self) {
        let local = self.clusters.local.clone();
        let [leader, helper] =
            [&local.leader, &local.helper].map(|side| side.admin().unwrap().profile().clone());
        let [own, other] =
            [&leader, &helper].map(|side| String::from_utf8_lossy(side.token.expose()).into_owned());
        for (token, call) in
            [(&own, "add-task"), (&own, "no-such-call"), (&other, "ledger"), (&other, "join")]
        {
            let request = Request::post(format!("{}v1/{call}", leader.urls[0]))
                .header(admin::api::FORMAT_HEADER, state::Format::LATEST.to_string())
                .header("if-match", crate::common::admin_revision(&local).await);
            let body = format!(r#"{{"verify_key": "{other}", "task": 7"#);
            self.send(
                "h2",
                request.header("authorization", format!("Bearer {token}")).body(body.into()).unwrap(),
            )
            .await;
        }
        // A client that forgets TLS, at each port.
        let config = server::config::Config::load(&local.leader.nodes[0].config).unwrap().listen;
        for address in [config.dap, config.admin, config.cluster, config.metrics] {
            let request =
                format!("GET / HTTP/1.1\r\nconnection: close\r\nauthorization: Bearer {own}\r\n\r\n");
            let mut stream = dial(&format!("http://{address}/")).await.unwrap();
            tokio::io::AsyncWriteExt::write_all(&mut stream, request.as_bytes()).await.unwrap();
            _ = tokio::io::AsyncReadExt::read_to_end(&mut stream, &mut Vec::new()).await;
        }
    }

    /// Jobs fail while the Helper is down, and a node on each side comes back with an empty disk.
    async fn fail_nodes(&mut self, time: Time) {
        let local = self.clusters.local.clone();
        let client = local.client("new").unwrap().with_patience(PATIENCE);
        let report = client.seal(&[Measurement::SumVec(vec![9; 16])], time).await.unwrap();
        self.secrets.plant(client.task(), &report[0].bytes).unwrap();
        let failed = async || metric(&local, Role::Leader, "job_attempts_failed_total").await;
        let before = failed().await;
        for node in &local.helper.nodes {
            node.kill().await.unwrap();
        }
        client.send(&report).await.remove(0).unwrap();
        eventually("a job fails", async || failed().await > before).await;
        for node in [&local.leader.nodes[2], &local.helper.nodes[2]] {
            node.kill().await.unwrap();
            std::fs::remove_dir_all(&node.data_dir).unwrap();
        }
        let mut up = command(self.clusters.dir(), "local up --dir .");
        up.env("SPLITSUM_LOG", "trace");
        assert!(output(up).await.status.success());
        let admin = local.leader.admin().unwrap().with_patience(Duration::from_secs(60));
        let ledger = async || admin.call(&api::Ledger { task: "new".into() }).await.unwrap();
        eventually("the job ends", async || ledger().await.iter().all(|row| row.counts.pending == 0)).await;
    }

    async fn send(&mut self, protocol: &str, request: Request<Bytes>) -> Option<u16> {
        let response = self.clusters.send(protocol, request).await.ok()?;
        self.replies.push([format!("{:?}", response.headers()).as_bytes(), response.body()].concat());
        self.statuses.insert(response.status().as_u16());
        Some(response.status().as_u16())
    }

    async fn search(&mut self) -> Findings {
        let octets = CLIENT.octets();
        for form in [CLIENT.to_string(), format!("{octets:?}"), u32::from(CLIENT).to_string() + " "] {
            self.secrets.needles.add_exactly("a client's address".into(), form.into(), &[]);
        }
        let (searcher, mut findings) = (self.secrets.needles.searcher().unwrap(), Findings::default());
        for role in [Role::Leader, Role::Helper] {
            for node in &self.clusters.local.operator(role).nodes {
                findings.add(search_node(&searcher, role, node).unwrap());
                let page = metrics_page(&self.clusters.local, node).await;
                searcher.search(page.as_bytes(), None, "a metrics page", &mut findings);
            }
        }
        self.replies.iter().for_each(|reply| searcher.search(reply, None, "a reply", &mut findings));
        findings
    }
}

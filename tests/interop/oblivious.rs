//! The Oblivious HTTP gateway, asked with the `ohttp` and `bhttp` crates.

use std::io::Cursor;

use bhttp::{Message, Mode};
use bytes::Bytes;
use client::{Measurement, http::Http};
use dap::{HpkeConfig, Interval, Media, Task};
use http::{Request, Response, Uri};
use ohttp::ClientRequest;
use serde_json::Value;

use super::{
    Clusters, PATIENCE,
    common::{eventually, fails, run, serving, succeeds},
    relay::Relay,
};

const TASKS: &str = r#"
    [[task]]
    name = "page-load"
    dap = 18
    vdaf = { type = "histogram", length = 32 }
    time_precision = "1h"
    min_batch_size = 100
    [[task]]
    name = "page-load-09"
    dap = 9
    vdaf = { type = "histogram", length = 32 }
    time_precision = "1h"
    min_batch_size = 100
"#;

/// One node's gateway, and the keys that it published when this was made.
struct Gateway {
    http: Http,
    url: String,
    keys: Bytes,
}

impl Gateway {
    async fn at(operator: &lab::local::Operator, node: usize) -> Self {
        let http = Http::new(Some(&operator.ca_pem().unwrap())).unwrap();
        let url = format!("{}.well-known/ohttp-gateway", operator.node_urls().nth(node).unwrap());
        let keys = http.send(Request::get(&url).body(Bytes::new()).unwrap(), PATIENCE).await.unwrap();
        Self { http, url, keys: keys.into_body() }
    }

    async fn post(&self, media: &str, body: Vec<u8>) -> Response<Bytes> {
        let request = Request::post(&self.url).header("content-type", media).body(body.into());
        self.http.send(request.unwrap(), PATIENCE).await.unwrap()
    }

    /// The inner response, or else the outer one.
    async fn ask_bytes(&self, message: &[u8]) -> Result<Message, Box<Response<Bytes>>> {
        let (request, reader) =
            ClientRequest::from_encoded_config_list(&self.keys).unwrap().encapsulate(message).unwrap();
        let outer = self
            .post(["message/ohttp-req", "message/ohttp-req; charset=utf-8"][message.len() % 2], request)
            .await;
        if outer.status() != 200 {
            return Err(outer.into());
        }
        assert_eq!(Vec::from_iter(outer.headers().get_all("content-type")), ["message/ohttp-res"]);
        Ok(Message::read_bhttp(&mut Cursor::new(reader.decapsulate(outer.body()).unwrap())).unwrap())
    }

    async fn ask(&self, message: &Message, mode: Mode) -> Result<Message, Box<Response<Bytes>>> {
        let mut bytes = Vec::new();
        message.write_bhttp(mode, &mut bytes).unwrap();
        self.ask_bytes(&bytes).await
    }

    async fn status_of(&self, message: &Message) -> u16 {
        status(&self.ask(message, Mode::KnownLength).await.unwrap())
    }
}

fn status(response: &Message) -> u16 {
    response.control().status().unwrap().code()
}

fn request(method: &str, url: &str) -> Message {
    let url: Uri = url.parse().unwrap();
    let (authority, path) = (url.authority().unwrap().as_str(), url.path_and_query().unwrap().as_str());
    Message::request(method.into(), "https".into(), authority.into(), path.into())
}

fn upload_to(base: &str, task: &Task, body: &[u8]) -> Message {
    let head = client::upload::head(task.draft);
    let mut message =
        request(head.method_ref().unwrap().as_str(), &format!("{base}tasks/{}/reports", task.id));
    message.put_header("content-type", Media::Upload.name(task.draft));
    message.write_content(body);
    message
}

fn assert_key_problem(outer: &Response<Bytes>) {
    let problem: Value = serde_json::from_slice(outer.body()).unwrap();
    assert_eq!(outer.status(), 400);
    assert_eq!(problem["type"], "https://iana.org/assignments/http-problem-types#ohttp-key");
}

#[tokio::test(flavor = "multi_thread")]
async fn every_leader_node_takes_uploads_under_one_key_and_serves_nothing_else() {
    let clusters = Clusters::start(&serving(TASKS)).await;
    let local = &clusters.local;
    let gateways = futures::future::join_all((0..3).map(|node| Gateway::at(&local.leader, node))).await;
    assert!(gateways.iter().all(|gateway| gateway.keys == gateways[0].keys));
    let gateway = &gateways[0];
    for name in ["page-load", "page-load-09"] {
        let (client, task) = (local.client(name).unwrap(), &local.task(name).unwrap());
        let count = task.min_batch_size as usize;
        let measurements = vec![Measurement::Histogram(5); count + 2];
        let reports = client.seal(&measurements, clusters.time).await.unwrap();
        let upload = |body: &[u8]| upload_to(&task.leader_url, task, body);
        let uploads = reports[..count].iter().enumerate().map(async |(n, report)| {
            let mode = [Mode::KnownLength, Mode::IndeterminateLength][n % 2];
            let response = gateways[n % 3].ask(&upload(&report.bytes), mode).await.unwrap();
            assert_eq!((status(&response), response.content()), (200, &[][..]));
        });
        futures::future::join_all(uploads).await;
        // Under DAP-18 this is a bulk upload, and the copies count once.
        let copies = if name == "page-load" { 500 } else { 1 };
        assert_eq!(gateway.status_of(&upload(&reports[0].bytes.repeat(copies))).await, 200);
        let behind_a_proxy = upload_to("https://dap.example/api/", task, &reports[count].bytes);
        assert_eq!(gateway.status_of(&behind_a_proxy).await, 200);

        let keys = request("GET", &format!("{}{}", task.leader_url, task.hpke_config_resource()));
        let keys = gateway.ask(&keys, Mode::KnownLength).await.unwrap();
        let leader_key = client.sharder().await.unwrap().keys()[0].clone();
        assert_eq!(HpkeConfig::decode_list(keys.content()).unwrap(), std::slice::from_ref(&leader_key));
        assert_ne!(gateway.keys[5..37], leader_key.public_key);

        let credential = &local.entry(name).unwrap().collector_credential;
        let credential: client::CollectorCredential = admin::files::read_json(credential).unwrap();
        let mut collection =
            request("POST", &format!("{}tasks/{}/collection_jobs", task.leader_url, task.id));
        collection.put_header("authorization", [b"Bearer ", credential.token().expose()].concat());
        let mut expecting = upload(&reports[count + 1].bytes);
        expecting.put_header("expect", "100-continue");
        for (message, refusal) in [
            (request("GET", &format!("{}hpke_config", task.helper_url)), 421),
            (
                request("GET", &format!("{}hpke_config", task.helper_url.replace("127.0.0.1", "localhost"))),
                421,
            ),
            (request("GET", "https://helper.example/v18/hpke_config"), 421),
            (Message::request("GET".into(), "https".into(), "".into(), "/v18/hpke_config".into()), 421),
            (collection, 403),
            (request("GET", &gateway.url), 404),
            (expecting, 417),
            (upload(b"junk"), 400),
        ] {
            assert_eq!(gateway.status_of(&message).await, refusal);
        }

        let hour = Interval::of(task.bucket_of(clusters.time));
        let batch = local.collector(name).unwrap().collect(hour, PATIENCE).await.unwrap();
        assert_eq!((batch.count, batch.totals[5]), (count as u64 + 1, count as i128 + 1));
        let late = gateway.ask(&upload(&reports[count + 1].bytes), Mode::KnownLength).await.unwrap();
        assert!(!late.content().is_empty(), "the refusal of a late report is inside");
    }

    assert_eq!(status(&gateway.ask_bytes(b"\x09 no binary HTTP").await.unwrap()), 400);
    for junk in [vec![], vec![gateway.keys[2]; 100], vec![!gateway.keys[2]; 100]] {
        assert_key_problem(&gateway.post("message/ohttp-req", junk).await);
    }
    assert_eq!(gateway.post("text/plain", Vec::new()).await.status(), 415);
    let page = Request::get(&local.leader.nodes[0].metrics_url).body(Bytes::new()).unwrap();
    let page = gateway.http.send(page, PATIENCE).await.unwrap().into_body();
    // The 415, and the 404 and 417 inside for each task.
    for (reason, count) in [("outdated_config", 3), ("wrong_protocol", 5)] {
        let line = format!("splitsum_refusals_total{{reason=\"{reason}\"}} {count}\n");
        assert!(String::from_utf8_lossy(&page).contains(&line), "no {line}");
    }
    let is_alarmed = async || {
        let status = run(clusters.dir(), "status --profile leader/admin.toml").await;
        String::from_utf8_lossy(&status.stdout).contains("requests to the gateway were refused")
    };
    eventually("the refusals raise an alarm", is_alarmed).await;
    assert_eq!(Gateway::at(&local.helper, 0).await.post("message/ohttp-req", Vec::new()).await.status(), 404);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes ten seconds or more on two cores"]
async fn a_pinned_key_outlives_a_rotation_until_it_is_closed_and_an_outage_shows_outside() {
    let clusters = Clusters::start(&serving(TASKS)).await;
    let leader = &clusters.local.leader;
    let task = clusters.local.task("page-load").unwrap();
    let message = request("GET", &format!("{}hpke_config", task.leader_url));
    let pinned = Gateway::at(leader, 0).await;
    let key = async |line: String| {
        succeeds(clusters.dir(), &format!("key {line} --profile leader/admin.toml")).await
    };

    key("rotate".into()).await;
    eventually("a new key is published", async || Gateway::at(leader, 0).await.keys != pinned.keys).await;
    let fresh = Gateway::at(leader, 0).await;
    assert_eq!([pinned.status_of(&message).await, fresh.status_of(&message).await], [200; 2]);

    key(format!("close {} --force", pinned.keys[2])).await;
    eventually("the old key is closed", async || pinned.ask(&message, Mode::KnownLength).await.is_err())
        .await;
    assert_key_problem(&pinned.ask(&message, Mode::KnownLength).await.err().unwrap());
    assert_eq!(fresh.status_of(&message).await, 200);

    for node in &leader.nodes[1..] {
        node.kill().await.unwrap();
    }
    let is_refused =
        async || fresh.ask(&message, Mode::KnownLength).await.is_err_and(|outer| outer.status() == 503);
    eventually("the relay is told to try again", is_refused).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs nginx"]
async fn upload_goes_through_a_relay_and_fetches_the_gateways_key_anew_only_when_told_to() {
    let clusters = Clusters::start(&serving(TASKS)).await;
    let (dir, relay) = (clusters.dir(), Relay::start(&clusters).await);
    let pinned = Gateway::at(&clusters.local.leader, 0).await;
    std::fs::write(dir.join("gateway.keys"), &pinned.keys).unwrap();
    std::fs::write(dir.join("values"), "5\n".repeat(40)).unwrap();
    let line = |name: &str, more: &str| {
        let (at, url) = (clusters.time.0, &relay.url);
        format!("upload --dir . {name} --input values --at {at} --relay {url} --relay-ca relay.pem{more}")
    };
    let names = ["page-load", "page-load-09"];
    for name in names {
        succeeds(dir, &line(name, " --gateway-keys gateway.keys")).await;
        succeeds(dir, &line(name, "")).await;
    }
    // Each task fetches the Leader's key once. DAP-18 then has one request for each upload, and DAP-09 forty.
    eventually("the relay has had every request", async || relay.requests() == 2 + 2 + 80).await;

    let http = Http::new(Some(&std::fs::read_to_string(&relay.ca).unwrap())).unwrap();
    for (method, status) in [("OPTIONS", 204), ("POST", 400), ("GET", 403)] {
        let request =
            Request::builder().method(method).uri(&relay.url).header("origin", "https://page.example");
        let reply = http.send(request.body(Bytes::from("junk")).unwrap(), PATIENCE).await.unwrap();
        assert_eq!(reply.status(), status);
        assert_eq!(Vec::from_iter(reply.headers().get_all("access-control-allow-origin")), ["*"]);
    }

    succeeds(dir, "key rotate --profile leader/admin.toml").await;
    let close = format!("key close {} --force --profile leader/admin.toml", pinned.keys[2]);
    eventually("the old key can be closed", async || run(dir, &close).await.status.success()).await;
    for node in 0..3 {
        let gateway =
            Gateway { keys: pinned.keys.clone(), ..Gateway::at(&clusters.local.leader, node).await };
        eventually("the node has closed it", async || gateway.ask_bytes(&[]).await.is_err()).await;
    }
    for name in names {
        let again = |more: &str| line(name, &format!(" --ticket {name}.ticket {more}"));
        fails(dir, &again("--gateway-keys gateway.keys"), &["none of the gateway's keys"]).await;
        fails(dir, &again("--timeout 2s"), &["start without saved keys"]).await;
        succeeds(dir, &again("--key-cache empty")).await;
        let hour = Interval::of(clusters.local.task(name).unwrap().bucket_of(clusters.time));
        let batch = clusters.local.collector(name).unwrap().collect(hour, PATIENCE).await.unwrap();
        assert_eq!((batch.count, batch.totals[5]), (120, 120));
        // The relay may have sent it before the hour closed, so the Leader's refusal does not show that it was not stored.
        fails(dir, &line(name, " --key-cache empty --json"), &[r#""line":1,"outcome":"unknown""#]).await;
    }
}

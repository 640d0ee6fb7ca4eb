//! Who may use the admin endpoint, and what each certificate is good for.

use std::{fs, sync::Arc, time::Duration};

use admin::{Admin, Profile, api, setup};
use aggregator::token_hash;
use client::http::Http;
use rustls::{
    RootCertStore,
    pki_types::{CertificateDer, UnixTime, pem::PemObject},
    server::WebPkiClientVerifier,
};
use server::{
    config::{Config, KeyFile},
    setup::NodePlan,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{Clusters, PATIENCE, common, eventually, fails, serving, succeeds, sum_task};

#[tokio::test]
async fn each_credential_opens_only_its_own_door() {
    let clusters = Clusters::up_with(serving(&(sum_task("sums", 18) + &sum_task("other", 18)))).await;
    calls_need_the_admin_token(&clusters).await;
    a_collectors_token_is_good_for_its_own_task_only(&clusters).await;
    the_token_is_checked_before_the_body_is_sent(&clusters).await;
    an_invitation_is_good_for_joining_only_and_runs_out(&clusters).await;
    an_operators_authority_vouches_for_that_operator_alone(&clusters).await;
    a_server_certificate_is_useless_for_node_traffic(&clusters).await;
    assert_eq!(clusters.json(&clusters.local.leader, "member list").await.as_array().unwrap().len(), 3);
}

#[tokio::test]
async fn a_nodes_keys_reset_the_admin_token_and_end_its_invitations() {
    let clusters = Clusters::up().await;
    let (dir, leader) = (clusters.dir(), &clusters.local.leader);
    let old = leader.admin().unwrap();
    let invitation = setup::invite(&old, Duration::from_secs(600)).await.unwrap();
    let refusal = |outcome: anyhow::Result<()>| outcome.unwrap_err().to_string();

    // A node's token is good for this one call, and at that node alone. The admin token is not good for it.
    let call = api::ResetAdmin { token: token_hash(b"never in force"), insists: false };
    let own = Admin::new(Config::load(&leader.nodes[0].config).unwrap().reset_profile().unwrap()).unwrap();
    assert!(refusal(own.call(&api::Describe {}).await.map(drop)).contains("admin token"));
    assert!(
        refusal(own.call_node(&old.profile().urls[1], &call).await.map(drop)).contains("this node's keys")
    );
    assert!(refusal(old.call(&call).await.map(drop)).contains("this node's keys"));

    let reset = "key reset-admin --config leader/leader-2/node.toml --profile";
    fails(dir, &format!("{reset} helper/admin.toml"), &["not this cluster's profile"]).await;
    fs::remove_file(&leader.profile).unwrap();
    succeeds(dir, &format!("{reset} leader/admin.toml")).await;
    let new = leader.admin().unwrap();
    assert_eq!(new.profile().urls.len(), 3);
    new.call(&api::ScheduleKeys { every_secs: None }).await.unwrap();
    assert!(refusal(old.call(&api::Describe {}).await.map(drop)).contains("admin token"));
    let joined = server::setup::join(
        &dir.join("late"),
        &invitation,
        &NodePlan::new("late", "127.0.0.1", 9000).unwrap(),
    )
    .await;
    assert!(format!("{:#}", joined.unwrap_err()).contains("run out"));
}

#[tokio::test]
async fn a_reset_that_arrives_late_undoes_no_later_reset_or_rotation() {
    let clusters = Clusters::up().await;
    let leader = &clusters.local.leader;
    let node = Config::load(&leader.nodes[0].config).unwrap().reset_profile().unwrap();
    let http = Http::new(Some(&node.ca)).unwrap();
    let call =
        serde_json::to_vec(&api::ResetAdmin { token: token_hash(b"in no file"), insists: false }).unwrap();
    let reset = format!("key reset-admin --config {}", leader.nodes[1].config.display());
    for later in [&reset, "key rotate-admin", &reset] {
        let revision = common::admin_revision(&clusters.local).await;
        clusters.json(leader, later).await;
        // These are the two calls of a command that began before it.
        for revision in [0, revision] {
            let request = http::Request::post(format!("{}v1/reset-admin", node.urls[0]))
                .header("authorization", [b"Bearer ", node.token.expose()].concat())
                .header(admin::api::FORMAT_HEADER, state::Format::LATEST.to_string())
                .header("if-match", revision);
            assert_eq!(
                http.send(request.body(call.clone().into()).unwrap(), PATIENCE).await.unwrap().status(),
                412
            );
            assert!(leader.admin().unwrap().is_admitted().await.unwrap());
        }
    }
}

async fn calls_need_the_admin_token(Clusters { local, .. }: &Clusters) {
    let [own, other] = [&local.leader, &local.helper].map(|side| side.admin().unwrap().profile().clone());
    let http = Http::new(Some(&own.ca)).unwrap();
    let status = async |token: &[u8], name: &str, body: Vec<u8>| {
        let mut request = http::Request::post(format!("{}v1/{name}", own.urls[1]))
            .header(admin::api::FORMAT_HEADER, state::Format::LATEST.to_string())
            .header("if-match", common::admin_revision(local).await);
        if !token.is_empty() {
            request = request.header("authorization", [b"Bearer ", token].concat());
        }
        http.send(request.body(body.into()).unwrap(), PATIENCE).await.unwrap().status().as_u16()
    };
    let collector = local.tasks[0].credential().unwrap();
    for token in [b"", other.token.expose(), collector.token().expose()] {
        for name in ["describe", "rotate-key", "join", "nothing"] {
            assert_eq!(status(token, name, vec![]).await, 401, "{name}");
        }
    }
    let token = own.token.expose();
    assert_eq!(status(token, "describe", b"{}".into()).await, 200);
    assert_eq!(status(token, "join", vec![]).await, 401);
    assert_eq!(status(token, "nothing", vec![]).await, 404);
    assert_eq!(status(token, "add-task", b"{\"task\": 3".into()).await, 400);
    assert_eq!(status(token, "add-task", vec![b' '; (1 << 20) + 1]).await, 413);
}

async fn a_collectors_token_is_good_for_its_own_task_only(Clusters { local, .. }: &Clusters) {
    let (http, task) = (common::http(local), local.task(&local.tasks[0].name).unwrap());
    let [own, other] = [0, 1].map(|at| local.tasks[at].credential().unwrap().token().clone());
    let admin = local.leader.admin().unwrap().profile().token.clone();
    for (token, status) in [(own, 204), (other, 401), (admin, 401)] {
        let url = format!("{}tasks/{}/collection_jobs/{}", task.leader_url, task.id, dap::JobId([1; 16]));
        let request =
            http::Request::delete(url).header("authorization", [b"Bearer ", token.expose()].concat());
        assert_eq!(http.send(request.body("".into()).unwrap(), PATIENCE).await.unwrap().status(), status);
    }
}

async fn the_token_is_checked_before_the_body_is_sent(clusters: &Clusters) {
    let address = Config::load(&clusters.local.leader.nodes[0].config).unwrap().listen.admin;
    for name in ["add-task", "join"] {
        let socket = tokio::net::TcpStream::connect(address).await.unwrap();
        let mut stream = clusters.handshake(socket, "http/1.1").await.unwrap();
        let head = format!(
            "POST /v1/{name} HTTP/1.1\r\nhost: x\r\nauthorization: Bearer no\r\ncontent-length: 9\r\n\r\n"
        );
        stream.write_all(head.as_bytes()).await.unwrap();
        stream.flush().await.unwrap();
        let mut reply = [0; 12];
        stream.read_exact(&mut reply).await.unwrap();
        assert_eq!(&reply, b"HTTP/1.1 401");
    }
}

async fn an_invitation_is_good_for_joining_only_and_runs_out(clusters: &Clusters) {
    let (admin, token) = (clusters.local.leader.admin().unwrap(), setup::new_token());
    admin.call(&api::Invite { token: token_hash(token.expose()), valid_secs: 600 }).await.unwrap();
    let invited = Admin::new(Profile { token, ..admin.profile().clone() }).unwrap();
    assert!(invited.call(&api::Describe {}).await.unwrap_err().to_string().contains("admin token"));

    let (dir, mut plan) =
        (clusters.dir().join("joining"), NodePlan::new("leader-2", "127.0.0.1", 9000).unwrap());
    let refusal = async |invitation, plan: &NodePlan| {
        format!("{:#}", server::setup::join(&dir, invitation, plan).await.unwrap_err())
    };
    let brief = setup::invite(&admin, Duration::from_secs(1)).await.unwrap();
    let lasting = setup::invite(&admin, Duration::from_secs(600)).await.unwrap();
    assert!(refusal(&lasting, &plan).await.contains("already has that name"));
    eventually("the invitation runs out", async || refusal(&brief, &plan).await.contains("run out")).await;
    plan.member.url = "https://Node-1.splitsum.internal/".into();
    assert!(refusal(&lasting, &plan).await.contains("nodes use among themselves"));
    assert!(!dir.exists());
}

async fn an_operators_authority_vouches_for_that_operator_alone(clusters: &Clusters) {
    let dir = clusters.dir();
    fs::write(dir.join("both.pem"), clusters.local.ca_pem().unwrap()).unwrap();
    fs::write(dir.join("sums.json"), serde_json::to_vec(&clusters.local.task("sums").unwrap()).unwrap())
        .unwrap();
    for trust in ["--ca both.pem", "--helper-ca both.pem"] {
        fails(dir, &format!("upload sums.json {trust} --timeout 0s 1"), &["certificate"]).await;
    }
    succeeds(dir, "upload sums.json --ca leader/ca.pem --helper-ca helper/ca.pem 1").await;
}

async fn a_server_certificate_is_useless_for_node_traffic(clusters: &Clusters) {
    let node = &clusters.local.helper.nodes[2];
    let keys = Config::load(&node.config).unwrap().keys_dir;
    let read = |file: KeyFile| CertificateDer::from_pem_file(file.within(&keys)).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(read(KeyFile::Authority)).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider).build().unwrap();
    let is_client = |file| verifier.verify_client_cert(&read(file), &[], UnixTime::now()).is_ok();
    assert!(is_client(KeyFile::NodeCertificate) && !is_client(KeyFile::ServerCertificate));

    node.kill().await.unwrap();
    for (from, to) in
        [(KeyFile::ServerCertificate, KeyFile::NodeCertificate), (KeyFile::ServerKey, KeyFile::NodeKey)]
    {
        fs::copy(from.within(&keys), to.within(&keys)).unwrap();
    }
    fails(clusters.dir(), "node --config helper/helper-3/node.toml", &["not valid for name"]).await;
}

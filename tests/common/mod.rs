//! What the suites share: running clusters, the `splitsum` command, and waiting.

#![allow(dead_code, reason = "each suite compiles its own copy, and uses a part of it")]

use std::{
    net::SocketAddr,
    path::Path,
    process::{Command, Output},
    sync::Arc,
    time::Duration,
};

use admin::setup::TaskSpec;
use client::http::{Http, tls_config};
use dap::Time;
use lab::local::{Guard, Local, Options};
use tempfile::TempDir;
use tokio::net::TcpStream;
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::PATIENCE;

pub const SPLITSUM: &str = env!("CARGO_BIN_EXE_splitsum");

/// Both clusters, until this is dropped.
pub struct Clusters {
    pub local: Local,
    /// A timestamp for reports, in an hour that has ended.
    pub time: Time,
    _kill: Guard,
    _folder: TempDir,
}

impl Clusters {
    pub async fn start(options: &Options) -> Self {
        let folder = tempfile::tempdir().unwrap();
        // Boxed, or the tests' futures nest too deeply for the compiler.
        Box::pin(Local::up(SPLITSUM.as_ref(), folder.path(), options)).await.unwrap();
        Self::adopt(folder)
    }

    /// Takes over the clusters that run in `folder`.
    pub fn adopt(folder: TempDir) -> Self {
        let local = Local::load(&folder.path().canonicalize().unwrap()).unwrap();
        Self { _kill: local.kill_on_drop(), local, time: client::now().minus(2 * 3600), _folder: folder }
    }

    pub fn dir(&self) -> &Path {
        &self.local.dir
    }

    /// Begins TLS with a node. `protocol` is `h2` or `http/1.1`.
    pub async fn handshake(
        &self,
        socket: TcpStream,
        protocol: &str,
    ) -> std::io::Result<TlsStream<TcpStream>> {
        let mut tls = tls_config(Some(&self.local.ca_pem().unwrap())).unwrap();
        tls.alpn_protocols = protocol.split(',').map(Into::into).collect();
        TlsConnector::from(Arc::new(tls)).connect("127.0.0.1".try_into().unwrap(), socket).await
    }
}

/// The options for clusters that serve the tasks in this text.
pub fn serving(tasks: &str) -> Options {
    Options { tasks: Some(TaskSpec::parse(tasks, "the test").unwrap()), ..Options::default() }
}

/// An HTTP client that trusts both operators.
pub fn http(local: &Local) -> Http {
    Http::new(Some(&local.ca_pem().unwrap())).unwrap()
}

pub fn address_of(url: &str) -> SocketAddr {
    url.parse::<http::Uri>().unwrap().authority().unwrap().as_str().parse().unwrap()
}

/// `splitsum`, to be run in `dir`. Arguments are split at spaces.
pub fn command(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(SPLITSUM);
    command.args(line.split(' ')).current_dir(dir).env_remove("SPLITSUM_PROFILE");
    // An upload is new, unless its test says what it is.
    if line.starts_with("upload ") && !line.contains(" --ticket") && !line.contains(" --new") {
        command.arg("--new");
    }
    command.env("XDG_CACHE_HOME", dir.join("cache")).env("XDG_STATE_HOME", dir.join("client-state"));
    command
}

pub async fn output(command: Command) -> Output {
    tokio::process::Command::from(command).kill_on_drop(true).output().await.unwrap()
}

pub async fn run(dir: &Path, line: &str) -> Output {
    output(command(dir, line)).await
}

/// Returns what the command printed.
pub async fn succeeds(dir: &Path, line: &str) -> String {
    let Output { status, stdout, stderr } = run(dir, line).await;
    let [stdout, stderr] = [stdout, stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(status.success(), "`{line}` failed:\n{stdout}{stderr}");
    stdout
}

/// Asserts an orderly failure whose output holds each of `parts`.
pub async fn fails(dir: &Path, line: &str, parts: &[&str]) {
    let Output { status, stdout, stderr } = run(dir, line).await;
    let said = String::from_utf8([stdout, stderr].concat()).unwrap();
    assert_eq!(status.code(), Some(1), "`{line}` said:\n{said}");
    assert!(
        parts.iter().all(|part| said.contains(part)),
        "`{line}` should name {parts:?}, and said:\n{said}"
    );
}

/// Waits for a condition, for at most the suite's [`PATIENCE`].
pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(PATIENCE, waiting).await.unwrap_or_else(|_| panic!("never happened: {what}"));
}

/// The revision that the Leader's next admin change must name. It is learnt as a command learns it, by naming a wrong one.
pub async fn admin_revision(local: &lab::local::Local) -> u64 {
    let profile = local.leader.admin().unwrap().profile().clone();
    let request = ::http::Request::post(format!("{}v1/nothing", profile.urls[0]))
        .header("authorization", [b"Bearer ", profile.token.expose()].concat())
        .header(admin::api::FORMAT_HEADER, state::Format::LATEST.to_string())
        .header("if-match", u64::MAX);
    let reply = http(local).send(request.body("".into()).unwrap(), Duration::from_secs(30)).await.unwrap();
    serde_json::from_slice::<admin::api::Failure>(reply.body()).unwrap().revision.unwrap().0
}

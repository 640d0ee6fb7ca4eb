//! Real nodes under overload, bad requests and faults.

#[path = "../common/mod.rs"]
mod common;
mod connections;
mod front_ends;
mod limits;
mod logging;
mod overload;
mod relays;
mod scenarios;

use std::{net::Ipv4Addr, time::Duration};

use bytes::Bytes;
use http::{Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use lab::local::Local;
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::client::TlsStream;

use self::common::{Clusters, SPLITSUM, address_of, command, eventually, output, run};

const PATIENCE: Duration = Duration::from_secs(120);
/// A loopback address that no node uses, so that it can be searched for.
const CLIENT: Ipv4Addr = Ipv4Addr::new(127, 77, 66, 55);

impl Clusters {
    /// `tasks` is the text of a task file, `log` the nodes' log level, and each of `settings` a `key=value`.
    async fn up(tasks: &str, log: &str, settings: &[&str]) -> Self {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join("tasks.toml"), tasks).unwrap();
        let mut up = command(dir.path(), "local up --dir . --tasks tasks.toml");
        up.env("SPLITSUM_LOG", log).args(settings.iter().flat_map(|one| ["--set", one]));
        let output = output(up).await;
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Self::adopt(dir)
    }

    async fn connect(&self, url: &str, protocol: &str) -> std::io::Result<TlsStream<TcpStream>> {
        self.handshake(dial(url).await?, protocol).await
    }

    /// One request from [`CLIENT`], on a connection of its own. `protocol` is `h2` or `http/1.1`.
    async fn send(&self, protocol: &str, request: Request<Bytes>) -> anyhow::Result<Response<Bytes>> {
        self.send_body(protocol, request.map(Full::new)).await
    }

    /// The same, with any kind of body.
    async fn send_body<B>(&self, protocol: &str, request: Request<B>) -> anyhow::Result<Response<Bytes>>
    where
        B: hyper::body::Body<Data = Bytes, Error = std::convert::Infallible> + Send + Unpin + 'static,
    {
        let stream = TokioIo::new(self.connect(&request.uri().to_string(), protocol).await?);
        let response = if protocol == "h2" {
            let (mut sender, driver) = http2::handshake(TokioExecutor::new(), stream).await?;
            tokio::spawn(driver);
            sender.send_request(request).await?
        } else {
            let (mut sender, driver) = http1::handshake(stream).await?;
            tokio::spawn(driver);
            sender.send_request(request).await?
        };
        let (head, body) = response.into_parts();
        Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
    }

    async fn serves_keys(&self, url: &str) -> bool {
        let response = self.send("http/1.1", get(&format!("{url}v18/hpke_config"))).await;
        response.is_ok_and(|response| response.status() == 200)
    }
}

fn task(name: &str, dap: u8, precision: &str, min_batch_size: u64) -> String {
    format!(
        "[[task]]\nname = {name:?}\ndap = {dap}\nvdaf = {{ type = \"sumvec\", length = 16, max = 255 }}\n\
         time_precision = {precision:?}\nmin_batch_size = {min_batch_size}\n"
    )
}

fn get(url: &str) -> Request<Bytes> {
    Request::get(url).body(Bytes::new()).unwrap()
}

async fn dial(url: &str) -> std::io::Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((CLIENT, 0).into())?;
    socket.connect(address_of(url)).await
}

async fn metrics_page(local: &Local, node: &lab::local::LocalNode) -> String {
    let http = common::http(local);
    String::from_utf8(http.send(get(&node.metrics_url), PATIENCE).await.unwrap().into_body().into()).unwrap()
}

/// The sum of one series over an operator's nodes.
async fn metric(local: &Local, role: dap::Role, name: &str) -> u64 {
    let mut sum = 0;
    for node in &local.operator(role).nodes {
        let page = metrics_page(local, node).await;
        let value = page.lines().find_map(|line| line.strip_prefix(&format!("splitsum_{name} ")));
        sum += value.unwrap().parse::<u64>().unwrap();
    }
    sum
}

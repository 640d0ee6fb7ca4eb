//! Runs a node as a process: real groups, sockets, disks and threads.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use multiraft::Host;
use tokio::runtime::Builder;

use crate::http::dap::DapEndpoint;
use crate::{
    config::Config,
    env::{
        Machines,
        groups::{self, Replicated},
        platform::{Internet, ThisMachine},
    },
    http::{
        Servers,
        admission::{ConnectionTable, Limits},
    },
    maintenance,
    metrics::{probe, sampling},
    stopping::StopSignals,
};
use aggregator::{Node, env::Env};

/// How long requests under way may take to finish when the node is told to stop.
const DRAIN: Duration = Duration::from_secs(5);
/// How long it then tries to write its counts of refused uploads.
const LAST_WRITE: Duration = Duration::from_secs(2);
/// While any member runs with this variable set, the cluster's format version is not raised. It is no key of the
/// configuration file, because the release to go back to would refuse an unknown key.
const HOLD_FORMAT: &str = "SPLITSUM_HOLD_FORMAT";

/// Runs the node, on threads of its own, until SIGINT, or until it has given the notice that SIGTERM asks for.
/// Then it finishes its requests and hands over its groups.
pub async fn run(config: Config) -> Result<()> {
    // Browsers' requests and verification have threads of their own, and each idle one here costs wake-ups.
    let workers = config.settings.cores().div_ceil(2);
    let threads = Builder::new_multi_thread().worker_threads(workers).enable_all().build()?;
    let outcome = threads.spawn(serve(config)).await;
    // A thread that waits for a hung disk must not keep the process alive.
    threads.shutdown_background();
    outcome?
}

async fn serve(config: Config) -> Result<()> {
    let mut signals = StopSignals::catch()?;
    let limits = Limits::of_this_process(&config.settings)?;
    let kernels = crypto::simd::Backend::from_environment()?.kind().name();
    let host =
        Host::start(config.cluster()?, Arc::new(Machines)).await.context("cannot open the data directory")?;
    if std::env::var_os(HOLD_FORMAT).is_none_or(|value| value.is_empty() || value == "0") {
        host.offer_format(state::Format::LATEST.into());
    }
    let env = Env {
        groups: Arc::new(Replicated(host.clone())),
        peer: Arc::new(Internet::default()),
        platform: Arc::new(ThisMachine::new(host.clone(), &config.settings)?),
    };
    let node = Node::start(state::NodeId(config.id), config.settings.clone(), env);
    groups::keep_reserve(&host, &node);
    let answering = Arc::downgrade(&node);
    host.answer_calls(move |call| answering.upgrade()?.pass_on(&call));
    node.spawn(crate::renew::keep_certificates_fresh(node.clone(), config.keys_dir.clone().into()));
    node.spawn(maintenance::keep_records(node.clone(), host.clone(), config.keys_dir.clone().into()));
    let servers = Servers::default();
    let table = |port, limits| ConnectionTable::start(port, limits, &node);
    let cannot_listen = |address: SocketAddr| move || format!("cannot listen on {address}");

    let listen = &config.listen;
    let endpoint = Arc::new(DapEndpoint::new(node.clone()));
    servers
        .listen_for_dap(listen.dap, config.dap_tls()?, table("dap", &limits.dap), endpoint)
        .with_context(cannot_listen(listen.dap))?;

    let (shared, facts) = ((node.clone(), host.clone()), crate::admin::NodeFacts::read(&config)?);
    let admin = move |request| {
        let (node, host) = shared.clone();
        async move { crate::admin::handle(&node, &host, facts, request).await }
    };
    servers
        .listen(listen.admin, Some(config.admin_tls()?), table("admin", &limits.private), admin)
        .with_context(cannot_listen(listen.admin))?;

    sampling::start(&node, &config)?;
    let shared = (node.clone(), host.clone());
    let probes = move |request| probe(shared.0.clone(), shared.1.clone(), request);
    servers
        .listen(listen.metrics, None, table("metrics", &limits.private), probes)
        .with_context(cannot_listen(listen.metrics))?;

    tracing::info!(name = config.name, dap = %listen.dap, kernels, "serving");
    let outcome = tokio::select! {
        () = signals.wait(&node, &servers) => Ok(()),
        error = groups::stranded_founder(&host) => Err(error),
        error = groups::removed(&host, node.id) => Err(error),
    };
    tracing::info!("stopping");
    if tokio::time::timeout(DRAIN, servers.drain()).await.is_err() {
        tracing::warn!("some requests did not finish in time");
    }
    if !matches!(tokio::time::timeout(LAST_WRITE, node.write_refusals()).await, Ok(Ok(()))) {
        tracing::warn!("the last refused uploads may be missing from the ledger");
    }
    node.stop();
    host.shutdown().await;
    outcome
}

//! One worker's browsers, which live in child processes.
//!
//! Browsers leave their connections open, so a fleet can hold as many as all the nodes together allow. That
//! is more than one process may have. So a worker hands each upload to a child process, which connects,
//! answers with what the node said, and keeps the connection. A process takes as many uploads as it may
//! have open files, and the worker then moves on to a new one. It ends when its last connection has closed,
//! or when the fleet does.

mod crowd;
mod full;
mod messages;
mod node;
mod process;
mod short_tls;

use std::{
    cell::RefCell,
    collections::HashMap,
    net::{SocketAddr, ToSocketAddrs},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::{SinkExt, StreamExt, TryStreamExt, channel::mpsc};
use parking_lot::Mutex;
use rustix::process::{Resource::Nofile, getrlimit};
use tokio::{net::UnixStream, sync::oneshot, task::JoinSet};
use tokio_util::sync::CancellationToken;

pub(super) use self::messages::Outcome;
use self::messages::{Answer, Order, Setup};
pub use self::process::serve;
use super::{
    Plan, child,
    endpoint::{Endpoint, Resource},
    make::Upload,
    network::Trip,
};

/// The hidden `splitsum` command that calls [`serve`].
pub const COMMAND: &str = "fleet-browsers";
/// How long Firefox waits for an upload, from its start.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);
/// The files that a process keeps for other uses than connections.
const FILES_KEPT_BACK: u64 = 32;

/// One worker's child processes.
pub(super) struct Browsers {
    binary: PathBuf,
    setup: Setup,
    /// The process that takes uploads now, and the next, which starts early so that no upload waits for it.
    current: RefCell<Option<Process>>,
    spare: RefCell<Option<Process>>,
    /// One task for each process, which ends with it.
    supervisors: RefCell<JoinSet<Result<()>>>,
    finished: CancellationToken,
}

/// The worker's end of one process.
struct Process {
    orders: mpsc::UnboundedSender<Order>,
    waiting: Waiting,
    /// How many orders it has been given. That is also the number of the next.
    given: u64,
}

/// The uploads that wait for their answers, by the numbers of their orders.
type Waiting = Arc<Mutex<HashMap<u64, oneshot::Sender<Answer>>>>;

impl Browsers {
    /// Starts the first processes. It must be called inside the worker's runtime.
    pub(super) fn start(plan: &Plan, endpoints: &[&Endpoint]) -> Result<Self> {
        let files = getrlimit(Nofile).current.unwrap_or(u64::MAX);
        ensure!(files > FILES_KEPT_BACK, "the fleet may open only {files} files; raise `ulimit -n`");
        let addresses: Vec<_> = endpoints.iter().map(|node| resolve(node)).collect::<Result<_>>()?;
        let setup = Setup {
            nodes: plan.leader.urls.iter().cloned().zip(addresses).collect(),
            ca_pem: plan.leader.ca_pem.clone(),
            resources: Resource::all(plan),
            quota: (files - FILES_KEPT_BACK).min(plan.browsers_per_process.get()),
        };
        let binary = plan.binary.clone().context("browsers need the path of the `splitsum` command")?;
        let browsers = Self {
            binary,
            setup,
            current: RefCell::default(),
            spare: RefCell::default(),
            supervisors: RefCell::default(),
            finished: CancellationToken::new(),
        };
        browsers.current.replace(Some(browsers.spawn()?));
        browsers.spare.replace(Some(browsers.spawn()?));
        Ok(browsers)
    }

    /// Makes a browser's one try.
    pub(super) async fn send(&self, node: usize, upload: &Upload, trip: &mut Trip) -> Outcome {
        let answer = match self.order(node, upload, *trip) {
            Ok(answer) => answer.await,
            Err(error) => return Outcome::Unsent(format!("{error:#}")),
        };
        // The process has failed, so `finish` will too.
        let Ok(answer) = answer else { return Outcome::Broken("the fleet's own process failed".into()) };
        trip.delays = answer.delays;
        answer.outcome
    }

    fn order(&self, node: usize, upload: &Upload, trip: Trip) -> Result<oneshot::Receiver<Answer>> {
        let mut current = self.current.borrow_mut();
        let is_usable = |process: &Process| process.given < self.setup.quota && !process.orders.is_closed();
        let process = match current.take().filter(is_usable) {
            Some(process) => current.insert(process),
            None => {
                let next = self.spare.take().map_or_else(|| self.spawn(), Ok)?;
                // If this fails, it is tried again when the process is needed, and reported then.
                self.spare.replace(self.spawn().ok());
                current.insert(next)
            }
        };
        let number = process.given;
        let (answered, answer) = oneshot::channel();
        let task = upload.task;
        let body = upload.body.clone();
        let given_at = child::now();
        let order = Order { number, node, task, body, trip, given_at };
        process.orders.unbounded_send(order).context("a process for browsers has ended")?;
        process.waiting.lock().insert(number, answered);
        process.given += 1;
        Ok(answer)
    }

    fn spawn(&self) -> Result<Process> {
        let (socket, mut child) =
            child::spawn(&self.binary, COMMAND).context("cannot start a process for browsers")?;
        let (orders, queued) = mpsc::unbounded();
        let waiting = Waiting::default();
        let talking = talk(socket, self.setup.clone(), queued, waiting.clone(), self.finished.clone());
        let unanswered = waiting.clone();
        self.supervisors.borrow_mut().spawn(async move {
            let talked = talking.await;
            let lost = unanswered.lock().drain().count();
            let status = child.wait().await?;
            ensure!(status.success(), "a process for browsers ended with {status}, and lost {lost} outcomes");
            talked
        });
        Ok(Process { orders, waiting, given: 0 })
    }

    /// Ends the processes, and with them the connections that are still open. Fails if one of them did.
    pub(super) async fn finish(&self) -> Result<()> {
        self.current.take();
        self.spare.take();
        self.finished.cancel();
        self.supervisors.take().join_all().await.into_iter().collect()
    }
}

/// Passes orders to one process and hands out its answers, until it ends.
async fn talk(
    socket: UnixStream,
    setup: Setup,
    orders: mpsc::UnboundedReceiver<Order>,
    waiting: Waiting,
    finished: CancellationToken,
) -> Result<()> {
    let (mut reader, mut writer) = child::split(socket);
    let ordering = async {
        writer.send(child::encode(setup)?).await?;
        writer.send_all(&mut orders.map(child::encode)).await?;
        // The process ends with its input, and would close its connections.
        finished.cancelled().await;
        std::io::Result::Ok(())
    };
    let answering = child::incoming::<Answer>(&mut reader).try_for_each(|answer| {
        if let Some(upload) = waiting.lock().remove(&answer.number) {
            _ = upload.send(answer);
        }
        std::future::ready(Ok(()))
    });
    tokio::select! {
        ended = ordering => Ok(ended?),
        ended = answering => Ok(ended?),
    }
}

/// A node's address. A name that has several, as `localhost` does, stands for the first under IPv4.
fn resolve(Endpoint { host, port, .. }: &Endpoint) -> Result<SocketAddr> {
    let addresses =
        (host.as_str(), *port).to_socket_addrs().with_context(|| format!("cannot find {host}"))?;
    addresses.min_by_key(SocketAddr::is_ipv6).with_context(|| format!("{host} has no address"))
}

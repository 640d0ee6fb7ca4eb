//! The threads that serve a port.
//!
//! Each [`Worker`] runs an event loop over its own clients, with no task for a connection and no wake-up for a request.
//! It works in *poll cycles*, whose length its [`Cadence`](aggregator::Cadence) sets. The handshakes of a cycle are computed as one batch, and
//! its reports join a log entry together. The [`crew`] keeps as few workers active as the load needs.

mod client;
mod crew;
mod inbox;
mod listener;
mod quarters;
mod requests;
mod socket;
mod worker;

use std::{io, net::SocketAddr, sync::Arc, thread};

use mio::Poll;
use tokio::runtime::Handle;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use self::{
    crew::Crew,
    inbox::{Inbox, Message},
    listener::{Listener, queues_for},
    worker::Worker,
};

pub(super) use self::worker::Shared;

/// Listens at `address` and starts the workers, which `tracker` waits for: one for each core on the DAP port, and otherwise one. Once
/// `draining` is cancelled they finish their requests and end, and once `stopped` is they end at once.
pub(super) fn start(
    address: SocketAddr,
    shared: Shared,
    tracker: &TaskTracker,
    [draining, stopped]: [CancellationToken; 2],
) -> io::Result<()> {
    let shared = Arc::new(shared);
    let count = if shared.is_dap { shared.node.settings.cores() } else { 1 };
    let queues = if shared.is_dap { queues_for(count) } else { 1 };
    let listener = Listener::bind(address, queues, shared.table.clone())?;
    let polls = (0..count).map(|_| Poll::new()).collect::<io::Result<Vec<_>>>()?;
    let inboxes = polls.iter().map(Inbox::new).collect::<io::Result<Vec<_>>>()?;
    let crew = Arc::new(Crew::new(inboxes));
    for (place, poll) in polls.into_iter().enumerate() {
        let worker = Worker::new(shared.clone(), crew.clone(), place, poll, listener.clone());
        let runtime = Handle::current();
        let token = tracker.token();
        thread::Builder::new().name("serve".into()).spawn(move || {
            let _runtime = runtime.enter();
            let _token = token;
            worker.run(&runtime);
        })?;
    }
    tokio::spawn(async move {
        draining.cancelled().await;
        crew.inboxes.iter().for_each(|inbox| inbox.send(Message::Drain));
        stopped.cancelled().await;
        crew.inboxes.iter().for_each(|inbox| inbox.send(Message::Stop));
    });
    Ok(())
}

//! The aggregator's thread pool for verification ([`Platform`]), and its HTTPS client for the other operator
//! ([`Peer`]).

use std::{collections::HashMap, io, mem::ManuallyDrop, time::Duration};

use aggregator::{
    Settings,
    env::{Peer, Platform},
};
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use http::{Request, Response};
use multiraft::Host;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use transport::http::{Error, Http};

/// How far verification threads lower their scheduling priority.
const VERIFY_NICENESS: i32 = 3;

/// [`Platform`], implemented by this machine.
pub(crate) struct LocalPlatform {
    /// The thread pool. It is a Tokio runtime of which only the blocking threads are used, because those
    /// start on demand and end when idle. It is never dropped, since dropping a runtime on an async thread
    /// panics.
    verifiers: ManuallyDrop<Runtime>,
    host: Host,
}

impl LocalPlatform {
    pub(crate) fn new(host: Host, settings: &Settings) -> io::Result<Self> {
        let verifiers = Builder::new_current_thread()
            .thread_name("verify")
            .max_blocking_threads(settings.cores())
            // A client waits for each upload, and nobody for a job, so these threads give way.
            .on_thread_start(|| _ = rustix::process::nice(VERIFY_NICENESS))
            .build()?;
        Ok(Self { verifiers: ManuallyDrop::new(verifiers), host })
    }
}

impl Platform for LocalPlatform {
    fn compute(&self, work: Box<dyn FnOnce() + Send>) -> BoxFuture<'_, ()> {
        self.verifiers.spawn_blocking(work).map(|ended| ended.expect("verification does not panic")).boxed()
    }

    fn random(&self) -> [u8; 16] {
        rand::random()
    }

    fn room_bytes(&self) -> u64 {
        self.host.room_bytes()
    }
}

/// [`Peer`], implemented with one pool of connections for each certificate authority that a task's Helper is
/// trusted under.
#[derive(Default)]
pub(crate) struct HttpsPeer(Mutex<HashMap<Option<String>, Result<Http, Error>>>);

impl Peer for HttpsPeer {
    fn send<'a>(
        &'a self,
        ca_pem: Option<&'a str>,
        request: Request<Bytes>,
        timeout: Duration,
    ) -> BoxFuture<'a, Result<Response<Bytes>, Error>> {
        let http = self.0.lock().entry(ca_pem.map(Into::into)).or_insert_with(|| Http::new(ca_pem)).clone();
        async move { http?.send(request, timeout).await }.boxed()
    }
}

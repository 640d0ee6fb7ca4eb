//! The real machine and the real network, behind [`Platform`] and [`Peer`].

use std::{collections::HashMap, io, mem::ManuallyDrop, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use http::{Request, Response};
use multiraft::Host;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use transport::http::{Error, Http};

use aggregator::{
    Settings,
    env::{Peer, Platform},
};

const VERIFY_NICENESS: i32 = 3;

pub(crate) struct ThisMachine {
    /// Only its blocking threads are used. They start when needed, and end when idle.
    verifiers: ManuallyDrop<Runtime>,
    host: Host,
}

impl ThisMachine {
    pub fn new(host: Host, settings: &Settings) -> io::Result<Self> {
        let verifiers = Builder::new_current_thread()
            .thread_name("verify")
            .max_blocking_threads(settings.cores())
            // A client waits for each upload, and nobody for a job, so these threads give way.
            .on_thread_start(|| _ = rustix::process::nice(VERIFY_NICENESS))
            .build()?;
        Ok(Self { verifiers: ManuallyDrop::new(verifiers), host })
    }
}

impl Platform for ThisMachine {
    fn compute(&self, work: Box<dyn FnOnce() + Send>) -> BoxFuture<'_, ()> {
        self.verifiers.spawn_blocking(work).map(|ended| ended.expect("verification does not panic")).boxed()
    }

    fn random(&self) -> [u8; 16] {
        rand::random()
    }

    fn has_room(&self) -> bool {
        self.host.room_bytes() > 0
    }
}

/// One pool of connections for each authority that a task's Helper is trusted under.
#[derive(Default)]
pub(crate) struct Internet(Mutex<HashMap<Option<String>, Result<Http, Error>>>);

impl Peer for Internet {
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

//! The real machine and the real network, behind [`Platform`] and [`Peer`].

use std::{
    collections::HashMap,
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use client::http::{Error, Http};
use futures::{FutureExt, future::BoxFuture};
use http::{Request, Response};
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{sync::Semaphore, task::spawn_blocking};

use crate::world::{Peer, Platform};

const DISK_CHECK_GAP: Duration = Duration::from_millis(500);

/// Each connection takes a file descriptor, and the usual soft limit is 1,024.
pub(super) fn raise_file_limit() -> io::Result<()> {
    let limit = getrlimit(Resource::Nofile);
    Ok(setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?)
}

pub(super) struct ThisMachine {
    cores: Arc<Semaphore>,
    has_room: AtomicBool,
}

impl ThisMachine {
    pub fn watch(data_dir: PathBuf, reserve_mb: u32) -> io::Result<Arc<Self>> {
        let has_room = move |dir: &Path| {
            rustix::fs::statvfs(dir).map(|disk| disk.f_bavail * disk.f_frsize >= u64::from(reserve_mb) << 20)
        };
        let cores = Arc::new(Semaphore::new(super::cores()));
        let machine = Arc::new(Self { cores, has_room: has_room(&data_dir)?.into() });
        let watched = Arc::downgrade(&machine);
        tokio::spawn(async move {
            while let Some(machine) = watched.upgrade() {
                machine.has_room.store(has_room(&data_dir).unwrap_or(false), Ordering::Relaxed);
                tokio::time::sleep(DISK_CHECK_GAP).await;
            }
        });
        Ok(machine)
    }
}

impl Platform for ThisMachine {
    fn compute(&self, work: Box<dyn FnOnce() + Send>) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            let core = self.cores.clone().acquire_owned().await;
            let ended = spawn_blocking(move || {
                work();
                drop(core);
            });
            match ended.await.map_err(|error| error.try_into_panic()) {
                Ok(()) => {}
                Err(Ok(panic)) => std::panic::resume_unwind(panic),
                // The runtime is shutting down, and drops this task next.
                Err(Err(_)) => std::future::pending().await,
            }
        })
    }

    fn random(&self) -> [u8; 16] {
        rand::random()
    }

    fn has_room(&self) -> bool {
        self.has_room.load(Ordering::Relaxed)
    }
}

/// One pool of connections for each authority that a task's Helper is trusted under.
#[derive(Default)]
pub(super) struct Internet(Mutex<HashMap<Option<String>, Result<Http, Error>>>);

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

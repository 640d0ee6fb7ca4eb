//! A few threads for blocking work. They start when needed, and end when idle.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};

#[derive(Clone)]
pub(crate) struct Pool {
    threads: Arc<Threads>,
    /// When each running job started.
    running: Arc<Mutex<Vec<Instant>>>,
}

/// A runtime of which only the blocking pool is used.
struct Threads {
    handle: Handle,
    runtime: Option<Runtime>,
}

impl Pool {
    pub(crate) fn new(name: &str, threads: usize) -> io::Result<Self> {
        let runtime =
            Builder::new_current_thread().thread_name(name).max_blocking_threads(threads).build()?;
        let threads = Arc::new(Threads { handle: runtime.handle().clone(), runtime: Some(runtime) });
        Ok(Self { threads, running: Arc::default() })
    }

    pub(crate) fn spawn(&self, job: impl FnOnce() + Send + 'static) {
        self.threads.handle.spawn_blocking(self.timed(job));
    }

    /// The job runs to its end even if the future is dropped.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.threads.handle.spawn_blocking(self.timed(job)).await?
    }

    pub(crate) fn longest_running(&self) -> Duration {
        self.running.lock().first().map_or(Duration::ZERO, Instant::elapsed)
    }

    fn timed<T, F: FnOnce() -> T>(&self, job: F) -> impl FnOnce() -> T + use<T, F> {
        let running = self.running.clone();
        move || {
            let started = Instant::now();
            running.lock().push(started);
            let result = job();
            let mut running = running.lock();
            let position = running.iter().position(|at| *at == started).expect("pushed above");
            running.remove(position);
            result
        }
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

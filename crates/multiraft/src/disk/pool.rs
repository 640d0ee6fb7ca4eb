//! A bounded pool of threads for blocking work, which can tell when a job hangs.
//!
//! It is Tokio's blocking pool, which can be had only as part of a runtime. Its threads start when needed and
//! end when idle, so that a thousand nodes fit one machine. It also takes jobs strictly in order, which is
//! how logs take turns at the disk. `journal/decisions/disk-threads.md` compares it with `rayon`, which does neither.

use std::cell::RefCell;
use std::io;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::{getpriority_process, setpriority_process};
use tokio::runtime::{Builder, Handle, Runtime};

/// A handle on a pool. Clones share it.
#[derive(Clone)]
pub(crate) struct Pool {
    threads: Arc<Threads>,
    running: Running,
}

/// When each running job started or last [made progress](note_progress), the earliest first.
type Running = Arc<Mutex<Vec<Instant>>>;

/// One job's place in [`Running`], which it gives up when this is dropped.
struct Stopwatch(Running, Instant);

thread_local! {
    /// That of the job which this thread runs.
    static STOPWATCH: RefCell<Option<Stopwatch>> = const { RefCell::new(None) };
}

impl Stopwatch {
    fn start(running: Running) -> Self {
        let started = Instant::now();
        running.lock().push(started);
        Self(running, started)
    }
}

impl Drop for Stopwatch {
    fn drop(&mut self) {
        let mut running = self.0.lock();
        let position = running.iter().position(|at| *at == self.1).expect("it was started");
        running.remove(position);
    }
}

/// Times this thread's job afresh, if it runs one. Several slow syncs in a row are no hang.
pub(super) fn note_progress() {
    STOPWATCH.with_borrow_mut(|watch| *watch = watch.take().map(|old| Stopwatch::start(old.0.clone())));
}

/// A runtime of which only the blocking pool is used.
struct Threads {
    handle: Handle,
    runtime: Option<Runtime>,
}

impl Pool {
    /// A pool of at most `threads` threads, none of which starts yet. They are nicer than the caller by `niceness`.
    pub(crate) fn new(name: &str, threads: usize, niceness: i32) -> io::Result<Self> {
        // A thread inherits the niceness of whichever started it, so it is set outright.
        let niceness = getpriority_process(None)? + niceness;
        let runtime = Builder::new_current_thread()
            .thread_name(name)
            .max_blocking_threads(threads)
            .on_thread_start(move || _ = setpriority_process(None, niceness))
            .build()?;
        let threads = Arc::new(Threads { handle: runtime.handle().clone(), runtime: Some(runtime) });
        Ok(Self { threads, running: Arc::default() })
    }

    /// Queues a job behind all that are waiting.
    pub(crate) fn spawn(&self, job: impl FnOnce() + Send + 'static) {
        self.threads.handle.spawn_blocking(self.timed(job));
    }

    /// Queues a job, and returns its result. The job runs to its end even if the future is dropped.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.threads.handle.spawn_blocking(self.timed(job)).await?
    }

    /// The longest that a running job has made no progress.
    pub(crate) fn longest_running(&self) -> Duration {
        self.running.lock().first().map_or(Duration::ZERO, Instant::elapsed)
    }

    fn timed<T, F: FnOnce() -> T>(&self, job: F) -> impl FnOnce() -> T + use<T, F> {
        let running = self.running.clone();
        move || {
            STOPWATCH.set(Some(Stopwatch::start(running)));
            let result = job();
            STOPWATCH.set(None);
            result
        }
    }
}

/// Shuts a runtime down, from any thread. Its threads are joined, since glibc can crash if one is detached just as it ends. But one
/// that waits for a hung disk is left behind.
pub fn stop_threads(runtime: Runtime) {
    const PATIENCE: Duration = Duration::from_millis(250);
    // A task may not wait for a runtime itself.
    _ = std::thread::Builder::new().spawn(|| runtime.shutdown_timeout(PATIENCE)).map(JoinHandle::join);
}

impl Drop for Threads {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            stop_threads(runtime);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    /// Is slow to end its thread, and then says so.
    struct Parting(mpsc::Sender<()>);

    impl Drop for Parting {
        fn drop(&mut self) {
            std::thread::sleep(Duration::from_millis(100));
            _ = self.0.send(());
        }
    }

    /// A thread that gets no core in time is taken to hang, so a busy machine may need several tries.
    #[tokio::test]
    async fn a_pool_that_is_dropped_joins_its_idle_threads() {
        thread_local!(static PARTING: RefCell<Option<Parting>> = const { RefCell::new(None) });
        for _ in 0..10 {
            let (pool, (sender, ended)) = (Pool::new("test", 1, 0).unwrap(), mpsc::channel());
            pool.run(|| Ok(PARTING.replace(Some(Parting(sender))).is_none())).await.unwrap();
            drop(pool);
            if ended.try_recv().is_ok() {
                return;
            }
        }
        panic!("the thread was detached as it ended");
    }
}

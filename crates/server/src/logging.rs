//! A node's standard error, behind a bounded queue.
//!
//! A pipe that nobody reads blocks its writer. A node logs from the threads that run Raft, so one blocked line could
//! stop a whole cluster. Only one thread therefore writes, and a line that finds the queue full is dropped and counted.

use std::{
    backtrace::{Backtrace, BacktraceStatus},
    io::{self, Write},
    sync::{
        LazyLock, Once,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    time::Duration,
};

use parking_lot::Mutex;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};

/// How many lines may wait to be written: about half a megabyte, and more than any burst at the usual level.
const QUEUE_LINES: usize = 2048;
/// How long a process that is ending waits for its last lines to be written.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

/// The queue, and the guard that flushes it when dropped.
static QUEUE: LazyLock<(NonBlocking, Mutex<Option<WorkerGuard>>)> = LazyLock::new(|| {
    let builder = NonBlockingBuilder::default().lossy(true).buffered_lines_limit(QUEUE_LINES);
    let (queue, guard) = builder.thread_name("log").finish(Stderr);
    (queue, Mutex::new(Some(guard)))
});
static FAILED_WRITES: AtomicU64 = AtomicU64::new(0);

/// Counts the lines that standard error refuses, as on a full disk or a closed pipe.
struct Stderr;

impl Write for Stderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if io::stderr().write_all(line).is_err() {
            FAILED_WRITES.fetch_add(1, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns a writer that never blocks. From now on a panic is reported through it too, and ends the process.
pub fn start() -> NonBlocking {
    let writer = QUEUE.0.clone();
    std::panic::set_hook(Box::new(|panic| {
        let thread = std::thread::current();
        let trace = Backtrace::capture();
        let mut report = format!("thread '{}' {panic}", thread.name().unwrap_or("<unnamed>"));
        if trace.status() == BacktraceStatus::Captured {
            report += &format!("\n{trace}");
        }
        finish(Some(&report));
        std::process::abort();
    }));
    writer
}

/// Queues `last_line`, and gives the queue a moment to empty. Nothing is written afterwards.
pub fn finish(last_line: Option<&str>) {
    static FLUSH: Once = Once::new();
    if let Some(line) = last_line {
        _ = QUEUE.0.clone().write_all(format!("{line}\n").as_bytes());
    }
    FLUSH.call_once(|| {
        // If the queue is full, dropping the guard prints to standard output, which may be the same full pipe.
        let (done, is_done) = mpsc::channel();
        _ = std::thread::Builder::new().spawn(move || {
            drop(QUEUE.1.lock().take());
            _ = done.send(());
        });
        _ = is_done.recv_timeout(FLUSH_TIMEOUT);
    });
}

/// How many lines this process has dropped.
pub(crate) fn dropped_lines() -> u64 {
    let unqueued = LazyLock::get(&QUEUE).map_or(0, |(queue, _)| queue.error_counter().dropped_lines());
    unqueued as u64 + FAILED_WRITES.load(Ordering::Relaxed)
}

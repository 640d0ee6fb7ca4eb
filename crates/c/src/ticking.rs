//! A tick that blocks its caller, and leaves the program's signals alone.

use std::{io, mem::MaybeUninit, ptr, thread, time::Duration};

use client::{Recorder, recorder::Tick};

/// How long a tick waits for its threads as it ends. One that asks a silent name server cannot be stopped.
const THREADS_END_WITHIN: Duration = Duration::from_millis(500);

/// It runs on a thread of its own, which has a known stack, and takes no signal. A C program does not ignore `SIGPIPE`, so
/// writing to a connection that has just been closed would otherwise end it.
pub(crate) fn tick(recorder: &Recorder) -> io::Result<Tick> {
    let work = || {
        block_signals();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let tick = runtime.block_on(recorder.tick());
        runtime.shutdown_timeout(THREADS_END_WITHIN);
        tick
    };
    thread::scope(|scope| {
        let thread = thread::Builder::new().name("splitsum".into()).spawn_scoped(scope, work)?;
        thread.join().map_err(|_| io::Error::other("the tick has panicked"))?
    })
}

/// Threads that this one starts inherit that.
fn block_signals() {
    let mut all = MaybeUninit::uninit();
    // SAFETY: the first call fills the set that the second reads.
    unsafe {
        libc::sigfillset(all.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_BLOCK, all.as_ptr(), ptr::null_mut());
    }
}

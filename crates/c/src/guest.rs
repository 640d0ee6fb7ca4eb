//! How calls run in a process that is the app's, with its signals, its threads and its standard error.

use std::{
    io,
    mem::MaybeUninit,
    panic::{self, AssertUnwindSafe},
    ptr, thread,
    time::Duration,
};

use client::{Recorder, panicked, recorder::Tick};

use crate::Outcome;

/// How long a tick waits for its threads as it ends. One that asks a silent name server cannot be stopped.
const THREADS_END_WITHIN: Duration = Duration::from_millis(500);

/// Runs a call to its end, in which a panic is an error.
pub(crate) fn call<T>(work: impl FnOnce() -> Outcome<T>) -> Outcome<T> {
    undisturbed(|| panic::catch_unwind(AssertUnwindSafe(work))).map_err(panicked)?
}

/// Has a panic print nothing. This library has a runtime of its own, so no other's hook is changed.
pub(crate) fn keep_quiet() {
    panic::set_hook(Box::new(|_| {}));
}

/// A thread that `pthread_cancel` ended in the middle of `work` would keep its locks, so it ends at its next chance after.
/// And a number that is out of range would end an app that traps floating-point exceptions.
#[cfg(target_os = "linux")]
fn undisturbed<T>(work: impl FnOnce() -> T) -> T {
    use std::ffi::c_int;
    const CANCEL_DISABLE: c_int = 1;
    /// It has room for any processor's `fenv_t`.
    type FloatSettings = [u128; 4];
    unsafe extern "C" {
        safe fn pthread_setcancelstate(state: c_int, old: &mut c_int) -> c_int;
        safe fn feholdexcept(old: &mut FloatSettings) -> c_int;
        safe fn fesetenv(settings: &FloatSettings) -> c_int;
    }
    let (mut state, mut settings) = Default::default();
    pthread_setcancelstate(CANCEL_DISABLE, &mut state);
    feholdexcept(&mut settings);
    let result = work();
    fesetenv(&settings);
    pthread_setcancelstate(state, &mut 0);
    result
}

#[cfg(not(target_os = "linux"))]
fn undisturbed<T>(work: impl FnOnce() -> T) -> T {
    work()
}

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
        thread.join().map_err(panicked)?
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

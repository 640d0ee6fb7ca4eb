//! Calls that use the network. Each runs on a thread of its own, since TLS needs more stack than a Python thread may have.

use std::{
    io,
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};

use pyo3::prelude::*;
use tokio::sync::oneshot;

/// How long Ctrl-C may go unnoticed.
const SIGNALS_EVERY: Duration = Duration::from_millis(100);
/// How long a call waits for its threads as it ends. One that asks a silent name server cannot be stopped.
const THREADS_END_WITHIN: Duration = Duration::from_millis(500);

type Errand<'a> = Box<dyn FnOnce(Python<'_>) + Send + 'a>;

/// The Python thread that has made the call.
pub(crate) struct Caller<'a>(mpsc::Sender<Errand<'a>>);

impl<'a> Caller<'a> {
    /// Runs Python's code on that thread, where it may call this package again.
    pub(crate) fn ask(&self, code: impl FnOnce(Python<'_>) -> PyResult<()> + Send + 'a) -> io::Result<()> {
        let (answer, answered) = mpsc::channel();
        _ = self.0.send(Box::new(move |py| _ = answer.send(code(py))));
        Ok(answered.recv().map_err(|_| io::Error::other("the call or Python is ending"))??)
    }
}

/// Runs `work`, while Python's other threads go on. Nothing outlives the call but a name's lookup that hangs.
pub(crate) fn run<'a, T: Send>(
    py: Python<'_>,
    work: impl AsyncFnOnce(Caller<'a>) -> T + Send,
) -> PyResult<T> {
    py.detach(|| {
        let ((caller, errands), (waiting, given_up)) = (mpsc::channel(), oneshot::channel::<()>());
        let block = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let outcome = runtime.block_on(async {
                tokio::select! {
                    outcome = work(Caller(caller.clone())) => Ok(outcome),
                    _ = given_up => Err(io::ErrorKind::Interrupted.into()),
                }
            });
            runtime.shutdown_timeout(THREADS_END_WITHIN);
            outcome
        };
        thread::scope(|scope| {
            let thread = thread::Builder::new().name("splitsum".into()).spawn_scoped(scope, block)?;
            let served = serve(errands);
            drop(waiting);
            // Tokio panics if it cannot start a thread. PyO3 would raise an exception that `except Exception` does not catch.
            let outcome: io::Result<T> = thread.join().map_err(client::panicked).flatten();
            served.and_then(|()| Ok(outcome?))
        })
    })
}

/// Runs errands until the work has ended, or a signal's handler raises.
fn serve(errands: mpsc::Receiver<Errand<'_>>) -> PyResult<()> {
    loop {
        let errand = match errands.recv_timeout(SIGNALS_EVERY) {
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
            errand => errand.ok(),
        };
        let served = Python::try_attach(|py| {
            errand.into_iter().for_each(|errand| errand(py));
            py.check_signals()
        });
        served.unwrap_or(Ok(()))?;
    }
}

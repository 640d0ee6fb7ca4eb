//! Where a worker runs, and so how it waits: on a thread of its own, or as a task among the node's other work.
//!
//! A wake-up with cold caches costs more than a light load's requests do. So while one worker has little to do, it
//! *lodges* on the runtime. Its entry then leaves in the wake-up that read the uploads, and its replies in the one that
//! heard of the commit.

use std::{
    io::{self, ErrorKind},
    os::fd::{AsFd, AsRawFd, OwnedFd},
    time::{Duration, Instant},
};

use mio::{Events, Poll, Token, unix::SourceFd};
use parking_lot::Mutex;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::io::{Interest, unix::AsyncFd};

use super::inbox::Inbox;

/// Where a worker runs.
pub(super) enum Quarters {
    /// Its waits block, so its futures are always ready.
    OwnThread,
    Runtime(Lodging),
}

/// What a worker needs in order to wait as a task.
pub(super) struct Lodging {
    /// The runtime's own timers are up to two milliseconds late, which would put nodes out of step.
    timer: AsyncFd<OwnedFd>,
    /// The time that it is set to.
    alarm: Mutex<Option<Instant>>,
    /// An `epoll` between the runtime's and the worker's, which passes events on only while it is open. Adding the worker's
    /// to the runtime's for each wait would make the kernel visit every connection.
    gate: Poll,
    behind_gate: AsyncFd<OwnedFd>,
}

/// What the gate watches for while it is shut. No `epoll` is ever writable.
const SHUT: mio::Interest = mio::Interest::WRITABLE;

impl Lodging {
    pub(super) fn new(sockets: &Poll) -> io::Result<Self> {
        let timer =
            timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        let gate = Poll::new()?;
        gate.registry().register(&mut SourceFd(&sockets.as_raw_fd()), Token(0), SHUT)?;
        let behind_gate = watch(gate.registry().as_fd().try_clone_to_owned()?)?;
        Ok(Self { timer: watch(timer)?, alarm: Mutex::default(), gate, behind_gate })
    }

    fn set_gate(&self, sockets: &Poll, interest: mio::Interest) {
        let changed =
            self.gate.registry().reregister(&mut SourceFd(&sockets.as_raw_fd()), Token(0), interest);
        changed.expect("it has been registered");
    }

    async fn sleep_until(&self, end: Option<Instant>) {
        let Some(end) = end else { return std::future::pending().await };
        while let Some(left) = end.checked_duration_since(Instant::now()).filter(|left| !left.is_zero()) {
            if self.alarm.lock().replace(end) != Some(end) {
                let it_value = Timespec::try_from(left).expect("a worker's waits are short");
                let once = Itimerspec { it_value, it_interval: Timespec::default() };
                timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once).expect("the time is valid");
            }
            match self.timer.readable().await {
                Ok(mut rung) => rung.clear_ready(),
                Err(_stopped) => std::future::pending().await,
            }
        }
    }
}

impl Quarters {
    /// Waits until a socket is ready, a message has come or it is `due`, and fills `events`.
    pub(super) async fn await_events(
        &mut self,
        poll: &mut Poll,
        events: &mut Events,
        inbox: &Inbox,
        due: Option<Instant>,
    ) {
        let Self::Runtime(lodging) = self else {
            let left = due.map(|due| due.saturating_duration_since(Instant::now()));
            return fill(poll, events, if inbox.may_block() { left } else { Some(Duration::ZERO) });
        };
        fill(poll, events, Some(Duration::ZERO));
        // The runtime watches the sockets only while they are quiet, or each request would wake it.
        if events.is_empty() {
            fill(&mut lodging.gate, events, Some(Duration::ZERO));
            lodging.set_gate(poll, mio::Interest::READABLE);
            tokio::select! {
                Ok(mut ready) = lodging.behind_gate.readable() => ready.clear_ready(),
                () = inbox.message() => {}
                () = lodging.sleep_until(due) => {}
            }
            lodging.set_gate(poll, SHUT);
            fill(poll, events, Some(Duration::ZERO));
        }
    }

    /// Waits for a message until `end`, and returns whether there may be one.
    pub(super) async fn await_message(&mut self, inbox: &Inbox, end: Instant) -> bool {
        let left = end.saturating_duration_since(Instant::now());
        match self {
            Self::OwnThread if left.is_zero() => false,
            Self::OwnThread => {
                inbox.park(left);
                true
            }
            Self::Runtime(_) if left.is_zero() => {
                // Cycles that follow each other at once must not keep the thread from the node's other work.
                tokio::task::yield_now().await;
                false
            }
            Self::Runtime(lodging) => tokio::select! {
                biased;
                () = inbox.message() => true,
                () = lodging.sleep_until(Some(end)) => false,
            },
        }
    }
}

/// Has the runtime watch a timer or an `epoll`, until the result is dropped.
#[allow(unsafe_code)]
fn watch(file: OwnedFd) -> io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: an `OwnedFd` names one open file for as long as it lives.
    Ok(unsafe { AsyncFd::register_with_interest(file, Interest::READABLE) }?)
}

fn fill(poll: &mut Poll, events: &mut Events, wait: Option<Duration>) {
    match poll.poll(events, wait) {
        Err(error) if error.kind() == ErrorKind::Interrupted => events.clear(),
        polled => polled.expect("epoll fails only when it is misused"),
    }
}

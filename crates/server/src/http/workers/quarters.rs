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

use mio::{Events, Poll};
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
    alarm: Option<Instant>,
}

impl Lodging {
    pub(super) fn new() -> io::Result<Self> {
        let timer =
            timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        Ok(Self { timer: watch(timer)?, alarm: None })
    }

    async fn sleep_until(&mut self, end: Option<Instant>) {
        let Some(end) = end else { return std::future::pending().await };
        while let Some(left) = end.checked_duration_since(Instant::now()).filter(|left| !left.is_zero()) {
            if self.alarm.replace(end) != Some(end) {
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
            // If that cannot be done, the next cycle comes at once.
            let Ok(sockets) = watch(poll.registry().as_fd()) else { return };
            tokio::select! {
                _ = sockets.readable() => {}
                () = inbox.message() => {}
                () = lodging.sleep_until(due) => {}
            }
            drop(sockets);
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
fn watch<F: AsFd + AsRawFd>(file: F) -> io::Result<AsyncFd<F>> {
    // SAFETY: it is an `OwnedFd` or a `BorrowedFd`, either of which names one open file for as long as it lives.
    Ok(unsafe { AsyncFd::register_with_interest(file, Interest::READABLE) }?)
}

fn fill(poll: &mut Poll, events: &mut Events, wait: Option<Duration>) {
    match poll.poll(events, wait) {
        Err(error) if error.kind() == ErrorKind::Interrupted => events.clear(),
        polled => polled.expect("epoll fails only when it is misused"),
    }
}

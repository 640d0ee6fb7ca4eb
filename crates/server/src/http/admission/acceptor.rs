//! Takes connections from a listening socket as fast as its port has slots for them.

use std::{
    io::{self, ErrorKind},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use rustix::io::Errno;

use super::{ConnectionPermit, ConnectionTable, MAX_IDLE_PATIENCE, Room, Shortage};

/// When no slot has come free for this long, every connection is in use. Newcomers are then closed, so that
/// their clients can try another node.
const TURN_AWAY_AFTER: Duration = MAX_IDLE_PATIENCE.saturating_add(Duration::from_secs(2));
/// A queue that slots do come free for, but not fast enough to empty it in this long, raises the alarm. The
/// kernel drops the clients that overflow it, unseen.
const LONG_QUEUE: Duration = Duration::from_secs(10);
/// How soon a newcomer without a slot is tried again. Most evictions take effect within it.
const RETRY_GAP: Duration = Duration::from_millis(2);

/// The head of a port's queue of newcomers. The rest of the queue is the kernel's.
pub(crate) struct Acceptor<S> {
    table: Arc<ConnectionTable>,
    /// A newcomer that has been accepted, and has no slot yet.
    first: Option<S>,
    /// When the queue first had to wait, since it was last empty.
    queued_since: Option<Instant>,
    /// The same, since a newcomer was last admitted.
    stuck_since: Option<Instant>,
}

/// What an [`Acceptor`] has for its caller.
pub(crate) enum Next<S> {
    /// A new connection, which has its slot.
    Admitted(S, ConnectionPermit),
    /// No client is waiting. Ask again when the socket is ready.
    Empty,
    /// Ask again at this time.
    Later(Instant),
}

impl<S> Acceptor<S> {
    /// An acceptor for the port that has this table.
    pub(crate) fn new(table: Arc<ConnectionTable>) -> Self {
        Self { table, first: None, queued_since: None, stuck_since: None }
    }

    /// Admits the next newcomer. `accept` takes one from the socket without blocking.
    pub(crate) fn next(&mut self, now: Instant, mut accept: impl FnMut() -> io::Result<S>) -> Next<S> {
        let stream = match self.first.take().map_or_else(&mut accept, Ok) {
            Ok(stream) => stream,
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.queued_since = None;
                self.stuck_since = None;
                return Next::Empty;
            }
            Err(error) => {
                self.recover_from(&error, now);
                return Next::Later(now + RETRY_GAP);
            }
        };
        let shortage = match self.table.admit(now) {
            Ok(permit) => {
                self.stuck_since = None;
                return Next::Admitted(stream, permit);
            }
            Err(shortage) => shortage,
        };
        if now - *self.queued_since.get_or_insert(now) > LONG_QUEUE {
            self.table.note_shortage(shortage, now);
        }
        if now - *self.stuck_since.get_or_insert(now) > TURN_AWAY_AFTER {
            self.table.turn_away(shortage, now);
            return Next::Later(now);
        }
        self.first = Some(stream);
        Next::Later(now + RETRY_GAP)
    }

    /// Handles a failed `accept`. If the process is out of files, because the rest of the node has used more
    /// than were reserved for it, an eighth of the clients are evicted. Other errors concern one newcomer, or
    /// pass by themselves.
    fn recover_from(&self, error: &io::Error, now: Instant) {
        if matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE)) {
            self.table.note_shortage(Shortage::Files, now);
            let room = Room { slots: self.table.open.load(Relaxed).div_ceil(8), bytes: 0 };
            self.table.evict(room, room, now);
        } else {
            tracing::debug!(%error, "cannot accept a connection");
        }
    }
}

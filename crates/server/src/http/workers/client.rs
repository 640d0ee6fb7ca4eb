//! Joins a [`Connection`] to its socket and to its port's table.

use std::{io, task::Waker, time::Instant};

use super::{crew::Seat, socket::Socket};
use crate::{
    http::{
        admission::{ConnectionPermit, Pressure},
        connection::{Connection, Turn, TurnedAway},
        dap::SMALL_BYTES,
    },
    tls::MAX_PARTIAL_BYTES,
};

/// The most that one read takes.
const READ_BYTES: usize = 64 << 10;
/// The most that is read from a connection in one cycle, so that the worker's others get their turn.
const BYTES_A_CYCLE: usize = 256 << 10;
/// The same for its [steps](Turn::steps_left). They are enough for that many bytes of the shortest uploads.
const STEPS_A_CYCLE: usize = 32 << 10;

/// What is left of a connection's share of one cycle, however many turns it has in that.
pub(super) struct Share {
    /// When the cycle began.
    cycle: Instant,
    pub bytes: usize,
    pub steps: usize,
    /// Whether the worker has noted that the connection needs the next cycle too.
    pub is_held_back: bool,
}

impl Share {
    pub(super) fn of(cycle: Instant) -> Self {
        Self { cycle, bytes: BYTES_A_CYCLE, steps: STEPS_A_CYCLE, is_held_back: false }
    }

    /// Makes it whole again, if `cycle` is a new one.
    pub(super) fn renew(&mut self, cycle: Instant) {
        if self.cycle != cycle {
            *self = Self::of(cycle);
        }
    }
}

/// Names a client among its worker's. A slot is reused, but never with the same generation, so a reply or a wake-up that
/// is late finds no other client there.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ClientKey {
    pub slot: usize,
    pub generation: u64,
}

/// Everything that belongs to one connection, and moves with it from worker to worker.
pub(super) struct Client {
    pub socket: Socket,
    pub connection: Connection,
    pub permit: ConnectionPermit,
    /// Its hello may be a browser's, and it has yet to upload.
    pub is_new_browser: bool,
    /// A request of its has succeeded.
    pub is_reused: bool,
    pub share: Share,
    /// It has one once it is reused.
    pub seat: Option<Seat>,
    pub generation: u64,
}

/// A client, and the waker that tells its worker to serve it.
pub(super) struct Hosted {
    pub client: Client,
    pub waker: Waker,
}

/// The buffers through which all of a worker's connections are read.
pub(super) struct ReadBuffers {
    /// Room for a connection's partial record, and behind that for what is read.
    ciphertext: Box<[u8]>,
    pub plaintext: Vec<u8>,
}

impl ReadBuffers {
    pub(super) fn new() -> Self {
        Self { ciphertext: vec![0; MAX_PARTIAL_BYTES + READ_BYTES].into(), plaintext: Vec::new() }
    }

    /// Room for one read.
    pub(super) fn scratch(&mut self, pressure: Pressure) -> &mut [u8] {
        let len = if pressure == Pressure::Easy { READ_BYTES } else { SMALL_BYTES };
        &mut self.ciphertext[MAX_PARTIAL_BYTES..][..len]
    }
}

impl Client {
    /// Lets the connection make what progress it can, and reads up to about `most` bytes for it. Returns how many it has
    /// read. An I/O error closes it, and is not logged, since it concerns only that client.
    pub(super) fn serve(&mut self, buffers: &mut ReadBuffers, most: usize, turn: &mut Turn<'_>) -> usize {
        let mut read_bytes = 0;
        if self.pump(buffers, most, &mut read_bytes, turn).is_err() || self.is_spent(turn) {
            self.connection.cut_off(turn);
            turn.wire.clear();
        }
        if self.connection.is_cut_off() {
            self.socket.give_up();
        }
        self.update_permit(turn.now);
        read_bytes
    }

    /// Whether nothing can be sent, and nothing is left to read. What came before a reset may end an upload.
    fn is_spent(&self, turn: &Turn<'_>) -> bool {
        let Self { socket, connection, .. } = self;
        let will_read =
            || socket.is_readable && (connection.wants_input(turn) || connection.has_large_body());
        socket.is_broken && !connection.has_backlog() && !will_read()
    }

    fn update_permit(&mut self, now: Instant) {
        let (wait, holding) = self.connection.standing(self.socket.unsent_bytes(), now);
        self.permit.update(wait, holding, now);
    }

    fn pump(
        &mut self,
        buffers: &mut ReadBuffers,
        most: usize,
        read_bytes: &mut usize,
        turn: &mut Turn<'_>,
    ) -> io::Result<()> {
        loop {
            if let Err(TurnedAway) = self.connection.advance(&mut buffers.plaintext, turn) {
                self.permit.table().turn_away_for_memory(turn.now);
            }
            let was_blocked = turn.unsent_bytes > 0;
            match self.socket.send(turn.wire, self.connection.has_stopped_sending()) {
                Ok(bytes) => self.connection.note_read(bytes),
                Err(_) => self.socket.note_broken(),
            }
            turn.wire.clear();
            turn.unsent_bytes = self.socket.unsent_bytes();
            if was_blocked && turn.unsent_bytes == 0 {
                continue;
            }
            if *read_bytes >= most || !self.socket.is_readable || !self.connection.wants_input(turn) {
                return Ok(());
            }
            if *read_bytes > 0 {
                self.update_permit(turn.now);
                turn.pressure = self.permit.table().pressure();
            }
            match self.socket.read(buffers.scratch(turn.pressure))? {
                None => return Ok(()),
                Some(0) => self.connection.end_input(),
                Some(len) => {
                    *read_bytes += len;
                    let was_handshaking = self.connection.is_handshaking();
                    let input = (&mut buffers.ciphertext[..MAX_PARTIAL_BYTES + len], MAX_PARTIAL_BYTES);
                    if let Err(error) = self.connection.decrypt(input, &mut buffers.plaintext, turn.wire)
                        && was_handshaking
                    {
                        self.permit.table().handshakes.note_error(&error);
                    }
                }
            }
        }
    }

    /// Whether another worker can take it over.
    pub(super) fn can_move(&self) -> bool {
        self.connection.is_detached() && self.socket.unsent_bytes() == 0
    }

    /// Whether nothing is left to do but to close its socket.
    pub(super) fn is_finished(&self) -> bool {
        self.connection.is_finished() && self.socket.unsent_bytes() == 0
    }
}

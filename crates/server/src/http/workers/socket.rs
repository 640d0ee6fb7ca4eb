//! A socket that never blocks, in as few system calls as the bytes allow.

use std::{
    io::{self, ErrorKind, Read},
    net::Shutdown,
};

use mio::{Interest, Registry, Token, event::Event, net::TcpStream};
use socket2::SockRef;

/// A socket with its readiness, and the bytes that it has not yet taken.
pub(super) struct Socket {
    stream: TcpStream,
    /// Events are edge-triggered, so this remembers whether any bytes may be left.
    pub is_readable: bool,
    /// The client has closed its half, which a short read does not show.
    pub is_ending: bool,
    /// A send has failed.
    pub is_broken: bool,
    /// Sockets nearly always take a whole reply, so the others are never watched for room.
    watches_writes: bool,
    is_shut: bool,
    unsent: Vec<u8>,
}

impl Socket {
    pub(super) fn new(stream: TcpStream) -> Self {
        Self {
            stream,
            is_readable: true,
            is_ending: false,
            is_broken: false,
            watches_writes: false,
            is_shut: false,
            unsent: Vec::new(),
        }
    }

    pub(super) fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        self.watches_writes = false;
        registry.register(&mut self.stream, token, Interest::READABLE)
    }

    pub(super) fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut self.stream)
    }

    /// Asks to be told when there is room, if bytes are left unsent.
    pub(super) fn watch_writes_if_full(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        if !self.unsent.is_empty() && !std::mem::replace(&mut self.watches_writes, true) {
            registry.reregister(&mut self.stream, token, Interest::READABLE | Interest::WRITABLE)?;
        }
        Ok(())
    }

    /// Records the readiness that an event reports.
    pub(super) fn note(&mut self, event: &Event) {
        self.is_ending |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.is_ending;
    }

    /// Reads once. It is `None` if nothing has arrived, and zero at the end of the stream.
    pub(super) fn read(&mut self, buffer: &mut [u8]) -> io::Result<Option<usize>> {
        self.is_readable = false;
        let len = unless_blocked(self.stream.read(buffer))?;
        self.is_readable = len.is_some_and(|len| len == buffer.len() || (len > 0 && self.is_ending));
        Ok(len)
    }

    pub(super) fn unsent_bytes(&self) -> usize {
        self.unsent.len()
    }

    /// Sends what was left unsent and then `bytes`, and keeps what the socket will not take. With `is_last`, the stream's
    /// end follows them, in the same packet. Returns how many of the bytes that had been kept are sent.
    pub(super) fn send(&mut self, bytes: &[u8], is_last: bool) -> io::Result<usize> {
        if self.is_shut {
            return Ok(0);
        }
        // `send` skips the file layer that `write` goes through.
        let flags = libc::MSG_NOSIGNAL | if is_last { libc::MSG_MORE } else { 0 };
        let send = |bytes: &[u8]| match bytes {
            [] => Ok(0),
            _ => unless_blocked(SockRef::from(&self.stream).send_with_flags(bytes, flags))
                .map(Option::unwrap_or_default),
        };
        let kept_bytes = send(&self.unsent)?;
        if kept_bytes == self.unsent.len() {
            self.unsent = bytes[send(bytes)?..].to_vec();
        } else {
            self.unsent.drain(..kept_bytes);
            self.unsent.extend_from_slice(bytes);
        }
        if is_last && self.unsent.is_empty() {
            self.is_shut = true;
            self.stream.shutdown(Shutdown::Write)?;
        }
        Ok(kept_bytes)
    }

    /// Notes that a send has failed. What has arrived can still be read.
    pub(super) fn note_broken(&mut self) {
        self.give_up();
        (self.is_broken, self.is_ending, self.is_readable) = (true, true, true);
    }

    /// Gives up what is unsent, and sends nothing more.
    pub(super) fn give_up(&mut self) {
        (self.unsent, self.is_shut) = (Vec::new(), true);
    }

    /// Closes it. Unread bytes, such as the client's own `close_notify`, would make that a reset, and some systems then
    /// drop a reply that they have received. So they are first read into `scratch`.
    pub(super) fn close(mut self, scratch: &mut [u8]) {
        _ = self.stream.read(scratch);
    }
}

fn unless_blocked(outcome: io::Result<usize>) -> io::Result<Option<usize>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        outcome => outcome.map(Some),
    }
}

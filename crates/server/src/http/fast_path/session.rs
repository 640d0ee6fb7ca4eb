//! TLS on a socket that never blocks, in as few system calls as the bytes allow.

use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};

use mio::{event::Event, net::TcpStream};
use rustls::ServerConnection;
use socket2::SockRef;

use crate::tls::{self, Agreement};

/// The most that is read for one request, which is several times what any plain one takes. Padding and key
/// updates could spread a request over any number of bytes, while the worker's other connections wait.
const MAX_READ_BYTES: usize = 64 << 10;

/// A socket, and the TLS state on top of it.
pub(super) struct Session {
    socket: Socket,
    tls: ServerConnection,
    /// Whether bytes have been read that `tls` has not yet looked at.
    has_records: bool,
    /// The bytes read since the last reply.
    read_bytes: usize,
    /// The socket is closed straight after the next reply, which can then share a packet with the FIN.
    pub ends_with_next_write: bool,
}

/// A socket with its readiness. Events are edge-triggered, so this remembers whether any bytes may be left.
struct Socket {
    stream: TcpStream,
    is_readable: bool,
    /// The client has closed its half, which a short read does not show.
    is_ending: bool,
    /// The flags for `send`.
    send_flags: i32,
}

impl Session {
    pub(super) fn new(stream: TcpStream, tls: ServerConnection) -> Self {
        Self {
            socket: Socket { stream, is_readable: true, is_ending: false, send_flags: 0 },
            tls,
            has_records: false,
            read_bytes: 0,
            ends_with_next_write: false,
        }
    }

    pub(super) fn stream(&mut self) -> &mut TcpStream {
        &mut self.socket.stream
    }

    pub(super) fn into_parts(self) -> (TcpStream, ServerConnection) {
        (self.socket.stream, self.tls)
    }

    pub(super) fn is_handshaking(&self) -> bool {
        self.tls.is_handshaking()
    }

    /// How many bytes have been read since the last reply.
    pub(super) fn read_bytes(&self) -> usize {
        self.read_bytes
    }

    /// Makes the next read ask the kernel, though no event has told of new bytes.
    pub(super) fn assume_readable(&mut self) {
        self.socket.is_readable = true;
    }

    /// Whether [`Self::receive`] reads no more of this request.
    pub(super) fn has_read_too_much(&self) -> bool {
        self.read_bytes > MAX_READ_BYTES
    }

    /// Records the readiness that an event reports.
    pub(super) fn note(&mut self, event: &Event) {
        self.socket.is_ending |= event.is_read_closed() || event.is_error();
        self.socket.is_readable |= event.is_readable() || self.socket.is_ending;
    }

    /// Reads once, and shows the bytes to `see`. Returns false if there were none.
    pub(super) fn read(&mut self, see: impl FnMut(&[u8])) -> io::Result<bool> {
        if !self.socket.is_readable {
            return Ok(false);
        }
        match self.tls.read_tls(&mut Seen(&mut self.socket, see)) {
            Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
            Ok(len) => {
                self.has_records = true;
                self.read_bytes += len;
                Ok(true)
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Acts on what has been read. A ClientHello among it may use `agreement`.
    pub(super) fn process(&mut self, agreement: Option<Agreement>) -> io::Result<()> {
        if std::mem::take(&mut self.has_records)
            && let Err(error) = tls::with_agreement(agreement, || self.tls.process_new_packets())
        {
            // The alert tells the client why.
            _ = self.flush();
            return Err(io::Error::new(ErrorKind::InvalidData, error));
        }
        Ok(())
    }

    /// Appends a record's plaintext to `out`, reading if need be. Returns false if none has arrived.
    /// `may_read` is asked before each read, with the bytes read since the last reply.
    pub(super) fn receive(
        &mut self,
        out: &mut Vec<u8>,
        mut may_read: impl FnMut(usize) -> bool,
    ) -> io::Result<bool> {
        loop {
            self.process(None)?;
            let mut reader = self.tls.reader();
            match reader.fill_buf() {
                Ok([]) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(plaintext) => {
                    let len = plaintext.len();
                    out.extend_from_slice(plaintext);
                    reader.consume(len);
                    return Ok(true);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(error) => return Err(error),
            }
            // A client that does not read what it is sent is not listened to either.
            if !self.flush()?
                || self.has_read_too_much()
                || !may_read(self.read_bytes)
                || !self.read(|_| {})?
            {
                return Ok(false);
            }
        }
    }

    /// Queues `plaintext` for the next flush.
    pub(super) fn send(&mut self, plaintext: &[u8], is_last: bool) -> io::Result<()> {
        self.read_bytes = 0;
        if self.ends_with_next_write {
            self.socket.send_flags |= libc::MSG_MORE;
        }
        self.tls.writer().write_all(plaintext)?;
        if is_last {
            self.tls.send_close_notify();
        }
        Ok(())
    }

    pub(super) fn has_unsent(&self) -> bool {
        self.tls.wants_write()
    }

    /// Writes what is queued. Returns false if the socket would not take everything.
    pub(super) fn flush(&mut self) -> io::Result<bool> {
        while self.has_unsent() {
            match self.tls.write_tls(&mut self.socket) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                written => drop(written?),
            }
        }
        Ok(true)
    }
}

/// A reader of the socket that shows what it reads to a function.
struct Seen<'a, F>(&'a mut Socket, F);

impl<F: FnMut(&[u8])> Read for Seen<'_, F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Self(socket, see) = self;
        socket.is_readable = false;
        let len = socket.stream.read(buffer)?;
        socket.is_readable = len == buffer.len() || socket.is_ending;
        see(&buffer[..len]);
        Ok(len)
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        send(SockRef::from(&self.stream), parts, self.send_flags)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Writes to a socket with `send` or `sendmsg`, which skip the file layer that `writev` goes through.
pub(super) fn send(socket: SockRef<'_>, parts: &[IoSlice<'_>], flags: i32) -> io::Result<usize> {
    let flags = flags | libc::MSG_NOSIGNAL;
    match parts {
        [part] => socket.send_with_flags(part, flags),
        _ => socket.send_vectored_with_flags(parts, flags),
    }
}

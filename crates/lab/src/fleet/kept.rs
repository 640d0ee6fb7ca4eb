//! A worker's kept HTTP/1.1 connections, served in one loop that is polled at intervals.
//!
//! A pooled fleet has tens of thousands of uploads under way, so whatever a reply touches is no longer in the
//! cache. Here that is only its connection and its upload: there is no task, timer or waker for either. And since no
//! thread waits on these sockets, a node on the same machine does not pay for waking the fleet.

use std::{
    io::{self, BufRead, ErrorKind, Read, Write},
    os::fd::AsRawFd,
    time::{Duration, Instant},
};

use bytes::Bytes;
use client::http::Error;
use http::Response;
use mio::{Events, Interest, Poll, Token, net::TcpStream};
use rustls::ClientConnection;
use tokio_util::either::Either;

use super::{
    endpoint::{MAX_REPLY_BYTES, Stream},
    http1,
};

/// The most sockets that one call of `epoll_wait` names.
const EVENTS_A_CALL: usize = 1024;
/// Requests are checked for their timeout this many times within it.
const SWEEPS_A_TIMEOUT: u32 = 8;

/// One connection. Whoever holds it has it idle, and dropping it closes it.
pub(super) struct Kept {
    socket: TcpStream,
    tls: Option<ClientConnection>,
    /// What the socket has had no room for.
    unsent: Vec<u8>,
    /// The start of a response.
    received: Vec<u8>,
}

/// How a request ended: with a response, and with its connection if that can take another.
pub(super) type Ending = Result<(Response<Bytes>, Option<Box<Kept>>), Error>;

/// The requests that are under way, each with a `W` that says who waits for it.
pub(super) struct Pool<W> {
    poll: Poll,
    events: Events,
    /// By the numbers of the sockets.
    places: Vec<Place<W>>,
    under_way: usize,
    timeout: Duration,
    next_sweep: Instant,
    /// Room for one request, in the clear and encrypted.
    buffers: [Vec<u8>; 2],
    ended: Vec<(W, Ending)>,
}

enum Place<W> {
    Idle,
    /// The node has sent something unasked, which is usually that it is closing.
    Disturbed,
    Busy {
        connection: Box<Kept>,
        waiter: W,
        sent: Instant,
    },
}

impl<W> Pool<W> {
    /// A pool in which a request fails once it has had no response for `timeout`.
    pub(super) fn new(timeout: Duration) -> io::Result<Self> {
        Ok(Self {
            poll: Poll::new()?,
            events: Events::with_capacity(EVENTS_A_CALL),
            places: Vec::new(),
            under_way: 0,
            timeout,
            next_sweep: Instant::now(),
            buffers: Default::default(),
            ended: Vec::new(),
        })
    }

    /// Takes over a connection that has finished its handshake.
    pub(super) fn adopt(&mut self, stream: Stream) -> io::Result<Box<Kept>> {
        let (socket, tls) = match stream {
            Either::Left(stream) => {
                let (socket, mut tls) = stream.into_inner();
                tls.set_buffer_limit(None);
                (socket, Some(tls))
            }
            Either::Right(socket) => (socket, None),
        };
        let socket = TcpStream::from_std(socket.into_std()?);
        let mut kept = Box::new(Kept { socket, tls, unsent: Vec::new(), received: Vec::new() });
        let place = kept.place();
        self.poll.registry().register(
            &mut kept.socket,
            Token(place),
            Interest::READABLE | Interest::WRITABLE,
        )?;
        self.places.resize_with(self.places.len().max(place + 1), || Place::Idle);
        self.places[place] = Place::Idle;
        Ok(kept)
    }

    /// Whether an idle connection was still fit for a request at the last [`Self::poll`].
    pub(super) fn is_reusable(&self, idle: &mut Kept) -> bool {
        matches!(self.places[idle.place()], Place::Idle)
            || (matches!(idle.receive(), Ok(None)) && idle.received.is_empty())
    }

    /// Whether no request is under way, or waits to be handed back by [`Self::poll`].
    pub(super) fn is_idle(&self) -> bool {
        self.under_way == 0 && self.ended.is_empty()
    }

    /// Puts a request together, for [`Self::send`]. `head` lacks only `Content-Length` and the empty line.
    pub(super) fn compose(&mut self, head: &[u8], body: &[u8]) {
        self.buffers[0].clear();
        http1::write_request(&mut self.buffers[0], head, body);
    }

    /// Sends the request that was last composed.
    pub(super) fn send(&mut self, mut connection: Box<Kept>, waiter: W, now: Instant) {
        if let Err(error) = connection.send(&mut self.buffers) {
            return self.ended.push((waiter, Err(Error::Broken(error.to_string()))));
        }
        let place = connection.place();
        self.places[place] = Place::Busy { connection, waiter, sent: now };
        self.under_way += 1;
    }

    /// Reads what has arrived, without waiting, and returns the requests that have ended.
    pub(super) fn poll(&mut self, now: Instant) -> Vec<(W, Ending)> {
        let mut ready = Vec::new();
        // It fails only if it is interrupted, and the next call then makes up for it.
        while self.poll.poll(&mut self.events, Some(Duration::ZERO)).is_ok() {
            let before = ready.len();
            ready.extend(self.events.iter().map(|it| (it.token().0, it.is_readable(), it.is_read_closed())));
            if ready.len() - before < EVENTS_A_CALL {
                break;
            }
        }
        self.ended.reserve(ready.len());
        for (place, is_readable, is_closed) in ready {
            match &mut self.places[place] {
                Place::Busy { connection, .. } => match connection.advance() {
                    Ok(None) => {}
                    Ok(Some((response, is_kept))) => self.end(place, Ok((response, is_kept && !is_closed))),
                    Err(error) => self.end(place, Err(Error::Broken(error.to_string()))),
                },
                idle if is_readable || is_closed => *idle = Place::Disturbed,
                _ => {}
            }
        }
        if now >= self.next_sweep {
            self.next_sweep = now + self.timeout / SWEEPS_A_TIMEOUT;
            for place in 0..self.places.len() {
                if matches!(self.places[place], Place::Busy { sent, .. } if now - sent >= self.timeout) {
                    self.end(place, Err(Error::Timeout(self.timeout)));
                }
            }
        }
        std::mem::take(&mut self.ended)
    }

    fn end(&mut self, place: usize, outcome: Result<(Response<Bytes>, bool), Error>) {
        let Place::Busy { connection, waiter, .. } = std::mem::replace(&mut self.places[place], Place::Idle)
        else {
            unreachable!("only a request that is under way can end");
        };
        self.under_way -= 1;
        self.ended
            .push((waiter, outcome.map(|(response, is_kept)| (response, is_kept.then_some(connection)))));
    }
}

impl Kept {
    fn place(&self) -> usize {
        self.socket.as_raw_fd() as usize
    }

    fn send(&mut self, [request, records]: &mut [Vec<u8>; 2]) -> io::Result<()> {
        let Some(tls) = &mut self.tls else { return self.write(request) };
        records.clear();
        tls.writer().write_all(request)?;
        while tls.wants_write() {
            tls.write_tls(records)?;
        }
        self.write(records)
    }

    /// Writes as much as the socket takes, and keeps the rest.
    fn write(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            match self.socket.write(bytes) {
                Ok(written) => bytes = &bytes[written..],
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        self.unsent = bytes.into();
        Ok(())
    }

    /// Goes on with a request. Returns its response once that is whole, and whether the connection is kept.
    fn advance(&mut self) -> io::Result<Option<(Response<Bytes>, bool)>> {
        if let Some((response, is_kept)) = self.receive()? {
            return Ok(Some((response, is_kept && self.unsent.is_empty())));
        }
        let unsent = std::mem::take(&mut self.unsent);
        self.write(&unsent).map(|()| None)
    }

    /// Reads until a response is whole or the socket is empty.
    fn receive(&mut self) -> io::Result<Option<(Response<Bytes>, bool)>> {
        loop {
            let is_open = match self.read_once() {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
                is_open => is_open?,
            };
            if let Some((response, is_kept)) = http1::parse(&self.received)? {
                self.received = Vec::new();
                return Ok(Some((response, is_kept && is_open)));
            } else if !is_open {
                return Err(io::Error::other("connection closed before message completed"));
            } else if self.received.len() > MAX_REPLY_BYTES {
                return Err(io::Error::other("the response is too large"));
            }
        }
    }

    /// Adds one read's bytes to `received`, and returns whether the connection is still open.
    fn read_once(&mut self) -> io::Result<bool> {
        let Some(tls) = &mut self.tls else {
            let mut bytes = [0; http1::USUAL_REPLY_BYTES];
            let length = self.socket.read(&mut bytes)?;
            self.received.extend(&bytes[..length]);
            return Ok(length > 0);
        };
        let length = tls.read_tls(&mut self.socket)?;
        let state = tls.process_new_packets().map_err(io::Error::other)?;
        let mut reader = tls.reader();
        while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
            let length = plaintext.len();
            self.received.extend_from_slice(plaintext);
            reader.consume(length);
        }
        Ok(length > 0 && !state.peer_has_closed())
    }
}

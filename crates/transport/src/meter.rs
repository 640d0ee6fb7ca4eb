//! Asks the kernel how much of what a connection has sent has been acknowledged.
//!
//! What a program has written may wait in the socket's buffer for minutes, so its own writes do not show a request's progress.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use hyper::rt::{Read, ReadBufCursor, Write};
use hyper_rustls::MaybeHttpsStream;
use hyper_util::{
    client::legacy::connect::{Connected, Connection},
    rt::TokioIo,
};
use parking_lot::Mutex;
use tokio::net::TcpStream;

use crate::http::Sending;

pub(crate) type Stream = MaybeHttpsStream<TokioIo<TcpStream>>;

/// Reads one connection's counters. Only Linux has them.
#[derive(Clone)]
pub(crate) struct Meter(Arc<Mutex<Option<Open>>>);

/// A socket that has not been closed, and its totals when its last request ended.
struct Open {
    socket: kernel::Socket,
    before: Sending,
}

impl Meter {
    /// How far the current request has come, and how long ago the last acknowledgement came. If it `has_ended`, whatever
    /// follows counts for the next.
    pub(crate) fn read(&self, has_ended: bool) -> Option<(Sending, Duration)> {
        let mut open = self.0.lock();
        let Open { socket, before } = open.as_mut()?;
        let (total, silence) = kernel::read(*socket)?;
        let bytes = total.bytes.saturating_sub(before.bytes);
        let sending = Sending { bytes, took: total.took.saturating_sub(before.took), ..total };
        if has_ended {
            *before = total;
        }
        Some((sending, silence))
    }
}

/// A connection that gives its [`Meter`], if it has one, to each request that uses it.
pub(crate) struct Metered {
    stream: Stream,
    meter: Option<Meter>,
}

impl Metered {
    pub(crate) fn new(stream: Stream, has_meter: bool) -> Self {
        let socket = kernel::socket_of(match &stream {
            MaybeHttpsStream::Http(plain) => plain.inner(),
            MaybeHttpsStream::Https(tls) => tls.inner().get_ref().0.inner().inner(),
        });
        let open =
            has_meter.then(|| kernel::read(socket)).flatten().map(|(before, _)| Open { socket, before });
        Self { stream, meter: open.map(|open| Meter(Arc::new(Mutex::new(Some(open))))) }
    }
}

impl Drop for Metered {
    /// The socket's number is about to be free for another file.
    fn drop(&mut self) {
        self.meter.iter().for_each(|meter| *meter.0.lock() = None);
    }
}

impl Connection for Metered {
    fn connected(&self) -> Connected {
        self.meter.iter().cloned().fold(self.stream.connected(), Connected::extra)
    }
}

impl Read for Metered {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buf: ReadBufCursor) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buf)
    }
}

impl Write for Metered {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, buf: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, buf)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bufs: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(all(target_os = "linux", any(target_env = "gnu", target_env = "musl")))]
mod kernel {
    use std::os::fd::{AsRawFd, RawFd};

    use super::{Duration, Sending, TcpStream};

    pub(super) type Socket = RawFd;

    pub(super) fn socket_of(stream: &TcpStream) -> Socket {
        stream.as_raw_fd()
    }

    /// The socket's totals, and the time since its last acknowledgement. An old kernel leaves zeros for what it lacks.
    #[allow(unsafe_code)]
    pub(super) fn read(socket: Socket) -> Option<(Sending, Duration)> {
        let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: `tcp_info` holds only integers, so any bytes are valid for it, and the kernel writes at most `length` of them.
        let (status, info) = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let to = (&raw mut info).cast();
            (libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, to, &raw mut length), info)
        };
        let sending = Sending {
            // What has arrived behind a lost packet is acknowledged only selectively.
            bytes: info.tcpi_bytes_acked + u64::from(info.tcpi_sacked) * u64::from(info.tcpi_snd_mss),
            took: Duration::from_micros(info.tcpi_busy_time),
            round_trip: Duration::from_micros(info.tcpi_min_rtt.min(info.tcpi_rtt).into()),
        };
        (status == 0).then_some((sending, Duration::from_millis(info.tcpi_last_ack_recv.into())))
    }
}

#[cfg(not(all(target_os = "linux", any(target_env = "gnu", target_env = "musl"))))]
mod kernel {
    use super::{Duration, Sending, TcpStream};

    #[derive(Clone, Copy)]
    pub(super) struct Socket;

    pub(super) fn socket_of(_: &TcpStream) -> Socket {
        Socket
    }

    pub(super) fn read(_: Socket) -> Option<(Sending, Duration)> {
        None
    }
}

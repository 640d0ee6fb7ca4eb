//! Starting a fleet's child processes, and talking with them over a socket that is their standard input.
//!
//! Both ends are the same build, and on the same machine.

use std::{
    io,
    os::fd::{AsFd, OwnedFd},
    path::Path,
    process::Stdio,
    time::Duration,
};

use anyhow::Context;
use bytes::Bytes;
use futures::{Stream, StreamExt};
use rustix::time::{ClockId, clock_gettime};
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    net::{
        UnixStream,
        unix::{OwnedReadHalf, OwnedWriteHalf},
    },
    process::{Child, Command},
};
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};

/// The longest message. A fleet's last counts hold a total for each position of each bucket of each task.
const MAX_MESSAGE_BYTES: usize = 1 << 30;

/// Runs the hidden `command` of the `splitsum` at `binary`, and returns this end of its socket.
pub(super) fn spawn(binary: &Path, command: &str) -> io::Result<(UnixStream, Child)> {
    let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
    ours.set_nonblocking(true)?;
    let mut child = Command::new(binary);
    child.arg(command).stdin(OwnedFd::from(theirs)).stdout(Stdio::null());
    // Ctrl-C must not reach it, because the fleet then still waits for the uploads under way.
    Ok((UnixStream::from_std(ours)?, child.process_group(0).spawn()?))
}

/// In a child, its end of the socket.
pub(super) fn parent() -> anyhow::Result<UnixStream> {
    let socket = std::os::unix::net::UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    socket.local_addr().context("only a fleet runs this command")?;
    socket.set_nonblocking(true)?;
    Ok(UnixStream::from_std(socket)?)
}

/// The time on a clock that all of this machine's processes share.
pub(super) fn now() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().expect("the clock counts up from zero")
}

pub(super) type Reader = FramedRead<OwnedReadHalf, LengthDelimitedCodec>;
pub(super) type Writer = FramedWrite<OwnedWriteHalf, LengthDelimitedCodec>;

pub(super) fn split(socket: UnixStream) -> (Reader, Writer) {
    let (reader, writer) = socket.into_split();
    let codec = LengthDelimitedCodec::builder().max_frame_length(MAX_MESSAGE_BYTES).new_codec();
    (FramedRead::new(reader, codec.clone()), FramedWrite::new(writer, codec))
}

pub(super) fn encode(message: impl Serialize) -> io::Result<Bytes> {
    postcard::to_stdvec(&message).map(Bytes::from).map_err(io::Error::other)
}

/// The messages that arrive, until the other end closes.
pub(super) fn incoming<T: DeserializeOwned>(
    reader: &mut Reader,
) -> impl Stream<Item = io::Result<T>> + Unpin {
    reader.map(|frame| postcard::from_bytes(&frame?).map_err(io::Error::other))
}

/// For `#[serde(with)]`: an instant travels as its time by [`now`].
pub(super) mod instant {
    use std::{
        sync::LazyLock,
        time::{Duration, Instant},
    };

    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    /// The instant at which that clock read zero.
    static ZERO: LazyLock<Instant> = LazyLock::new(|| Instant::now() - super::now());

    pub(in crate::fleet) fn serialize<S: Serializer>(instant: &Instant, to: S) -> Result<S::Ok, S::Error> {
        (*instant - *ZERO).serialize(to)
    }

    pub(in crate::fleet) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Instant, D::Error> {
        Ok(*ZERO + Duration::deserialize(from)?)
    }
}

//! Writing into a pipe or a socket, so that a later process can tell how much was written.
//!
//! A process can be killed between a write and any note of it. But `sendfile` stores its progress through a pointer before it
//! returns, and here that points into a file's shared pages. So the kernel makes the note, in the same call as the write.
//!
//! A write into a full pipe could still be cut off. So the pipe is first given room for the whole text, which then goes in
//! with that one call, or not at all. So is a socket, for a text that the kernel moves in one step.

use std::{
    fs::File,
    io::{self, Write, stdout},
    os::{fd::AsFd, unix::fs::FileExt},
    time::Duration,
};

use memmap2::MmapOptions;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fs::{MemfdFlags, memfd_create, sendfile},
    io::{Errno, ioctl_fionread},
    net::sockopt::{set_socket_send_buffer_size, socket_send_buffer_size},
    pipe::{PIPE_BUF, fcntl_getpipe_size, fcntl_setpipe_size},
};

const COUNT_BYTES: usize = size_of::<u64>();
/// What a pipe holds by default. A text goes in only if no more than this is then unread, or only a few lines besides it,
/// since a reader that dies loses what is unread.
const USUAL_PIPE_BYTES: usize = 64 << 10;
/// The room that a pipe is given besides the text. It holds those bytes even if their pages are a quarter full.
const SPARE_BYTES: usize = 4 * USUAL_PIPE_BYTES;
/// How much of a socket's buffer one byte may take up. Each segment is charged for its bookkeeping too, and a reader with a
/// small window makes them short.
const SOCKET_CHARGE: usize = 5;
/// How often a pipe that has no room is looked at again. The kernel tells only of room for one page.
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// If `out` is a socket, waits until it takes `len` bytes at once, or has lost its reader.
///
/// `sendfile` fills a socket through a usual pipe, and a kill takes effect between two loads. So no room helps a longer text.
fn await_room_in_socket(out: impl AsFd, len: usize) {
    let Some(size) = socket_send_buffer_size(&out).ok().filter(|_| len <= USUAL_PIPE_BYTES) else { return };
    let await_writable = || while poll(&mut [PollFd::new(&out, PollFlags::OUT)], None) == Err(Errno::INTR) {};
    // A socket is writable only while a third of its buffer is free.
    let room = SOCKET_CHARGE * len;
    if size > 3 * room {
        return await_writable();
    }
    // So the wait is for a small buffer, which is then enlarged. The kernel doubles the size that is set.
    _ = set_socket_send_buffer_size(&out, len / 2);
    await_writable();
    _ = set_socket_send_buffer_size(&out, (len + room) / 2);
}

/// If standard output is a pipe, waits until it takes `len` bytes at once, or has lost its reader.
fn await_room(len: usize) {
    let Ok(size) = fcntl_getpipe_size(stdout()) else { return await_room_in_socket(stdout(), len) };
    let grow = |wanted: usize| size >= wanted || fcntl_setpipe_size(stdout(), wanted).is_ok();
    if len <= PIPE_BUF {
        return;
    }
    // The system limits a pipe's size, by default to 1 MB. With less room to spare, the pipe must be empty.
    let most_unread = if grow(len + SPARE_BYTES) {
        USUAL_PIPE_BYTES.saturating_sub(len).max(PIPE_BUF)
    } else if grow(len) {
        0
    } else {
        return;
    };
    let (out, pause) = (stdout(), Timespec::try_from(LOOK_EVERY).expect("it is short"));
    while ioctl_fionread(&out).is_ok_and(|unread| unread > most_unread as u64)
        && matches!(
            poll(&mut [PollFd::new(&out, PollFlags::empty())], Some(&pause)),
            Ok(0) | Err(Errno::INTR)
        )
    {}
}

/// A file that counts the bytes of one text that have been written to standard output. This process must have locked it.
pub(super) struct Counter<'a>(pub &'a File);

impl Counter<'_> {
    /// Sets the count to zero, durably.
    pub(super) fn reset(&self) -> io::Result<()> {
        self.0.write_all_at(&[0; COUNT_BYTES], 0)?;
        self.0.sync_data()
    }

    /// Whether all of `text` has been written since then.
    pub(super) fn covers(&self, text: &[u8]) -> bool {
        let mut count = [0; COUNT_BYTES];
        self.0.read_exact_at(&mut count, 0).is_ok() && u64::from_ne_bytes(count) == text.len() as u64
    }

    /// Writes `text` after a reset, and returns what is left of it. That is all of it if the system cannot count for this
    /// output or this file.
    pub(super) fn write<'t>(&self, text: &'t [u8]) -> io::Result<&'t [u8]> {
        // SAFETY: the file has this length since its reset, and its lock keeps every other follower from changing it.
        #[expect(unsafe_code)]
        let pages = unsafe { MmapOptions::new().len(COUNT_BYTES).map_mut(self.0) };
        let (Ok(mut pages), Ok(source)) = (pages, memfd_create("batch", MemfdFlags::CLOEXEC)) else {
            return Ok(text);
        };
        let mut source = File::from(source);
        source.write_all(text)?;
        let count: &mut u64 = bytemuck::from_bytes_mut(&mut pages);
        // The page is made writable now, since a process that is being killed may not wait for that.
        *count = std::hint::black_box(0);
        await_room(text.len());
        while let rest @ [_, ..] = &text[*count as usize..] {
            match sendfile(stdout(), &source, Some(count), rest.len()) {
                Ok(1..) | Err(Errno::INTR) => {}
                // An ordinary write then either works, or says what is wrong.
                Ok(0) | Err(_) => return Ok(rest),
            }
        }
        Ok(&[])
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::Read,
        net::{TcpListener, TcpStream},
    };

    use rustix::net::{SendFlags, send, sockopt::set_socket_recv_buffer_size};

    use super::*;

    #[test]
    fn a_socket_with_the_smallest_buffers_takes_each_text_at_once() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        set_socket_recv_buffer_size(&listener, 1).unwrap();
        let writer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        set_socket_send_buffer_size(&writer, 1).unwrap();
        let (mut reader, _) = listener.accept().unwrap();
        std::thread::spawn(move || {
            while reader.read(&mut [0; 1000]).is_ok_and(|len| len > 0) {
                std::thread::sleep(Duration::from_millis(1));
            }
        });
        for len in [46_000, 46_000, 100, USUAL_PIPE_BYTES, USUAL_PIPE_BYTES, 10_000] {
            await_room_in_socket(&writer, len);
            assert_eq!(send(&writer, &vec![0; len], SendFlags::DONTWAIT), Ok(len));
        }
    }
}

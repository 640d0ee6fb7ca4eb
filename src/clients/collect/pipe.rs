//! Writing into a pipe or a socket, so that a later process can tell how much was written.
//!
//! A process can be killed between a write and any note of it. But `sendfile` stores its progress through a pointer before it
//! returns, and here that points into a file's shared pages. So the kernel makes the note, in the same call as the write.

use std::{
    fs::File,
    io::{self, Write, stdout},
    os::unix::fs::FileExt,
};

use memmap2::MmapOptions;
use rustix::{
    fs::{MemfdFlags, memfd_create, sendfile},
    io::Errno,
};

const COUNT_BYTES: usize = size_of::<u64>();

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

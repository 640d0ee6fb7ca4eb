//! The calls by which a node changes its files.
//!
//! Every write of a log, a vote or a mark goes through [`Storage`], so that a test can see what was synced when, and
//! lose, tear or reorder the rest. Reads go straight to the files.

use std::fs::{self, File};
use std::io::{self, IoSlice};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use rustix::fs::{AtFlags, OFlags, StatxFlags};

use super::{files, pool};

/// The sizes in which a disk writes.
#[derive(Clone, Copy)]
pub(crate) struct Sectors {
    /// A direct write must start and end at a multiple of this.
    pub logical_bytes: u64,
    /// A write that is torn may spoil all of a sector of this size, even if it covered only a part.
    pub physical_bytes: u64,
}

/// A file system. A change may be lost in a power cut until its file, or for a name its folder, has been synced.
pub(crate) trait Storage: Send + Sync {
    /// The sectors of the disk that holds `file`.
    fn sectors(&self, file: &File) -> io::Result<Sectors>;
    /// Makes an empty file, in place of any that is there.
    fn create(&self, path: &Path) -> io::Result<File>;
    fn create_dir(&self, path: &Path) -> io::Result<()>;
    /// Opens a file for writes of whole sectors, from memory that is aligned to a page.
    fn open_direct(&self, path: &Path) -> io::Result<File>;
    /// Writes all of `parts`, back to back.
    fn write(&self, file: &File, offset: u64, parts: &mut [IoSlice]) -> io::Result<()>;
    fn set_len(&self, file: &File, bytes: u64) -> io::Result<()>;
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn remove(&self, path: &Path) -> io::Result<()>;
    /// Makes a file's contents and length durable.
    fn sync(&self, file: &File) -> io::Result<()>;
    /// Makes a folder's names durable.
    fn sync_dir(&self, dir: &Path) -> io::Result<()>;
    /// Has the next reads of a file come from the device, except for what waits to be written.
    fn drop_cached(&self, file: &File) -> io::Result<()> {
        Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?)
    }
}

/// A write that fails has lost no stored file, so its error must not pass for that of a sector which cannot be read.
fn of_writing(error: io::Error) -> io::Error {
    if files::is_device_error(&error) { files::as_failure(&error) } else { error }
}

/// The operating system's.
pub(crate) struct Kernel;

impl Storage for Kernel {
    /// A size that the kernel does not give, as on a file system with no device of its own, is zero.
    fn sectors(&self, file: &File) -> io::Result<Sectors> {
        let stat = rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN)?;
        let device = format!("/sys/dev/block/{}:{}", stat.stx_dev_major, stat.stx_dev_minor);
        // A partition's queue is its disk's.
        let physical = ["queue", "../queue"].into_iter().find_map(|queue| {
            fs::read_to_string(format!("{device}/{queue}/physical_block_size")).ok()?.trim().parse().ok()
        });
        Ok(Sectors { logical_bytes: stat.stx_dio_offset_align.into(), physical_bytes: physical.unwrap_or(0) })
    }

    fn create(&self, path: &Path) -> io::Result<File> {
        File::create(path)
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        fs::create_dir(path)
    }

    /// The writes bypass the page cache where the file system allows: they are seldom read back.
    fn open_direct(&self, path: &Path) -> io::Result<File> {
        match File::options().write(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path) {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                File::options().write(true).open(path)
            }
            result => result,
        }
    }

    fn write(&self, file: &File, mut offset: u64, mut parts: &mut [IoSlice]) -> io::Result<()> {
        IoSlice::advance_slices(&mut parts, 0);
        while !parts.is_empty() {
            let written = rustix::io::retry_on_intr(|| rustix::io::pwritev(file, parts, offset))
                .map_err(|error| of_writing(error.into()))?;
            if written == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            offset += written as u64;
            IoSlice::advance_slices(&mut parts, written);
        }
        Ok(())
    }

    fn set_len(&self, file: &File, bytes: u64) -> io::Result<()> {
        file.set_len(bytes)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn sync(&self, file: &File) -> io::Result<()> {
        file.sync_data().map(|()| pool::note_progress()).map_err(of_writing)
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        File::open(dir)?.sync_all().map(|()| pool::note_progress()).map_err(of_writing)
    }
}

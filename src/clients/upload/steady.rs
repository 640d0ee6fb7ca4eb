//! Reading a file a second time, and getting the same bytes or an error.
//!
//! A file may be cut short or rewritten after its lines were checked, as when logs are rotated. Half a line is still a
//! number, and a report cannot be taken back. So the first reading keeps a hash of each block, and a later one hands on
//! only whole blocks that match.

use std::{
    cell::RefCell,
    fs::File,
    io::{self, Cursor, Read, Seek, SeekFrom},
};

/// The size of a block. A terabyte's hashes take 128 MB.
const BLOCK_BYTES: u64 = 256 << 10;

/// The bytes that a regular file had when it was opened.
pub(super) struct SteadyFile {
    file: File,
    len: u64,
    hashes: RefCell<Vec<blake3::Hash>>,
}

impl SteadyFile {
    pub(super) fn new(file: File) -> io::Result<Self> {
        Ok(Self { len: file.metadata()?.len(), file, hashes: RefCell::default() })
    }

    /// Reads from the start.
    pub(super) fn reader(&self) -> impl Read {
        Reader { file: self, next: 0, block: Cursor::default() }
    }

    /// The block with this number, which is empty past the end.
    fn block(&self, number: usize) -> io::Result<Vec<u8>> {
        let start = number as u64 * BLOCK_BYTES;
        let wanted = self.len.saturating_sub(start).min(BLOCK_BYTES);
        if wanted == 0 {
            return self.check_end().map(|()| Vec::new());
        }
        let block = self.read_at(start, wanted)?;
        let (hash, mut hashes) = (blake3::hash(&block), self.hashes.borrow_mut());
        if block.len() as u64 != wanted || hashes.get(number).is_some_and(|first| *first != hash) {
            return Err(io::Error::other("the file has been cut short or rewritten"));
        }
        if number == hashes.len() {
            hashes.push(hash);
        }
        Ok(block)
    }

    /// Lines that have been added are left out. But if the last line had no end, and has grown, it was half written.
    fn check_end(&self) -> io::Result<()> {
        let ends: [&[u8]; 2] = match encoding_rs::Encoding::for_bom(&self.read_at(0, 2)?) {
            Some((encoding, _)) if encoding == encoding_rs::UTF_16LE => [b"\r\0", b"\n\0"],
            Some((encoding, _)) if encoding == encoding_rs::UTF_16BE => [b"\0\r", b"\0\n"],
            _ => [b"\r", b"\n"],
        };
        let unit = ends[0].len();
        let around = self.read_at(self.len.saturating_sub(unit as u64), 2 * unit as u64)?;
        if around.len() > unit && !around.chunks(unit).any(|character| ends.contains(&character)) {
            return Err(io::Error::other("the file's last line is still being written"));
        }
        Ok(())
    }

    fn read_at(&self, start: u64, most: u64) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(most as usize);
        (&self.file).seek(SeekFrom::Start(start))?;
        (&self.file).take(most).read_to_end(&mut bytes).map(|_| bytes)
    }
}

struct Reader<'a> {
    file: &'a SteadyFile,
    /// The number of the block after `block`.
    next: usize,
    block: Cursor<Vec<u8>>,
}

impl Read for Reader<'_> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if self.block.position() == self.block.get_ref().len() as u64 {
            self.block = Cursor::new(self.file.block(self.next)?);
            self.next += 1;
        }
        self.block.read(out)
    }
}

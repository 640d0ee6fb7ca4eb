//! Appending to a collector's outputs, durably and without repeating what a killed run has written.

use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom, Write, stdout},
    os::{
        fd::{AsFd, AsRawFd},
        unix::fs::MetadataExt,
    },
    path::Path,
};

/// The record, or standard output. Only a regular file can be read back, so any other may get a text twice.
pub(super) struct Sink(File);

impl Sink {
    pub(super) fn standard() -> io::Result<Self> {
        Ok(Self(stdout().as_fd().try_clone_to_owned()?.into()))
    }

    pub(super) fn open(path: &Path) -> io::Result<Self> {
        File::options().append(true).open(path).map(Self)
    }

    pub(super) fn is_same_file(&self, other: &Self) -> io::Result<bool> {
        let (ours, theirs) = (self.0.metadata()?, other.0.metadata()?);
        Ok((ours.dev(), ours.ino()) == (theirs.dev(), theirs.ino()))
    }

    pub(super) fn truncate(&self, len: u64) -> io::Result<()> {
        self.0.set_len(len).and_then(|()| self.0.sync_data())
    }

    /// Its length, if it is a regular file.
    pub(super) fn len(&self) -> io::Result<Option<u64>> {
        self.0.metadata().map(|file| file.is_file().then_some(file.len()))
    }

    /// Appends what is missing of `text`, which a process began to append when the length was `begun_at`.
    pub(super) fn append_once(&self, text: &[u8], begun_at: Option<u64>) -> io::Result<()> {
        let Some((at, len)) = begun_at.zip(self.len()?) else { return self.append(text) };
        // Another user may have opened the file. If it has then grown by any other length, writing again loses nothing.
        let by_length = |_| if len == at + text.len() as u64 { text.into() } else { Vec::new() };
        self.append(missing(text, &self.read_from(at).unwrap_or_else(by_length)))
    }

    /// Appends the line `text`, less as much of it as the file is seen to end with.
    pub(super) fn append_unless_last(&self, text: &[u8]) -> io::Result<()> {
        let tail = self.len()?.and_then(|len| self.read_from(len.saturating_sub(text.len() as u64)).ok());
        let tail = tail.unwrap_or_default();
        self.append(missing(
            text,
            tail.split_inclusive(|&byte| byte == b'\n').next_back().unwrap_or_default(),
        ))
    }

    pub(super) fn append(&self, bytes: &[u8]) -> io::Result<()> {
        (&self.0).write_all(bytes)?;
        self.len()?.map_or(Ok(()), |_| self.0.sync_data())
    }

    /// The file, for reading. It is open only for writing, so it is opened again.
    pub(super) fn reopen(&self) -> io::Result<File> {
        File::open(format!("/proc/self/fd/{}", self.0.as_raw_fd()))
    }

    pub(super) fn read_from(&self, offset: u64) -> io::Result<Vec<u8>> {
        let mut file = self.reopen()?;
        let mut tail = Vec::new();
        file.seek(SeekFrom::Start(offset))?;
        file.read_to_end(&mut tail)?;
        Ok(tail)
    }
}

/// The part of `text` that `tail` lacks. Other programs may have added lines of their own to the same file.
pub(super) fn missing<'a>(text: &'a [u8], tail: &[u8]) -> &'a [u8] {
    if text.is_empty() || tail.windows(text.len()).any(|window| window == text) {
        &[]
    } else {
        text.strip_prefix(tail).unwrap_or(text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_the_file_lacks_is_appended() {
        for (tail, added) in
            [("", "a,1\n"), ("a,", "1\n"), ("a,1\n", ""), ("b\na,1\nc\n", ""), ("b\n", "a,1\n")]
        {
            let output = Sink(tempfile::tempfile().unwrap());
            output.append(format!("a,1\n{tail}").as_bytes()).unwrap();
            output.append_once(b"a,1\n", Some(4)).unwrap();
            assert_eq!(output.read_from(4).unwrap(), format!("{tail}{added}").as_bytes(), "{tail:?}");
        }
    }
}

//! Volumes: immutable files of an archive's rows, in the order of their keys.
//!
//! A volume is a tree of blocks. A leaf holds rows, and any other block the last key and the place of each of its children. So a
//! row is found in three or four reads, and only the volume's [`Label`] and one path to a leaf are in memory.
//!
//! Each block is encrypted with its offset as the nonce, under a key that is drawn for this volume and kept in its label. So a
//! stolen disk shows nothing, and a block from any other place or file is damage.

use std::{
    fs::File,
    io::{self, BufWriter, Write},
    iter,
    ops::RangeInclusive,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use state::{
    archive::{Archive, Key, Row},
    format::{append, decode},
};

use super::{Rows, Source, damage};

/// A block ends with the row that takes it to this size.
const BLOCK_BYTES: usize = 4000;
/// A label has up to this many samples, and a large volume's at least half as many.
const MOST_SAMPLES: usize = 128;
/// This many superseded rows count as one that is deleted, so that a volume stays until they are half of it. Late reports can
/// supersede all cold sums again and again.
const SUPERSEDED_SHARE: usize = 4;

/// All that a checkpoint's state says of a volume.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Label {
    pub number: u64,
    secret: [u8; 32],
    /// It ends the file.
    root: Place,
    levels: usize,
    keys: RangeInclusive<Key>,
    /// The least and the greatest [`Key::at`]. Most volumes have rows of all tasks, but of only a few hours.
    span: (u64, u64),
    /// The keys at equal steps through the file.
    pub samples: Vec<Key>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Place {
    offset: u64,
    len: u32,
}

pub(super) struct Volume {
    pub label: Label,
    file: File,
    cipher: LessSafeKey,
    /// Where the last read began. A query about many tasks makes a read for each in order, and most begin in the same leaf.
    bookmark: Mutex<Option<(Key, Vec<Bytes>)>>,
}

fn cipher(secret: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, secret).expect("32 bytes"))
}

fn nonce(offset: u64) -> Nonce {
    let mut bytes = [0; NONCE_LEN];
    bytes[..8].copy_from_slice(&offset.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}

fn path(dir: &Path, number: u64) -> PathBuf {
    dir.join(format!("{number}{}", multiraft::LASTING_SUFFIX))
}

impl Label {
    pub(super) fn path(&self, dir: &Path) -> PathBuf {
        path(dir, self.number)
    }

    pub(super) fn bytes(&self) -> u64 {
        self.root.offset + u64::from(self.root.len)
    }

    /// About how much of it holds rows that `archive` has deleted. Superseded ones count for less.
    pub(super) fn dead_bytes(&self, archive: &Archive) -> u64 {
        let superseded = self.samples.iter().filter(|key| archive.has_superseded(key)).count();
        let dead = self.samples.iter().filter(|key| archive.has_deleted(key)).count()
            + superseded / SUPERSEDED_SHARE;
        self.bytes() * dead as u64 / self.samples.len() as u64
    }
}

impl Volume {
    /// Opens a volume, and reads its root.
    pub(super) fn open(dir: &Path, label: Label) -> io::Result<Self> {
        let (file, cipher) = (File::open(label.path(dir))?, cipher(&label.secret));
        let volume = Self { file, cipher, label, bookmark: Mutex::default() };
        volume.block(volume.label.root).map(|_| volume)
    }

    /// Writes rows until they end or come to `most_bytes`, syncs them, and reads them back. It is `None` if there are none.
    pub(super) fn write(
        dir: &Path,
        number: u64,
        rows: &mut Rows<'_>,
        most_bytes: u64,
    ) -> io::Result<Option<Self>> {
        let Some((first, value)) = rows.next().transpose()? else { return Ok(None) };
        let secret = rand::random();
        let file = BufWriter::with_capacity(1 << 18, File::create_new(path(dir, number))?);
        let mut writer = Writer { file, cipher: cipher(&secret), offset: 0, open_blocks: Vec::new() };
        let (mut last, mut samples) = (first, Samples { keys: Vec::new(), step: 1 });
        let mut span = (first.at, first.at);
        for row in iter::once(Ok((first, value))).chain(rows) {
            let (key, value) = row?;
            writer.push(0, key, &value)?;
            samples.note(key, writer.offset + writer.open_blocks[0].len() as u64);
            (last, span) = (key, (span.0.min(key.at), span.1.max(key.at)));
            if writer.offset >= most_bytes {
                break;
            }
        }
        let (root, levels) = writer.finish(last)?;
        let volume = Self::open(
            dir,
            Label { number, secret, root, levels, keys: first..=last, span, samples: samples.keys },
        )?;
        volume.check(Key::ALL).map(|()| Some(volume))
    }

    /// Reads rows from the device, and not from memory, which would hide damage until the next reboot.
    pub(super) fn check(&self, keys: RangeInclusive<Key>) -> io::Result<()> {
        rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed)?;
        self.read_on(keys, || Ok(vec![self.block(self.label.root)?])).try_for_each(|row| row.map(drop))
    }

    fn block(&self, Place { offset, len }: Place) -> io::Result<Bytes> {
        let mut bytes = vec![0; len as usize];
        self.file.read_exact_at(&mut bytes, offset)?;
        let opened = self.cipher.open_in_place(nonce(offset), Aad::empty(), &mut bytes);
        let len = opened.map_err(|_| damage("is damaged"))?.len();
        bytes.truncate(len);
        Ok(bytes.into())
    }

    /// Goes to the next row from `first` on, and returns it with its length in the leaf. `path` has what is unread of each block,
    /// from the root down.
    fn seek(&self, path: &mut Vec<Bytes>, first: Key) -> io::Result<Option<(Row, usize)>> {
        loop {
            let is_leaf = path.len() == self.label.levels;
            let Some(block) = path.last_mut() else { return Ok(None) };
            let (mut unread, mut found) = (&block[..], None);
            while found.is_none() && !unread.is_empty() {
                let ((key, value), rest): ((Key, &[u8]), _) =
                    postcard::take_from_bytes(unread).map_err(|_| damage("is unreadable"))?;
                match key >= first {
                    true => found = Some(((key, block.slice_ref(value)), unread.len() - rest.len())),
                    false => unread = rest,
                }
            }
            block.advance(block.len() - unread.len());
            match found {
                None => _ = path.pop(),
                Some(_) if is_leaf => return Ok(found),
                Some(((_, child), len)) => {
                    block.advance(len);
                    path.push(self.block(decode(&child)?)?);
                }
            }
        }
    }

    /// The path to the first row from `first` on. A read that is repeated, as after a failure, goes to the file again.
    fn path_to(&self, first: Key) -> io::Result<Vec<Bytes>> {
        let bookmark = self.bookmark.lock().take().filter(|(at, _)| *at < first);
        let mut path =
            bookmark.map_or_else(|| self.block(self.label.root).map(|root| vec![root]), |it| Ok(it.1))?;
        self.seek(&mut path, first)?;
        *self.bookmark.lock() = Some((first, path.clone()));
        Ok(path)
    }

    /// The rows with these keys. `begin` gives a path that is not beyond them, once the first is asked for.
    fn read_on<'a>(
        &'a self,
        keys: RangeInclusive<Key>,
        begin: impl FnOnce() -> io::Result<Vec<Bytes>> + 'a,
    ) -> Rows<'a> {
        let (first, last) = keys.into_inner();
        let (least, greatest) = self.label.span;
        let is_of_another_time =
            (first.task, first.kind) == (last.task, last.kind) && (last.at < least || greatest < first.at);
        let overlaps =
            !is_of_another_time && first <= *self.label.keys.end() && *self.label.keys.start() <= last;
        let (mut begin, mut path) = (overlaps.then_some(begin), Vec::new());
        let mut next = move || {
            path.extend(begin.take().map(|begin| begin()).transpose()?.into_iter().flatten());
            let Some((row, len)) = self.seek(&mut path, first)? else { return Ok(None) };
            path.last_mut().expect("it ends with the row's leaf").advance(len);
            Ok(Some(row).filter(|(key, _)| *key <= last))
        };
        Box::new(iter::from_fn(move || next().transpose()).fuse())
    }
}

impl Source for Volume {
    fn read(&self, keys: RangeInclusive<Key>) -> Rows<'_> {
        let first = *keys.start();
        self.read_on(keys, move || self.path_to(first))
    }
}

struct Writer {
    file: BufWriter<File>,
    cipher: LessSafeKey,
    offset: u64,
    /// The last block of each level, from the leaves up.
    open_blocks: Vec<Vec<u8>>,
}

impl Writer {
    fn push(&mut self, level: usize, key: Key, value: &[u8]) -> io::Result<()> {
        self.open_blocks.resize(self.open_blocks.len().max(level + 1), Vec::new());
        let block = &mut self.open_blocks[level];
        // This is how postcard encodes a key and a slice, but it copies the value at once.
        *block = append(&(key, value.len()), std::mem::take(block));
        block.extend_from_slice(value);
        if block.len() >= BLOCK_BYTES { self.close(level, key) } else { Ok(()) }
    }

    fn close(&mut self, level: usize, last: Key) -> io::Result<()> {
        let place = self.write(level)?;
        self.push(level + 1, last, &append(&place, Vec::new()))
    }

    fn write(&mut self, level: usize) -> io::Result<Place> {
        let block = &mut self.open_blocks[level];
        self.cipher
            .seal_in_place_append_tag(nonce(self.offset), Aad::empty(), block)
            .expect("far below GCM's limit");
        self.file.write_all(block)?;
        let place = Place { offset: self.offset, len: block.len() as u32 };
        self.offset += block.len() as u64;
        block.clear();
        Ok(place)
    }

    /// Returns the root, and the number of levels.
    fn finish(mut self, last: Key) -> io::Result<(Place, usize)> {
        let mut level = 0;
        while level + 1 < self.open_blocks.len() {
            if !self.open_blocks[level].is_empty() {
                self.close(level, last)?;
            }
            level += 1;
        }
        let root = self.write(level)?;
        self.file.into_inner()?.sync_all().map(|()| (root, level + 1))
    }
}

/// The key at each multiple of `step` bytes.
struct Samples {
    keys: Vec<Key>,
    step: u64,
}

impl Samples {
    /// Notes a row that reaches as far as `end`.
    fn note(&mut self, key: Key, end: u64) {
        while self.keys.len() as u64 * self.step < end {
            self.keys.push(key);
            if self.keys.len() > MOST_SAMPLES {
                self.keys = self.keys.iter().copied().step_by(2).collect();
                self.step *= 2;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng, rngs::StdRng};
    use state::{TaskKey, archive::Kind};

    use super::*;

    #[test]
    fn any_range_of_a_volume_of_any_size_reads_as_the_map_that_it_was_written_from() {
        let (mut rng, dir) = (StdRng::seed_from_u64(1), tempfile::tempdir().unwrap());
        let key = |rng: &mut StdRng| Key {
            task: TaskKey(rng.random_range(0..50)),
            kind: Kind::Body,
            at: rng.random_range(0..1 << 40),
            stamp: 0,
        };
        let mut most_levels = 0;
        // With rows that each fill a block, some of these counts end just as a block of the next level does.
        let sizes =
            (1..300).map(|count| (count, 4000..4001)).chain([(1, 0..1), (3, 0..99_999), (40_000, 0..300)]);
        for (number, (count, lengths)) in (0..).zip(sizes) {
            let row = |_| (key(&mut rng), Bytes::from(vec![rng.random(); rng.random_range(lengths.clone())]));
            let model = BTreeMap::from_iter((0..count).map(row));
            let mut rows: Rows = Box::new(model.clone().into_iter().map(Ok));
            let volume = Volume::write(dir.path(), number, &mut rows, u64::MAX).unwrap().unwrap();
            assert_eq!(volume.label.bytes(), volume.file.metadata().unwrap().len());
            most_levels = most_levels.max(volume.label.levels);
            let held = *model.keys().nth(rng.random_range(0..count)).unwrap();
            let other = key(&mut rng);
            for keys in [Key::ALL, held..=held, other..=other, held.min(other)..=held.max(other)] {
                let expected = model.range(keys.clone()).map(|(&key, value)| (key, value.clone()));
                assert!(volume.read(keys).map(Result::unwrap).eq(expected));
            }
            std::fs::remove_file(volume.label.path(dir.path())).unwrap();
        }
        assert_eq!(most_levels, 3);
    }
}

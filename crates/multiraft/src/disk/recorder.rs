//! A disk for tests, which records every change and can then show what a power cut at any moment might have left.
//!
//! It keeps all that was synced. Of the rest, each sector of each write and each change of a name is kept or lost
//! by itself, so writes are lost, torn and reordered. A sector that was being written may also be left as noise. A
//! rename is whole or absent, and is durable once either of its folders has been synced.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, IoSlice};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rand::Rng;

use super::{Kernel, Sectors, Storage};

/// A file or a folder, whatever its name: its position in [`History::initial`].
type Inode = usize;
/// A name in a folder.
type Name = (Inode, OsString);

#[derive(Clone)]
enum Contents {
    File(Vec<u8>),
    Folder(BTreeMap<OsString, Inode>),
}

enum Change {
    Write {
        file: Inode,
        offset: usize,
        bytes: Vec<u8>,
    },
    SetLen {
        file: Inode,
        bytes: usize,
    },
    /// A creation, a rename or a removal.
    Name {
        inode: Inode,
        from: Option<Name>,
        to: Option<Name>,
    },
    Sync(Inode),
}

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Crash {
    /// It is killed, and all that it wrote stays.
    Kill,
    /// All that was not synced is lost.
    LoseAll,
    /// A random part of that is lost or spoilt.
    Tear,
}

/// Makes each change to real files under one folder, and records it. It syncs nothing.
pub(crate) struct Recorder {
    sectors: Sectors,
    /// The folder whose files stand for memory: no crash loses anything in it.
    memory: PathBuf,
    history: Mutex<History>,
}

#[derive(Default)]
struct History {
    /// What each inode held when it was first seen, and whether it is in memory. The first is the root.
    initial: Vec<(Contents, bool)>,
    /// Each is kept open, so that the file system gives its number to no other.
    by_number: HashMap<u64, (Inode, File)>,
    changes: Vec<Change>,
    /// The number of changes after which every sync fails, if any.
    fails_from: Option<usize>,
    /// The files whose cached pages differ from the device's.
    stale: Vec<Inode>,
}

impl Recorder {
    /// Takes all that is under `root` to be durable.
    pub(crate) fn new(root: &Path, memory: &Path, sectors: Sectors) -> Self {
        let recorder = Self { sectors, memory: memory.into(), history: Mutex::default() };
        recorder.inode_at(&mut recorder.history.lock(), root);
        recorder
    }

    /// How many changes have been made. A crash may come after any number of them.
    pub(crate) fn moment(&self) -> usize {
        self.history.lock().changes.len()
    }

    /// Has every sync fail from `moment` on, or none.
    pub(crate) fn fail_from(&self, moment: Option<usize>) {
        self.history.lock().fails_from = moment;
    }

    /// Does what Linux does with buffered writes whose sync has failed: they can still be read, but never reach the device.
    pub(crate) fn strand_unsynced_writes(&self) {
        let History { changes, stale, .. } = &mut *self.history.lock();
        let mut synced = Vec::new();
        for change in changes.iter_mut().rev() {
            match change {
                Change::Sync(inode) => synced.push(*inode),
                Change::Write { file, bytes, .. } if !synced.contains(file) => {
                    bytes.fill(0);
                    stale.push(*file);
                }
                _ => {}
            }
        }
    }

    /// Fills the empty folder `to` with what a crash at `moment` leaves of the root.
    pub(crate) fn crash(&self, moment: usize, crash: Crash, rng: &mut impl Rng, to: &Path) {
        let history = self.history.lock();
        let changes = &history.changes[..moment];
        let mut last_sync = vec![0; history.initial.len()];
        for (at, change) in changes.iter().enumerate() {
            if let Change::Sync(inode) = change {
                last_sync[*inode] = at;
            }
        }
        let mut inodes = Vec::from_iter(history.initial.iter().map(|(contents, _)| contents.clone()));
        for (at, change) in changes.iter().enumerate() {
            let is_safe = |inode: Inode| last_sync[inode] > at || history.initial[inode].1;
            if crash == Crash::Kill || change.made_durable_by().into_iter().any(is_safe) {
                change.apply(&mut inodes);
            } else if crash == Crash::Tear {
                change.tear(&mut inodes, self.sectors.physical_bytes as usize, rng);
            }
        }
        copy_out(&inodes, 0, to);
    }

    /// The inode of a path. One that was made behind this recorder's back is taken to be durable.
    fn inode_at(&self, history: &mut History, path: &Path) -> Inode {
        let metadata = fs::metadata(path).unwrap();
        if let Some(&(inode, _)) = history.by_number.get(&metadata.ino()) {
            return inode;
        }
        let inode = self.add(history, path);
        history.initial[inode].0 = if metadata.is_dir() {
            let files = fs::read_dir(path).unwrap().map(Result::unwrap);
            Contents::Folder(
                files.map(|file| (file.file_name(), self.inode_at(history, &file.path()))).collect(),
            )
        } else {
            Contents::File(fs::read(path).unwrap())
        };
        inode
    }

    /// Notes an empty file or folder.
    fn add(&self, history: &mut History, path: &Path) -> Inode {
        let metadata = fs::metadata(path).unwrap();
        let empty =
            if metadata.is_dir() { Contents::Folder(BTreeMap::new()) } else { Contents::File(Vec::new()) };
        history.by_number.insert(metadata.ino(), (history.initial.len(), File::open(path).unwrap()));
        history.initial.push((empty, path.starts_with(&self.memory)));
        history.initial.len() - 1
    }

    fn name(&self, history: &mut History, path: &Path) -> Name {
        (self.inode_at(history, path.parent().unwrap()), path.file_name().unwrap().into())
    }

    fn note_created(&self, path: &Path) {
        let history = &mut *self.history.lock();
        let to = Some(self.name(history, path));
        let inode = self.add(history, path);
        history.changes.push(Change::Name { inode, from: None, to });
    }

    fn note_moved(&self, from: &Path, to: Option<&Path>) -> io::Result<()> {
        fs::metadata(from)?;
        let history = &mut *self.history.lock();
        let inode = self.inode_at(history, from);
        let (from, to) = (Some(self.name(history, from)), to.map(|to| self.name(history, to)));
        history.changes.push(Change::Name { inode, from, to });
        Ok(())
    }

    fn note(&self, file: &File, change: impl FnOnce(Inode) -> Change) -> io::Result<()> {
        let history = &mut *self.history.lock();
        let change = change(history.by_number[&file.metadata()?.ino()].0);
        if matches!(change, Change::Sync(_))
            && history.fails_from.is_some_and(|from| history.changes.len() >= from)
        {
            return Err(rustix::io::Errno::IO.into());
        }
        history.changes.push(change);
        Ok(())
    }
}

impl Storage for Recorder {
    fn sectors(&self, _: &File) -> io::Result<Sectors> {
        Ok(self.sectors)
    }

    fn create(&self, path: &Path) -> io::Result<File> {
        let existed = path.exists();
        let file = Kernel.create(path)?;
        if existed {
            self.note(&file, |file| Change::SetLen { file, bytes: 0 })?;
        } else {
            self.note_created(path);
        }
        Ok(file)
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        Kernel.create_dir(path).map(|()| self.note_created(path))
    }

    /// The file is opened for reading too, which is how [`Self::write`] knows to be strict with it.
    fn open_direct(&self, path: &Path) -> io::Result<File> {
        File::options().read(true).write(true).open(path)
    }

    fn write(&self, file: &File, offset: u64, parts: &mut [IoSlice]) -> io::Result<()> {
        let is_whole = |bytes: u64| bytes.is_multiple_of(self.sectors.logical_bytes);
        let suits = |part: &IoSlice| is_whole(part.len() as u64) && part.as_ptr().addr().is_multiple_of(4096);
        let is_direct = rustix::fs::fcntl_getfl(file)?.contains(rustix::fs::OFlags::RDWR);
        if is_direct && !(is_whole(offset) && parts.iter().all(suits)) {
            return Err(rustix::io::Errno::INVAL.into());
        }
        let bytes = parts.iter().map(|part| &part[..]).collect::<Vec<_>>().concat();
        Kernel.write(file, offset, parts)?;
        self.note(file, |file| Change::Write { file, offset: offset as usize, bytes })
    }

    fn set_len(&self, file: &File, bytes: u64) -> io::Result<()> {
        Kernel.set_len(file, bytes)?;
        self.note(file, |file| Change::SetLen { file, bytes: bytes as usize })
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.note_moved(from, Some(to)).and_then(|()| Kernel.rename(from, to))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.note_moved(path, None).and_then(|()| Kernel.remove(path))
    }

    fn sync(&self, file: &File) -> io::Result<()> {
        self.note(file, Change::Sync)
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        self.note(&File::open(dir)?, Change::Sync)
    }

    fn drop_cached(&self, file: &File) -> io::Result<()> {
        let history = self.history.lock();
        let inode = history.by_number[&file.metadata()?.ino()].0;
        if !history.stale.contains(&inode) {
            return Ok(());
        }
        let mut inodes = Vec::from_iter(history.initial.iter().map(|(contents, _)| contents.clone()));
        history.changes.iter().for_each(|change| change.apply(&mut inodes));
        Kernel.write(file, 0, &mut [IoSlice::new(inodes[inode].bytes())])
    }
}

impl Change {
    /// The inodes, a sync of any of which makes this change durable.
    fn made_durable_by(&self) -> Vec<Inode> {
        match self {
            Self::Write { file, .. } | Self::SetLen { file, .. } => vec![*file],
            Self::Name { from, to, .. } => from.iter().chain(to).map(|(folder, _)| *folder).collect(),
            Self::Sync(_) => Vec::new(),
        }
    }

    fn apply(&self, inodes: &mut [Contents]) {
        match self {
            Self::Write { file, offset, bytes } => {
                span(inodes[*file].bytes(), *offset, offset + bytes.len()).copy_from_slice(bytes);
            }
            Self::SetLen { file, bytes } => inodes[*file].bytes().resize(*bytes, 0),
            Self::Name { inode, from, to } => {
                if let Some((folder, name)) = from {
                    inodes[*folder].names().remove(name);
                }
                if let Some((folder, name)) = to {
                    inodes[*folder].names().insert(name.clone(), *inode);
                }
            }
            Self::Sync(_) => {}
        }
    }

    /// Applies a random part of the change.
    fn tear(&self, inodes: &mut [Contents], sector_bytes: usize, rng: &mut impl Rng) {
        let Self::Write { file, offset, bytes } = self else {
            if rng.random() {
                self.apply(inodes);
            }
            return;
        };
        let (contents, end) = (inodes[*file].bytes(), offset + bytes.len());
        let harm = [0.0, 0.02, 0.5, 1.0][rng.random_range(0..4)];
        for sector in (offset - offset % sector_bytes..end).step_by(sector_bytes) {
            let (start, end) = (sector.max(*offset), end.min(sector + sector_bytes));
            if !rng.random_bool(harm) {
                span(contents, start, end).copy_from_slice(&bytes[start - offset..end - offset]);
            } else if rng.random() {
                rng.fill(span(contents, sector, end));
            }
        }
    }
}

impl Contents {
    fn bytes(&mut self) -> &mut Vec<u8> {
        let Self::File(bytes) = self else { panic!("a folder is written to") };
        bytes
    }

    fn names(&mut self) -> &mut BTreeMap<OsString, Inode> {
        let Self::Folder(names) = self else { panic!("a file has no names in it") };
        names
    }
}

/// A part of a file, which grows to hold it.
fn span(file: &mut Vec<u8>, start: usize, end: usize) -> &mut [u8] {
    file.resize(file.len().max(end), 0);
    &mut file[start..end]
}

fn copy_out(inodes: &[Contents], inode: Inode, to: &Path) {
    match &inodes[inode] {
        Contents::File(bytes) => fs::write(to, bytes).unwrap(),
        Contents::Folder(names) => {
            fs::create_dir_all(to).unwrap();
            names.iter().for_each(|(name, &inode)| copy_out(inodes, inode, &to.join(name)));
        }
    }
}

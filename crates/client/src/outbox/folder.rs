//! A [`Queue`] in files, which any number of threads and processes may share.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Read, Seek, SeekFrom, Write},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use tokio::task::spawn_blocking;
use transport::random;

use super::{Item, Queue, Store, files, lock::Lock, queue::BLOCK_BYTES, turn::Turn};

/// The reserve grows by this much at a time, so that few calls of `record` write to it.
const RESERVE_STEP: u64 = 16 << 10;
/// How often a busy lock is tried, by a caller whose wait has an end. That gives it no place in the line of those who wait.
const LOCK_RETRY: Duration = Duration::from_millis(1);

/// One task's folder.
#[derive(Clone, Debug)]
pub(crate) struct Folder {
    path: PathBuf,
    /// How long a change waits for the lock, unless that has no end.
    patience: Option<Duration>,
    /// Whether a queue that was read in part shows that it lacks nothing.
    is_whole: fn(&Queue) -> bool,
    /// The reserve serves a queue of this length, however short it is now.
    least_bytes: u64,
}

impl Folder {
    pub(crate) fn create(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        files::create_folder(&path)?;
        Ok(Self { path, patience: None, is_whole: |_| false, least_bytes: 0 })
    }

    pub(crate) fn with_patience(self, patience: Duration) -> Self {
        Self { patience: Some(patience), ..self }
    }

    pub(crate) fn with_proof(self, is_whole: fn(&Queue) -> bool) -> Self {
        Self { is_whole, ..self }
    }

    pub(crate) fn with_room_for(self, least_bytes: u64) -> Self {
        Self { least_bytes, ..self }
    }

    /// Adds an item durably, unless the queue would then be longer than `max_bytes`.
    pub(super) fn append(
        &self,
        item: &Item,
        max_bytes: u64,
        on_signal: impl FnMut() -> io::Result<()>,
    ) -> io::Result<()> {
        let _lock = self.lock(on_signal)?;
        // The file may be new, or a flusher may have been killed just after replacing it.
        self.append_and(item, max_bytes, |file| file.sync_data().and_then(|()| self.sync()))
    }

    fn append_and(
        &self,
        item: &Item,
        max_bytes: u64,
        sync: impl FnOnce(&File) -> io::Result<()>,
    ) -> io::Result<()> {
        let (mut file, line) = (self.open("queue")?, item.line());
        let len = file.metadata()?.len();
        if len + line.len() as u64 > max_bytes {
            return Err(io::Error::new(
                ErrorKind::QuotaExceeded,
                format!("the outbox is full, at {max_bytes} bytes"),
            ));
        }
        let stored = file.write_all(&line).and_then(|()| sync(&file));
        // After an error the caller may record the measurement again.
        stored.inspect_err(|_| _ = file.set_len(len))?;
        _ = self.reserve_for(len + line.len() as u64);
        Ok(())
    }

    /// Holds room for flushing a queue of this length once the disk is full: for a copy, and for the dates of both.
    fn reserve_for(&self, queue_bytes: u64) -> io::Result<()> {
        let wanted = (2 * queue_bytes.max(self.least_bytes) + 1).next_multiple_of(RESERVE_STEP);
        let mut file = self.open("reserve")?;
        // Release 0.7.0 repeated one byte, which takes no room on a disk that compresses.
        let mut start = [0; 16];
        if file.read_exact(&mut start).is_ok() && start == [1; 16] {
            file.set_len(0)?;
        }
        while file.metadata()?.len() < wanted {
            // In pieces, since the caller's stack may be small.
            file.write_all(&Vec::from_iter((0..RESERVE_STEP / 512).flat_map(|_| random::bytes::<512>())))?;
        }
        if file.metadata()?.len() > wanted { file.set_len(wanted) } else { Ok(()) }
    }

    /// A bad sector looks just like an error that passes. So either is an error, unless the rest of the file has all that it held.
    pub(crate) fn read(&self) -> io::Result<Queue> {
        let decode = |bytes: Vec<u8>| {
            let mut queue = Queue::decode(&bytes);
            queue.was_stored = true;
            queue
        };
        match self.read_file("queue") {
            Ok(bytes) => Ok(bytes.map_or_else(Queue::default, decode)),
            Err(error) => self.readable_blocks().ok().map(decode).filter(self.is_whole).ok_or(error),
        }
    }

    /// The queue's bytes, with zeros for the blocks that cannot be read.
    fn readable_blocks(&self) -> io::Result<Vec<u8>> {
        let mut file = File::open(self.path.join("queue"))?;
        let mut bytes = vec![0; file.metadata()?.len() as usize];
        for (start, block) in (0..).step_by(BLOCK_BYTES).zip(bytes.chunks_mut(BLOCK_BYTES)) {
            if file.seek(SeekFrom::Start(start)).and_then(|_| file.read_exact(block)).is_err() {
                block.fill(0);
            }
        }
        Ok(bytes)
    }

    /// Changes the queue atomically and durably.
    fn rewrite<T>(&self, change: impl FnOnce(&mut Queue) -> T) -> io::Result<T> {
        let _lock = self.patience.map_or_else(|| self.lock(|| Ok(())), |wait| self.lock_within(wait))?;
        let mut queue = self.read()?;
        let result = change(&mut queue);
        self.replace(&queue)?;
        self.sync().map(|()| result)
    }

    /// Replaces the queue, under the caller's lock. After an error it is as it was.
    pub(crate) fn replace(&self, queue: &Queue) -> io::Result<()> {
        let bytes = queue.encode();
        match self.write_file("queue", &bytes) {
            Err(full) if matches!(full.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
                self.remove_file("reserve").map_err(|_| full)?;
                // A journalling file system hands out freed blocks only after its next commit.
                _ = self.sync();
                let written = self.write_file("queue", &bytes);
                _ = self.sync();
                written
            }
            written => written,
        }
        .inspect(|()| _ = self.reserve_for(bytes.len() as u64))
    }

    /// Makes the folder's names durable.
    pub(crate) fn sync(&self) -> io::Result<()> {
        files::sync_folder(&self.path)
    }

    /// The names of its files.
    pub(crate) fn list(&self) -> io::Result<Vec<String>> {
        let entries = self.or_afresh(|| fs::read_dir(&self.path))?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
    }

    pub(crate) fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        match fs::read(self.path.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            read => read.map(Some),
        }
    }

    /// Writes a file whole, which nobody else is writing. After an error it is as it was.
    pub(crate) fn write_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let new = self.path.join(format!("{name}.new"));
        _ = fs::remove_file(&new);
        let mut file = self.or_afresh(|| files::open(&new))?;
        let written = file.write_all(bytes).and_then(|()| file.sync_data());
        written
            .and_then(|()| fs::rename(&new, self.path.join(name)))
            .inspect_err(|_| _ = fs::remove_file(&new))
    }

    pub(crate) fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    pub(crate) fn take_turn(&self) -> io::Result<Option<Turn>> {
        self.or_afresh(|| Turn::take(&self.path))
    }

    fn lock(&self, mut on_signal: impl FnMut() -> io::Result<()>) -> io::Result<Lock> {
        loop {
            match self.or_afresh(|| Lock::take(&self.path.join("queue.lock"), File::lock)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => on_signal()?,
                locked => return locked,
            }
        }
    }

    /// Fails with [`ErrorKind::WouldBlock`] if another has the lock for all of `wait`.
    pub(crate) fn lock_within(&self, wait: Duration) -> io::Result<Lock> {
        let began = Instant::now();
        let lock = |file: &File| loop {
            match file.try_lock() {
                Err(fs::TryLockError::WouldBlock) if began.elapsed() < wait => std::thread::sleep(LOCK_RETRY),
                Err(fs::TryLockError::WouldBlock) => {
                    return Err(io::Error::new(
                        ErrorKind::WouldBlock,
                        "another process holds the folder's lock",
                    ));
                }
                locked => return Ok(locked?),
            }
        };
        self.or_afresh(|| Lock::take(&self.path.join("queue.lock"), lock))
    }

    /// Opens something in the folder, which is made again if a cleaner has removed it.
    fn or_afresh<T>(&self, open: impl Fn() -> io::Result<T>) -> io::Result<T> {
        match open() {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                files::create_folder(&self.path).and_then(|()| open())
            }
            opened => opened,
        }
    }

    fn open(&self, name: &str) -> io::Result<File> {
        files::open(&self.path.join(name))
    }
}

impl Store for Folder {
    type Error = io::Error;

    async fn load(&self) -> io::Result<Queue> {
        let folder = self.clone();
        spawn_blocking(move || folder.read()).await?
    }

    async fn change<T: Send + 'static>(
        &self,
        change: impl FnOnce(&mut Queue) -> T + Send + 'static,
    ) -> io::Result<T> {
        let folder = self.clone();
        spawn_blocking(move || folder.rewrite(change)).await?
    }
}

#[cfg(test)]
mod tests {
    use std::thread::ScopedJoinHandle;

    use dap::{Measurement, ReportId};

    use super::*;

    #[test]
    fn the_reserve_cannot_be_compressed_even_if_0_7_0_began_it() {
        for old in [0, RESERVE_STEP as usize] {
            let dir = tempfile::tempdir().unwrap();
            fs::write(dir.path().join("reserve"), vec![1; old]).unwrap();
            Folder::create(dir.path()).unwrap().reserve_for(2 * RESERVE_STEP).unwrap();
            let reserve = fs::read(dir.path().join("reserve")).unwrap();
            let pieces = std::collections::HashSet::<&[u8]>::from_iter(reserve.chunks(16));
            assert_eq!(pieces.len() as u64 * 16, 5 * RESERVE_STEP);
        }
    }

    /// Calls `meanwhile` with the lock held, and with the threads of a record and a flush that need it.
    fn while_locked(meanwhile: impl FnOnce([&ScopedJoinHandle<'_, io::Result<()>>; 2])) {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::create(dir.path()).unwrap();
        let item = Item { id: ReportId([1; 16]), time: None, measurement: Measurement::Sum(1) };
        std::thread::scope(|scope| {
            let _held = folder.lock_within(Duration::ZERO).unwrap();
            let record = scope.spawn(|| folder.append(&item, 1000, || Ok(())));
            let flush = scope.spawn(|| folder.rewrite(|_| ()));
            meanwhile([&record, &flush]);
        });
        assert_eq!(folder.read().unwrap().items(), [item]);
    }

    /// One that only tries the lock now and then hardly ever finds it free among busy threads.
    #[test]
    #[cfg(target_os = "linux")]
    fn a_record_and_a_flush_wait_in_the_kernels_line() {
        while_locked(|_| {
            let (pid, began) = (format!(" {} ", std::process::id()), Instant::now());
            let waits = |line: &&str| line.contains("->") && line.contains(&pid);
            while fs::read_to_string("/proc/locks").unwrap().lines().filter(waits).count() < 2 {
                assert!(began.elapsed() < Duration::from_secs(120), "they have never stood in line");
                std::thread::sleep(LOCK_RETRY);
            }
        });
    }

    #[test]
    #[should_panic(expected = "it still waits")]
    fn an_outbox_gives_up_on_a_suspended_holder_as_soon_as_a_recorder_does() {
        while_locked(|calls| {
            std::thread::sleep(Duration::from_secs(6));
            assert!(calls.iter().all(|it| it.is_finished()), "it still waits");
        });
    }

    #[test]
    fn an_item_whose_sync_fails_is_not_queued() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::create(dir.path()).unwrap();
        let item = |number| Item { id: ReportId([number; 16]), time: None, measurement: Measurement::Sum(1) };
        folder.append(&item(1), 1000, || Ok(())).unwrap();
        folder.append_and(&item(2), 1000, |_| Err(ErrorKind::StorageFull.into())).unwrap_err();
        folder.append(&item(3), 1000, || Ok(())).unwrap();
        assert_eq!(folder.read().unwrap().items(), [item(1), item(3)]);
    }
}

//! A [`Queue`] in files, which any number of threads and processes may share.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, ErrorKind, Read, Write},
    path::{Path, PathBuf},
};

use tokio::task::spawn_blocking;
use transport::random;

use super::{Item, Queue, Store, lock::Lock, turn::Turn};

/// The reserve grows by this much at a time, so that few calls of `record` write to it.
const RESERVE_STEP: u64 = 16 << 10;

/// One task's folder.
#[derive(Clone, Debug)]
pub(crate) struct Folder(PathBuf);

impl Folder {
    pub(crate) fn create(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
        let mut builder = fs::DirBuilder::new();
        #[cfg(unix)]
        std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
        builder.recursive(true).create(&path)?;
        path.ancestors().skip(1).take(missing.max(1)).try_for_each(sync_folder)?;
        Ok(Self(path))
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
        self.append_and(item, max_bytes, |file| file.sync_data().and_then(|()| sync_folder(&self.0)))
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
        let wanted = (2 * queue_bytes + 1).next_multiple_of(RESERVE_STEP);
        let mut file = self.open("reserve")?;
        // Release 0.7.0 repeated one byte, which takes no room on a disk that compresses.
        let mut start = [0; 16];
        if file.read_exact(&mut start).is_ok() && start == [1; 16] {
            file.set_len(0)?;
        }
        while file.metadata()?.len() < wanted {
            file.write_all(&random::bytes::<{ RESERVE_STEP as usize }>())?;
        }
        if file.metadata()?.len() > wanted { file.set_len(wanted) } else { Ok(()) }
    }

    pub(crate) fn read(&self) -> io::Result<Queue> {
        match fs::read(self.0.join("queue")) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Queue::default()),
            read => {
                let mut queue = Queue::decode(&read?);
                queue.was_stored = true;
                Ok(queue)
            }
        }
    }

    /// Changes the queue atomically and durably.
    pub(crate) fn rewrite<T>(&self, change: impl FnOnce(&mut Queue) -> T) -> io::Result<T> {
        let _lock = self.lock(|| Ok(()))?;
        let mut queue = self.read()?;
        let result = change(&mut queue);
        let (path, bytes) = (self.0.join("queue.new"), queue.encode());
        let write =
            || File::create(&path).and_then(|mut new| new.write_all(&bytes).and_then(|()| new.sync_data()));
        match write() {
            Err(full) if matches!(full.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
                fs::remove_file(self.0.join("reserve")).map_err(|_| full)?;
                // A journalling file system hands out freed blocks only after its next commit.
                _ = sync_folder(&self.0);
                write()?;
            }
            written => written?,
        }
        fs::rename(path, self.0.join("queue"))?;
        sync_folder(&self.0)?;
        _ = self.reserve_for(bytes.len() as u64);
        Ok(result)
    }

    pub(crate) fn take_turn(&self) -> io::Result<Option<Turn>> {
        self.or_afresh(|| Turn::take(&self.0))
    }

    fn lock(&self, mut on_signal: impl FnMut() -> io::Result<()>) -> io::Result<Lock> {
        loop {
            match self.or_afresh(|| Lock::take(&self.0.join("queue.lock"))) {
                Err(error) if error.kind() == ErrorKind::Interrupted => on_signal()?,
                locked => return locked,
            }
        }
    }

    /// Opens something in the folder, which is made again if a cleaner has removed it.
    fn or_afresh<T>(&self, open: impl Fn() -> io::Result<T>) -> io::Result<T> {
        match open() {
            Err(error) if error.kind() == ErrorKind::NotFound => Self::create(&self.0).and_then(|_| open()),
            opened => opened,
        }
    }

    fn open(&self, name: &str) -> io::Result<File> {
        OpenOptions::new().create(true).read(true).append(true).open(self.0.join(name))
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

/// Only Unix can open a folder as a file.
fn sync_folder(path: &Path) -> io::Result<()> {
    if cfg!(unix) { File::open(path)?.sync_all() } else { Ok(()) }
}

#[cfg(test)]
mod tests {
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

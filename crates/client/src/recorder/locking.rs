//! A save to a store whose lock another process may hold for any time, as one does that is suspended.

use std::{io, time::Duration};

use super::{
    Core, locked,
    shelf::{Listing, Shelf},
};
use crate::outbox::Queue;

/// How long a tick or a switch waits for the lock, which is held for two syncs of the disk. A save does not wait.
pub(super) const LOCK_WAIT: Duration = Duration::from_secs(5);

/// Such a store, step by step.
pub(super) trait Disk: Shelf<Error = io::Error> {
    /// Its error is [busy](is_busy) if another process has the lock for all of `wait`.
    fn lock(&self, wait: Duration) -> io::Result<impl Sized>;

    fn read(&self) -> io::Result<Queue>;

    /// After an error the queue is as it was.
    fn replace(&self, queue: &Queue) -> io::Result<()>;

    /// Makes durable what has been replaced or put.
    fn sync(&self) -> io::Result<()>;
}

pub(super) fn is_busy(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::WouldBlock
}

impl Core {
    /// Learns whether it is turned off, with no lock. It then erases any values on the shelf.
    pub(super) fn look_at(&self, disk: &impl Disk) -> io::Result<()> {
        // These are older than the state that is read next, so none of them comes from after a later opt-in.
        let listing = Listing::of(disk)?;
        if !self.see(&disk.read()?, &listing) {
            listing.values.iter().for_each(|(_, name)| disk.remove(name));
        }
        Ok(())
    }

    /// Saves all that is in memory. It returns the queue, unless the lock was busy and the shelf has had to do.
    pub(super) fn save_to(&self, disk: &impl Disk, wait: Duration) -> io::Result<Option<Queue>> {
        let lock = disk.lock(wait);
        let mut is_unsynced = locked(&self.saving);
        let saved = match lock {
            Ok(_held) => self.merge_into(disk, &mut is_unsynced).map(Some),
            Err(busy) if is_busy(&busy) => self.save_beside(disk, &mut is_unsynced, busy).map(|()| None),
            Err(error) => Err(error),
        };
        self.end_save();
        saved
    }

    /// Does what [`super::Recorder::set_enabled`] says.
    pub(super) fn switch_at(&self, disk: &impl Disk, is_enabled: bool) -> io::Result<()> {
        self.set_enabled(is_enabled);
        let alone = locked(&self.saving);
        // The merge makes up for a failure of either.
        if !is_enabled {
            _ = self.shelve_opt_out(disk).and_then(|()| disk.sync());
        }
        _ = self.look_at(disk);
        drop(alone);
        let wait = if is_enabled && !self.memory().has_opt_in() { Duration::ZERO } else { LOCK_WAIT };
        if self.save_to(disk, wait)?.is_none() && !is_enabled {
            let cause =
                "it is off, but another process holds the folder's lock, so a later tick erases the values";
            return Err(io::Error::new(io::ErrorKind::WouldBlock, cause));
        }
        Ok(())
    }

    fn merge_into(&self, disk: &impl Disk, is_unsynced: &mut bool) -> io::Result<Queue> {
        let mut queue = disk.read()?;
        let merge = self.merge(&mut queue, disk)?;
        if merge.is_needed {
            disk.replace(&queue)?;
            *is_unsynced = true;
        }
        let spent = merge.confirm();
        sync(disk, is_unsynced)?;
        spent.iter().for_each(|name| disk.remove(name));
        Ok(queue)
    }

    fn save_beside(&self, disk: &impl Disk, is_unsynced: &mut bool, busy: io::Error) -> io::Result<()> {
        // A process that opts out shelves that and then looks for values. So either it finds these, or the second look finds it.
        _ = self.look_at(disk);
        self.shelve(disk)?;
        *is_unsynced = true;
        _ = self.look_at(disk);
        sync(disk, is_unsynced)?;
        let memory = self.memory();
        if memory.has_opt_in() && !memory.stored.is_on { Err(busy) } else { Ok(()) }
    }
}

fn sync(disk: &impl Disk, is_unsynced: &mut bool) -> io::Result<()> {
    if *is_unsynced { disk.sync().map(|()| *is_unsynced = false) } else { Ok(()) }
}

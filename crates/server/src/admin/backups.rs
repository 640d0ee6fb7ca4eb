//! The calls that `splitsum backup` makes.

use admin::backup::{Begin, End, Packed, Piece, ReadAges, ReadPiece, ReadResults};
use bytes::Bytes;
use dap::Role;
use parking_lot::Mutex;
use state::{
    GroupId, TaskKey,
    control::{Coverage, Declined, Finished, NoteBackup, ReadResultAges, ReadSnapshot},
};

use super::{ApiError, Outcome, Session};

/// The length of a snapshot's pieces. Each must fit a reply, and an entry of the restored control.
const PIECE_BYTES: usize = 8 << 20;

/// The latest snapshot that has had several pieces, with its backup's number, until a backup ends.
#[derive(Default)]
pub(super) struct HeldSnapshot(Mutex<Option<(u32, Coverage, Bytes)>>);

impl Session<'_> {
    pub(super) async fn begin_backup(&self, Begin { allow_early }: Begin) -> Outcome<()> {
        if !allow_early.is_empty() && self.cache.role() == Role::Leader {
            return Err(ApiError::invalid(
                "--allow-early is for a Helper: a Leader goes by each task's collect_early",
            ));
        }
        let allow_early = allow_early.iter().map(|word| Ok(self.task(word)?.0)).collect::<Outcome<_>>()?;
        Ok(self.propose_as_admin(&NoteBackup::Begun { allow_early }).await??)
    }

    pub(super) async fn backup_piece(
        &self,
        ReadPiece { backup, offset }: ReadPiece,
    ) -> Outcome<Packed<Piece>> {
        // It holds every secret, so no token will do that only a stale cache still has.
        self.require_fresh()?;
        let held = &self.endpoint.held_snapshot.0;
        let (coverage, snapshot) = if offset == 0 {
            // A restore takes this time to have passed, so a step of the clocks that is still in doubt is left out.
            let now = self.node.time_bounds()?.earliest.0;
            let read = self.node.read(GroupId::CONTROL, &ReadSnapshot { now }).await?;
            read.ok_or_else(|| ApiError::unavailable(admin::api::OUT_OF_TOUCH))?
        } else {
            let own =
                held.lock().clone().filter(|(of, _, snapshot)| *of == backup && offset < snapshot.len());
            let cause =
                "another backup has begun, or the node that held this one has failed: run the command again";
            own.map(|(_, coverage, snapshot)| (coverage, snapshot)).ok_or_else(|| Declined(cause.into()))?
        };
        let end = snapshot.len().min(offset + PIECE_BYTES);
        if end < snapshot.len() {
            *held.lock() = Some((backup, coverage.clone(), snapshot.clone()));
        }
        Ok(Packed(Piece { coverage, bytes: snapshot.slice(offset..end), is_last: end == snapshot.len() }))
    }

    pub(super) async fn backup_results(
        &self,
        ReadResults { after }: ReadResults,
    ) -> Outcome<Packed<Vec<(TaskKey, Finished)>>> {
        self.require_fresh()?;
        Ok(Packed(aggregator::backups::read_results(self.node, after).await?))
    }

    pub(super) async fn backup_ages(&self, ReadAges { results }: ReadAges) -> Outcome<Vec<u64>> {
        self.require_fresh()?;
        Ok(self.node.read(GroupId::CONTROL, &ReadResultAges(results)).await?)
    }

    pub(super) async fn end_backup(&self, End { written }: End) -> Outcome<()> {
        self.endpoint.held_snapshot.0.lock().take();
        Ok(self.propose_as_admin(&written.map_or(NoteBackup::Stopped, NoteBackup::Written)).await??)
    }
}

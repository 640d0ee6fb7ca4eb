//! Both ends of a snapshot transfer, which streams a checkpoint to a follower who is behind the log's start.
//!
//! A machine reads its files only as it needs them, so damage can lie in one unseen. Each end therefore verifies them
//! whole. A sender that finds damage is rebuilt. A receiver that finds it refuses the snapshot, and stays as it was.
//!
//! A leader pushes a snapshot. A replica that [borrows](crate::recovery::borrowing) a log pulls one, before its Raft starts.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;
use openraft::LogIdOptionExt;
use openraft::raft::{AppendEntriesRequest, SnapshotResponse};

use super::applier::{Raft, Resources, Snapshot};
use super::client::Client;
use super::comparison::Trust;
use super::{Context, Replica};
use crate::api::{GroupId, NodeId};
use crate::checkpoint::{Checkpoint, CompleteCheckpoint, Manifest, StagedCheckpoint};
use crate::disk::{Disk, files};
use crate::log::{History, Terms};
use crate::message::{RaftMessage, Refusal, Request, SnapshotStep, decode_reply, next_blob, reply, to_blob};
use crate::net::{ConnectionClass, Packet};
use crate::raft::{LogId, Types, Vote, log_id, term_of};

/// The most data in one message.
const CHUNK_BYTES: usize = 1 << 20;
/// The most chunks that may be unanswered at a time.
const CHUNK_WINDOW: usize = 8;
/// The most data in one answer to a borrower. Each chunk of the state costs the lender a reading of all of it.
const LENT_BYTES: u64 = 16 << 20;

/// Sends a checkpoint, and has the follower install it.
pub(crate) async fn send(
    client: &Client,
    vote: Vote,
    checkpoint: Checkpoint,
) -> Result<SnapshotResponse<Types>, Refusal> {
    // The copy would agree with it, and the two would outvote a sound replica.
    if *client.network.trust.lock() != Trust::Trusted {
        return Err(Refusal::Unavailable);
    }
    let disk = client.network.disk.clone();
    let manifest = checkpoint.manifest.clone();
    let mut sender = Sender { client, transfer: rand::random(), unanswered: FuturesOrdered::new() };
    // Nothing is read for a follower who is not there.
    sender.step(SnapshotStep::Begin(manifest.clone()), to_blob(&checkpoint.is_inherited)).await?;
    sender.wait_until_at_most(0).await?;
    let owner = disk.clone();
    let (index, files_dir) = (checkpoint.index(), checkpoint.files_dir());
    // A checkpoint that compaction has deleted meanwhile is not damaged. Raft tries again, with the next.
    let unreadable = |error: io::Error| {
        if client.network.applier.keeps_checkpoint(index) {
            client.network.latch.report(&error);
        }
        Refusal::Failed(error.to_string())
    };
    let (state, opened) = disk.reads.run(move || checkpoint.open(&owner)).await.map_err(unreadable)?;
    client.network.verifier.verify(state.clone(), files_dir).await.map_err(unreadable)?;
    for chunk in state.chunks(CHUNK_BYTES) {
        sender.step(SnapshotStep::State, state.slice_ref(chunk)).await?;
    }
    for (position, (file, (_, length))) in opened.into_iter().zip(manifest.files).enumerate() {
        for offset in (0..length).step_by(CHUNK_BYTES) {
            let file = file.clone();
            let mut chunk = vec![0; CHUNK_BYTES.min((length - offset) as usize)];
            let read = disk.reads.run(move || file.read_exact_at(&mut chunk, offset).map(|()| chunk));
            sender.step(SnapshotStep::File(position), read.await.map_err(unreadable)?.into()).await?;
        }
    }
    sender.wait_until_at_most(0).await?;
    let install = RaftMessage::Snapshot { transfer: sender.transfer, step: SnapshotStep::Install(vote) };
    let terms = Vec::from_iter(client.network.log.history().map(|history| to_blob(&history.terms)));
    client.send(ConnectionClass::Snapshots, install, terms).await?.await
}

/// The sliding window of one transfer.
struct Sender<'a> {
    client: &'a Client,
    transfer: u64,
    unanswered: FuturesOrdered<BoxFuture<'static, Result<(), Refusal>>>,
}

impl Sender<'_> {
    async fn step(&mut self, step: SnapshotStep, chunk: Bytes) -> Result<(), Refusal> {
        let message = RaftMessage::Snapshot { transfer: self.transfer, step };
        self.unanswered
            .push_back(Box::pin(self.client.send(ConnectionClass::Snapshots, message, vec![chunk]).await?));
        self.wait_until_at_most(CHUNK_WINDOW).await
    }

    async fn wait_until_at_most(&mut self, unanswered: usize) -> Result<(), Refusal> {
        while self.unanswered.len() > unanswered {
            self.unanswered.next().await.expect("not empty")?;
        }
        Ok(())
    }
}

/// A snapshot that is arriving. A replica receives one at a time, and a new one replaces it.
pub(crate) struct Incoming {
    transfer: u64,
    manifest: Manifest,
    staged: StagedCheckpoint,
    state: Vec<u8>,
}

/// Takes one step of a transfer.
pub(crate) async fn receive(
    replica: &Replica,
    raft: &Raft,
    transfer: u64,
    step: SnapshotStep,
    blobs: Vec<Bytes>,
) -> Result<Packet, Refusal> {
    let Resources { disk, group, verifier, .. } = &replica.applier.resources;
    // The lock is fair, so steps take effect in the order in which they arrived.
    let mut slot = replica.incoming.lock().await;
    let (disk, group) = (disk.clone(), *group);
    let failed = |error: io::Error| Refusal::Failed(format!("cannot store a snapshot: {error}"));
    let mut current = || slot.take_if(|incoming| incoming.transfer == transfer).ok_or(Refusal::Unavailable);
    let background = disk.background.clone();
    let next = match step {
        SnapshotStep::Begin(manifest) => {
            let is_inherited = blobs.first().is_some_and(|blob| files::decode(blob).unwrap_or(false));
            make_way(replica, &manifest);
            background.run(move || Incoming::new(&disk, transfer, manifest, is_inherited)).await
        }
        SnapshotStep::State => {
            let mut incoming = current()?;
            incoming.state.extend_from_slice(&next_blob(&mut blobs.into_iter())?);
            Ok(incoming)
        }
        SnapshotStep::File(position) => {
            let incoming = current()?;
            let chunk = next_blob(&mut blobs.into_iter())?;
            background.run(move || incoming.append(&disk, position, &chunk).map(|()| incoming)).await
        }
        SnapshotStep::Install(vote) => {
            let mut incoming = current()?;
            let terms: Terms = blobs.first().and_then(|blob| files::decode(blob).ok()).unwrap_or_default();
            let theirs = History { terms: terms.into(), last: incoming.manifest.last };
            replica.check_leader(&vote, theirs.edges())?;
            let is_inherited = incoming.staged.is_inherited;
            let state = Bytes::from(std::mem::take(&mut incoming.state));
            let verified = verifier.verify(state.clone(), incoming.staged.files_dir()).await;
            verified
                .inspect_err(|error| tracing::warn!(%group, %error, "refused a snapshot"))
                .map_err(failed)?;
            let received =
                background.run(move || incoming.complete(&disk, group, state)).await.map_err(failed)?;
            let snapshot =
                openraft::Snapshot { meta: received.manifest.meta(), snapshot: Snapshot::Received(received) };
            if is_inherited {
                // Both before and after, since this call may be dropped while Raft installs the snapshot.
                replica.has_inherited.notify_one();
                replica.distrust().await.map_err(failed)?;
            }
            cut_off_conflict(replica, raft, vote, theirs.last).await?;
            let installed = raft.install_full_snapshot(vote, snapshot).await;
            if is_inherited {
                replica.has_inherited.notify_one();
            }
            drop(replica.log.write(move |store| store.learn_terms(&theirs.terms)));
            // An answer with the leader's own vote is a success.
            replica.vouch_for(installed.as_ref().is_ok_and(|it| it.vote == vote).then_some(theirs.last))?;
            return Ok(reply(installed.map_err(|_| Refusal::Unavailable)));
        }
    };
    *slot = Some(next.map_err(failed)?);
    Ok(reply(Ok(())))
}

/// Gives the replica up if only its own files keep a snapshot off a full disk. Nothing else would ever free them, and the snapshot
/// covers them all. Like damaged ones, they stay until a leader with a quorum orders the replica rebuilt.
fn make_way(replica: &Replica, snapshot: &Manifest) {
    let Resources { disk, log, latch, .. } = &replica.applier.resources;
    let (needed, own) = (snapshot.file_bytes(), log.size_bytes() + replica.applier.file_bytes());
    let is_in_the_way =
        check_fits(disk, needed).is_err() && check_fits(disk, needed.saturating_sub(own)).is_ok();
    if is_in_the_way && disk.space.is_full() && log.position().last.index() < Some(snapshot.last.index) {
        latch.report(&files::damage(
            "its old log leaves no room for the leader's snapshot, so it is to be rebuilt",
        ));
    }
}

/// Has Raft cut off the entries that cannot come before a snapshot's `last`, as it would for the leader's next append.
///
/// Left to the snapshot, Raft would cut back to the last commit that it knows of. After a restart that is the newest checkpoint, so
/// committed entries would go before the snapshot is in place. And it does not expect a shorter log to end in a later term.
async fn cut_off_conflict(replica: &Replica, raft: &Raft, vote: Vote, last: LogId) -> Result<(), Refusal> {
    let conflict = replica.log.write(move |store| Ok(store.first_conflict_with(last))).await;
    if let Some(index) = conflict.map_err(|_| Refusal::Unavailable)? {
        let prev_log_id = Some(log_id(term_of(&last), index));
        let append = AppendEntriesRequest { vote, prev_log_id, entries: Vec::new(), leader_commit: None };
        _ = raft.append_entries(append).await.map_err(|_| Refusal::Unavailable)?;
    }
    Ok(())
}

/// Answers [`Request::LendSnapshot`].
pub(crate) async fn lend(
    replica: &Replica,
    last: LogId,
    file: Option<usize>,
    offset: u64,
) -> Result<Packet, Refusal> {
    let checkpoint =
        replica.applier.progress.lock().checkpoints.iter().find(|it| it.manifest.last == last).cloned();
    let checkpoint =
        checkpoint.filter(|it| replica.is_trusted() && !it.is_inherited).ok_or(Refusal::Unavailable)?;
    let (disk, manifest) = (&replica.applier.resources.disk, checkpoint.manifest.clone());
    let owner = disk.clone();
    let read = move || {
        let chunk_of = |length: u64| offset.min(length)..offset.saturating_add(LENT_BYTES).min(length);
        let Some(position) = file else {
            let state = checkpoint.load(&owner)?;
            let chunk = chunk_of(state.len() as u64);
            return Ok(state.slice(chunk.start as usize..chunk.end as usize));
        };
        let (name, length) =
            checkpoint.manifest.files.get(position).ok_or_else(|| io::Error::other("no such file"))?;
        let mut chunk = vec![0; chunk_of(*length).count()];
        File::open(checkpoint.files_dir().join(name))?.read_exact_at(&mut chunk, offset)?;
        Ok(chunk.into())
    };
    let chunk = disk.reads.run(read).await.map_err(|error| Refusal::Failed(error.to_string()))?;
    Ok(Packet::new(&Ok::<_, Refusal>(manifest), vec![chunk]))
}

/// Fetches and installs the snapshot that ends at `last`, which this replica's log lacks. Returns whether it has. Raft must not run.
pub(crate) async fn borrow(
    context: &Context,
    replica: &Replica,
    lender: NodeId,
    last: LogId,
) -> io::Result<bool> {
    let received = match fetch(context, replica, lender, last).await {
        Ok(received) => received,
        Err(error) => {
            tracing::warn!(group = %replica.group, %lender, %error, "cannot borrow a snapshot");
            return Ok(false);
        }
    };
    let position = replica.log.position();
    if position.last.is_some_and(|own| own.index >= last.index) {
        // Another entry was committed in that place.
        let before = replica.log.read(last.index.saturating_sub(1)..last.index, 0).await?.pop();
        replica.log.truncate_after(before.map(|entry| entry.log_id).or(position.purged)).await?;
    }
    replica.applier.install(received).await.map(|()| true)
}

async fn fetch(
    context: &Context,
    replica: &Replica,
    lender: NodeId,
    last: LogId,
) -> io::Result<CompleteCheckpoint> {
    let Resources { disk, group, verifier, .. } = &replica.applier.resources;
    let group = *group;
    let ask = async |file, offset| {
        let request = Packet::new(&Request::LendSnapshot { group, last, file, offset }, Vec::new());
        let reply = context.net.call(lender, ConnectionClass::Snapshots, request).await?;
        Ok::<(Manifest, _), Refusal>((decode_reply(&reply)?, next_blob(&mut reply.blobs.into_iter())?))
    };
    let mut state = Vec::new();
    let manifest = loop {
        let (manifest, chunk) = ask(None, state.len() as u64).await.map_err(io::Error::other)?;
        state.extend_from_slice(&chunk);
        if (chunk.len() as u64) < LENT_BYTES {
            break manifest;
        }
    };
    let (owner, listed, state) = (disk.clone(), manifest.files.clone(), Bytes::from(state));
    let mut incoming = disk.background.run(move || Incoming::new(&owner, 0, manifest, false)).await?;
    for (position, (_, length)) in listed.into_iter().enumerate() {
        for offset in (0..length).step_by(LENT_BYTES as usize) {
            let ((_, chunk), owner) =
                (ask(Some(position), offset).await.map_err(io::Error::other)?, disk.clone());
            incoming = disk
                .background
                .run(move || incoming.append(&owner, position, &chunk).map(|()| incoming))
                .await?;
        }
    }
    verifier.verify(state.clone(), incoming.staged.files_dir()).await?;
    let owner = disk.clone();
    disk.background.run(move || incoming.complete(&owner, group, state)).await
}

/// Refuses files that would use the space that is kept for checkpoints. A snapshot without files always
/// passes, since that is the kind that frees a backlog.
fn check_fits(disk: &Disk, file_bytes: u64) -> io::Result<()> {
    if file_bytes == 0 || disk.space.fits(file_bytes) {
        Ok(())
    } else {
        Err(io::ErrorKind::StorageFull.into())
    }
}

impl Incoming {
    fn new(disk: &Disk, transfer: u64, manifest: Manifest, is_inherited: bool) -> io::Result<Self> {
        check_fits(disk, manifest.file_bytes())?;
        let mut staged = StagedCheckpoint::new(disk)?;
        staged.is_inherited = is_inherited;
        for (name, _) in &manifest.files {
            if Path::new(name).file_name() != Some(name.as_ref()) {
                return Err(io::Error::other("a file's name is a path"));
            }
            File::create(staged.files_dir().join(name))?;
        }
        Ok(Self { transfer, manifest, staged, state: Vec::new() })
    }

    fn append(&self, disk: &Disk, position: usize, chunk: &[u8]) -> io::Result<()> {
        // Other groups' snapshots may be arriving too.
        check_fits(disk, chunk.len() as u64)?;
        disk.space.note_written(chunk.len() as u64);
        let (name, _) = self.manifest.files.get(position).ok_or_else(|| io::Error::other("no such file"))?;
        let mut file = File::options().append(true).open(self.staged.files_dir().join(name))?;
        file.write_all(chunk)?;
        // One sync of gigabytes at the end would stall every log on this disk.
        file.sync_data()
    }

    fn complete(self, disk: &Disk, group: GroupId, state: Bytes) -> io::Result<CompleteCheckpoint> {
        for file in fs::read_dir(self.staged.files_dir())? {
            File::open(file?.path())?.sync_all()?;
        }
        let Manifest { last, membership, files } = self.manifest;
        let complete = self.staged.complete(disk, group, last, membership, state)?;
        if complete.manifest.files != files {
            return Err(files::damage("its files are incomplete"));
        }
        Ok(complete)
    }
}

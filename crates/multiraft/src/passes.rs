//! Passes, by which a node that was restored from an old backup of its keys recognises members that joined since.
//!
//! A certificate proves nothing, since a removed node can sign any. So a node gives each of its partners, and each voter
//! of the directory's source, a *pass*: its own word, sealed under its storage key, that this key was a member's in that
//! version of the directory. A member that the node refuses shows its pass, and the node then takes its directory.
//!
//! A removed node keeps its pass. So a pass counts only if it is newer than all that the node knows: its directory, and
//! its *floor*, which is kept beside its keys, and is raised whenever it hears that a key was revoked. A node thus never
//! trusts a key that it has known, as of its backup, to be revoked.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::api::{Config, Directory, KeyPin, NodeId, Pins};
use crate::disk::{Disk, files};
use crate::message::{self, Request};
use crate::net::Credential;
use crate::replica::Context;

/// The first format version whose nodes know passes.
const PASS_FORMAT: u8 = 5;
/// The pause between two rounds of giving, showing and saving passes, and how long each call may take.
const ROUND_TICKS: u32 = 10;
/// A pass is given again this often, since its holder may have lost its disk.
const GIVE_AGAIN_TICKS: u32 = 6000;
/// Keeps anything else that was sealed under the storage key from being taken for a pass.
const SEALED_AS: &[u8] = b"pass";

/// What a pass says.
#[derive(Serialize, Deserialize)]
struct Pass {
    holder: NodeId,
    key: KeyPin,
    version: u64,
}

/// The passes that one node holds, and its floor.
pub(crate) struct Passes {
    /// By the node that gave them.
    held: Mutex<BTreeMap<NodeId, Vec<u8>>>,
    is_saved: AtomicBool,
    floor: AtomicU64,
    floor_file: PathBuf,
}

/// A pass that this process has made.
struct Given {
    key: KeyPin,
    sealed: Vec<u8>,
    due: Instant,
}

impl Passes {
    /// Held passes that cannot be read are given again. A floor that cannot be read lets no pass count.
    pub(crate) fn open(config: &Config, disk: &Disk) -> Self {
        let mut floor_file = config.witness_file.clone();
        floor_file.as_mut_os_string().push("-floor");
        let floor = files::unless_missing(files::read(&disk.cipher, &floor_file)).unwrap_or(u64::MAX);
        let held = files::read(&disk.cipher, &held_file(disk)).unwrap_or_default();
        Self { held: Mutex::new(held), is_saved: true.into(), floor: floor.into(), floor_file }
    }

    /// Keeps the pass that `giver` has made for this node.
    pub(crate) fn keep(&self, giver: NodeId, sealed: Vec<u8>) {
        if self.held.lock().insert(giver, sealed.clone()) != Some(sealed) {
            self.is_saved.store(false, Relaxed);
        }
    }

    /// Whether this node made the pass for this very caller, and later than all that it now knows.
    pub(crate) fn admits(&self, context: &Context, caller: Credential, sealed: &[u8]) -> bool {
        let known = self.floor.load(Relaxed).max(context.directory.get().version);
        let pass =
            context.disk.cipher.decrypt(SEALED_AS, sealed).and_then(|plain| files::decode::<Pass>(&plain));
        pass.is_ok_and(|pass| (pass.holder, pass.key) == (caller.node, caller.key) && pass.version > known)
    }

    /// Keeps the floor, and gives, shows and saves passes, until it is dropped.
    pub(crate) async fn run(&self, context: &Context) {
        let (mut floored, mut given) = (None::<Pins>, BTreeMap::new());
        loop {
            context.timing.sleep(ROUND_TICKS).await;
            let directory = context.directory.get();
            self.show(context, &directory).await;
            self.save(context, &directory).await;
            if context.net.format() < PASS_FORMAT || directory.pins.is_empty() {
                continue;
            }
            if floored.as_ref() != Some(&directory.pins) {
                let is_kept = |(node, key)| directory.pins.get(node) == Some(key);
                let has_revoked = !floored.as_ref().is_some_and(|pins| pins.iter().all(is_kept));
                if has_revoked && !self.raise_floor(context, directory.version).await {
                    continue;
                }
                floored = Some(directory.pins.clone());
            }
            give(context, &directory, &mut given).await;
        }
    }

    /// Returns whether the floor is now stored, at this version or a later one.
    async fn raise_floor(&self, context: &Context, version: u64) -> bool {
        let stored = Some(self.floor.load(Relaxed)).filter(|&floor| floor != u64::MAX);
        let floor = version.max(stored.unwrap_or(0));
        let (disk, path) = (context.disk.clone(), self.floor_file.clone());
        // The keys may be on another disk, which must not hold up the data's threads.
        let write = tokio::task::spawn_blocking(move || files::replace(&disk, &path, &floor));
        let is_stored = matches!(write.await, Ok(Ok(())));
        if is_stored {
            self.floor.store(floor, Relaxed);
        }
        is_stored
    }

    /// Shows each node that has refused this one its pass.
    async fn show(&self, context: &Context, directory: &Directory) {
        let show = async |node| {
            let pass = self.held.lock().get(&node)?.clone();
            call(context, node, &Request::ShowPass { pass, directory: directory.clone().into() }).await
        };
        let refusers = std::mem::take(&mut *context.refusers.lock());
        join_all(refusers.into_iter().map(show)).await;
    }

    async fn save(&self, context: &Context, directory: &Directory) {
        if !context.disk.works() || self.is_saved.swap(true, Relaxed) {
            return;
        }
        let mut held = self.held.lock().clone();
        held.retain(|node, _| !directory.removed.contains(node));
        let disk = context.disk.clone();
        if context.disk.reads.run(move || files::replace(&disk, &held_file(&disk), &held)).await.is_err() {
            self.is_saved.store(false, Relaxed);
        }
    }
}

/// Gives a pass to each member that is due one. They are those that would call this node if it came back empty.
async fn give(context: &Context, directory: &Directory, given: &mut BTreeMap<NodeId, Given>) {
    let groups = context.replicas.groups().into_iter().chain(directory.source);
    let mut holders = BTreeSet::from_iter(groups.flat_map(|group| directory.wanted(group)).copied());
    holders.remove(&context.node);
    given.retain(|holder, pass| holders.contains(holder) && directory.pins.get(holder) == Some(&pass.key));
    for (holder, &key) in holders.into_iter().filter_map(|node| Some((node, directory.pins.get(&node)?))) {
        given.entry(holder).or_insert_with(|| {
            let pass = files::encode(&Pass { holder, key, version: directory.version });
            Given { key, sealed: context.disk.cipher.encrypt(SEALED_AS, &pass), due: Instant::now() }
        });
    }
    let give = async |(&holder, pass): (&NodeId, &mut Given)| {
        if call(context, holder, &Request::KeepPass(pass.sealed.clone())).await.is_some() {
            pass.due = Instant::now() + GIVE_AGAIN_TICKS * context.timing.tick;
        }
    };
    join_all(Vec::from_iter(given.iter_mut().filter(|(_, pass)| pass.due <= Instant::now()).map(give))).await;
}

async fn call(context: &Context, node: NodeId, request: &Request) -> Option<()> {
    timeout(ROUND_TICKS * context.timing.tick, message::call(&context.net, node, request)).await.ok()?.ok()
}

fn held_file(disk: &Disk) -> PathBuf {
    disk.directory_path().with_file_name("passes")
}

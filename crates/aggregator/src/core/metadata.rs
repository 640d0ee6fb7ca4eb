//! A node's cache of control, with the verifiers and keys made ready for use.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use crypto::{
    Verifier,
    hpke::{Keyring, PrivateKey},
};
use dap::{HpkeConfig, Role, Task, TaskId, Time};
use state::{
    Closed, GroupId, NodeId, TaskKey,
    control::{ClusterMetadata, KeyState, ReadMetadata, TaskSettings},
};
use tokio::{sync::Mutex, time::Instant};

use crate::{Node, TransientError, hash::Hasher};

/// However many requests name unknown tasks or keys, control is read no more often than this.
const REFRESH_GAP: Duration = Duration::from_millis(100);

/// One version of control's view.
pub struct MetadataCache {
    pub metadata: ClusterMetadata,
    pub(crate) is_ready: bool,
    /// The lanes that this node offers uploads to.
    pub(crate) lanes: Vec<GroupId>,
    pub(crate) keys: Keyring,
    /// The body of `hpke_config`.
    pub(crate) configs: Bytes,
    pub(crate) hasher: Hasher,
    by_key: BTreeMap<TaskKey, Arc<KnownTask>>,
    by_id: HashMap<TaskId, Arc<KnownTask>>,
}

#[derive(Clone)]
pub struct KnownTask {
    pub key: TaskKey,
    pub settings: TaskSettings,
    /// As of the view. Buckets never reopen, so "closed" is certain and "open" is only a hint.
    pub closed: Closed,
    pub ends_at: Option<Time>,
    pub verifier: Arc<Verifier>,
}

impl KnownTask {
    pub fn dap(&self) -> &Task {
        &self.settings.task
    }
}

impl MetadataCache {
    fn new(node: NodeId, metadata: ClusterMetadata, last: Option<&Self>) -> Result<Self, TransientError> {
        let mut by_key = BTreeMap::new();
        for (&key, record) in &metadata.tasks {
            let settings = record.settings.clone();
            let known = last.and_then(|last| last.by_key.get(&key));
            let verifier = match known.filter(|known| known.settings.has_same_parameters(&settings)) {
                Some(known) => known.verifier.clone(),
                None => Arc::new(
                    Verifier::new(&settings.task, &settings.verify_key).map_err(TransientError::local)?,
                ),
            };
            by_key.insert(
                key,
                Arc::new(KnownTask {
                    key,
                    settings,
                    closed: record.closed.clone(),
                    ends_at: record.ends_at,
                    verifier,
                }),
            );
        }
        let (mut keys, mut advertised) = (Vec::new(), Vec::new());
        for key in &metadata.keys {
            let private = PrivateKey::from_secret(&key.secret).map_err(TransientError::local)?;
            advertised.extend((key.state == KeyState::Advertised).then(|| private.config(key.id)));
            keys.push((key.id, private));
        }
        Ok(Self {
            is_ready: metadata.placement.is_ready(metadata.identity.role),
            lanes: metadata.placement.lanes_near(node),
            keys: Keyring::from_iter(keys).succeeding(last.map(|last| &last.keys)),
            configs: HpkeConfig::encode_list(&advertised).into(),
            hasher: Hasher::new(&metadata.identity.secret),
            by_id: by_key.values().map(|task| (task.dap().id, task.clone())).collect(),
            by_key,
            metadata,
        })
    }

    pub fn role(&self) -> Role {
        self.metadata.identity.role
    }

    pub(crate) fn task(&self, id: &TaskId) -> Option<&Arc<KnownTask>> {
        self.by_id.get(id)
    }

    pub(crate) fn shard_number(&self, hash: u128) -> usize {
        self.metadata.identity.shard_number(hash)
    }

    /// Every shard, once they all serve.
    pub(crate) fn shards(&self) -> Result<&[GroupId], TransientError> {
        self.is_ready.then_some(&self.metadata.placement.shards[..]).ok_or(TransientError::Starting)
    }
}

/// Lets everybody who wants a fresh view at about the same time share one read.
#[derive(Default)]
pub(crate) struct Refresher {
    started: AtomicU64,
    /// Held while the catalog is replaced.
    last: Mutex<Option<Refreshed>>,
    /// The catalog holds everything that control had committed by then.
    current_at: parking_lot::Mutex<Option<Instant>>,
}

struct Refreshed {
    number: u64,
    at: Instant,
    outcome: Result<Arc<MetadataCache>, TransientError>,
}

impl Node {
    /// A catalog that holds everything that control had committed before this call.
    pub async fn refresh(&self) -> Result<Arc<MetadataCache>, TransientError> {
        let too_early = self.refresher.started.load(Ordering::SeqCst);
        let mut last = self.refresher.last.lock().await;
        match &*last {
            Some(last) if last.number > too_early => return last.outcome.clone(),
            Some(last) => tokio::time::sleep_until(last.at + REFRESH_GAP).await,
            None => {}
        }
        let (number, at) = (self.refresher.started.fetch_add(1, Ordering::SeqCst) + 1, Instant::now());
        let outcome = self.read_cache().await;
        if outcome.is_ok() {
            *self.refresher.current_at.lock() = Some(at);
        }
        *last = Some(Refreshed { number, at, outcome: outcome.clone() });
        outcome
    }

    async fn read_cache(&self) -> Result<Arc<MetadataCache>, TransientError> {
        let cached = self.cache();
        let known = cached.as_ref().map_or(0, |cache| cache.metadata.version);
        let Some(metadata) = self.read(GroupId::CONTROL, &ReadMetadata { known }).await? else {
            return cached.ok_or(TransientError::Starting);
        };
        self.install(metadata)
    }

    fn install(&self, metadata: ClusterMetadata) -> Result<Arc<MetadataCache>, TransientError> {
        let cache = Arc::new(MetadataCache::new(self.id, metadata, self.cache().as_deref())?);
        self.env.groups.place(&cache.metadata);
        self.cache.store(Some(cache.clone()));
        Ok(cache)
    }

    /// How long ago the catalog was known to hold everything that control had committed.
    pub(crate) fn cache_age(&self) -> Option<Duration> {
        self.refresher.current_at.lock().map(|at| at.elapsed())
    }

    /// Takes another node's word that the view with this `version` was `current_at` some time. This never
    /// stands in for [`Self::refresh`], nor takes the catalog back.
    pub(crate) async fn hear_of_metadata(
        &self,
        version: u64,
        metadata: Option<ClusterMetadata>,
        current_at: Instant,
    ) {
        let _replacing = self.refresher.last.lock().await;
        let own = || self.cache().map(|cache| cache.metadata.version);
        if let Some(metadata) = metadata.filter(|metadata| own().is_some_and(|own| own < metadata.version)) {
            _ = self.install(metadata);
        }
        if own() == Some(version) {
            let mut known = self.refresher.current_at.lock();
            *known = known.max(Some(current_at));
        }
    }

    /// The cached catalog if it `suffices`, or else a fresh one. Only what a fresh one lacks is really unknown.
    pub(crate) async fn cache_with(
        &self,
        suffices: impl FnOnce(&MetadataCache) -> bool,
    ) -> Result<Arc<MetadataCache>, TransientError> {
        match self.cache().ok_or(TransientError::Starting)? {
            cache if suffices(&cache) => Ok(cache),
            // Boxed, because this is rare and every request's future would carry it.
            _ => Box::pin(self.refresh()).await,
        }
    }

    /// A catalog to judge these key IDs by.
    pub(crate) async fn cache_for_keys(
        &self,
        mut ids: impl Iterator<Item = u8>,
    ) -> Result<Arc<MetadataCache>, TransientError> {
        self.cache_with(|cache| ids.all(|id| cache.keys.contains(id))).await
    }

    /// A task that a group has named, and that therefore exists.
    pub async fn task(&self, key: TaskKey) -> Result<Arc<KnownTask>, TransientError> {
        let cache = self.cache_with(|cache| cache.by_key.contains_key(&key)).await?;
        cache
            .by_key
            .get(&key)
            .cloned()
            .ok_or_else(|| TransientError::local(format!("control has no task {}", key.0)))
    }
}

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
use dap::{HpkeConfig, Role, Task, TaskId, Time};
use state::{
    Closed, GroupId, NodeId, TaskKey,
    control::{KeyState, ReadView, TaskSettings, View},
};
use tokio::{sync::Mutex, time::Instant};
use verify::{
    Verifier,
    hpke::{Keyring, PrivateKey},
};

use crate::{Node, Trouble, hash::Hasher};

/// However many requests name unknown tasks or keys, control is read no more often than this.
const REFRESH_GAP: Duration = Duration::from_millis(100);

/// One version of control's view.
pub struct Catalog {
    pub view: View,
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
pub(crate) struct KnownTask {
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

impl Catalog {
    fn new(node: NodeId, view: View, last: Option<&Self>) -> Result<Self, Trouble> {
        let mut by_key = BTreeMap::new();
        for (&key, record) in &view.tasks {
            let settings = record.settings.clone();
            let known = last.and_then(|last| last.by_key.get(&key));
            let verifier = match known.filter(|known| known.settings.has_same_parameters(&settings)) {
                Some(known) => known.verifier.clone(),
                None => {
                    Arc::new(Verifier::new(&settings.task, &settings.verify_key).map_err(Trouble::local)?)
                }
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
        for key in &view.keys {
            let private = PrivateKey::from_secret(&key.secret).map_err(Trouble::local)?;
            advertised.extend((key.state == KeyState::Advertised).then(|| private.config(key.id)));
            keys.push((key.id, private));
        }
        Ok(Self {
            is_ready: view.placement.is_ready(view.identity.role),
            lanes: view.placement.lanes_near(node),
            keys: Keyring::from_iter(keys).succeeding(last.map(|last| &last.keys)),
            configs: HpkeConfig::encode_list(&advertised).into(),
            hasher: Hasher::new(&view.identity.secret),
            by_id: by_key.values().map(|task| (task.dap().id, task.clone())).collect(),
            by_key,
            view,
        })
    }

    pub fn role(&self) -> Role {
        self.view.identity.role
    }

    pub(crate) fn task(&self, id: &TaskId) -> Option<&Arc<KnownTask>> {
        self.by_id.get(id)
    }

    pub(crate) fn shard_number(&self, hash: u128) -> usize {
        self.view.identity.shard_number(hash)
    }

    /// Every shard, once they all serve.
    pub(crate) fn shards(&self) -> Result<&[GroupId], Trouble> {
        self.is_ready.then_some(&self.view.placement.shards[..]).ok_or(Trouble::Starting)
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
    outcome: Result<Arc<Catalog>, Trouble>,
}

impl Node {
    /// A catalog that holds everything that control had committed before this call.
    pub async fn refresh(&self) -> Result<Arc<Catalog>, Trouble> {
        let too_early = self.refresher.started.load(Ordering::SeqCst);
        let mut last = self.refresher.last.lock().await;
        match &*last {
            Some(last) if last.number > too_early => return last.outcome.clone(),
            Some(last) => tokio::time::sleep_until(last.at + REFRESH_GAP).await,
            None => {}
        }
        let (number, at) = (self.refresher.started.fetch_add(1, Ordering::SeqCst) + 1, Instant::now());
        let outcome = self.read_catalog().await;
        if outcome.is_ok() {
            *self.refresher.current_at.lock() = Some(at);
        }
        *last = Some(Refreshed { number, at, outcome: outcome.clone() });
        outcome
    }

    async fn read_catalog(&self) -> Result<Arc<Catalog>, Trouble> {
        let cached = self.catalog();
        let known = cached.as_ref().map_or(0, |catalog| catalog.view.version);
        let Some(view) = self.read(GroupId::CONTROL, &ReadView { known }).await? else {
            return cached.ok_or(Trouble::Starting);
        };
        self.install(view)
    }

    fn install(&self, view: View) -> Result<Arc<Catalog>, Trouble> {
        let catalog = Arc::new(Catalog::new(self.id, view, self.catalog().as_deref())?);
        self.world.groups.place(&catalog.view);
        self.catalog.store(Some(catalog.clone()));
        Ok(catalog)
    }

    /// How long ago the catalog was known to hold everything that control had committed.
    pub(crate) fn catalog_age(&self) -> Option<Duration> {
        self.refresher.current_at.lock().map(|at| at.elapsed())
    }

    /// Takes another node's word that the view with this `version` was `current_at` some time. This never
    /// stands in for [`Self::refresh`], nor takes the catalog back.
    pub(crate) async fn hear_of_view(&self, version: u64, view: Option<View>, current_at: Instant) {
        let _replacing = self.refresher.last.lock().await;
        let own = || self.catalog().map(|catalog| catalog.view.version);
        if let Some(view) = view.filter(|view| own().is_some_and(|own| own < view.version)) {
            _ = self.install(view);
        }
        if own() == Some(version) {
            let mut known = self.refresher.current_at.lock();
            *known = known.max(Some(current_at));
        }
    }

    /// The cached catalog if it `suffices`, or else a fresh one. Only what a fresh one lacks is really unknown.
    pub(crate) async fn catalog_with(
        &self,
        suffices: impl FnOnce(&Catalog) -> bool,
    ) -> Result<Arc<Catalog>, Trouble> {
        match self.catalog().ok_or(Trouble::Starting)? {
            catalog if suffices(&catalog) => Ok(catalog),
            // Boxed, because this is rare and every request's future would carry it.
            _ => Box::pin(self.refresh()).await,
        }
    }

    /// A catalog to judge these key IDs by.
    pub(crate) async fn catalog_for_keys(
        &self,
        mut ids: impl Iterator<Item = u8>,
    ) -> Result<Arc<Catalog>, Trouble> {
        self.catalog_with(|catalog| ids.all(|id| catalog.keys.contains(id))).await
    }

    /// A task that a group has named, and that therefore exists.
    pub(crate) async fn task(&self, key: TaskKey) -> Result<Arc<KnownTask>, Trouble> {
        let catalog = self.catalog_with(|catalog| catalog.by_key.contains_key(&key)).await?;
        catalog
            .by_key
            .get(&key)
            .cloned()
            .ok_or_else(|| Trouble::local(format!("control has no task {}", key.0)))
    }
}

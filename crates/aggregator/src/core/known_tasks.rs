//! Makes a task ready for use when it is first asked for, and keeps it so until its record or its partner's changes,
//! or it has gone unused from one step of the watermark to the next.

use std::{
    collections::BTreeSet,
    ops::Deref,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use crypto::Verifier;
use imbl::OrdMap;
use parking_lot::Mutex;
use state::{
    TaskKey,
    control::{ClusterMetadata, TaskRecord},
};

use super::metadata::KnownTask;
use crate::error::TransientError;

/// A place for each task of one version of the metadata. The next version shares those that have not changed.
#[derive(Clone, Default)]
pub(super) struct KnownTasks {
    places: OrdMap<TaskKey, Arc<Place>>,
    /// The tasks under an agreement that have been made ready. All versions share it.
    ready: Arc<Mutex<BTreeSet<TaskKey>>>,
}

#[derive(Default)]
struct Place {
    task: OnceLock<Arc<KnownTask>>,
    /// One version of a task hands it on to the next.
    verifier: OnceLock<Arc<LazyVerifier>>,
    is_used: AtomicBool,
}

/// A task's [`Verifier`], whose tables are computed when it is first used.
pub struct LazyVerifier {
    record: Arc<TaskRecord>,
    verifier: OnceLock<Box<Verifier>>,
    fingerprint: OnceLock<[u8; 16]>,
}

impl LazyVerifier {
    fn of(record: &Arc<TaskRecord>) -> Arc<Self> {
        Arc::new(Self { record: record.clone(), verifier: OnceLock::new(), fingerprint: OnceLock::new() })
    }

    /// See [`crate::wire::bundle::fingerprint`].
    pub(crate) fn fingerprint(&self) -> [u8; 16] {
        *self.fingerprint.get_or_init(|| crate::wire::bundle::fingerprint(&self.record.settings))
    }
}

impl Deref for LazyVerifier {
    type Target = Verifier;

    fn deref(&self) -> &Verifier {
        self.verifier.get_or_init(|| {
            let settings = &self.record.settings;
            Verifier::new(&settings.task, &settings.verify_key).expect("it was checked when it came").into()
        })
    }
}

impl KnownTasks {
    /// The places for `metadata`, given those of the `last` version. It costs as much as has changed between them.
    pub(super) fn new(
        metadata: &ClusterMetadata,
        last: Option<(&ClusterMetadata, &Self)>,
    ) -> Result<Self, TransientError> {
        let tasks = &metadata.tasks;
        let changed = match last {
            Some((last, _)) => {
                let partners = metadata.partners.differences(&last.partners);
                let of_partners = partners.flat_map(|partner| tasks.owned_by(partner)).map(|(key, _)| key);
                BTreeSet::from_iter(tasks.differences(&last.tasks).chain(of_partners))
            }
            None => tasks.keys().copied().collect(),
        };
        let Self { mut places, ready } = last.map(|(_, known)| known.clone()).unwrap_or_default();
        if last.is_some_and(|(last, _)| last.watermark != metadata.watermark) {
            let mut kept = std::mem::take(&mut *ready.lock());
            let is_idle =
                |key: &TaskKey| places.get(key).is_none_or(|place| !place.is_used.swap(false, Relaxed));
            for key in Vec::from_iter(kept.extract_if(.., is_idle)) {
                places.get_mut(&key).into_iter().for_each(|place| *place = Arc::default());
            }
            ready.lock().append(&mut kept);
        }
        for key in changed {
            let Some(record) = tasks.shared(&key) else {
                places.remove(&key);
                continue;
            };
            let settings = &record.settings;
            Verifier::check(&settings.task, &settings.verify_key).map_err(TransientError::local)?;
            let mut place = Place::default();
            if let Some(old) = places.get(&key).and_then(|old| old.verifier.get()) {
                let is_same = old.record.settings.has_same_parameters(settings);
                place.verifier = if is_same { old.clone() } else { LazyVerifier::of(record) }.into();
            }
            places.insert(key, place.into());
        }
        Ok(Self { places, ready })
    }

    /// A task of the `metadata` that these places were made for.
    pub(super) fn get(&self, metadata: &ClusterMetadata, key: TaskKey) -> Option<&Arc<KnownTask>> {
        let place = self.places.get(&key)?;
        if !place.is_used.load(Relaxed) {
            place.is_used.store(true, Relaxed);
        }
        Some(place.task.get_or_init(|| {
            let record = metadata.tasks.shared(&key).expect("only a task has a place");
            self.ready.lock().extend(record.partner.has_agreement().then_some(key));
            let verifier = place.verifier.get_or_init(|| LazyVerifier::of(record));
            KnownTask::new(metadata, key, verifier.clone()).into()
        }))
    }
}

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
use dap::{Bucket, Task, Time};
use imbl::OrdMap;
use parking_lot::Mutex;
use state::{
    Closed, TaskKey,
    control::{
        ClusterMetadata, Handshake, HelperKey, LeaderId, Partner, PartnerKey, Standing, TaskRecord,
        TaskSettings,
    },
};

use crate::error::TransientError;

/// A task, ready for use.
#[derive(Clone)]
pub struct KnownTask {
    /// The short number by which the groups know the task.
    pub key: TaskKey,
    /// Its parameters, secrets and time limits.
    pub settings: TaskSettings,
    /// Its closed buckets, as of this version. Buckets never reopen, so "closed" is certain and "open" is only a
    /// hint.
    pub closed: Closed,
    /// When it starts, if it was imported.
    pub starts_at: Option<Time>,
    /// When it stops taking reports, if either operator has ended it.
    pub ends_at: Option<Time>,
    /// The same, but for an end at a Helper of other software, whose operator can put that off again.
    pub(crate) lasting_end: Option<Time>,
    /// On the Helper, the times whose buckets the sender of a job owns, unless it owns all.
    pub(crate) owned: Option<Vec<std::ops::Range<Time>>>,
    /// When it ends at its Helper, as far as the Leader has heard.
    pub helper_ends_at: Option<Time>,
    /// What the operators have told each other of it.
    pub handshake: Handshake,
    /// The ID by which its Helper knows this cluster, if this is its Leader.
    pub(crate) leader_id: LeaderId,
    /// The other operator.
    pub partner: Arc<Partner>,
    /// The number by which control knows that.
    pub partner_key: PartnerKey,
    /// The partner whose [limits and shares](state::control::TaskRecord::owner) apply.
    pub owner: Arc<Partner>,
    /// The number by which control knows that.
    pub owner_key: PartnerKey,
    /// The latest keys that its Helper has advertised.
    pub helper_keys: Vec<HelperKey>,
    /// Whether it is in use, in dispute, paused or withdrawn.
    pub standing: Standing,
    /// Decrypts and verifies its reports.
    pub verifier: Arc<LazyVerifier>,
}

impl KnownTask {
    fn new(metadata: &ClusterMetadata, key: TaskKey, verifier: Arc<LazyVerifier>) -> Self {
        let record = &metadata.tasks[&key];
        let partner = metadata.partners.shared(&record.partner).expect("each task has a partner");
        Self {
            key,
            settings: record.settings.clone(),
            closed: record.closed.clone(),
            starts_at: record.starts_at,
            ends_at: record.first_end(),
            lasting_end: match partner.software {
                state::control::Software::Splitsum => record.first_end(),
                state::control::Software::Other => record.ends_at,
            },
            owned: None,
            helper_ends_at: record.helper_ends_at,
            handshake: record.handshake,
            leader_id: crate::wire::status::leader_id(&metadata.identity),
            partner: partner.clone(),
            partner_key: record.partner,
            owner: metadata.partners.shared(&record.owner()).expect("each task has an owner").clone(),
            owner_key: record.owner(),
            helper_keys: partner.helper_keys.clone(),
            standing: record.standing,
            verifier,
        }
    }

    /// The parameters that DAP defines.
    pub fn dap(&self) -> &Task {
        &self.settings.task
    }

    /// Whether `bucket` begins before the task starts, here or at its Helper. Another server may have released it.
    pub(crate) fn precedes_start(&self, bucket: Bucket) -> bool {
        self.starts_at
            .max(self.standing.helper_starts_at)
            .is_some_and(|start| self.dap().start_of(bucket) < start)
    }

    /// Why the Helper rejects a report of this `time`, if its bucket is another Leader's than the job's sender.
    pub(crate) fn disowns(&self, time: Time) -> Option<dap::Reason> {
        let owned = self.owned.as_ref().filter(|spans| !spans.iter().any(|it| it.contains(&time)))?;
        let is_before = owned.first().is_some_and(|it| time < it.start);
        Some(if is_before { dap::Reason::TaskNotStarted } else { dap::Reason::TaskExpired })
    }

    /// When the Leader stops taking uploads for `bucket`, by the shorter of the two operators' ages.
    pub(crate) fn takes_uploads_until(&self, bucket: Bucket) -> Time {
        let own = self.settings.admits_until(bucket);
        let helpers = self.standing.helper_max_report_age_secs;
        helpers.map_or(own, |age| own.min(self.dap().start_of(bucket.next()).plus(age)))
    }
}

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
    derived: OnceLock<Arc<Derived>>,
    is_used: AtomicBool,
}

/// A task's [`Verifier`], whose tables are computed when it is first used.
pub struct LazyVerifier {
    record: Arc<TaskRecord>,
    derived: Arc<Derived>,
}

/// What follows from a task's parameters. It holds no record, which would keep an old version of that in memory.
#[derive(Default)]
struct Derived {
    verifier: OnceLock<Box<Verifier>>,
    fingerprint: OnceLock<[u8; 16]>,
}

impl LazyVerifier {
    /// See [`crate::wire::bundle::fingerprint`].
    pub(crate) fn fingerprint(&self) -> [u8; 16] {
        *self.derived.fingerprint.get_or_init(|| crate::wire::bundle::fingerprint(&self.record.settings))
    }
}

impl Deref for LazyVerifier {
    type Target = Verifier;

    fn deref(&self) -> &Verifier {
        self.derived.verifier.get_or_init(|| {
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
            let was = last.and_then(|(last, _)| last.tasks.get(&key));
            let old =
                places.get(&key).filter(|_| was.is_some_and(|it| it.settings.has_same_parameters(settings)));
            let place =
                Place { derived: old.map(|it| it.derived.clone()).unwrap_or_default(), ..Place::default() };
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
            let derived = place.derived.get_or_init(Arc::default).clone();
            KnownTask::new(metadata, key, LazyVerifier { record: record.clone(), derived }.into()).into()
        }))
    }
}

//! Control: the one group that knows the cluster's members, placement, tasks, keys and batches.
//!
//! It is not on a report's usual path. Nodes cache its [`ClusterMetadata`], and ask it directly only about
//! batches and when the cache cannot explain a request.

/// Gives a module its [`Handler`], from the methods of [`Founded`] that apply its commands.
macro_rules! handlers {
    ($($method:ident,)*) => {
        pub(super) const HANDLER: crate::control::Handler =
            |state, message| None$(.or_else(|| message.answer_if(|command| state.$method(command))))*;
    };
}

mod catalog;
mod cluster;
mod collection;
mod feed;
mod history;
mod table;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use dap::{Role, Secret, Time};
use serde::{Deserialize, Serialize};
use serde_with::As;

pub use self::{
    catalog::*,
    cluster::*,
    collection::*,
    feed::{MetadataChanges, ReadChanges},
    history::*,
    table::{Changes, Checksum, Followed, Indexes, Table},
};
use crate::{
    Format, GroupId, Machine, NodeId, Request, Step, TaskKey,
    archive::Archive,
    format::{StoredLayout, damaged, unsupported},
    message::{Message, requests},
};

requests! {
    Command Found => bool;
    Query ReadMetadata => Option<ClusterMetadata>;
}

requests! {
    since V2;
    Command Raise => bool;
}

/// Applies a command and returns its encoded reply, or `None` if the command is another module's.
type Handler = fn(&mut Founded, &Message<'_>) -> Option<io::Result<Vec<u8>>>;

const HANDLERS: [&[Handler]; 4] =
    [cluster::HANDLERS, history::HANDLERS, catalog::HANDLERS, collection::HANDLERS];

/// The SHA-256 hash of a bearer token. Only the party that presents a token holds the token itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenHash(pub [u8; 32]);

/// An operator's request that control turned down, with the reason to show.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{0}")]
pub struct Declined(pub String);

impl Declined {
    /// Declines for this `cause`, unless the condition `holds`.
    pub fn unless(holds: bool, cause: impl std::fmt::Display) -> Result<(), Self> {
        if holds { Ok(()) } else { Err(Self(cause.to_string())) }
    }
}

/// Founds the cluster. It is control's first command. The reply is false if the cluster was already founded.
#[derive(Debug, Serialize, Deserialize)]
pub struct Found {
    /// What will never change about the cluster.
    pub identity: Identity,
    /// The first administrator's token.
    pub admin_token: TokenHash,
    /// The authority that will sign every node's certificates.
    pub authority: Authority,
    /// The founder, which becomes node 1.
    pub member: Member,
    /// The secret of the first HPKE key, which has the ID 1 until [`NumberFirstKey`].
    pub hpke_key: Secret,
}

/// Raises the cluster's format version by one. The reply is false if the members are no longer exactly these.
///
/// This is the first entry that the earlier release cannot read, so it is proposed only when every node that it names has
/// marked its data directory.
#[derive(Debug, Serialize, Deserialize)]
pub struct Raise {
    /// Each member, with the key that it holds.
    pub marked: BTreeMap<NodeId, KeyPin>,
}

impl Step for Raise {}

/// What never changes about a cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Identity {
    /// Whether the cluster is a DAP Leader or a Helper.
    #[serde(with = "As::<StoredLayout>")]
    pub role: Role,
    /// The URL that tasks name, ending in a slash and without a draft's path.
    pub url: String,
    /// Keys the hashes of report and job IDs: 32 bytes.
    pub secret: Secret,
    /// How many hash ranges the report IDs are divided into.
    pub shards: u16,
}

impl Identity {
    /// The shard whose range holds `hash`, by its place in [`Placement::shards`].
    pub fn shard_number(&self, hash: u128) -> usize {
        (usize::from(hash as u16) * usize::from(self.shards)) >> 16
    }
}

/// Asks for the cluster's metadata. The reply is `None` if the asker has it already, or the cluster is not
/// founded.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadMetadata {
    /// The [`ClusterMetadata::version`] that the asker has, or zero.
    pub known: u64,
}

/// The part of control that every node caches.
#[derive(Clone, Debug, Serialize, Deserialize)]
// `format::metadata` chooses between this layout and the released ones.
#[serde(remote = "Self")]
pub struct ClusterMetadata {
    /// The [era](Self::era) and the index of the last entry that changed the metadata.
    pub version: u64,
    /// The cluster's format version. No node sends a request of a later one.
    pub format: Format,
    /// What never changes about the cluster.
    pub identity: Identity,
    /// The tokens that the admin API accepts.
    pub admin_tokens: Vec<TokenHash>,
    /// Those that it accepts for some calls only.
    pub grants: BTreeMap<TokenHash, Grant>,
    /// When each replaced token stops working. Before format 5, only control itself has these.
    pub(crate) lapsing: BTreeMap<(Bearer, TokenHash), Time>,
    /// The authority that signs every node's certificates.
    pub authority: Authority,
    /// The nodes that have joined, and have not been removed.
    pub members: BTreeMap<NodeId, Member>,
    /// Each member's public key, from version 2 on.
    pub pins: BTreeMap<NodeId, KeyPin>,
    /// The latest ID that a node was given. IDs count up from 1, and none is used twice.
    pub(crate) last_node: NodeId,
    /// Which nodes hold which groups.
    pub placement: Placement,
    /// How many replicas each group has.
    pub copies: Copies,
    /// Every task, with its closed buckets.
    pub tasks: Tasks,
    /// What stays of those that have been deleted.
    pub deleted: DeletedTasks,
    /// The other operator of each task.
    pub partners: Table<PartnerKey, Partner>,
    /// The HPKE keys, the oldest first.
    pub keys: Vec<Key>,
    /// When the cluster could first take tasks, if it was founded at format 6 or later.
    pub founded_at: Option<Time>,
    /// Whether it is backed up, and how far.
    pub backups: Backups,
    /// When it was restored, or its control recovered.
    pub losses: Losses,
    /// How long a key is advertised before the next is made. With `None`, only a command rotates keys.
    pub rotate_keys_every_secs: Option<u64>,
    /// The limits within which a Helper takes new tasks.
    pub policy: Policy,
    /// Cluster time, followed at a limited pace. IDs and buckets expire by this alone.
    pub watermark: Option<Time>,
    /// When the latest old copy was noticed that the cluster has gone on from.
    pub(crate) copy_noticed_at: Option<Time>,
    /// When the latest recovery of a lane or a shard was noticed.
    pub(crate) recovery_noticed_at: Option<Time>,
    /// The keys that repairs have given, since the last backup, to tasks which a backup had settled.
    pub(crate) settled_anew: BTreeSet<TaskKey>,
    /// The nodes that each moving group has been placed on since it was last settled, where that is known.
    pub(crate) moves: BTreeMap<GroupId, BTreeSet<NodeId>>,
    /// What a Helper knows of its moved tasks' Leaders, where their records do not say it all.
    pub(crate) successions: BTreeMap<TaskKey, Succession>,
    /// The [tokens] that a restore has suspended.
    pub(crate) suspended_tokens: BTreeSet<TokenHash>,
    /// The last task that another group has [shown](SkipNumbers) to have been forgotten.
    pub(crate) last_forgotten_task: Option<TaskKey>,
    /// The part of a Helper's policy that is only for the tasks of agreements, from format 8 on.
    pub launch_policy: LaunchPolicy,
    /// Which Leader owns which of each task's buckets, from format 8 on.
    pub(crate) ownerships: catalog::ownership::Ownerships,
    /// The tasks that were there [before their records say](DateTasksBack), from format 8 on.
    pub(crate) added_before: BTreeMap<TaskKey, Time>,
}

/// Control's state machine. It is empty until the cluster is founded.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Control(pub(crate) Option<Founded>);

/// Control's state in a cluster that has been founded.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Founded {
    pub metadata: ClusterMetadata,
    pub batches: Batches,
    /// Holds the [results].
    pub archive: Archive,
    pub ages: Ages,
    /// The bodies that collectors get in place of these results' own, from format 6 on.
    pub second_copies: BTreeMap<ResultKey, bytes::Bytes>,
    pub invitations: BTreeMap<TokenHash, Time>,
    /// The time of the last [`DateInvitations`], unless that left none.
    pub invitations_dated: Option<Time>,
    /// The [version](ClusterMetadata::version) that each bearer's last rotation made, from format 5 on.
    pub rotated_at: BTreeMap<Bearer, u64>,
    /// The latest try of each admin call that has had several, the newest first, from format 5 on.
    pub retried: Vec<Try>,
    /// The era and the index of each task's last [`PauseTask`], from format 5 on.
    pub last_pause_orders: BTreeMap<TaskKey, u64>,
    /// The nodes that hold the pending key.
    pub key_holders: BTreeSet<NodeId>,
    pub holds: Holds,
    /// The first task that the next step of the watermark [sweeps](sweep), from format 6 on.
    pub sweeps_from: TaskKey,
    pub demands: Demands,
    pub latest_calls: LatestCalls,
    pub audit: Audit,
    pub timelines: Timelines,
    /// The batches of each task that has a `batch_size`, from format 6 on.
    pub selections: BTreeMap<TaskKey, Selection>,
    /// The pieces so far of the snapshot that a new cluster is being restored from.
    pub restoring: Vec<bytes::Bytes>,
    /// The index of the entry being applied.
    pub index: u64,
    /// The valid reports with which this Leader has tested its tasks' Helpers.
    pub own_reports: BTreeMap<TaskKey, OwnReport>,
    /// The public keys that each Helper has advertised, where a test needs them.
    pub helper_configs: BTreeMap<PartnerKey, Vec<HelperConfig>>,
    /// Each collector's token that a rotation has replaced.
    pub replaced_tokens: BTreeSet<TokenHash>,
    /// The version of the metadata that a backup must have reached.
    pub backups_outdated_at: u64,
    /// The epochs that the timeline no longer has.
    pub early_epochs: EarlyEpochs,
    /// The latest old copy that each partner has exposed, once the cluster has gone on from it.
    pub exposed_copies: BTreeMap<PartnerKey, ExposedCopy>,
    /// The latest restore of each cluster for which a task's sums were reset, before the one in the task's record.
    pub generations: BTreeMap<TaskKey, BTreeMap<[u8; 8], Time>>,
    pub incomplete: history::incomplete::Incomplete,
}

impl Machine for Control {
    fn apply(&mut self, index: u64, command: &[u8]) -> io::Result<Vec<u8>> {
        let message = Message::parse(command)?;
        if message.tag == Found::TAG {
            return message.answer(|command| self.found(index, command));
        }
        let state = self.0.as_mut().ok_or_else(|| damaged("control has not been founded"))?;
        // A log that was recovered may have lost the raise.
        if message.format > state.metadata.format && ![Raise::TAG, KeepMembers::TAG].contains(&message.tag) {
            return Err(unsupported(format!("request {} came before its format was raised", message.tag)));
        }
        state.index = index;
        match message.tag {
            Raise::TAG => message.answer_step(|command, to| state.raise(command, to)),
            crate::Commands::TAG => message
                .try_answer(|crate::Commands(all)| crate::Several(all).each(|one| self.apply(index, one))),
            Guarded::TAG => message.try_answer(|guarded| self.apply_guarded(index, guarded)),
            AsAdmin::TAG => {
                let is_admin = state.metadata.admin_tokens.contains(&message.decode::<AsAdmin>()?.token);
                message.try_answer(|AsAdmin { command, .. }| {
                    is_admin.then(|| self.apply(index, &command).map(Into::into)).transpose()
                })
            }
            IfUnchanged::TAG => {
                let current = state.metadata.version;
                message.try_answer(|IfUnchanged { version, command }| {
                    (version == current).then(|| self.apply(index, &command).map(Into::into)).transpose()
                })
            }
            UnlessRetried::TAG => {
                let is_current = !state.is_retried(message.decode::<UnlessRetried>()?.made_by);
                message.try_answer(|UnlessRetried { command, .. }| {
                    is_current.then(|| self.apply(index, &command).map(Into::into)).transpose()
                })
            }
            _ => {
                let before = history::outdating::Before::of(&state.metadata);
                let reply = HANDLERS.into_iter().flatten().find_map(|apply| apply(state, &message));
                state.metadata.tasks.settle();
                state.metadata.partners.settle();
                before.inspect(|before| state.outdate_backups(before));
                reply.unwrap_or_else(|| message.unknown())
            }
        }
    }

    fn query(&self, query: &[u8]) -> io::Result<Vec<u8>> {
        let message = Message::parse(query)?;
        let state = self.0.as_ref();
        match message.tag {
            ReadMetadata::TAG => message.answer(|query| state.and_then(|state| state.metadata.read(query))),
            crate::Queries::TAG => message.decode::<crate::Queries>()?.answer(|query| self.query(query)),
            ReadChanges::TAG => message.answer(|query| state.and_then(|state| state.metadata.changes(query))),
            IsInvited::TAG => message.answer(|query| state.is_some_and(|state| state.is_invited(query))),
            AreInvitationsDated::TAG => message
                .answer(|AreInvitationsDated| state.is_some_and(|state| state.invitations_dated.is_some())),
            ReadProgress::TAG => message.answer(|query| state.and_then(|state| state.progress(query))),
            ReadFirstResult::TAG => message.answer(|query| state.and_then(|state| state.first_result(query))),
            crate::usage::CountResults::TAG => {
                message.answer(|query| state.map(|state| state.count_results(query)).unwrap_or_default())
            }
            ReadHolds::TAG => {
                message.answer(|query| state.map(|state| state.holds(query)).unwrap_or_default())
            }
            ReadRenewals::TAG => {
                message.answer(|query| state.map(|state| state.renewals(query)).unwrap_or_default())
            }
            IsDemanded::TAG => message.answer(|query| state.is_some_and(|state| state.is_demanded(query))),
            ReadDemands::TAG => {
                message.answer(|ReadDemands| state.map(|state| state.demands.clone()).unwrap_or_default())
            }
            ReadAudit::TAG => {
                message.answer(|query| state.map(|state| state.audit.page(query)).unwrap_or_default())
            }
            ReadEarlierCollectors::TAG => message.answer(|ReadEarlierCollectors| {
                state.map(|state| state.audit.earlier_collectors.clone()).unwrap_or_default()
            }),
            ReadAdminRevision::TAG => message.answer(|ReadAdminRevision(token)| {
                state.map(|it| it.admin_revision(token)).unwrap_or_default()
            }),
            IsJobAging::TAG => message.answer(|query| state.is_some_and(|state| state.is_job_aging(query))),
            ReadSnapshot::TAG => message.answer(|query| state.map(|state| state.snapshot(query))),
            ListResults::TAG => {
                message.answer(|query| state.map(|state| state.list_results(query)).unwrap_or_default())
            }
            ListReleasesOf::TAG => {
                message.answer(|query| state.map(|state| state.list_releases_of(query)).unwrap_or_default())
            }
            IsIncomplete::TAG => {
                message.answer(|query| state.map_or(Err(UnknownRecovery), |state| state.is_incomplete(query)))
            }
            ReadPartnersTime::TAG => {
                message.answer(|query| state.and_then(|state| state.partners_time(query)))
            }
            ReadLostBuckets::TAG => {
                message.answer(|query| state.map(|state| state.lost_buckets(query)).unwrap_or_default())
            }
            ReadResultAges::TAG => {
                message.answer(|query| state.map(|state| state.result_ages(query)).unwrap_or_default())
            }
            IsBackupOutdated::TAG => {
                message.answer(|IsBackupOutdated| state.is_some_and(Founded::is_backup_outdated))
            }
            ReadTimeline::TAG => {
                message.answer(|query| state.map(|state| state.timeline(query)).unwrap_or_default())
            }
            ReadBatch::TAG => message.answer(|query| state.map_or(Ok(None), |state| state.batch(query))),
            ReadPlaces::TAG => {
                message.answer(|query| state.map(|state| state.occupancy(query)).unwrap_or_default())
            }
            ReadNumberDue::TAG => {
                message.answer(|query| state.map(|state| state.number_due(query)).unwrap_or_default())
            }
            ListEndedBatches::TAG => {
                message.answer(|query| state.map(|state| state.ended_batches(query)).unwrap_or_default())
            }
            FindBatch::TAG => message.answer(|query| state.and_then(|state| state.find_batch(query))),
            FindSuccessor::TAG => message.answer(|query| state.and_then(|state| state.find_successor(query))),
            ReadSelector::TAG => message.answer(|query| state.and_then(|state| state.selector(query))),
            ReadHelperConfigs::TAG => {
                message.answer(|query| state.map_or(Vec::new(), |state| state.helper_configs(query)))
            }
            ReadOwnReport::TAG => message.answer(|query| state.and_then(|state| state.own_report(query))),
            FindResult::TAG => message.answer(|query| state.and_then(|state| state.find_result(query))),
            ReadPendingCollections::TAG => message
                .answer(|ReadPendingCollections| state.map(Founded::pending_collections).unwrap_or_default()),
            _ => message.unknown(),
        }
    }
}

impl Control {
    fn found(
        &mut self,
        index: u64,
        Found { identity, admin_token, authority, member, hpke_key }: Found,
    ) -> bool {
        if self.0.is_some() {
            return false;
        }
        let first = NodeId(1);
        let metadata = ClusterMetadata {
            version: index.max(1),
            admin_tokens: vec![admin_token],
            members: [(first, member)].into(),
            last_node: first,
            keys: vec![Key {
                id: 1,
                secret: hpke_key,
                kind: dap::KeyKind::X25519,
                state: KeyState::Advertised,
                since: None,
                usage: KeyUsage::default(),
            }],
            rotate_keys_every_secs: Some(Key::DEFAULT_ROTATION_SECS),
            ..ClusterMetadata::empty(identity, authority, Placement::new(first))
        };
        self.0 = Some(Founded::new(metadata, index));
        true
    }
}

impl ClusterMetadata {
    /// Metadata that holds nothing else.
    pub(crate) fn empty(identity: Identity, authority: Authority, placement: Placement) -> Self {
        Self {
            version: 0,
            format: Format::V1,
            identity,
            admin_tokens: Vec::new(),
            grants: BTreeMap::new(),
            lapsing: BTreeMap::new(),
            authority,
            members: BTreeMap::new(),
            pins: BTreeMap::new(),
            last_node: NodeId(0),
            placement,
            copies: Copies::Three,
            tasks: Table::default(),
            deleted: Table::default(),
            partners: Table::default(),
            keys: Vec::new(),
            policy: Policy::default(),
            founded_at: None,
            backups: Backups::default(),
            losses: Losses::default(),
            rotate_keys_every_secs: None,
            watermark: None,
            copy_noticed_at: None,
            recovery_noticed_at: None,
            settled_anew: BTreeSet::new(),
            moves: BTreeMap::new(),
            successions: BTreeMap::new(),
            suspended_tokens: BTreeSet::new(),
            last_forgotten_task: None,
            launch_policy: LaunchPolicy::default(),
            ownerships: Default::default(),
            added_before: BTreeMap::new(),
        }
    }
}

impl Founded {
    /// A state that holds nothing but this metadata.
    pub(crate) fn new(metadata: ClusterMetadata, index: u64) -> Self {
        Self {
            metadata,
            batches: Default::default(),
            archive: Archive::default(),
            ages: Default::default(),
            second_copies: BTreeMap::new(),
            invitations: BTreeMap::new(),
            invitations_dated: None,
            rotated_at: BTreeMap::new(),
            retried: Vec::new(),
            last_pause_orders: BTreeMap::new(),
            key_holders: BTreeSet::new(),
            holds: BTreeMap::new(),
            sweeps_from: TaskKey(0),
            demands: BTreeMap::new(),
            latest_calls: Default::default(),
            audit: Default::default(),
            timelines: Default::default(),
            selections: BTreeMap::new(),
            restoring: Vec::new(),
            index,
            own_reports: Default::default(),
            helper_configs: Default::default(),
            replaced_tokens: Default::default(),
            backups_outdated_at: Default::default(),
            early_epochs: Default::default(),
            exposed_copies: Default::default(),
            generations: Default::default(),
            incomplete: Default::default(),
        }
    }

    fn raise(&mut self, Raise { marked }: Raise, to: Format) -> bool {
        if self.metadata.format.next() == Some(to) && marked.keys().eq(self.metadata.members.keys()) {
            self.enter(to, marked);
        }
        self.metadata.format >= to
    }

    /// Goes on to the next version, and makes the one-time changes that it brings.
    fn enter(&mut self, to: Format, pins: BTreeMap<NodeId, KeyPin>) {
        self.change_metadata().format = to;
        if to >= Format::V7 {
            // A backup is restored by the rules of its own format.
            self.backups_outdated_at = self.metadata.version;
        }
        match to {
            Format::V1 | Format::V3 | Format::V8 => {}
            Format::V7 => self.inherit_generations(),
            Format::V6 => {
                self.inherit_differences();
                // Format 5 stores no revisions, so replicas that started from different checkpoints differ in them.
                self.metadata.tasks = self.metadata.tasks.renumbered();
                self.metadata.partners = self.metadata.partners.renumbered();
            }
            Format::V5 => self.loosen_edges(),
            Format::V4 => self.dismiss_withheld(),
            Format::V2 => {
                self.metadata.pins = pins;
                self.batches.enter_v2();
                self.reopen_all_keys();
            }
        }
    }

    /// The metadata, for a change that nodes must hear of.
    fn change_metadata(&mut self) -> &mut ClusterMetadata {
        self.metadata.version = self.metadata.version_at(self.index);
        &mut self.metadata
    }
}

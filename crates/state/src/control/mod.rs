//! Control: the one group that knows the cluster's members, placement, tasks, keys and batches.
//!
//! It is not on a report's usual path. Nodes cache its [`ClusterMetadata`], and ask it directly only about
//! batches and when the cache cannot explain a request.
//!
//! The rest of its state is in four parts. Each has a folder, and no other folder can touch its fields.

/// Gives a module its [`Handler`]. Each entry is the path from [`Founded`] to the method that takes a request, and may name a
/// field that the method takes too. Until the cluster is founded, a query's reply is the default. A folder lists its modules.
macro_rules! handlers {
    ($($module:ident),+) => { pub(super) const HANDLERS: &[super::Handler] = &[$($module::HANDLER),+]; };
    (
        $(commands: $($($apply:ident).+ $(($read:ident))?),+;)?
        $(queries: $($($answer:ident).+ $(($seen:ident))?),+;)?
    ) => {
        pub(super) const HANDLER: crate::control::Handler = crate::control::Handler {
            apply: |_state, _message| None$($(.or_else(|| {
                _message.answer_if(|command| _state.$($apply).+($(&_state.$read,)? command))
            }))+)?,
            answer: |_state, _message| None$($(.or_else(|| _message.answer_if(|query| {
                _state.map(|state| state.$($answer).+($(&state.$seen,)? query)).unwrap_or_default()
            })))+)?,
        };
    };
}

/// Declares one of the four parts. Each field is stored as the field of [`Stored`] that has its name.
macro_rules! part {
    ($(#[$doc:meta])* $name:ident { $($(#[$field_doc:meta])* $field:ident: $type:ty,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Default)]
        pub(crate) struct $name {
            $($(#[$field_doc])* $field: $type,)*
        }

        impl $name {
            pub(super) fn lend_to<'a>(&'a self, stored: &mut crate::format::Stored<'a>) {
                $(stored.$field = std::borrow::Cow::Borrowed(&self.$field);)*
            }

            pub(super) fn take_from(stored: &mut crate::format::Stored<'_>) -> Self {
                Self { $($field: std::mem::take(&mut stored.$field).into_owned(),)* }
            }
        }
    };
}

mod catalog;
mod cluster;
mod collection;
mod feed;
mod history;
mod table;

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    io,
};

use dap::{Role, Secret, Time};
use serde::{Deserialize, Serialize};
use serde_with::As;

use crate::{
    Format, GroupId, Machine, NodeId, Request, Step, TaskKey,
    format::{Stored, StoredLayout, damaged, unsupported},
    message::{Effort, Message, requests},
};

pub use self::{
    catalog::*,
    cluster::*,
    collection::*,
    feed::{MetadataChanges, ReadChanges},
    history::*,
    table::{Changes, Checksum, Followed, Indexes, Table, Value},
};
requests! {
    V1 Command Found => bool;
    V1 Query ReadMetadata => Option<ClusterMetadata>;
    V2 Command Raise => bool;
}

/// One module's requests. Each function returns the encoded reply, or `None` if the request is another module's.
struct Handler {
    apply: fn(&mut Founded, &Message<'_>) -> Option<Reply>,
    answer: fn(Option<&Founded>, &Message<'_>) -> Option<Reply>,
}

type Reply = io::Result<Vec<u8>>;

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
#[derive(Clone)]
pub(crate) struct Founded {
    pub metadata: ClusterMetadata,
    /// The index of the entry being applied.
    index: u64,
    cluster: Cluster,
    history: History,
    catalog: Catalog,
    pub collection: Collection,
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
                let reply = HANDLERS.into_iter().flatten().find_map(|it| (it.apply)(state, &message));
                state.metadata.tasks.settle();
                state.metadata.partners.settle();
                before.inspect(|before| state.outdate_backups_if_changed(before));
                reply.unwrap_or_else(|| message.unknown())
            }
        }
    }

    fn query(&self, query: &[u8]) -> io::Result<Vec<u8>> {
        let message = Message::parse(query)?;
        let state = self.0.as_ref();
        match message.tag {
            ReadMetadata::TAG => message.answer(|query| state.and_then(|state| state.metadata.read(query))),
            crate::Queries::TAG => {
                message.decode::<crate::Queries>()?.answer(&Effort::default(), |query| self.query(query))
            }
            ReadChanges::TAG => message.answer(|query| state.and_then(|state| state.metadata.changes(query))),
            IsIncomplete::TAG => {
                message.answer(|query| state.map_or(Err(UnknownRecovery), |state| state.is_incomplete(query)))
            }
            ReadBatch::TAG => {
                message.answer(|query| state.map_or(Ok(None), |it| it.collection.batch(&it.metadata, query)))
            }
            _ => {
                let reply = HANDLERS.into_iter().flatten().find_map(|it| (it.answer)(state, &message));
                reply.unwrap_or_else(|| message.unknown())
            }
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
        self.0 = Some(Founded::new(metadata, Stored { index: Cow::Owned(index), ..Stored::default() }));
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
    pub(crate) fn new(metadata: ClusterMetadata, mut stored: Stored<'_>) -> Self {
        Self {
            metadata,
            index: *stored.index,
            cluster: Cluster::take_from(&mut stored),
            history: History::take_from(&mut stored),
            catalog: Catalog::take_from(&mut stored),
            collection: Collection::take_from(&mut stored),
        }
    }

    /// All but the metadata.
    pub(crate) fn stored(&self) -> Stored<'_> {
        let mut stored = Stored { index: Cow::Owned(self.index), ..Stored::default() };
        self.cluster.lend_to(&mut stored);
        self.history.lend_to(&mut stored);
        self.catalog.lend_to(&mut stored);
        self.collection.lend_to(&mut stored);
        stored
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
            self.outdate_backups();
        }
        match to {
            Format::V1 | Format::V3 | Format::V8 => {}
            Format::V9 => self.begin_signing(),
            Format::V7 => self.inherit_generations(),
            Format::V6 => {
                self.inherit_differences();
                // Format 5 stores no revisions, so replicas that started from different checkpoints differ in them.
                self.metadata.tasks = self.metadata.tasks.renumbered();
                self.metadata.partners = self.metadata.partners.renumbered();
            }
            Format::V5 => self.collection.loosen_edges(),
            Format::V4 => self.dismiss_withheld(),
            Format::V2 => {
                self.metadata.pins = pins;
                self.collection.enter_v2();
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

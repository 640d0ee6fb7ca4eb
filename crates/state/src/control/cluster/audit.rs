//! The audit log: who has asked for each admin change, and what came of it.
//!
//! A node records a call before it acts on it, and the outcome afterwards. So no change lacks an entry, whatever fails.

use std::collections::BTreeMap;

use dap::{HpkeConfig, Time};
use serde::{Deserialize, Serialize};
use serde_with::As;

use crate::control::Founded;
use crate::{Closed, TaskKey, format::StoredLayout, message::requests};

/// The most that the log takes, in memory and in each of control's checkpoints. That is some 30,000 usual entries.
const MAX_BYTES: usize = 8 << 20;
/// What an entry takes besides its text.
const ENTRY_BYTES: usize = 200;
/// The most entries in one reply.
const PAGE: usize = 1000;

requests! {
    V6 Command RecordCall => u64;
    V6 Command RecordOutcome => ();
    V6 Query ReadAudit => AuditPage;
    V6 Query ReadEarlierCollectors => BTreeMap<TaskKey, Vec<EarlierCollector>>;
}

handlers! {
    commands: cluster.audit.record_call, cluster.audit.record_outcome;
    queries: cluster.audit.page, cluster.audit.earlier_collectors;
}

/// One admin change. Its proposer has left out every secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditEntry {
    /// Cluster time when it was asked for.
    pub time: Time,
    /// Whose token the call had.
    pub caller: String,
    /// The call's name in the admin API.
    pub call: String,
    /// The partner, tasks, members, key or token that it names.
    pub object: String,
    /// Its other arguments.
    pub details: String,
    /// There is none if the call is under way, or its node failed before it could say.
    pub outcome: Option<String>,
}

/// Adds an entry. The reply is its number.
#[derive(Debug, Serialize, Deserialize)]
pub struct RecordCall(pub AuditEntry);

/// Completes an entry.
#[derive(Debug, Serialize, Deserialize)]
pub struct RecordOutcome {
    /// The entry's number.
    pub number: u64,
    /// See [`AuditEntry::outcome`].
    pub outcome: String,
}

/// Asks for the next entries, the oldest first.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadAudit {
    /// The last number that the asker has, or zero.
    pub after: u64,
}

/// A part of the log. The last is empty.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct AuditPage {
    /// Each entry with its number. They count from 1, so a gap shows one that has been dropped.
    pub entries: Vec<(u64, AuditEntry)>,
}

/// Asks for the collectors' keys that repairs have replaced, each task's oldest first.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadEarlierCollectors;

/// A key that a task's results were once encrypted to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EarlierCollector {
    /// The key.
    #[serde(with = "As::<StoredLayout>")]
    pub key: HpkeConfig,
    /// The task's buckets when it was replaced.
    pub until: Closed,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Audit {
    last_number: u64,
    callers: BTreeMap<String, Calls>,
    earlier_collectors: BTreeMap<TaskKey, Vec<EarlierCollector>>,
}

/// One caller's entries.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Calls {
    entries: BTreeMap<u64, AuditEntry>,
    bytes: usize,
}

impl AuditEntry {
    fn bytes(&self) -> usize {
        let texts = [&self.caller, &self.call, &self.object, &self.details].into_iter().chain(&self.outcome);
        ENTRY_BYTES + texts.map(String::len).sum::<usize>()
    }
}

impl Audit {
    fn record_call(&mut self, RecordCall(entry): RecordCall) -> u64 {
        self.last_number += 1;
        let calls = self.callers.entry(entry.caller.clone()).or_default();
        calls.bytes += entry.bytes();
        calls.entries.insert(self.last_number, entry);
        self.trim();
        self.last_number
    }

    fn record_outcome(&mut self, RecordOutcome { number, outcome }: RecordOutcome) {
        for calls in self.callers.values_mut() {
            if let Some(AuditEntry { outcome: open @ None, .. }) = calls.entries.get_mut(&number) {
                calls.bytes += open.insert(outcome).len();
                return self.trim();
            }
        }
    }

    fn earlier_collectors(&self, _: ReadEarlierCollectors) -> BTreeMap<TaskKey, Vec<EarlierCollector>> {
        self.earlier_collectors.clone()
    }

    fn page(&self, ReadAudit { after }: ReadAudit) -> AuditPage {
        let later =
            self.callers.values().flat_map(|it| it.entries.range(after.saturating_add(1)..).take(PAGE));
        let first = BTreeMap::from_iter(later).into_iter().take(PAGE);
        AuditPage { entries: first.map(|(&number, entry)| (number, entry.clone())).collect() }
    }

    /// Drops the oldest entries of whoever has most, so that no caller can push out the record of another.
    fn trim(&mut self) {
        while self.callers.values().map(|calls| calls.bytes).sum::<usize>() > MAX_BYTES {
            let most = self.callers.values_mut().max_by_key(|calls| calls.bytes).expect("there are entries");
            most.bytes -= most.entries.pop_first().expect("it has most of them").1.bytes();
        }
        self.callers.retain(|_, calls| !calls.entries.is_empty());
    }
}

impl Founded {
    /// Gives a task another collector's key, and remembers which results the old one has.
    pub(in crate::control) fn replace_collector(&mut self, task: TaskKey, new: HpkeConfig) {
        let record = self.change_task(task);
        if record.settings.collector != new {
            let (key, until) =
                (std::mem::replace(&mut record.settings.collector, new), record.closed.clone());
            self.cluster
                .audit
                .earlier_collectors
                .entry(task)
                .or_default()
                .push(EarlierCollector { key, until });
        }
    }

    /// Marks the place where the log may lack entries, because control has lost part of its past.
    pub(in crate::control) fn record_loss(&mut self, time: Time) {
        self.cluster.audit.record_call(RecordCall(AuditEntry {
            time,
            caller: "a node's files".into(),
            call: if self.metadata.is_restore_undated() { "restore" } else { "recover" }.into(),
            object: "control".into(),
            details: "the entries just before this may have been lost".into(),
            outcome: Some("done".into()),
        }));
    }
}

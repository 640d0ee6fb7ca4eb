//! Typed access to a machine, and a small cluster to start from.

use std::collections::BTreeSet;

use crypto::BatchAggregation;
use dap::{
    Bucket, Draft, HpkeConfig, Interval, Role, Secret, Task, TaskId, Time, Vdaf, collect::ShareRequest,
};
use splitsum_state::{
    Command, Format, GroupId, GroupKind, Machine, NodeId, Query, Step, TaskKey,
    aggregates::Close,
    control::*,
    lane::{QueueKey, Section, Store},
};

pub const TASK: TaskKey = TaskKey(1);
pub const BUCKET: Bucket = Bucket(500_000);
pub const BATCH: Interval = Interval { start: BUCKET, end: Bucket(BUCKET.0 + 1) };
pub const QUEUE: QueueKey = QueueKey { task: TASK, bucket: BUCKET, due: Time(0) };
/// The first moment at which the batch may be sealed.
pub const NOW: Time = Time(BATCH.end.0 * 3600 + 60);
pub const EXPIRE_AFTER_SECS: u64 = 86_400;

pub trait Typed: Machine {
    fn run_at<C: Command>(&mut self, index: u64, command: &C) -> C::Reply {
        C::decode_reply(&self.apply(index, &command.encode()).unwrap()).unwrap()
    }

    /// For a command whose index means nothing here.
    fn run<C: Command>(&mut self, command: &C) -> C::Reply {
        self.run_at(1, command)
    }

    fn ask<Q: Query>(&self, query: &Q) -> Q::Reply {
        Q::decode_reply(&self.query(&query.encode()).unwrap()).unwrap()
    }
}

impl<M: Machine> Typed for M {}

fn secret() -> Secret {
    Secret::new([1; 32])
}

/// A cluster of three that has no watermark yet. Its lanes have been ordered, and none serves yet.
pub fn unstarted(role: Role) -> Control {
    let token = TokenHash([0; 32]);
    let member = |name: &str| {
        let text = || name.to_owned();
        Member { name: text(), zone: text(), address: text(), url: text(), admin_url: text() }
    };
    let mut control = Control::default();
    control.run(&Found {
        identity: Identity { role, url: String::new(), secret: secret(), shards: 1 },
        admin_token: token,
        authority: Authority { cert_pem: String::new(), key_pem: secret() },
        member: member("a"),
        hpke_key: secret(),
    });
    control.run(&Invite { token, until: NOW.plus(1) });
    for name in ["b", "c"] {
        control.run(&Join { token, now: NOW, member: member(name) }).unwrap();
    }
    control.run(&Arrange { now: NOW, silent: BTreeSet::new(), lost: BTreeSet::new() });
    control
}

/// The same with a watermark and one task.
pub fn control(role: Role, min_batch_size: u64) -> Control {
    let mut control = unstarted(role);
    control.run(&Advance { now: NOW });
    let task = Task {
        id: TaskId([0; 32]),
        name: "task".into(),
        draft: Draft::V18,
        vdaf: Vdaf::Count,
        leader_url: "leader".into(),
        helper_url: "helper".into(),
        time_precision_secs: 3600,
        min_batch_size,
        options: Default::default(),
    };
    let settings = TaskSettings {
        task,
        verify_key: secret(),
        collector: HpkeConfig::x25519(1, [9; 32]),
        max_report_age_secs: 0,
        expire_after_secs: EXPIRE_AFTER_SECS,
        collect_early: false,
        tokens: Vec::new(),
        helper: (role == Role::Leader).then(|| HelperLink {
            token: secret(),
            urls: Vec::new(),
            ca_pem: None,
        }),
    };
    assert_eq!(control.run(&AddTask(settings)), Ok(TASK));
    control
}

/// Raises the format version a step at a time, unless it has reached `to`.
pub fn raise(control: &mut Control, to: Format) {
    let raise = Raise { marked: metadata(control).members.keys().map(|&id| (id, KeyPin([0; 32]))).collect() };
    for format in Format::ALL.into_iter().filter_map(Format::next).filter(|&format| format <= to) {
        control.apply(1, &raise.encode_for(format)).unwrap();
    }
}

pub fn metadata(control: &Control) -> ClusterMetadata {
    control.ask(&ReadMetadata { known: 0 }).unwrap()
}

pub fn lane_id(control: &Control, number: usize) -> GroupId {
    metadata(control)
        .placement
        .groups
        .into_keys()
        .filter(|id| id.kind() == GroupKind::Lane)
        .nth(number)
        .unwrap()
}

pub fn let_lane_serve(control: &mut Control, number: usize) {
    control.run(&Settled { group: lane_id(control, number), voters: [1, 2, 3].map(NodeId).into() });
}

/// A whole copy of control's decisions, for a lane or a shard.
pub fn decisions(control: &Control) -> Close {
    let metadata = metadata(control);
    Close { tasks: vec![(TASK, metadata.tasks[&TASK].closed.clone())], watermark: metadata.watermark }
}

pub fn one_report() -> Store {
    Store { now: NOW, run_bytes: 0, sections: vec![Section { queue: QUEUE, count: 1, bytes: 1 }] }
}

/// The aggregation of one report. Reports are single bits, so a checksum lists them.
pub fn aggregation(report: u8) -> BatchAggregation {
    let mut aggregation = BatchAggregation::default();
    (aggregation.count, aggregation.checksum[0]) = (1, report);
    aggregation
}

pub fn finish(aggregation: &BatchAggregation, body: &'static [u8]) -> Finish {
    let request =
        ShareRequest { query: BATCH, batch: BATCH, count: aggregation.count, checksum: aggregation.checksum };
    Finish { task: TASK, result: Finished { request, body: body.into() } }
}

//! Folds histories into what each bucket must hold, and what the operators said that it holds.

use std::collections::{BTreeMap, HashMap};

use dap::{Bucket, Interval, Reason, Role, Task, TaskId};
use state::{BucketState, aggregates::Counts};

use super::Verdict;
use crate::history::{Answer, Collection, Header, Moment, Promise, Reply, Sent, TryKind, Upload, Value};

/// How far a client's clock may be behind the cluster's.
const CLOCK_SLACK_SECS: u64 = 2;

/// Everything that the histories say, by task.
#[derive(Default)]
pub(super) struct Truth {
    pub tasks: BTreeMap<TaskId, TaskTruth>,
}

/// What clients sent to one task, and what collectors and administrators were told of it.
pub(super) struct TaskTruth {
    pub task: Task,
    pub buckets: BTreeMap<Bucket, Expected>,
    pub replies: BTreeMap<Interval, Vec<Reply>>,
    /// Each operator's latest ledger.
    pub ledgers: BTreeMap<Role, Ledger>,
}

/// One reading of one operator's ledger.
pub(super) struct Ledger {
    read_unix_us: u64,
    pub rows: BTreeMap<Bucket, (BucketState, Counts)>,
}

/// What one or more buckets must hold, by what their clients sent and were answered.
#[derive(Clone, Default)]
pub(super) struct Expected {
    /// The valid reports that were accepted.
    pub valid: u64,
    /// What those add up to, by position.
    pub totals: BTreeMap<u32, u128>,
    /// The forged reports that were accepted, by the reason for which they must be rejected.
    pub invalid: BTreeMap<Reason, u64>,
    /// Accepted copies of reports that had been accepted before.
    pub repeats: u64,
    /// Reports that never got an outcome.
    pub doubtful: Vec<Value>,
    /// Tries that were refused because the batch was closed.
    pub closed: u64,
}

impl Expected {
    pub(super) fn add(&mut self, other: &Self) {
        self.valid += other.valid;
        self.repeats += other.repeats;
        self.closed += other.closed;
        other.totals.iter().for_each(|(&at, total)| *self.totals.entry(at).or_default() += total);
        other.invalid.iter().for_each(|(&why, count)| *self.invalid.entry(why).or_default() += count);
        self.doubtful.extend_from_slice(&other.doubtful);
    }

    fn accept(&mut self, value: &Value) {
        match value {
            Value::Valid(addends) => {
                self.valid += 1;
                addends
                    .iter()
                    .for_each(|&(at, value)| *self.totals.entry(at).or_default() += u128::from(value));
            }
            Value::Invalid(reason) => *self.invalid.entry(*reason).or_default() += 1,
        }
    }
}

/// One history that is being folded into the [`Truth`]. Its times can be compared only with each other.
pub(super) struct Source<'a> {
    truth: &'a mut Truth,
    header: &'a Header,
    /// Reports that may have been stored, and have not been accepted.
    doubtful: HashMap<(usize, [u8; 8]), (Bucket, Value)>,
    /// When the last try that was accepted began, by task and bucket.
    last_accepted: BTreeMap<(usize, Bucket), Moment>,
    releases: Vec<(usize, Interval, Moment)>,
    tries: BTreeMap<&'static str, u64>,
}

impl Truth {
    pub(super) fn source<'a>(&'a mut self, header: &'a Header) -> Source<'a> {
        for task in &header.tasks {
            self.tasks.entry(task.id).or_insert_with(|| TaskTruth {
                task: task.clone(),
                buckets: BTreeMap::new(),
                replies: BTreeMap::new(),
                ledgers: BTreeMap::new(),
            });
        }
        Source {
            truth: self,
            header,
            doubtful: HashMap::new(),
            last_accepted: BTreeMap::new(),
            releases: Vec::new(),
            tries: BTreeMap::new(),
        }
    }
}

impl Source<'_> {
    pub(super) fn upload(&mut self, upload: Upload, verdict: &mut Verdict) {
        let header = self.header;
        let began = upload.scheduled + upload.waited_us;
        let place = || {
            let node = upload.node.map_or("the Leader", |node| &header.nodes[node]);
            format!("{}, at {:.3} s: {node}", header.tasks[upload.task].name, began as f64 / 1e6)
        };
        if let Some(status @ 500..) = upload.status.filter(|&status| status != 503 || !upload.has_retry_after)
        {
            verdict.breach(Promise::P5, format!("{} answered {status}, with no signal to retry", place()));
        }
        for Sent { id, bucket, value, answer } in upload.reports {
            let key = (upload.task, id);
            let is_repeat = upload.kind == TryKind::Repeat;
            let expected = self.task(upload.task).buckets.entry(bucket).or_default();
            let heading = match &answer {
                Answer::Accepted if is_repeat => {
                    expected.repeats += 1;
                    "repeats accepted"
                }
                Answer::Accepted => {
                    expected.accept(&value);
                    self.doubtful.remove(&key);
                    "reports accepted"
                }
                Answer::Closed => {
                    expected.closed += 1;
                    let end = header.tasks[upload.task].start_of(bucket.next());
                    let early_secs =
                        end.0.saturating_sub((header.began_unix_us + began + upload.took_us) / 1_000_000);
                    if early_secs > CLOCK_SLACK_SECS {
                        verdict.breach(
                            Promise::P3,
                            format!("{} had closed a batch {early_secs} s early", place()),
                        );
                    }
                    "tries refused for a closed batch"
                }
                Answer::Refused(cause) => {
                    verdict.breach(Promise::P5, format!("{} refused a report for good: {cause}", place()));
                    "tries refused otherwise"
                }
                Answer::NotTaken => "tries that reached no node",
                Answer::Unknown => {
                    if !is_repeat {
                        self.doubtful.insert(key, (bucket, value));
                    }
                    "tries with an unknown outcome"
                }
            };
            *self.tries.entry(heading).or_default() += 1;
            if answer == Answer::Accepted {
                let last = self.last_accepted.entry((upload.task, bucket)).or_default();
                *last = began.max(*last);
            }
        }
    }

    pub(super) fn collection(&mut self, Collection { task, interval, ended, reply, .. }: Collection) {
        if matches!(reply, Reply::Released(_)) && interval.start < interval.end {
            self.releases.push((task, interval, ended));
        }
        self.task(task).replies.entry(interval).or_default().push(reply);
    }

    pub(super) fn ledger(
        &mut self,
        at: Moment,
        role: Role,
        task: usize,
        rows: Vec<(Bucket, BucketState, Counts)>,
    ) {
        let read_unix_us = self.header.began_unix_us + at;
        let ledgers = &mut self.task(task).ledgers;
        if ledgers.get(&role).is_none_or(|earlier| earlier.read_unix_us <= read_unix_us) {
            let rows = rows.into_iter().map(|(bucket, state, counts)| (bucket, (state, counts))).collect();
            ledgers.insert(role, Ledger { read_unix_us, rows });
        }
    }

    /// Checks that nothing was accepted after its batch's result, and hands over the reports that are still
    /// in doubt.
    pub(super) fn finish(mut self, verdict: &mut Verdict) {
        for &(task, interval, released) in &self.releases {
            let accepted = self.last_accepted.range((task, interval.start)..(task, interval.end));
            for (&(_, bucket), &began) in accepted.filter(|&(_, &began)| began > released) {
                let task = &self.header.tasks[task];
                let late_ms = (began - released) / 1000;
                let place = format!("{} {}", task.name, task.start_of(bucket).0);
                verdict.breach(
                    Promise::P3,
                    format!("{place}: took a report sent {late_ms} ms after the result"),
                );
            }
        }
        verdict.count("reports that never got an outcome", self.doubtful.len() as u64);
        self.tries.iter().for_each(|(heading, &amount)| verdict.count(heading, amount));
        for ((task, _), (bucket, value)) in std::mem::take(&mut self.doubtful) {
            self.task(task).buckets.entry(bucket).or_default().doubtful.push(value);
        }
    }

    fn task(&mut self, position: usize) -> &mut TaskTruth {
        self.truth.tasks.get_mut(&self.header.tasks[position].id).expect("each header's tasks were added")
    }
}

//! Clients and collectors. Each answer that they get must have a cause in the history.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use client::{Batch, Stage};
use crypto::Forgery;
use dap::{Draft, Interval, JobId, Problem, ProblemType, Reason, ReportId, Time};
use futures::future::join_all;
use http::{Method, Request, Response, StatusCode};
use state::{
    GroupId, NodeId,
    control::{CloseKey, KeyState, TaskSettings},
};

use super::{COLLECTOR_TOKEN, Mark, Report, Sim, TaskInfo, history::CLOCK_SLACK_SECS, until};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Upload {
    Stored,
    Refused(Refusal),
    /// A 503, or no answer.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    TooEarly,
    /// The report is too old, or its batch or its key is closed.
    TooLate,
}

/// A collector's request.
pub struct Collection {
    pub task: Arc<TaskInfo>,
    pub interval: Interval,
    id: JobId,
    /// Below the task, once the Leader has made the job.
    resource: Option<String>,
    /// What the last reply said that the job waits for.
    pub stage: Option<Stage>,
    /// A node that its polls never go to.
    pub avoids: Option<NodeId>,
}

/// What the Leader's control had committed about closing keys, at one moment.
struct KeyClosings {
    /// The key of each `CloseKey` that succeeded, in order.
    commanded: Vec<u8>,
    /// The keys that were closed.
    closed: Vec<u8>,
}

fn leader_key_of(report: &Report) -> u8 {
    dap::Report::decode_all(&report.task.dap, &report.bytes).unwrap()[0].leader_share.config_id
}

pub fn problem(reply: &Response<Bytes>) -> Problem {
    assert_eq!(reply.headers()["content-type"], "application/problem+json", "{reply:?}");
    serde_json::from_slice(reply.body()).unwrap()
}

impl Sim {
    pub fn make(
        &self,
        task: &Arc<TaskInfo>,
        id: ReportId,
        time: Time,
        forgery: Option<Forgery>,
    ) -> Arc<Report> {
        let report = Arc::new(task.report(id, time, forgery));
        self.history.report_made(&report);
        report
    }

    pub fn reports(&self, task: &Arc<TaskInfo>, time: Time, count: usize) -> Vec<Arc<Report>> {
        (0..count).map(|_| self.make(task, ReportId(self.env.bytes()), time, None)).collect()
    }

    pub fn forged(&self, task: &Arc<TaskInfo>, time: Time, forgery: Forgery) -> Arc<Report> {
        self.make(task, ReportId(self.env.bytes()), time, Some(forgery))
    }

    /// Uploads reports of one task to a node, once, in as few requests as the draft allows.
    pub async fn upload(&self, to: NodeId, reports: &[Arc<Report>]) -> Vec<Upload> {
        let each = if reports[0].task.dap.draft == Draft::V09 { 1 } else { 500 };
        join_all(reports.chunks(each).map(|reports| self.upload_together(to, reports))).await.concat()
    }

    /// Uploads until each report has a definite answer.
    pub async fn deliver(&self, reports: &[Arc<Report>]) -> Vec<Upload> {
        until("an upload gets a definite answer", async || {
            Some(self.upload(self.leader.any_id(), reports).await).filter(|it| !it.contains(&Upload::Unknown))
        })
        .await
    }

    /// Makes and stores valid reports.
    pub async fn store(&self, task: &Arc<TaskInfo>, time: Time, count: usize) -> Vec<Arc<Report>> {
        let reports = self.reports(task, time, count);
        assert_eq!(self.deliver(&reports).await, vec![Upload::Stored; count]);
        reports
    }

    async fn upload_together(&self, to: NodeId, reports: &[Arc<Report>]) -> Vec<Upload> {
        let (task, sent_at) = (&reports[0].task, self.leader.time());
        let keys_then = self.key_closings();
        reports.iter().for_each(|report| self.history.record.lock().fate(report).open_uploads += 1);
        super::env::pass(self.env.delay()).await;
        let is_up = self.leader.nodes().iter().any(|node| node.id == to);
        let reply = self.leader.serve(to, task.upload_request(reports)).await;
        let is_cut_off = is_up && reply.is_none();
        let Some(reply) = reply.filter(|reply| !reply.status().is_server_error()) else {
            self.env.mark(Mark::UploadDeferred);
            match is_cut_off {
                true => self.hear_nothing(task, reports.len()),
                false => self.hear_refusal(task, to, reports.len(), false),
            }
            return vec![Upload::Unknown; reports.len()];
        };
        let errors = match task.dap.draft {
            Draft::V09 if reply.status() == StatusCode::OK => Vec::new(),
            Draft::V09 => match problem(&reply) {
                early if early.is(ProblemType::ReportTooEarly) => {
                    vec![(reports[0].id, Reason::ReportTooEarly)]
                }
                late if late.is(ProblemType::ReportRejected) => vec![(reports[0].id, Reason::ReportDropped)],
                old if old.is(ProblemType::OutdatedConfig) => vec![(reports[0].id, Reason::OutdatedConfig)],
                other => panic!("R8: a sound upload gets {other}"),
            },
            Draft::V18 | Draft::V21 => {
                assert_eq!(reply.status(), StatusCode::OK, "R8: a sound upload gets {reply:?}");
                dap::upload::decode_failures(task.dap.draft, reply.body()).unwrap()
            }
        };
        if !errors.is_empty() {
            self.hear_refusal(task, to, errors.len(), true);
        }
        let outcome = |report: &Arc<Report>| {
            let refusal = errors.iter().find(|(id, _)| *id == report.id);
            let refusal = refusal.map(|(_, reason)| self.check_refusal(report, *reason, sent_at, &keys_then));
            let mut record = self.history.record.lock();
            record.fate(report).open_uploads -= 1;
            record.fate(report).acknowledged |= refusal.is_none();
            refusal.map_or(Upload::Stored, Upload::Refused)
        };
        reports.iter().map(outcome).collect()
    }

    fn check_refusal(
        &self,
        report: &Report,
        reason: Reason,
        sent_at: Time,
        keys_then: &KeyClosings,
    ) -> Refusal {
        let (task, bucket) = (&report.task, report.bucket());
        let is_early = report.time.plus(CLOCK_SLACK_SECS) > sent_at.plus(TaskSettings::MAX_LEAD_SECS);
        let is_old = self.latest_time() >= task.settings.admits_until(bucket);
        let is_asked =
            self.history.record.lock().asked.iter().any(|it| it.0 == task.key && it.1.contains(bucket));
        match reason {
            Reason::ReportTooEarly if is_early => Refusal::TooEarly,
            Reason::ReportDropped | Reason::BatchCollected if is_old || is_asked => {
                self.env.mark(Mark::UploadRefusedAsLate);
                Refusal::TooLate
            }
            Reason::OutdatedConfig | Reason::HpkeUnknownConfigId
                if self.was_key_closed_by_command(report, keys_then) =>
            {
                Refusal::TooLate
            }
            _ => panic!("R8: at {sent_at:?} a report from {:?} is refused as {reason}", report.time),
        }
    }

    fn key_closings(&self) -> KeyClosings {
        let commands =
            self.leader.group(GroupId::CONTROL, |control| Vec::from_iter(control.committed::<CloseKey>()));
        let closed = self.leader.metadata().keys.into_iter().filter(|key| key.state == KeyState::Closed);
        KeyClosings {
            commanded: commands
                .into_iter()
                .filter(|(_, reply)| reply.is_ok())
                .map(|(close, _)| close.id)
                .collect(),
            closed: closed.map(|key| key.id).collect(),
        }
    }

    /// Whether a command had the report's key closed at some moment of its upload, which began at `then`.
    /// A closing that was undone before the upload excuses nothing.
    fn was_key_closed_by_command(&self, report: &Report, then: &KeyClosings) -> bool {
        let id = leader_key_of(report);
        let was_closed = then.commanded.contains(&id) && then.closed.contains(&id);
        was_closed || self.key_closings().commanded[then.commanded.len()..].contains(&id)
    }

    /// The node's reply, unless it is down or asks for the request to be sent again.
    pub(super) async fn ask_leader(&self, to: NodeId, request: Request<Bytes>) -> Option<Response<Bytes>> {
        super::env::pass(self.env.delay()).await;
        self.leader.serve(to, request).await.filter(|reply| !reply.status().is_server_error())
    }

    /// Nothing is sent until it is polled.
    pub fn collection(&self, task: &Arc<TaskInfo>, interval: Interval) -> Collection {
        Collection {
            task: task.clone(),
            interval,
            id: JobId(self.env.bytes()),
            resource: None,
            stage: None,
            avoids: None,
        }
    }

    /// Takes one step at any node, and returns the outcome if there is one.
    pub async fn poll(&self, job: &mut Collection) -> Option<Result<Batch, Problem>> {
        let (task, interval) = (&job.task, job.interval);
        self.history.record.lock().asked.insert((task.key, interval));
        self.note_ask(task, super::keeping::Asked::Interval(interval));
        let method = if task.dap.draft == Draft::V09 { Method::POST } else { Method::GET };
        let request = match &job.resource {
            Some(resource) => task.request(method, resource, Some(COLLECTOR_TOKEN), None),
            None => task.collect_request(job.id, interval),
        };
        let accepted = self.history.record.lock().accepted_in(task.key, interval);
        let to = std::iter::repeat_with(|| self.leader.any_id()).find(|&id| Some(id) != job.avoids)?;
        let reply = self.ask_leader(to, request).await?;
        job.stage = Stage::of(reply.headers());
        let is_full = accepted >= task.dap.min_batch_size && !self.may_have_expired(task, interval.start);
        assert!(
            !is_full || job.stage != Some(Stage::Short),
            "{interval:?} has enough reports, and is called short"
        );
        if reply.status() == StatusCode::NOT_FOUND {
            // Another collector of this interval has deleted the job, or it went with its buckets.
            job.resource = None;
            return None;
        }
        if !reply.status().is_success() {
            return Some(Err(problem(&reply)));
        }
        let named = reply.headers().get("location").and_then(|path| path.to_str().ok()?.rsplit('/').next());
        job.resource.get_or_insert(format!("collection_jobs/{}", named.unwrap_or(&job.id.to_string())));
        (!reply.body().is_empty())
            .then(|| Ok(self.with_mark(self.check_result(task, interval, reply.body()), &reply)))
    }

    /// Adds the mark of the `reply`, which needs a cause.
    pub(super) fn with_mark(&self, batch: Batch, reply: &Response<Bytes>) -> Batch {
        let incomplete = transport::incomplete::is_marked(reply.headers());
        let has_cause = |cluster: &Arc<super::Cluster>| {
            let metadata = cluster.metadata();
            metadata.rolled_back_at().is_some()
                || metadata.partners.values().any(|partner| partner.showed_restore_at.is_some())
                || cluster.entries::<state::control::NoteRisk>() > 0
        };
        assert!(
            !incomplete || has_cause(&self.leader) || has_cause(&self.helper),
            "a result is marked without cause"
        );
        Batch { incomplete, ..batch }
    }

    pub async fn wait(&self, job: &mut Collection) -> Result<Batch, Problem> {
        until("a collection ends", async || self.poll(job).await).await
    }

    pub async fn collect(&self, task: &Arc<TaskInfo>, interval: Interval) -> Result<Batch, Problem> {
        self.wait(&mut self.collection(task, interval)).await
    }

    /// Polls for a while, and fails if the collection ends.
    pub async fn keeps_waiting(&self, job: &mut Collection, time: Duration) {
        let outcome = tokio::time::timeout(time, self.wait(job)).await;
        assert!(outcome.is_err(), "the collection should still be waiting: {outcome:?}");
    }

    pub async fn delete(&self, job: &mut Collection) {
        if let Some(resource) = job.resource.take() {
            let request = job.task.request(Method::DELETE, &resource, Some(COLLECTOR_TOKEN), None);
            let reply = self.ask_leader(self.leader.any_id(), request).await;
            assert!(reply.is_none_or(|reply| reply.status() == StatusCode::NO_CONTENT));
        }
    }
}

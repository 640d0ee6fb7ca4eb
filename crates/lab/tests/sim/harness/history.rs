//! What clients, the Leader and the Helper said to each other, checked as it is said.
//!
//! Nothing here looks inside a node or a group. [`super::audit`] judges results and ledgers against it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use aggregator::wire::{
    test_job::not_started_before,
    vouching::{self, Ask, Digest, Inquiry, JobName, Outcome},
};
use bytes::Bytes;
use dap::{
    BatchId, Bucket, Draft, Interval, JobId, Reason, ReportId, Time,
    collect::ShareRequest,
    job::{Answer, decode_request, decode_response},
    selected::Selector,
};
use http::{Request, Response};
use parking_lot::Mutex;
use state::{NodeId, TaskKey, control::TaskSettings, shard::Decided};

use super::{
    Env, Mark, Report, Sent, TaskInfo,
    refusals::HeardRefusal,
    wire::{is_fence, is_inquiry, is_test},
};

/// Cluster time is read within a second and counted in whole seconds, so it may trail by this.
pub const CLOCK_SLACK_SECS: u64 = 4;

/// Two reports may share an ID if their buckets differ.
pub type ReportKey = (TaskKey, ReportId, Bucket);
/// A request's path from its task's ID on, and its body.
type JobKey = (String, Bytes);

pub struct Fate {
    pub report: Arc<Report>,
    pub acknowledged: bool,
    /// Uploads that got no answer or a 503, or are still waiting.
    pub open_uploads: u32,
    /// The latest job that held it.
    job: Option<JobKey>,
    /// The Helper's time when the Leader first sent it.
    first_sent: Option<Time>,
    /// The Helper's time when the Leader first sent that latest job.
    job_sent: Time,
    pub verdict: Option<Result<(), Reason>>,
}

impl Fate {
    pub fn may_be_stored(&self) -> bool {
        self.acknowledged || self.open_uploads > 0
    }

    pub fn was_sent(&self) -> bool {
        self.job.is_some()
    }

    /// The selected batch that its latest job named.
    pub fn batch(&self) -> Option<BatchId> {
        dap::job::batch_of(&self.report.task.dap, &self.job.as_ref()?.1).unwrap()
    }

    pub fn is_accepted(&self) -> bool {
        self.verdict == Some(Ok(()))
    }
}

#[derive(Default)]
struct Job {
    senders: BTreeSet<NodeId>,
    /// The sends that were not turned away before they could reach the Helper.
    unrefused_sends: u32,
    reply: Option<Bytes>,
    /// The Helper has given its verdicts, in a reply or to an inquiry.
    is_decided: bool,
    /// It has said that it has cancelled the job, or has taken its fence.
    is_cancelled: bool,
}

#[derive(Default)]
pub struct Record {
    /// The story gives the Leader a token that the Helper does not take.
    pub tokens_may_differ: bool,
    /// The story deletes this task at the Helper while the Leader has reports of it.
    pub gone_at_helper: Option<state::TaskKey>,
    pub tasks: Vec<Arc<TaskInfo>>,
    pub fates: BTreeMap<ReportKey, Fate>,
    /// The jobs of one report that the Leader has made itself.
    own_jobs: BTreeSet<JobKey>,
    /// The one such report of a task that the Helper has counted.
    pub own_reports: BTreeMap<TaskKey, (ReportId, Bucket)>,
    jobs: BTreeMap<JobKey, Job>,
    /// The jobs that the Helper has been asked to cancel, which need not have been sent.
    cancellations: Vec<JobName>,
    /// The paths of the jobs that the Leader has sent a fence for.
    fences: BTreeSet<String>,
    /// Under DAP-09, the body that went to each job's path.
    bodies: BTreeMap<String, Bytes>,
    /// Those of the jobs that a recovered Leader may have forgotten.
    forgotten_bodies: BTreeMap<String, Bytes>,
    /// The reports that the Helper counted in such jobs, and their batches.
    pub forgotten: BTreeMap<ReportId, Option<BatchId>>,
    shares: BTreeMap<(TaskKey, Interval), Bytes>,
    /// Each reply that turned uploads away.
    pub refusals: Vec<HeardRefusal>,
    /// The latest start that each task has had when the Helper called a report not started.
    helper_starts: BTreeMap<TaskKey, Time>,
    /// Where a scenario has had the Helper expire a task's earlier buckets.
    pub helper_expired_before: BTreeMap<TaskKey, dap::Bucket>,
    /// The reports that a scenario has made for a key which the Helper then lacked.
    pub keyless: BTreeSet<ReportId>,
    /// Its operator has given those up.
    pub abandons_keyless: bool,
    /// The reports of which a scenario has destroyed every copy.
    pub destroyed: BTreeSet<ReportId>,
    pub helper_disputes: Vec<super::disputes::Dispute>,
    pub asked: BTreeSet<(TaskKey, Interval)>,
    pub results: BTreeMap<(TaskKey, Interval), Bytes>,
    /// The Helper's share of each selected batch.
    pub selected_shares: BTreeMap<BatchId, Bytes>,
    /// Each key that a collector has asked with, and the result that it has had.
    pub keys: BTreeMap<(TaskKey, JobId), Option<(BatchId, Bytes)>>,
}

impl Record {
    /// How many of an interval's reports the Helper has accepted.
    pub fn accepted_in(&self, task: TaskKey, interval: Interval) -> u64 {
        self.fates_in(task, interval).filter(|fate| fate.is_accepted()).count() as u64
    }

    pub fn fate(&mut self, report: &Report) -> &mut Fate {
        self.fates.get_mut(&(report.task.key, report.id, report.bucket())).expect("the report was made here")
    }

    pub fn fates_in(&self, task: TaskKey, interval: Interval) -> impl Iterator<Item = &Fate> {
        let within = move |key: &ReportKey| key.0 == task && interval.contains(key.2);
        self.fates.iter().filter(move |(key, _)| within(key)).map(|(_, fate)| fate)
    }

    /// The other reports with this one's ID.
    pub fn twins(&self, report: &Report) -> impl Iterator<Item = &Fate> {
        let with = |bucket| (report.task.key, report.id, Bucket(bucket));
        let all = self.fates.range(with(0)..=with(u64::MAX));
        all.filter(|(key, _)| key.2 != report.bucket()).map(|(_, fate)| fate)
    }

    /// The reports of a job, without the filler that ends a DAP-18 successor. No stored report has that timestamp.
    fn keys_of(&self, task: &TaskInfo, body: &[u8]) -> Vec<ReportKey> {
        let inits = decode_request(&task.dap, body).expect("the Leader's jobs are well formed");
        let key = |metadata: dap::Metadata<'_>| (task.key, metadata.id, task.dap.bucket_of(metadata.time));
        let has_filler = inits.len() > 1 && inits[inits.len() - 1].share.metadata.time == Time(0);
        inits[..inits.len() - usize::from(has_filler)].iter().map(|init| key(init.share.metadata)).collect()
    }
}

pub struct History {
    env: Arc<Env>,
    pub record: Mutex<Record>,
    /// The verifier share that each report left the Leader with, by the Helper's ciphertext.
    verifier_shares: Mutex<BTreeMap<Vec<u8>, Vec<u8>>>,
}

fn is_named((path, body): &JobKey, name: &JobName) -> bool {
    name.id.is_none_or(|id| path.ends_with(&id.to_string())) && Digest::of(body) == name.digest
}

fn job_key(request: &Request<Bytes>) -> JobKey {
    (request.uri().path().rsplit("/tasks/").next().unwrap().into(), request.body().clone())
}

/// Whether this is the job of long ago with which the Leader confirms a Helper of other software.
fn is_valid_test(task: &TaskInfo, request: &Request<Bytes>) -> bool {
    let bucket = task.dap.bucket_of(Time(946_684_800));
    let inits = decode_request(&task.dap, request.body());
    matches!(inits.as_deref(), Ok([init]) if task.dap.bucket_of(init.share.metadata.time) == bucket)
}

impl History {
    pub fn new(env: &Arc<Env>) -> Arc<Self> {
        Arc::new(Self { env: env.clone(), record: Mutex::default(), verifier_shares: Mutex::default() })
    }

    /// A restored Helper judges each job afresh.
    pub fn forget_answers(&self) {
        self.record.lock().jobs.values_mut().for_each(|job| (job.reply, job.is_decided) = (None, false));
    }

    /// A recovered Leader may send these reports again, which have all counted, in other requests and for other batches.
    pub fn forget_jobs(&self, reports: &[Arc<Report>]) {
        let record = &mut *self.record.lock();
        record.forgotten_bodies.append(&mut record.bodies);
        for report in reports {
            let batch = record.fate(report).batch();
            record.forgotten.insert(report.id, batch);
        }
    }

    pub fn report_made(&self, report: &Arc<Report>) {
        let (report, key) = (report.clone(), (report.task.key, report.id, report.bucket()));
        let fate = Fate {
            report,
            acknowledged: false,
            open_uploads: 0,
            job: None,
            first_sent: None,
            job_sent: Time(0),
            verdict: None,
        };
        assert!(self.record.lock().fates.insert(key, fate).is_none(), "a run makes each report once");
    }

    /// Two verifier shares of one report would show the Helper its measurement.
    pub fn check_verifier_shares(&self, task: &TaskInfo, job: &[u8]) {
        let mut shares = self.verifier_shares.lock();
        for init in decode_request(&task.dap, job).expect("the Leader's jobs are well formed") {
            let (id, ciphertext) = (init.share.metadata.id, init.share.ciphertext.payload);
            let first = shares.entry([&id.0, ciphertext].concat()).or_insert_with(|| init.message.to_vec());
            assert!(first == init.message, "P4: report {id} leaves the Leader with two verifier shares");
        }
    }

    /// `times` are the Leader's and the Helper's.
    pub fn leader_sent(&self, from: NodeId, times: [Time; 2], mut request: Request<Bytes>) -> Sent {
        let record = &mut *self.record.lock();
        let (path, body) = job_key(&request);
        let task = record.tasks.iter().find(|task| path.contains(&task.dap.id.to_string())).unwrap().clone();
        if let Some(Inquiry::Job(job, Ask::Cancel(_))) = Inquiry::decode(&body) {
            record.cancellations.push(job);
        }
        let share_request = match Inquiry::decode(&body) {
            Some(Inquiry::Share(inner)) => Some(inner),
            _ => path.ends_with("aggregate_shares").then(|| body.clone()),
        };
        if let Some(share_request) = &share_request {
            let count = match task.dap.is_leader_selected() {
                true => Selector::decode_share_request(&task.dap, share_request).unwrap().1,
                false => ShareRequest::decode(&task.dap, share_request).unwrap().count,
            };
            assert!(count >= task.dap.min_batch_size, "P3: the Leader asks for a share of {count} reports");
        }
        if is_fence(&request) {
            assert_eq!(task.dap.draft, Draft::V09, "a fence goes under an ID that the Leader chose");
            record.fences.insert(path.clone());
        }
        if share_request.is_none()
            && !(is_test(&request) || is_inquiry(&request) || is_valid_test(&task, &request))
            && let Ok([init]) = decode_request(&task.dap, &body).as_deref()
            && record.fates.keys().all(|key| key.1 != init.share.metadata.id)
            && record.own_jobs.insert(job_key(&request))
        {
            let is_suspect = |fate: &Fate| fate.report.forgery.is_some() || fate.first_sent.is_some();
            assert!(record.fates.values().any(is_suspect), "the Leader makes a report without cause");
        }
        if is_valid_test(&task, &request) || record.own_jobs.contains(&job_key(&request)) {
            request.headers_mut().insert(super::wire::TEST_HEADER, 1.into());
        }
        if share_request.is_some() || is_test(&request) || is_inquiry(&request) {
            return Sent { task, reports: Vec::new(), request };
        }
        self.check_verifier_shares(&task, &body);
        if task.dap.draft == Draft::V09 {
            let first = record.bodies.entry(path).or_insert(body.clone());
            assert!(*first == body, "R4: two sends of one job differ");
        }
        let (key, reports) = (job_key(&request), record.keys_of(&task, &body));
        if let Some(job) = record.jobs.get(&key) {
            self.env.mark(if job.senders.contains(&from) {
                Mark::JobResent
            } else {
                Mark::JobResentByAnotherNode
            });
        } else {
            for report in reports.iter().filter(|it| !record.forgotten.contains_key(&it.1)) {
                let fate = record.fates.get_mut(report).expect("the Leader sends only what clients made");
                assert!(fate.may_be_stored(), "R2: a report that was only ever refused is in a job");
                assert!(fate.report.time <= times[0], "the Leader sends a report before its time");
                let earlier = fate.job.replace(key.clone());
                let earlier = earlier.map(|earlier| &record.jobs[&earlier]);
                let was_too_early =
                    |job: &Job| job.is_decided && fate.verdict == Some(Err(Reason::ReportTooEarly));
                assert!(
                    earlier
                        .is_none_or(|job| job.unrefused_sends == 0 || job.is_cancelled || was_too_early(job)),
                    "R4, R5: report {} is in a second job, though the Helper may have counted the first",
                    report.1
                );
                fate.job_sent = times[1];
                fate.first_sent.get_or_insert(times[1]);
            }
        }
        let job = record.jobs.entry(key).or_default();
        job.senders.insert(from);
        job.unrefused_sends += 1;
        Sent { task, reports: reports.into_iter().map(|(_, id, _)| id).collect(), request }
    }

    pub fn helper_refused(&self, sent: &Sent) {
        if let Some(job) = self.record.lock().jobs.get_mut(&job_key(&sent.request)) {
            job.unrefused_sends -= 1;
        }
    }

    pub fn note_helper_start(&self, task: TaskKey, start: Time) {
        let starts = &mut self.record.lock().helper_starts;
        starts.insert(task, starts.get(&task).map_or(start, |&known| known.max(start)));
    }

    /// A reply from one of the Helper's nodes, whether or not it reaches the Leader.
    pub fn helper_answered(&self, sent: &Sent, now: Time, reply: &Response<Bytes>) {
        if reply.status().is_server_error() {
            return;
        }
        // A fence and its job shut each other out, but a job that was decided is never refused.
        let is_shut_out = || {
            let record = self.record.lock();
            record.fences.contains(&job_key(&sent.request).0)
                && (is_fence(&sent.request) || !record.jobs[&job_key(&sent.request)].is_decided)
        };
        let is_locked_out = reply.status() == 401 && self.record.lock().tokens_may_differ;
        let is_gone = reply.status() == 400 && self.record.lock().gone_at_helper == Some(sent.task.key);
        let has_other_body = || {
            let (path, body) = job_key(&sent.request);
            self.record.lock().forgotten_bodies.get(&path).is_some_and(|first| *first != body)
        };
        if is_locked_out || is_gone || (reply.status() == 409 && (is_shut_out() || has_other_body())) {
            return self.helper_refused(sent);
        }
        if is_fence(&sent.request) && reply.status().is_success() {
            let (path, _) = job_key(&sent.request);
            for (_, job) in self.record.lock().jobs.iter_mut().filter(|(key, _)| key.0 == path) {
                assert!(!job.is_decided, "R5: the Helper takes the fence of a job that it has decided");
                job.is_cancelled = true;
            }
        }
        if is_inquiry(&sent.request) {
            return self.inquiry_answered(sent, now, reply);
        }
        if is_valid_test(&sent.task, &sent.request) {
            return;
        }
        if self.record.lock().own_jobs.contains(&job_key(&sent.request)) {
            let dap = &sent.task.dap;
            if !matches!(decode_response(dap, reply.body()).unwrap()[..], [(_, Answer::Reject(_))]) {
                let metadata = decode_request(dap, sent.request.body()).unwrap()[0].share.metadata;
                let own = (metadata.id, dap.bucket_of(metadata.time));
                let first = *self.record.lock().own_reports.entry(sent.task.key).or_insert(own);
                assert_eq!(first, own, "the Helper counts two of the Leader's own reports");
            }
            return;
        }
        if is_test(&sent.request) {
            let answers = decode_response(&sent.task.dap, reply.body()).unwrap();
            return assert!(matches!(answers[..], [(_, Answer::Reject(_))]), "a test report counts");
        }
        if sent.reports.is_empty() {
            let share = reply.status().is_success().then(|| reply.body().clone());
            return self.share_answered(&sent.task, sent.request.body(), now, share.ok_or(reply));
        }
        let (record, task) = (&mut *self.record.lock(), &sent.task);
        let reports = record.keys_of(task, sent.request.body());
        let job = record.jobs.get_mut(&job_key(&sent.request)).expect("the job was sent");
        if reply.status() == 409
            && record.cancellations.iter().any(|name| is_named(&job_key(&sent.request), name))
        {
            return;
        }
        assert!(reply.status().is_success(), "R8: the Helper refuses a sound job: {reply:?}");
        if let Some(first) = &job.reply {
            self.env.mark(Mark::ReplyRepeated);
            let is_expired = reports.iter().all(|report| now >= task.settings.expires_at(report.2));
            return assert!(first == reply.body() || is_expired, "R6: two replies to one job differ");
        }
        job.reply = Some(reply.body().clone());
        let mut answers = decode_response(&task.dap, reply.body()).unwrap();
        let of_filler = answers.split_off(reports.len());
        assert!(matches!(of_filler[..], [] | [(_, Answer::Reject(_))]), "a filler counts");
        assert!(answers.iter().map(|(id, _)| id).eq(&sent.reports), "the Helper answers for other reports");
        let verdicts = answers
            .into_iter()
            .map(|(_, it)| if let Answer::Reject(reason) = it { Err(reason) } else { Ok(()) });
        self.note_verdicts(
            record,
            task,
            &job_key(&sent.request),
            now,
            verdicts,
            not_started_before(reply.headers()),
        );
    }

    fn inquiry_answered(&self, Sent { task, request, .. }: &Sent, now: Time, reply: &Response<Bytes>) {
        let digest = Digest::of(request.body());
        let name = match Inquiry::decode(request.body()).expect("the Leader's inquiries decode") {
            Inquiry::Job(name, _) => name,
            Inquiry::Task | Inquiry::Keys(_) | Inquiry::Compare(_) | Inquiry::Released(_) => return,
            Inquiry::Sift(job) => {
                let Some(Decided::Rejected(rejected)) = vouching::open(&task.settings, digest, reply.body())
                else {
                    panic!("R8: the Helper refuses to sift a sound job: {reply:?}");
                };
                let record = &mut *self.record.lock();
                let reports = record.keys_of(task, &job);
                for (key, reason) in rejected.into_iter().map(|(at, reason)| (reports[at as usize], reason)) {
                    assert!(record.fates[&key].report.forgery.is_some(), "P1: a valid report is sifted out");
                    record.fates.get_mut(&key).unwrap().verdict.get_or_insert(Err(reason));
                }
                return;
            }
            Inquiry::Share(asked) => {
                let share = vouching::open::<Bytes>(&task.settings, digest, reply.body());
                assert_eq!(share.is_some(), reply.status().is_success(), "a share comes unsealed: {reply:?}");
                let share = share.map(|it| state::control::ResultBody::decode(it).message);
                return self.share_answered(task, &asked, now, share.ok_or(reply));
            }
        };
        let record = &mut *self.record.lock();
        let outcome = vouching::open(&task.settings, digest, reply.body());
        assert!(outcome.is_some(), "R8: the Helper refuses a sound inquiry about a job: {reply:?}");
        let Some(key) = record.jobs.keys().find(|key| is_named(key, &name)).cloned() else { return };
        match outcome {
            Some(Outcome::Cancelled { .. }) => {
                let job = record.jobs.get_mut(&key).unwrap();
                assert!(!job.is_decided, "R5: the Helper cancels a job that it has decided");
                job.is_cancelled = true;
            }
            Some(Outcome::Decided(Decided::Rejected(rejected))) => {
                let (reports, rejected) = (record.keys_of(task, &key.1), BTreeMap::from_iter(rejected));
                let not_started = rejected.iter().filter(|(_, reason)| **reason == Reason::TaskNotStarted);
                let times = not_started
                    .filter_map(|(&at, _)| Some(record.fates[reports.get(at as usize)?].report.time));
                let not_started = times.max().map(|time| time.plus(1));
                let verdicts = (0..).map(|at| rejected.get(&at).map_or(Ok(()), |&reason| Err(reason)));
                self.note_verdicts(record, task, &key, now, verdicts, not_started);
            }
            _ => {}
        }
    }

    /// Checks and records the verdicts on a job, the first time that they are heard.
    fn note_verdicts(
        &self,
        record: &mut Record,
        task: &TaskInfo,
        key: &JobKey,
        now: Time,
        verdicts: impl Iterator<Item = Result<(), Reason>>,
        not_started_before: Option<Time>,
    ) {
        let job = record.jobs.get_mut(key).unwrap();
        if std::mem::replace(&mut job.is_decided, true) {
            return;
        }
        let is_cancelled = job.is_cancelled;
        for (key, mut verdict) in record.keys_of(task, &key.1).iter().zip(verdicts) {
            assert!(verdict.is_err() || !is_cancelled, "R5: the Helper counts a job that it has cancelled");
            if record.forgotten.contains_key(&key.1) {
                assert!(verdict.is_err(), "P1: the Helper counts a report in a second job");
                continue;
            }
            let time = record.fates[key].report.time;
            if verdict.is_err() && Some(time) < not_started_before {
                let start = record.helper_starts.get(&task.key);
                assert!(
                    Some(&time) < start,
                    "P1: {time:?} is said to be before the Helper's start, {start:?}"
                );
                // Like "too early", that is no final verdict.
                verdict = Err(Reason::ReportTooEarly);
            } else if record.keyless.contains(&record.fates[key].report.id)
                && matches!(verdict, Err(Reason::HpkeDecryptError | Reason::HpkeUnknownConfigId))
            {
                // Nor is this (R7e).
                verdict = Err(Reason::ReportTooEarly);
            } else {
                self.check_verdict(record, &record.fates[key], now, verdict);
            }
            record.fates.get_mut(key).unwrap().verdict = Some(verdict);
        }
    }

    fn check_verdict(&self, record: &Record, fate: &Fate, now: Time, verdict: Result<(), Reason>) {
        let Fate { report, first_sent, .. } = fate;
        let is_forgotten = |report: &Report| now >= report.task.settings.remembers_until(report.bucket());
        // A verdict may first be heard long after it was stored. By then its ID may have been forgotten and used again.
        let forgotten_at = Some(report.task.settings.remembers_until(report.bucket()));
        let came_after = |twin: &Fate| *first_sent < forgotten_at && twin.first_sent >= forgotten_at;
        // An ID leaves with its batch, and can then be used in another bucket.
        let is_released = |twin: &Fate| {
            record
                .shares
                .keys()
                .any(|(task, batch)| *task == report.task.key && batch.contains(twin.report.bucket()))
        };
        let twin_counts = || {
            record.twins(report).any(|twin| {
                twin.is_accepted() && !is_forgotten(&twin.report) && !came_after(twin) && !is_released(twin)
            })
        };
        // While two of its clocks disagree without the third, a Helper may go by the later one, for as much as a Leader.
        let disputes =
            record.helper_disputes.iter().filter(|it| it.ended_at.is_none_or(|at| at >= fate.job_sent));
        let latest = now.plus(disputes.map(|it| it.lead_secs).max().unwrap_or(0).min(super::DAY_SECS) + 300);
        let is_right = match verdict {
            Ok(()) => report.forgery.is_none() && report.time <= latest && !twin_counts(),
            Err(Reason::ReportTooEarly) => {
                self.env.mark(Mark::HelperSaidTooEarly);
                report.time.plus(CLOCK_SLACK_SECS) > fate.job_sent.plus(TaskSettings::MAX_LEAD_SECS)
            }
            Err(Reason::ReportDropped) => is_forgotten(report),
            // The Leader may forget an ID before the Helper does.
            Err(Reason::ReportReplayed) => record.twins(report).any(Fate::was_sent),
            Err(reason) => report.forgery.is_some_and(|forgery| forgery.reason() == reason),
        };
        assert!(
            is_right,
            "P1, P2: at {now:?} the Helper says {verdict:?} of report {} from {:?}, forged as {:?}",
            report.id, report.time, report.forgery
        );
    }

    /// The Helper has answered `request`, in DAP's way or an inquiry's, with a share or else with this refusal.
    fn share_answered(
        &self,
        task: &TaskInfo,
        request: &[u8],
        now: Time,
        share: Result<Bytes, &Response<Bytes>>,
    ) {
        if task.dap.is_leader_selected() {
            return self.record.lock().selected_share_answered(task, request, now, share);
        }
        let ShareRequest { batch, count, .. } = ShareRequest::decode(&task.dap, request).unwrap();
        let mut record = self.record.lock();
        let overlaps =
            |&(key, other): &(_, Interval)| key == task.key && other != batch && other.overlaps(&batch);
        let has_overlap = record.shares.keys().any(overlaps);
        match share {
            Ok(share) => {
                assert!(!has_overlap, "P3: the Helper gives shares of two batches that overlap");
                if let Some(first) = record.shares.insert((task.key, batch), share.clone()) {
                    self.env.mark(Mark::ShareAskedTwice);
                    assert!(first == share, "R14: the Helper gives two shares of one batch");
                }
            }
            Err(refusal) => {
                let accepted =
                    record.fates_in(task.key, batch).filter(|fate| fate.is_accepted()).count() as u64;
                let has_cause = now >= task.settings.expires_at(batch.start)
                    || accepted != count
                    || record.helper_expired_before.get(&task.key) > Some(&batch.start)
                    || has_overlap;
                assert!(has_cause, "the Helper refuses a sound batch: {refusal:?}");
            }
        }
    }
}

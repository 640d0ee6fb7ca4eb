//! A Leader that runs other software, and so may send the Helper what splitsum never would.

use std::sync::Arc;

use aggregator::wire::vouching::{self, Digest, INQUIRY_RESOURCE, Inquiry, Outcome};
use bytes::Bytes;
use crypto::{BatchAggregation, Leading, Verifier, hpke::Keyring};
use dap::{
    Ciphertext, Interval, JobId, Media, Problem, Reason, Role,
    collect::ShareRequest,
    job::{Answer, Init},
};
use http::{Method, Request, Response};

use super::{LEADER_TOKEN, Report, Sim, TaskInfo, problem, until};

pub type Verdicts = Vec<Result<(), Reason>>;

pub struct ForeignLeader {
    sim: Arc<Sim>,
    task: Arc<TaskInfo>,
    verifier: Verifier,
    /// The batch that its jobs name, if it selects the task's.
    pub batch: Option<dap::BatchId>,
    keys: Keyring,
}

pub struct Job {
    pub request: Request<Bytes>,
    leading: Leading,
}

impl Job {
    /// The Leader's share of the reports that the Helper accepted.
    pub fn aggregation(&self, verdicts: &Verdicts) -> BatchAggregation {
        self.leading.aggregation(&Vec::from_iter((0..verdicts.len()).filter(|&at| verdicts[at].is_ok())))
    }
}

impl ForeignLeader {
    pub fn new(sim: &Arc<Sim>, task: &Arc<TaskInfo>) -> Self {
        let verifier = Verifier::new(&task.dap, &task.settings.verify_key).unwrap();
        let keys = [(1, sim.leader.key.clone())].into_iter().collect();
        Self { sim: sim.clone(), task: task.clone(), verifier, keys, batch: None }
    }

    pub fn job(&self, reports: &[Arc<Report>]) -> Job {
        self.job_named(JobId(self.sim.env.bytes()), reports)
    }

    pub fn job_named(&self, id: JobId, reports: &[Arc<Report>]) -> Job {
        let dap = &self.task.dap;
        let reports =
            Vec::from_iter(reports.iter().map(|it| dap::Report::decode_all(dap, &it.bytes).unwrap()[0]));
        let shares = Vec::from_iter(reports.iter().map(|report| report.share(Role::Leader)));
        let leading = self.verifier.lead(&self.keys, &shares);
        let init = |at: usize| Init {
            share: reports[at].share(Role::Helper),
            message: leading.message(at).unwrap(),
        };
        let body =
            dap::job::encode_request_for(dap, self.batch, &Vec::from_iter((0..reports.len()).map(init)));
        Job {
            request: self.task.create("aggregation_jobs", id, LEADER_TOKEN, (Media::JobRequest, body)),
            leading,
        }
    }

    /// Sends a request to the Helper's nodes until one gives a definite answer.
    pub async fn send(&self, request: &Request<Bytes>) -> Response<Bytes> {
        let helper = &self.sim.helper;
        until("the Helper answers", async || {
            helper
                .serve(helper.any_id(), request.clone())
                .await
                .filter(|reply| !reply.status().is_server_error())
        })
        .await
    }

    /// Asks about a job, as a splitsum Leader would.
    pub async fn inquire(&self, inquiry: &Inquiry) -> Outcome {
        let content = (Media::JobRequest, inquiry.encode(&self.task.settings, self.sim.env.bytes()));
        let request = self.task.request(Method::POST, INQUIRY_RESOURCE, Some(LEADER_TOKEN), Some(content));
        let reply = self.send(&request).await;
        vouching::open(&self.task.settings, Digest::of(request.body()), reply.body()).unwrap()
    }

    pub async fn verdicts(&self, job: &Job) -> Verdicts {
        let reply = self.send(&job.request).await;
        assert_eq!(reply.status(), 201, "{reply:?}");
        let answers = dap::job::decode_response(&self.task.dap, reply.body()).unwrap();
        let verdict = |(at, (_, answer))| match answer {
            Answer::Continue(message) if job.leading.confirms(at, message) => Ok(()),
            Answer::Reject(reason) => Err(reason),
            _ => panic!("R9: the Helper accepts a report that fails the Leader's last check"),
        };
        answers.into_iter().enumerate().map(verdict).collect()
    }

    /// Runs one job, and returns its verdicts and the Leader's share of it.
    pub async fn aggregate(&self, reports: &[Arc<Report>]) -> (Verdicts, BatchAggregation) {
        let job = self.job(reports);
        let verdicts = self.verdicts(&job).await;
        let aggregation = job.aggregation(&verdicts);
        (verdicts, aggregation)
    }

    pub fn share_request(&self, interval: Interval, aggregation: &BatchAggregation) -> Request<Bytes> {
        let request = ShareRequest {
            query: interval,
            batch: interval,
            count: aggregation.count,
            checksum: aggregation.checksum,
        };
        let content = (Media::ShareRequest, request.encode(&self.task.dap));
        self.task.request(Method::POST, "aggregate_shares", Some(LEADER_TOKEN), Some(content))
    }

    /// Asks for the Helper's share of the reports in `aggregation`, and adds the two up.
    pub async fn totals(
        &self,
        interval: Interval,
        aggregation: &BatchAggregation,
    ) -> Result<Vec<i128>, Problem> {
        let reply = self.send(&self.share_request(interval, aggregation)).await;
        if !reply.status().is_success() {
            return Err(problem(&reply));
        }
        let share = self.task.open_share(Role::Helper, interval, &Ciphertext::decode(reply.body()).unwrap());
        Ok(crypto::unshard(&self.task.dap, [aggregation.expose_share(), &share], aggregation.count).unwrap())
    }

    /// The totals that these reports add up to.
    pub fn truth(&self, reports: &[Arc<Report>]) -> Vec<i128> {
        let mut totals = vec![0; self.task.counters()];
        reports.iter().for_each(|report| totals[report.counter] += 1);
        totals
    }
}

//! A dishonest Helper, which tries to have one report verified under two verify keys.
//!
//! It stands in for the real Helper, for a task that only the Leader has. Its operator trusts it, and repairs the task
//! to whatever key it claims to hold.

use std::sync::Arc;

use aggregator::wire::test_job::{TEST_HEADER, describe};
use bytes::Bytes;
use dap::{
    Problem, Reason, ReportId, Secret,
    job::{Answer, decode_request, encode_response},
};
use http::{Request, Response};
use parking_lot::Mutex;
use state::{
    TaskKey,
    control::{AddTask, Declined, TaskSettings},
};

use super::{Sim, TaskInfo, TaskSpec, until, wire::is_test};

/// What the liar does with a real job. It has read the verifier shares in every case.
#[derive(Clone, Copy, Debug)]
pub enum Lie {
    /// Gives every report this verdict.
    Reject(Reason),
    /// Answers with this status, as if it had not taken the job.
    Refuse(u16),
}

pub struct Liar {
    pub task: Arc<TaskInfo>,
    /// The task as it claims to hold it. With `None` it describes nothing, as other software would.
    claimed: Mutex<Option<TaskSettings>>,
    pub lie: Mutex<Lie>,
    /// How many real jobs it has been sent.
    pub jobs: Mutex<usize>,
}

impl Liar {
    /// Adds a task to the Leader, after all the honest ones.
    pub async fn add(sim: &Sim, spec: &TaskSpec) -> Arc<Self> {
        let key = TaskKey(sim.tasks().len() as u32 + 1);
        let task = Arc::new(TaskInfo::new(&sim.env, key, spec, &sim.leader, &sim.helper));
        let settings = task.leader_settings(&sim.helper);
        let (claimed, lie) = (Some(settings.clone()).into(), Lie::Reject(Reason::ReportTooEarly).into());
        let liar = Arc::new(Self { task, claimed, lie, jobs: Mutex::default() });
        *sim.wire.liar.lock() = Some(liar.clone());
        let add = AddTask(settings);
        until("a task is added", async || sim.leader.order(&add).await.ok()).await;
        liar
    }

    /// Has one report uploaded, unless a fault gets in the way.
    pub async fn upload(&self, sim: &Sim) {
        let report = self.task.report(ReportId(sim.env.bytes()), sim.past(&self.task).0, None);
        sim.leader.serve(sim.leader.any_id(), self.task.upload_request(&[report.into()])).await;
    }

    /// Claims to hold a new verify key, and returns the repair that the Leader's alarm then suggests.
    pub fn claim_another_key(&self, sim: &Sim) -> TaskSettings {
        let mut settings = self.task.leader_settings(&sim.helper);
        settings.verify_key = Secret::new(&sim.env.bytes::<32>()[..settings.verify_key.expose().len()]);
        *self.claimed.lock() = Some(settings.clone());
        settings
    }

    /// Claims another key, and has the Leader's operator try to follow.
    pub async fn ask_for_repair(&self, sim: &Sim) -> Result<(), Declined> {
        sim.leader.repair(self.claim_another_key(sim)).await
    }

    /// Stops describing the task, so that the Leader sends jobs under whichever key it has.
    pub fn fall_silent(&self) {
        *self.claimed.lock() = None;
    }

    pub(super) fn answer(&self, request: &Request<Bytes>) -> Response<Bytes> {
        let mut reply = Response::builder();
        let lie = if is_test(request) {
            if let Some(claimed) = &*self.claimed.lock() {
                reply = reply.header(TEST_HEADER, describe(claimed));
            }
            Lie::Reject(Reason::VdafVerifyError)
        } else {
            *self.jobs.lock() += 1;
            *self.lie.lock()
        };
        let (status, body) = match lie {
            Lie::Refuse(status) => (status, serde_json::to_vec(&Problem::plain(status, "no")).unwrap()),
            Lie::Reject(reason) => {
                let inits = decode_request(&self.task.dap, request.body()).unwrap();
                let answers = inits.iter().map(|init| (init.share.metadata.id, Answer::Reject(reason)));
                (201, encode_response(&self.task.dap, answers))
            }
        };
        reply.status(status).body(body.into()).unwrap()
    }
}

//! A client and a collector of which the history hears nothing, for stories that break its rules and judge the outcome themselves.

use std::sync::Arc;

use dap::{
    Draft, Interval, JobId, Media, Problem, ReportId, Time,
    collect::Collection,
    selected::{Query, key_of},
};
use http::{Method, StatusCode};

use super::{COLLECTOR_TOKEN, Sim, TaskInfo, problem};

/// What a collector is told: a batch's count and whether it is marked as incomplete, or a refusal.
pub type Told = Result<(u64, bool), Problem>;

impl Sim {
    /// Uploads new reports, each once, and returns how many are acknowledged.
    pub async fn try_to_store(&self, task: &Arc<TaskInfo>, time: Time, count: u64) -> u64 {
        let mut stored = 0;
        for _ in 0..count {
            let report = Arc::new(task.report(ReportId(self.env.bytes()), time, None));
            let reply = self.ask_leader(self.leader.any_id(), task.upload_request(&[report])).await;
            stored +=
                u64::from(reply.is_some_and(|it| it.status() == StatusCode::OK && it.body().is_empty()));
        }
        stored
    }

    /// Asks once for an interval. It is `None` if there is no answer yet.
    pub async fn try_interval(&self, task: &TaskInfo, id: JobId, interval: Interval) -> Option<Told> {
        self.try_job(task, id, dap::collect::encode_request(&task.dap, interval)).await
    }

    /// The same for a selected batch.
    pub async fn try_batch(&self, task: &TaskInfo, number: u32) -> Option<Told> {
        let key = key_of(number.into());
        self.try_job(task, JobId(key), Query::Next(key.into()).encode(&task.dap)).await
    }

    async fn try_job(&self, task: &TaskInfo, id: JobId, body: Vec<u8>) -> Option<Told> {
        let request = task.create("collection_jobs", id, COLLECTOR_TOKEN, (Media::CollectionRequest, body));
        let mut reply = self.ask_leader(self.leader.any_id(), request).await?;
        let named = reply.headers().get("location").and_then(|path| path.to_str().ok()?.rsplit('/').next());
        let resource = format!("collection_jobs/{}", named.unwrap_or(&id.to_string()));
        let method = if task.dap.draft == Draft::V09 { Method::POST } else { Method::GET };
        // Asking again would renew a job that has been refused, so only its polls show that.
        for _ in 0..3 {
            if reply.status().is_success() && reply.body().is_empty() {
                tokio::time::sleep(super::secs(1)).await;
                let poll = task.request(method.clone(), &resource, Some(COLLECTOR_TOKEN), None);
                reply = self.ask_leader(self.leader.any_id(), poll).await?;
            }
        }
        if !reply.status().is_success() {
            return Some(Err(problem(&reply)));
        }
        let count = Collection::decode(&task.dap, reply.body()).ok()?.count;
        Some(Ok((count, transport::incomplete::is_marked(reply.headers()))))
    }
}

//! The Helper, as a Leader that is not splitsum sees it: this test makes each request itself.

use std::time::Duration;

use client::http::Http;
use crypto::{Measurement, Sharder, Verifier, hpke::PrivateKey};
use dap::{
    Draft, Interval, JobId, Media, Problem, ProblemType, Reason, Report, ReportId, Role, Secret, Task,
    collect::ShareRequest,
    job::{Answer, Init},
};
use http::{Method, Request, Response, header::LOCATION};
use lab::local::Local;

use super::{Clusters, PATIENCE, common, serving};

const TASKS: &str = r#"task = [
    { name = "old", dap = 9, vdaf = { type = "count" }, time_precision = "1h", min_batch_size = 3 },
    { name = "new", dap = 18, vdaf = { type = "count" }, time_precision = "1h", min_batch_size = 3 },
]"#;

#[tokio::test(flavor = "multi_thread")]
async fn the_helper_answers_another_leader_as_each_draft_says() {
    let clusters = Clusters::start(&serving(TASKS)).await;
    for name in ["old", "new"] {
        let leader = Leader::new(&clusters.local, name).await;
        a_job_is_answered_once_and_never_continued(&leader).await;
        a_share_is_released_only_for_a_matching_batch_that_is_large_enough(&leader).await;
    }
}

/// The job is several times what a connection reads of a body that it throws away.
#[tokio::test(flavor = "multi_thread")]
async fn a_huge_report_costs_the_rest_of_its_job_nothing() {
    let (clusters, huge) = (Clusters::start(&serving(TASKS)).await, vec![7; 80 << 20]);
    for name in ["old", "new"] {
        let leader = Leader::new(&clusters.local, name).await;
        let reply = leader.spoiled_job(1, &[1, 4, 2, 3], Some((1, &huge))).await;
        assert_eq!(leader.rejections(&reply), [None, Some(Reason::HpkeDecryptError), None, None]);
        assert_eq!(leader.share(leader.hour, &[1, 2, 3]).await.status(), 200);
    }
}

async fn a_job_is_answered_once_and_never_continued(leader: &Leader) {
    let first = leader.job(1, &[1, 2]).await;
    assert_eq!(leader.rejections(&first), [None, None]);
    let made = first.headers().get(LOCATION).map_or(JobId([1; 16]).to_string(), |location| {
        location.to_str().unwrap().rsplit_once('/').unwrap().1.into()
    });
    assert_eq!(first.headers().contains_key(LOCATION), leader.task.draft == Draft::V18);
    if leader.task.draft == Draft::V09 {
        assert_eq!(leader.job(1, &[3]).await.status(), 409);
    }
    assert_refused(&leader.job(2, &[3, 3]).await, ProblemType::InvalidMessage);

    let unknown = JobId([9; 16]).to_string();
    for (job, kind) in
        [(&made, ProblemType::InvalidMessage), (&unknown, ProblemType::UnrecognizedAggregationJob)]
    {
        let resource = format!("aggregation_jobs/{job}");
        assert_refused(&leader.send(Method::POST, &resource, Media::JobRequest, vec![0, 1]).await, kind);
    }
    let deleted =
        leader.send(Method::DELETE, &format!("aggregation_jobs/{made}"), Media::JobRequest, vec![]).await;
    assert_eq!(deleted.status(), 204);
    let again = leader.job(1, &[1, 2]).await;
    assert_eq!((again.body(), again.headers().get(LOCATION)), (first.body(), first.headers().get(LOCATION)));
}

async fn a_share_is_released_only_for_a_matching_batch_that_is_large_enough(leader: &Leader) {
    assert_refused(&leader.share(leader.hour, &[1, 2]).await, ProblemType::InvalidBatchSize);
    assert_eq!(leader.rejections(&leader.job(3, &[2, 3]).await), [Some(Reason::ReportReplayed), None]);
    assert_refused(&leader.share(leader.hour, &[1, 2, 4]).await, ProblemType::BatchMismatch);

    let share = leader.share(leader.hour, &[1, 2, 3]).await;
    assert_eq!(share.status(), 200);
    assert_eq!(leader.share(leader.hour, &[1, 2, 3]).await.body(), share.body());
    let with_another_checksum = match leader.task.draft {
        Draft::V09 => ProblemType::BatchMismatch,
        Draft::V18 | Draft::V21 => ProblemType::BatchOverlap,
    };
    assert_refused(&leader.share(leader.hour, &[1, 2, 4]).await, with_another_checksum);
    let wider = Interval { end: leader.hour.end.next(), ..leader.hour };
    assert_refused(&leader.share(wider, &[1, 2, 3]).await, ProblemType::BatchOverlap);
    assert_eq!(leader.rejections(&leader.job(4, &[4]).await), [Some(Reason::BatchCollected)]);
}

#[track_caller]
fn assert_refused(response: &Response<Vec<u8>>, kind: ProblemType) {
    let problem: Problem = serde_json::from_slice(response.body()).unwrap();
    assert!(response.status() == 400 && problem.is(kind) && problem.taskid.is_some(), "{problem}");
}

/// Holds one valid report for each number, which is also its ID.
struct Leader {
    task: Task,
    hour: Interval,
    http: Http,
    token: String,
    key: PrivateKey,
    verifier: Verifier,
    reports: Vec<Vec<u8>>,
}

impl Leader {
    async fn new(local: &Local, name: &str) -> Self {
        let (task, entry, key) =
            (local.task(name).unwrap(), local.entry(name).unwrap(), PrivateKey::generate());
        let offer = entry.task_file.with_file_name(format!("{name}.offer.json"));
        let offer: serde_json::Value = admin::files::read_json(&offer).unwrap();
        let verify_key: Secret = serde_json::from_value(offer["verify_key"].clone()).unwrap();
        let helper =
            local.helper.aggregator(&entry.path).unwrap().hpke_config(&task, PATIENCE).await.unwrap();
        let time = client::now().minus(3 * 3600);
        let items: Vec<_> = (0..5).map(|n| (ReportId([n; 16]), time, Measurement::Count(true))).collect();
        Self {
            hour: Interval::of(task.bucket_of(time)),
            http: common::http(local),
            token: offer["aggregator_token"].as_str().unwrap().into(),
            verifier: Verifier::new(&task, &verify_key).unwrap(),
            reports: Sharder::new(&task, key.config(1), helper).unwrap().reports(&items).unwrap(),
            key,
            task,
        }
    }

    fn lead(&self, numbers: &[usize]) -> (Vec<Report<'_>>, crypto::Leading) {
        let decode = |&n: &usize| Report::decode_all(&self.task, &self.reports[n]).unwrap();
        let reports: Vec<_> = numbers.iter().flat_map(decode).collect();
        let shares: Vec<_> = reports.iter().map(|report| report.share(Role::Leader)).collect();
        (reports, self.verifier.lead(&[(1, self.key.clone())].into_iter().collect(), &shares))
    }

    async fn job(&self, id: u8, numbers: &[usize]) -> Response<Vec<u8>> {
        self.spoiled_job(id, numbers, None).await
    }

    /// `spoiled` gives the place of a report, and the payload that replaces its own.
    async fn spoiled_job(
        &self,
        id: u8,
        numbers: &[usize],
        spoiled: Option<(usize, &[u8])>,
    ) -> Response<Vec<u8>> {
        let (reports, leading) = self.lead(numbers);
        let init = |at: usize| Init {
            share: reports[at].share(Role::Helper),
            message: leading.message(at).unwrap(),
        };
        let mut inits = Vec::from_iter((0..reports.len()).map(init));
        if let Some((at, payload)) = spoiled {
            inits[at].share.ciphertext.payload = payload;
        }
        let body = dap::job::encode_request(&self.task, &inits);
        let (method, resource) = match self.task.draft {
            Draft::V09 => (Method::PUT, format!("aggregation_jobs/{}", JobId([id; 16]))),
            Draft::V18 | Draft::V21 => (Method::POST, "aggregation_jobs".into()),
        };
        self.send(method, &resource, Media::JobRequest, body).await
    }

    fn rejections(&self, response: &Response<Vec<u8>>) -> Vec<Option<Reason>> {
        assert_eq!(response.status(), 201);
        let answers = dap::job::decode_response(&self.task, response.body()).unwrap();
        let reason = |(_, answer)| if let Answer::Reject(reason) = answer { Some(reason) } else { None };
        answers.into_iter().map(reason).collect()
    }

    async fn share(&self, batch: Interval, numbers: &[usize]) -> Response<Vec<u8>> {
        let tally = self.lead(numbers).1.aggregation(&Vec::from_iter(0..numbers.len()));
        let request = ShareRequest { query: batch, batch, count: tally.count, checksum: tally.checksum };
        self.send(Method::POST, "aggregate_shares", Media::ShareRequest, request.encode(&self.task)).await
    }

    /// Sends a request until it gets something other than 503.
    async fn send(&self, method: Method, resource: &str, media: Media, body: Vec<u8>) -> Response<Vec<u8>> {
        let insist = async {
            loop {
                let request = Request::builder()
                    .method(&method)
                    .uri(format!("{}tasks/{}/{resource}", self.task.helper_url, self.task.id))
                    .header("content-type", media.name(self.task.draft))
                    .header("dap-auth-token", &self.token);
                let response =
                    self.http.send(request.body(body.clone().into()).unwrap(), PATIENCE).await.unwrap();
                if response.status() != 503 {
                    return response.map(Vec::from);
                }
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(PATIENCE, insist).await.unwrap()
    }
}

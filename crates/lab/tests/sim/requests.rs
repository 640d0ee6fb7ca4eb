//! Bad requests: each gets its draft's problem document, and changes nothing.

use bytes::Bytes;
use crypto::BatchAggregation;
use dap::{Draft, Interval, JobId, ProblemType, Reason, TaskId};
use http::{HeaderValue, Method, Request};
use state::{
    NodeId,
    control::{CreateCollectionJob, Finish},
    lane::Store,
    shard::{Claims, Commit},
};

use crate::harness::*;

/// One sound request for each resource that reads a body, with its cluster and whether it needs a token.
fn sound_requests<'a>(
    sim: &'a std::sync::Arc<Sim>,
    task: &std::sync::Arc<TaskInfo>,
) -> [(&'a Cluster, Request<Bytes>, bool); 4] {
    let (leader, (time, batch)) = (ForeignLeader::new(sim, task), sim.past(task));
    let reports = sim.reports(task, time, 1);
    [
        (&sim.leader, task.upload_request(&reports), false),
        (&sim.leader, task.collect_request(JobId([1; 16]), batch), true),
        (&sim.helper, leader.job(&reports).request, true),
        (&sim.helper, leader.share_request(batch, &BatchAggregation::default()), true),
    ]
}

fn assert_nothing_was_proposed(sim: &Sim) {
    let (leader, helper) = (&sim.leader, &sim.helper);
    let sent = [
        leader.sent::<Store>(),
        leader.sent::<CreateCollectionJob>(),
        helper.sent::<Claims>(),
        helper.sent::<Commit>(),
        helper.sent::<Finish>(),
    ];
    assert_eq!(sent, [0; 5]);
}

/// Spoils each sound request, and expects this status and, where the draft has it, this type.
fn refused(
    status: u16,
    kind: Option<ProblemType>,
    only_private: bool,
    spoil: impl Fn(&mut Request<Bytes>, &TaskInfo),
) {
    each_draft(async |sim, task| {
        for (cluster, mut request, _) in
            sound_requests(sim, task).into_iter().filter(|it| it.2 || !only_private)
        {
            spoil(&mut request, task);
            let (what, names_task) =
                (format!("{} {}", request.method(), request.uri()), task.dap.id.to_string());
            let reply = cluster.serve(NodeId(1), request).await.unwrap();
            let found = problem(&reply);
            let uri =
                kind.map_or("about:blank".into(), |kind| dap::Problem::new(task.dap.draft, kind, "").uri);
            assert_eq!((reply.status().as_u16(), found.status, found.uri), (status, status, uri), "{what}");
            assert_eq!(found.taskid == Some(task.dap.id), what.contains(&names_task), "{what}");
        }
        assert_nothing_was_proposed(sim);
    });
}

fn replace_in_path(request: &mut Request<Bytes>, from: &str, to: &str) {
    *request.uri_mut() = request.uri().path().replace(from, to).parse().unwrap();
}

#[test]
fn a_body_that_is_cut_short_or_runs_on_is_an_invalid_message() {
    let kind = Some(ProblemType::InvalidMessage);
    refused(400, kind, false, |request, _| {
        *request.body_mut() = request.body().slice(..request.body().len() - 1)
    });
    refused(400, kind, false, |request, _| *request.body_mut() = [request.body(), &[0][..]].concat().into());
    refused(400, kind, true, |request, _| request.body_mut().clear());
}

#[test]
fn an_oversized_body_is_refused() {
    let huge = Bytes::from(vec![0; 17 << 20]);
    refused(413, None, false, |request, _| *request.body_mut() = huge.clone());
}

#[test]
fn a_missing_or_wrong_token_is_refused_before_the_body_is_read() {
    let kind = Some(ProblemType::UnauthorizedRequest);
    refused(401, kind, true, |request, _| drop(request.headers_mut().remove("authorization")));
    refused(401, kind, true, |request, _| {
        let is_leaders = request.headers()["authorization"].as_bytes().ends_with(LEADER_TOKEN.as_bytes());
        let other = format!("Bearer {}", if is_leaders { COLLECTOR_TOKEN } else { LEADER_TOKEN });
        request.headers_mut().insert("authorization", other.parse().unwrap());
        *request.body_mut() = vec![0; 17 << 20].into();
    });
}

#[test]
fn a_request_without_a_body_needs_its_token_too() {
    each_draft(async |sim, task| {
        let poll = if task.dap.draft == Draft::V09 { Method::POST } else { Method::GET };
        for (cluster, method, parent, wrong) in [
            (&sim.leader, poll, "collection_jobs", LEADER_TOKEN),
            (&sim.leader, Method::DELETE, "collection_jobs", LEADER_TOKEN),
            (&sim.helper, Method::POST, "aggregation_jobs", COLLECTOR_TOKEN),
            (&sim.helper, Method::DELETE, "aggregation_jobs", COLLECTOR_TOKEN),
        ] {
            for token in [None, Some(wrong)] {
                let resource = format!("{parent}/{}", JobId([1; 16]));
                let reply = cluster.serve(NodeId(1), task.request(method.clone(), &resource, token, None));
                assert_eq!(reply.await.unwrap().status(), 401, "{method} {parent}");
            }
        }
    });
}

#[test]
fn an_unknown_or_misspelt_task_is_refused() {
    let unknown = TaskId([9; 32]).to_string();
    for (id, kind) in [(&unknown[..], ProblemType::UnrecognizedTask), ("abc", ProblemType::InvalidMessage)] {
        refused(400, Some(kind), false, |request, task| {
            replace_in_path(request, &task.dap.id.to_string(), id)
        });
    }
}

#[test]
fn a_wrong_or_missing_media_type_is_refused() {
    let (kind, text) = (Some(ProblemType::InvalidMessage), HeaderValue::from_static("text/plain"));
    refused(415, kind, false, |request, _| drop(request.headers_mut().insert("content-type", text.clone())));
    refused(415, kind, false, |request, _| drop(request.headers_mut().remove("content-type")));
}

#[test]
fn a_wrong_method_is_refused() {
    refused(405, None, false, |request, _| *request.method_mut() = Method::PATCH);
}

#[test]
fn each_role_refuses_the_others_resources() {
    each_draft(async |sim, task| {
        for (cluster, request, _) in sound_requests(sim, task) {
            let other = if cluster.role == sim.leader.role { &sim.helper } else { &sim.leader };
            assert_eq!(problem(&other.serve(NodeId(1), request).await.unwrap()).status, 404);
        }
        assert_nothing_was_proposed(sim);
    });
}

#[test]
fn a_report_for_an_unknown_key_is_told_to_fetch_the_keys_again() {
    each_draft(async |sim, task| {
        let report = sim.reports(task, sim.leader.time(), 1);
        let mut request = task.upload_request(&report);
        let mut parts = dap::Report::decode_all(&task.dap, &report[0].bytes).unwrap()[0];
        parts.leader_share.config_id = 99;
        let mut body = Vec::new();
        dap::Report::encode(
            parts.metadata.bytes,
            parts.public_share,
            [parts.leader_share, parts.helper_share],
            &mut body,
        );
        *request.body_mut() = body.into();
        let reply = sim.leader.serve(NodeId(1), request).await.unwrap();
        match task.dap.draft {
            Draft::V09 => assert!(problem(&reply).is(ProblemType::OutdatedConfig)),
            Draft::V18 | Draft::V21 => {
                assert_eq!(
                    dap::upload::decode_failures(task.dap.draft, reply.body()),
                    Ok(vec![(report[0].id, Reason::OutdatedConfig)])
                );
            }
        }
        assert_nothing_was_proposed(sim);
    });
}

#[test]
fn a_report_that_is_far_too_short_for_its_type_is_not_stored() {
    each_draft(async |sim, task| {
        let report = sim.reports(task, sim.leader.time(), 1);
        let mut parts = dap::Report::decode_all(&task.dap, &report[0].bytes).unwrap()[0];
        parts.leader_share.payload = &[0; 17];
        let (shares, mut body) = ([parts.leader_share, parts.helper_share], Vec::new());
        dap::Report::encode(parts.metadata.bytes, parts.public_share, shares, &mut body);
        let request = task.upload_request(&report).map(|_| body.into());
        let reply = sim.leader.serve(NodeId(1), request).await.unwrap();
        assert_nothing_was_proposed(sim);
        match task.dap.draft {
            Draft::V09 => assert!(problem(&reply).is(ProblemType::InvalidMessage)),
            Draft::V18 | Draft::V21 => assert_eq!(
                dap::upload::decode_failures(task.dap.draft, reply.body()),
                Ok(vec![(report[0].id, Reason::InvalidMessage)])
            ),
        }
    });
}

#[test]
fn a_collection_job_id_is_not_reused_for_another_interval() {
    scenario(Setup::new([TaskSpec::new(Draft::V09)]), async |sim| {
        let task = sim.task(0);
        let (time, batch) = sim.past(&task);
        sim.store(&task, time.plus(60), 2).await;
        for (interval, status) in [(batch, 201), (batch, 201), (Interval::of(batch.end), 409)] {
            let reply = sim.leader.serve(NodeId(1), task.collect_request(JobId([1; 16]), interval)).await;
            assert_eq!(reply.unwrap().status(), status);
        }
        tokio::time::sleep(secs(5)).await;
        sim.store(&task, time.plus(60), 1).await;
    });
}

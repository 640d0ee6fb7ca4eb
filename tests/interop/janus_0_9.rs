//! Messages that were recorded from Janus 0.9.0-prerelease-1 (commit 05630af9e), with keys that were made for the recording.
//!
//! Each task has a `task_info` and a `task_interval`, so whatever decrypts here pins their encoding too.

use crypto::{
    Verifier,
    hpke::{self, Keyring, PrivateKey},
};
use dap::{
    Problem, Reason, ReportId, Role, Secret, Shape, Task, Trimmer,
    collect::{Collection, share_aad},
    job::{self, Answer},
    selected::{Query, Selector, key_of},
};
use serde::de::DeserializeOwned;
use serde_json::Value;

fn recorded<T: DeserializeOwned>(pointer: &str) -> T {
    let all: Value = serde_json::from_str(include_str!("janus_0_9.json")).unwrap();
    T::deserialize(all.pointer(pointer).unwrap()).unwrap()
}

fn bytes(pointer: &str) -> Vec<u8> {
    hex::decode(recorded::<String>(pointer)).unwrap()
}

fn private_key() -> PrivateKey {
    PrivateKey::new(dap::KeyKind::X25519, &recorded("/private_key")).unwrap()
}

#[test]
fn its_leader_s_job_verifies_in_its_dialect_and_is_malformed_by_the_draft() {
    let (mut task, request): (Task, _) = (recorded("/leaders_job/task"), bytes("/leaders_job/request"));
    let mut trimmed = request.clone();
    Trimmer::new(&task, &Shape::of_task(&task).unwrap()).trim(&mut trimmed);
    let inits = job::decode_request(&task, &trimmed).unwrap();
    assert_eq!(job::encode_request(&task, &inits), request);
    let keys = Keyring::from_iter([(inits[0].share.ciphertext.config_id, private_key())]);
    let verifier = Verifier::new(&task, &recorded::<Secret>("/leaders_job/verify_key")).unwrap();
    assert_eq!(verifier.help(&keys, &inits).verdict(0), Ok(()));

    task.options.dialect = None;
    assert!(job::decode_request(&task, &request).is_err());
}

#[test]
fn its_helper_s_answers_are_read_and_written_alike() {
    let task = recorded("/helpers_answer/task");
    let [request, response] = ["/helpers_answer/request", "/helpers_answer/response"].map(bytes);
    let answers = job::decode_response(&task, &response).unwrap();
    let sent = job::decode_request(&task, &request).unwrap().into_iter().map(|init| init.share.metadata.id);
    assert!(
        answers
            .iter()
            .filter(|(_, answer)| matches!(answer, Answer::Continue(_)))
            .map(|&(id, _)| id)
            .eq(sent)
    );
    assert_eq!(job::encode_response(&task, answers), response);
}

#[test]
fn its_leader_s_result_with_noise_gives_the_totals_that_its_collector_read() {
    let (task, body): (Task, _) = (recorded("/leaders_result/task"), bytes("/leaders_result/response"));
    let Collection { count, span, leader_share, helper_share, .. } =
        Collection::decode(&task, &body).unwrap();
    let [leader, helper] =
        [(Role::Leader, leader_share), (Role::Helper, helper_share)].map(|(role, share)| {
            hpke::open(&private_key(), &task.aggregate_share_info(role), &share_aad(&task, span), &share)
                .unwrap()
        });
    assert_eq!(crypto::unshard(&task, [&leader, &helper], count), Ok(recorded("/leaders_result/totals")));
}

#[test]
fn its_x_wing_shares_open_also_for_a_multi_proof_task() {
    let key = PrivateKey::new(dap::KeyKind::XWing, &recorded("/x_wing/private_key")).unwrap();
    let (task, request) = (recorded("/x_wing/leaders_job/task"), bytes("/x_wing/leaders_job/request"));
    // Two copies, so that they go through the SIMD lanes.
    let inits = job::decode_request(&task, &request).unwrap().repeat(2);
    let keys = Keyring::from_iter([(inits[0].share.ciphertext.config_id, key.clone())]);
    let verifier = Verifier::new(&task, &recorded::<Secret>("/x_wing/leaders_job/verify_key")).unwrap();
    assert_eq!(verifier.help(&keys, &inits).verdict(0), Ok(()));

    let (task, body) = (recorded("/x_wing/leaders_result/task"), bytes("/x_wing/leaders_result/response"));
    let Collection { count, span, leader_share, helper_share, .. } =
        Collection::decode(&task, &body).unwrap();
    let [leader, helper] =
        [(Role::Leader, leader_share), (Role::Helper, helper_share)].map(|(role, share)| {
            hpke::open(&key, &task.aggregate_share_info(role), &share_aad(&task, span), &share).unwrap()
        });
    // Shares that did not match would add up to random elements, which two reports cannot have.
    assert_eq!(
        (count, crypto::unshard(&task, [&leader, &helper], count).map(|totals| totals.len())),
        (2, Ok(2))
    );
}

#[test]
fn an_outdated_key_gets_a_code_that_its_client_knows_and_ours_acts_on() {
    let task: Task = recorded("/leaders_job/task");
    let reply = dap::upload::encode_failures(task.rules(), [(ReportId([1; 16]), Reason::OutdatedConfig)]);
    assert_eq!(reply[16..], [4]);
    let (_, reason) = dap::upload::decode_failures(task.draft, &reply).unwrap()[0];
    assert!(client::Error::Rejected(reason).is_outdated_config());
}

#[test]
fn the_words_in_a_problem_s_title_are_shown_if_it_has_no_detail() {
    let title = "The queried batch overlaps with a previously queried batch.";
    let uri = "urn:ietf:params:ppm:dap:error:batchOverlap".into();
    let problem = Problem { uri, title: title.into(), ..Problem::default() };
    assert_eq!(problem.to_string(), format!("batchOverlap: {title}"));
}

/// The requests are ones that it has answered, as the Helper and as the Leader.
#[test]
fn its_shares_of_a_leader_selected_batch_open_under_the_collector_s_key() {
    let key = PrivateKey::new(dap::KeyKind::X25519, &recorded("/selected/private_key")).unwrap();
    let task: Task = recorded("/selected/helper/task");
    let [sent, request, share] =
        ["job", "request", "response"].map(|it| bytes(&format!("/selected/helper/{it}")));
    let selector = Selector { id: job::batch_of(&task, &sent).unwrap().unwrap(), key: key_of(1).into() };
    let open = |task: &Task, role, share| {
        hpke::open(&key, &task.aggregate_share_info(role), &selector.share_aad(task), &share).unwrap()
    };
    assert_eq!(
        job::encode_request_for(&task, Some(selector.id), &job::decode_request(&task, &sent).unwrap()),
        sent
    );
    assert_eq!(selector.encode_share_request(&task, 1, *request.last_chunk().unwrap()), request);
    open(&task, Role::Helper, dap::Ciphertext::decode(&share).unwrap());

    let (task, body): (Task, _) = (recorded("/selected/leader/task"), bytes("/selected/leader/response"));
    assert_eq!(Query::Next(key_of(1).into()).encode(&task), bytes("/selected/leader/request"));
    let Collection { count, leader_share, helper_share, .. } = Collection::decode(&task, &body).unwrap();
    let shares = [open(&task, Role::Leader, leader_share), open(&task, Role::Helper, helper_share)];
    assert_eq!(crypto::unshard(&task, [&shares[0], &shares[1]], count), Ok(vec![0, 0, 1, 0]));
}

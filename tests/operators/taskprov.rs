//! A Leader of other software, played by the test, that adds its tasks by taskprov.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use dap::{Media, Secret, Task, taskprov};
use serde_json::{Value, json};

use crate::{
    Clusters, fails,
    partners::{HELPER, LEADER},
    succeeds,
};

const TOKEN: &str = "a-token-for-the-peer";

impl Clusters {
    /// Asks for a share with an empty body, which is malformed only if the Helper has the task by then.
    async fn describe_by_header(&self, task: &Task, token: &str) -> (Task, u16, String) {
        let header = BASE64_URL_SAFE_NO_PAD.encode(&task.aad_prefix()[32..]);
        let task = taskprov::task_in(header.as_bytes()).unwrap();
        let request =
            http::Request::post(format!("{}v18/tasks/{}/aggregate_shares", self.local.helper.url, task.id))
                .header("authorization", format!("Bearer {token}"))
                .header("content-type", Media::ShareRequest.name(task.draft))
                .header(taskprov::HEADER, header);
        let reply =
            crate::common::http(&self.local).send(request.body("".into()).unwrap(), crate::PATIENCE).await;
        let problem: dap::Problem = serde_json::from_slice(reply.unwrap().body()).unwrap();
        (task, problem.status, problem.title)
    }
}

#[tokio::test]
async fn a_header_adds_a_task_only_for_its_own_leader_and_within_the_policy() {
    let clusters = Clusters::up().await;
    let (dir, helper, secret) = (clusters.dir(), &clusters.local.helper, Secret::new([5; 32]));
    let model = clusters.local.task("sums").unwrap();
    let collector: Value =
        serde_json::from_str(&succeeds(dir, "key new-collector c.json --json").await).unwrap();
    let shared = format!(
        "leader_url = {:?}\ncollector_hpke_config = {}\naggregator_token = {TOKEN:?}\n",
        model.leader_url, collector["collector_hpke_config"]
    );
    for (file, secret) in [("t.toml", &secret), ("rival.toml", &Secret::new([6; 32]))] {
        std::fs::write(dir.join(file), format!("{shared}verify_key_init = {}", json!(secret))).unwrap();
    }
    for _ in 0..2 {
        succeeds(dir, &format!("partner add t --taskprov t.toml --min-batch-size 10 --max-tasks 2 {HELPER}"))
            .await;
    }
    fails(dir, &format!("partner add rival --taskprov rival.toml {HELPER}"), &["has that leader_url"]).await;

    assert_eq!(clusters.describe_by_header(&model, "wrong").await.1, 401);
    let small = Task { min_batch_size: 9, ..model.clone() };
    for task in [small, Task { leader_url: "https://other.example/".into(), ..model.clone() }] {
        assert_eq!(clusters.describe_by_header(&task, TOKEN).await.2, "invalidTask");
    }
    assert_eq!(clusters.json(helper, "partner show t").await["tasks"], 0);
    let (task, _, title) = clusters.describe_by_header(&model, TOKEN).await;
    assert_eq!(title, "invalidMessage");

    // The Helper needs no header for a task that it has, so a splitsum Leader can go on from here.
    let credential: Value = admin::files::read_json(&dir.join("c.json")).unwrap();
    let import = format!(
        "{}dialect = \"janus-0.9\"\ntask_info = {}\n[task.agreed]\n{shared}id = \"{}\"\nhelper_url = {:?}\nverify_key = {}\n\
         collector_token = {}\nhelper_ca = \"helper/ca.pem\"",
        crate::sum_task("same", 18),
        json!(task.options.task_info),
        task.id,
        task.helper_url,
        json!(taskprov::verify_key(&secret, task.id)),
        credential["token"]
    );
    std::fs::write(dir.join("same.toml"), import).unwrap();
    succeeds(dir, &format!("task import same.toml --never-ran-elsewhere --out c {LEADER}")).await;
    let is_confirmed = async || crate::run(dir, &clusters.uploading("c/same", 2)).await.status.success();
    crate::eventually("the task takes uploads", is_confirmed).await;
    assert_eq!(clusters.total("c", "same").await, 20);

    succeeds(dir, &format!("partner policy t --max-epsilon 0.5 {HELPER}")).await;
    let named = |name: &str| Task { name: name.into(), ..model.clone() };
    clusters.describe_by_header(&named("second"), TOKEN).await;
    assert_eq!(clusters.json(helper, "task list --partner t").await[1]["privacy"]["epsilon"], 0.5);
    assert_eq!(clusters.describe_by_header(&named("third"), TOKEN).await.1, 503);
    succeeds(dir, &format!("task delete {} --drop-reports {HELPER}", task.name)).await;
    let is_refused = async || clusters.describe_by_header(&model, TOKEN).await.2 == "invalidTask";
    crate::eventually("a deleted task is not added again", is_refused).await;
}

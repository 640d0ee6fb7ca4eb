//! `splitsum upload` while the Helper is down.

use crate::{
    Clusters, SPLITSUM,
    common::{fails, serving, succeeds},
};

const TASK: &str = r#"
[[task]]
name = "clicks"
dap = 9
vdaf = { type = "sum", max = 255 }
time_precision = "1h"
min_batch_size = 4
"#;

#[tokio::test(flavor = "multi_thread")]
async fn a_second_upload_needs_no_helper_and_counts() {
    let clusters = Clusters::start(&serving(TASK)).await;
    let (dir, local) = (clusters.dir(), &clusters.local);
    std::fs::write(dir.join("clicks.json"), serde_json::to_vec(&local.task("clicks").unwrap()).unwrap())
        .unwrap();
    let upload = |source: &str, value: u8| format!("upload {source} --at {} {value}", clusters.time.0);
    let sources = ["--dir . clicks", "clicks.json --ca leader/ca.pem --helper-ca helper/ca.pem"];
    for source in sources {
        succeeds(dir, &upload(source, 1)).await;
    }
    for node in &local.helper.nodes {
        node.kill().await.unwrap();
    }
    for source in sources {
        succeeds(dir, &upload(source, 10)).await;
    }
    // Neither an empty cache nor one that another authority vouched for stands in for the Helper.
    for source in
        ["--dir . clicks --key-cache empty", "clicks.json --ca leader/ca.pem --helper-ca leader/ca.pem"]
    {
        fails(dir, &format!("{} --timeout 1s", upload(source, 100)), &["the Helper's key"]).await;
    }
    for node in &local.helper.nodes {
        local.start(SPLITSUM.as_ref(), &node.name).await.unwrap();
    }
    assert_eq!(clusters.collect("clicks").await.totals, [22]);
}

//! Storage that a reboot would clear.

use std::fs;

use lab::local::{Guard, Local, Options};
use tempfile::TempDir;

use crate::{Clusters, SPLITSUM, fails, serving, succeeds, sum_task};

fn folder_in_memory() -> TempDir {
    tempfile::tempdir_in("/dev/shm").unwrap()
}

#[tokio::test]
async fn a_new_node_is_refused_data_or_keys_in_memory_unless_they_are_disposable() {
    let (disk, memory) = (tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap(), folder_in_memory());
    std::os::unix::fs::symlink(memory.path(), disk.path().join("link")).unwrap();
    let host = format!("127.{}.{}.2", rand::random_range(1..255), rand::random::<u8>());
    let init =
        format!("init --role leader --name l1 --host {host} --mark-dir {}/marks", memory.path().display());
    for (option, key) in [("--data-dir link/new/data", "data_dir"), ("--keys-dir link/keys", "keys_dir")] {
        fails(disk.path(), &format!("{init} {option}"), &[key, "tmpfs", "--disposable"]).await;
        assert!(!disk.path().join("l1/node.toml").exists());
    }
    succeeds(disk.path(), &format!("{init} --data-dir link/data --disposable")).await;
}

#[tokio::test]
async fn local_clusters_run_in_memory_but_a_node_that_is_not_disposable_does_not_start_there() {
    let folder = folder_in_memory();
    let _kill = Guard::new(folder.path());
    let options = Options { shards: Some(2), ..serving(&sum_task("sums", 18)) };
    Local::up(SPLITSUM.as_ref(), folder.path(), &options).await.unwrap();
    let clusters = Clusters::adopt(folder);
    let node = &clusters.local.leader.nodes[1];
    node.kill().await.unwrap();
    assert!(!fs::read_to_string(&node.config).unwrap().contains("disposable"), "0.1.0 could not read it");

    fs::remove_file(node.config.with_file_name("disposable")).unwrap();
    let start = format!("node --config {}", node.config.display());
    let refused = fails(clusters.dir(), &start, &["data_dir", "tmpfs", "`disposable`"]);
    tokio::time::timeout(crate::PATIENCE, refused).await.expect("the node starts");
    succeeds(clusters.dir(), "local up --dir .").await;
}

//! What a `collect` leaves behind when it ends without a result, and what it refuses to begin.

use std::{process::Stdio, time::Duration};

use admin::api::ListRequests;
use client::CollectionJob;
use dap::{Interval, Role};
use rustix::process::{Pid, Signal, kill_process};
use tokio::{
    io::AsyncReadExt,
    process::{Child, Command},
    time::timeout,
};

use crate::{
    Clusters, PATIENCE,
    common::{command, eventually, fails, run, serving, succeeds},
};

/// A task whose result, as CSV, does not fit in a pipe.
const TASK: &str = "[[task]]\nname = 't'\ndap = 9\nvdaf = { type = 'histogram', length = 2000 }\n\
                    time_precision = '10s'\nmin_batch_size = 1\n";

impl Clusters {
    fn collecting(&self, options: &str) -> Command {
        let mut command = Command::from(command(self.dir(), &format!("collect --dir . t {options}")));
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
        command
    }

    async fn has_request(&self) -> bool {
        self.requests().await > 0
    }

    async fn requests(&self) -> usize {
        let admin = self.local.operator(Role::Leader).admin().unwrap();
        admin.call(&ListRequests { task: "t".into() }).await.unwrap().len()
    }

    /// Waits until `collect` has a request, for a bucket that has no reports.
    async fn waiting(&self, mut collect: Command) -> Child {
        let child = collect.args(["--at", &self.time.0.to_string()]).spawn().unwrap();
        eventually("the request is listed", async || self.has_request().await).await;
        child
    }

    /// Starts a follower, and waits until it has begun to print a batch that its pipe cannot hold.
    async fn stalled_follower(&self) -> Child {
        let options = format!("--follow position --format csv --at {}", self.time.0);
        let mut follower = self.collecting(&options).spawn().unwrap();
        follower.stdout.as_mut().unwrap().read_exact(&mut [0; 100]).await.unwrap();
        follower
    }

    async fn rotate_token(&self) {
        let line =
            "key rotate-collector t --credential collector/t.json --overlap 0s --profile leader/admin.toml";
        succeeds(self.dir(), line).await;
    }
}

async fn terminate(mut child: Child) {
    kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    assert_eq!(timeout(PATIENCE, child.wait()).await.expect("it ends").unwrap().code(), Some(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_collect_withdraws_its_request_without_its_standard_error_and_after_a_new_token() {
    let clusters = Clusters::start(&serving(TASK)).await;
    let mut unheard = clusters.collecting("--json");
    unheard.stderr(std::fs::File::create("/dev/full").unwrap());
    terminate(clusters.waiting(unheard).await).await;
    assert!(!clusters.has_request().await);

    let child = clusters.waiting(clusters.collecting("--json")).await;
    clusters.rotate_token().await;
    let said = String::from_utf8(child.wait_with_output().await.unwrap().stderr).unwrap();
    // The command may have read its file just before the new token was in it.
    assert!(!clusters.has_request().await || said.contains("may still stand"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn options_that_would_be_ignored_and_a_wrong_authority_are_refused() {
    let clusters = Clusters::start(&serving(TASK)).await;
    for options in ["--last 20s --to 1799157600", "--at now --to 1799157600", "--each --follow position"] {
        let refusal = timeout(PATIENCE, run(clusters.dir(), &format!("collect --dir . t {options}"))).await;
        assert_eq!(refusal.expect(options).status.code(), Some(2), "{options}");
    }
    std::fs::write(clusters.dir().join("t.json"), serde_json::to_vec(&clusters.task("t").0).unwrap())
        .unwrap();
    let line = "collect t.json --credential collector/t.json --ca helper/ca.pem --last 10s";
    timeout(PATIENCE, fails(clusters.dir(), line, &["no trusted authority"])).await.expect("it ends");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes ten seconds or more on two cores"]
async fn a_follower_ends_on_a_signal_although_its_pipe_is_full() {
    let clusters = Clusters::start(&serving(TASK)).await;
    succeeds(clusters.dir(), &format!("upload --dir . t 1 --at {}", clusters.time.0)).await;
    terminate(clusters.stalled_follower().await).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "waits for a bucket to end"]
async fn a_follower_reads_a_token_that_was_replaced_before_its_first_request() {
    let clusters = Clusters::start(&serving(TASK)).await;
    let at = client::now().plus(15).0;
    succeeds(clusters.dir(), &format!("upload --dir . t 1 --at {at}")).await;
    let mut follower = clusters.collecting(&format!("--follow position --at {at}")).spawn().unwrap();
    follower.stderr.as_mut().unwrap().read_u8().await.unwrap();
    clusters.rotate_token().await;
    let printed = timeout(PATIENCE, follower.stdout.as_mut().unwrap().read_u8()).await;
    printed.unwrap().expect("the follower prints its batch");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes ten seconds or more on two cores"]
async fn a_collect_that_is_killed_leaves_no_request() {
    for dap in ["dap = 9", "dap = 18"] {
        let clusters = Clusters::start(&serving(&TASK.replace("dap = 9", dap))).await;
        clusters.waiting(clusters.collecting("--json")).await.kill().await.unwrap();
        let gone = eventually("the request is gone", async || !clusters.has_request().await);
        timeout(Duration::from_secs(10), gone).await.expect("the killed command's request stands");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes ten seconds or more on two cores"]
async fn a_paused_collect_asks_again_and_a_stored_job_outlasts_it() {
    let clusters = Clusters::start(&serving(&TASK.replace("dap = 9", "dap = 18"))).await;
    let collect = clusters.waiting(clusters.collecting("--json")).await;
    let pid = Pid::from_raw(collect.id().unwrap() as i32).unwrap();
    let collector = clusters.local.collector("t").unwrap();
    let earlier = Interval::of(collector.task().bucket_of(clusters.time.minus(60)));
    let mut stored = CollectionJob::new(earlier);
    collector.poll(&mut stored).await.unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    eventually("one request is left", async || clusters.requests().await == 1).await;
    collector.withdraw(&mut stored).await.unwrap();
    assert!(!clusters.has_request().await, "the stored job was the one that lapsed");
    for _ in 0..2 {
        succeeds(clusters.dir(), &format!("upload --dir . t 1 --at {}", clusters.time.0)).await;
    }
    kill_process(pid, Signal::CONT).unwrap();
    let printed = timeout(PATIENCE, collect.wait_with_output()).await.unwrap().unwrap().stdout;
    assert_eq!(serde_json::from_slice::<serde_json::Value>(&printed).unwrap()["count"], 2);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes ten seconds or more on two cores"]
async fn a_follower_that_ends_just_after_a_batch_has_gone_into_a_pipe_goes_on_with_the_next() {
    let clusters = Clusters::start(&serving(TASK)).await;
    for (at, values) in [(clusters.time, "1"), (clusters.time.plus(10), "1 1")] {
        succeeds(clusters.dir(), &format!("upload --dir . t {values} --at {}", at.0)).await;
    }
    let follower = clusters.stalled_follower().await;
    // It cannot move its position now, and so ends where a kill would be the worst.
    std::fs::remove_file(clusters.dir().join("position.next")).unwrap();
    let ended = timeout(PATIENCE, follower.wait_with_output()).await.unwrap().unwrap();
    assert!(ended.stdout.ends_with(b"Z,1,1999,0\n") && !ended.status.success());
    let mut again = clusters.collecting("--follow position --format csv").spawn().unwrap();
    let mut start = [0; 100];
    again.stdout.as_mut().unwrap().read_exact(&mut start).await.unwrap();
    assert!(String::from_utf8_lossy(&start).contains("Z,2,0,0\n"), "{}", start.escape_ascii());
}

/// A known issue: a batch that was cut off is printed whole, since nobody can tell whether its reader has kept the start.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes ten seconds or more on two cores"]
#[should_panic(expected = "the first row is printed again")]
async fn a_follower_that_is_killed_repeats_nothing_into_a_pipe() {
    let clusters = Clusters::start(&serving(TASK)).await;
    succeeds(clusters.dir(), &format!("upload --dir . t 1 --at {}", clusters.time.0)).await;
    clusters.stalled_follower().await.kill().await.unwrap();
    let mut again = clusters.collecting("--follow position --format csv").spawn().unwrap();
    let mut start = [0; 100];
    again.stdout.as_mut().unwrap().read_exact(&mut start).await.unwrap();
    assert!(!String::from_utf8_lossy(&start).contains("Z,1,0,0\n"), "the first row is printed again");
}

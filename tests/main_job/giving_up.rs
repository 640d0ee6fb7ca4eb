//! What a `collect` leaves behind when it ends without a result, and what it refuses to begin.

use std::{
    io::{PipeReader, Write},
    os::fd::OwnedFd,
    process::Stdio,
    time::Duration,
};

use admin::api::{Ledger, ListRequests};
use dap::Role;
use rustix::process::{Pid, Signal, kill_process};
use state::BucketState;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, BufReader},
    process::{Child, Command},
    time::timeout,
};

use crate::{
    Clusters, PATIENCE,
    common::{command, eventually, fails, run, serving, succeeds},
};

/// A task whose result, as CSV, does not fit in a pipe.
const TASK: &str = "[[task]]\nname = 't'\ndap = 9\nvdaf = { type = 'histogram', length = 2000 }\n\
                    time_precision = '10s'\nmax_report_age = '160m'\nmin_batch_size = 1\n";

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

    fn following(&self) -> Command {
        self.collecting(&format!("--follow position --format csv --at {}", self.time.0))
    }

    /// Starts a follower, and waits until it is about to print a batch for which its pipe has no room.
    async fn stalled_follower(&self) -> (Child, PipeReader) {
        let (reader, mut writer) = std::io::pipe().unwrap();
        writer.write_all(&[b'\n'; 10_000]).unwrap();
        let follower = self.following().stdout(writer).spawn().unwrap();
        eventually("it has its batch", async || !self.recorded_counts().is_empty()).await;
        (follower, reader)
    }

    /// The count of each whole line in the follower's record.
    fn recorded_counts(&self) -> Vec<u64> {
        let record = std::fs::read_to_string(self.dir().join("position.record.jsonl")).unwrap_or_default();
        let count =
            |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["count"].as_u64().unwrap();
        record.split_inclusive('\n').filter(|line| line.ends_with('\n')).map(count).collect()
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
async fn a_collect_ends_without_its_standard_error_and_after_a_new_token() {
    let clusters = Clusters::start(&serving(TASK)).await;
    let mut unheard = clusters.collecting("--json");
    unheard.stderr(std::fs::File::create("/dev/full").unwrap());
    terminate(clusters.waiting(unheard).await).await;
    succeeds(clusters.dir(), "task cancel t --all --profile leader/admin.toml").await;

    let child = clusters.waiting(clusters.collecting("--json")).await;
    clusters.rotate_token().await;
    assert_eq!(timeout(PATIENCE, child.wait_with_output()).await.unwrap().unwrap().status.code(), Some(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn options_that_would_be_ignored_and_a_wrong_authority_are_refused() {
    let clusters = Clusters::start(&serving(TASK)).await;
    for options in ["--last 20s --to 1799157600", "--at now --to 1799157600", "--each --follow position"] {
        let refusal = timeout(PATIENCE, run(clusters.dir(), &format!("collect --dir . t {options}"))).await;
        assert_eq!(refusal.expect(options).status.code(), Some(2), "{options}");
    }
    let line = "collect leader/tasks/t.task.json --credential collector/t.json --ca helper/ca.pem --last 10s";
    timeout(PATIENCE, fails(clusters.dir(), line, &["no trusted authority"])).await.expect("it ends");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes ten seconds or more on two cores"]
async fn a_follower_ends_on_a_signal_although_its_pipe_is_full() {
    let clusters = Clusters::start(&serving(TASK)).await;
    succeeds(clusters.dir(), &format!("upload --dir . t 1 --at {}", clusters.time.0)).await;
    let (follower, _reader) = clusters.stalled_follower().await;
    terminate(follower).await;
}

/// A socket cannot be given room for a batch, so the follower is in the middle of a write.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes ten seconds or more on two cores"]
async fn a_follower_ends_on_a_signal_although_its_socket_is_full() {
    let clusters = Clusters::start(&serving(&TASK.replace("2000", "10000").replace("10s", "1m"))).await;
    succeeds(clusters.dir(), &format!("upload --dir . t 1 --at {}", clusters.time.0)).await;
    let (mut reader, writer) = tokio::net::UnixStream::pair().unwrap();
    let writer = writer.into_std().unwrap();
    writer.set_nonblocking(false).unwrap();
    let follower = clusters.following().stdout(OwnedFd::from(writer)).spawn().unwrap();
    timeout(PATIENCE, reader.read_exact(&mut [0; 100])).await.unwrap().unwrap();
    terminate(follower).await;
    let mut rest = String::new();
    reader.read_to_string(&mut rest).await.unwrap();
    assert!(!rest.ends_with("Z,1,9999,0\n"), "the socket held the whole batch");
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
async fn a_collect_that_is_ended_killed_or_paused_closes_nothing_until_it_goes_on() {
    for dap in ["dap = 9", "dap = 18"] {
        let clusters = Clusters::start(&serving(&TASK.replace("dap = 9", dap))).await;
        let waiting = async || {
            let mut child = clusters.waiting(clusters.collecting("--json")).await;
            child.stderr.as_mut().unwrap().read_u8().await.expect("it says what it waits for");
            child
        };
        terminate(waiting().await).await;
        waiting().await.kill().await.unwrap();
        let paused = waiting().await;
        let pid = Pid::from_raw(paused.id().unwrap() as i32).unwrap();
        kill_process(pid, Signal::STOP).unwrap();
        let upload = format!("upload --dir . t 1 --at {}", clusters.time.0);
        succeeds(clusters.dir(), &upload).await;
        // A live collector would have closed the bucket by then.
        tokio::time::sleep(Duration::from_secs(8)).await;
        succeeds(clusters.dir(), &upload).await;
        kill_process(pid, Signal::CONT).unwrap();
        let ended = timeout(PATIENCE, paused.wait_with_output()).await.unwrap().unwrap();
        assert!(ended.status.success(), "{dap}: {ended:?}");
        assert_eq!(serde_json::from_slice::<serde_json::Value>(&ended.stdout).unwrap()["count"], 2);
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes ten seconds or more on two cores"]
async fn the_request_of_a_collect_can_be_cancelled_and_is_then_made_again() {
    for dap in ["dap = 9", "dap = 18"] {
        let clusters = Clusters::start(&serving(&TASK.replace("dap = 9", dap))).await;
        let (dir, at) = (clusters.dir(), clusters.time.0);
        let cancel = async |at| {
            let left =
                succeeds(dir, &format!("task cancel t --at {at} --json --profile leader/admin.toml")).await;
            serde_json::from_str::<Vec<serde_json::Value>>(&left).unwrap().len()
        };
        let collect = clusters.waiting(clusters.collecting("--json")).await;
        assert_eq!(cancel(at + 10).await, 1, "the next bucket is not its own");
        // Otherwise it would ask again at once.
        let pid = Pid::from_raw(collect.id().unwrap() as i32).unwrap();
        kill_process(pid, Signal::STOP).unwrap();
        assert_eq!(cancel(at).await, 0);
        for _ in 0..2 {
            succeeds(dir, &format!("upload --dir . t 1 --at {at}")).await;
        }
        kill_process(pid, Signal::CONT).unwrap();
        let ended = timeout(PATIENCE, collect.wait_with_output()).await.unwrap().unwrap();
        assert!(ended.status.success(), "{dap}: {ended:?}");
        assert_eq!(serde_json::from_slice::<serde_json::Value>(&ended.stdout).unwrap()["count"], 2);
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes ten seconds or more on two cores"]
async fn a_follower_s_record_has_each_batch_once_whatever_becomes_of_it_and_its_reader() {
    let clusters = Clusters::start(&serving(TASK)).await;
    for (at, values) in [(clusters.time, "1"), (clusters.time.plus(10), "1 1")] {
        succeeds(clusters.dir(), &format!("upload --dir . t {values} --at {}", at.0)).await;
    }
    // The first is killed in the middle of a batch, and the record loses the end of its line, as in a power cut.
    let (mut follower, _reader) = clusters.stalled_follower().await;
    follower.kill().await.unwrap();
    let record = std::fs::File::options().write(true).open(clusters.dir().join("position.record.jsonl"));
    record.unwrap().set_len(100).unwrap();
    // The second loses its reader in the middle of that batch.
    let (mut follower, reader) = clusters.stalled_follower().await;
    drop(reader);
    assert!(!follower.wait().await.unwrap().success());
    let _follower = clusters.following().stdout(Stdio::null()).spawn().unwrap();
    eventually("the second batch is recorded", async || clusters.recorded_counts().contains(&2)).await;
    assert_eq!(clusters.recorded_counts(), [1, 2]);
}

/// It is stopped at the second of 36 buckets, which is empty.
#[tokio::test(flavor = "multi_thread")]
async fn a_stopped_each_has_closed_only_what_it_printed_and_its_next_run_prints_them_all() {
    let clusters = Clusters::start(&serving(&TASK.replace("2000", "40"))).await;
    let (task, first) = clusters.task("t");
    let at = |number: u64| task.start_of(dap::Bucket(first.0 + number)).0;
    let upload = async |number| {
        succeeds(clusters.dir(), &format!("upload --dir . t {number} --at {}", at(number))).await
    };
    for number in (0..36).filter(|number| ![1, 5].contains(number)) {
        upload(number).await;
    }
    let each = format!("--each --json --timeout 1h --from {} --to {}", at(0), at(36));
    let admin = clusters.local.leader.admin().unwrap();
    let collected = async || {
        let rows = admin.call(&Ledger { task: "t".into() }).await.unwrap();
        rows.iter().filter(|row| row.state == BucketState::Collected).count()
    };

    let mut child = clusters.collecting(&each).spawn().unwrap();
    let mut said = BufReader::new(child.stderr.as_mut().unwrap()).lines();
    let waits = async { while !said.next_line().await.unwrap().unwrap().contains("minimum number") {} };
    timeout(PATIENCE, waits).await.expect("it waits at the empty bucket");
    eventually("what it has asked for is collected", async || collected().await >= 1).await;
    terminate(child).await;
    assert_eq!(collected().await, 1);
    assert_eq!(clusters.requests().await, 0);

    upload(1).await;
    upload(5).await;
    let lines = succeeds(clusters.dir(), &format!("collect --dir . t {each}")).await;
    let counted = |line: &str| {
        let batch: serde_json::Value = line.parse().unwrap();
        batch["totals"].as_array().unwrap().iter().position(|total| total == 1).unwrap()
    };
    assert_eq!(Vec::from_iter(lines.lines().map(counted)), Vec::from_iter(0..36));
}

//! Disks that fill. Each node under test gets an ext4 file system in a sparse file, so these tests need root.
//!
//! `SPLITSUM_RATE` sets the reports a second, and the disks are sized to fill in [`FILL_SECS`] at that rate.

#[path = "../common/mod.rs"]
mod common;
mod reserve;

use std::{
    fs::{self, File},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, Instant},
};

use admin::api::ReadBacklog;
use client::Measurement;
use dap::{Interval, Role};
use lab::{
    fleet::{Fleet, Mode, Plan, When},
    local::{Local, LocalNode, Options},
};
use rustix::fs::{FallocateFlags, fallocate, statvfs};

use self::common::{Clusters, SPLITSUM, eventually};

const PATIENCE: Duration = Duration::from_secs(120);
const TASKS: [&str; 2] = ["page-load", "errors"];
const MB: u64 = 1 << 20;
const GB: u64 = 1 << 30;
/// The default `disk_reserve_mb`.
const RESERVE_BYTES: u64 = GB;
const FILL_SECS: u64 = 15;
/// The mean over [`TASKS`].
const REPORT_BYTES: u64 = 1800;
const USUAL_DISK_BYTES: u64 = 20 * GB;

fn rate() -> u64 {
    std::env::var("SPLITSUM_RATE").map_or(3000, |rate| rate.parse().unwrap())
}

/// What a disk must hold to fill in [`FILL_SECS`].
fn backlog_bytes() -> u64 {
    rate() * REPORT_BYTES * FILL_SECS
}

fn run(command: &mut Command) {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
}

/// A file system over a node's data directory, until this is dropped.
struct Disk {
    dir: PathBuf,
    image: PathBuf,
}

impl Disk {
    /// Moves a node onto a disk of `size_bytes`, on which `spare_bytes` are free above the level that counts as full.
    async fn give(node: &LocalNode, size_bytes: u64, spare_bytes: u64) -> Self {
        node.stop().await.unwrap();
        let (dir, image) = (node.data_dir.clone(), node.data_dir.with_extension("image"));
        File::create(&image).unwrap().set_len(size_bytes).unwrap();
        let features = ["-q", "-m0", "-N20000", "-Jsize=16", "-Elazy_itable_init,lazy_journal_init", "-d"];
        run(Command::new("mkfs.ext4").args(features).arg(&dir).arg(&image));
        run(Command::new("mount").args(["-o", "loop,noinit_itable"]).arg(&image).arg(&dir));
        let disk = Self { dir, image };
        disk.leave_free(disk.full_bytes() + spare_bytes);
        assert!(disk.image.metadata().unwrap().blocks() * 512 < 200 * MB, "the ballast takes real space");
        node.start(SPLITSUM.as_ref()).await.unwrap();
        disk
    }

    /// The free space below which this disk counts as full, as the manual gives it.
    fn full_bytes(&self) -> u64 {
        let space = statvfs(&self.dir).unwrap();
        (space.f_blocks * space.f_frsize / 100).clamp(16 * MB, GB)
    }

    fn free_bytes(&self) -> u64 {
        let space = statvfs(&self.dir).unwrap();
        space.f_bavail * space.f_frsize
    }

    /// Takes up the rest of the free space, without writing to it.
    fn leave_free(&self, bytes: u64) {
        let ballast = File::options().append(true).create(true).open(self.ballast()).unwrap();
        let end = ballast.metadata().unwrap().len();
        fallocate(&ballast, FallocateFlags::empty(), end, self.free_bytes() - bytes).unwrap();
    }

    fn ballast(&self) -> PathBuf {
        self.dir.join("ballast")
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        // The loop device is freed once the node has gone too.
        _ = Command::new("umount").arg("--lazy").arg(&self.dir).status();
    }
}

/// The pending reports of all lanes.
struct Backlog {
    reports: u64,
    bytes: u64,
}

/// Both clusters, and a fleet that uploads to the Leader.
struct Site {
    /// Dropped before the clusters' folder.
    disks: Vec<Disk>,
    fleet: Fleet,
    clusters: Clusters,
}

impl Site {
    /// The first nodes of `role` get disks of `size_bytes`, each with its number of spare bytes.
    async fn start(role: Role, leaders: usize, size_bytes: u64, spare_bytes: [u64; 3]) -> Self {
        let tasks = lab::local::DEFAULT_TASKS.replace("min_batch_size = 10000", "min_batch_size = 100");
        let clusters = Clusters::start(&Options { leaders: Some(leaders), ..common::serving(&tasks) }).await;
        let mut disks = Vec::new();
        for (node, spare_bytes) in clusters.local.operator(role).nodes.iter().zip(spare_bytes) {
            disks.push(Disk::give(node, size_bytes, spare_bytes).await);
        }
        Self::load(clusters, disks).await
    }

    /// Starts the fleet.
    async fn load(clusters: Clusters, disks: Vec<Disk>) -> Self {
        clusters.local.ready().await.unwrap();
        let plan = Plan {
            rate: rate() as f64,
            when: When::At(clusters.time),
            late_share: 0.05,
            invalid_share: 0.01,
            patience: 3 * PATIENCE + 2 * reserve::hold_time(),
            workers: Mode::Pooled.default_workers(rate() as f64),
            ..clusters.local.plan(&TASKS).unwrap()
        };
        let site = Self { disks, fleet: Fleet::start(plan).await.unwrap(), clusters };
        site.uploads_go_on().await;
        site
    }

    fn local(&self) -> &Local {
        &self.clusters.local
    }

    async fn uploads_go_on(&self) {
        let before = self.fleet.progress().accepted;
        eventually("uploads are accepted", async || self.fleet.progress().accepted > before + rate()).await;
    }

    /// `None` unless every lane answers.
    async fn backlog(&self) -> Option<Backlog> {
        let lanes = self.local().leader.admin().unwrap().call(&ReadBacklog {}).await.ok()?;
        lanes.into_iter().try_fold(Backlog { reports: 0, bytes: 0 }, |all, lane| {
            let waiting = lane.waiting?;
            Some(Backlog { reports: all.reports + waiting.reports, bytes: all.bytes + waiting.bytes })
        })
    }

    async fn pending_reports(&self) -> Option<u64> {
        Some(self.backlog().await?.reports)
    }

    async fn backlog_drains(&self) {
        eventually("the backlog drains", async || self.pending_reports().await == Some(0)).await;
    }

    async fn stop_helper(&self) {
        for node in &self.local().helper.nodes {
            node.kill().await.unwrap();
        }
    }

    async fn start_helper(&self) {
        for node in &self.local().helper.nodes {
            node.start(SPLITSUM.as_ref()).await.unwrap();
        }
    }

    async fn none_is_ready(&self, role: Role) {
        let http = common::http(self.local());
        for node in &self.local().operator(role).nodes {
            eventually(&format!("{} is not ready", node.name), async || !node.is_ready(&http).await).await;
        }
    }

    /// Stops the Helper, and returns once every Leader node refuses uploads.
    async fn fill(&self) {
        let client = self.local().client("page-load-09").unwrap();
        let report = client.seal(&[Measurement::Histogram(0)], self.clusters.time).await.unwrap();
        self.stop_helper().await;
        self.none_is_ready(Role::Leader).await;
        for node in &self.local().leader.nodes {
            let url = format!("{}v09/{}", node.url, client::upload::resource(client.task()));
            let upload = async || {
                let body = client::upload::join(&report);
                let request = client::upload::head(dap::Draft::V09).uri(&url).body(body).unwrap();
                common::http(self.local()).send(request, PATIENCE).await.unwrap()
            };
            // What was finished before the outage is still being freed.
            eventually("an upload gets 503", async || upload().await.status() == 503).await;
        }
        let free: Vec<_> = self.disks.iter().map(|disk| disk.free_bytes() / MB).collect();
        eprintln!("full after {:?}, with {free:?} MB free", self.fleet.progress());
    }

    /// Waits for the backlog to drain while the fleet goes on, and then checks the totals and the nodes.
    async fn drains_to_exact_totals(&self) {
        let started = Instant::now();
        self.uploads_go_on().await;
        eprintln!("uploads are accepted again after {:.1?}", started.elapsed());
        self.fleet.stop();
        let summary = self.fleet.finish().await.unwrap();
        assert_eq!(summary.accepted, summary.sent, "{:?}", summary.failures);
        let local = Local::load(self.clusters.dir()).unwrap();
        self.backlog_drains().await;
        for name in TASKS {
            let collector = local.collector(name).unwrap();
            let task = collector.task();
            let hours = summary.buckets(task).map(|(bucket, _)| Interval::of(bucket));
            let batch = collector.collect(hours.reduce(Interval::spanning).unwrap(), PATIENCE).await.unwrap();
            summary.tasks.iter().find(|truth| truth.id == task.id).unwrap().whole().check(&batch).unwrap();
        }
        eprintln!("{} reports are exact after {:.1?}", summary.accepted, started.elapsed());
        local.ready().await.unwrap();
        eventually("every replica has caught up", async || {
            let status = common::succeeds(&local.dir, "status --json --profile leader/admin.toml").await;
            let status: serde_json::Value = serde_json::from_str(&status).unwrap();
            let replicas = |node: &serde_json::Value| node["replicas"].as_array().unwrap().clone();
            let mut all = status["nodes"].as_array().unwrap().iter().flat_map(replicas);
            // A log that holds more than a segment or two has not been freed.
            all.all(|replica| replica["recovering"] == false && replica["log_bytes"].as_u64() < Some(32 * MB))
        })
        .await;
    }
}

async fn equal_disks_fill_and_drain(size_bytes: u64) {
    let site = Site::start(Role::Leader, 3, size_bytes, [RESERVE_BYTES + backlog_bytes(); 3]).await;
    site.fill().await;
    for disk in &site.disks {
        assert!(disk.free_bytes() > disk.full_bytes() + RESERVE_BYTES * 9 / 10, "uploads took the reserve");
    }
    site.start_helper().await;
    site.drains_to_exact_totals().await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "mounts file systems, and fills them"]
async fn equal_disks_refuse_uploads_at_their_reserve_and_then_drain() {
    equal_disks_fill_and_drain(USUAL_DISK_BYTES).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "mounts file systems, and fills them"]
async fn disks_of_250_gb_refuse_uploads_at_their_reserve_and_then_drain() {
    equal_disks_fill_and_drain(250 * GB).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "mounts file systems, and fills them"]
async fn unequal_disks_and_a_spare_take_uploads_until_the_second_disk_is_at_its_reserve() {
    let middle = RESERVE_BYTES + backlog_bytes();
    let site = Site::start(Role::Leader, 4, 8 * GB, [backlog_bytes() / 3, middle, 2 * middle]).await;
    site.fill().await;
    let [small, middle, _] = &site.disks[..] else { unreachable!() };
    assert!(small.free_bytes() < small.full_bytes(), "one full disk stopped uploads");
    assert!(middle.free_bytes() > middle.full_bytes() + RESERVE_BYTES * 9 / 10, "uploads took the reserve");
    site.start_helper().await;
    site.drains_to_exact_totals().await;
}

/// 0.1.0 left disks in this state, and so does anything else that writes to them.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "mounts file systems, and fills them"]
async fn disks_that_are_full_past_their_reserve_drain_too() {
    let site = Site::start(Role::Leader, 3, 250 * GB, [RESERVE_BYTES + 2 * backlog_bytes(); 3]).await;
    site.fill().await;
    for (disk, node) in site.disks.iter().zip(&site.local().leader.nodes) {
        node.stop().await.unwrap();
        disk.leave_free(disk.full_bytes() - 20 * MB);
    }
    for node in &site.local().leader.nodes {
        node.start(SPLITSUM.as_ref()).await.unwrap();
    }
    site.start_helper().await;
    eventually("the drain frees every disk", async || {
        site.disks.iter().all(|disk| disk.free_bytes() > disk.full_bytes() + backlog_bytes())
    })
    .await;
    // The ballast has taken the reserve, so uploads wait for it to go.
    site.disks.iter().for_each(|disk| fs::remove_file(disk.ballast()).unwrap());
    site.drains_to_exact_totals().await;
}

/// The third node's lanes are left with uploads that no other disk can take.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "mounts file systems, and fills them"]
async fn a_backlog_drains_though_two_disks_filled_while_uploads_were_on_their_way() {
    let site = Site::start(Role::Leader, 3, USUAL_DISK_BYTES, [2 * RESERVE_BYTES + backlog_bytes(); 3]).await;
    site.stop_helper().await;
    eventually("there is a backlog", async || site.pending_reports().await > Some(10 * rate())).await;
    let small = &site.disks[..2];
    small.iter().for_each(|disk| disk.leave_free(disk.full_bytes() * 2 / 5));
    site.none_is_ready(Role::Leader).await;
    site.start_helper().await;
    site.backlog_drains().await;
    small.iter().for_each(|disk| fs::remove_file(disk.ballast()).unwrap());
    site.drains_to_exact_totals().await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "mounts file systems, and fills them"]
async fn nodes_that_join_a_full_cluster_take_its_uploads_while_the_helper_is_away() {
    let site = Site::start(Role::Leader, 3, USUAL_DISK_BYTES, [RESERVE_BYTES + backlog_bytes(); 3]).await;
    site.fill().await;
    // `local up` starts every node that does not run, so the Helper's are held still instead.
    for node in &site.local().helper.nodes {
        node.start(SPLITSUM.as_ref()).await.unwrap();
        node.pause().unwrap();
    }
    let join = Options { leaders: Some(6), ..Options::default() };
    let resume = async {
        site.uploads_go_on().await;
        site.local().helper.nodes.iter().for_each(|node| node.resume().unwrap());
    };
    let (joined, ()) = tokio::join!(Local::up(Path::new(SPLITSUM), site.clusters.dir(), &join), resume);
    joined.unwrap();
    site.drains_to_exact_totals().await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "mounts file systems, and fills them"]
async fn a_helper_whose_disks_are_full_defers_jobs_but_can_still_be_administered() {
    let site = Site::start(Role::Helper, 3, USUAL_DISK_BYTES, [2 * GB; 3]).await;
    site.disks.iter().for_each(|disk| disk.leave_free(disk.full_bytes() * 3 / 4));
    site.none_is_ready(Role::Helper).await;
    common::succeeds(site.clusters.dir(), "key rotate-admin --profile helper/admin.toml").await;
    eventually("the Leader keeps its reports", async || site.pending_reports().await > Some(5 * rate()))
        .await;
    site.disks.iter().for_each(|disk| fs::remove_file(disk.ballast()).unwrap());
    site.drains_to_exact_totals().await;
}

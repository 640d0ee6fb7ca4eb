//! A Leader that is down to its reserve stays there, and one that can free its disk does.
//!
//! `SPLITSUM_HOLD_SECS` sets for how long a full Leader is held under each of the Helper's faults.

use lab::fleet::Summary;

use super::*;

/// The reports of the first two tasks can be collected a minute after they were made. The last has large sums.
const TASK_FILE: &str = r#"
    [[task]]
    name = "page-load"
    dap = 18
    vdaf = { type = "histogram", length = 32, chunk_length = 6 }
    time_precision = "1m"
    min_batch_size = 100

    [[task]]
    name = "errors"
    dap = 9
    vdaf = { type = "sumvec", length = 8, max = 255 }
    time_precision = "1m"
    min_batch_size = 100

    [[task]]
    name = "flood"
    dap = 18
    vdaf = { type = "histogram", length = 32, chunk_length = 6 }
    time_precision = "1m"
    min_batch_size = 100

    [[task]]
    name = "wide"
    dap = 18
    vdaf = { type = "histogram", length = 10000, chunk_length = 100 }
    time_precision = "1h"
    min_batch_size = 100
"#;
/// How far a full disk's free space may move: a few blocks of control's log, and the file system's own.
const NOISE_BYTES: u64 = 128 << 10;
/// The wait between two readings of the disks and the backlog.
const STEP: Duration = Duration::from_secs(5);

pub(super) fn hold_time() -> Duration {
    Duration::from_secs(std::env::var("SPLITSUM_HOLD_SECS").map_or(15, |secs| secs.parse().unwrap()))
}

fn inside(dir: PathBuf) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn has_saved_every_group(disk: &Disk) -> bool {
    inside(disk.dir.join("groups")).all(|group| inside(group.join("checkpoints")).next().is_some())
}

fn saved_state_bytes(disk: &Disk) -> u64 {
    let checkpoints = inside(disk.dir.join("groups")).flat_map(|group| inside(group.join("checkpoints")));
    checkpoints.filter_map(|dir| dir.join("state").metadata().ok()).map(|state| state.blocks() * 512).sum()
}

impl Site {
    async fn fleet_for(&self, task: &str, change: impl FnOnce(Plan) -> Plan) -> Fleet {
        let plan = Plan { when: When::At(self.clusters.time), ..self.local().plan(&[task]).unwrap() };
        Fleet::start(change(plan)).await.unwrap()
    }

    async fn send(&self, task: &str, change: impl FnOnce(Plan) -> Plan) -> Summary {
        self.fleet_for(task, change).await.finish().await.unwrap()
    }

    /// Each disk's most free space within a second, since a checkpoint is written before the last one goes.
    ///
    /// The Helper was killed with sums in its log, and saves them at its first checkpoint. So on its disks, which
    /// follow the Leader's three, the saved states count as free.
    async fn free_bytes(&self) -> Vec<u64> {
        let mut most = vec![0; self.disks.len()];
        for _ in 0..10 {
            for (place, (disk, most)) in self.disks.iter().zip(&mut most).enumerate() {
                let free = disk.free_bytes();
                *most = (free + if place < 3 { 0 } else { saved_state_bytes(disk) }).max(*most);
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        most
    }

    /// Waits until every report that can be finished has been, and the checkpoint that follows has been taken.
    async fn nothing_drains(&self) {
        let mut last_change = (None, Instant::now());
        eventually("the backlog stands still", async || {
            let pending = self.pending_reports().await;
            if pending != last_change.0 {
                last_change = (pending, Instant::now());
            }
            last_change.1.elapsed() > Duration::from_secs(5)
        })
        .await;
        // A shard's first checkpoint writes the IDs of the reports that were stored earlier, on a timer of its own.
        eventually("each group has a checkpoint", async || self.disks[..3].iter().all(has_saved_every_group))
            .await;
    }

    /// Offers uploads at the full rate, and asserts that no disk has less free space for it.
    ///
    /// Only with `may_drain` may the backlog shrink meanwhile. The outcomes of the reports that leave it may use the
    /// reserve, so the steps in or just after which it shrank have a limit of their own.
    async fn stays_flat(&self, fault: &str, flood: &Fleet, may_drain: bool) {
        flood.set_rate(rate() as f64);
        self.nothing_drains().await;
        let saved = || Vec::from_iter(self.disks[..3].iter().map(saved_state_bytes));
        let sample = async || (self.free_bytes().await, self.backlog().await.unwrap(), saved());
        let (mut last, began) = (sample().await, flood.progress());
        let (mut lost_still, mut lost_draining) = (vec![0; self.disks.len()], vec![0; self.disks.len()]);
        let (mut still, mut draining, mut was_draining) = (Duration::ZERO, Duration::ZERO, false);
        let (mut drained, mut drained_bytes, mut allowed) = (0, 0, 0);
        let (mut worst_still, mut saved_draining) = (vec![0; self.disks.len()], vec![0; self.disks.len()]);
        while still < hold_time() {
            tokio::time::sleep(STEP).await;
            let next = sample().await;
            assert!(next.1.reports <= last.1.reports, "the backlog grew with {fault}");
            let is_draining = next.1.reports < last.1.reports;
            if is_draining {
                assert!(may_drain, "the backlog shrank with {fault}");
                drained += last.1.reports - next.1.reports;
                drained_bytes += last.1.bytes - next.1.bytes;
                // No outcome is longer than its reports, and each log pads its entry to a whole block.
                allowed += last.1.bytes - next.1.bytes + NOISE_BYTES;
            }
            let (lost, time) = if is_draining || was_draining {
                (&mut lost_draining, &mut draining)
            } else {
                (&mut lost_still, &mut still)
            };
            *time += STEP;
            for (lost, (&was, &is)) in lost.iter_mut().zip(last.0.iter().zip(&next.0)) {
                *lost += was as i64 - is as i64;
            }
            // Space that was gained earlier excuses no loss.
            for (lost, worst) in lost_still.iter_mut().zip(&mut worst_still) {
                *lost = (*lost).max(0);
                *worst = (*worst).max(*lost);
            }
            if is_draining || was_draining {
                for (saved, (was, is)) in saved_draining.iter_mut().zip(last.2.iter().zip(&next.2)) {
                    *saved += is.saturating_sub(*was);
                }
            }
            (last, was_draining) = (next, is_draining);
            assert!(draining < hold_time(), "the backlog seldom stood still with {fault}");
        }
        let (sent, accepted) =
            (flood.progress().sent - began.sent, flood.progress().accepted - began.accepted);
        eprintln!(
            "with {fault}, {sent} more uploads took {worst_still:?} bytes, and {drained} reports that drained took \
             {lost_draining:?} of {allowed}"
        );
        assert!(sent > 0 && accepted == 0);
        assert!(worst_still.iter().all(|&bytes| bytes < NOISE_BYTES as i64), "free space fell with {fault}");
        // The Leader saves the new sums in a checkpoint too, and no bucket's sum is longer than one of its reports.
        let is_within = |(&lost, &saved): (&i64, &u64)| lost <= (allowed + saved.min(drained_bytes)) as i64;
        assert!(lost_draining.iter().zip(&saved_draining).all(is_within), "draining took too much");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "mounts file systems, and fills them"]
async fn a_full_leader_keeps_its_free_space_under_load_until_the_helper_lets_it_drain() {
    let mut clusters = Clusters::start(&common::serving(TASK_FILE)).await;
    clusters.time = client::now().minus(61);
    let mut disks = Vec::new();
    for node in clusters.local.leader.nodes.iter().chain(&clusters.local.helper.nodes) {
        disks.push(Disk::give(node, USUAL_DISK_BYTES, 3 * RESERVE_BYTES + 2 * backlog_bytes()).await);
    }
    let site = Site::load(clusters, disks).await;
    let sums_of_many_hours = |plan| Plan { rate: 200.0, installs: Some(400), late_share: 1.0, ..plan };
    site.send("wide", sums_of_many_hours).await;
    // These clients give up at a refusal, so that they keep to their rate.
    let workers = Mode::Pooled.default_workers(rate() as f64);
    let impatient = |plan| Plan { rate: 10.0, late_share: 0.2, patience: Duration::ZERO, ..plan };
    let flood = site.fleet_for("flood", |plan| Plan { workers, ..impatient(plan) }).await;
    let wide = site.fleet_for("wide", |plan| Plan { workers: 1, ..impatient(plan) }).await;

    site.stop_helper().await;
    eventually("there is a backlog", async || site.pending_reports().await > Some(12 * rate())).await;
    let leaders = &site.disks[..3];
    leaders.iter().for_each(|disk| disk.leave_free(disk.full_bytes() + RESERVE_BYTES));
    site.none_is_ready(Role::Leader).await;
    site.stays_flat("the Helper away", &flood, false).await;

    let mut behind = Duration::from_mins(20) + hold_time();
    // If that clock came near the next hour, the wide task's whole backlog would begin to drain in mid-test.
    if client::now().minus(behind.as_secs()).0 % 3600 >= 50 * 60 {
        behind += Duration::from_mins(10);
    }
    for node in &site.local().helper.nodes {
        lab::faults::start_skewed(node, SPLITSUM.as_ref(), false, behind).await.unwrap();
    }
    let http = common::http(site.local());
    for node in &site.local().helper.nodes {
        node.ready(&http).await.unwrap();
    }
    // That clock still runs, so now and then it reaches a job of late reports.
    site.stays_flat("the Helper's clock behind", &flood, true).await;
    flood.stop();
    wide.stop();

    site.stop_helper().await;
    site.start_helper().await;
    eventually("the backlog drains", async || site.pending_reports().await.is_some_and(|n| n < rate())).await;
    // The ballast has taken the part of the reserve that follows the state's size.
    leaders.iter().for_each(|disk| fs::remove_file(disk.ballast()).unwrap());
    site.drains_to_exact_totals().await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "mounts file systems, and fills them"]
async fn a_few_stuck_reports_do_not_fill_a_disk_with_finished_ones() {
    let site = Site::start(Role::Leader, 3, USUAL_DISK_BYTES, [RESERVE_BYTES + backlog_bytes(); 3]).await;
    let (dir, stuck) = (site.clusters.dir(), "errors-09");
    let rotate = format!("key rotate-peer {stuck} --overlap 0s --out token --profile helper/admin.toml");
    common::succeeds(dir, &rotate).await;
    let check = format!("task check {stuck} --profile leader/admin.toml");
    eventually("the old token is refused", async || !common::run(dir, &check).await.status.success()).await;
    let waiting = site.send(stuck, |plan| Plan { rate: 30.0, installs: Some(30), ..plan }).await;
    assert_eq!(waiting.accepted, 30);

    let twice_the_room = site.fleet.progress().accepted + 2 * rate() * FILL_SECS;
    eventually("uploads go on", async || site.fleet.progress().accepted > twice_the_room).await;
    common::succeeds(dir, &format!("task link {stuck} --token-file token --profile leader/admin.toml")).await;
    site.drains_to_exact_totals().await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "mounts file systems, and fills them"]
async fn a_paused_task_stops_no_other_while_its_reports_fit() {
    let room_bytes = 3 * backlog_bytes();
    let site = Site::start(Role::Leader, 3, USUAL_DISK_BYTES, [RESERVE_BYTES + room_bytes; 3]).await;
    let (dir, paused) = (site.clusters.dir(), "errors-09");
    common::succeeds(dir, &format!("task pause {paused} --profile leader/admin.toml")).await;
    let rate = 2.0 * rate() as f64;
    let workers = Mode::Pooled.default_workers(rate);
    let load = site.fleet_for(paused, |plan| Plan { rate, workers, ..plan }).await;
    eventually("the paused task has most of the room", async || {
        site.backlog().await.is_some_and(|backlog| backlog.bytes > room_bytes / 10 * 6)
    })
    .await;
    load.stop();
    load.finish().await.unwrap();

    let all_the_room = site.fleet.progress().accepted + room_bytes / REPORT_BYTES;
    eventually("uploads go on", async || site.fleet.progress().accepted > all_the_room).await;
    common::succeeds(dir, &format!("task resume {paused} --profile leader/admin.toml")).await;
    site.drains_to_exact_totals().await;
}

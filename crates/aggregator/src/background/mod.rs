//! The work that no request prompts: following control, and driving the groups that this node leads.

mod arrange;
mod follow;
mod keys;
mod raise;
mod tree;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use dap::Role;
use state::{GroupId, GroupKind};
use tokio::{task::JoinSet, time::sleep};

use crate::{AlarmKind, Node, failure_watch::FailureWatch, leader, losses};

/// Every loop runs at this pace until the cluster is ready, so that it starts quickly.
const HURRIED: Duration = Duration::from_millis(100);
const READ_CONTROL_EVERY: Duration = Duration::from_secs(1);
const READ_CLOCKS_EVERY: Duration = Duration::from_secs(5);

pub(crate) fn start(node: &Arc<Node>) {
    node.spawn(watch_control(node.clone()));
    node.spawn(watch_clocks(node.clone()));
    node.spawn(tree::listen(node.clone()));
    node.spawn(keys::hold_keys(node.clone()));
    node.spawn(losses::watch_losses(node.clone()));
    node.spawn(leader::keep_writing_refusals(node.clone()));
    node.spawn(drive_led_groups(node.clone()));
}

/// Waits between two rounds of work that stays on this node.
async fn rest(node: &Node, usual: Duration) {
    sleep(node.settings.paced(if node.is_ready() { usual } else { HURRIED })).await;
}

impl Node {
    /// The wait between two rounds of work that every member brings to control, or control to every member.
    /// Past `members` it grows with the cluster, so that control's work does not.
    pub fn spaced(&self, usual: Duration, members: u32) -> Duration {
        let size = self.cache().map_or(0, |cache| cache.metadata.members.len() as u32);
        usual * size.max(members) / members
    }
}

/// Whether a node can do without asking control, since what it has from the tree is only of this `age`.
/// A node at the top renews that every `usual`. If the tree fails, the rest ask no more than `members` would.
fn is_recent(node: &Node, age: Option<Duration>, usual: Duration, members: u32) -> bool {
    let limit = node.spaced(usual, members).max(usual + 4 * node.news_gap());
    node.is_ready() && node.has_parent() && age.is_some_and(|age| age < limit)
}

async fn watch_control(node: Arc<Node>) {
    let is_changing = || node.cache().is_some_and(|cache| cache.metadata.placement.is_changing(node.id));
    let mut watch = FailureWatch::raising(AlarmKind::ControlUnreadable, &node, "read control");
    loop {
        let mut has_failed = false;
        if is_changing() || !is_recent(&node, node.cache_age(), READ_CONTROL_EVERY, 48) {
            match watch.note(node.refresh().await) {
                Some(cache) => follow::found_ordered(&node, &cache).await,
                None => has_failed = true,
            }
        } else {
            watch.reset();
        }
        if node.env.platform.has_room() {
            node.alarms.clear(AlarmKind::DiskLow, None);
        } else {
            node.alarms.raise(AlarmKind::DiskLow, None, "the disk is down to its reserve");
        }
        let wait = match (node.is_ready(), is_changing()) {
            (false, _) => node.spaced(HURRIED, 32).max(node.settings.tick()),
            (true, true) => node.spaced(READ_CONTROL_EVERY, 256),
            (true, false) if has_failed && node.has_parent() => node.spaced(READ_CONTROL_EVERY, 48),
            (true, false) => READ_CONTROL_EVERY.max(node.settings.tick()),
        };
        sleep(wait).await;
    }
}

async fn watch_clocks(node: Arc<Node>) {
    let mut watch = FailureWatch::new(&node, "read cluster time");
    loop {
        if !is_recent(&node, node.clock.reading().map(|(_, age)| age), READ_CLOCKS_EVERY, 24) {
            watch.note(node.read_clocks().await.ok_or("most of control's voters do not answer"));
        } else {
            watch.reset();
        }
        let hurried = node.spaced(HURRIED, 24).max(node.settings.tick());
        sleep(if node.is_ready() { READ_CLOCKS_EVERY } else { hurried }).await;
    }
}

/// Keeps one driver running for each group that this node leads. Two nodes may both believe that they
/// lead a group, which wastes work and harms nothing.
async fn drive_led_groups(node: Arc<Node>) {
    let mut drivers = BTreeMap::<GroupId, JoinSet<()>>::new();
    loop {
        let leading = node.env.groups.leading();
        drivers.retain(|group, _| leading.contains(group));
        if let Some(cache) = node.cache() {
            for group in leading {
                drivers.entry(group).or_insert_with(|| drive(&node, cache.role(), group));
            }
        }
        sleep(node.settings.tick()).await;
    }
}

fn drive(node: &Arc<Node>, role: Role, group: GroupId) -> JoinSet<()> {
    let mut tasks = JoinSet::new();
    tasks.spawn(follow::follow(node.clone(), group));
    match group.kind() {
        GroupKind::Control => {
            tasks.spawn(arrange::arrange(node.clone()));
            tasks.spawn(arrange::advance_watermark(node.clone()));
            tasks.spawn(raise::raise_format(node.clone()));
            tasks.spawn(keys::rotate_on_schedule(node.clone()));
            if role == Role::Leader {
                tasks.spawn(leader::drive_batches(node.clone()));
            }
        }
        GroupKind::Lane => {
            tasks.spawn(leader::drive_lane(node.clone(), group));
            tasks.spawn(leader::tidy_lane(node.clone(), group));
        }
        GroupKind::Shard => {}
    }
    tasks
}

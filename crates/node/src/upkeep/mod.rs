//! The work that no request prompts: following control, and driving the groups that this node leads.

mod arrange;
mod follow;
mod keys;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use dap::Role;
use state::{GroupId, GroupKind};
use tokio::{task::JoinSet, time::sleep};

use crate::{AlarmKind, Node, leader};

/// Every loop runs at this pace until the cluster is ready, so that it starts quickly.
const HURRIED: Duration = Duration::from_millis(100);

pub(crate) fn start(node: &Arc<Node>) {
    node.spawn(watch_control(node.clone()));
    node.spawn(watch_clocks(node.clone()));
    node.spawn(keys::hold_keys(node.clone()));
    node.spawn(drive_led_groups(node.clone()));
}

/// Waits between two rounds of work that stays on this node.
async fn rest(node: &Node, usual: Duration) {
    sleep(node.settings.paced(if node.is_ready() { usual } else { HURRIED })).await;
}

impl Node {
    /// The wait between two rounds of work that every member brings to control, or control to every member.
    /// Past `members` it grows with the cluster, so that control's work does not.
    pub(crate) fn spaced(&self, usual: Duration, members: u32) -> Duration {
        let size = self.catalog().map_or(0, |catalog| catalog.view.members.len() as u32);
        usual * size.max(members) / members
    }
}

async fn watch_control(node: Arc<Node>) {
    loop {
        match node.refresh().await {
            Ok(catalog) => follow::found_ordered(&node, &catalog).await,
            Err(trouble) => tracing::debug!(%trouble, "cannot read control"),
        }
        if node.world.platform.has_room() {
            node.alarms.clear(AlarmKind::DiskLow, None);
        } else {
            node.alarms.raise(AlarmKind::DiskLow, None, "free space is below disk_reserve_mb");
        }
        let is_changing = node.catalog().is_some_and(|catalog| catalog.view.placement.is_changing(node.id));
        let wait = match (node.is_ready(), is_changing) {
            (false, _) => node.spaced(HURRIED, 32).max(node.settings.tick()),
            (true, true) => node.spaced(Duration::from_secs(1), 256),
            (true, false) => node.spaced(Duration::from_secs(1), 48),
        };
        sleep(wait).await;
    }
}

async fn watch_clocks(node: Arc<Node>) {
    loop {
        let usual = Duration::from_secs(5);
        let wait = match (node.read_clocks().await, node.is_ready()) {
            (Some(_), true) => node.spaced(usual, 24),
            (None, true) => usual,
            (_, false) => node.spaced(HURRIED, 24).max(node.settings.tick()),
        };
        sleep(wait).await;
    }
}

/// Keeps one driver running for each group that this node leads. Two nodes may both believe that they
/// lead a group, which wastes work and harms nothing.
async fn drive_led_groups(node: Arc<Node>) {
    let mut drivers = BTreeMap::<GroupId, JoinSet<()>>::new();
    loop {
        let leading = node.world.groups.leading();
        drivers.retain(|group, _| leading.contains(group));
        if let Some(catalog) = node.catalog() {
            for group in leading {
                drivers.entry(group).or_insert_with(|| drive(&node, catalog.role(), group));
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

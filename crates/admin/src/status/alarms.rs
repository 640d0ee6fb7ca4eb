//! Joins the alarms that several nodes have raised for one cause.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use aggregator::{Alarm, AlarmKind};
use serde::{Deserialize, Serialize};

use crate::api::TaskInfo;

/// One cause of trouble, however many nodes and tasks it touches.
#[derive(Debug, Serialize, Deserialize)]
pub struct ClusterAlarm {
    /// What it is about.
    pub kind: AlarmKind,
    /// The kind, in words.
    pub meaning: String,
    /// What to do.
    pub advice: String,
    /// What one node says about the first of `tasks`.
    pub detail: String,
    /// The host of the Helper that it concerns, if any.
    pub peer: Option<String>,
    /// The names of the nodes that have raised it.
    pub nodes: Vec<String>,
    /// The names of a few of its tasks.
    pub tasks: Vec<String>,
    /// It concerns at least this many tasks. A node names only a few, so two nodes' counts cannot be added.
    pub task_count: usize,
}

impl ClusterAlarm {
    /// Takes each node's name and alarms.
    pub(super) fn gather<'a>(nodes: impl IntoIterator<Item = (&'a str, &'a [Alarm])>) -> Vec<Self> {
        let mut by_cause = BTreeMap::<_, Vec<_>>::new();
        for (node, alarms) in nodes {
            for alarm in alarms {
                by_cause.entry(alarm.cause()).or_default().push((node, alarm));
            }
        }
        by_cause.values().filter_map(|raised| Self::join(raised)).collect()
    }

    fn join(raised: &[(&str, &Alarm)]) -> Option<Self> {
        let alarms = || raised.iter().map(|&(_, alarm)| alarm);
        let example = alarms().min_by_key(|alarm| (alarm.task.is_none(), &alarm.task))?;
        let tasks =
            BTreeSet::from_iter(alarms().flat_map(|alarm| alarm.task.iter().chain(&alarm.other_tasks)));
        let mut nodes = Vec::from_iter(raised.iter().map(|(node, _)| node.to_string()));
        nodes.dedup();
        let (meaning, advice) = example.kind.words();
        Some(Self {
            kind: example.kind,
            meaning: meaning.into(),
            advice: advice.into(),
            // The other operator wrote part of it.
            detail: example.detail.replace(char::is_control, " "),
            peer: example.peer.clone(),
            nodes,
            task_count: alarms().map(|alarm| alarm.task_count).fold(tasks.len(), usize::max),
            tasks: tasks.into_iter().take(Alarm::MOST_NAMED).cloned().collect(),
        })
    }

    /// Puts a task that it concerns in place of `TASK` in the advice, so that the command runs as it is written.
    pub(super) fn name_a_task(&mut self, known: &[TaskInfo]) {
        let is_of_peer = |it: &&TaskInfo| {
            self.tasks.is_empty()
                && it.task.helper_url.split('/').nth(2) == self.peer.as_deref()
                && (it.unconfirmed || self.kind != AlarmKind::TaskUnconfirmed)
        };
        // Another operator may have chosen the name, and a shell will read it.
        let is_plain =
            |name: &&String| name.chars().all(|it| it.is_ascii_alphanumeric() || "-_./".contains(it));
        let named = self.tasks.iter().find(is_plain).cloned();
        if let Some(task) = named.or_else(|| Some(known.iter().find(is_of_peer)?.task.id.to_string())) {
            self.advice = self.advice.replace("TASK", &task);
        }
    }

    /// Its nodes, kind and tasks.
    pub fn heading(&self) -> String {
        let tasks = match self.task_count.saturating_sub(self.tasks.len()) {
            _ if self.tasks.is_empty() => String::new(),
            0 => format!(" for {}", self.tasks.join(", ")),
            more => format!(" for {} and at least {more} more", self.tasks.join(", ")),
        };
        format!("{}: alarm {}{tasks}", self.nodes.join(", "), self.kind.name())
    }

    /// Its meaning, with the Helper that it concerns.
    pub fn summary(&self) -> String {
        self.peer.as_ref().map_or(self.meaning.clone(), |peer| format!("{} ({peer})", self.meaning))
    }
}

impl fmt::Display for ClusterAlarm {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}: {}", self.heading(), self.detail)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_600_alarms_of_three_nodes_of_0_5_0_are_one_line() {
        let alarm = |task| serde_json::json!({"kind": "helper_unavailable", "task": format!("t{task:03}"), "detail": "no\nroute"});
        let alarms: Vec<Alarm> = serde_json::from_value((0..200).map(alarm).collect()).unwrap();
        let joined = ClusterAlarm::gather(["a", "b", "c"].map(|node| (node, &*alarms)));
        assert_eq!(
            Vec::from_iter(joined.iter().map(ToString::to_string)),
            [
                "a, b, c: alarm helper_unavailable for t000, t001, t002, t003, t004 and at least 195 more: no route"
            ]
        );
    }
}

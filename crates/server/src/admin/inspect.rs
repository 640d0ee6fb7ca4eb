//! The calls that read the cluster's state: its metadata, a node's health, the backlog and the ledger.

use std::{cell::LazyCell, collections::BTreeSet, time::Duration};

use admin::{api, setup::fingerprint};
use dap::{Task, Vdaf};
use futures::future::join_all;
use state::{
    TaskKey,
    control::{Bearer, Phase, Stage, StartTask, TaskRecord},
    lane,
};
use tokio::time::timeout;

use super::{Outcome, Session};

/// How long a lane has to report its backlog before it is shown as silent.
const LANE_TIMEOUT: Duration = Duration::from_secs(2);
/// A page ends with the task that takes its parameters past this size, since labels can make each a hundred kilobytes.
const ENOUGH_PAGE_BYTES: usize = 2 << 20;
/// About what each of a ping's metrics adds to a brief page.
const PART_BYTES: usize = 50;

/// How many of these tasks go in the next page. A call without a `limit` gets them all.
fn page_len(tasks: &[(&TaskKey, &TaskRecord)], filter: &api::TaskFilter) -> usize {
    let Some(limit) = filter.limit else { return tasks.len() };
    let mut bytes = 0;
    let has_room = |(_, record): &&(_, &TaskRecord)| {
        let (before, task) = (bytes, &record.settings.task);
        bytes += match &task.vdaf {
            _ if !filter.is_brief => task.hashed_parameters().len(),
            Vdaf::Ping { layout, .. } => layout.parts().len() * PART_BYTES,
            _ => 0,
        };
        before < ENOUGH_PAGE_BYTES
    };
    tasks.iter().take(limit).take_while(has_room).count()
}

/// A task's parameters as a `filter` asks for them.
fn shown(task: &Task, filter: &api::TaskFilter) -> Task {
    let mut task = task.clone();
    task.options.meaning.take_if(|_| filter.is_brief);
    task
}

impl Session<'_> {
    fn tasks_passing(&self, filter: &api::TaskFilter) -> impl Iterator<Item = (&TaskKey, &TaskRecord)> {
        let (metadata, passes, now) = (&self.cache.metadata, filter.test(), self.node.now());
        let later = metadata.tasks.range(TaskKey(filter.from)..);
        later.take_while(|(key, _)| filter.before.is_none_or(|end| key.0 < end)).filter(move |(_, record)| {
            let TaskRecord { settings, standing, handshake, .. } = record;
            let has_ended = record.first_end().is_some_and(|end| Some(end) <= now);
            let state = api::TaskState::of(standing.is_paused, has_ended, handshake.awaits_helper);
            let partner = metadata.partners[&record.owner()].name.as_deref();
            standing.phase != Phase::Withdrawn
                && self.sees(record.owner())
                && passes(&settings.task, partner, Some(&settings.collector), state)
        })
    }

    fn alarms_about(&self, filter: &api::TaskFilter) -> Vec<aggregator::Alarm> {
        // Most nodes have no alarm, and then visit no task.
        let wanted = LazyCell::new(|| -> (BTreeSet<_>, BTreeSet<_>) {
            let tasks = self.tasks_passing(filter);
            tasks
                .filter_map(|(&key, it)| {
                    Some((self.cache.metadata.title_of(key)?, &it.settings.task.helper_url))
                })
                .unzip()
        });
        self.node.alarms_where(|task, peer| match (task, peer) {
            (Some(task), _) => wanted.0.contains(task),
            (None, Some(peer)) => wanted.1.iter().any(|url| url.split('/').nth(2) == Some(peer)),
            (None, None) => true,
        })
    }

    pub(super) async fn describe(
        &self,
        api::DescribeWith { tasks: filter }: api::DescribeWith,
    ) -> Outcome<api::Cluster> {
        let metadata = &self.cache.metadata;
        let if_drained = |id| async move { self.groups_that_release(id).await.map(|_| id) };
        let drained =
            join_all(Vec::from_iter(metadata.placement.draining.iter().copied().map(if_drained))).await;
        let members = metadata.members.iter().map(|(&id, member)| {
            let duty = match (metadata.placement.draining.contains(&id), metadata.placement.is_placed(id)) {
                (false, true) => api::Duty::Placed,
                (false, false) => api::Duty::Spare,
                (true, false) if drained.contains(&Some(id)) => api::Duty::Drained,
                (true, _) => api::Duty::Draining,
            };
            api::MemberInfo { id, member: member.clone(), duty }
        });
        let groups = metadata.placement.groups.iter().map(|(&id, group)| {
            let stage = match group.stage {
                Stage::Ordered(_) | Stage::Founding(_) => "founding",
                Stage::Settled => "settled",
                Stage::Moving => "moving",
            };
            api::GroupInfo {
                id,
                kind: id.kind(),
                stage: stage.into(),
                nodes: metadata.placement.nodes(id),
                dormant: group.dormant,
            }
        });
        let wanted = Vec::from_iter(
            (filter.limit != Some(0)).then(|| self.tasks_passing(&filter)).into_iter().flatten(),
        );
        let (given, more) = wanted.split_at(page_len(&wanted, &filter));
        let pages = std::iter::successors(Some(more), |rest| Some(&rest[page_len(rest, &filter)..]));
        let tasks = given.iter().map(|&(&key, record)| api::TaskInfo {
            task: shown(&record.settings.task, &filter),
            fingerprint: fingerprint(&record.settings),
            collector: Some(record.settings.collector.clone()),
            token_ids: metadata
                .tokens(Bearer::Task(key))
                .iter()
                .filter(|_| self.grant().is_none())
                .map(|it| it.id())
                .collect(),
            max_report_age_secs: record.settings.max_report_age_secs,
            expire_after_secs: record.settings.expire_after_secs,
            added_at: metadata.task_added_at(key),
            starts_at: record
                .starts_at
                .max(record.standing.helper_starts_at)
                .filter(|&start| start != StartTask::NEVER_RAN_ELSEWHERE),
            ends_at: record.first_end().into_iter().chain(record.handshake.asked_end).min(),
            unconfirmed: record.handshake.awaits_helper,
            end_pending: record.handshake.asked_end.is_some_and(|asked| {
                !record.handshake.is_end_agreed
                    && record.ends_at.is_none_or(|own| asked < own && Some(own) > self.node.now())
            }),
            moved_away: metadata.departure(key).is_some(),
            hand_over: metadata.has_moved(key).then(|| {
                let owners = metadata.owners(key);
                let last = owners.list().len() - 1;
                api::HandOverInfo { at: owners.list()[last].from, awaits: owners.wait(last) }
            }),
            keep_results_secs: record.keep_results_secs,
            paused: record.standing.is_paused,
            partner: metadata.partners[&record.owner()].name.clone(),
            partner_software: metadata.partners[&record.partner].software,
        });
        Ok(api::Cluster {
            role: metadata.identity.role,
            url: metadata.identity.url.clone(),
            id: Some(admin::authority::fingerprint(&metadata.authority)),
            fresh: self.is_fresh,
            copies: metadata.copies,
            formed: metadata.placement.is_ready(metadata.identity.role),
            format: metadata.format,
            version: Some(metadata.version),
            time: self.node.now(),
            members: members.filter(|_| self.own_partner().is_none()).collect(),
            groups: groups.filter(|_| self.own_partner().is_none()).collect(),
            tasks: tasks.collect(),
            more_tasks: more.len(),
            next_pages: pages.map_while(<[_]>::first).map(|(key, _)| key.0).collect(),
            may_have_forgotten: metadata.may_have_forgotten(filter.near.as_ref().and_then(|&(_, id)| id)),
            keys: metadata.keys.iter().map(Into::into).collect(),
            rotation_waits_for: super::keys::rotation_waits_for(metadata),
            policy: metadata.policy,
            launch_policy: metadata.launch_policy,
            rotate_keys_every_secs: metadata.rotate_keys_every_secs,
        })
    }

    pub(super) async fn health(&self, call: api::ReadHealthOf) -> Outcome<api::Health> {
        Ok(api::Health {
            node: self.node.id,
            version: env!("CARGO_PKG_VERSION").into(),
            ready: crate::probe::readiness(self.node, &self.endpoint.host).await
                == aggregator::Readiness::Ready,
            in_balancer: self.endpoint.probe.may_be_in_balancer(),
            disk_healthy: self.endpoint.host.healthy(),
            full_mark_dir: self.endpoint.host.full_mark_dir().map(|dir| dir.display().to_string()),
            slow_witness_ms: self.endpoint.host.slow_witness().map(|wait| wait.as_millis() as u64),
            room_bytes: Some(self.endpoint.host.room_bytes()),
            replicas: self.endpoint.host.replicas(),
            alarms: call.tasks.map_or_else(|| self.node.alarms(), |filter| self.alarms_about(&filter)),
            keys_share_data_device: self.endpoint.keys_share_data_device,
            crashed_before: self.endpoint.crashed_before,
            holds_refusals: self.node.leader().is_some_and(|leader| leader.uploads.refusals.is_behind()),
            offers_format: self
                .endpoint
                .host
                .offered_format()
                .try_into()
                .map_err(super::ApiError::unavailable)?,
        })
    }

    pub(super) async fn backlog(&self, _: api::ReadBacklog) -> Outcome<Vec<api::LaneBacklog>> {
        let read = |lane| async move {
            let backlog = timeout(LANE_TIMEOUT, self.node.read(lane, &lane::ReadBacklog)).await;
            let waiting = backlog.ok().and_then(Result::ok).map(|backlog| api::Waiting {
                reports: backlog.reports,
                bytes: backlog.bytes,
                since: backlog.waiting_since,
            });
            api::LaneBacklog { lane, waiting }
        };
        Ok(join_all(self.cache.metadata.placement.lanes().map(read).collect::<Vec<_>>()).await)
    }

    pub(super) async fn ledger(
        &self,
        api::LedgerPage { task, from, rows }: api::LedgerPage,
    ) -> Outcome<Vec<api::LedgerRow>> {
        let ledger = self.node.ledger(self.task(&task)?.0).await?;
        Ok(ledger.into_iter().skip_while(|row| row.start < from).take(rows.unwrap_or(usize::MAX)).collect())
    }
}

//! The calls about partners, and about the tasks that are launched under their agreements.

use admin::{
    api,
    setup::{agreement_fingerprint, base_url, check_sum_fits},
};
use aggregator::{leader::PeerError, wire::agreement};
use dap::{Role, Time};
use http::StatusCode;
use state::control::{self, ClusterMetadata, Partner, PartnerChange, PartnerKey, Phase};

use super::{ApiError, LANES_PATIENCE, Outcome, Session, task_checks::check_link, tasks::changed_link};

/// How many tasks one reply lists.
const PAGE: usize = 20_000;
/// How long a removal waits for the Helper. That leaves the call time to say so.
const HELPER_PATIENCE: std::time::Duration = std::time::Duration::from_secs(5);

fn check_keys(collectors: &[control::Collector]) -> Result<(), control::Declined> {
    let are_usable = collectors.iter().all(|collector| collector.key.is_usable());
    control::Declined::unless(are_usable, "a collector's key is not a usable key of a standard cipher suite")
}

/// Refuses another token for a collector that has tasks with this partner, since its file may be from before a rotation.
fn check_tokens_in_force(
    metadata: &ClusterMetadata,
    partner: PartnerKey,
    collectors: &[control::Collector],
) -> Result<(), control::Declined> {
    let held = Vec::from_iter(metadata.partners[&partner].agreement.iter().flat_map(|it| &it.collectors));
    collectors.iter().filter(|it| it.token.is_some() && !held.contains(it)).try_for_each(|collector| {
        let tasks = metadata.tasks.of_partner(partner).map(|(_, record)| &record.settings);
        let mut own = tasks.filter(|it| it.collector == collector.key).peekable();
        control::Declined::unless(
            own.peek().is_none() || own.any(|it| it.tokens.last() == collector.token.as_ref()),
            control::Collector::STALE_TOKEN,
        )
    })
}

/// Refuses to drop a collector that a running task would go on giving results.
fn check_removals(
    metadata: &ClusterMetadata,
    partner: PartnerKey,
    kept: &[control::Collector],
    now: Time,
) -> Result<(), control::Declined> {
    let held = metadata.partners[&partner].agreement.iter().flat_map(|it| &it.collectors);
    let removed = Vec::from_iter(held.map(|it| &it.key).filter(|&key| kept.iter().all(|it| it.key != *key)));
    metadata.tasks.of_partner(partner).try_for_each(|(_, record)| {
        control::Declined::unless(
            record.has_ended(now) || record.settings.task.options.task_interval.is_some_and(|it| it.end <= now) || !removed.contains(&&record.settings.collector),
            format_args!(
                "the task {:?} would go on giving results to a collector that these files lack: keep that collector until \
                 its tasks have ended, or run `task end`",
                record.settings.task.name
            ),
        )
    })
}

fn check_agreement(new: &control::Agreement) -> Outcome<()> {
    for url in [&new.leader_url, &new.helper_url] {
        let is_normal = base_url(url).map_err(ApiError::invalid)? == *url;
        control::Declined::unless(is_normal, format_args!("{url:?} must end with a slash"))?;
    }
    control::Declined::unless(new.id == agreement::id_of(&new.secret), "the ID is not that of the secret")?;
    check_keys(&new.collectors)?;
    Ok(())
}

impl Session<'_> {
    pub(super) fn partner(&self, name: &str) -> Outcome<(PartnerKey, &Partner)> {
        self.require_fresh()?;
        let found = self.cache.metadata.partner_named(name).ok().filter(|&(key, _)| self.sees(key));
        found.ok_or_else(|| ApiError(StatusCode::NOT_FOUND, Partner::unknown(name).0))
    }

    pub(super) async fn add_partner(&self, call: api::AddPartner) -> Outcome<()> {
        call.agreement.as_ref().map_or(Ok(()), check_agreement)?;
        call.link.as_ref().map_or(Ok(()), check_link).map_err(ApiError::invalid)?;
        self.propose_as_admin(&call).await??;
        // Control takes a known agreement for a repeat, and keeps what it has.
        let cache = self.node.refresh().await?;
        let (_, held) = cache.metadata.partner_named(&call.name)?;
        let way = |link: &control::HelperLink| (link.urls.clone(), link.ca_pem.clone());
        control::Declined::unless(
            held.link.as_ref().map(way) == call.link.as_ref().map(way),
            "the cluster has this agreement with other addresses or another authority: `partner link` changes those",
        )?;
        if let Some(new) = call.agreement.as_ref().filter(|it| it.is_taskprov) {
            control::Declined::unless(
                held.agreement.as_ref().map(agreement_fingerprint) == Some(agreement_fingerprint(new))
                    && held.leader_tokens.last() == call.leader_token.as_ref(),
                "the cluster has this partner with another URL, collector or token: see `partner collectors` and `key rotate-peer`",
            )?;
        }
        Ok(control::Declined::unless(
            held.limits == call.limits,
            "the cluster has this partner with other limits: `partner policy` changes those",
        )?)
    }

    pub(super) async fn change_partner(&self, mut call: api::ChangePartner) -> Outcome<()> {
        match &mut call.change {
            PartnerChange::Link(link) => check_link(link).map_err(ApiError::invalid)?,
            PartnerChange::Collectors(all) => {
                check_keys(all)?;
                if self.cache.role() == Role::Helper {
                    all.iter_mut().for_each(|collector| collector.token = None);
                }
                let (all, partner) = (all.clone(), self.partner(&call.partner)?.0);
                // A launch is no admin call, and so may come between the checks and the change.
                let checked = |metadata: &ClusterMetadata| {
                    control::Declined::unless(
                        metadata.partners.contains_key(&partner),
                        "the partner has been removed",
                    )?;
                    check_tokens_in_force(metadata, partner, &all)?;
                    check_removals(metadata, partner, &all, self.now()?)?;
                    Ok(call.clone())
                };
                return Ok(self.decide(checked).await??);
            }
            PartnerChange::Remove => self.tell_deletions(&call.partner).await?,
            _ => {}
        }
        Ok(self.propose_as_admin(&call).await??)
    }

    /// Once a partner is removed, nothing tells its Helper of the tasks that were deleted here.
    async fn tell_deletions(&self, name: &str) -> Outcome<()> {
        let (metadata, (key, partner)) = (&self.cache.metadata, self.partner(name)?);
        let is_due = partner.agreement.is_some() && metadata.tasks.owned_by(key).next().is_none();
        let Some(leader) = self.node.leader().filter(|_| is_due) else { return Ok(()) };
        let cause = match tokio::time::timeout(HELPER_PATIENCE, leader.launcher.tell_deletions(metadata, key))
            .await
        {
            Ok(Ok(())) => return Ok(()),
            Ok(Err(error)) => error.to_string(),
            Err(_) => "it has not answered in time".into(),
        };
        Err(control::Declined(format!(
            "the Helper {name} may still hold tasks that were deleted here: {cause}. Try again or, if it is gone for good or \
             has removed the agreement too, give --helper-is-gone"
        ))
        .into())
    }

    pub(super) async fn abandon_partner(&self, call: api::AbandonPartner) -> Outcome<()> {
        let removal = control::ChangePartner { partner: call.partner, change: PartnerChange::Remove };
        Ok(self.propose_as_admin(&removal).await??)
    }

    pub(super) async fn link_partner(&self, call: api::LinkPartner) -> Outcome<()> {
        let relink = |metadata: &ClusterMetadata| {
            let (_, partner) = metadata.partner_named(&call.partner)?;
            let parts = partner.link.as_ref().zip(partner.agreement.as_ref());
            let (old, agreement) = parts
                .ok_or_else(|| ApiError::invalid("only a Leader's agreement has a link: see `task link`"))?;
            let change = PartnerChange::Link(changed_link(old, &agreement.helper_url, &call.link)?);
            Ok(control::ChangePartner { partner: call.partner.clone(), change })
        };
        Ok(self.decide(relink).await??)
    }

    pub(super) async fn move_task(&self, api::MoveTask { task, to }: api::MoveTask) -> Outcome<()> {
        let ((task, record), (key, partner)) = (self.task(&task)?, self.partner(&to)?);
        if record.partner != key {
            let mut lenient = self.cache.metadata.clone();
            lenient.launch_policy.takes_older_tasks = true;
            lenient.check_terms(partner, &record.settings)?;
            self.cache.metadata.check_terms(partner, &record.settings).map_err(|control::Declined(cause)| {
                ApiError::conflict(format_args!(
                    "{cause}. A task never changes, so to move it as it is, set `splitsum task policy --older-tasks true` meanwhile"
                ))
            })?;
        }
        if record.owner() != key {
            let mut room = self.cache.metadata.room_of(key, self.node.now());
            if record.has_ended(self.now()?) {
                room.running = 1;
            }
            room.take()?;
        }
        Ok(self.propose_as_admin(&control::MoveTask { task, to }).await??)
    }

    pub(super) async fn partners(&self, call: api::ListPartners) -> Outcome<api::Partners> {
        self.require_fresh()?;
        let (metadata, now) = (&self.cache.metadata, self.now()?);
        let wanted = call.name.map(|name| self.partner(&name)).transpose()?;
        let describe = |(key, partner): (_, &Partner)| {
            let agreement = partner.agreement.as_ref();
            let mut info = api::PartnerInfo {
                name: partner.name.clone().filter(|_| wanted.is_none_or(|(it, _)| it == key))?,
                number: key,
                kind: match agreement {
                    None => api::PartnerKind::Group,
                    Some(agreement) if agreement.is_taskprov => api::PartnerKind::Taskprov,
                    Some(_) => api::PartnerKind::Agreement,
                },
                fingerprint: agreement.map(agreement_fingerprint).unwrap_or_default(),
                leader_url: agreement.map(|it| it.leader_url.clone()).unwrap_or_default(),
                helper_url: agreement.map(|it| it.helper_url.clone()).unwrap_or_default(),
                collectors: agreement.iter().flat_map(|it| &it.collectors).map(|it| it.key.clone()).collect(),
                limits: partner.limits,
                tasks: 0,
                running: 0,
                unconfirmed: 0,
                untold_ends: 0,
            };
            for (_, record) in metadata.tasks.owned_by(key) {
                let is_running = !record.has_ended(now);
                info.tasks += 1;
                info.running += usize::from(is_running);
                info.unconfirmed += usize::from(is_running && record.handshake.awaits_helper);
                info.untold_ends += usize::from(record.closed.has_ended() && record.helper_ends_at.is_none());
            }
            Some(info)
        };
        let partners =
            metadata.named_partners().filter(|&(key, _)| self.sees(key)).filter_map(describe).collect();
        Ok(api::Partners { role: self.cache.role(), url: metadata.identity.url.clone(), partners })
    }

    pub(super) async fn partner_tasks(&self, call: api::ListPartnerTasks) -> Outcome<Vec<api::PartnerTask>> {
        let (partner, now) = (self.partner(&call.partner)?.0, self.now()?);
        let all = self.cache.metadata.tasks.owned_by(partner);
        let mut later = Vec::from_iter(
            all.filter(|(key, it)| key.0 > call.after && it.standing.phase != Phase::Withdrawn),
        );
        later.sort_unstable_by_key(|(key, _)| key.0);
        Ok(api::PartnerTask::list(&self.cache.metadata, later.iter().take(PAGE).map(|(key, _)| *key), now))
    }

    pub(super) async fn launch_tasks(
        &self,
        call: api::LaunchTasks,
        is_trial: bool,
    ) -> Outcome<api::Launched> {
        let api::LaunchTasks { partner: name, tasks, slices } = call;
        let leader = self.node.leader().ok_or_else(|| ApiError::invalid("only the Leader launches tasks"))?;
        let (_, partner) = self.partner(&name)?;
        let agreed = partner.agreement.as_ref();
        let agreed = agreed.ok_or_else(|| control::Declined("the partner has no agreement".into()))?;
        if tasks.len() > agreement::MAX_TASKS {
            return Err(ApiError::invalid(format!("a call launches at most {} tasks", agreement::MAX_TASKS)));
        }
        tasks
            .iter()
            .try_for_each(|it| check_sum_fits(it.task.draft, &it.task.vdaf))
            .map_err(ApiError::invalid)?;
        let is_new = |launch| matches!(self.cache.metadata.judge_launch(agreed.id, launch), Ok(None));
        if !is_trial && tasks.iter().any(is_new) {
            self.node.free_next_task_key().await?;
        }
        let offered = leader.launcher.offer(&self.cache.metadata, partner, tasks, &slices, is_trial).await;
        let mut offered = offered.map_err(|error| match error {
            PeerError::Unavailable { .. } => ApiError::unavailable(format!("the Helper {name}: {error}")),
            _ => ApiError(
                StatusCode::CONFLICT,
                format!(
                    "the Helper {name} refuses the request: {error}. Its operator must have run `splitsum partner \
                     accept`, and any proxy must pass /{}",
                    agreement::RESOURCE
                ),
            ),
        })?;
        if !offered.command.tasks.is_empty() {
            let outcomes = self.propose_as_admin(&offered.command).await?;
            let taken = offered.verdicts.iter_mut().filter(|it| !matches!(it, api::Verdict::Refused(_)));
            for (verdict, outcome) in taken.zip(outcomes) {
                if let Err(declined) = outcome {
                    *verdict = api::Verdict::Refused(declined.0);
                }
            }
        }
        Ok(api::Launched { verdicts: offered.verdicts, helper_had: offered.helper_had, room: offered.room })
    }

    pub(super) async fn retire_tasks(&self, call: api::RetireTasks) -> Outcome<()> {
        if self.cache.role() == Role::Helper {
            return Err(ApiError::invalid("only the Leader retires tasks"));
        }
        let (partner, all) = (self.partner(&call.partner)?.0, &self.cache.metadata.tasks);
        let tasks =
            call.tasks.iter().filter_map(|id| all.key_of(id)).filter(|key| all[key].owner() == partner);
        let retire = control::RetireTasks { tasks: tasks.collect(), now: self.undisputed_time().await? };
        self.propose_as_admin(&retire).await?;
        match tokio::time::timeout(LANES_PATIENCE, self.node.close_lanes(&retire.tasks)).await {
            Ok(Ok(())) => Ok(()),
            _ => Err(ApiError::unavailable(
                "the tasks have ended, but a lane has not heard so, and may still take uploads: mend what `status` shows",
            )),
        }
    }
}

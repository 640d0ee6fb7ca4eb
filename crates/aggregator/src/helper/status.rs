//! The Helper's half of the [status exchange](crate::wire::status).

use dap::Problem;
use state::{
    Capability, GroupId, TaskKey,
    control::{
        AgreeToEnd, AnsweredEnd, ClusterMetadata, DeclareSoftware, EndTask, FixTask, Generation, Handshake,
        HearGeneration, HearOfPast, HearOutgoingRestore, Software, Testimony, TokenHash,
    },
};

use super::{
    ownership,
    visit::{JUST_REPAIRED, Visit, is_same_task, record_of},
};
use crate::{
    core::{Core, metadata::MetadataCache},
    error::{RequestError, TransientError},
    restores::{self, Hearing},
    wire::{
        status::{Remark, Status, StatusAsk},
        test_job::Description,
    },
};

/// What the Helper makes of the Leader's word.
#[derive(Debug, PartialEq)]
struct Consequences {
    freezes: bool,
    /// What control is to [hear](HearGeneration), if anything.
    generation: Option<Option<Generation>>,
}

impl Consequences {
    /// A Leader that holds the task otherwise sends no report, so it must not bar a repair.
    fn of(ask: &StatusAsk, handshake: Handshake, is_same_task: bool) -> Self {
        let is_current = handshake.successor.is_none_or(|it| it.id == ask.leader);
        Self {
            freezes: ask.freezes && is_same_task,
            generation: match ask.generation {
                _ if !is_current => None,
                Some(heard) => handshake.restores.is_news(heard).then_some(Some(heard)),
                None => {
                    // A later restore that names no generation has closed every bucket of which there are sums here.
                    let restored_at = ask.testimony.as_ref().and_then(Testimony::restored_at);
                    let is_past = |known: &Generation| {
                        ask.is_new || known.cluster != ask.leader.0 || Some(known.since) < restored_at
                    };
                    handshake.restores.partners.filter(|known| is_same_task && is_past(known)).map(|_| None)
                }
            },
        }
    }
}

/// Acts on what the Leader says, and then answers it. The Leader acts on that for all its nodes, so it never comes from a
/// stale cache.
pub(super) async fn answer(
    core: &Core,
    task: TaskKey,
    token: Option<TokenHash>,
    ask: StatusAsk,
) -> Result<(Description, Status, Option<Testimony>), RequestError> {
    let mut cache = core.refresh().await?;
    let check =
        async |cache: &MetadataCache| match ownership::refusal(Visit::of(core, cache, task, token, &ask)?)
            .await?
        {
            Some(cause) => Err(RequestError::from(Problem::plain(409, cause))),
            None => Ok(()),
        };
    check(&cache).await?;
    if ownership::note(Visit::of(core, &cache, task, token, &ask)?).await? {
        cache = core.refresh().await?;
        // Another Leader may have claimed the task first.
        check(&cache).await?;
    }
    if heed(Visit::of(core, &cache, task, token, &ask)?).await? {
        cache = core.refresh().await?;
    }
    let record = record_of(&cache, task)?;
    let (description, status) = describe(core, &cache.metadata, task, token, &ask);
    let hearing = Hearing::begin(core, record.partner).await?;
    let testimony = hearing.testimony().map(|it| it.for_cluster(ask.leader.0));
    let _turn = core.partners_in_control.take(record.owner()).await;
    hearing.end(core, ask.testimony.filter(|it| it.is_by(ask.leader.0)), ask.time).await?;
    Ok((description, status, testimony))
}

/// What the Helper says of a task, to the Leader that asks.
pub(super) fn describe(
    core: &Core,
    metadata: &ClusterMetadata,
    task: TaskKey,
    token: Option<TokenHash>,
    ask: &StatusAsk,
) -> (Description, Status) {
    let record = &metadata.tasks[&task];
    let Handshake { asked_end, is_end_agreed, restores, .. } = record.handshake;
    let owners = metadata.owners(task);
    let sender = owners.sender(Some(ask.leader), token);
    let term = owners.term(sender, core.now().unwrap_or_default());
    let mut description = Description::of(metadata, task, term);
    Remark::RESUMES_AT.add(&mut description.parameters, term.start);
    Remark::MOVED_AT.add(&mut description.parameters, term.end);
    let tenure = owners.tenure(sender, Remark::read_tenure(&ask.parameters));
    Remark::add_tenure(&mut description.parameters, tenure.filter(|_| core.can(Capability::Format8)));
    Remark::AWAITS.add(&mut description.parameters, term.end.filter(|_| owners.awaits(ask.leader)));
    Remark::FORGOT_AT.add(&mut description.parameters, metadata.forgot_releases_at(task));
    let lead_secs = core.now().zip(ask.time).map(|(own, leaders)| own.minus(leaders.0).0);
    let passed = core.surely_passed().filter(|_| !ask.is_new && !record.settings.task.is_leader_selected());
    let given_up = passed.and_then(|passed| metadata.given_up(record, passed.time()));
    let status = Status {
        time: core.time_for_job(ask.time),
        asks_for_end: asked_end.is_some() && asked_end == description.span[1] && !is_end_agreed,
        names_leader: owners.needs_name(sender),
        generation: restores.own,
        lost_before: restores.lost.map(|lost| lost.end).max(given_up),
        is_after_blank: ask
            .blank
            .zip(lead_secs)
            .is_some_and(|(it, lead)| restores.past.begins_after(it, lead)),
        forgotten: restores.past.lost(),
    };
    (description, status)
}

/// Tells control the [`Consequences`], and returns whether they change the answer.
pub(super) async fn heed(
    Visit { core, cache, task, record, token, ask }: Visit<'_>,
) -> Result<bool, TransientError> {
    // Which buckets are lost follows from the task as the backup has it.
    if cache.metadata.is_restore_undated() {
        return Err(TransientError::Starting);
    }
    let is_same_task = is_same_task(&record.settings, ask);
    let owners = cache.metadata.owners(task);
    let Some(sender) = owners.sender(Some(ask.leader), token).filter(|&it| !owners.spans(it).is_empty())
    else {
        return Ok(false);
    };
    let end = ask.no_reports_from.and_then(|time| cache.metadata.end_by_answer(task, sender, time));
    let Consequences { freezes, generation } = Consequences::of(ask, record.handshake, is_same_task);
    let generation = match restores::awaited_successor(core, &record.handshake) {
        Some(successor) if successor != ask.leader && !ask.is_new => {
            ask.generation.filter(|&heard| record.handshake.restores.is_news(heard)).map(Some)
        }
        // It must not displace the generation that the present Leader's jobs name.
        Some(_) if !ask.is_new => None,
        _ => generation,
    };
    generation.flatten().map(|heard| restores::check_date(core, heard.since)).transpose()?;

    let _turn = core.partners_in_control.take(record.owner()).await;
    let freezes = freezes && record.standing.is_open_to_repair();
    let fix = FixTask { task, repairs: record.standing.repairs };
    if freezes && !core.propose_idempotent(GroupId::CONTROL, &fix).await? {
        return Err(JUST_REPAIRED);
    }
    let declares = !cache.metadata.partners[&record.partner].is_splitsum();
    if declares {
        let declare = DeclareSoftware { partner: record.partner, software: Software::Splitsum };
        _ = core.propose_idempotent(GroupId::CONTROL, &declare).await?;
    }
    match end {
        Some(AnsweredEnd::Agreed(at)) => {
            core.propose_idempotent(GroupId::CONTROL, &AgreeToEnd(EndTask { task, at })).await?
        }
        Some(AnsweredEnd::NoLaterThan(at)) => {
            _ = core.propose_idempotent(GroupId::CONTROL, &EndTask { task, at }).await?
        }
        None => {}
    }
    if let Some(generation) = generation {
        core.propose_idempotent(GroupId::CONTROL, &HearGeneration { task, generation, lost_before: None })
            .await?;
    }
    if let Some(restored) = ask.generation.filter(|&it| cache.metadata.awaits_outgoing_restore(task, it)) {
        restores::check_date(core, restored.since)?;
        core.propose_idempotent(GroupId::CONTROL, &HearOutgoingRestore(task, restored)).await?;
    }
    // A Leader that has forgotten nothing takes no upload before its first confirmation.
    let past = record.handshake.restores.past;
    let is_new =
        ask.is_new && !ask.freezes && is_same_task && !ask.blank.is_some_and(|it| past.may_share(it));
    let proves_new = is_new && past.forgotten.is_some() && !cache.metadata.has_moved(task);
    if proves_new {
        core.propose_idempotent(GroupId::CONTROL, &HearOfPast { task, is_new, forgotten_by_helper: None })
            .await?;
    }
    Ok(end.is_some() || proves_new)
}

#[cfg(test)]
mod tests {
    use dap::Time;
    use state::control::{LeaderId, Successor};

    use super::*;

    fn ask(leader: u8, leads_from: u64) -> StatusAsk {
        StatusAsk {
            leader: LeaderId([leader; 8]),
            time: None,
            parameters: Vec::new(),
            leads_from: Some(Time(leads_from)),
            is_new: false,
            freezes: true,
            no_reports_from: None,
            testimony: None,
            blank: None,
            generation: None,
        }
    }

    fn led_by(leader: u8, from: u64) -> Handshake {
        let successor = Some(Successor { id: LeaderId([leader; 8]), from: Time(from) });
        Handshake { successor, ..Handshake::default() }
    }

    #[test]
    fn a_leader_with_other_parameters_changes_nothing() {
        let consequences =
            Consequences::of(&StatusAsk { is_new: true, ..ask(2, 200) }, led_by(1, 100), false);
        assert_eq!(consequences, Consequences { freezes: false, generation: None });
    }
}

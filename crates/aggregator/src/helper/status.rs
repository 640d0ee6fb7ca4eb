//! The Helper's half of the [status exchange](crate::status).

use dap::Time;
use futures::future::try_join_all;
use state::{
    Capability, GroupId, TaskKey,
    aggregates::ReadLedger,
    control::{
        AgreeToEnd, ClusterMetadata, DeclareSoftware, EndTask, FixTask, Generation, Handshake,
        HearGeneration, HearOfPast, HearOutgoingRestore, NoteSuccessor, Phase, Software, Successor,
        TakeOverByToken, TakeOverLate, TaskRecord, TaskSettings, Testimony, TokenHash,
    },
};

use crate::{
    core::{Core, metadata::MetadataCache},
    error::TransientError,
    generations,
    restores::Hearing,
    status::{Remark, Status, StatusAsk},
    test_job::{self, Description, Harm},
};

/// What the Helper makes of the Leader's word.
#[derive(Debug, PartialEq)]
struct Consequences {
    freezes: bool,
    successor: Option<Successor>,
    ends_at: Option<Time>,
    /// What control is to [hear](HearGeneration), if anything.
    generation: Option<Option<Generation>>,
}

impl Consequences {
    /// A Leader that holds the task otherwise sends no report, so it must neither bar a repair nor displace another.
    fn of(ask: &StatusAsk, handshake: Handshake, awaits_end: bool, is_same_task: bool) -> Self {
        let is_current = handshake.successor.is_none_or(|it| it.id == ask.leader);
        // A successor that has ended the task may still have buckets to release, if it has ever sent a report.
        let may_change =
            is_current && handshake.successor.is_some() && (ask.leads_from.is_some() || !ask.freezes);
        let sets_start = if ask.is_new { is_same_task } else { may_change };
        Self {
            freezes: ask.freezes && is_same_task,
            successor: match sets_start {
                true => ask.leads_from.map(|from| Successor { id: ask.leader, from }),
                false => handshake.successor,
            },
            ends_at: ask.no_reports_from.filter(|_| awaits_end && is_current),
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
) -> Result<(Description, Status, Option<Testimony>), TransientError> {
    let mut cache = core.refresh().await?;
    // A Leader that has ended the task needs the token only for its last batches.
    let has_ended = Remark::ENDED_AT.read(&ask.parameters).is_some();
    if let Some(token) = token.filter(|&token| !has_ended && cache.metadata.lets_take_over(task, token)) {
        let TaskRecord { settings: TaskSettings { task: dap, .. }, handshake, .. } = record_of(&cache, task)?;
        let next_edge = dap.start_of(dap.bucket_of(core.time_bounds()?.now).next());
        // A new Leader takes over by its own start, if it has one. So does one whose move this Helper has forgotten.
        let has_led = has_forgotten_move(handshake, &ask)
            && !cache.metadata.is_overtaken(task, ask.leader, ask.leads_from);
        let next_edge = Some(next_edge).filter(|_| !(has_led || ask.is_new && ask.leads_from.is_some()));
        let command =
            TakeOverByToken { task, token, leader: ask.leader, old_start: ask.leads_from, next_edge };
        core.propose_idempotent(GroupId::CONTROL, &command).await?;
        cache = core.refresh().await?;
    }
    if let Some(old_start) = start_to_check(core, &cache, task, &ask)? {
        if let Some(from) = end_of_counted(core, &cache, task).await?.filter(|&end| end > old_start) {
            let command = TakeOverLate { task, successor: Successor { id: ask.leader, from }, old_start };
            core.propose_idempotent(GroupId::CONTROL, &command).await?;
        }
        cache = core.refresh().await?;
    }
    if heed(core, &cache, task, &ask).await? {
        cache = core.refresh().await?;
    }
    let record = record_of(&cache, task)?;
    let (description, status) = describe(core, &cache.metadata, task, &ask);
    let hearing = Hearing::begin(core, record.partner).await?;
    let testimony = hearing.testimony();
    let _turn = core.partners_in_control.take(record.owner()).await;
    hearing.end(core, ask.testimony).await?;
    Ok((description, status, testimony))
}

/// The start of a new Leader that is about to take the task over, if another may have had reports counted since.
fn start_to_check(
    core: &Core,
    cache: &MetadataCache,
    task: TaskKey,
    ask: &StatusAsk,
) -> Result<Option<Time>, TransientError> {
    let TaskRecord { settings, handshake, standing, .. } = record_of(cache, task)?;
    let takes_over = ask.is_new
        && !ask.freezes
        && handshake.successor.is_none_or(|it| it.id != ask.leader)
        && !cache.metadata.is_overtaken(task, ask.leader, ask.leads_from)
        && is_same_task(settings, ask);
    // Selected batches share no sums.
    let may_share = standing.phase != Phase::Unused && !settings.task.is_leader_selected();
    if !(takes_over && may_share && core.can(Capability::LossesByTask)) {
        return Ok(None);
    }
    let latest = core.time_bounds()?.now.plus(TaskSettings::MAX_LEAD_SECS);
    Ok(ask.leads_from.filter(|&start| start <= latest))
}

/// The end of the task's last bucket that has a counted report. One that only a wrong clock can have let in is passed over.
async fn end_of_counted(
    core: &Core,
    cache: &MetadataCache,
    task: TaskKey,
) -> Result<Option<Time>, TransientError> {
    let (dap, query) = (&record_of(cache, task)?.settings.task, ReadLedger { task });
    let latest = dap.bucket_of(core.time_bounds()?.now.plus(TaskSettings::MAX_LEAD_SECS));
    let ledgers = try_join_all(cache.shards()?.iter().map(|&shard| core.read(shard, &query))).await?;
    let counted =
        ledgers.iter().flatten().filter(|(bucket, counts)| counts.aggregated > 0 && *bucket <= latest);
    Ok(counted.map(|(bucket, _)| dap.start_of(bucket.next())).max())
}

fn is_same_task(settings: &TaskSettings, ask: &StatusAsk) -> bool {
    test_job::compare_description(settings, &ask.parameters).is_some_and(|it| it.harm() == Harm::None)
}

/// What the Helper says of a task, to the Leader that asks.
pub(super) fn describe(
    core: &Core,
    metadata: &ClusterMetadata,
    task: TaskKey,
    ask: &StatusAsk,
) -> (Description, Status) {
    let record = &metadata.tasks[&task];
    let Handshake { successor, asked_end, is_end_agreed, restores, .. } = record.handshake;
    let mut description = Description::of(metadata, task, Some(ask.leader));
    let own_start = successor.filter(|it| it.id == ask.leader).map(|it| it.from);
    let resumes_at = own_start.filter(|&start| {
        start > ask.leads_from.unwrap_or_default() && metadata.is_overtaken(task, ask.leader, ask.leads_from)
    });
    Remark::RESUMES_AT.add(&mut description.parameters, resumes_at);
    Remark::MOVED_AT.add(&mut description.parameters, metadata.end_for(task, Some(ask.leader)));
    Remark::FORGOT_AT.add(&mut description.parameters, metadata.forgot_releases_at(task));
    let lead_secs = core.now().zip(ask.time).map(|(own, leaders)| own.minus(leaders.0).0);
    let status = Status {
        time: core.time_for_job(ask.time),
        asks_for_end: asked_end.is_some() && asked_end == description.span[1] && !is_end_agreed,
        names_leader: metadata.needs_name(task, ask.leader),
        generation: restores.own,
        lost_before: restores.lost.map(|lost| lost.end),
        is_after_blank: ask
            .blank
            .zip(lead_secs)
            .is_some_and(|(it, lead)| restores.past.begins_after(it, lead)),
        forgotten: restores.past.lost(),
    };
    (description, status)
}

pub(super) fn record_of(cache: &MetadataCache, task: TaskKey) -> Result<&TaskRecord, TransientError> {
    cache.metadata.tasks.get(&task).ok_or(JUST_REPAIRED)
}

const JUST_REPAIRED: TransientError = TransientError::Busy("the task has just been repaired");

/// Whether the Leader led the task until this Helper's restore, from a later start than the backup knows of. None of its jobs is
/// taken before it has heard of that restore, and so of the need to name itself.
fn has_forgotten_move(handshake: &Handshake, ask: &StatusAsk) -> bool {
    let restored_at = handshake.restores.own.map(|it| it.since);
    Remark::LEADS_UNDER.read(&ask.parameters).is_some_and(|known| Some(known) < restored_at)
        && ask.leads_from > Some(handshake.successor.map(|it| it.from).unwrap_or_default())
}

/// Tells control the [`Consequences`], and returns whether they change the answer.
pub(super) async fn heed(
    core: &Core,
    cache: &MetadataCache,
    task: TaskKey,
    ask: &StatusAsk,
) -> Result<bool, TransientError> {
    // Which buckets are lost follows from the task as the backup has it.
    if cache.metadata.is_restore_undated() {
        return Err(TransientError::Starting);
    }
    let record = record_of(cache, task)?;
    let is_same_task = is_same_task(&record.settings, ask);
    // A Leader that has come back, or has been restored, may name a start from before a later move.
    let current;
    let heeded = if cache.metadata.is_overtaken(task, ask.leader, ask.leads_from) {
        let leads_from = record.handshake.successor.map(|it| it.from);
        current = StatusAsk { leads_from, is_new: false, ..ask.clone() };
        &current
    } else if has_forgotten_move(&record.handshake, ask) {
        current = StatusAsk { is_new: true, ..ask.clone() };
        &current
    } else {
        ask
    };
    let Consequences { freezes, successor, ends_at, generation } =
        Consequences::of(heeded, record.handshake, record.awaits_end(), is_same_task);
    let generation = match generations::awaited_successor(core, &record.handshake) {
        Some(successor) if successor != ask.leader && !ask.is_new => {
            ask.generation.filter(|&heard| record.handshake.restores.is_news(heard)).map(Some)
        }
        // It must not displace the generation that the present Leader's jobs name.
        Some(_) if !ask.is_new => None,
        _ => generation,
    };
    generation.flatten().map(|heard| generations::check_date(core, heard.since)).transpose()?;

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
    let succeeds = successor != record.handshake.successor;
    // A restored successor names its backup's start. Its sums are reset by the one under which it had counted.
    let succeeds_last = record.handshake.successor.is_some_and(|it| it.id == ask.leader);
    if succeeds && !succeeds_last {
        core.propose_idempotent(GroupId::CONTROL, &NoteSuccessor(task, successor)).await?;
    }
    if let Some(at) = ends_at {
        core.propose_idempotent(GroupId::CONTROL, &AgreeToEnd(EndTask { task, at })).await?;
    }
    if let Some(generation) = generation {
        core.propose_idempotent(GroupId::CONTROL, &HearGeneration { task, generation, lost_before: None })
            .await?;
    }
    if succeeds && succeeds_last {
        core.propose_idempotent(GroupId::CONTROL, &NoteSuccessor(task, successor)).await?;
    }
    if let Some(restored) = ask.generation.filter(|&it| cache.metadata.awaits_outgoing_restore(task, it)) {
        generations::check_date(core, restored.since)?;
        core.propose_idempotent(GroupId::CONTROL, &HearOutgoingRestore(task, restored)).await?;
    }
    // A Leader that has forgotten nothing takes no upload before its first confirmation.
    let past = record.handshake.restores.past;
    let is_new =
        ask.is_new && !ask.freezes && is_same_task && !ask.blank.is_some_and(|it| past.may_share(it));
    let proves_new = is_new && past.forgotten.is_some();
    if proves_new {
        core.propose_idempotent(GroupId::CONTROL, &HearOfPast { task, is_new, forgotten_by_helper: None })
            .await?;
    }
    Ok(succeeds || ends_at.is_some() || proves_new)
}

#[cfg(test)]
mod tests {
    use state::control::LeaderId;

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
    fn only_a_new_leader_displaces_another_and_only_that_one_moves_its_start() {
        let after = |ask| Consequences::of(&ask, led_by(1, 100), false, true).successor;
        assert_eq!(after(ask(2, 200)), led_by(1, 100).successor);
        assert_eq!(after(StatusAsk { is_new: true, ..ask(2, 200) }), led_by(2, 200).successor);
        assert_eq!(after(ask(1, 50)), led_by(1, 50).successor);
        assert_eq!(after(StatusAsk { leads_from: None, freezes: false, ..ask(1, 0) }), None);
        assert_eq!(after(StatusAsk { leads_from: None, ..ask(1, 0) }), led_by(1, 100).successor);
    }

    /// Its jobs that are under way do not name it, and would be rejected.
    #[test]
    fn a_leader_that_is_already_at_work_does_not_become_a_successor() {
        assert_eq!(Consequences::of(&ask(1, 100), Handshake::default(), false, true).successor, None);
    }

    #[test]
    fn a_leader_with_other_parameters_changes_nothing() {
        let consequences =
            Consequences::of(&StatusAsk { is_new: true, ..ask(2, 200) }, led_by(1, 100), false, false);
        assert_eq!(
            consequences,
            Consequences {
                freezes: false,
                successor: led_by(1, 100).successor,
                ends_at: None,
                generation: None
            }
        );
    }

    #[test]
    fn a_task_ends_only_if_the_helper_has_asked_and_its_present_leader_has_answered() {
        let ended = |leader| StatusAsk { no_reports_from: Some(Time(900)), ..ask(leader, 100) };
        let asked = Handshake { asked_end: Some(Time(500)), ..led_by(1, 100) };
        assert_eq!(Consequences::of(&ask(1, 100), asked, true, true).ends_at, None);
        assert_eq!(Consequences::of(&ended(1), led_by(1, 100), false, true).ends_at, None);
        assert_eq!(Consequences::of(&ended(2), asked, true, true).ends_at, None);
        assert_eq!(Consequences::of(&ended(1), asked, true, true).ends_at, Some(Time(900)));
    }
}

//! The Leader's half of the [status exchange](crate::wire::status), and how control is told what a Helper has shown.

use dap::Time;
use state::{
    Capability, GroupId, TaskKey,
    control::{
        ClusterMetadata, Departure, Handshake, HearGeneration, HearOfLoss, HearOfPast, LeaderId,
        NoteDeparture, NoteDifference, NoteEarliestStart, NoteHelperEnd, NoteHelperVouches, NoteNamed,
        NoteTenure, NoteTest, Phase, ResumeTask, Standing, StartTask, TaskRecord, TaskSettings, TokenHash,
    },
    format,
};

use super::{
    client::{HelperClient, PeerError, link_of},
    finding::{Agreement, Finding},
    prober::Prober,
};
use crate::{
    core::{Core, clock::Latest, metadata::KnownTask},
    error::TransientError,
    restores::{self, Hearing},
    wire::{
        status::{Remark, Status, StatusAsk},
        test_job::{self, Description},
        vouching::Inquiry,
    },
};

/// What the Leader has to tell, beyond the task's record.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum News {
    None,
    /// It is about to send the task's first report.
    FirstJob,
    /// See [`StatusAsk::no_reports_from`].
    NoReportsFrom(Time),
}

impl News {
    /// That of a task with this `end`, which every lane had closed by `time`.
    pub(super) fn closed_at(Latest(time): Latest, end: Option<Time>) -> Self {
        Self::NoReportsFrom(time.max(end.unwrap_or_default()).plus(TaskSettings::MAX_LEAD_SECS + 1))
    }
}

impl Prober<'_> {
    /// Makes the exchange at any of a splitsum Helper's addresses.
    pub(super) async fn exchange(self, news: News) -> Result<Finding, PeerError> {
        self.client.ask_anywhere(self.task, |base| self.exchange_at(base, news)).await
    }

    pub(super) async fn exchange_at(self, base: &str, news: News) -> Result<Finding, PeerError> {
        let settings = &self.task.settings;
        let core = &self.client.core;
        // A backup's start must come with the news of its restore, or the Helper would reset its sums by that start.
        let knows_generation = |metadata: &ClusterMetadata| {
            let own = metadata.tasks.get(&self.task.key).and_then(|it| it.handshake.restores.own);
            !metadata.is_restore_undated() && own == self.task.handshake.restores.own
        };
        if core.cache().is_some_and(|cache| !knows_generation(&cache.metadata)) {
            return Err(PeerError::unavailable("this cluster has only just been restored"));
        }
        let mut remarks = Vec::new();
        if let Some(cache) = core.cache() {
            tell_of_moves(core, &cache.metadata, self.task, &mut remarks).await;
        }
        // A node that cannot reach control still learns what the Helper says of the task.
        let hearing = Hearing::begin(core, self.task.partner_key).await.ok();
        let testimony = hearing.as_ref().and_then(Hearing::testimony);
        let mut ask =
            StatusAsk { testimony, ..status_ask(core, self.task.leader_id, self.task.into(), news) };
        ask.parameters.extend(remarks);
        let body = Inquiry::Task.encode_with_rider(settings, core.env.platform.random(), &ask);
        let answer = match self.client.send_inquiry(self.task, base, body.into(), self.timeout).await {
            // This has no MAC, but it only makes the task wait.
            Err(error) if error.is_unsound_inquiry() => {
                return Ok(Finding::of(Agreement::of_other_verify_key()));
            }
            answer => answer?,
        };
        let (description, status, testimony): (_, Status, _) =
            format::decode(&answer).ok().ok_or_else(unreadable)?;
        if let Some(hearing) = hearing {
            // If control cannot be told, the next exchange tries again.
            _ = hearing.end(core, testimony, status.time).await;
        }
        finding_of(settings, &description, status)
    }

    /// Fails unless the task's batches may be released. After a restore every process is new, so each hears a splitsum
    /// Helper once first.
    pub(crate) async fn check_not_restored(self) -> Result<(), TransientError> {
        let core = &self.client.core;
        let is_heard = || core.heard_partners.lock().contains(&self.task.partner_key);
        if self.task.partner.is_splitsum() && !is_heard() {
            _ = self.exchange(News::None).await;
            is_heard().then_some(()).ok_or(TransientError::Busy("the Helper has yet to give its status"))?;
        }
        restores::check(&*core.task(self.task.key).await?)
    }

    /// When the task has moved to another Leader, by this `finding` and by what the Helper has said before.
    pub fn left_at(self, finding: &Finding) -> Option<Time> {
        let (cache, token) =
            (self.client.core.cache()?, crate::token_hash(link_of(self.task).token.expose()));
        Some(departure_after(&cache.metadata, self.task.key, finding, token)?.at)
    }

    /// Tells control what the Helper has shown, unless it knows.
    pub async fn record(self, finding: &Finding) -> Result<(), TransientError> {
        let (core, task) = (&self.client.core, self.task.key);
        if finding.status.is_some() && !self.task.partner.is_splitsum() {
            let note = NoteHelperVouches { task, urls: link_of(self.task).urls.clone() };
            core.propose_idempotent(GroupId::CONTROL, &note).await?;
        }
        if finding.status.is_none() {
            restores::hear_time(core, self.task.partner_key, finding.helper_time).await?;
        }
        record(self.client, task, self.task.into(), finding).await
    }
}

/// The parts of a task's record that the exchange is about. They can be had without making the task ready for use.
#[derive(Clone, Copy)]
pub(super) struct Held<'a> {
    settings: &'a TaskSettings,
    standing: Standing,
    handshake: Handshake,
    starts_at: Option<Time>,
    helper_ends_at: Option<Time>,
    ended_at: Option<Time>,
}

impl<'a> From<&'a KnownTask> for Held<'a> {
    fn from(task: &'a KnownTask) -> Self {
        let &KnownTask { ref settings, standing, handshake, starts_at, helper_ends_at, .. } = task;
        let ended_at = task.closed.has_ended().then(|| task.ends_at.unwrap_or_default());
        Self { settings, standing, handshake, starts_at, helper_ends_at, ended_at }
    }
}

impl<'a> From<&'a TaskRecord> for Held<'a> {
    fn from(task: &'a TaskRecord) -> Self {
        let &TaskRecord { ref settings, standing, handshake, starts_at, helper_ends_at, .. } = task;
        let ended_at = task.closed.has_ended().then(|| task.ends_at.unwrap_or_default());
        Self { settings, standing, handshake, starts_at, helper_ends_at, ended_at }
    }
}

/// What the Leader says of a task. It has no testimony yet.
pub(super) fn status_ask(core: &Core, leader: LeaderId, task: Held<'_>, news: News) -> StatusAsk {
    let mut parameters = test_job::describe(task.settings).as_bytes().into();
    Remark::ENDED_AT.add(&mut parameters, task.ended_at);
    Remark::ENDS_AT.add(&mut parameters, task.helper_ends_at);
    let known_restore = task.handshake.restores.partners.map(|it| it.since).unwrap_or_default();
    Remark::LEADS_UNDER.add(&mut parameters, task.helper_ends_at.is_none().then_some(known_restore));
    let is_new = task.handshake.awaits_helper && task.ended_at.is_none();
    let freezes = news == News::FirstJob || task.standing.phase == Phase::Fixed;
    // A successor that has sent reports, and names no start, is taken to have ended the task.
    let is_told = |start| start != StartTask::NEVER_RAN_ELSEWHERE || freezes && !is_new;
    StatusAsk {
        testimony: None,
        generation: task.handshake.restores.own,
        blank: task.handshake.restores.past.forgotten.map(|(blank, _)| blank),
        leader,
        time: core.now(),
        parameters,
        leads_from: task.starts_at.filter(|&start| is_told(start) && task.ended_at.is_none()),
        is_new,
        freezes,
        no_reports_from: if let News::NoReportsFrom(time) = news { Some(time) } else { None },
    }
}

/// Adds what the Leader knows of the task's moves, which a restored Helper may have forgotten.
async fn tell_of_moves(core: &Core, metadata: &ClusterMetadata, task: &KnownTask, parameters: &mut Vec<u8>) {
    let departure = metadata.departure(task.key);
    Remark::add_tenure(parameters, metadata.tenure(task.key).filter(|it| it.edge > Time(0)));
    Remark::STAYS_UNTIL.add(parameters, task.helper_ends_at.filter(|_| departure.is_none()));
    Remark::LEFT_AT.add(parameters, metadata.forgotten_departure(task.key));
    // A node that has not heard of the end goes on acknowledging uploads.
    if let Some(left) = departure
        && !crate::background::tree::have_all_heard(core, metadata).await
    {
        Remark::SPREADS.add(parameters, Some(left.at));
    }
}

fn unreadable() -> PeerError {
    PeerError::unsound("its status cannot be read")
}

/// What the Helper's answer shows of a task that has these settings here.
pub(super) fn finding_of(
    settings: &TaskSettings,
    description: &Description,
    status: Status,
) -> Result<Finding, PeerError> {
    Ok(Finding {
        helper_time: status.time,
        span: Some(description.span),
        status: Some(status),
        resumes_at: Remark::RESUMES_AT.read(&description.parameters),
        moved_at: Remark::MOVED_AT.read(&description.parameters),
        tenure: Remark::read_tenure(&description.parameters),
        awaits_answer: Remark::AWAITS.read(&description.parameters).is_some(),
        forgot_at: Remark::FORGOT_AT.read(&description.parameters),
        ..Finding::of(Agreement::of(description.compare(settings).ok_or_else(unreadable)?))
    })
}

/// The first bucket after those whose sums the Helper has lost: by a restore, by its operator's choice or, once it has been sent
/// selected batches, with the whole task.
fn end_of_loss(
    core: &Core,
    status: Status,
    Held { settings, standing, .. }: Held<'_>,
) -> Option<dap::Bucket> {
    if !settings.task.is_leader_selected() {
        // A later edge may be from wrong clocks, and another restore may yet open its buckets.
        let latest = core.now()?.plus(2 * TaskSettings::MAX_LEAD_SECS);
        return status.lost_before.filter(|&edge| edge <= settings.task.bucket_of(latest).next());
    }
    let forgotten = status.forgotten.filter(|_| standing.phase == Phase::Fixed);
    status.lost_before.max(forgotten.map(|buckets| buckets.end))
}

/// Fails while the Helper's loss reaches further than right clocks allow. To hear of it would close those buckets for good.
fn check_edge(core: &Core, settings: &TaskSettings, edge: dap::Bucket) -> Result<(), TransientError> {
    /// One wrong clock can date a loss a day ahead, and the loss reaches a day and a few minutes beyond its date.
    const FURTHEST_SECS: u64 = 2 * (86_400 + TaskSettings::MAX_LEAD_SECS);
    let furthest = settings.task.bucket_of(core.time_bounds()?.trusted.0.plus(FURTHEST_SECS)).next();
    (edge <= furthest).then_some(()).ok_or(TransientError::Busy(
        "the Helper has closed buckets that are days ahead: if its clocks were wrong, restore it on right ones",
    ))
}

/// What becomes of the departure of a Leader that has this `token`. A Helper that names no move has called it off, unless it has been
/// restored since, or the move was an answered hand-over. Only a hand-over then brings the Leader back, or another token at a Helper of 0.7.0, which makes none.
fn departure_after(
    metadata: &ClusterMetadata,
    task: TaskKey,
    finding: &Finding,
    token: TokenHash,
) -> Option<Departure> {
    let kept = metadata.tenure(task).map(|it| it.edge);
    let known = metadata.departure(task).filter(|left| match finding.tenure.map(|it| it.edge) {
        None => left.token == token,
        Some(Time(0)) => true,
        // Its return may have been planned before it left.
        edge => edge == kept && (left.at == Time(0) || edge < Some(left.at)),
    });
    let Some(status) = finding.status else { return known };
    let helper_restored_at = status.generation.map(|it| it.since);
    // Only old disks or a recovery make a Helper forget such an end. A tenure that has yet to begin may be handed over anew.
    let is_final = |left: &Departure| {
        metadata
            .tenure(task)
            .filter(|it| !it.is_forgotten && it.end == Some(left.at))
            .is_some_and(|it| it.edge < left.at && it.edge <= metadata.watermark.unwrap_or_default())
    };
    match finding.moved_at {
        Some(at) => Some(Departure { at, helper_restored_at, token }),
        None => known.filter(|it| is_final(it) || it.helper_restored_at < helper_restored_at),
    }
}

/// Tells control whether the task has moved to another Leader, unless it knows. Returns when it has.
async fn record_departure(
    core: &Core,
    task: TaskKey,
    finding: &Finding,
) -> Result<Option<Time>, TransientError> {
    let cache = core.cache().ok_or(TransientError::Starting)?;
    let metadata = &cache.metadata;
    let link = metadata.tasks.get(&task).and_then(|record| metadata.partners[&record.partner].link.as_ref());
    let Some(link) = link.filter(|_| core.can(Capability::LossesByTask)) else { return Ok(None) };
    let departure = departure_after(metadata, task, finding, crate::token_hash(link.token.expose()));
    if departure != metadata.departure(task) {
        core.propose_idempotent(GroupId::CONTROL, &NoteDeparture(task, departure)).await?;
    }
    Ok(departure.map(|it| it.at))
}

/// Tells control the Helper's word on this Leader's tenure, unless it knows. A move that the Helper has forgotten still ends it.
async fn record_tenure(
    core: &Core,
    task: TaskKey,
    finding: &Finding,
    left_at: Option<Time>,
) -> Result<(), TransientError> {
    let Some(mut tenure) = finding.tenure.filter(|_| core.can(Capability::Format8)) else { return Ok(()) };
    if finding.moved_at.is_none() && !tenure.is_forgotten {
        tenure.end = tenure.end.or(left_at);
    }
    let tenure = Some(tenure).filter(|it| it.edge > Time(0) || left_at.is_some());
    if core.cache().is_some_and(|cache| cache.metadata.tenure(task) != tenure) {
        core.propose_idempotent(GroupId::CONTROL, &NoteTenure(task, tenure)).await?;
    }
    Ok(())
}

/// Tells control what the Helper has shown of a task, unless it knows.
pub(super) async fn record(
    client: &HelperClient,
    task: TaskKey,
    held: Held<'_>,
    finding: &Finding,
) -> Result<(), TransientError> {
    let (core, Held { settings, standing, handshake, starts_at, helper_ends_at, .. }) = (&*client.core, held);
    // The name and the start come first, since a lifted end lets uploads in, and a restore that is heard lets jobs go on.
    if let Some(status) = finding.status.filter(|status| status.names_leader != handshake.is_named) {
        core.propose_idempotent(GroupId::CONTROL, &NoteNamed(task, status.names_leader)).await?;
    }
    if finding.status.is_some()
        && core.can(Capability::Format8)
        && core.cache().is_some_and(|cache| cache.metadata.earliest_start(task) != finding.resumes_at)
    {
        core.propose_idempotent(GroupId::CONTROL, &NoteEarliestStart(task, finding.resumes_at)).await?;
    }
    if let Some(at) =
        finding.resumes_at.filter(|&at| Some(at) > starts_at && core.can(Capability::LossesByTask))
    {
        core.propose_idempotent(GroupId::CONTROL, &ResumeTask { task, old_start: starts_at, at }).await?;
    }
    let left_at = record_departure(core, task, finding).await?;
    // The departure went by the tenure that this replaces. One that makes an end final must follow that end, which may be put off.
    let is_final =
        left_at.is_some() && finding.tenure.is_some_and(|it| !it.is_forgotten && it.end == left_at);
    if !is_final {
        record_tenure(core, task, finding, left_at).await?;
    }
    let end = finding.helper_end().into_iter().chain(left_at).min();
    if finding.span.is_some() && end != helper_ends_at {
        core.propose_idempotent(GroupId::CONTROL, &NoteHelperEnd { task, at: end }).await?;
    }
    if is_final {
        record_tenure(core, task, finding, left_at).await?;
    }
    if let Some(Status { generation, lost_before, .. }) = finding.status
        && let Some(heard) = generation.filter(|&heard| handshake.restores.is_news(heard))
    {
        restores::check_date(core, heard.since)?;
        core.propose_idempotent(GroupId::CONTROL, &HearGeneration { task, generation, lost_before }).await?;
    } else if let Some(edge) = finding.status.and_then(|status| end_of_loss(core, status, held))
        && core.task(task).await?.closed.end_of_expired(dap::Bucket(edge.0.saturating_sub(1))).is_none()
    {
        check_edge(core, settings, edge)?;
        core.propose_idempotent(GroupId::CONTROL, &HearOfLoss(task, edge)).await?;
    }
    let differs = finding.agreement.differs();
    if let Some(status) = finding.status {
        // A Helper that the task moves to later knows nothing of its past.
        let is_new = status.is_after_blank && handshake.awaits_helper;
        let heard = HearOfPast { task, is_new, forgotten_by_helper: status.forgotten };
        if handshake.restores.past.after(&heard) != handshake.restores.past {
            core.propose_idempotent(GroupId::CONTROL, &heard).await?;
        }
    }
    if let Some(differs) = differs.filter(|&differs| differs != handshake.helper_differs) {
        core.propose_idempotent(GroupId::CONTROL, &NoteDifference(task, differs)).await?;
    }
    // What the Helper has not said under its MAC stays as it is known.
    let described = finding.status.and(finding.agreement.description());
    let age = described.map_or(standing.helper_max_report_age_secs, |it| it.max_report_age_secs);
    let note = NoteTest {
        task,
        differs: differs == Some(true),
        helper_max_report_age_secs: age.filter(|&age| age < settings.max_report_age_secs),
        helper_starts_at: if finding.status.is_some() {
            finding.helper_start()
        } else {
            standing.helper_starts_at
        },
    };
    if standing.after(&note) != standing {
        core.propose_idempotent(GroupId::CONTROL, &note).await?;
    }
    if let Some(forgot_at) = finding.forgot_at {
        // If this fails, the next exchange tries again.
        _ = super::releases::tell(client, task, forgot_at).await;
    }
    Ok(())
}

/// A time by which every lane had heard that these tasks have ended.
pub(super) async fn closing_time(core: &Core, tasks: &[TaskKey]) -> Result<Latest, TransientError> {
    core.close_lanes(tasks).await?;
    Ok(core.time_bounds()?.latest)
}

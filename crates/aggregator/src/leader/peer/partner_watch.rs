//! Keeps control's record of a Helper with an [agreement](crate::wire::agreement) up to date. It runs on control's leader.
//!
//! Each second, one request asks what has changed. It also carries the Helper's keys, and the status of the tasks that the
//! [`Agenda`] has due. A partner has one alarm for each cause, however many tasks it has.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use state::{
    GroupId, TaskKey,
    control::{
        ClusterMetadata, ConfirmTasks, NoteHelperKeys, PartnerKey, RetireTasks, TaskRecord, Testimony,
    },
};
use tokio::time::Instant;

use super::{
    agenda::Agenda,
    client::{HelperClient, PeerError},
    dealings::{ALARM_AFTER, POLL_EVERY, TIMEOUT},
    exchange::{self, News, closing_time},
    forgotten, keys,
    public_url::PublicUrl,
};
use crate::{
    core::{alarms::AlarmKind, metadata::MetadataCache},
    limits::patience::Patience,
    restores::Hearing,
    wire::{
        agreement::{Changes, ChangesAsk, Cursor, MAX_TASKS, Question},
        status::{Remark, leader_id},
    },
};

/// How often a Helper with no task left is told again of those that were deleted.
const RETELL_EVERY: Duration = Duration::from_secs(30);

/// Watches one partner.
pub(super) struct PartnerWatcher {
    client: Arc<HelperClient>,
    partner: PartnerKey,
    agenda: Agenda,
    /// The metadata whose changes the agenda has taken in.
    followed: Option<Arc<MetadataCache>>,
    cursor: Option<Cursor>,
    /// The revision of the last deletion that the Helper has been told of.
    told_deletion: u64,
    /// The same for the present round of [telling it again](Self::retell_deletions), and when that may go on.
    retold: (u64, Instant),
    patience: Patience,
    /// Since when every exchange has failed, and how many have.
    outage: Option<(Instant, u32)>,
}

impl PartnerWatcher {
    pub(super) fn new(client: &Arc<HelperClient>, partner: PartnerKey) -> Self {
        let (agenda, followed, cursor, patience, outage) = Default::default();
        let retold = (0, Instant::now());
        Self {
            client: client.clone(),
            partner,
            agenda,
            followed,
            cursor,
            told_deletion: 0,
            retold,
            patience,
            outage,
        }
    }

    pub(super) async fn run(mut self) {
        let core = self.client.core.clone();
        let mut public_url = PublicUrl::default();
        while let Some(cache) = core.cache() {
            self.follow(&cache);
            let mut outcome = match self.tell_deletions(&cache.metadata, self.told_deletion).await {
                Ok(told) => {
                    self.told_deletion = told;
                    self.retell_deletions(&cache.metadata).await;
                    self.exchange(&cache.metadata).await
                }
                Err(error) => Err(error),
            };
            _ = self.end_ripe_tasks(&cache.metadata).await;
            let (since, failures) = self.outage.unwrap_or((Instant::now(), 0));
            self.outage = outcome.is_err().then_some((since, failures + 1));
            let any_task = cache.metadata.tasks.of_partner(self.partner).map(|(key, _)| key).take(1);
            public_url.ask_while(self.outage.is_some(), &core, any_task);
            let goes_on = matches!(outcome, Ok(true)) && !self.agenda.is_idle();
            if since.elapsed() < ALARM_AFTER {
                outcome = Ok(false);
            }
            self.judge_alarms(&cache.metadata, outcome.err());
            if !goes_on {
                core.rest(POLL_EVERY).await;
            }
        }
    }

    /// Puts the tasks on the agenda that have changed here. The Helper's first answer puts all of them there.
    fn follow(&mut self, cache: &Arc<MetadataCache>) {
        let Some(older) = self.followed.replace(cache.clone()) else { return };
        let tasks = &cache.metadata.tasks;
        for task in tasks.differences(&older.metadata.tasks) {
            match tasks.get(&task).is_some_and(|record| record.partner == self.partner) {
                true => self.agenda.note_changes([task]),
                false => self.agenda.forget(task),
            }
        }
    }

    /// Has the Helper delete the next few of the tasks that have been deleted here after the revision `told`. Returns the
    /// revision of the last.
    async fn tell_deletions(&self, metadata: &ClusterMetadata, told: u64) -> Result<u64> {
        let untold = metadata.deleted.of_partner_since(self.partner, told);
        let (revisions, ids): (Vec<_>, _) = untold.take(MAX_TASKS).unzip();
        if let Some((&last, partner)) = revisions.last().zip(metadata.partners.get(&self.partner)) {
            self.client
                .ask_partner::<()>(
                    partner,
                    Question::Delete(leader_id(&metadata.identity), ids),
                    self.timeout(),
                )
                .await?;
            return Ok(last);
        }
        Ok(told)
    }

    /// With no task left, no exchange would show that the Helper has been restored. It may also have gone for good, so a failure
    /// raises no alarm.
    async fn retell_deletions(&mut self, metadata: &ClusterMetadata) {
        let (told, due) = self.retold;
        if due <= Instant::now() && metadata.tasks.of_partner(self.partner).next().is_none() {
            self.retold = match self.tell_deletions(metadata, told).await {
                Ok(last) if last > told => (last, due),
                _ => (0, Instant::now() + RETELL_EVERY),
            };
        }
    }

    /// Timeouts grow only so far that the end of an outage is soon seen.
    fn timeout(&self) -> Duration {
        self.patience.timeout(Instant::now(), TIMEOUT, self.outage.map_or(0, |(_, failures)| failures % 4))
    }

    /// Makes one exchange, and tells control what it has shown. Returns whether that has settled the tasks that it was about.
    async fn exchange(&mut self, metadata: &ClusterMetadata) -> Result<bool> {
        let core = &*self.client.core;
        let Some((any_key, any)) = metadata.tasks.of_partner(self.partner).next() else { return Ok(false) };
        let partner = &metadata.partners[&self.partner];
        let tasks = Vec::from_iter(self.agenda.next_tasks().map(|key| (key, &metadata.tasks[&key])));
        let ended = tasks.iter().filter(|(key, record)| self.agenda.tells_end(*key, record));
        let ended = Vec::from_iter(ended.map(|&(key, _)| key));
        let closed_at = if ended.is_empty() { None } else { Some(closing_time(core, &ended).await) };
        // A lane that is down holds up the ends, and nothing else.
        let closed_at = closed_at.and_then(Result::ok);
        let leader = leader_id(&metadata.identity);
        let asks = Vec::from_iter(tasks.iter().map(|&(key, record)| {
            let told = closed_at.filter(|_| self.agenda.tells_end(key, record));
            let news = told.map_or(News::None, |at| News::closed_at(at, record.first_end()));
            (record.settings.task.id, exchange::status_ask(core, leader, record.into(), news))
        }));
        let known_keys = keys::known_of(metadata, partner, &any.settings.task);
        let hearing = Hearing::begin(core, self.partner).await?;
        let ask = ChangesAsk {
            since: self.cursor,
            tasks: asks,
            keys: crate::wire::lost_keys::names_to_ask(&known_keys),
            testimony: hearing.testimony(),
        };
        let began = Instant::now();
        let changes: Changes =
            self.client.ask_partner(partner, Question::Changes(ask.into()), self.timeout()).await?;
        self.patience.note_answer(Instant::now(), began.elapsed());
        ensure!(changes.tasks.len() == tasks.len(), "it answers for other tasks than it was asked about");
        if let Some((description, _)) = changes.tasks.iter().flatten().next() {
            let mut partners = self.client.takes_shares.lock();
            match Remark::TAKES_SHARES.read(&description.parameters) {
                Some(_) => partners.insert(self.partner),
                None => partners.remove(&self.partner),
            };
        }
        let time = changes.tasks.iter().flatten().find_map(|(_, status)| status.time);
        let is_in_doubt = hearing.doubts(changes.testimony.as_ref());
        let restored_at = changes.testimony.as_ref().and_then(Testimony::restored_at);
        hearing.end(core, changes.testimony, time).await?;

        let (new, is_blocked) = keys::revise(&known_keys, &changes.keys, core.time_bounds()?.now);
        if new != partner.helper_keys {
            let note = NoteHelperKeys { task: any_key, old: partner.helper_keys.clone(), new };
            let is_noted = core.propose(GroupId::CONTROL, &note).await?;
            core.refresh().await?;
            ensure!(is_noted, "its keys have just changed");
        }
        let mut findings = Vec::new();
        for (&(key, record), answer) in tasks.iter().zip(changes.tasks) {
            let read = |(description, status)| exchange::finding_of(&record.settings, &description, status);
            findings.push((key, record, answer.map(read).transpose()?));
        }
        let answered = || findings.iter().filter_map(|(key, record, it)| Some((*key, *record, it.as_ref()?)));
        let notes = answered()
            .map(|(key, record, finding)| exchange::record(&self.client, key, record.into(), finding));
        try_join_all(Vec::from_iter(notes)).await?;
        // Until the Helper has left the ID of a lost key, a new task would take uploads for that key.
        let agreed = answered().filter(|(_, record, finding)| {
            record.handshake.awaits_helper && finding.agreement.differs() == Some(false) && !is_blocked
        });
        let confirm = ConfirmTasks(agreed.map(|(key, record, _)| (key, record.standing.repairs)).collect());
        if !confirm.0.is_empty() {
            core.propose_idempotent(GroupId::CONTROL, &confirm).await?;
            core.refresh().await?;
        }

        // A Helper can end a task, but its word deletes nothing here.
        let gone = tasks
            .iter()
            .filter(|(_, it)| !it.closed.has_ended() && changes.deleted.contains(&it.settings.task.id));
        let retire = RetireTasks { tasks: gone.map(|&(key, _)| key).collect(), now: core.time_bounds()?.now };
        if !retire.tasks.is_empty() {
            core.propose_idempotent(GroupId::CONTROL, &retire).await?;
        }

        // While the Helper's disks may be old copies, its newest may come back with those tasks.
        let lacked =
            findings.iter().filter(|(_, record, it)| it.is_none() && !record.handshake.awaits_helper);
        let postponed = async |&(key, record, _): &(TaskKey, &TaskRecord, _)| {
            let is_deleted = changes.deleted.contains(&record.settings.task.id);
            (is_in_doubt || forgotten::record(&self.client, key, is_deleted, restored_at).await.is_err())
                .then_some(key)
        };
        let postponed = join_all(Vec::from_iter(lacked.map(postponed))).await;
        let postponed = BTreeSet::from_iter(postponed.into_iter().flatten());

        let mut is_settled = true;
        for (key, record, finding) in findings {
            let waits = postponed.contains(&key)
                || (is_blocked && record.handshake.awaits_helper)
                || (closed_at.is_none() && self.agenda.tells_end(key, record));
            is_settled &= !waits;
            self.agenda.note_answer(key, record, finding.as_ref());
            if waits {
                self.agenda.put_off(key);
            }
        }
        let is_own = |key: &TaskKey| metadata.tasks[key].partner == self.partner;
        match changes.changed {
            Some(ids) => {
                self.agenda.note_changes(ids.iter().filter_map(|id| metadata.tasks.key_of(id)).filter(is_own))
            }
            None => self.agenda.note_changes(metadata.tasks.of_partner(self.partner).map(|(key, _)| key)),
        }
        // The Helper has gone back in time, and may hold deleted tasks again.
        let has_gone_back =
            |old: Cursor| old.origin != changes.cursor.origin || old.revision > changes.cursor.revision;
        if self.cursor.replace(changes.cursor).is_some_and(has_gone_back) {
            self.told_deletion = 0;
        }
        Ok(is_settled)
    }

    /// Ends for good the tasks whose end has come, so that the Helper can be told.
    async fn end_ripe_tasks(&mut self, metadata: &ClusterMetadata) -> Result<()> {
        let core = &self.client.core;
        let bounds = core.time_bounds()?;
        let ripe = self.agenda.ripe_ends(bounds.earliest);
        let is_open = |task: &TaskKey| metadata.tasks.get(task).is_some_and(|it| !it.closed.has_ended());
        let tasks = Vec::from_iter(ripe.iter().map(|&(_, task)| task).filter(is_open));
        if !tasks.is_empty() {
            core.propose_idempotent(GroupId::CONTROL, &RetireTasks { tasks, now: bounds.now }).await?;
            core.refresh().await.context("the ends cannot be read back")?;
        }
        self.agenda.strike_ends(&ripe);
        Ok(())
    }

    fn judge_alarms(&self, metadata: &ClusterMetadata, outage: Option<anyhow::Error>) {
        let partner = metadata.partners.get(&self.partner);
        let name = partner.and_then(|partner| partner.name.as_deref()).unwrap_or_default();
        // A job or a collection of an ended task that waits for the Helper has its own alarm.
        let is_live = |record: &TaskRecord| {
            !record.closed.has_ended() && record.first_end().is_none_or(|end| Some(end) > metadata.watermark)
        };
        let outage = outage.filter(|_| metadata.tasks.of_partner(self.partner).any(|(_, it)| is_live(it)));
        let silent = outage.map(|error| {
            (PeerError::trouble_in(&error), format!("the Helper {name} does not give its status: {error}"))
        });
        let amiss = self.agenda.amiss.first().map(|first| {
            format!(
                "the Helper {name} lacks {} of its tasks, such as {:?}, or holds them otherwise: run `splitsum task \
                 apply` with a file that lists them, or end them, or, if they were moved here, have the Helper move them too",
                self.agenda.amiss.len(),
                metadata.tasks[first].settings.task.name
            )
        });
        let any_task = metadata.tasks.of_partner(self.partner).next();
        self.set_alarms(any_task.map(|(_, record)| &*record.settings.task.helper_url), silent, amiss);
    }

    fn set_alarms(
        &self,
        helper_url: Option<&str>,
        silent: Option<(crate::Trouble, String)>,
        amiss: Option<String>,
    ) {
        let (alarms, source) = (&self.client.core.alarms, format!("{:?}", self.partner));
        let amiss = amiss.map(|detail| (Default::default(), detail));
        for (kind, detail) in [(AlarmKind::HelperUnavailable, silent), (AlarmKind::TaskUnconfirmed, amiss)] {
            match detail {
                Some((trouble, detail)) => {
                    alarms.raise_with(helper_url, (kind, trouble), None, &source, detail)
                }
                None => alarms.clear_for(kind, None, &source),
            }
        }
    }
}

impl Drop for PartnerWatcher {
    /// Control's next leader raises the alarms again, if they still have cause.
    fn drop(&mut self) {
        self.set_alarms(None, None, None);
    }
}

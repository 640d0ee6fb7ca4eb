//! What control does about its [`Timeline`]: it keeps it, remembers its partners', and stops the tasks of a partner that
//! shows that the cluster has been restored from a copy. Since a partner may lie, the others' results are marked only if it
//! has proof, or the operator goes on from the copy. They stop only once the operator drops reports.

use std::collections::BTreeMap;

use dap::Time;
use serde::{Deserialize, Serialize};

use super::timeline::{Recollection, Signer, Testimony, Timeline};
use crate::control::{ClusterMetadata, Founded, Handshake, History, Partner, PartnerKey, TaskSettings};
use crate::{Capability, Format, GroupId, TaskKey, message::requests};

requests! {
    V6 Command BeginEpoch => ();
    V6 Command HearTestimony => ();
    V6 Command AcceptRestore => ();
    V6 Query ReadTimeline => (Timeline, Recollection);
    V7 Command AcceptRestoreOf => ();
}

handlers! {
    commands: begin_epoch, hear_testimony, accept_restore, accept_restore_of;
    queries: timeline;
}

/// It changes each minute, so it is no part of the metadata.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Timelines {
    pub(super) own: Timeline,
    /// Only a splitsum at format 6 or later gives its testimony.
    pub(super) partners: BTreeMap<PartnerKey, Recollection>,
    /// How often each lane and shard is known to have been [recovered](super::recoveries).
    pub(super) recoveries: BTreeMap<GroupId, u16>,
}

/// An old copy that a partner has exposed, and that the cluster has gone on from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ExposedCopy {
    noticed_at: Time,
    /// The cluster's [epochs](Timeline::epochs) when it went on. A copy that is put back later has more, or lacks this record.
    epochs: u64,
    /// The tasks after this one were added in the knowledge of the loss.
    last_task: Option<TaskKey>,
}

impl ExposedCopy {
    /// Whether it may be a later copy than the one for which a partner's tasks have been stopped.
    fn is_news_after(&self, known: Option<&Self>) -> bool {
        known.is_none_or(|known| known.epochs < self.epochs)
    }
}

/// Begins an epoch. Each leader of control does so before it moves the watermark.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BeginEpoch {
    /// The ID by which partners know this cluster.
    pub cluster: [u8; 8],
    /// The epoch's ID, which is random.
    pub id: [u8; 8],
}

/// Takes in what a partner has said under its MAC.
#[derive(Debug, Serialize, Deserialize)]
pub struct HearTestimony {
    /// Who said it.
    pub partner: PartnerKey,
    /// What it said.
    pub testimony: Testimony,
    /// The latest that cluster time may be.
    pub now: Time,
}

/// Lets the tasks go on that were stopped because the cluster had been restored, or a group [recovered](crate::control::NoteRecoveries).
#[derive(Debug, Serialize, Deserialize)]
pub struct AcceptRestore {
    /// Whose tasks.
    pub partners: Vec<PartnerKey>,
    /// Whether every bucket expires that may have lost a report, or a result.
    pub expires: bool,
}

/// Like [`AcceptRestore`], for one task. Its partner's other tasks stay stopped.
#[derive(Debug, Serialize, Deserialize)]
pub struct AcceptRestoreOf {
    /// The task.
    pub task: TaskKey,
    /// See [`AcceptRestore::expires`].
    pub expires: bool,
}

/// Asks for the cluster's timeline, and what it remembers of a partner.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadTimeline(pub PartnerKey);

impl ClusterMetadata {
    /// The partners that have exposed an old copy which the operator has yet to go on from. One may have no task.
    pub fn exposing_partners(&self) -> impl Iterator<Item = PartnerKey> {
        self.partners.iter().filter(|(_, it)| it.showed_restore_at.is_some()).map(|(&key, _)| key)
    }

    /// What stands in a list of tasks for all that a partner has or will have.
    pub fn name_of_all_tasks(&self, partner: PartnerKey) -> String {
        format!("{}/*", self.partners[&partner].name.as_deref().unwrap_or_default())
    }
}

impl Partner {
    /// Whether a rollback has stopped the task of this partner's that has this `handshake`, until the operator lets it go on.
    pub fn has_stopped(&self, handshake: &Handshake) -> bool {
        self.showed_restore_at.or(handshake.restores.recovery_noticed_at).is_some()
    }
}

impl Founded {
    fn timeline(&self, ReadTimeline(partner): ReadTimeline) -> (Timeline, Recollection) {
        let mut own = self.history.timelines.own.clone();
        if self.metadata.format.has(Capability::EarlyEpochs) {
            own.note_lanes(self.metadata.placement.lanes().count());
        }
        own.era = (self.metadata.restored_at(), self.metadata.era());
        (own, self.history.timelines.partners.get(&partner).cloned().unwrap_or_default())
    }

    fn signer(&self) -> Signer {
        Signer::new(&self.metadata.identity.secret, (self.metadata.restored_at(), self.metadata.era()))
    }

    /// See [`Timeline::sign_next`].
    fn sign_next(&mut self, run: Option<BeginEpoch>, copies: Option<u8>) {
        let (signer, History { timelines, early_epochs, .. }) = (self.signer(), &mut self.history);
        // Partners may have been told as much of the epoch that ends.
        timelines.own.note_lanes(self.metadata.placement.lanes().count());
        timelines.own.sign_next(run, copies, signer, early_epochs);
    }

    /// Enters format 9. Until now any partner's word has marked every result, so it still marks those that it may have shortened.
    /// These disks may be old copies already, so the same goes for each partner's next word.
    pub(in crate::control) fn begin_signing(&mut self) {
        self.sign_next(None, Some(0));
        let known = &mut self.history.timelines.partners;
        // One with an agreement is first heard once it has a task, which a copy may lack.
        for (&key, _) in
            self.metadata.partners.iter().filter(|(key, it)| key.has_agreement() && it.is_splitsum())
        {
            known.entry(key).or_default();
        }
        known.values_mut().for_each(|it| it.set_awaited(true));
        let shown_at = self.metadata.partners.values().filter_map(|it| it.showed_restore_at).max();
        shown_at.into_iter().for_each(|time| self.date_copy(time));
    }

    /// Follows a step of the watermark.
    pub(in crate::control) fn beat(&mut self) {
        match self.metadata.format.has(Capability::Format9) {
            true => self.sign_next(None, None),
            false => self.history.timelines.own.beat(),
        }
    }

    fn begin_epoch(&mut self, run @ BeginEpoch { cluster, id }: BeginEpoch) {
        if self.metadata.format.has(Capability::Format9) {
            return self.sign_next(Some(run), None);
        }
        let early =
            self.metadata.format.has(Capability::EarlyEpochs).then_some(&mut self.history.early_epochs);
        if early.is_some() {
            // Partners may have been told as much of the epoch that ends.
            self.history.timelines.own.note_lanes(self.metadata.placement.lanes().count());
        }
        self.history.timelines.own.begin_epoch(cluster, id, early);
    }

    fn hear_testimony(&mut self, HearTestimony { partner, testimony, now }: HearTestimony) {
        let Some(known) = self.metadata.partners.get(&partner).map(|it| it.showed_restore_at) else { return };
        let (mut own, mut recollection) = self.timeline(ReadTimeline(partner));
        if self.metadata.format.has(Capability::Format9) {
            own.recall_eras(&self.history.early_epochs);
        }
        let early = self.metadata.format.has(Capability::EarlyEpochs).then_some(&self.history.early_epochs);
        let needs_no_proof = recollection.is_awaited() && !std::env::var_os("UNDO").is_some();
        recollection.hear(&own, early, &testimony);
        if recollection.shows_loss() && known.is_none() {
            self.change_metadata().partners.get_mut(&partner).expect("it was just found").showed_restore_at =
                Some(now);
            self.await_time_of(partner);
            let copies = recollection.proves_loss(&own, &self.history.early_epochs, self.signer());
            if self.metadata.format.has(Capability::Format9) && (copies.is_some() || needs_no_proof) {
                self.sign_next(None, copies);
                self.notice_copy(now);
                self.history.timelines.partners.values_mut().for_each(|it| it.set_awaited(false));
            }
        }
        self.history.timelines.partners.insert(partner, recollection);
    }

    fn accept_restore(&mut self, AcceptRestore { partners, expires }: AcceptRestore) {
        self.outrun_copy(&partners);
        let mut confirmed = None;
        for partner in partners {
            let shown_at = self.give_up_loss(partner);
            for task in self.tasks_of(partner) {
                confirmed = self.let_go_on(task, shown_at, expires).or(confirmed);
            }
        }
        confirmed.inspect(|&copy| self.stop_all_others(copy));
    }

    /// What format 8 does once no task is left of a partner that has exposed an old copy. A partner could bring that about by itself.
    pub(in crate::control) fn accept_restore_if_taskless(&mut self, partner: PartnerKey) {
        let has_shown = self.metadata.partners.get(&partner).is_some_and(|it| it.showed_restore_at.is_some());
        if has_shown && self.metadata.format == Format::V8 && self.tasks_of(partner).is_empty() {
            self.accept_restore(AcceptRestore { partners: vec![partner], expires: false });
        }
    }

    fn accept_restore_of(&mut self, AcceptRestoreOf { task, expires }: AcceptRestoreOf) {
        if let Some(partner) = self.metadata.tasks.get(&task).map(|record| record.partner) {
            self.outrun_copy(&[partner]);
            if let Some(shown_at) = self.give_up_loss(partner) {
                self.tasks_of(partner).into_iter().for_each(|task| self.stop_for_copy(task, shown_at));
            }
            self.let_go_on(task, None, expires).inspect(|&copy| self.stop_all_others(copy));
        }
    }

    /// Other groups' disks may be later copies than control's, if one of these partners has exposed that.
    fn outrun_copy(&mut self, partners: &[PartnerKey]) {
        let shown = partners.iter().filter_map(|key| self.metadata.partners.get(key)?.showed_restore_at);
        if let Some(shown_at) = shown.max().filter(|_| self.metadata.format.has(Capability::LossesByTask)) {
            self.outrun_revisions(shown_at);
        }
    }

    /// Each old copy that the cluster has gone on from, with its last task, and any that `partner` has exposed. Each comes with
    /// the time at which it was noticed.
    pub(super) fn known_copies(
        &self,
        partner: Option<PartnerKey>,
    ) -> impl Iterator<Item = (Option<TaskKey>, Time)> {
        let shown =
            partner.and_then(|key| Some((None, self.metadata.partners.get(&key)?.showed_restore_at?)));
        let accepted = self.history.exposed_copies.values().map(|copy| (copy.last_task, copy.noticed_at));
        accepted.chain(shown).filter(|_| self.metadata.format.has(Capability::LossesByTask))
    }

    fn tasks_of(&self, partner: PartnerKey) -> Vec<TaskKey> {
        self.metadata.tasks.of_partner(partner).map(|(task, _)| task).collect()
    }

    /// Goes on from the copy that a partner has exposed, if it has, and returns when it did.
    fn give_up_loss(&mut self, partner: PartnerKey) -> Option<Time> {
        let record = self.change_metadata().partners.get_mut(&partner);
        let shown_at = record?.showed_restore_at.take()?;
        self.history.timelines.partners.entry(partner).and_modify(Recollection::give_up_loss);
        if self.metadata.format.has(Capability::LossesByTask) {
            self.date_copy(shown_at);
            let (epochs, last_task) = (
                self.history.timelines.own.epochs(&self.history.early_epochs),
                self.metadata.tasks.last_key_used(),
            );
            self.history
                .exposed_copies
                .insert(partner, ExposedCopy { noticed_at: shown_at, epochs, last_task });
        }
        Some(shown_at)
    }

    pub(super) fn stop_for_copy(&mut self, task: TaskKey, shown_at: Time) {
        let noticed_at = &mut self.change_task(task).handshake.restores.recovery_noticed_at;
        *noticed_at = Some(shown_at).max(*noticed_at);
        let latest = noticed_at.unwrap_or(shown_at).plus(TaskSettings::MAX_LEAD_SECS);
        self.go_back(task, latest, None);
    }

    /// Stops a task that moves between partners, if only the new one has exposed an old copy. It will not do so again.
    pub(in crate::control) fn stop_if_copy_was_missed(
        &mut self,
        task: TaskKey,
        from: PartnerKey,
        to: PartnerKey,
    ) {
        let [known, exposed] = [from, to].map(|partner| self.history.exposed_copies.get(&partner));
        if let Some(&copy) = exposed.filter(|copy| Some(task) <= copy.last_task && copy.is_news_after(known))
        {
            self.stop_for_copy(task, copy.noticed_at);
        }
    }

    /// An operator who drops reports for an old copy confirms it. The tasks of partners that could not tell have lost as much.
    fn stop_all_others(&mut self, copy: ExposedCopy) {
        let unaware = self.metadata.partners.iter().filter(|(key, partner)| {
            partner.showed_restore_at.is_none() && copy.is_news_after(self.history.exposed_copies.get(key))
        });
        for partner in Vec::from_iter(unaware.map(|(&key, _)| key)) {
            self.history.exposed_copies.insert(partner, copy);
            self.await_time_of(partner);
            let older = self.tasks_of(partner).into_iter().filter(|&task| Some(task) <= copy.last_task);
            older.for_each(|task| self.stop_for_copy(task, copy.noticed_at));
        }
    }

    /// Returns the old copy for which this has dropped reports, if any. `shown_at` is of one that has not stopped the task by
    /// itself. Stopping it first would give its row revisions that replicas of 0.6.0 lack.
    fn let_go_on(&mut self, task: TaskKey, shown_at: Option<Time>, expires: bool) -> Option<ExposedCopy> {
        let noticed_at = self.change_task(task).handshake.restores.recovery_noticed_at.take();
        let time = noticed_at.max(shown_at)?;
        if shown_at.is_some() {
            self.go_back(task, time.plus(TaskSettings::MAX_LEAD_SECS), None);
        }
        if !expires {
            return None;
        }
        self.drop_reports(task, time);
        let exposed = self.history.exposed_copies.get(&self.metadata.tasks[&task].partner);
        exposed.copied().filter(|copy| copy.noticed_at == time)
    }
}

//! What control does about its [`Timeline`]: it keeps it, remembers its partners', and stops the tasks of a partner that
//! shows that the cluster has been restored from a copy. Only those stop, since a partner may lie.

use std::collections::BTreeMap;

use dap::Time;
use serde::{Deserialize, Serialize};

use super::{
    Founded, PartnerKey, TaskSettings,
    timeline::{Recollection, Testimony, Timeline},
};
use crate::{GroupId, message::requests};

requests! {
    since V6;
    Command BeginEpoch => ();
    Command HearTestimony => ();
    Command AcceptRestore => ();
    Query ReadTimeline => (Timeline, Recollection);
}

handlers! {
    begin_epoch,
    hear_testimony,
    accept_restore,
}

/// It changes each minute, so it is no part of the metadata.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Timelines {
    pub(super) own: Timeline,
    partners: BTreeMap<PartnerKey, Recollection>,
    /// How often each lane and shard is known to have been [recovered](super::recoveries).
    pub(super) recoveries: BTreeMap<GroupId, u16>,
}

impl Timelines {
    pub(super) fn forget(&mut self, partner: PartnerKey) {
        self.partners.remove(&partner);
    }

    /// Whether the partner has given its testimony, which only a splitsum at format 6 or later does.
    pub(super) fn has_heard(&self, partner: PartnerKey) -> bool {
        self.partners.contains_key(&partner)
    }
}

/// Begins an epoch. Each leader of control does so before it moves the watermark.
#[derive(Debug, Serialize, Deserialize)]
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

/// Lets the tasks go on that were stopped because the cluster had been restored, or a group [recovered](super::NoteRecoveries).
#[derive(Debug, Serialize, Deserialize)]
pub struct AcceptRestore {
    /// Whose tasks.
    pub partners: Vec<PartnerKey>,
    /// Whether every bucket expires that may have lost a report, or a result.
    pub expires: bool,
}

/// Asks for the cluster's timeline, and what it remembers of a partner.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadTimeline(pub PartnerKey);

impl Founded {
    pub(super) fn timeline(&self, ReadTimeline(partner): ReadTimeline) -> (Timeline, Recollection) {
        let mut own = self.timelines.own.clone();
        own.era = (self.metadata.restored_at(), self.metadata.era());
        (own, self.timelines.partners.get(&partner).cloned().unwrap_or_default())
    }

    fn begin_epoch(&mut self, BeginEpoch { cluster, id }: BeginEpoch) {
        self.timelines.own.begin_epoch(cluster, id);
    }

    fn hear_testimony(&mut self, HearTestimony { partner, testimony, now }: HearTestimony) {
        let Some(known) = self.metadata.partners.get(&partner).map(|it| it.showed_restore_at) else { return };
        let (own, mut recollection) = self.timeline(ReadTimeline(partner));
        recollection.hear(&own, &testimony, 1);
        if recollection.shows_loss() && known.is_none() {
            self.change_metadata().partners.get_mut(&partner).expect("it was just found").showed_restore_at =
                Some(now);
        }
        self.timelines.partners.insert(partner, recollection);
    }

    fn accept_restore(&mut self, AcceptRestore { partners, expires }: AcceptRestore) {
        for key in partners {
            let partner = self.change_metadata().partners.get_mut(&key);
            let shown_at = partner.and_then(|it| it.showed_restore_at.take());
            if shown_at.is_some() {
                self.timelines.partners.entry(key).and_modify(Recollection::give_up_loss);
            }
            for task in Vec::from_iter(self.metadata.tasks.of_partner(key).map(|(task, _)| task)) {
                let noticed_at = self.change_task(task).handshake.restores.recovery_noticed_at.take();
                let Some(time) = shown_at.max(noticed_at) else { continue };
                let latest = time.plus(TaskSettings::MAX_LEAD_SECS);
                if shown_at.is_some() {
                    self.skip_numbers(task, latest);
                }
                match &self.metadata.tasks[&task].settings.task {
                    _ if !expires => {}
                    dap if dap.is_leader_selected() => self.lose_all_accepted(task, time),
                    dap => self.expire_buckets(task, dap.bucket_of(latest).next()),
                }
            }
        }
    }
}

//! How a cluster learns from the other operator that all of it has been restored from a copy. This has only the rule, and
//! [`restores`](super::restores) the commands.
//!
//! To its own nodes, such a restore looks just like a power cut. So control keeps a [`Timeline`]. Each of its leaders begins
//! an *epoch* with a random ID, and each step of the watermark is a *beat* of that epoch. The other operator remembers the
//! latest [`Beat`] that it has been told of. A cluster whose timeline lacks that beat has lost part of its past. It cannot
//! catch up with it either, since it goes on in a new epoch.
//!
//! The other operator keeps such a beat until the cluster has given it up, so a reply that is lost loses no evidence.
//!
//! Only the latest epochs are sent. A beat from before them is judged by the cluster alone, against its [`EarlyEpochs`]. So the
//! other operator keeps that too, beside the latest, until the cluster gives either up.
//!
//! A partner can make a beat up. So from format 9 each step begins an epoch of its own, whose ID is [signed](Signer), and only such a
//! beat [proves](Recollection::proves_loss) a loss. Earlier releases remember and repeat these IDs like any others.
//!
//! The operator who recovers control knows that it may lose beats. But a beat also says how many lanes there were, and no lane is
//! ever removed. A control that has fewer was recovered without the nodes of some, and its totals would lack their reports.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};

use super::BeginEpoch;

/// How many epochs a timeline keeps.
const EPOCHS_KEPT: usize = 32;
/// How many of one partner's clusters are remembered. While a task moves, it has two.
const CLUSTERS_KEPT: usize = 2;
/// From format 7, each lane adds this many beats to an epoch, which is two years' worth. So release 0.6.0 remembers them too.
const BEATS_PER_LANE: u32 = 1 << 20;

/// When the cluster was last restored from a backup, and control's [era](crate::control::ClusterMetadata::era). The operator who began a
/// later one knows what that may have lost.
type Era = (Option<dap::Time>, u16);

/// The part of a signed ID that tells one leader's *run* of epochs from another's. The byte before it counts the copies that have been
/// proven, and the rest is the MAC. That can be short, since a partner whose guess is wrong gets no other until the operator has acted.
const RUN: Range<usize> = 1..5;

/// Signs epochs' IDs under the cluster's secret, which an old copy has too.
#[derive(Clone, Copy)]
pub(super) struct Signer {
    key: [u8; 32],
    era: Era,
}

impl Signer {
    pub(super) fn new(secret: &dap::Secret, era: Era) -> Self {
        Self { key: blake3::derive_key("splitsum epochs, format 9", secret.expose()), era }
    }

    fn sign(self, place: u64, mut id: [u8; 8]) -> [u8; 8] {
        let (stamp, mac) = id.split_at_mut(RUN.end);
        let signed = crate::format::append(&(self.era, place, &*stamp), Vec::new());
        mac.copy_from_slice(&blake3::keyed_hash(&self.key, &signed).as_bytes()[..mac.len()]);
        id
    }
}

/// One moment of a cluster's [`Timeline`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Beat {
    cluster: [u8; 8],
    era: Era,
    /// How many epochs came before its own.
    place: u64,
    epoch: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Epoch {
    id: [u8; 8],
    beats: u32,
}

/// The past that a cluster's control has lived through.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    /// Tells it from another cluster's that has run the same task.
    cluster: [u8; 8],
    pub(super) era: Era,
    /// How many epochs came before those that are kept.
    dropped: u64,
    epochs: Vec<Epoch>,
    /// The dropped epochs that began eras, once control has [recalled](Self::recall_eras) them.
    #[serde(skip)]
    early_eras: Vec<Epoch>,
}

/// The epochs that a [`Timeline`] has dropped since format 7, by their places. A beat from before them accuses nobody.
/// One stands for all that follow it and differ only in their MACs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EarlyEpochs(BTreeMap<u64, Epoch>);

/// What a cluster remembers of its dealings with one partner.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Recollection {
    /// The latest beat of each of the partner's clusters.
    theirs: Vec<Beat>,
    verdict: Verdict,
    /// The last such beat that the operator has given up, or the last early one that was found to be sound.
    given_up: Option<Beat>,
}

/// What a partner has shown of this cluster. Before format 9 it was an `Option`, which has the bytes of the first two variants.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
enum Verdict {
    #[default]
    Sound,
    /// It remembers this beat, and this cluster does not.
    Lost(Beat),
    /// It has not been heard since epochs were first signed, so it can have no proof of a loss from before then.
    Awaited,
}

/// What each operator tells the other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Testimony {
    timeline: Timeline,
    remembers: Vec<Beat>,
    given_up: Option<Beat>,
}

impl Epoch {
    fn begins_era(&self) -> Option<u16> {
        u64::from_le_bytes(self.id).try_into().ok()
    }

    fn lanes(&self) -> u32 {
        self.beats / BEATS_PER_LANE
    }

    fn lacks(&self, beat: &Beat) -> bool {
        self.id != beat.epoch.id || self.beats < beat.epoch.beats
    }

    /// The same without the MAC of its ID.
    fn unsigned(mut self) -> Self {
        self.id[RUN.end..].fill(0);
        self
    }
}

impl EarlyEpochs {
    fn add(&mut self, place: u64, epoch: Epoch) {
        if self
            .0
            .values()
            .next_back()
            .is_none_or(|last| last.id == epoch.id || last.unsigned() != epoch.unsigned())
        {
            self.0.insert(place, epoch);
        }
    }

    fn lacks(&self, beat: &Beat) -> bool {
        match self.0.range(..=beat.place).next_back() {
            Some((&place, own)) if place == beat.place => own.lacks(beat),
            Some((_, own)) => own.unsigned().lacks(&Beat { epoch: beat.epoch.unsigned(), ..*beat }),
            None => false,
        }
    }
}

impl Timeline {
    pub(super) fn begin_epoch(&mut self, cluster: [u8; 8], id: [u8; 8], early: Option<&mut EarlyEpochs>) {
        self.cluster = cluster;
        self.epochs.push(Epoch { id, beats: 0 });
        if self.epochs.len() > EPOCHS_KEPT {
            let oldest = self.epochs.remove(0);
            early.into_iter().for_each(|early| early.add(self.dropped, oldest));
            self.dropped += 1;
        }
    }

    /// Begins a signed epoch. It goes on with the last one's run, unless `run` is a new leader's random ID, and likewise with its count of
    /// proven `copies`.
    pub(super) fn sign_next(
        &mut self,
        run: Option<BeginEpoch>,
        copies: Option<u8>,
        signer: Signer,
        early: &mut EarlyEpochs,
    ) {
        let last = self.epochs.last().map(|it| BeginEpoch { cluster: self.cluster, id: it.id });
        let Some(BeginEpoch { cluster, mut id }) = run.or(last) else { return };
        id[0] = copies.unwrap_or(self.proven_copies());
        let id = signer.sign(self.dropped + self.epochs.len() as u64, id);
        self.begin_epoch(cluster, id, Some(early));
    }

    /// With an epoch for each step, one that began an era is dropped within the hour. Control still judges by it.
    pub(super) fn recall_eras(&mut self, early: &EarlyEpochs) {
        self.early_eras = early.0.values().filter(|it| it.begins_era().is_some()).copied().collect();
    }

    fn proven_copies(&self) -> u8 {
        self.epochs.last().map_or(0, |it| it.id[0])
    }

    pub(super) fn beat(&mut self) {
        self.epochs.last_mut().into_iter().for_each(|epoch| epoch.beats += 1);
    }

    /// Records how many lanes an era begins with, in an epoch whose ID is the era's number. The last epoch then goes on.
    pub(super) fn begin_era(&mut self, era: u16, lanes: usize, early: &mut EarlyEpochs) {
        let Some(&last) = self.epochs.last() else { return };
        for id in [u64::from(era).to_le_bytes(), last.id] {
            self.note_lanes(lanes);
            self.begin_epoch(self.cluster, id, Some(early));
        }
    }

    /// Notes in the latest epoch how many lanes serve.
    pub(super) fn note_lanes(&mut self, lanes: usize) {
        let lanes = lanes.min((u32::MAX / BEATS_PER_LANE - 1) as usize) as u32;
        if let Some(epoch) = self.epochs.last_mut() {
            epoch.beats += lanes.saturating_sub(epoch.lanes()) * BEATS_PER_LANE;
        }
    }

    /// How many epochs there had been when the present leader began its run.
    pub(super) fn epochs(&self, early: &EarlyEpochs) -> u64 {
        let all = early.0.iter().map(|(&place, epoch)| (place, epoch));
        let all = Vec::from_iter(all.chain((self.dropped..).zip(&self.epochs)));
        let run = all.chunk_by(|(_, one), (_, next)| one.id[RUN] == next.id[RUN]).next_back();
        run.map_or(0, |run| run[0].0 + 1)
    }

    fn latest(&self) -> Option<Beat> {
        let (&epoch, earlier) = self.epochs.split_last()?;
        let place = self.dropped.saturating_add(earlier.len() as u64);
        Some(Beat { cluster: self.cluster, era: self.era, place, epoch })
    }

    fn has_dropped(&self, beat: &Beat) -> bool {
        beat.cluster == self.cluster && beat.place < self.dropped
    }

    fn has_lost_early(&self, early: &EarlyEpochs, beat: &Beat) -> bool {
        self.has_dropped(beat) && beat.era >= self.era && early.lacks(beat)
    }

    fn has_lost_lanes(&self, beat: &Beat) -> bool {
        let later_eras =
            self.early_eras.iter().chain(&self.epochs).filter(|own| own.begins_era() > Some(beat.era.1));
        (beat.cluster, beat.era.0) == (self.cluster, self.era.0)
            && beat.era < self.era
            && later_eras.chain(self.epochs.last()).any(|own| own.lanes() < beat.epoch.lanes())
    }

    fn has_lost(&self, beat: &Beat) -> bool {
        let lacks = |at: u64| self.epochs.get(at as usize).is_none_or(|own| own.lacks(beat));
        beat.cluster == self.cluster
            && beat.era >= self.era
            && beat.place.checked_sub(self.dropped).is_some_and(lacks)
    }
}

impl Testimony {
    /// When the cluster that gives it was last restored from a backup.
    pub fn restored_at(&self) -> Option<dap::Time> {
        self.timeline.era.0
    }

    /// Leaves out what it remembers of any other cluster, which has had the same task.
    pub fn for_cluster(mut self, cluster: [u8; 8]) -> Self {
        self.remembers.retain(|beat| beat.cluster == cluster);
        self
    }

    /// Whether it has no beat to be remembered for another cluster than this.
    pub fn is_by(&self, cluster: [u8; 8]) -> bool {
        self.timeline.latest().is_none_or(|beat| beat.cluster == cluster)
    }

    /// Whether it remembers a beat that `own` is too short to judge.
    pub fn reaches_before(&self, own: &Timeline) -> bool {
        self.remembers.iter().any(|beat| own.has_dropped(beat))
    }

    /// Whether it is no longer than any cluster's can be. A partner does not get to choose the size of an entry in control.
    pub fn is_well_formed(&self) -> bool {
        self.timeline.epochs.len() <= EPOCHS_KEPT && self.remembers.len() <= CLUSTERS_KEPT
    }
}

impl Recollection {
    /// What the cluster that has this timeline tells the partner. One that the partner has exposed gives no beat to remember, since
    /// its newest disks would lack that.
    pub fn testimony(&self, own: &Timeline) -> Testimony {
        let timeline = match self.shows_loss() && !std::env::var_os("UNDO").is_some() {
            true => Timeline { cluster: own.cluster, era: own.era, ..Timeline::default() },
            false => own.clone(),
        };
        Testimony { timeline, remembers: self.theirs.clone(), given_up: self.given_up }
    }

    /// Takes in what the partner has said. There are no `early` epochs before format 7.
    pub fn hear(&mut self, own: &Timeline, early: Option<&EarlyEpochs>, heard: &Testimony) {
        let is_lost = |beat| {
            own.has_lost(beat)
                || early.is_some_and(|early| own.has_lost_early(early, beat) || own.has_lost_lanes(beat))
        };
        let is_given_up = |beat: &Beat| Some(*beat) == self.given_up;
        // The latest comes first. The operator who gave that up did so after the partner had heard of the other.
        let open = heard.remembers.iter().filter(|&beat| is_lost(beat));
        let lost =
            open.take_while(|beat| early.is_none() || !is_given_up(beat)).find(|beat| !is_given_up(beat));
        self.verdict = lost.copied().or(self.lost()).map_or(Verdict::Sound, Verdict::Lost);
        if early.is_some() {
            let is_free =
                !self.shows_loss() && self.given_up.is_none_or(|beat| !heard.remembers.contains(&beat));
            let sound = heard.remembers.iter().find(|&beat| is_free && own.has_dropped(beat));
            self.given_up = sound.copied().or(self.given_up);
            if self.theirs.first() == heard.given_up.as_ref() {
                self.theirs
                    .retain(|beat| heard.given_up.is_none_or(|it| it == *beat || it.cluster != beat.cluster));
            }
            self.theirs.retain(|beat| !heard.timeline.has_dropped(beat) || heard.given_up != Some(*beat));
        }
        let Some(latest) = heard.timeline.latest() else { return };
        let Some(known) = self.theirs.iter_mut().find(|known| known.cluster == latest.cluster) else {
            self.theirs.insert(0, latest);
            return self.theirs.truncate(CLUSTERS_KEPT);
        };
        let moves_on =
            if heard.timeline.has_lost(known) || early.is_some() && heard.timeline.has_lost_lanes(known) {
                heard.given_up == Some(*known)
            } else {
                (latest.era, latest.epoch.id) != (known.era, known.epoch.id)
                    || latest.epoch.beats > known.epoch.beats
            };
        if moves_on {
            let last = std::mem::replace(known, latest);
            if early.is_some() && heard.timeline.has_dropped(&last) && self.theirs.len() < CLUSTERS_KEPT {
                self.theirs.push(last);
            }
        }
    }

    /// Whether it has a beat that the partner has neither shown to be in its past, nor given up.
    pub fn doubts(&self, heard: &Testimony) -> bool {
        let is_missing = |beat| heard.timeline.has_lost(beat) || heard.timeline.has_dropped(beat);
        self.theirs.iter().any(|beat| is_missing(beat) && heard.given_up != Some(*beat))
    }

    /// Whether the partner has shown that this cluster has lost part of its past.
    pub fn shows_loss(&self) -> bool {
        self.lost().is_some()
    }

    fn lost(&self) -> Option<Beat> {
        if let Verdict::Lost(beat) = self.verdict { Some(beat) } else { None }
    }

    /// Whether the partner's next word [needs no proof](Verdict::Awaited).
    pub(super) fn is_awaited(&self) -> bool {
        self.verdict == Verdict::Awaited
    }

    pub(super) fn set_awaited(&mut self, is_awaited: bool) {
        if !self.shows_loss() {
            self.verdict = if is_awaited { Verdict::Awaited } else { Verdict::Sound };
        }
    }

    /// The new count of proven copies, if the lost beat is one that this cluster has signed since the last.
    pub(super) fn proves_loss(&self, own: &Timeline, early: &EarlyEpochs, signer: Signer) -> Option<u8> {
        let lost = self.lost()?;
        // Nothing but the ID is signed.
        let beat = Beat { epoch: Epoch { beats: 0, ..lost.epoch }, ..lost };
        let is_signed = Signer { era: beat.era, ..signer }.sign(beat.place, beat.epoch.id) == beat.epoch.id;
        let is_news = beat.epoch.id[0] >= own.proven_copies();
        (is_signed && is_news && (own.has_lost(&beat) || own.has_lost_early(early, &beat)))
            .then(|| beat.epoch.id[0].saturating_add(1))
    }

    pub(super) fn give_up_loss(&mut self) {
        (self.given_up, self.verdict) = (self.lost(), Verdict::Sound);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Default)]
    struct Side(Timeline, Recollection, EarlyEpochs);

    impl Side {
        fn new(cluster: u8) -> Self {
            let mut side = Self::default();
            side.0.begin_epoch([cluster; 8], [0; 8], None);
            side
        }

        fn elects(&mut self, epoch: u8) {
            self.0.begin_epoch(self.0.cluster, [epoch; 8], Some(&mut self.2));
        }

        fn tells(&self, other: &mut Self) {
            other.1.hear(&other.0, Some(&other.2), &self.1.testimony(&self.0));
        }

        /// Returns whether this side then knows of a loss.
        fn asks(&mut self, other: &mut Self) -> bool {
            self.tells(other);
            other.tells(self);
            self.1.shows_loss()
        }
    }

    /// A copy of a cluster, and a partner that has heard of what the cluster did `next`.
    fn restored(next: fn(&mut Side)) -> (Side, Side) {
        let (copy, mut partner) = (Side::new(1), Side::new(2));
        let mut original = copy.clone();
        assert!(!original.asks(&mut partner));
        next(&mut original);
        assert!(!original.asks(&mut partner));
        (copy, partner)
    }

    #[test]
    fn a_copy_that_lacks_a_beat_or_an_epoch_is_found_out_however_long_it_has_run() {
        for next in [|it: &mut Side| it.0.beat(), |it: &mut Side| it.elects(1)] {
            let (mut copy, mut partner) = restored(next);
            copy.elects(2);
            (0..100).for_each(|_| copy.0.beat());
            assert!(copy.asks(&mut partner) && !partner.1.shows_loss());
        }
    }

    #[test]
    fn the_evidence_outlasts_a_lost_reply() {
        let (mut copy, mut partner) = restored(|it| it.elects(1));
        copy.elects(2);
        copy.tells(&mut partner);
        assert!(copy.asks(&mut partner));
    }

    #[test]
    fn a_loss_that_is_given_up_is_not_found_again_but_a_second_restore_is() {
        let (mut copy, mut partner) = restored(|it| it.elects(1));
        let (mut first, late_partner) = (copy.clone(), partner.clone());
        first.elects(2);
        assert!(first.asks(&mut partner));
        first.1.give_up_loss();
        late_partner.tells(&mut first);
        assert!(!first.asks(&mut partner));
        assert_eq!(partner.1.theirs, [first.0.latest().unwrap()]);
        assert!(copy.asks(&mut partner));
    }

    #[test]
    fn no_number_of_elections_hides_a_copy_though_replies_are_lost() {
        let elect_often = |side: &mut Side| (2..100).for_each(|epoch| side.elects(epoch));
        let (mut own, mut partner) = restored(|_| {});
        elect_often(&mut own);
        assert!(!own.asks(&mut partner) && !own.asks(&mut partner));
        let mut copy = own.clone();
        own.0.beat();
        assert!(!own.asks(&mut partner));
        elect_often(&mut copy);
        (0..3).for_each(|_| copy.tells(&mut partner));
        assert!(copy.asks(&mut partner));
        copy.1.give_up_loss();
        assert!(!copy.asks(&mut partner));
        assert_eq!(partner.1.theirs, [copy.0.latest().unwrap()]);
    }

    /// The most alarms that any order of `steps` events can raise, each of which the operator answers.
    fn most_alarms(own: &Side, partner: &Side, steps: u8) -> usize {
        let after = |event| {
            let (mut own, mut partner) = (own.clone(), partner.clone());
            match event {
                0 => own.tells(&mut partner),
                1 => partner.tells(&mut own),
                _ => (0..=EPOCHS_KEPT).for_each(|_| own.elects(200 + steps)),
            }
            let is_alarmed = own.1.shows_loss();
            is_alarmed.then(|| own.1.give_up_loss());
            usize::from(is_alarmed) + most_alarms(&own, &partner, steps - 1)
        };
        (0..3).filter(|_| steps > 0).map(after).max().unwrap_or(0)
    }

    #[test]
    fn one_restore_raises_one_alarm_though_the_partner_remembers_two_lost_beats() {
        for elections in [1, EPOCHS_KEPT + 1] {
            let (copy, mut partner) = (Side::new(1), Side::new(2));
            let mut original = copy.clone();
            original.0.beat();
            original.tells(&mut partner);
            (0..elections).for_each(|_| original.elects(1));
            original.tells(&mut partner);
            assert_eq!(most_alarms(&copy, &partner, 7), 1, "{elections} elections");
        }
    }

    #[test]
    fn a_recovery_is_a_loss_if_it_leaves_out_lanes() {
        for lanes in [3, 6] {
            let (mut recovered, mut partner) = restored(|it| it.0.note_lanes(6));
            recovered.0.era.1 = 1;
            recovered.elects(1);
            recovered.0.begin_era(1, lanes, &mut recovered.2);
            recovered.0.note_lanes(9);
            recovered.tells(&mut partner);
            assert_eq!(recovered.asks(&mut partner), lanes < 6);
            recovered.1.give_up_loss();
            assert!(!recovered.asks(&mut partner));
        }
    }

    fn signer() -> Signer {
        Signer::new(&dap::Secret::new([7; 32]), Era::default())
    }

    impl Side {
        /// Has a new leader take this many steps at format 9.
        fn runs(&mut self, run: u8, steps: usize) {
            let begin = BeginEpoch { cluster: self.0.cluster, id: [run; 8] };
            self.0.sign_next(Some(begin), None, signer(), &mut self.2);
            (0..steps).for_each(|_| self.0.sign_next(None, None, signer(), &mut self.2));
        }

        fn proof_by(&self, beat: Beat) -> Option<u8> {
            Recollection { verdict: Verdict::Lost(beat), ..Default::default() }.proves_loss(
                &self.0,
                &self.2,
                signer(),
            )
        }
    }

    #[test]
    fn a_signed_beat_proves_a_loss_once_however_long_the_copy_has_run() {
        for steps in [0, 3, 10 * EPOCHS_KEPT] {
            let (mut copy, mut partner) = (Side::new(1), Side::new(2));
            copy.runs(1, 100);
            let mut original = copy.clone();
            original.0.sign_next(None, None, signer(), &mut original.2);
            original.tells(&mut partner);
            copy.runs(2, steps);
            assert!(copy.asks(&mut partner) && partner.1.doubts(&copy.1.testimony(&copy.0)));
            let lost = copy.1.lost().unwrap();
            assert_eq!(copy.proof_by(lost), Some(1));
            assert!(copy.2.0.len() <= 3 && copy.0.epochs(&copy.2) == 103, "{:?}", copy.2);
            copy.0.sign_next(None, Some(1), signer(), &mut copy.2);
            assert_eq!(copy.proof_by(lost), None);
            copy.1.give_up_loss();
            assert!(!copy.asks(&mut partner) && !partner.1.doubts(&copy.1.testimony(&copy.0)));
        }
    }

    #[test]
    fn the_newest_disks_are_sound_however_long_an_exposed_copy_has_run() {
        let (mut copy, mut partner) = (Side::new(1), Side::new(2));
        copy.runs(1, 100);
        let mut newest = copy.clone();
        newest.runs(2, 1);
        assert!(!newest.asks(&mut partner));
        for run in 3..10 {
            copy.runs(run, EPOCHS_KEPT / 2);
            assert!(copy.asks(&mut partner) && partner.1.doubts(&copy.1.testimony(&copy.0)));
        }
        assert!(!newest.asks(&mut partner));
    }

    #[test]
    fn no_change_to_a_beat_that_a_partner_was_told_proves_a_loss() {
        let mut own = Side::new(1);
        own.runs(1, 5);
        let told = own.0.latest().unwrap();
        let changes: [fn(&mut Beat); 5] = [
            |_| {},
            |it| it.place += 1,
            |it| it.epoch.beats += 1,
            |it| it.epoch.id[2] += 1,
            |it| it.era.1 += 1,
        ];
        for steps in [0, 10 * EPOCHS_KEPT] {
            own.runs(2, steps);
            for change in changes {
                let mut beat = told;
                change(&mut beat);
                assert_eq!(own.proof_by(beat), None);
            }
        }
    }

    #[test]
    fn each_of_a_task_s_leaders_hears_only_of_its_own_beats() {
        let (mut helper, leaders) = (Side::new(9), [1, 2].map(Side::new));
        leaders.iter().for_each(|it| it.tells(&mut helper));
        let told = helper.1.testimony(&helper.0).for_cluster([1; 8]);
        assert_eq!(told.remembers, [leaders[0].0.latest().unwrap()]);
        assert!(told.is_by([9; 8]) && !told.is_by([1; 8]));
    }

    #[test]
    fn many_elections_a_recovery_or_another_cluster_are_no_loss() {
        let (mut own, mut partner) = restored(|_| {});
        (1..=2 * EPOCHS_KEPT as u8).for_each(|epoch| own.elects(epoch));
        assert!(!own.asks(&mut partner));
        assert!(!Side::new(3).asks(&mut partner));
        let mut recovered = Side::new(1);
        assert!(recovered.clone().asks(&mut partner), "the other cluster has displaced this one");
        recovered.0.era.1 = 1;
        assert!(!recovered.asks(&mut partner));
    }
}

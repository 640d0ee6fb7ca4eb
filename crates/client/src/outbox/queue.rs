//! The decisions of an outbox. There is no I/O here, no clock and no randomness.
//!
//! A store keeps a [`Queue`]'s bytes, and changes them under a lock. Recording appends an [`Item`]'s line. A flusher calls
//! [`Queue::begin_round`], stores the queue, sends those items, and then calls [`Queue::end_round`] and stores it again.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use dap::{Measurement, ReportId, Time, Vdaf};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::Error;

/// The longest pause after one failed flush. It doubles with each further one.
const FIRST_PAUSE_SECS: u64 = 30;
/// The longest pause of all, whatever a server asks for.
const MAX_PAUSE_SECS: u64 = 3600;
/// How far ahead of the device's own clock a date is still waited for. Later ones would fill the outbox.
const MAX_WAIT_SECS: u64 = 86_400;
/// For how long a refused report waits for word of whether it has counted. A proxy may bar that question for good, and a recorder
/// sends nothing else meanwhile.
const ANSWER_AWAITED_SECS: u64 = 86_400;
/// What a disk loses together. No block of this size holds parts of both copies of an attachment.
pub(super) const BLOCK_BYTES: usize = 4096;

/// One measurement that has no outcome yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    /// The ID of every report that is ever made of it.
    pub id: ReportId,
    /// Their timestamp. It changes only if no report with it can count, since operators may count an ID again under another.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time: Option<Time>,
    /// It is kept in the clear, since the operators' keys may change before it is sent.
    #[serde(with = "StoredMeasurement")]
    pub measurement: Measurement,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Measurement", rename_all = "lowercase")]
enum StoredMeasurement {
    Count(bool),
    Sum(u64),
    SumVec(Vec<u64>),
    Histogram(usize),
    Multihot(Vec<bool>),
    Ping(Vec<dap::Reading>),
}

impl Item {
    /// What is appended to a queue's bytes to add it.
    pub fn line(&self) -> Vec<u8> {
        self.line_with(false, None)
    }

    fn line_with(&self, is_flush_s_date: bool, asked: Option<Time>) -> Vec<u8> {
        line(&Checked { item: self.clone(), crc: Some(self.crc()), is_flush_s_date, asked })
    }

    fn crc(&self) -> u32 {
        crc32fast::hash(&line(self))
    }
}

/// An item as it is stored. Release 0.6.0 wrote no checksum, and ignores one.
#[derive(Serialize, Deserialize)]
struct Checked {
    #[serde(flatten)]
    item: Item,
    crc: Option<u32>,
    /// The checksum leaves this out, so that release 0.7.0 reads the line. Damage can only clear it.
    #[serde(rename = "auto", default, skip_serializing_if = "std::ops::Not::not")]
    is_flush_s_date: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    asked: Option<Time>,
}

/// The whole objects in `bytes` that begin with `start`. Damage to what is around one, its line breaks included, does not hide it.
fn objects<T: DeserializeOwned>(bytes: &[u8], start: &str) -> impl Iterator<Item = T> {
    let places =
        (0..bytes.len()).filter(move |&at| bytes[at] == b'{' && bytes[at..].starts_with(start.as_bytes()));
    places.filter_map(|at| T::deserialize(&mut serde_json::Deserializer::from_slice(&bytes[at..])).ok())
}

fn line(value: &impl Serialize) -> Vec<u8> {
    let mut line = vec![b'\n'];
    serde_json::to_writer(&mut line, value).expect("it is plain data");
    line
}

/// The wait after flushes have failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Pause {
    failures: u32,
    until: Time,
}

/// The items that a flush sends together.
pub(super) struct Round {
    /// A random number, which tells it from every other.
    pub mark: u64,
    pub ids: HashSet<ReportId>,
    /// The date for those that have none. Without it they are left out.
    pub date: Option<Time>,
    /// The dates under which, as the Leader says, these items have not counted and never can. They count as none.
    pub uncounted: HashMap<ReportId, Time>,
}

/// What a round sends.
pub(super) struct RoundItems {
    pub items: Vec<(ReportId, Time, Measurement)>,
    /// Those that have only now got their date, each with the one that it had.
    pub newly_dated: HashMap<ReportId, Option<Time>>,
    /// Those that may yet get another.
    pub dated_by_flush: HashSet<ReportId>,
    /// Those about which the Leader has been asked in vain for too long.
    pub overdue: HashSet<ReportId>,
}

/// What has come of a round.
#[derive(Default)]
pub(super) struct RoundEnd {
    pub mark: Option<u64>,
    /// The items whose final outcome the caller has been told.
    pub settled: HashSet<ReportId>,
    /// The items of which no report with their new date has left the device, each with the one that it had.
    pub unsent: HashMap<ReportId, Option<Time>>,
    /// The items of which the Leader has not said whether they have counted, each with when it was asked.
    pub unanswered: HashMap<ReportId, Time>,
    pub has_success: bool,
}

impl RoundEnd {
    pub(super) fn of(round: &Round) -> Self {
        Self { mark: Some(round.mark), ..Self::default() }
    }
}

#[derive(Serialize, Deserialize)]
struct StoredMark {
    round: u64,
}

#[derive(Serialize, Deserialize)]
struct StoredAttachment {
    attachment: String,
    crc: u32,
}

impl StoredAttachment {
    fn of(text: &String) -> Self {
        Self { attachment: text.clone(), crc: crc32fast::hash(text.as_bytes()) }
    }

    fn sound(self) -> Option<String> {
        (self.crc == crc32fast::hash(self.attachment.as_bytes())).then_some(self.attachment)
    }
}

/// An outbox's measurements, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Queue {
    pub(crate) items: Vec<Item>,
    /// The items that have their first date from a flush. Any other date is kept: it is the app's own choice, or a second one.
    /// The device cannot check the Leader's word, so that must not get a value into ever more batches.
    pub(crate) dated_by_flush: HashSet<ReportId>,
    /// When the Leader first failed to say whether each of these has counted.
    asked: HashMap<ReportId, Time>,
    /// What a recorder changes together with the items. It is stored twice, so that damage to one copy costs nothing.
    pub(crate) attachment: Option<String>,
    /// Whether it was read from something, however damaged.
    pub(crate) was_stored: bool,
    /// No item is given a date before this. It is not stored.
    pub(crate) earliest_date: Time,
    /// The lines that fail their checksum. They are not stored again.
    damaged: Vec<ReportId>,
    pause: Option<Pause>,
    /// That of the round that began last, until any round ends.
    mark: Option<u64>,
}

impl Queue {
    /// Reads a queue's bytes. A line that was cut short is left out, since it was never confirmed.
    pub fn decode(bytes: &[u8]) -> Self {
        let is_sound = |line: &Checked| line.crc.is_none_or(|crc| crc == line.item.crc());
        let (sound, damaged): (Vec<_>, Vec<_>) = objects(bytes, r#"{"id":"#).partition(is_sound);
        Self {
            dated_by_flush: sound
                .iter()
                .filter(|line| line.is_flush_s_date)
                .map(|line| line.item.id)
                .collect(),
            asked: sound.iter().filter_map(|line| Some((line.item.id, line.asked?))).collect(),
            items: sound.into_iter().map(|line| line.item).collect(),
            damaged: damaged.into_iter().map(|line| line.item.id).collect(),
            attachment: objects(bytes, r#"{"attachment":"#).find_map(StoredAttachment::sound),
            was_stored: !bytes.is_empty(),
            earliest_date: Time::default(),
            pause: objects(bytes, r#"{"failures":"#).next(),
            mark: objects(bytes, r#"{"round":"#).next().map(|StoredMark { round }| round),
        }
    }

    /// The bytes to store.
    pub fn encode(&self) -> Vec<u8> {
        let head = self.pause.iter().map(line).chain(self.mark.map(|round| line(&StoredMark { round })));
        let mut bytes = Vec::from_iter(head.flatten());
        if let Some(copy) = self.attachment.as_ref().map(|text| line(&StoredAttachment::of(text))) {
            bytes.extend(&copy);
            bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), b' ');
            bytes.extend(copy);
        }
        bytes.extend(self.items.iter().flat_map(|item| {
            item.line_with(self.dated_by_flush.contains(&item.id), self.asked.get(&item.id).copied())
        }));
        bytes
    }

    /// The measurements that have no outcome.
    pub fn items(&self) -> &[Item] {
        &self.items
    }

    /// When the next flush may begin, unless it may now. A clock that has been set back does not prolong the pause.
    pub fn paused_until(&self, now: Time) -> Option<Time> {
        Some(self.pause?.until).filter(|&until| now < until && until <= now.plus(MAX_PAUSE_SECS))
    }

    /// The values that can never be sent.
    pub(super) fn unfit(&self, vdaf: &Vdaf) -> HashSet<ReportId> {
        let misfits = self.items.iter().filter(|item| item.measurement.check(vdaf).is_err());
        misfits.map(|item| item.id).chain(self.damaged.iter().copied()).collect()
    }

    /// Whether two items have one ID, as forked processes of release 0.6.0 gave them.
    pub(super) fn has_twins(&self) -> bool {
        let mut seen = HashSet::new();
        !self.items.iter().all(|item| seen.insert(item.id))
    }

    /// Removes the `unfit`, and gives a twin an ID of its own. One that has a date may have counted, and keeps its ID,
    /// unless an equal one stands for it: at most one of those has counted, and it does not matter which.
    pub(super) fn repair(&mut self, unfit: &HashSet<ReportId>, mut new_id: impl FnMut() -> ReportId) {
        self.items.retain(|item| !unfit.contains(&item.id));
        let mut lines = HashSet::new();
        self.items
            .iter_mut()
            .filter(|item| item.time.is_some() && !lines.insert(item.line()))
            .for_each(|item| item.id = new_id());
        let (dated, undated): (Vec<_>, Vec<_>) = self.items.iter_mut().partition(|item| item.time.is_some());
        let mut seen: HashSet<_> = dated.iter().map(|item| item.id).collect();
        undated.into_iter().filter(|item| !seen.insert(item.id)).for_each(|item| item.id = new_id());
    }

    /// Dates the round's items. Store the queue before sending any.
    pub(super) fn begin_round(&mut self, round: &Round, now: Time) -> RoundItems {
        self.mark = Some(round.mark);
        let (mut items, mut newly_dated) = (Vec::new(), HashMap::new());
        let date = round.date.filter(|&date| date >= self.earliest_date);
        for item in self.items.iter_mut().filter(|item| round.ids.contains(&item.id)) {
            let void = round.uncounted.get(&item.id).filter(|_| self.dated_by_flush.contains(&item.id));
            let Some(time) = item.time.filter(|time| Some(time) != void).or(date) else { continue };
            if item.time != Some(time) {
                newly_dated.insert(item.id, item.time.replace(time));
            }
            items.push((item.id, time, item.measurement.clone()));
        }
        newly_dated.iter().for_each(|(&id, former)| self.note_date(id, former.is_none()));
        // A clock that has been set back does not prolong the wait.
        self.asked.retain(|_, &mut asked| asked <= now);
        let overdue = self.asked.iter().filter(|(_, asked)| asked.plus(ANSWER_AWAITED_SECS) <= now);
        let overdue = overdue.map(|(&id, _)| id).collect();
        RoundItems { items, newly_dated, dated_by_flush: &round.ids & &self.dated_by_flush, overdue }
    }

    fn note_date(&mut self, id: ReportId, is_first: bool) {
        _ = if is_first { self.dated_by_flush.insert(id) } else { self.dated_by_flush.remove(&id) };
        self.asked.remove(&id);
    }

    /// Removes what is settled, and takes back the dates that have not left. Only a success starts the pauses afresh.
    pub(super) fn end_round(&mut self, end: &RoundEnd) {
        self.items.retain(|item| !end.settled.contains(&item.id));
        self.pause = self.pause.filter(|_| !end.has_success);
        end.unanswered.iter().for_each(|(&id, &asked)| _ = self.asked.entry(id).or_insert(asked));
        // A round of another flush may have read those dates since, and sent them.
        if self.mark.take() == end.mark {
            for item in &mut self.items {
                item.time = end.unsent.get(&item.id).copied().unwrap_or(item.time);
            }
            end.unsent.iter().for_each(|(&id, former)| self.note_date(id, former.is_some()));
        }
    }

    /// Whether the report with this `time` is not tried again after this outcome.
    pub fn is_final(outcome: &Result<ReportId, Error>, time: Time, now: Time) -> bool {
        match outcome {
            Ok(_) => true,
            Err(Error::Input(_) | Error::Reply(_)) => false,
            Err(error) if error.can_be_mended() => false,
            Err(error) if error.is_too_early() => time > now.plus(MAX_WAIT_SECS),
            Err(error) => !error.is_transient() && !error.needs_new_key(),
        }
    }

    /// Pauses after a failed flush, and returns until when. `random`, from 0 to 1, parts devices that failed together.
    pub fn pause(&mut self, now: Time, asked: Option<Duration>, random: f64) -> Time {
        let failures = self.pause.map_or(0, |pause| pause.failures);
        let longest = FIRST_PAUSE_SECS.saturating_mul(2_u64.saturating_pow(failures)).min(MAX_PAUSE_SECS);
        let least = asked.unwrap_or_default().as_secs().clamp(longest / 2, MAX_PAUSE_SECS / 2);
        let until = now.plus((least as f64 * (1.0 + random)) as u64);
        self.pause.insert(Pause { failures: failures.saturating_add(1), until }).until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn item(number: u8) -> Item {
        Item { id: ReportId([number; 16]), time: None, measurement: Measurement::Sum(1234) }
    }

    #[test]
    fn a_line_that_is_cut_anywhere_is_no_item_and_spoils_no_other() {
        for cut in 0..item(2).line().len() {
            let bytes = [&item(1).line(), &item(2).line()[..cut], &item(3).line()].concat();
            assert_eq!(Queue::decode(&bytes).items(), [item(1), item(3)]);
        }
    }

    #[test]
    fn a_flipped_bit_changes_no_value_and_costs_at_most_its_own() {
        let items = [item(1), Item { time: Some(Time(3600)), ..item(2) }, item(3)];
        let sound = items.each_ref().map(Item::line).concat();
        for bit in 0..sound.len() * 8 {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let read = Queue::decode(&bytes).items;
            assert!(read.len() >= 2 && read.iter().all(|item| items.contains(item)), "{bit}");
        }
    }

    #[test]
    fn a_queue_of_release_0_6_0_opens_whole_even_with_zeros_after_it() {
        let queue = Queue::decode(&[&include_bytes!("../../tests/queue-of-0.6.0")[..], &[0; 70]].concat());
        let read = Vec::from_iter(queue.items.iter().map(|item| (item.measurement.clone(), item.time)));
        let recorded = [(1, None), (2, Some(Time(7200))), (3, None)];
        assert_eq!(read, recorded.map(|(bucket, time)| (Measurement::Histogram(bucket), time)));
        assert_eq!(queue.pause.unwrap().failures, 1);
        assert_eq!(Queue::decode(&queue.encode()), queue);
    }

    /// It has the first item, and its mark is its date.
    fn round(mark: u64) -> Round {
        Round { mark, ids: [item(1).id].into(), date: Some(Time(mark)), uncounted: HashMap::new() }
    }

    #[test]
    fn the_leaders_word_gets_an_item_one_new_date_that_leaves_and_only_in_place_of_the_date_it_is_about() {
        let mut queue = Queue::decode(&item(1).line());
        let mut date_after = |mark, void, leaves: bool| {
            let round = Round { uncounted: [(item(1).id, Time(void))].into(), ..round(mark) };
            let mut unsent = queue.begin_round(&round, Time(0)).newly_dated;
            unsent.retain(|_, _| !leaves);
            queue = Queue::decode(&queue.encode());
            queue.end_round(&RoundEnd { unsent, ..RoundEnd::of(&round) });
            queue.items[0].time.unwrap().0
        };
        let rounds = [(1, 0, true), (2, 9, true), (3, 1, false), (4, 1, true), (5, 4, true), (6, 1, true)];
        assert_eq!(rounds.map(|(mark, void, leaves)| date_after(mark, void, leaves)), [1, 1, 1, 4, 4, 4]);
    }

    #[test]
    fn an_answer_is_awaited_for_a_day_from_the_first_question_however_old_the_date_is() {
        let mut queue = Queue::decode(&item(1).line());
        let mut is_overdue = |hours: u64| {
            let now = Time(3600 * hours);
            let overdue = queue.begin_round(&round(1), now).overdue;
            queue.end_round(&RoundEnd { unanswered: [(item(1).id, now)].into(), ..RoundEnd::of(&round(1)) });
            queue = Queue::decode(&queue.encode());
            !overdue.is_empty()
        };
        assert_eq!([9000, 100, 123, 124].map(&mut is_overdue), [false, false, false, true]);
    }

    #[test]
    fn an_unsent_date_is_taken_back_unless_another_flush_has_read_it() {
        for is_overtaken in [false, true] {
            let mut queue = Queue::decode(&item(1).line());
            let unsent = queue.begin_round(&round(1), Time(0)).newly_dated;
            if is_overtaken {
                assert!(queue.begin_round(&round(2), Time(0)).newly_dated.is_empty());
            }
            queue = Queue::decode(&queue.encode());
            queue.end_round(&RoundEnd { unsent, ..RoundEnd::of(&round(1)) });
            assert_eq!(queue.items[0].time, is_overtaken.then_some(Time(1)));
        }
    }

    #[test]
    fn twins_get_ids_of_their_own_unless_they_may_have_been_sent() {
        let dated = Item { time: Some(Time(0)), ..item(1) };
        let mut queue = Queue { items: vec![item(1), dated, item(2), item(2)], ..Queue::default() };
        assert!(queue.has_twins());
        let mut numbers = 8..;
        queue.repair(&HashSet::new(), || item(numbers.next().unwrap()).id);
        assert_eq!(Vec::from_iter(queue.items.iter().map(|item| item.id.0[0])), [8, 1, 2, 9]);
    }

    #[test]
    fn pauses_double_up_to_an_hour_and_outlast_a_restart_but_not_a_clock_that_is_set_back() {
        let now = Time(1_000_000);
        for (random, expected) in [(0.0, [15, 30, 60, 1800]), (1.0, [30, 60, 120, 3600])] {
            let mut queue = Queue::default();
            let pauses = Vec::from_iter((0..100).map(|_| {
                queue.pause(now, None, random);
                queue = Queue::decode(&queue.encode());
                queue.paused_until(now).unwrap().0 - now.0
            }));
            assert_eq!([0, 1, 2, 99].map(|failure| pauses[failure]), expected);
            assert_eq!([now.minus(3600), now.plus(3600)].map(|time| queue.paused_until(time)), [None; 2]);
        }
        assert_eq!(Queue::default().pause(now, Some(Duration::from_secs(100)), 0.5), now.plus(150));
    }
}

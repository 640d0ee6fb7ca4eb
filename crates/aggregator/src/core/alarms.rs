//! Conditions that need an operator. Each is logged when it begins, changes and ends, and listed while it lasts.
//!
//! Every task, lane and loop reports its own trouble. Those *symptoms* that share a [`Cause`] are one alarm, which lasts
//! until the last of them ends.

mod kind;

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::kind::AlarmKind;

/// Only this many alarms of one kind are logged and listed, as when hundreds of partners fail in their own ways.
const MOST_SHOWN: usize = 20;
/// An alarm's detail is cut off at this length.
const MAX_DETAIL_CHARS: usize = 400;
/// An ID has at least this many characters. A job's is the shortest.
const ID_CHARS: usize = 22;
/// It also has a digit or this many capitals, unlike the long name of a reason or of a problem type.
const ID_CAPITALS: usize = 5;
/// The number after one of these words names a cause.
const NAMED_BY_NUMBER: [&str; 2] = ["HTTP", "key"];

/// Why a Helper gives no usable answer. One outage shows as many different errors, so their words cannot tell causes apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trouble {
    /// It cannot be reached, is slow, or fails.
    #[default]
    Outage,
    /// It answers, but the reply is malformed or has a wrong MAC.
    UnsoundReply,
    /// Its operator has suspended this partner.
    Suspension,
    /// This partner is over its quota.
    Quota,
}

/// An alarm that is raised, as the admin API lists it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alarm {
    /// What it is about.
    pub kind: AlarmKind,
    /// The name of a task that it concerns, if any. `detail` is about this one.
    pub task: Option<String>,
    /// The cause and its remedy, for a person to read.
    pub detail: String,
    /// The host of the Helper that it concerns, if any.
    #[serde(default)]
    pub peer: Option<String>,
    /// What tells it from other alarms of the kind [`AlarmKind::HelperUnavailable`].
    #[serde(default)]
    pub trouble: Trouble,
    /// The names of a few more of its tasks.
    #[serde(default)]
    pub other_tasks: Vec<String>,
    /// How many tasks it concerns on this node.
    #[serde(default)]
    pub task_count: usize,
}

impl Alarm {
    /// The most tasks that an alarm names.
    pub const MOST_NAMED: usize = 5;

    /// What it shares with other nodes' alarms about the same thing.
    pub fn cause(&self) -> Cause {
        Cause { trouble: self.trouble, ..Cause::new(self.kind, self.peer.clone(), &self.detail) }
    }
}

/// What tells one alarm from another. It decides only how trouble is shown.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cause {
    kind: AlarmKind,
    peer: Option<String>,
    trouble: Trouble,
    /// The detail without its counts, times and IDs.
    gist: String,
}

impl Cause {
    fn new(kind: AlarmKind, peer: Option<String>, detail: &str) -> Self {
        let words = detail.split(' ').zip([""].into_iter().chain(detail.split(' ')));
        let telling =
            words.filter(|(word, before)| !is_number_or_id(word) || NAMED_BY_NUMBER.contains(before));
        let gist = match kind {
            AlarmKind::HelperUnavailable | AlarmKind::HelperClock | AlarmKind::ControlUnreadable => {
                String::new()
            }
            _ => telling.map(|(word, _)| word).collect(),
        };
        Self { kind, peer, gist, trouble: Trouble::default() }
    }
}

fn is_number_or_id(word: &str) -> bool {
    word.contains(|it: char| it.is_ascii_digit())
        || word.len() >= ID_CHARS && word.bytes().filter(u8::is_ascii_uppercase).count() >= ID_CAPITALS
}

/// A symptom's task, and the source that tells it from others of that task and kind.
type Symptom = (Option<String>, String);

/// The alarms of one kind.
#[derive(Default)]
struct OfKind {
    causes: BTreeMap<Symptom, Cause>,
    /// Each cause has at least one symptom.
    details: BTreeMap<Cause, BTreeMap<Symptom, String>>,
    /// The first few causes that have given way to another since this kind was last quiet.
    former: BTreeSet<Cause>,
}

impl OfKind {
    /// Adds or updates a symptom, and returns whether to log it. One whose cause keeps changing must not flood the log.
    fn add(&mut self, symptom: Symptom, cause: Cause, detail: String) -> bool {
        let is_restless = self.causes.contains_key(&symptom)
            && (self.former.contains(&cause) || self.former.len() == MOST_SHOWN);
        let is_news = !is_restless && !self.details.contains_key(&cause) && self.details.len() < MOST_SHOWN;
        let ended = self.remove(&symptom).filter(|old| *old != cause && self.former.len() < MOST_SHOWN);
        self.former.extend(ended);
        self.causes.insert(symptom.clone(), cause.clone());
        self.details.entry(cause).or_default().insert(symptom, detail);
        is_news
    }

    /// Ends a symptom. If it was its cause's last, returns that cause.
    fn end(&mut self, symptom: &Symptom) -> Option<Cause> {
        let ended = self.remove(symptom);
        if self.causes.is_empty() {
            self.former.clear();
        }
        ended
    }

    fn remove(&mut self, symptom: &Symptom) -> Option<Cause> {
        let cause = self.causes.remove(symptom)?;
        let others = self.details.get_mut(&cause)?;
        others.remove(symptom);
        others.is_empty().then(|| self.details.remove(&cause)).map(|_| cause)
    }
}

/// The alarms that are raised on one node.
#[derive(Default)]
pub struct Alarms(Mutex<BTreeMap<AlarmKind, OfKind>>);

impl Alarms {
    /// Reports a symptom, or updates its detail.
    pub fn raise(&self, kind: AlarmKind, task: Option<&str>, detail: impl ToString) {
        self.raise_for(kind, task, "", detail);
    }

    /// Reports a symptom that only [`Self::clear_for`] with the same `source` ends.
    pub fn raise_for(&self, kind: AlarmKind, task: Option<&str>, source: &str, detail: impl ToString) {
        self.raise_about(None, kind, task, source, detail);
    }

    /// The same, for trouble with the Helper at this URL.
    pub fn raise_about(
        &self,
        helper_url: Option<&str>,
        kind: AlarmKind,
        task: Option<&str>,
        source: &str,
        detail: impl ToString,
    ) {
        self.raise_with(helper_url, (kind, Trouble::default()), task, source, detail);
    }

    /// The same, with the [`Trouble`] behind it.
    pub(crate) fn raise_with(
        &self,
        helper_url: Option<&str>,
        (kind, trouble): (AlarmKind, Trouble),
        task: Option<&str>,
        source: &str,
        detail: impl ToString,
    ) {
        // A peer wrote part of the detail, and may have written a great deal.
        let detail: String = detail.to_string().chars().take(MAX_DETAIL_CHARS).collect();
        // One Helper has a path for each draft.
        let peer = helper_url.and_then(|url| Some(url.parse::<http::Uri>().ok()?.authority()?.to_string()));
        let (symptom, cause) =
            ((task.map(Into::into), source.into()), Cause { trouble, ..Cause::new(kind, peer, &detail) });
        let mut alarms = self.0.lock();
        if alarms.entry(kind).or_default().add(symptom, cause.clone(), detail.clone()) {
            tracing::warn!(?kind, peer = cause.peer, task, detail, advice = kind.words().1, "alarm");
        }
    }

    /// Ends the symptom that [`Self::raise`] reported, if it did.
    pub fn clear(&self, kind: AlarmKind, task: Option<&str>) {
        self.clear_for(kind, task, "");
    }

    /// Ends the symptom that `source` reported.
    pub fn clear_for(&self, kind: AlarmKind, task: Option<&str>, source: &str) {
        if let Some(of_kind) = self.0.lock().get_mut(&kind)
            && let Some(cause) = of_kind.end(&(task.map(Into::into), source.into()))
            && of_kind.details.len() < MOST_SHOWN
        {
            tracing::info!(?kind, peer = cause.peer, task, "alarm over");
        }
    }

    /// Ends every symptom of these tasks.
    pub(super) fn clear_tasks(&self, tasks: &BTreeSet<String>) {
        for of_kind in self.0.lock().values_mut() {
            let theirs =
                of_kind.causes.keys().filter(|(task, _)| task.as_ref().is_some_and(|it| tasks.contains(it)));
            Vec::from_iter(theirs.cloned()).iter().for_each(|symptom| _ = of_kind.end(symptom));
        }
    }

    /// How many alarms of this kind are raised.
    pub fn count(&self, kind: AlarmKind) -> usize {
        self.0.lock().get(&kind).map_or(0, |of_kind| of_kind.details.len())
    }

    /// The alarms that are raised, by kind. If a kind has very many, one stands for the rest.
    pub fn list(&self) -> Vec<Alarm> {
        self.list_where(|_, _| true)
    }

    /// The same, as if only the symptoms were there whose task and peer are wanted.
    pub fn list_where(&self, is_wanted: impl Fn(Option<&str>, Option<&str>) -> bool) -> Vec<Alarm> {
        let mut list = Vec::new();
        for (&kind, of_kind) in &*self.0.lock() {
            let bare = |detail| Alarm {
                kind,
                task: None,
                detail,
                peer: None,
                trouble: Trouble::default(),
                other_tasks: Vec::new(),
                task_count: 0,
            };
            let causes = of_kind.details.iter().map(|(cause, symptoms)| {
                let wanted = symptoms
                    .iter()
                    .filter(|((task, _), _)| is_wanted(task.as_deref(), cause.peer.as_deref()));
                (cause, Vec::from_iter(wanted))
            });
            let mut causes = causes.filter(|(_, symptoms)| !symptoms.is_empty());
            for (cause, symptoms) in causes.by_ref().take(MOST_SHOWN) {
                let mut tasks = Vec::from_iter(symptoms.iter().filter_map(|((task, _), _)| task.as_ref()));
                tasks.dedup();
                let example = symptoms.iter().find(|((task, _), _)| task.as_ref() == tasks.first().copied());
                list.extend(example.map(|((task, _), detail)| Alarm {
                    task: task.clone(),
                    peer: cause.peer.clone(),
                    trouble: cause.trouble,
                    task_count: tasks.len(),
                    other_tasks: tasks.into_iter().take(Alarm::MOST_NAMED).skip(1).cloned().collect(),
                    ..bare(detail.to_string())
                }));
            }
            if let more @ 1.. = causes.count() {
                list.push(bare(format!("and {more} more of this kind")));
            }
        }
        list
    }
}

#[cfg(test)]
mod tests {
    use super::{AlarmKind::*, *};

    #[test]
    fn a_helpers_outage_is_one_alarm_until_its_last_task_recovers() {
        let alarms = Alarms::default();
        let names = Vec::from_iter((0..6000).map(|task| task.to_string()));
        for (at, name) in names.iter().enumerate() {
            let url = ["https://a.example/v09/", "https://a.example/v18/"][at % 2];
            alarms.raise_about(
                Some(url),
                HelperUnavailable,
                Some(name),
                "",
                ["refused", "late", "busy"][at % 3],
            );
        }
        alarms.raise_about(Some("https://b.example/"), HelperUnavailable, None, "", "refused");
        let listed = || Vec::from_iter(alarms.list().into_iter().map(|it| (it.peer.unwrap(), it.task_count)));
        assert_eq!(listed(), [("a.example".into(), 6000), ("b.example".into(), 0)]);
        names[1..].iter().for_each(|name| alarms.clear(HelperUnavailable, Some(name)));
        assert_eq!(alarms.count(HelperUnavailable), 2);
        alarms.clear(HelperUnavailable, Some("0"));
        assert_eq!(listed(), [("b.example".into(), 0)]);
    }

    #[test]
    fn a_task_with_a_cause_of_its_own_is_not_hidden_among_the_others() {
        let alarms = Alarms::default();
        for task in 0..100 {
            alarms.raise(
                JobRefused,
                Some(&task.to_string()),
                format!("job {task} of lane{task}: wrong token"),
            );
        }
        alarms.raise(JobRefused, Some("50"), "job 1 of lane1: too large");
        let listed = || Vec::from_iter(alarms.list().into_iter().map(|it| (it.task.unwrap(), it.task_count)));
        assert_eq!(listed(), [("50".into(), 1), ("0".into(), 99)]);
        alarms.raise(JobRefused, Some("50"), "job AAAAAAAAAAAAAAAAAAAAAA of lane1: wrong token");
        assert_eq!(listed(), [("0".into(), 100)]);
    }

    #[test]
    fn causes_that_differ_only_in_a_long_name_a_status_or_a_key_stay_apart() {
        for details in [
            ["job 1 of lane1: unrecognizedAggregationJob: ", "job 2 of lane1: invalidAggregationParameter: "],
            ["job 1 of lane1: HTTP 403: ", "job 2 of lane1: HTTP 404: "],
            [
                "reports of lane1 are for the HPKE key 3, which",
                "reports of lane1 are for the HPKE key 7, which",
            ],
        ] {
            let alarms = Alarms::default();
            details.into_iter().for_each(|detail| alarms.raise(JobRefused, Some(detail), detail));
            assert_eq!(alarms.count(JobRefused), 2, "{details:?}");
        }
    }

    #[test]
    fn a_changed_cause_is_logged_but_a_restless_one_does_not_flood_the_log() {
        let logs = |alarms: &mut OfKind, detail: &str| {
            alarms.add(Symptom::default(), Cause::new(JobRefused, None, detail), detail.into())
        };
        let alarms = &mut OfKind::default();
        for _ in 0..2 {
            let logged = ["token", "token", "size", "token", "size", "path"].map(|it| logs(alarms, it));
            assert_eq!(logged, [true, false, true, false, false, true]);
            assert!((1..100).filter(|&length| logs(alarms, &"x".repeat(length))).count() < MOST_SHOWN);
            assert!(alarms.end(&Symptom::default()).is_some());
        }
    }

    #[test]
    fn a_flood_of_one_kind_is_counted_in_full_but_listed_in_part_and_hides_no_other() {
        let alarms = Alarms::default();
        for url in (0..5000).map(|helper| format!("https://{helper}.example/")) {
            alarms.raise_about(Some(&url), HelperUnavailable, None, &url, "down");
        }
        alarms.raise(DiskLow, None, "low");
        let last = Vec::from_iter(alarms.list().into_iter().skip(MOST_SHOWN).map(|alarm| alarm.detail));
        assert_eq!(last, ["and 4980 more of this kind", "low"]);
        assert_eq!(alarms.count(HelperUnavailable), 5000);
    }
}

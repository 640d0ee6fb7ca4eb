//! When control's leader asks a task's Helper, and what it does with the answer. The [watcher](super::watch) does the I/O.

use std::time::Duration;

use dap::Time;
use http::HeaderValue;
use state::Format;
use tokio::time::Instant;

use super::finding::{Agreement, Finding};
use crate::core::{alarms::AlarmKind, clock::Earliest};

/// How often a splitsum Helper is asked although its digest has not changed. That shows one that has lost its majority.
const ASK_EVERY: Duration = Duration::from_secs(10);
/// How often it is asked while its digest does not arrive, or it does not answer.
const ASK_BLIND_EVERY: Duration = Duration::from_secs(3);
/// How often other software is tested. Each test leaves a rejected report in its counts.
const TEST_OTHERS_EVERY: Duration = Duration::from_secs(60);
/// After a failure, the next try comes after this part of the time for which they have lasted.
const BACK_OFF_DIVISOR: u32 = 30;
/// How often a splitsum Helper's keys are polled.
pub(crate) const POLL_EVERY: Duration = Duration::from_secs(1);
/// How long each request to a quick Helper may take.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(2);
/// Failures raise an alarm once they have lasted this long.
pub(super) const ALARM_AFTER: Duration = Duration::from_secs(10);

/// What an answer depends on. When any of it changes, the Helper is asked again at once.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Circumstances {
    /// The [digest](crate::wire::test_job::digest_spans) that has come with the Helper's keys. It only prompts a question.
    pub digest: Option<HeaderValue>,
    pub format: Format,
    pub is_splitsum: bool,
    pub repairs: u32,
    pub starts_at: Option<Time>,
    /// A splitsum Helper that hands the task over waits to hear that its end is known here.
    pub helper_ends_at: Option<Time>,
    /// The Leader's lanes have been told to take no more uploads.
    pub has_ended: bool,
}

/// How the questions about one task have gone, under one set of circumstances.
pub(super) struct Dealings {
    pub under: Circumstances,
    asked_at: Option<Instant>,
    is_asking: bool,
    /// The last answer, once control has recorded it, or why there is none.
    last: Option<Result<Finding, String>>,
    /// Since when no answer has shown the Helper in good order, and how many questions have failed.
    trouble: Option<(Instant, u32)>,
    /// Since when each answer has said that a hand-over waits for this Leader.
    awaited_since: Option<Instant>,
}

impl Dealings {
    pub(super) fn new(under: Circumstances) -> Self {
        Self { under, asked_at: None, is_asking: false, last: None, trouble: None, awaited_since: None }
    }

    /// Whether to ask now. If so, [`Self::note`] must follow.
    pub(super) fn begins_to_ask(&mut self, now: Instant) -> bool {
        let usual = match (self.under.is_splitsum, &self.under.digest, self.trouble) {
            (true, Some(_), None) | (false, _, Some(_)) => ASK_EVERY,
            (true, _, _) => ASK_BLIND_EVERY,
            (false, _, None) => TEST_OTHERS_EVERY,
        };
        let gap = match self.trouble {
            Some((since, _)) => usual.min((now - since) / BACK_OFF_DIVISOR),
            None if self.owes_answer() || self.finding().is_some_and(|it| it.awaits_answer) => Duration::ZERO,
            None => usual,
        };
        let is_due = !self.is_asking && self.asked_at.is_none_or(|at| now - at >= gap);
        if is_due {
            (self.asked_at, self.is_asking) = (Some(now), true);
        }
        is_due
    }

    pub(super) fn note(&mut self, outcome: Result<Finding, String>, now: Instant) {
        let (since, failures) = self.trouble.unwrap_or((now, 0));
        let failures = if outcome.is_err() { failures + 1 } else { 0 };
        (self.last, self.is_asking) = (Some(outcome), false);
        self.trouble = (!self.agrees()).then_some((since, failures));
        let is_awaited = self.finding().is_some_and(|it| it.awaits_answer);
        self.awaited_since = is_awaited.then(|| self.awaited_since.unwrap_or(now));
    }

    pub(super) fn failures(&self) -> u32 {
        self.trouble.map_or(0, |(_, failures)| failures)
    }

    fn finding(&self) -> Option<&Finding> {
        self.last.as_ref()?.as_ref().ok()
    }

    /// Whether the Helper has answered for this task, so that the keys at its address are this task's Helper's.
    pub(super) fn is_answered(&self) -> bool {
        self.finding().is_some()
    }

    /// Whether the last answer confirms the task.
    pub(super) fn agrees(&self) -> bool {
        self.finding().is_some_and(|it| it.agreement.differs() != Some(true))
    }

    fn asked_end(&self) -> Option<Time> {
        self.finding().filter(|it| it.status.is_some_and(|status| status.asks_for_end))?.helper_end()
    }

    /// Whether to end the task for good, because the end that the Helper asks for has surely come.
    pub(super) fn must_end(&self, now: Earliest) -> bool {
        !self.under.has_ended && self.asked_end().is_some_and(|end| now.has_passed(end))
    }

    /// Whether the Helper waits to hear that the task has ended here.
    pub(super) fn owes_answer(&self) -> bool {
        self.under.has_ended && self.asked_end().is_some()
    }

    /// The alarm for a hand-over that this Leader cannot answer. It holds past the edge, though the task takes no uploads then.
    pub(super) fn hand_over_alarm(&self, now: Instant) -> Option<(AlarmKind, String)> {
        const DETAIL: &str = "the task's hand-over waits for a node of this Leader that is down or cut off, and uploads get 503 \
                              from its edge on: start that node, or run `splitsum member remove`";
        (now - self.awaited_since? >= ALARM_AFTER).then(|| (AlarmKind::TaskUnconfirmed, DETAIL.into()))
    }

    /// The alarm that a task which is meant to take uploads calls for.
    pub(super) fn alarm(&self, awaits_helper: bool, now: Instant) -> Option<(AlarmKind, String)> {
        let cause = match self.last.as_ref()? {
            Ok(Finding { agreement: Agreement::Differs(difference), .. }) if awaits_helper => {
                format!("{}. Run `splitsum task repair` on the side that is wrong", difference.what)
            }
            Err(cause) if now - self.trouble?.0 >= ALARM_AFTER => cause.clone(),
            _ => return None,
        };
        Some(match awaits_helper {
            true => (
                AlarmKind::TaskUnconfirmed,
                format!("uploads get 503 until the Helper confirms the task: {cause}"),
            ),
            false => {
                (AlarmKind::HelperUnavailable, format!("the Helper does not answer for the task: {cause}"))
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::status::Status;

    fn splitsum() -> Circumstances {
        Circumstances {
            is_splitsum: true,
            digest: Some(HeaderValue::from_static("1")),
            ..Circumstances::default()
        }
    }

    fn secs(secs: u64) -> Duration {
        Duration::from_secs(secs)
    }

    /// How many questions are asked in the tenth minute, if each has this outcome.
    fn questions_a_minute(under: Circumstances, outcome: &Result<Finding, String>) -> usize {
        let (mut dealings, start) = (Dealings::new(under), Instant::now());
        let asks = |&second: &u64| {
            let now = start + secs(second);
            dealings.begins_to_ask(now).then(|| dealings.note(outcome.clone(), now)).is_some()
        };
        (0..600).filter(asks).filter(|&second| second >= 540).count()
    }

    #[test]
    fn a_helper_is_asked_at_a_bounded_rate_however_it_answers() {
        let (sound, down) = (Ok(Finding::of(Agreement::Decrypted)), Err("down".to_string()));
        assert_eq!(questions_a_minute(splitsum(), &sound), 6);
        assert_eq!(questions_a_minute(splitsum(), &down), 20);
        assert_eq!(questions_a_minute(Circumstances { digest: None, ..splitsum() }, &sound), 20);
        assert_eq!(questions_a_minute(Circumstances::default(), &sound), 1);
        assert_eq!(questions_a_minute(Circumstances::default(), &down), 6);
    }

    #[test]
    fn no_length_of_failures_confirms_a_task() {
        let (mut dealings, now) = (Dealings::new(splitsum()), Instant::now());
        dealings.note(Err("400".into()), now);
        assert_eq!(dealings.alarm(true, now), None);
        dealings.note(Err("400".into()), now + secs(86_400));
        assert!(!dealings.agrees());
        let kinds = [true, false].map(|awaits| dealings.alarm(awaits, now + secs(86_400)).unwrap().0);
        assert_eq!(kinds, [AlarmKind::TaskUnconfirmed, AlarmKind::HelperUnavailable]);
    }

    #[test]
    fn a_difference_keeps_a_task_unconfirmed_and_is_named_at_once() {
        let (mut dealings, now) = (Dealings::new(splitsum()), Instant::now());
        dealings.note(Ok(Finding::of(Agreement::of_other_verify_key())), now);
        assert!(!dealings.agrees());
        assert!(dealings.alarm(true, now).unwrap().1.contains("verify_key"));
    }

    #[test]
    fn the_leader_ends_a_task_only_when_asked_to_and_answers_only_once_it_has() {
        let told = |has_ended, asks_for_end| {
            let mut dealings = Dealings::new(Circumstances { has_ended, ..splitsum() });
            let (span, status) =
                (Some([None, Some(Time(100))]), Some(Status { asks_for_end, ..Status::default() }));
            dealings.note(Ok(Finding { span, status, ..Finding::of(Agreement::Decrypted) }), Instant::now());
            [
                dealings.must_end(Earliest(Time(99))),
                dealings.must_end(Earliest(Time(100))),
                dealings.owes_answer(),
            ]
        };
        assert_eq!(told(false, false), [false; 3]);
        assert_eq!(told(false, true), [false, true, false]);
        assert_eq!(told(true, true), [false, false, true]);
    }
}

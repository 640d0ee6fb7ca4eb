//! What a ticket says of its upload, and what follows from that for a later run. Nothing here writes a file or reads a clock.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use dap::{Task, TaskId, Time};
use serde::{Deserialize, Serialize};
use serde_with::{As, DisplayFromStr};

use super::{
    input::{Digest, Input},
    lines::Lines,
    resume::Origin,
};
use crate::print;

/// `--at` as it is by default, which names no time in particular.
pub(super) const NOW: &str = "now";

/// One line of a ticket. Releases up to 0.7.0 wrote it too, without the fields that have a default.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct State {
    /// It comes first, since a ticket is recognised by its start.
    #[serde(with = "As::<DisplayFromStr>")]
    pub origin: Origin,
    /// `--at` as it was typed, since `2h ago` means another time in each run.
    typed_time: String,
    #[serde(with = "As::<DisplayFromStr>")]
    selected: Lines,
    /// Of the measurements on those lines.
    pub digest: Digest,
    /// The lines that need not be sent again.
    #[serde(with = "As::<Option<DisplayFromStr>>")]
    pub accepted: Option<Lines>,
    /// It is not used, but release 0.8.0 takes a line without it for a torn one, and would go back to an earlier state.
    is_settled: bool,
    #[serde(default)]
    pub task: Option<Destination>,
    /// Whether it is certain that no run has stored a line.
    #[serde(default)]
    pub is_unsent: bool,
    /// Whether release 0.8.0 refused a run under this ticket, since it could have been the retry of an upload that had none.
    #[serde(default)]
    pub may_be_retry: bool,
    /// The labels that were given. The slice that they choose depends on the public file.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub public_by: Labels,
}

/// The label for each dimension, in lower case.
pub(super) type Labels = BTreeMap<String, String>;

pub(super) fn labels(given: &[(String, String)]) -> Labels {
    given.iter().map(|(name, label)| (name.to_ascii_lowercase(), label.to_ascii_lowercase())).collect()
}

/// What the reports depend on in a task's public file. Its URLs may change between runs.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Destination {
    pub id: TaskId,
    parameters: serde_json::Value,
}

impl State {
    /// That of a new upload of the `selected` lines, all of which it checks.
    pub(super) fn new(task: &Task, input: &Input, selected: Lines, at: (Time, String)) -> Result<Self> {
        let digest = input.digest(&task.vdaf, &selected, u64::MAX)?;
        ensure!(digest.count > 0, "there is no measurement to upload");
        let parameters = serde_json::to_value((task.draft, &task.vdaf, task.time_precision_secs))?;
        Ok(Self {
            origin: Origin::fresh(at.0),
            typed_time: at.1,
            selected,
            digest,
            accepted: None,
            is_settled: false,
            task: Some(Destination { id: task.id, parameters }),
            is_unsent: true,
            may_be_retry: false,
            public_by: Labels::new(),
        })
    }

    /// Whether it was given these labels, and there are any.
    pub(super) fn has_labels(&self, labels: &Labels) -> bool {
        !labels.is_empty() && self.public_by == *labels
    }

    /// Whether it is known to be for another task or slice than this one.
    fn is_elsewhere(&self, task: &Task) -> bool {
        self.task.as_ref().is_some_and(|it| it.id != task.id)
    }

    /// The state in which the command `asked` carries on this upload, or why that is another upload.
    pub(super) fn continued_by(&self, asked: &Self, task: &Task) -> Result<Self> {
        if self.is_elsewhere(task) {
            ensure!(self.has_labels(&asked.public_by), "it is for another task");
            ensure!(
                self.is_unsent,
                "it began with another public file, in which these labels chose another slice: to finish it, use that file"
            );
        }
        ensure!(
            self.digest == asked.digest,
            "it is for other measurements, {} of them, on lines {}",
            self.digest.count,
            self.lines()
        );
        // No report has its time yet, so a wrong clock or a long outage costs nothing.
        if self.is_unsent {
            return Ok(Self { may_be_retry: self.may_be_retry, ..asked.clone() });
        }
        ensure!(
            self.task.is_none() || self.task == asked.task,
            "the task's file had another draft, vdaf or time_precision when it began"
        );
        ensure!(
            asked.typed_time == NOW || self.has_time_of(asked, task),
            "it is for another time, {}",
            print::time(self.origin.at)
        );
        // The first run's lines may include some that were empty then, and that this run has not checked.
        Ok(Self { task: asked.task.clone(), selected: asked.selected.clone(), ..self.clone() })
    }

    /// Whether `input` has this upload's measurements, on their lines.
    pub(super) fn is_in(&self, task: &Task, input: &Input) -> bool {
        input.digest(&task.vdaf, &self.selected, self.digest.count).is_ok_and(|it| it == self.digest)
    }

    /// The lines that no run is known to have had accepted.
    pub(super) fn lines_left(&self) -> Lines {
        self.accepted.iter().fold(self.lines(), Lines::without)
    }

    /// All of its lines.
    pub(super) fn lines(&self) -> Lines {
        self.selected.up_to(self.digest.last_line)
    }

    fn has_time_of(&self, other: &Self, task: &Task) -> bool {
        self.typed_time == other.typed_time
            || task.bucket_of(self.origin.at) == task.bucket_of(other.origin.at)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// A task for a count, with buckets of an hour.
    pub(in super::super) fn task() -> Task {
        let task = serde_json::json!({
            "id": TaskId([1; 32]), "name": "t", "draft": 9, "vdaf": "count", "leader_url": "https://l/",
            "helper_url": "https://h/", "time_precision_secs": 3600, "min_batch_size": 3,
        });
        serde_json::from_value(task).unwrap()
    }

    /// The input with a line for each digit, and a new upload of all of it.
    pub(in super::super) fn asked(digits: &str, hour: u64, typed: &str) -> (Input, State) {
        let input = Input::of_arguments(&Vec::from_iter(digits.chars().map(String::from)));
        let state = State::new(&task(), &input, "1-".parse().unwrap(), (Time(hour * 3600), typed.into()));
        (input, state.unwrap())
    }

    fn begun(digits: &str, hour: u64, typed: &str) -> State {
        State { is_unsent: false, ..asked(digits, hour, typed).1 }
    }

    #[test]
    fn only_the_same_lines_continue_an_upload_and_they_keep_its_seed_and_time() {
        let first = begun("10", 5, "2h ago");
        for (digits, hour, typed, continues) in [
            ("10", 5, "18000", true),
            ("10", 900, "2h ago", true),
            ("10", 0, NOW, true),
            ("10", 6, "21600", false),
            ("101", 5, "2h ago", false),
            ("01", 5, "2h ago", false),
            (" 10", 5, "2h ago", false),
            ("1", 5, "2h ago", false),
        ] {
            let again = first.continued_by(&asked(digits, hour, typed).1, &task());
            assert_eq!(again.ok().map(|it| it.origin), continues.then_some(first.origin), "{digits} {typed}");
        }
    }

    #[test]
    fn another_task_or_other_parameters_do_not_continue_an_upload_but_another_url_does() {
        let (first, (input, _)) = (begun("1", 5, NOW), asked("1", 5, NOW));
        for (task, continues) in [
            (Task { id: TaskId([2; 32]), ..task() }, false),
            (Task { time_precision_secs: 60, ..task() }, false),
            (Task { leader_url: "https://new/".into(), ..task() }, true),
        ] {
            let asked = State::new(&task, &input, "1-".parse().unwrap(), (Time(0), NOW.into())).unwrap();
            assert_eq!(first.continued_by(&asked, &task).is_ok(), continues);
        }
    }

    #[test]
    fn the_same_labels_continue_an_upload_in_another_slice_only_if_it_has_stored_nothing() {
        let other = Task { id: TaskId([2; 32]), ..task() };
        let given = |label: &str| labels(&[("country".into(), label.into())]);
        for (is_unsent, label, continues) in [(true, "fr", true), (true, "DE", false), (false, "FR", false)] {
            let (input, first) = asked("1", 5, NOW);
            let first = State { is_unsent, public_by: given("FR"), ..first };
            let again = State::new(&other, &input, "1-".parse().unwrap(), (Time(0), NOW.into())).unwrap();
            let again = State { public_by: given(label), ..again };
            assert_eq!(first.continued_by(&again, &other).is_ok(), continues, "{is_unsent} {label}");
        }
    }

    #[test]
    fn an_upload_that_has_stored_nothing_takes_the_next_runs_time_but_no_other_lines() {
        let (_, first) = asked("1", 9000, NOW);
        assert_eq!(first.continued_by(&asked("1", 5, NOW).1, &task()).unwrap().origin.at, Time(5 * 3600));
        assert!(first.continued_by(&asked("0", 5, NOW).1, &task()).is_err());
    }

    #[test]
    fn a_retry_sends_no_line_that_it_leaves_out_though_the_first_run_selected_it() {
        let (first, (input, _)) = (begun("1 1", 5, NOW), asked("111", 5, NOW));
        let retry = State::new(&task(), &input, "1,3".parse().unwrap(), (Time(0), NOW.into())).unwrap();
        assert_eq!(first.continued_by(&retry, &task()).unwrap().lines_left().to_string(), "1,3");
    }
}

//! The Leader's half of launching tasks under an [agreement](crate::wire::agreement).
//!
//! The Helper admits a task before the Leader adds it, so a refusal leaves nothing behind here.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use dap::{SliceName, TaskId};
use serde::{Deserialize, Serialize};
use state::control::{ClusterMetadata, Launch, LaunchTasks, Partner, PartnerKey, Room};

use super::client::{HelperClient, PeerError};
use crate::{
    deriver::Deriver,
    wire::{
        agreement::{Admissions, Asked, MAX_TASKS, Question},
        status::leader_id,
    },
};

/// How long each of the Helper's addresses has. An admin call has time to try a second.
const TIMEOUT: Duration = Duration::from_secs(4);

const HAS_ANOTHER_ID: &str = "the Helper has another ID for it, so it has an older task of this name, or runs a release that \
                              lacks one of its parameters";
const AWAITS_MOVE: &str =
    "it was moved under this agreement here, and the Helper's operator has yet to run `task move` too";

/// What becomes of one task of a launch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// One of the operators lacked it.
    New(TaskId),
    /// Both had it.
    Known(TaskId),
    /// One of them does not take it, for this reason.
    Refused(String),
}

impl Verdict {
    /// The task's ID, unless it is refused.
    pub fn id(&self) -> Option<TaskId> {
        match *self {
            Self::New(id) | Self::Known(id) => Some(id),
            Self::Refused(_) => None,
        }
    }
}

/// A launch that the Helper has answered.
pub struct Offered {
    /// One for each task.
    pub verdicts: Vec<Verdict>,
    /// The new ones that only this cluster lacked. In a trial, those have their room at the Helper already.
    pub helper_had: BTreeSet<TaskId>,
    /// How many more the Helper takes.
    pub room: Room,
    /// What this cluster's control must now be told. It has the tasks that were not refused, in order, or none in a trial.
    pub command: LaunchTasks,
}

/// Offers tasks to Helpers.
pub struct Launcher {
    client: Arc<HelperClient>,
    deriver: Deriver,
}

impl Launcher {
    pub(crate) fn new(client: &Arc<HelperClient>) -> Self {
        Self { client: client.clone(), deriver: Deriver::new(&client.core) }
    }

    /// Has a partner with an agreement delete all of its tasks that have been deleted here.
    pub async fn tell_deletions(
        &self,
        metadata: &ClusterMetadata,
        partner: PartnerKey,
    ) -> Result<(), PeerError> {
        let deleted = Vec::from_iter(metadata.deleted.of_partner_since(partner, 0).map(|(_, id)| id));
        for ids in deleted.chunks(MAX_TASKS) {
            let question = Question::Delete(leader_id(&metadata.identity), ids.into());
            self.client.ask_partner::<()>(&metadata.partners[&partner], question, TIMEOUT).await?;
        }
        Ok(())
    }

    /// Has a `partner` admit those of the tasks that both operators take, or in a trial only say which those are.
    /// `slices` has how many there are to be of each sliced task, by the name and version that they share.
    pub async fn offer(
        &self,
        metadata: &ClusterMetadata,
        partner: &Partner,
        launches: Vec<Launch>,
        slices: &BTreeMap<String, u64>,
        is_trial: bool,
    ) -> Result<Offered, PeerError> {
        let core = &self.client.core;
        let agreement = partner.agreement.as_ref().expect("only a partner with an agreement takes launches");
        let (mut verdicts, mut places, mut judged) = (Vec::new(), Vec::new(), Vec::new());
        for (place, launch) in launches.into_iter().enumerate() {
            verdicts.push(match metadata.judge_launch(agreement.id, &launch) {
                Ok(key) => {
                    let held = key.map(|key| metadata.tasks[&key].settings.task.id);
                    places.push(place);
                    judged.push((launch, held));
                    Verdict::Refused("the Helper has not answered".into())
                }
                Err(declined) => Verdict::Refused(declined.0),
            });
        }
        let mut command = self.deriver.complete(core, agreement, judged, is_trial.then_some(metadata)).await;
        let outcomes = metadata.rehearse(command.clone());
        let mut offered = Vec::new();
        for ((place, outcome), task) in places.into_iter().zip(outcomes).zip(command.tasks.drain(..)) {
            match outcome {
                Ok(()) => offered.push((place, task)),
                Err(declined) => verdicts[place] = Verdict::Refused(declined.0),
            }
        }
        let text = |launch: &Launch| {
            let slices = slices.get(&SliceName::of(&launch.task.name).whole()).copied();
            serde_json::to_string(&Asked { launch: launch.clone(), slices }).expect("a task is plain data")
        };
        let tasks = offered.iter().map(|(_, (launch, _))| text(launch)).collect();
        let Admissions { tasks: admitted, room } =
            self.client.ask_partner(partner, Question::Launch { tasks, is_trial }, TIMEOUT).await?;
        let (mut admitted, mut helper_had) = (admitted.into_iter(), BTreeSet::new());
        let is_limited = metadata.format.has(state::Capability::Format8);
        for (place, (launch, verify_key)) in offered {
            let (id, held) = (launch.task.id, metadata.tasks.with_id(&launch.task.id));
            let was_moved =
                held.is_some_and(|(_, it)| it.settings.verify_key.expose() != verify_key.expose());
            let keeps_otherwise_after_end = held.zip(core.now()).is_some_and(|((_, it), now)| {
                it.has_ended(now) && it.keep_results_secs != launch.keep_results_secs
            });
            verdicts[place] = match admitted.next() {
                None => break,
                // A Helper refuses only a task that it lacks, as one that it has deleted. The results here still get their retention.
                Some(Err(_)) if keeps_otherwise_after_end => Verdict::Known(id),
                // The Helper's words go to a terminal.
                Some(Err(cause)) => Verdict::Refused(cause.replace(char::is_control, " ")),
                Some(Ok(Some(other))) if other != id => Verdict::Refused(HAS_ANOTHER_ID.into()),
                // A launch would give the Helper a second task of this name, which would bar the move.
                Some(Ok(None)) if was_moved => Verdict::Refused(AWAITS_MOVE.into()),
                // Control lets it pass only as a task that it may have forgotten, and the Helper would have such a one.
                Some(Ok(None))
                    if is_limited
                        && held.is_none()
                        && let Err(cause) = launch.check_new_sums() =>
                {
                    Verdict::Refused(cause.into())
                }
                Some(Ok(Some(_))) if held.is_some() => Verdict::Known(id),
                Some(Ok(at_helper)) => {
                    helper_had.extend(at_helper);
                    Verdict::New(id)
                }
            };
            if !is_trial && !matches!(verdicts[place], Verdict::Refused(_)) {
                command.tasks.push((launch, verify_key));
            }
        }
        if !command.tasks.is_empty() {
            // A start is counted from this time, so it must not be from before the wait for the Helper.
            command.now = core.steady_time().await;
        }
        Ok(Offered { verdicts, helper_had, room, command })
    }
}

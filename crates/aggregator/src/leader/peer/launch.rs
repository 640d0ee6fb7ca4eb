//! The Leader's half of launching tasks under an [agreement](crate::agreement).
//!
//! The Helper admits a task before the Leader adds it, so a refusal leaves nothing behind here.

use std::{sync::Arc, time::Duration};

use dap::TaskId;
use serde::{Deserialize, Serialize};
use state::control::{ClusterMetadata, Launch, LaunchTasks, Partner, Room};

use super::client::{HelperClient, PeerError};
use crate::agreement::{self, Admissions, Deriver, Question, steady_time};

/// How long each of the Helper's addresses has. An admin call has time to try a second.
const TIMEOUT: Duration = Duration::from_secs(4);

/// What becomes of one task of a launch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// One of the operators lacked it. In a trial, it may have no ID yet.
    New(Option<TaskId>),
    /// Both had it.
    Known(TaskId),
    /// One of them does not take it, for this reason.
    Refused(String),
}

/// A launch that the Helper has answered.
pub struct Offered {
    /// One for each task.
    pub verdicts: Vec<Verdict>,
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

    /// Has a `partner` admit those of the tasks that both operators take, or in a trial only say which those are.
    pub async fn offer(
        &self,
        metadata: &ClusterMetadata,
        partner: &Partner,
        launches: Vec<Launch>,
        is_trial: bool,
    ) -> Result<Offered, PeerError> {
        let core = &self.client.core;
        let agreement = partner.agreement.as_ref().expect("only a partner with an agreement takes launches");
        let judged = Vec::from_iter(launches.into_iter().map(|launch| {
            let key = metadata.judge_launch(agreement.id, &launch).map_err(|declined| declined.0)?;
            Ok((launch, key.map(|key| metadata.tasks[&key].settings.task.id)))
        }));
        let taken = || judged.iter().flatten();
        let text = |(launch, _): &(Launch, _)| serde_json::to_string(launch).expect("a task is plain data");
        let question = Question::Launch { tasks: taken().map(text).collect(), is_trial };
        let new = taken().filter(|(_, held)| held.is_none() && !is_trial).map(|(launch, _)| launch.clone());
        let (admissions, completed) = tokio::join!(
            self.client.ask_partner::<Admissions>(partner, question, TIMEOUT),
            self.deriver.complete(core, agreement, new.collect()),
        );
        let Admissions { tasks: admitted, room } = admissions?;
        let (mut admitted, mut completed) = (admitted.into_iter(), completed.into_iter());
        let mut tasks = Vec::new();
        let conclude = |judged: Result<(Launch, Option<TaskId>), String>| {
            let (mut launch, held) = judged?;
            let own = held.or_else(|| Some(completed.next()?.0.task.id));
            let verdict =
                compare(held.is_some(), own, admitted.next().ok_or("the Helper has not answered")??)?;
            if let Some(id) = own.filter(|_| !is_trial) {
                launch.task.id = id;
                let key = agreement::verify_key(agreement, &launch.task);
                tasks.push((launch, key));
            }
            Ok(verdict)
        };
        // A refusal's words may be the Helper's, and go to a terminal.
        let refuse = |cause: String| Verdict::Refused(cause.replace(char::is_control, " "));
        let verdicts = judged.into_iter().map(conclude).map(|it| it.unwrap_or_else(refuse)).collect();
        let now = if tasks.is_empty() { None } else { steady_time(core).await };
        Ok(Offered { verdicts, room, command: LaunchTasks { agreement: agreement.id, tasks, now } })
    }
}

/// The verdict on a task that has these IDs at the two operators, as far as they are known.
fn compare(is_held: bool, own: Option<TaskId>, helpers: Option<TaskId>) -> Result<Verdict, String> {
    match own.zip(helpers) {
        Some((own, helpers)) if own != helpers => Err(
            "the Helper has another ID for it, so it has an older task of this name, or runs a release that lacks one \
             of its parameters"
                .into(),
        ),
        Some((id, _)) if is_held => Ok(Verdict::Known(id)),
        _ => Ok(Verdict::New(own.or(helpers))),
    }
}

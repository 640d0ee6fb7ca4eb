//! Writing each admin change to control's audit log, and reading that.

use std::{any::Any, collections::BTreeSet};

use admin::api::{self, Call};
use aggregator::wire::agreement::MAX_TASKS;
use serde_json::Value;
use state::{
    Capability, GroupId,
    control::{AuditEntry, Launch, RecordCall, RecordOutcome},
};
use tokio::time::timeout;

use super::{ApiError, Outcome, REFRESH_TIMEOUT, Session};

/// The fields that say what a call is about.
const OBJECT_FIELDS: &[&str] = &["partner", "task", "tasks", "name", "id", "ids"];
/// The other fields whose text or list is recorded. Any that is not named may hold a secret.
const PUBLIC_FIELDS: &[&str] = &[
    "to",
    "job",
    "change",
    "software",
    "leader_url",
    "helper_url",
    "addresses",
    "address",
    "zone",
    "allow_early",
];
/// Stands for a text that may be secret.
const HIDDEN: &str = "(not recorded)";
/// The outcome of a call that has succeeded.
pub(super) const DONE: &str = "done";
/// The longest text in an entry.
const MAX_CHARS: usize = 2000;

/// What the log says of a call's arguments.
#[derive(Default)]
pub(super) struct Summary {
    objects: Vec<String>,
    details: Vec<String>,
    /// The tasks that a call about many of them changes. None is left out, however many they are.
    tasks: Vec<String>,
}

impl Summary {
    fn of(call: &impl Call) -> Self {
        let mut summary = Self::default();
        summary.add("", &serde_json::to_value(call).unwrap_or_default());
        summary
    }

    /// The summary of the same call for each of these tasks.
    pub(super) fn about(self, tasks: &[dap::TaskId]) -> Self {
        Self { objects: Vec::new(), tasks: tasks.iter().map(ToString::to_string).collect(), ..self }
    }

    fn add(&mut self, field: &str, value: &Value) {
        let is_public = OBJECT_FIELDS.contains(&field) || PUBLIC_FIELDS.contains(&field);
        let text = match value {
            Value::Object(fields) => match serde::Deserialize::deserialize(value) {
                Ok(public_key) => admin::setup::collector_fingerprint(&public_key),
                Err(_) => return fields.iter().for_each(|(field, value)| self.add(field, value)),
            },
            Value::Array(_) if field == "id" => return,
            Value::Array(items) if is_public => {
                return items.iter().for_each(|it| self.add(field, it));
            }
            Value::Array(items) => {
                return items.iter().filter(|it| it.is_object()).for_each(|it| self.add(field, it));
            }
            Value::String(text) if is_public => text.clone(),
            Value::String(_) => HIDDEN.into(),
            Value::Null if OBJECT_FIELDS.contains(&field) => return,
            scalar => scalar.to_string(),
        };
        match field {
            "partner" => self.objects.insert(0, text),
            _ if OBJECT_FIELDS.contains(&field) => self.objects.push(text),
            _ => self.details.push(format!("{field}={text}")),
        }
    }
}

/// A caller's text as one line of bounded length, which does nothing to a terminal.
fn tamed(text: &str) -> String {
    let may_hold_password = |word: &str| word.contains(':') && word.contains(['@', '?']);
    let text =
        Vec::from_iter(text.split(' ').map(|word| if may_hold_password(word) { HIDDEN } else { word }))
            .join(" ");
    let mut chars = text.chars().map(|c| if c.is_control() { char::REPLACEMENT_CHARACTER } else { c });
    let kept = String::from_iter(chars.by_ref().take(MAX_CHARS));
    if chars.next().is_some() { kept + "…" } else { kept }
}

impl Session<'_> {
    /// A token's name has no space, so none can pass for one of the others.
    fn caller(&self, call: &str) -> String {
        match (call, self.grant()) {
            (api::ResetAdmin::NAME, _) => format!("node {}'s keys", self.node.id.0),
            (api::Join::NAME, _) => "an invitation".into(),
            (_, Some(grant)) => grant.name.clone(),
            (_, None) => format!("admin {:08x}", self.token.id()),
        }
    }

    /// A launch lists a whole task file, of which most is as it was. So only the tasks that it changes are recorded.
    pub(super) fn summarize<C: Call>(&self, call: &C) -> Summary {
        let (metadata, any): (_, &dyn Any) = (&self.cache.metadata, call);
        let (partner, tasks) = if let Some(api::LaunchTasks { partner, tasks, .. }) = any.downcast_ref() {
            let agreement = metadata.partner_named(partner).ok().and_then(|(_, it)| it.agreement.as_ref());
            let changes = |launch: &Launch| {
                let Some(key) = metadata.judge_launch(agreement?.id, launch).ok()? else { return Some(true) };
                let held = &metadata.tasks[&key];
                let now = self.node.now()?;
                let ends_sooner = |secs| held.ends_at.is_none_or(|end| now.plus(secs) < end);
                Some(
                    held.keep_results_secs != launch.keep_results_secs
                        || launch.ends_after_secs.is_some_and(ends_sooner),
                )
            };
            let changed = tasks.iter().take(MAX_TASKS).filter(|it| changes(it) == Some(true));
            (partner, Vec::from_iter(changed.map(|it| it.task.name.clone())))
        } else if let Some(api::RetireTasks { partner, tasks }) = any.downcast_ref() {
            let keys = BTreeSet::from_iter(tasks.iter().filter_map(|id| metadata.tasks.key_of(id)));
            (partner, keys.iter().map(|key| metadata.tasks[key].settings.task.id.to_string()).collect())
        } else {
            // Commands send IDs. A name says more, if no other task has it and it is not about to be freed.
            let frees_name = [api::DeleteTask::NAME, api::WithdrawTask::NAME].contains(&C::NAME);
            let name_of = |id: &String| {
                let name = &metadata.tasks.with_id(&id.parse().ok()?)?.1.settings.task.name;
                (!frees_name && metadata.tasks.named(name).count() == 1).then(|| name.clone())
            };
            let summary = Summary::of(call);
            let objects = summary.objects.iter().map(|it| name_of(it).unwrap_or(it.clone())).collect();
            return Summary { objects, ..summary };
        };
        Summary { objects: vec![partner.clone()], details: Vec::new(), tasks }
    }

    /// Serves a call once the audit log has it, and then records its outcome. `serve` gives a reply, and the words for that.
    pub(super) async fn audited<T>(
        &self,
        call: &str,
        Summary { objects, details, tasks }: Summary,
        serve: impl Future<Output = Outcome<(T, String)>>,
    ) -> Outcome<T> {
        if !self.node.can(Capability::Audit) {
            return Ok(serve.await?.0);
        }
        let objects = Some(objects.join(", ")).filter(|text| !text.is_empty());
        let entry = AuditEntry {
            time: self.now()?,
            caller: self.caller(call),
            call: call.into(),
            object: Vec::from_iter(objects.iter().chain(&tasks).map(|it| tamed(it))).join(", "),
            details: tamed(&details.join(" ")),
            outcome: None,
        };
        let number = self.node.propose(GroupId::CONTROL, &RecordCall(entry)).await?;
        let reply = serve.await;
        let outcome = tamed(&match &reply {
            Ok((_, words)) => words.clone(),
            Err(ApiError(status, cause)) if status.is_server_error() => format!("unfinished: {cause}"),
            Err(ApiError(_, cause)) => format!("refused: {cause}"),
        });
        // The change stands even if this fails, so its caller must still hear of it.
        _ = timeout(REFRESH_TIMEOUT, self.node.propose(GroupId::CONTROL, &RecordOutcome { number, outcome }))
            .await;
        Ok(reply?.0)
    }

    pub(super) async fn audit(&self, call: api::ReadAudit) -> Outcome<api::AuditPage> {
        self.require_fresh()?;
        Ok(self.node.read(GroupId::CONTROL, &call).await?)
    }
}

#[cfg(test)]
mod tests {
    use dap::Secret;
    use state::control::TokenHash;

    use super::*;

    #[test]
    fn a_summary_has_no_text_or_bytes_of_a_field_that_is_not_known_to_be_public() {
        let import =
            api::ImportKey { id: 7, secret: Secret::new([77; 32]), replace: true, no_task_moved: false };
        let Summary { objects, mut details, .. } = Summary::of(&import);
        details.sort();
        assert_eq!(objects, ["7"]);
        assert_eq!(details, ["no_task_moved=false", "replace=true", "secret=(not recorded)"]);
        let rotation =
            api::RotateToken { task: Some("t".into()), token: TokenHash([77; 32]), overlap_secs: 5 };
        let Summary { objects, details, .. } = Summary::of(&rotation);
        assert_eq!([objects, details], [["t"], ["overlap_secs=5"]]);
    }

    #[test]
    fn a_callers_text_cannot_forge_a_line_fill_the_log_or_leave_a_password_there() {
        assert_eq!(tamed("bad https://me:password@host/"), "bad (not recorded)");
        assert_eq!(tamed("a\n\u{1b}b"), "a\u{fffd}\u{fffd}b");
        assert_eq!(tamed(&"é".repeat(1 << 20)).chars().count(), MAX_CHARS + 1);
    }
}

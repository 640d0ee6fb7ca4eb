//! Writing a partner's launches to the Helper's audit log, since they change its tasks as an admin call would.

use state::{
    Capability, GroupId,
    control::{AuditEntry, ClusterMetadata, Declined, LaunchTasks, RecordCall, RecordOutcome},
};

use crate::{core::Core, error::TransientError};

/// Proposes a `launch` once the log has it, and then records its outcome. Its tasks have been judged, so their names are fit to show.
pub(super) async fn propose(
    core: &Core,
    metadata: &ClusterMetadata,
    launch: &LaunchTasks,
) -> Result<Vec<Result<(), Declined>>, TransientError> {
    let partner =
        metadata.agreement(launch.agreement).and_then(|(key, _)| metadata.partners[&key].name.as_deref());
    let Some(partner) = partner.filter(|_| core.can(Capability::Audit)) else {
        return core.propose_idempotent(GroupId::CONTROL, launch).await;
    };
    let names = launch.tasks.iter().map(|(it, _)| &*it.task.name);
    let entry = AuditEntry {
        time: core.now().ok_or(TransientError::Starting)?,
        // A token's name has no space, so none can pass for this.
        caller: format!("partner {partner}"),
        call: "launch-tasks".into(),
        object: Vec::from_iter([partner].into_iter().chain(names)).join(", "),
        details: String::new(),
        outcome: None,
    };
    let number = core.propose(GroupId::CONTROL, &RecordCall(entry)).await?;
    let outcomes = core.propose_idempotent(GroupId::CONTROL, launch).await?;
    let outcome = match outcomes.iter().filter(|it| it.is_err()).count() {
        0 => "done".into(),
        refused => format!("done, but for {refused} that were refused"),
    };
    // The launch stands even if this fails, so the partner must still hear of it.
    _ = core.propose(GroupId::CONTROL, &RecordOutcome { number, outcome }).await;
    Ok(outcomes)
}

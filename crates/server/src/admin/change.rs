//! How a call changes control: always under a [`Guard`], so that it has no effect once its caller may have gone.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use http::StatusCode;
use state::{
    Capability, Command, GroupId,
    control::{AdminCall, ClusterMetadata, Guard, Guarded, Unmet},
};

use super::{ApiError, NOT_AN_ADMIN, Outcome, Session};

impl Session<'_> {
    /// Serves a call that changes something, if it names the latest revision. Whatever its answer, earlier calls are then over.
    pub(super) async fn in_turn(&self, call: impl Future<Output = Outcome<Bytes>>) -> Outcome<Bytes> {
        self.require_fresh()?;
        // Control checks this too, but a call may go to a lane first.
        let named = self.named_call()?.revision;
        if named != self.node.admin_revision(Some(self.token)).await? {
            return Err(Unmet::Revision.into());
        }
        let outcome = call.await;
        if !self.has_changed.load(Relaxed) && !matches!(&outcome, Err(error) if error.0.is_server_error()) {
            self.end_earlier_calls().await?;
        }
        outcome
    }

    /// The call, if it may change anything.
    pub(super) fn named_call(&self) -> Outcome<AdminCall> {
        let cause = "this command is older than the node: run a newer version. Or else a proxy has dropped its If-Match or splitsum-format header";
        self.call.ok_or_else(|| ApiError::invalid(cause))
    }

    /// Moves the revision on, and changes nothing else. It fails if another call has come first.
    pub(super) async fn end_earlier_calls(&self) -> Outcome<()> {
        if self.node.can(Capability::AdminRevisions) {
            self.node.propose(GroupId::CONTROL, &Guarded { guard: self.guard(), command: None }).await??;
            self.has_changed.store(true, Relaxed);
        }
        Ok(())
    }

    /// Proposes a command to control, which applies it only if the session's token is still in force, and no other call
    /// has come since this one began.
    pub(super) async fn propose_as_admin<C: Command>(&self, command: &C) -> Outcome<C::Reply> {
        Ok(self.propose_for(None, command).await??)
    }

    /// Proposes the command that `make` derives from control's metadata, so that it applies only to that very metadata.
    /// If that changes meanwhile, the command is made again. The call's timeout ends that.
    pub(super) async fn decide<C: Command>(
        &self,
        make: impl Fn(&ClusterMetadata) -> Outcome<C>,
    ) -> Outcome<C::Reply> {
        loop {
            let newer = self.node.read_metadata(Some(&self.cache.metadata)).await?;
            let metadata = newer.as_ref().unwrap_or(&self.cache.metadata);
            match self.propose_for(Some(metadata.version), &make(metadata)?).await? {
                Err(Unmet::Version) => {}
                outcome => return Ok(outcome?),
            }
        }
    }

    async fn propose_for<C: Command>(
        &self,
        version: Option<u64>,
        command: &C,
    ) -> Outcome<Result<C::Reply, Unmet>> {
        let outcome = self.node.propose_guarded(Guard { version, ..self.guard() }, command).await?;
        self.has_changed.fetch_or(outcome.is_ok(), Relaxed);
        Ok(outcome)
    }

    fn guard(&self) -> Guard {
        // Format 5 cannot tell a call's own first command from another call's.
        let names_revision = self.node.can(Capability::AdminRevisions) || !self.has_changed.load(Relaxed);
        Guard { token: Some(self.token), call: self.call.filter(|_| names_revision), version: None }
    }
}

impl From<Unmet> for ApiError {
    fn from(unmet: Unmet) -> Self {
        match unmet {
            Unmet::Token => Self::unauthorized(NOT_AN_ADMIN),
            Unmet::Revision | Unmet::Version => {
                Self(StatusCode::PRECONDITION_FAILED, "another change has come first".into())
            }
        }
    }
}

//! The cluster itself: its members, placement, keys and tokens, and the envelope and record of each admin change.

mod audit;
mod condition;
mod grants;
mod guard;
mod keys;
mod members;
mod placement;
pub(super) mod tokens;
mod tries;

pub(crate) use self::{audit::Audit, guard::LatestCalls};
pub use self::{
    audit::{
        AuditEntry, AuditPage, EarlierCollector, ReadAudit, ReadEarlierCollectors, RecordCall, RecordOutcome,
    },
    condition::IfUnchanged,
    grants::{ChangeGrants, Grant},
    guard::{AdminCall, AdminRevision, Guard, Guarded, ReadAdminRevision, Unmet},
    keys::{
        CloseKey, HoldKey, ImportKey, ImportXWingKey, Key, KeyState, KeyUsage, NoteKeyUse, NoteKeyUseAt,
        NumberFirstKey, ReopenKey, RotateKey, RotateKeyAvoiding, RotateKeyPair, ScheduleKeys,
    },
    members::{
        AreInvitationsDated, Authority, DateInvitations, Drain, Invite, IsInvited, Join, JoinWithKey,
        KeepMembers, KeyPin, Member, Remove, RemoveReleased, Roster, STILL_MOVING, STILL_PLACED,
    },
    placement::{
        Arrange, ArrangeAroundControl, Copies, Group, Placement, ReturnOrder, SetCopies, Settled, Stage,
        TakeOrder,
    },
    tokens::{AsAdmin, Bearer, KeepTokens, RotateToken, RotateTokenUnlessOvertaken, SuspendTokens},
    tries::{NoteTry, Try, UnlessRetried},
};

pub(super) const HANDLERS: &[super::Handler] = &[
    audit::HANDLER,
    grants::HANDLER,
    keys::HANDLER,
    members::HANDLER,
    placement::HANDLER,
    tokens::HANDLER,
    tries::HANDLER,
];

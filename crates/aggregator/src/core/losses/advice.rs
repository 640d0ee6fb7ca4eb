//! What an operator should do about each reason for which reports are lost.

use dap::Reason;
use state::refusals::RefusalReason;

/// The likely cause of many refusals or rejections for `reason`, and its remedy.
pub(super) fn advice(reason: RefusalReason) -> &'static str {
    match reason {
        RefusalReason::Report(reason) => match reason {
            Reason::BatchCollected => {
                "their batches are closed, so collect later, or check the clients' clocks"
            }
            Reason::ReportReplayed => "their IDs were used before, so check how clients make them",
            Reason::ReportDropped => {
                "they are too old, so check the clients' clocks and what holds reports up"
            }
            Reason::ReportTooEarly => {
                "they are dated ahead, so check the clients' and both operators' clocks"
            }
            Reason::OutdatedConfig | Reason::HpkeUnknownConfigId => {
                "clients use an HPKE key that is closed or unknown, so import it or give them the current one"
            }
            Reason::HpkeDecryptError => {
                "check that clients have the right HPKE keys, and that clients and both operators have the same \
                 task, down to its URLs"
            }
            Reason::VdafVerifyError => {
                "check that clients and both operators have the same VDAF parameters, and both operators the same \
                 verify key"
            }
            Reason::InvalidMessage => "check that clients use the task's draft and VDAF parameters",
            Reason::TaskExpired | Reason::TaskNotStarted => {
                "check that both operators agree on when the task starts and ends"
            }
            Reason::BatchSaturated => "the Helper limits the size of a batch, so ask its operator",
        },
        RefusalReason::TooLarge => "check that clients use the task's VDAF parameters, and send less at once",
        RefusalReason::TooSlow => "check the network, and any proxy in front of the node",
        RefusalReason::WrongProtocol => "check that clients use the task's draft, URL and content type",
        RefusalReason::Unavailable => "look for a full disk or a group without a leader, or else add nodes",
    }
}

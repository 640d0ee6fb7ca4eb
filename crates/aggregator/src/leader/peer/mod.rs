//! The Leader's dealings with the other operator.
//!
//! [`client`] sends requests to a task's Helper, if need be by a [`detour`]. [`addresses`] says where, and [`deferrals`]
//! how long to poll.
//! [`prober`] sends it test jobs, which risk no report, and [`exchange`] asks a splitsum Helper for its status. An
//! [`examination`] uses both.
//! [`finding`] judges the answers, [`contact`] and [`body_limit`] remember them for this node's jobs, and [`remedy`] says who must mend
//! a difference. [`own_report`] finds a wrong verify key at other software.
//! On control's leader, [`watch`] confirms and ends tasks as [`dealings`] decides, and has [`keys`] find those that the Helper
//! has lost. While the link is down, [`public_url`] does that.
//! For a Helper with an agreement, [`partner_watch`] does all that in one exchange, by an [`agenda`], and [`launch`] offers it tasks.
//! [`forgotten`] finds what is lost of a task that such a Helper no longer has.

mod addresses;
mod agenda;
pub(crate) mod body_limit;
pub(crate) mod client;
pub(crate) mod contact;
mod dealings;
mod deferrals;
pub(crate) mod detour;
pub(crate) mod examination;
mod exchange;
pub(crate) mod finding;
mod forgotten;
pub(crate) mod greeting;
mod keys;
pub(crate) mod launch;
mod own_report;
mod partner_watch;
pub(crate) mod prober;
mod public_url;
mod releases;
mod remedy;
pub(crate) mod watch;
mod ways;

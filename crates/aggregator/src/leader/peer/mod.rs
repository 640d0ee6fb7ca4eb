//! The Leader's dealings with the other operator.
//!
//! [`client`] sends requests to a task's Helper, if need be by a [`detour`]. [`addresses`] says where, and [`deferrals`]
//! how long to poll.
//! [`prober`] sends it test jobs, which risk no report, and
//! [`contact`] and [`body_limit`] remember what those have shown. [`remedy`] says who must mend a difference, and
//! [`span`] learns when each task starts and ends at the Helper, and has [`keys`] find those that it has lost.
//! [`lone_watch`] listens for ends while control is down.

mod addresses;
pub(crate) mod body_limit;
pub(crate) mod client;
pub(crate) mod contact;
mod deferrals;
pub(crate) mod detour;
mod keys;
pub(crate) mod lone_watch;
pub(crate) mod prober;
mod remedy;
pub(crate) mod span;
mod ways;

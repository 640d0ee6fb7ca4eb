//! Making one call for many tasks, such as the slices of one.

use dap::TaskId;
use serde::{Deserialize, Serialize};

use super::Call;

/// The most tasks that one call is made for.
pub const MAX_EACH: usize = 500;

/// A call whose `task` is the first of several that it is to be made for.
#[derive(Serialize, Deserialize)]
pub struct ForEach<C> {
    /// All of those tasks.
    pub each: Vec<TaskId>,
    /// The call for the first.
    #[serde(flatten)]
    pub call: C,
}

/// What has become of a [`ForEach`]. A node stops when its time or its reply runs out, and the rest must be asked for again.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum Outcomes<R> {
    /// The first few tasks' outcomes.
    Several {
        /// The reply for each, or why it was refused.
        each: Vec<Result<R, String>>,
    },
    /// The first task's reply, from a node of 0.8.0.
    First(R),
}

impl<C: Call> Call for ForEach<C> {
    const NAME: &str = C::NAME;
    type Reply = Outcomes<C::Reply>;
}

//! Tools that exercise running clusters from outside.

pub mod check;
pub mod faults;
pub mod fleet;
pub mod history;
pub mod leaks;
pub mod local;
pub mod run;
pub mod scenario;
mod system;

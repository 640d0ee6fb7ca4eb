//! Which of a task's settings an operator may still correct.
//!
//! A report's verifier share is its measurement share under a mask that follows from the verify key and the VDAF. A
//! Helper that has seen two such shares of one report can cancel the mask. So those two never change at a Leader that
//! may have sent a report, whatever the Helper then said of it.

use dap::Role;

use super::{TaskRecord, TaskSettings};

impl TaskRecord {
    /// Refuses `new` in place of this task's settings, at an operator that has this `role`.
    pub fn check_repair(&self, new: &TaskSettings, role: Role) -> Result<(), &'static str> {
        let old = &self.settings;
        old.check_repair(new, role)?;
        let keeps_key = new.verify_key.expose() == old.verify_key.expose();
        if role == Role::Leader && !(keeps_key && new.task.vdaf == old.task.vdaf) {
            Err(
                "reports may have been sent, and verifying one under a second verify_key or vdaf would show the \
                 Helper its measurement: have the Helper take ours, or add a new task",
            )
        } else if !old.has_same_aggregates(new) {
            Err(
                "a job may be adding to its sums, so its time_precision and its vdaf's type and length cannot \
                 change: add a new task",
            )
        } else {
            Ok(())
        }
    }
}

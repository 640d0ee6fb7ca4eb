//! Which of a task's settings an operator may still correct.
//!
//! A report's verifier share is its measurement share under a mask that follows from the verify key and the VDAF. A
//! Helper that has seen two such shares of one report can cancel the mask. So those two never change at a Leader that
//! may have sent a report, whatever the Helper then said of it. The task's [`Phase`] tells whether it may have.

use dap::Role;

use crate::control::{Phase, TaskRecord, TaskSettings};
use crate::{Capability, Format};

impl TaskRecord {
    /// Whether the task is in use, and `new` changes its collector's key and nothing else. No report is bound to that key, so
    /// no check applies. Results that are stored stay as they are.
    pub fn takes_as_new_collector(&self, new: &TaskSettings, format: Format) -> bool {
        let old = TaskSettings { collector: new.collector.clone(), ..self.settings.clone() };
        format.has(Capability::CollectorRepairs)
            && matches!(self.standing.phase, Phase::Fixed | Phase::Inherited)
            && old.has_same_parameters(new)
            && old.has_same_ages(new)
            && old.collect_early == new.collect_early
    }

    /// Refuses `new` in place of this task's settings, at an operator that has this `role`.
    pub fn check_repair(&self, new: &TaskSettings, role: Role, format: Format) -> Result<(), &'static str> {
        let old = &self.settings;
        let keeps_key = new.verify_key.expose() == old.verify_key.expose();
        let keeps_shares = keeps_key && new.task.vdaf == old.task.vdaf;
        match (self.standing.phase, role) {
            (Phase::Withdrawn, _) => return Err("it has been withdrawn"),
            (Phase::Fixed | Phase::Inherited, Role::Leader) if !keeps_shares => {
                return Err(
                    "reports may have been sent, so its verify_key and vdaf can no longer change: a report \
                            that is verified twice shows the Helper its measurement. Stop losing reports with \
                            `task pause`, then have the Helper take our values, or add a new task",
                );
            }
            (Phase::Fixed, Role::Leader) => {
                return Err("it has counted reports or sent them to the Helper, so it can no longer change");
            }
            (Phase::Fixed, Role::Helper) => return Err("it has counted reports, so it can no longer change"),
            (Phase::Inherited, _) if !(old.has_same_aggregates(new, format) && old.has_same_ages(new)) => {
                return Err(
                    "it was added before format version 3, so its ages, its time_precision and its vdaf's \
                            type and length cannot change: add a new task",
                );
            }
            (Phase::Inherited | Phase::Unused, _) => {}
        }
        // The IDs of waiting reports may have been claimed, and would be forgotten while a replay is still taken.
        if role == Role::Leader && new.max_report_age_secs > old.max_report_age_secs {
            return Err("the Leader's max_report_age can only be shortened: repair the Helper's");
        }
        old.check_repair(new, role, format)
    }
}

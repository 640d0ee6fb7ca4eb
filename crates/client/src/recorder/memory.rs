//! The values that a process has recorded and not yet saved. There is no I/O here.

use std::mem::take;

use transport::random;

use super::{
    running::Running,
    state::{Save, State, Target},
};
use crate::outbox::Queue;

#[derive(Default)]
pub(super) struct Memory {
    values: Running,
    /// A save that has not been confirmed. It may be stored even if it ends in an error, so only the store can tell.
    in_doubt: Option<(Save, Running)>,
    /// The store's `switches`, as last seen.
    switches: Option<u64>,
    /// What `set_enabled` has asked for, until that is stored.
    wanted: Option<bool>,
    /// Set from `set_enabled(false)` until the erasure is stored, whatever is asked for meanwhile.
    must_erase: bool,
    /// How often `set_enabled` has been called.
    requests: u64,
    pub losses_told: u64,
    /// Whether the stored losses are another process's to tell. This one tells those that it meets, and any that it finds at its start.
    pub is_bystander: bool,
}

/// What a change has written. It tells [`Memory::confirm`] what is now safe.
pub(super) struct Written {
    save: Option<Save>,
    requests: u64,
}

impl Memory {
    pub(super) fn is_enabled(&self) -> bool {
        self.wanted.unwrap_or(self.switches.is_none_or(|switches| switches.is_multiple_of(2)))
    }

    pub(super) fn record(&mut self, values: Running) {
        if self.is_enabled() {
            self.values.merge(values, random::number);
        }
    }

    pub(super) fn set_enabled(&mut self, is_enabled: bool) {
        if !is_enabled {
            (self.values, self.in_doubt, self.must_erase) = (Running::default(), None, true);
        }
        (self.wanted, self.requests) = (Some(is_enabled), self.requests + 1);
    }

    /// Forgets the values if another process has switched the recorder since, as they may be from a time when it was off.
    pub(super) fn see(&mut self, state: &State) {
        let is_switched = self.switches.replace(state.switches).is_some_and(|seen| seen != state.switches);
        if self.wanted.is_none() && (is_switched || !state.is_enabled()) {
            (self.values, self.in_doubt) = (Running::default(), None);
        }
    }

    /// Whether it has anything that `state` may lack, or has yet to see a switch. It sees that only under the store's lock, since
    /// what is read without may be older than what it has seen.
    pub(super) fn differs_from(&self, state: &State) -> bool {
        !self.values.is_empty()
            || state.is_new
            || self.switches != Some(state.switches)
            || self.in_doubt.is_some()
            || self.wanted.is_some()
            || self.losses_told.min(state.losses) > state.losses_told
    }

    /// Moves everything into `state`. It runs under the store's lock, so no two saves have the same values.
    pub(super) fn write(&mut self, state: &mut State, queue: &mut Queue, own: Option<&Target>) -> Written {
        // A store that has been removed starts on again, which is not the user's choice.
        if !state.is_chosen && self.switches.is_some_and(|seen| !seen.is_multiple_of(2)) {
            state.set_enabled(queue, false);
        }
        if state.is_new {
            (self.losses_told, self.is_bystander) = (0, false);
        }
        self.see(state);
        if self.must_erase {
            state.set_enabled(queue, false);
        }
        self.wanted.into_iter().for_each(|is_enabled| state.set_enabled(queue, is_enabled));
        self.switches = Some(state.switches);
        state.losses_told = state.losses_told.max(self.losses_told.min(state.losses));
        let unsaved = self.in_doubt.take().filter(|&(save, _)| state.lacks(save));
        let mut values = unsaved.map(|(_, values)| values).unwrap_or_default();
        values.merge(take(&mut self.values), random::number);
        self.in_doubt =
            own.filter(|_| !values.is_empty()).map(|own| (state.save(own, values.clone()), values));
        Written { save: self.in_doubt.as_ref().map(|it| it.0), requests: self.requests }
    }

    pub(super) fn confirm(&mut self, written: Written) {
        self.in_doubt.take_if(|it| Some(it.0) == written.save);
        if self.requests == written.requests {
            (self.wanted, self.must_erase) = (None, false);
        }
    }
}

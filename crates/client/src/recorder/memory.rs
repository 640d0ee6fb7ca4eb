//! What a process has recorded or been told, and has not yet saved. There is no I/O here.

use std::{
    fmt::Display,
    mem::{replace, take},
};

use super::{running::Running, state::State};

/// It is off until it has seen the store.
#[derive(Default)]
pub(super) struct Memory {
    values: Running,
    /// The time of the last `set`, in microseconds. It never goes back.
    last_set: u64,
    /// The stored switch, as last seen.
    pub stored: Switch,
    /// How often this process has been turned off, and how many of those are stored.
    pub opt_outs_asked: u64,
    opt_outs_stored: u64,
    opt_in: Option<OptIn>,
    /// Why it has dropped a value that has no place, until a tick tells that. It does so once.
    pub ignored: Option<String>,
    has_ignored: bool,
    losses_told: u64,
    /// Whether the stored losses are another process's to tell. This one tells those that it meets, and any that it finds at its start.
    pub is_bystander: bool,
}

/// What the user has chosen.
#[derive(Clone, Copy, Default)]
pub(super) struct Switch {
    pub is_on: bool,
    /// Whether it is only so because nobody has chosen.
    pub is_default: bool,
    pub opt_outs: u64,
}

/// An opt-in that is not yet stored.
#[derive(PartialEq)]
enum OptIn {
    /// The store has not been read since, so any opt-out that it shows is older.
    New,
    /// It lapses at the next opt-out, in whichever process.
    Waiting,
}

/// Values on their way to the store or the shelf, with the opt-outs that they came after.
pub(super) struct Taken {
    pub values: Running,
    opt_outs: (u64, u64),
}

impl Memory {
    pub(super) fn is_enabled(&self) -> bool {
        self.opt_in.is_some() || self.stored.is_on && !self.has_opt_out()
    }

    pub(super) fn has_opt_out(&self) -> bool {
        self.opt_outs_asked > self.opt_outs_stored
    }

    pub(super) fn has_opt_in(&self) -> bool {
        self.opt_in.is_some()
    }

    /// `micros` reads the clock.
    pub(super) fn record(&mut self, mut value: Running, micros: impl Fn() -> u64) {
        if self.is_enabled() {
            value.date_sets(|| {
                self.last_set = micros().max(self.last_set + 1);
                self.last_set
            });
            self.values.merge(value, self.last_set, super::random);
        }
    }

    pub(super) fn ignore(&mut self, cause: impl Display) {
        if self.is_enabled() && !replace(&mut self.has_ignored, true) {
            self.ignored = Some(cause.to_string());
        }
    }

    pub(super) fn set_enabled(&mut self, is_enabled: bool) {
        self.opt_in = is_enabled.then_some(OptIn::New);
        if !is_enabled {
            (self.values, self.opt_outs_asked) = (Running::default(), self.opt_outs_asked + 1);
        }
    }

    /// Forgets the values if another process has opted out since, as they may be from a time when it was off.
    pub(super) fn see(&mut self, stored: Switch) {
        let was = replace(&mut self.stored, stored);
        let has_moved = was.opt_outs != stored.opt_outs;
        let has_lapsed = has_moved && self.opt_in == Some(OptIn::Waiting);
        let is_stored = stored.is_on && !stored.is_default && !self.has_opt_out();
        self.opt_in = self.opt_in.take().filter(|_| !has_lapsed && !is_stored).map(|_| OptIn::Waiting);
        // A store that has been removed starts afresh, which is not the user's choice.
        if stored.is_default && was.opt_outs > 0 && !was.is_on && self.opt_in.is_none() {
            self.set_enabled(false);
        }
        if has_moved || !self.is_enabled() {
            self.values = Running::default();
        }
    }

    /// Notes that the store cannot be read, so that an opt-out which it shows later may be newer than an opt-in.
    pub(super) fn see_nothing(&mut self) {
        self.opt_in = self.opt_in.take().map(|_| OptIn::Waiting);
    }

    /// Notes that the first `asked` of its opt-outs are stored, and that the switch is now `stored` by its own doing.
    pub(super) fn confirm(&mut self, asked: u64, stored: Switch) {
        (self.opt_outs_stored, self.stored) = (self.opt_outs_stored.max(asked), stored);
    }

    /// The cause of a stored loss, if this process has yet to tell it.
    pub(super) fn tell_loss(&mut self, state: &State) -> Option<String> {
        if replace(&mut self.is_bystander, true) {
            return None;
        }
        let told = replace(&mut self.losses_told, state.losses);
        (state.losses > state.losses_told && state.losses != told).then(|| state.last_loss.clone())
    }

    /// Passes on which losses it has told.
    pub(super) fn write_losses(&mut self, state: &mut State) {
        if state.is_new {
            (self.losses_told, self.is_bystander) = (0, false);
        }
        state.losses_told = state.losses_told.max(self.losses_told.min(state.losses));
    }

    pub(super) fn take(&mut self) -> Taken {
        Taken { values: take(&mut self.values), opt_outs: (self.stored.opt_outs, self.opt_outs_asked) }
    }

    /// Takes back values that have not been stored, unless an opt-out has erased them meanwhile.
    pub(super) fn put_back(&mut self, Taken { mut values, opt_outs }: Taken) {
        if opt_outs == (self.stored.opt_outs, self.opt_outs_asked) {
            values.merge(take(&mut self.values), self.last_set, super::random);
            self.values = values;
        }
    }
}

//! The two ways in which values leave a process's memory: into the store, or else onto the shelf.
//!
//! A value is in just one place. It returns to memory only from a write that has surely not happened, and a record's ID is
//! stored in the same change as its values.

use std::sync::{Arc, Mutex};

use super::{
    Core, locked,
    memory::{Memory, Switch, Taken},
    shelf::{Listing, Save, Shelf, put_opt_out},
    state::State,
};
use crate::outbox::Queue;

/// A change that has been made to a queue. Dropping it says that the store has not taken it, and returns its values to memory.
#[must_use]
pub struct Merge {
    memory: Arc<Mutex<Memory>>,
    taken: Option<Taken>,
    opt_outs_asked: u64,
    switch: Switch,
    /// The records that have served.
    spent: Vec<String>,
    /// Whether the queue has to be stored.
    pub is_needed: bool,
}

impl Merge {
    /// Says that the store has it. It returns the records to remove from the shelf, once the change is durable.
    pub fn confirm(mut self) -> Vec<String> {
        let mut memory = locked(&self.memory);
        memory.confirm(self.opt_outs_asked, self.switch);
        memory.see(self.switch);
        self.taken = None;
        std::mem::take(&mut self.spent)
    }
}

impl Drop for Merge {
    fn drop(&mut self) {
        self.taken.take().into_iter().for_each(|taken| locked(&self.memory).put_back(taken));
    }
}

impl Core {
    /// Learns whether it is turned off.
    pub fn look<S: Shelf>(&self, queue: &Queue, shelf: &S) -> Result<(), S::Error> {
        self.see(queue, &Listing::of(shelf)?);
        Ok(())
    }

    /// Returns whether it is on in the store.
    pub(super) fn see(&self, queue: &Queue, listing: &Listing) -> bool {
        let switch = State::with_opt_outs(queue, listing).switch(self.ping.starts_enabled);
        self.memory().see(switch);
        switch.is_on
    }

    /// Says that a save has ended, and may have failed before it could read the store.
    pub fn end_save(&self) {
        self.memory().see_nothing();
    }

    /// Moves all that is on the shelf or in memory into `queue`, and queues a ping if one is due. The caller holds the store's lock.
    pub fn merge<S: Shelf>(&self, queue: &mut Queue, shelf: &S) -> Result<Merge, S::Error> {
        let (ping, mut listing, before) = (&self.ping, Listing::of(shelf)?, State::of(queue));
        let mut saves = Vec::new();
        for (id, name) in listing.values.iter().filter(|(id, _)| !before.has_merged(*id)) {
            saves.extend(shelf.get(name)?.map(|text| (*id, Save::decode(&text))));
        }
        let (micros, mut state, mut memory) = (super::micros(), before.clone(), self.memory());
        state.forget_saves(&listing);
        state.merge_opt_outs(queue, &listing);
        memory.see(state.switch(ping.starts_enabled));
        memory.write_losses(&mut state);
        if memory.has_opt_out() {
            state.turn_off(queue);
        }
        if memory.has_opt_in() {
            state.turn_on();
        }
        let (switch, taken) = (state.switch(ping.starts_enabled), memory.take());
        for (id, save) in saves {
            state.note_merged(id);
            match save {
                _ if !switch.is_on => {}
                Some(save) if save.opt_outs == switch.opt_outs => {
                    state.add(&save.target, save.values, micros)
                }
                Some(_) => {}
                None => state.lose("some saved values are damaged".into()),
            }
        }
        if let Some(own) = ping.own.as_ref().filter(|_| !taken.values.is_empty()) {
            state.add(own, taken.values.clone(), micros);
        }
        state.advance(queue, ping.own.as_ref(), ping.bucket_secs, crate::now());
        memory.is_bystander &= state.losses == before.losses;

        if !switch.is_on {
            // One stays for as long as it holds, so that a page which has missed it can tell at once.
            listing.opt_outs.pop();
        }
        let mut spent = Vec::from_iter(listing.values.into_iter().chain(listing.opt_outs).map(|it| it.1));
        if !switch.is_on || switch.opt_outs != before.opt_outs() {
            spent.append(&mut listing.unfinished);
        }
        // A store that starts off stays empty until somebody chooses.
        let is_wanted = switch.is_on || !switch.is_default;
        let is_needed = is_wanted && (state != before || before.is_new || !spent.is_empty());
        state.write_to(queue);
        let (memory, opt_outs_asked) = (self.memory.clone(), memory.opt_outs_asked);
        Ok(Merge { memory, taken: Some(taken), opt_outs_asked, switch, spent, is_needed })
    }

    /// Puts an opt-out on the shelf, if this process has one that is not stored. From then on it holds for all.
    pub fn shelve_opt_out<S: Shelf>(&self, shelf: &S) -> Result<(), S::Error> {
        let Some(asked) = Some(self.memory()).filter(|it| it.has_opt_out()).map(|it| it.opt_outs_asked)
        else {
            return Ok(());
        };
        put_opt_out(shelf)?;
        let mut memory = self.memory();
        let opt_outs = memory.stored.opt_outs.wrapping_add(1);
        memory.confirm(asked, Switch { is_on: false, is_default: false, opt_outs });
        Ok(())
    }

    /// Does that, and then puts the values there. They stay in memory after an error, or while they wait for an opt-in to be stored.
    pub fn shelve<S: Shelf>(&self, shelf: &S) -> Result<(), S::Error> {
        self.shelve_opt_out(shelf)?;
        let mut memory = self.memory();
        let Some(own) = self.ping.own.as_ref().filter(|_| memory.stored.is_on && !memory.has_opt_out())
        else {
            return Ok(());
        };
        let (opt_outs, taken) = (memory.stored.opt_outs, memory.take());
        drop(memory);
        if taken.values.is_empty() {
            return Ok(());
        }
        let save = Save { opt_outs, target: own.clone(), values: taken.values.clone() };
        save.put(shelf).inspect_err(|_| self.memory().put_back(taken))
    }
}

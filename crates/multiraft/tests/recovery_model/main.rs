//! A model of a Raft group whose replicas come back with lost writes, old disks or none (R15, R16).
//!
//! It shares no code with the crate: it checks the rules, not their implementation. `groups` searches for
//! a way to break the rules as they stand. `clauses` shows that the search can fail, by removing each
//! clause in turn. `control` does both for the clauses that only the control group needs.
//! `marks` does both for many old disks at once, which only their marks can stop, and `removal` for nodes that are
//! removed from the cluster. `last_resort` does both for the checks that `recover` makes, `witness` for old disks
//! after a reboot, and `moving` for a replica that comes back from another machine.
//! `borrowing` adds entries that come from another member than the leader, and `thin` those that come without their bodies.
//! `absence` adds members that a recovery need not ask, and `forks` a machine that is put back with its mark and witness.

mod absence;
mod borrowing;
mod clauses;
mod control;
mod faults;
mod forks;
mod groups;
mod heal;
mod last_resort;
mod log;
mod marks;
mod members;
mod moving;
mod raft;
mod recovery;
mod removal;
mod rules;
mod script;
mod search;
mod system;
mod thin;
mod witness;

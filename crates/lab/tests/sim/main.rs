//! The simulator: both operators' production drivers and state machines, under faults, in virtual time.
//!
//! [`seeds`] draws runs at random. The other modules are named scenarios on the same [`harness`], whose
//! checks apply to them too: `finish` heals, demands progress, and accounts for every report.

mod abandoned;
mod agreements;
mod bundles;
mod ceilings;
mod collection;
mod collector_key;
mod deleting;
mod draft21;
mod edges;
mod ending;
mod foreign_helper;
mod forgotten;
mod format;
mod founding;
mod gathering;
mod greeting;
mod handshake;
mod harness;
mod helper;
mod hourly;
mod ids;
mod incomplete;
mod isolation;
mod jobs;
mod keyless;
mod keys;
mod late;
mod losses;
mod narrow_link;
mod numbering;
mod old_control;
mod operators;
mod options;
mod padding;
mod partners;
mod polling;
mod recovering;
mod reopening;
mod requests;
mod restoring;
mod rounds;
mod seeds;
mod selected;
mod shares;
mod starts;
mod stories;
mod sweeps;
mod time;
mod tokens;
mod too_early;
mod tree;
mod uploads;
mod waiting;

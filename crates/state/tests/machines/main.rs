//! The state machines on their own: each guard, and a model of jobs racing a collection.

mod accountability;
mod added;
mod agreements;
mod backlog;
mod cohorts;
mod collection_jobs;
mod fixture;
mod guards;
mod late;
mod many_tasks;
mod moving;
mod numbering;
mod open_sums;
mod pings;
mod race;
mod restoring;
mod start;
mod succession;
mod tokens;

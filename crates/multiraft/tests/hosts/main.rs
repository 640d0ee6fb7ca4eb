//! Integration tests that run whole hosts in one process, over loopback and real files. `rig` is the harness.

mod absence;
mod access;
mod basics;
mod catching_up;
mod clients;
mod compaction;
mod disks;
mod forks;
mod inherited;
mod links;
mod machine;
mod moving;
mod overruled;
mod progress;
mod recovery;
mod removal;
mod rig;
mod rollback;
mod sick_disks;
mod stalls;
mod standby;
mod storm;
mod survivors;
mod witness;

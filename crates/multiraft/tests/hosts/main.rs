//! Whole hosts in one process, over loopback.

mod access;
mod basics;
mod catching_up;
mod compaction;
mod disks;
mod machine;
mod recovery;
mod rig;
mod storm;

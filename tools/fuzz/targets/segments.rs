//! A log segment gives back what was written or reports damage, whatever has happened to its bytes.
#![no_main]

use splitsum_fuzz::{Harm, harm};

libfuzzer_sys::fuzz_target!(|input: (Vec<Vec<u16>>, bool, Vec<Harm>)| {
    let ((batches, is_newest, harms), dir) = (input, tempfile::tempdir().unwrap());
    multiraft::fuzzing::segment(dir.path(), &batches, is_newest, |path| harm(path, &harms));
});

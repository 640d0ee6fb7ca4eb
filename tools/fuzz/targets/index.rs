//! The replay index answers rightly or reports damage, whatever has happened to a checkpoint's bytes.
#![no_main]

use std::{fs, io};

use replay::{Index, Minute, Record, Store};
use splitsum_fuzz::{Harm, harm};

libfuzzer_sys::fuzz_target!(|input: (u16, u32, bool, Vec<Harm>)| {
    let ((count, spread, spares_manifest, harms), dir) = (input, tempfile::tempdir().unwrap());
    let [work, again, saved, manifest] =
        ["work", "again", "saved", "manifest"].map(|name| dir.path().join(name));
    let record = |n: u64| Record {
        key: n.into(),
        value: !n,
        expires: Minute::from_le_bytes((n as u32).wrapping_mul(spread).max(1).to_le_bytes()),
    };
    let records: Vec<_> = (0..u64::from(count % 600)).map(record).collect();
    let mut index = Index::open(&work, "ids", None).unwrap();
    index.insert(&records).unwrap();
    fs::create_dir(&saved).unwrap();
    fs::write(&manifest, index.checkpoint()(&saved).unwrap()).unwrap();
    if spares_manifest {
        fs::read_dir(&saved).unwrap().for_each(|file| harm(&file.unwrap().path(), &harms));
    } else {
        harm(&manifest, &harms);
    }
    let check = || {
        let index = Index::open(&again, "ids", Some((&fs::read(&manifest)?, &saved)))?;
        assert_eq!(index.get(u128::MAX)?, None);
        for record in &records {
            assert_eq!(index.get(record.key)?, Some(record.value));
        }
        io::Result::Ok(())
    };
    // A replica is rebuilt only on these. Some manifests are sound, but of another version.
    if let Err(error) = check()
        && (spares_manifest || error.kind() != io::ErrorKind::Unsupported)
    {
        assert!(matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof), "{error}");
    }
});

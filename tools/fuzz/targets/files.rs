//! Task and scenario files give a value or a message that names the file, whatever people type.
#![no_main]

use admin::setup::TaskSpec;
use lab::scenario::Scenario;

const ORIGIN: &str = "typed.toml";

libfuzzer_sys::fuzz_target!(|text: &str| {
    drop(admin::files::duration::parse_exact(text));
    for error in
        [TaskSpec::parse(text, ORIGIN).err(), Scenario::parse(text, ORIGIN).err()].into_iter().flatten()
    {
        assert!(format!("{error:#}").contains(ORIGIN), "{error:#}");
    }
});

//! Task and scenario files give a value or a message that names the file, whatever people type. Nor does a slice's name or a public file cause a panic.
#![no_main]

use admin::setup::TaskSpec;
use lab::scenario::Scenario;

const ORIGIN: &str = "typed.toml";

libfuzzer_sys::fuzz_target!(|text: &str| {
    drop(admin::files::duration::parse_exact(text));
    assert_eq!(dap::SliceName::of(text).to_string(), text);
    drop(dap::SliceWord::of(text));
    if let Ok(file) = client::PublicFile::from_json(text.as_bytes()) {
        file.slices().take(2).for_each(|slice| drop(slice.to_json()));
    }
    let queue = client::outbox::Queue::decode(text.as_bytes());
    assert_eq!(client::outbox::Queue::decode(&queue.encode()).items(), queue.items());
    for error in
        [TaskSpec::parse(text, ORIGIN).err(), Scenario::parse(text, ORIGIN).err()].into_iter().flatten()
    {
        assert!(format!("{error:#}").contains(ORIGIN), "{error:#}");
    }
});

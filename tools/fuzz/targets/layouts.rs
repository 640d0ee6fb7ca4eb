//! No bytes panic the parser of a ping's layout. A layout that it takes has one encoding, and sizes that agree with each other.
#![no_main]

use dap::{Draft, Layout, Shape, Vdaf};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(layout) = Layout::decode(bytes) else { return };
    assert_eq!(layout.encode(), bytes);
    let end = layout.places().fold(0, |start, (part, place)| {
        assert_eq!((place.value.start, place.slack.end), (start, start + part.digits()));
        assert!(part.slack_max().is_none_or(|most| most >= place.value.len() as u64));
        place.slack.end
    });
    let vdaf = Vdaf::ping(layout);
    if let Ok(shape) = Shape::new(Draft::V18, &vdaf) {
        assert_eq!((shape.measurement_len, vdaf.blank_digits().len()), (end, end));
        assert!(vdaf.blank_totals().iter().all(|&total| total < shape.output_len));
    }
});

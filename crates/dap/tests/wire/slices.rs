//! The names of slices and versions.

use proptest::prelude::*;
use splitsum_dap::{PublicBy, SliceName, SliceWord};

fn public_by(json: &str) -> PublicBy {
    serde_json::from_str(json).unwrap()
}

proptest! {
    #[test]
    fn a_name_gives_back_its_labels_whatever_they_hold(
        name in "[a:=,%/]{1,6}",
        version in 1..4u32,
        labels in prop::collection::btree_map("[ab_]{1,2}", "([:=,%\"/é ]|%2C|%25|::){1,5}", 1..3),
    ) {
        let slice = SliceName { name, version, labels };
        prop_assert_eq!(&SliceName::of(&slice.to_string()), &slice);
        prop_assert_eq!(slice.with_key(&slice.key()), Some(slice.clone()));
        prop_assert!(SliceWord::of(&slice.to_string()).admits(&slice));
    }

    #[test]
    fn no_two_names_are_read_alike(name in "([ab:=,%012]|::|version=|%2C){1,12}") {
        prop_assert_eq!(SliceName::of(&name).to_string(), name);
    }
}

#[test]
fn a_name_follows_the_manual_and_any_other_is_whole() {
    let slice = SliceName::of("daily::version=2,channel=beta,country=Korea%2C South");
    assert_eq!((slice.whole(), &*slice.labels["country"]), ("daily::version=2".into(), "Korea, South"));
    for name in ["net::dns", "a:os=linux", "a::version=1", "a::version=02", "a::z=1,b=2", "a::b=50%"] {
        assert_eq!(SliceName::of(name).name, name);
    }
}

#[test]
fn a_word_picks_versions_and_labels() {
    let slice = SliceName::of("daily::channel=beta,country=DE");
    for (word, admits) in [
        ("daily", true),
        ("daily::country=de", true),
        ("daily::country=DE,version=1,channel=beta", true),
        ("daily::version=2", false),
        ("daily::country=US", false),
        ("daily::os=DE", false),
    ] {
        assert_eq!(SliceWord::of(word).admits(&slice), admits, "{word}");
    }
}

#[test]
fn an_unlisted_label_goes_to_other_or_nowhere() {
    let by = public_by(r#"{"channel": ["beta"], "country": ["DE", "Other"]}"#);
    let country = |channel, country| {
        let chosen = by.choose(&[("country", country), ("channel", channel)]).unwrap();
        chosen.map(|labels| labels["country"].clone())
    };
    assert_eq!(country("BETA", " de").as_deref(), Some("DE"));
    assert_eq!(country("beta", "FR").as_deref(), Some("Other"));
    assert_eq!(country("nightly", "DE"), None);
    for given in [&[("country", "DE")][..], &[("country", "DE"); 2], &[("country", "DE"), ("chanel", "beta")]]
    {
        assert!(by.choose(given).is_err());
    }
}

//! Which lines are logged, by the variable `SPLITSUM_LOG`.

use anyhow::{Result, anyhow};
use tracing_subscriber::{EnvFilter, filter::LevelFilter};

/// The filter for a `setting`. One that gives no general level only adds to the `default`: the library takes any unknown
/// word for a module's name, and would log nothing else.
pub(crate) fn of(setting: &str, default: &str) -> Result<EnvFilter> {
    let given = setting.split(',').map(str::trim).filter(|part| !part.is_empty());
    let has_level = given.clone().any(|part| part.parse::<LevelFilter>().is_ok());
    // `h2` warns of each frame that it did not expect, so any client could fill the log.
    let parts = ["h2=off"].into_iter().chain((!has_level).then_some(default)).chain(given);
    EnvFilter::try_new(Vec::from_iter(parts).join(",")).map_err(|error| anyhow!("SPLITSUM_LOG: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_level_replaces_the_default() {
        let level = |setting| of(setting, "info").unwrap().max_level_hint().unwrap();
        for setting in ["", " ", ","] {
            assert_eq!(level(setting), LevelFilter::INFO);
        }
        for setting in ["warning", "multirfat=debug"] {
            assert!(of(setting, "info").unwrap().to_string().split(',').any(|part| part == "info"));
        }
        assert_eq!(level(" WARN, openraft=off"), LevelFilter::WARN);
        assert!(of("server=loud", "info").is_err());
    }
}

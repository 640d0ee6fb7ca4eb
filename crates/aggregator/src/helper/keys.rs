//! The Helper's part in finding the keys that it has [lost](crate::wire::lost_keys).

use crypto::hpke::PrivateKey;
use state::control::{HelperKey, Key, KeyName, KeyState};

use crate::{
    background,
    core::{Core, metadata::MetadataCache},
    error::TransientError,
    wire::lost_keys::{self, AllOwnKeys, Answer},
};

/// A cluster with this many keys makes no more at a Leader's word, so that no Leader can use up the room for them. What is
/// left lasts until the keys that a Leader asked for have closed by themselves and been deleted. Monthly rotations alone never
/// reach this number, since idle keys close once over 100 are retired.
const MAX_KEYS_FOR_LEADERS: usize = 160;

fn name(key: &Key) -> Result<KeyName, TransientError> {
    let private = PrivateKey::new(key.kind, &key.secret).map_err(TransientError::local)?;
    Ok(lost_keys::name_of(&private.config(key.id)))
}

/// The first part of an [`answer`], which changes nothing.
pub(super) fn lost(cache: &MetadataCache, seen: &[KeyName]) -> Result<Vec<KeyName>, TransientError> {
    let seen = &seen[..seen.len().min(HelperKey::MOST)];
    let asked = cache.metadata.keys.iter().filter(|key| seen.iter().any(|name| name.id == key.id));
    Ok(lost_keys::lost(seen, &asked.map(name).collect::<Result<Vec<_>, _>>()?))
}

/// Says which of the keys that a Leader has `seen` this cluster has lost. If it advertises a key under one of their IDs, it
/// begins a rotation. The Leader asks again until that is over. The `cache` must be fresh, or it would call a new key lost.
pub(super) async fn answer(
    core: &Core,
    cache: &MetadataCache,
    seen: &[KeyName],
    AllOwnKeys(all_own): AllOwnKeys,
) -> Result<Answer, TransientError> {
    let seen = &seen[..seen.len().min(HelperKey::MOST)];
    let keys = &cache.metadata.keys;
    let asked = keys.iter().filter(|key| seen.iter().any(|name| name.id == key.id));
    let lost = lost(cache, seen)?;
    let (ids, newest) = (Vec::from_iter(lost.iter().map(|name| name.id)), cache.metadata.newest_key());
    let clashes = keys.iter().any(|key| key.state == KeyState::Advertised && ids.contains(&key.id));
    if newest.state == KeyState::Advertised && clashes && keys.len() < MAX_KEYS_FOR_LEADERS {
        let outcome =
            background::keys::rotate_key(core, newest.id, cache.metadata.offers_x_wing(), ids).await;
        tracing::info!(
            ?outcome,
            "rotating the HPKE key, since clients may have an earlier Helper's under its ID"
        );
    }
    let own = asked.filter(|key| all_own && !key.usage.is_imported && key.state != KeyState::Advertised);
    let advertised = own.chain(keys.iter().filter(|key| key.state == KeyState::Advertised)).map(name);
    Ok(Answer { lost, advertised: advertised.collect::<Result<_, TransientError>>()? })
}

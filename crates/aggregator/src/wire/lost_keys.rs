//! Keys that clients have saved from a Helper whose place another cluster has taken.
//!
//! The Leader [remembers](state::control::HelperKey) each key that it has seen the Helper advertise. Whenever those change,
//! and now and then, it [asks](crate::wire::vouching::Inquiry::Keys) whether it still holds them. It refuses uploads that name a
//! lost key's ID, so a Helper that advertises another key under that ID moves on to a free one.

use dap::{HpkeConfig, Reason, Time};
use serde::{Deserialize, Serialize};
use state::control::{HelperKey, KeyName, TaskSettings};

/// How many keys are taken from one answer, so that it cannot push the others out.
pub(crate) const MOST_ADVERTISED: usize = 8;

/// A rider of that inquiry. If it is true, the Helper calls each key that it made itself advertised. 0.5.0 sees no rider.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct AllOwnKeys(pub bool);

/// The Helper's answer to that inquiry.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Answer {
    /// Those of the Leader's keys that it has [lost].
    pub lost: Vec<KeyName>,
    /// The keys that it gives to clients.
    pub advertised: Vec<KeyName>,
}

/// Whether a report may get this verdict for want of its key.
pub(crate) fn is_unread(reason: Reason) -> bool {
    matches!(reason, Reason::HpkeDecryptError | Reason::HpkeUnknownConfigId)
}

/// The name by which the operators know a public key.
pub fn name_of(config: &HpkeConfig) -> KeyName {
    let digest = *blake3::hash(&config.public_key).as_bytes().first_chunk().expect("a hash has 32 bytes");
    KeyName { id: config.id, digest }
}

/// The bearer token with which a task's Leader may ask which keys are lost, and do nothing else.
pub fn token_to_ask(settings: &TaskSettings) -> String {
    hex::encode(blake3::derive_key("splitsum token for lost keys, format 1", settings.verify_key.expose()))
}

/// Those of the keys that a Leader has `seen`, the oldest first, that a Helper which `holds` these has lost.
///
/// One whose ID came earlier with a key that is still held was never this Helper's, nor that of a cluster before it. The
/// Leader has it from a damaged reply, and refusing its ID would cost sound reports.
pub(crate) fn lost(seen: &[KeyName], holds: &[KeyName]) -> Vec<KeyName> {
    let is_lost = |&(at, name): &(usize, &KeyName)| {
        !seen[..=at].iter().any(|earlier| earlier.id == name.id && holds.contains(earlier))
    };
    seen.iter().enumerate().filter(is_lost).map(|(_, &name)| name).collect()
}

/// What the Leader remembers once the Helper has `advertised` these keys, and the keys that are lost by `is_lost`.
pub(crate) fn revise(
    known: &[HelperKey],
    advertised: &[KeyName],
    is_lost: impl Fn(&HelperKey) -> bool,
    now: Time,
) -> Vec<HelperKey> {
    let judge = |key: &HelperKey| HelperKey {
        name: key.name,
        lost_at: is_lost(key).then(|| key.lost_at.unwrap_or(now)),
        is_in_doubt: false,
    };
    let mut keys = Vec::from_iter(known.iter().map(judge));
    for &name in advertised.iter().take(MOST_ADVERTISED) {
        if keys.iter().all(|key| key.name != name) {
            keys.push(HelperKey { name, lost_at: None, is_in_doubt: false });
        }
    }
    // Neither kind crowds out the other, so no number of rotations ends the refusal of a lost key.
    // Lost keys may also have the room that held ones leave, since a restore can lose all of those at once.
    let most_held = HelperKey::MOST - HelperKey::ROOM_FOR_LOST;
    let held = keys.iter().filter(|key| key.lost_at.is_none()).count();
    let most_lost = most_held.saturating_sub(held).max(HelperKey::ROOM_FOR_LOST);
    for (is_lost, most) in [(true, most_lost), (false, most_held)] {
        let is_of_kind = |key: &HelperKey| key.lost_at.is_some() == is_lost;
        let excess = keys.iter().filter(|key| is_of_kind(key)).count().saturating_sub(most);
        keys.extract_if(.., |key| is_of_kind(key)).take(excess).for_each(drop);
    }
    keys
}

/// The names for an inquiry. A Helper of 0.6.0 reads only the first few, so the latest lost keys and the latest held ones come
/// first. Keys that share an ID keep their order, which [`lost`] goes by.
pub(crate) fn names_to_ask(known: &[HelperKey]) -> Vec<KeyName> {
    let latest = |is_lost| known.iter().rev().filter(move |key| key.lost_at.is_some() == is_lost);
    let first = latest(true).take(HelperKey::MOST_IN_V6 / 2).chain(latest(false)).take(HelperKey::MOST_IN_V6);
    let first = Vec::from_iter(first.map(|key| key.name.id));
    let mut names = Vec::from_iter(known.iter().map(|key| key.name));
    names.sort_by_key(|name| !first.contains(&name.id));
    names
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(id: u8, cluster: u8) -> KeyName {
        KeyName { id, digest: [cluster; 8] }
    }

    #[test]
    fn an_earlier_clusters_keys_are_lost_whatever_their_ids() {
        let (old, new) = ([key(1, 0), key(2, 0)], key(1, 1));
        assert_eq!(lost(&old, &[new]), old);
        assert_eq!(lost(&[old[0], old[1], new], &[new]), old);
        assert_eq!(lost(&old, &[new, old[1]]), [old[0]]);
    }

    #[test]
    fn a_damaged_copy_of_a_key_that_is_held_is_not_lost() {
        assert_eq!(lost(&[key(1, 0), key(1, 9)], &[key(1, 0)]), []);
    }

    #[test]
    fn a_lost_key_is_remembered_through_any_number_of_rotations() {
        let mut known = Vec::new();
        for id in 0..=u8::MAX {
            known = revise(&known, &[key(id, 0)], |key| key.name.id == 0, Time(1));
        }
        let most_held = HelperKey::MOST - HelperKey::ROOM_FOR_LOST;
        assert_eq!((known.len(), known.last().unwrap().name.id), (1 + most_held, u8::MAX));
        assert!(known[0].may_spoil(0));
        let read_by_v6 = &names_to_ask(&known)[..HelperKey::MOST_IN_V6];
        assert!(read_by_v6.contains(&key(0, 0)) && read_by_v6.contains(&key(u8::MAX, 0)));
    }

    #[test]
    fn every_key_of_a_full_cluster_is_remembered_when_it_is_lost_and_ids_stay_free_for_new_ones() {
        let mut known =
            (0..200).fold(Vec::new(), |known, id| revise(&known, &[key(id, 0)], |_| false, Time(1)));
        let refused = |known: &[HelperKey]| known.iter().filter(|key| key.lost_at.is_some()).count();
        known = revise(&known, &[key(200, 1)], |_| true, Time(2));
        assert_eq!(refused(&known), 200);
        for id in 201..=u8::MAX {
            known = revise(&known, &[key(id, 1)], |key| key.lost_at.is_some(), Time(3));
            assert!(known.len() <= 208);
        }
    }

    #[test]
    fn a_loss_keeps_its_first_time_until_the_key_is_back() {
        let known = revise(&[], &[key(1, 0)], |_| false, Time(1));
        let known = revise(&known, &[key(2, 1)], |_| true, Time(2));
        let times = |keys: &[HelperKey]| Vec::from_iter(keys.iter().map(|key| key.lost_at));
        assert_eq!(times(&revise(&known, &[], |key| key.name.id == 1, Time(3))), [Some(Time(2)), None]);
        assert_eq!(times(&revise(&known, &[], |_| false, Time(3))), [None, None]);
    }
}

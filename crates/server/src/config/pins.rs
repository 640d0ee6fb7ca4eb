//! The copy of the members' pinned keys that a node keeps beside its own keys.
//!
//! The data directory has them too. This copy is for when that is empty: the node would otherwise take the word of
//! anyone with the authority's key, a removed node included, on who the members are.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use admin::files::{self, Access};
use anyhow::{Context, Result};
use state::{NodeId, control::KeyPin};

/// Each member's pinned key.
pub type Pins = BTreeMap<NodeId, KeyPin>;

fn path(keys_dir: &Path) -> PathBuf {
    keys_dir.join("members.json")
}

/// Reads the saved keys. There are none before the cluster's format version is 2.
pub(crate) fn read(keys_dir: &Path) -> Result<Pins> {
    let path = path(keys_dir);
    if !path.exists() {
        return Ok(Pins::new());
    }
    let parse = |(node, text): (NodeId, String)| anyhow::Ok((node, KeyPin(hex::FromHex::from_hex(text)?)));
    let texts: BTreeMap<_, _> = files::read_json(&path)?;
    texts.into_iter().map(parse).collect::<Result<_>>().with_context(|| path.display().to_string())
}

/// Saves the keys. A founder that is still alone saves nothing, since a node restored from a backup of that
/// file would trust no other.
///
/// Nor does a node save keys that lack its `own`. If `recover` has made the cluster forget it, its copy is the way back in.
pub(crate) fn write(keys_dir: &Path, own: NodeId, pins: &Pins) -> Result<()> {
    if pins.len() < 2 || !pins.contains_key(&own) {
        return Ok(());
    }
    let texts: BTreeMap<_, _> = pins.iter().map(|(node, key)| (node, hex::encode(key.0))).collect();
    files::write_json(&path(keys_dir), &texts, Access::Public)
}

/// The same keys in the Raft host's types.
pub(crate) fn for_replication(pins: &Pins) -> multiraft::Pins {
    pins.iter().map(|(node, key)| (multiraft::NodeId(node.0), key.0)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_the_cluster_has_forgotten_keeps_its_copy() {
        let dir = tempfile::tempdir().unwrap();
        let first = |count| Pins::from_iter((1..=count).map(|id| (NodeId(id), KeyPin([7; 32]))));
        for (told, kept) in [(6, 6), (4, 6), (5, 5)] {
            write(dir.path(), NodeId(5), &first(told)).unwrap();
            assert_eq!(read(dir.path()).unwrap(), first(kept));
        }
    }
}

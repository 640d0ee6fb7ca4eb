//! Passes control's view and cluster time down a tree of members, so that only its top keeps asking control.
//!
//! Invariants:
//! - What comes down the tree only keeps a cache recent. A read that decides anything goes to control.
//! - News carries its age. A node whose own has grown old asks control, whatever the nodes above it do.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use state::{Format, NodeId, control::ClusterMetadata, format};
use tokio::time::{Instant, sleep};

use crate::core::Core;

/// This many members are at the top, and as many below each member.
const FAN_OUT: usize = 16;
/// A node whose parent fails tries that one's neighbours, which are in other zones if they joined together.
const PARENTS: usize = 3;
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// The answer to a call, which names the version of the caller's view.
#[derive(Serialize, Deserialize)]
struct News<V> {
    version: u64,
    /// If it is newer than the caller's.
    metadata: Option<V>,
    metadata_age: Duration,
    reading: Duration,
    reading_age: Duration,
}

/// Calls and news have had one layout since version 1. The view inside has that of its own version.
fn encode(message: &impl Serialize) -> Bytes {
    format::append(message, vec![Format::V1.into()]).into()
}

fn decode<T: DeserializeOwned>(message: &[u8]) -> Option<T> {
    format::decode(message.strip_prefix(&[Format::V1.into()])?).ok()
}

/// The place of a member's parent among the members, in the order of their IDs.
fn parent_place(place: usize, misses: usize) -> Option<usize> {
    Some(place.checked_sub(FAN_OUT)? / FAN_OUT + misses % PARENTS)
}

pub(super) async fn listen(core: Arc<Core>) {
    let mut misses = 0;
    loop {
        if let Some(parent) = parent(&core, misses) {
            misses += usize::from(ask_for_news(&core, parent).await.is_none());
        }
        sleep(news_gap(&core)).await;
    }
}

/// Answers the call of a node below this one.
pub(crate) fn pass_on(core: &Core, call: &[u8]) -> Option<Bytes> {
    let known: u64 = decode(call)?;
    // The age is taken first, so the view is at least that recent.
    let metadata_age = core.cache_age()?;
    let cache = core.cache()?;
    let (reading, reading_age) = core.clock.reading()?;
    let version = cache.metadata.version;
    let metadata = (version > known).then_some(&cache.metadata);
    Some(encode(&News { version, metadata, metadata_age, reading, reading_age }))
}

fn parent(core: &Core, misses: usize) -> Option<NodeId> {
    let cache = core.cache()?;
    let members = &cache.metadata.members;
    members.keys().nth(parent_place(members.keys().position(|&id| id == core.id)?, misses)?).copied()
}

/// Whether this node is below the top of the tree.
pub(super) fn has_parent(core: &Core) -> bool {
    parent(core, 0).is_some()
}

/// How long a node waits between two calls to its parent.
pub(super) fn news_gap(core: &Core) -> Duration {
    Duration::from_secs(1).max(2 * core.settings.tick())
}

async fn ask_for_news(core: &Core, parent: NodeId) -> Option<()> {
    let call = encode(&core.cache()?.metadata.version);
    let asked = Instant::now();
    let timeout = ANSWER_WITHIN.max(news_gap(core));
    let news: News<ClusterMetadata> = decode(&core.env.groups.call(parent, call, timeout).await?)?;
    // The reading is dated from the answer and the view from the call, so neither is overstated.
    if asked.elapsed() < ANSWER_WITHIN {
        core.clock.hear(news.reading, Instant::now().checked_sub(news.reading_age)?);
    }
    core.hear_of_metadata(news.version, news.metadata, asked.checked_sub(news.metadata_age)?).await;
    (news.metadata_age < 3 * news_gap(core)).then_some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousand_members_are_three_deep_and_none_has_more_than_48_below_it() {
        let parents = |place| (0..PARENTS).filter_map(move |misses| parent_place(place, misses));
        let mut children = [0; 1000];
        for place in 0..1000 {
            parents(place).for_each(|parent| children[parent] += 1);
            assert!(std::iter::successors(Some(place), |&below| parents(below).max()).take(4).count() <= 3);
        }
        assert_eq!(children.into_iter().max(), Some(48));
    }
}

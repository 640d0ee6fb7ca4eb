//! Keeps what a node records about its cluster, outside the groups, in step with control's view.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::Result;
use multiraft::Host;
use state::Format;

use crate::config::pins;
use aggregator::{MetadataCache, Node, failure_watch::FailureWatch};

const CHECK_EVERY: Duration = Duration::from_millis(250);

/// Marks the data directory with the cluster's format version, which a node that joined or lost its disk after the
/// raise has not done. And saves the members' keys whenever they change.
pub(crate) async fn keep_records(node: Arc<Node>, host: Host, keys_dir: Arc<Path>) {
    let (mut watch, mut recorded) = (FailureWatch::new(&node, "record the members' keys"), pins::Pins::new());
    loop {
        let is_news = |cache: &Arc<MetadataCache>| {
            cache.metadata.format > Format::V1 && cache.metadata.pins != recorded
        };
        if let Some(cache) = node.cache().filter(is_news)
            && watch.note(record(&host, keys_dir.clone(), cache.clone()).await).is_some()
        {
            recorded = cache.metadata.pins.clone();
        }
        tokio::time::sleep(node.spaced(node.settings.paced(CHECK_EVERY), 48)).await;
    }
}

async fn record(host: &Host, keys_dir: Arc<Path>, cache: Arc<MetadataCache>) -> Result<()> {
    host.mark_format(cache.metadata.format.into()).await?;
    let save = move || match pins::read(&keys_dir)? == cache.metadata.pins {
        true => Ok(()),
        false => pins::write(&keys_dir, &cache.metadata.pins),
    };
    tokio::task::spawn_blocking(save).await?
}

//! Readiness.

use aggregator::Node;
use multiraft::Host;

/// What the load balancer is told. Many clients never retry, so it must step around a node that cannot
/// store an upload, or is about to close its port.
pub(crate) async fn can_serve(node: &Node, host: &Host) -> bool {
    !node.leaving.is_cancelled() && host.healthy() && !host.is_cut_off() && node.can_take_work().await
}

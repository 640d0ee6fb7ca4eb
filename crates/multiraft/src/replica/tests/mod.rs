//! Tests of running hosts that must reach inside the crate. They share the rig of `tests/hosts`.

#[allow(dead_code, unreachable_pub)]
#[path = "../../../tests/hosts/clients.rs"]
mod clients;
#[allow(dead_code, unreachable_pub)]
#[path = "../../../tests/hosts/machine.rs"]
mod machine;
#[allow(dead_code, unreachable_pub)]
#[path = "../../../tests/hosts/rig.rs"]
mod rig;

mod gate;
mod messages;
mod storm;
mod thin;

use std::sync::Arc;

use super::Replica;

/// The replica of a running node, if it is open.
fn replica_of(rig: &rig::Rig, node: u32) -> Option<Arc<Replica>> {
    rig.host(node).context().replicas.get(rig::GROUP).ok()
}

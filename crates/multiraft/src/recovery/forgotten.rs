//! A node is *forgotten* if the directory's source was forced to go on from before that node joined.
//!
//! Its groups may hold data that was confirmed, and no member knows of them. But the node itself can tell, since a newer
//! directory neither lists it nor has it as removed. It then keeps its own directory, which is the only record of those groups,
//! and tells the source's voters. They [halt](super::overruled) until the operator takes it in or gives it up.

use futures::future::join_all;
use tokio::time::timeout;

use crate::api::NodeId;
use crate::message::{self, Refusal, Request};
use crate::net::Credential;
use crate::raft::times_forced;
use crate::replica::Context;

/// The pause between two rounds of telling, and how long each may take.
const TELL_TICKS: u32 = 10;

/// Tells the source's voters whenever this node is forgotten. It never returns.
pub(crate) async fn tell(context: &Context) {
    loop {
        let newer = context.directory.wait_for_one_set_aside().await;
        let tell = |&voter: &NodeId| {
            let call = message::call::<()>(&context.net, voter, &Request::Forgotten);
            timeout(TELL_TICKS * context.timing.tick, call)
        };
        join_all(newer.source.map_or(&[][..], |source| newer.wanted(source)).iter().map(tell)).await;
        context.directory.request_refresh();
        context.timing.sleep(TELL_TICKS).await;
    }
}

/// Takes a caller's word that it was forgotten. No pin vouches for it, so it is believed only where that can have happened.
pub(crate) fn hear(context: &Context, caller: Credential) -> Result<(), Refusal> {
    let directory = context.directory.get();
    let replica = context.replicas.get(directory.source.ok_or(Refusal::Unavailable)?)?;
    if times_forced(replica.term()) > 0 && !directory.has_heard_of(caller.node) && !context.net.trusts(caller)
    {
        replica.rivals.send_modify(|rivals| _ = rivals.forgotten.insert(caller.node));
    }
    Ok(())
}

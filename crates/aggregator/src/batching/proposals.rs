//! Carries the commands of many jobs in one entry a group. An entry costs the same whatever it holds.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use state::{Command, GroupId, Request, Several};
use tokio::sync::SetOnce;

use crate::{
    Node, TransientError,
    gather::{Batch, Gather},
};

pub(crate) type Courier = Gather<Errands>;
type Replies = Arc<SetOnce<Result<Vec<Bytes>, TransientError>>>;

/// Requests that are safe to repeat.
#[derive(Default)]
pub(crate) struct Errands {
    by_group: BTreeMap<GroupId, (Vec<Bytes>, Replies)>,
    bytes: usize,
}

/// Where one request's reply will be. It waits for no other group.
pub(crate) struct Ticket {
    replies: Replies,
    place: usize,
}

impl Ticket {
    pub async fn reply<R: Request>(self) -> Result<R::Reply, TransientError> {
        let replies = self.replies.wait().await.as_ref().map_err(Clone::clone)?;
        R::decode_reply(&replies[self.place]).map_err(TransientError::local)
    }
}

impl Errands {
    pub fn add(&mut self, group: GroupId, request: Vec<u8>) -> Ticket {
        let (requests, replies) = self.by_group.entry(group).or_default();
        self.bytes += request.len();
        requests.push(request.into());
        Ticket { replies: replies.clone(), place: requests.len() - 1 }
    }
}

impl Batch for Errands {
    type Outcome = ();
    const PERIOD: Duration = Duration::from_millis(25);

    fn is_full(&self) -> bool {
        self.bytes >= 1 << 20
    }

    async fn send(self, node: &Arc<Node>) {
        let send = async |(group, (requests, replies)): (_, (_, Replies))| {
            _ = replies.set(node.propose_idempotent(group, &Several(requests)).await);
        };
        join_all(self.by_group.into_iter().map(send)).await;
    }
}

impl Node {
    /// Like [`Self::propose_idempotent`], in an entry with whatever else goes to `group` soon.
    pub(crate) async fn dispatch<C: Command>(
        self: &Arc<Self>,
        group: GroupId,
        command: &C,
    ) -> Result<C::Reply, TransientError> {
        let command = self.encode(command)?;
        self.courier.add(self, |errands| errands.add(group, command)).0.reply::<C>().await
    }
}

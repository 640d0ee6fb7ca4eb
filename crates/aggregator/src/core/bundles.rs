//! Sends a group many requests in one message, once many are under way at once.
//!
//! An hourly round makes a dozen small requests for each of thousands of batches, and Raft costs about as much for one as
//! for hundreds together. A bundle leaves only after each of its callers has come, so reads stay linearizable.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use state::{Capability, Commands, GroupId, Queries, Request};
use tokio::sync::{Semaphore, oneshot};

use super::Core;
use crate::env::{Entry, GroupError, Groups};

/// This many of a node's requests to one group may be under way by themselves, so that a light load never waits.
const MOST_ALONE: usize = 32;
/// A bundle is full with this many requests. The group does nothing else while it answers them.
const MOST_REQUESTS: usize = 512;
/// Or with this many bytes.
const MOST_BYTES: usize = 1 << 20;

type Outcome = Result<Bytes, GroupError>;

/// Whether a request goes through the log.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    Query,
    /// Only control takes bundles of these.
    Command,
}

/// The requests that wait for a bundle.
#[derive(Default)]
pub(super) struct Bundles(Mutex<BTreeMap<(GroupId, Kind), Arc<Line>>>);

struct Line {
    groups: Arc<dyn Groups>,
    group: GroupId,
    kind: Kind,
    timeout: Duration,
    alone: Semaphore,
    /// It is `None` unless [`Self::send_bundles`] is running.
    waiting: Mutex<Option<VecDeque<Waiting>>>,
}

struct Waiting {
    request: Bytes,
    reply: oneshot::Sender<Outcome>,
}

impl Core {
    /// Sends an encoded request, by itself or in a bundle. Either way it ends within the usual time.
    pub(super) async fn send(&self, group: GroupId, kind: Kind, request: Bytes) -> Outcome {
        let new_line = || {
            let (groups, timeout) = (self.env.groups.clone(), self.group_timeout());
            Line { groups, group, kind, timeout, alone: Semaphore::new(MOST_ALONE), waiting: None.into() }
                .into()
        };
        let line = self.bundles.0.lock().entry((group, kind)).or_insert_with(new_line).clone();
        let place = line.alone.try_acquire();
        if place.is_ok() || !self.can(Capability::Bundles) {
            return line.send(request).await;
        }
        let (reply, outcome) = oneshot::channel();
        let start = || {
            self.spawn(line.clone().send_bundles());
            VecDeque::new()
        };
        line.waiting.lock().get_or_insert_with(start).push_back(Waiting { request, reply });
        let outcome = tokio::time::timeout(line.timeout, outcome).await.ok().and_then(Result::ok);
        outcome.unwrap_or_else(|| Err(GroupError::Unknown("no reply came in time".into())))
    }
}

impl Line {
    async fn send(&self, request: Bytes) -> Outcome {
        match self.kind {
            Kind::Query => self.groups.read(self.group, request, self.timeout).await,
            Kind::Command => {
                self.groups
                    .propose(self.group, Entry { command: request, body: Bytes::new() }, self.timeout)
                    .await
            }
        }
    }

    /// Sends one bundle after another, until nobody waits.
    async fn send_bundles(self: Arc<Self>) {
        while let Some(mut bundle) = self.next_bundle() {
            let requests = bundle.iter().map(|it| it.request.clone()).collect();
            let message = if self.kind == Kind::Query {
                Queries(requests).encode()
            } else {
                Commands(requests).encode()
            };
            let decode = |reply: Bytes| {
                Queries::decode_reply(&reply).map_err(|error| GroupError::Unknown(error.to_string()))
            };
            match self.send(message.into()).await.and_then(decode) {
                Ok(replies) => {
                    let answered = bundle.drain(..replies.len()).zip(replies);
                    answered.for_each(|(it, reply)| _ = it.reply.send(Ok(reply)));
                    let mut waiting = self.waiting.lock();
                    bundle.into_iter().rev().for_each(|it| waiting.get_or_insert_default().push_front(it));
                }
                Err(error) => bundle.into_iter().for_each(|it| _ = it.reply.send(Err(error.clone()))),
            }
        }
    }

    /// The oldest requests whose callers still wait.
    fn next_bundle(&self) -> Option<Vec<Waiting>> {
        let (mut waiting, mut bundle, mut bytes) = (self.waiting.lock(), Vec::new(), 0);
        while bundle.len() < MOST_REQUESTS
            && bytes < MOST_BYTES
            && let Some(next) = waiting.as_mut()?.pop_front()
        {
            if !next.reply.is_closed() {
                bytes += next.request.len();
                bundle.push(next);
            }
        }
        waiting.take_if(|_| bundle.is_empty()).is_none().then_some(bundle)
    }
}

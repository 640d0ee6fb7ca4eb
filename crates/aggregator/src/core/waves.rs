//! Gathers the requests that go the same way into *waves*, each of which travels as one message.
//!
//! A message costs about as much with one request as with hundreds. A request that finds its way idle leaves at once, as a wave
//! of one. Those that come while a wave is out form the next (group commit). A wave leaves only after each of its callers has
//! come, so a read is as fresh as it would be by itself.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, oneshot},
    time::{Instant, sleep_until, timeout_at},
};

use super::Core;

/// A wave is full with this many requests. A group does nothing else while it answers them.
pub(crate) const MOST_REQUESTS: usize = 500;
/// Or with this many bytes.
const MOST_BYTES: usize = 1 << 20;
/// A wave waits this long for the one before it, which may have gone to a node that hangs.
const OVERTAKE_AFTER: Duration = Duration::from_millis(100);
/// How many waves may be out on one way.
const MOST_OUT: usize = 16;

/// Where some requests go, and how a wave of them gets there.
pub(crate) trait Way: Ord + Clone + Send + Sync + 'static {
    /// What sends them.
    type Sender: AsRef<Core> + Send + Sync;
    type Request: Send;
    type Reply: Send;

    /// About how much a request and its reply add to their messages.
    fn bytes(request: &Self::Request) -> usize;

    /// The least time from a wave of several requests to the next. It bounds what the messages themselves cost.
    fn gap(&self, core: &Core) -> Duration;

    /// Sends one wave, and returns a reply for each request, in their order. It must end by itself.
    fn carry(
        &self,
        sender: &Self::Sender,
        requests: Vec<Self::Request>,
    ) -> impl Future<Output = Vec<Self::Reply>> + Send;
}

/// The requests that wait for their wave. A way is here exactly while [`Waves::dispatch`] runs for it.
pub(crate) struct Waves<W: Way>(Arc<Mutex<BTreeMap<W, VecDeque<Waiting<W>>>>>);

type Waiting<W> = (<W as Way>::Request, oneshot::Sender<<W as Way>::Reply>);

impl<W: Way> Default for Waves<W> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<W: Way> Waves<W> {
    pub(crate) fn is_busy(&self, way: &W) -> bool {
        self.0.lock().contains_key(way)
    }

    /// Sends `request` with the next wave, unless the caller has gone by then. There is no reply if the node stops.
    pub(crate) async fn join(
        &self,
        sender: &Arc<W::Sender>,
        way: W,
        request: W::Request,
    ) -> Option<W::Reply> {
        let (reply, outcome) = oneshot::channel();
        let start = |way: &W| {
            (**sender).as_ref().spawn(Self(self.0.clone()).dispatch(sender.clone(), way.clone()));
            VecDeque::new()
        };
        self.0.lock().entry(way).or_insert_with_key(start).push_back((request, reply));
        outcome.await.ok()
    }

    /// Sends one wave after another, until nobody waits.
    async fn dispatch(self, sender: Arc<W::Sender>, way: W) {
        let (core, places) = ((*sender).as_ref(), Arc::new(Semaphore::new(MOST_OUT)));
        while let Ok(place) = places.clone().acquire_owned().await
            && let Some((wave, is_full)) = self.next_wave(&way)
        {
            let (requests, callers): (Vec<_>, Vec<_>) = wave.into_iter().unzip();
            let (began, gap) =
                (Instant::now(), if requests.len() > 1 { way.gap(core) } else { Duration::ZERO });
            let (sender, way, (is_out, is_back)) = (sender.clone(), way.clone(), oneshot::channel::<()>());
            core.spawn(async move {
                let _held = (place, is_out);
                let replies = way.carry(&sender, requests).await;
                callers.into_iter().zip(replies).for_each(|(caller, reply)| _ = caller.send(reply));
            });
            if !is_full {
                _ = timeout_at(began + OVERTAKE_AFTER, is_back).await;
                if began.elapsed() < gap {
                    sleep_until(began + gap).await;
                }
            }
        }
    }

    /// The oldest requests whose callers still wait, and whether more are left.
    fn next_wave(&self, way: &W) -> Option<(Vec<Waiting<W>>, bool)> {
        let (mut ways, mut wave, mut bytes) = (self.0.lock(), Vec::new(), 0);
        let waiting = ways.get_mut(way)?;
        static MOST: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| std::env::var("WAVE").map_or(MOST_REQUESTS, |it| it.parse().unwrap()));
        while wave.len() < *MOST
            && bytes < MOST_BYTES
            && let Some((request, caller)) = waiting.pop_front()
        {
            if !caller.is_closed() {
                bytes += W::bytes(&request);
                wave.push((request, caller));
            }
        }
        if wave.is_empty() {
            ways.remove(way);
            return None;
        }
        Some((wave, !waiting.is_empty()))
    }
}

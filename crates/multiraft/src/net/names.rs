//! Looks up the names of other nodes, apart from dialling them.
//!
//! A look-up can outlast a dial, and cannot be cancelled. So each name has one under way at most, which all dials share,
//! and its answer is kept for the next. While the name servers are slow or failing, a node is dialled where it last was.
//! The handshake shows whether that is still the same node.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use grid::Penalty;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// How long an answer is used without asking again.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// A look-up that takes longer is not waited for, if there is an earlier answer.
const PATIENCE: Duration = Duration::from_secs(1);
/// The pause after a look-up has failed. A node that returns calls its partners, but they must also find it.
const PAUSE: Penalty = Penalty::new(Duration::from_millis(500), Duration::from_secs(4));

type LookUp = Box<dyn Fn(String) -> BoxFuture<'static, io::Result<Vec<SocketAddr>>> + Send + Sync>;

/// What is known of each `host:port` that has been dialled.
pub(super) struct Names {
    look_up: LookUp,
    known: Mutex<HashMap<String, Arc<watch::Sender<Name>>>>,
}

struct Name {
    /// The last answer, which is empty if there has been none.
    addresses: Vec<SocketAddr>,
    /// When the look-up that is under way began.
    asked_at: Option<Instant>,
    /// No other begins before this.
    due_at: Instant,
    pause: Penalty,
    /// Whether the last was slow or failed, so that a run of those is logged once.
    is_troubled: bool,
}

impl Names {
    /// Uses the system's resolver.
    pub(super) fn new() -> Self {
        Self::with(Box::new(|name| async { Ok(tokio::net::lookup_host(name).await?.collect()) }.boxed()))
    }

    fn with(look_up: LookUp) -> Self {
        Self { look_up, known: Mutex::default() }
    }

    /// Where to dial `address`. With no earlier answer, the wait ends with the look-up, or when the dial is given up.
    pub(super) async fn resolve(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = address.parse() {
            return Ok(vec![literal]);
        }
        let mut name = self.refresh(address);
        let asked_at = Some(name.borrow()).filter(|it| !it.addresses.is_empty()).and_then(|it| it.asked_at);
        let answered = name.wait_for(|name| name.asked_at.is_none()).map(drop);
        match asked_at {
            Some(asked_at) => _ = timeout_at(asked_at + PATIENCE, answered).await,
            None => answered.await,
        }
        let found = Some(name.borrow().addresses.clone()).filter(|found| !found.is_empty());
        found.ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, format!("cannot look up {address}")))
    }

    /// Begins a look-up, if one is due.
    fn refresh(&self, address: &str) -> watch::Receiver<Name> {
        let now = Instant::now();
        let new =
            Name { addresses: Vec::new(), asked_at: None, due_at: now, pause: PAUSE, is_troubled: false };
        let mut known = self.known.lock();
        let name = known.entry(address.into()).or_insert_with(|| watch::Sender::new(new).into());
        if Some(name.borrow()).is_some_and(|name| name.asked_at.is_none() && name.due_at <= now) {
            name.send_modify(|name| name.asked_at = Some(now));
            let (name, address, answer) = (name.clone(), address.to_owned(), (self.look_up)(address.into()));
            tokio::spawn(answer.map(move |answer| name.send_modify(|name| name.note(&address, answer))));
        }
        name.subscribe()
    }
}

impl Name {
    fn note(&mut self, address: &str, answer: io::Result<Vec<SocketAddr>>) {
        let now = Instant::now();
        let took = now - self.asked_at.take().expect("a look-up was under way");
        let trouble = match answer {
            Ok(addresses) => {
                (self.addresses, self.due_at) = (addresses, now + FRESH_FOR);
                (took > PATIENCE).then(|| format!("it took {took:.1?}"))
            }
            Err(error) => {
                self.pause.impose(now);
                self.due_at = now + self.pause.left(now).unwrap_or_default();
                Some(error.to_string())
            }
        };
        if let (false, Some(cause)) = (std::mem::replace(&mut self.is_troubled, trouble.is_some()), trouble) {
            tracing::warn!(address, cause, "the DNS look-up of another node is slow or fails");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

    use tokio::time::{sleep, timeout};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Each look-up takes `delay`. The first `answered` give their own number as the port. Also returns their count.
    fn names(delay: Duration, answered: u16) -> (Names, Arc<AtomicU16>) {
        let count = Arc::new(AtomicU16::new(0));
        let counted = count.clone();
        let look_up = move |_| {
            let number = counted.fetch_add(1, Relaxed) + 1;
            let answer = (number <= answered).then(|| vec![SocketAddr::from(([127, 0, 0, 1], number))]);
            sleep(delay).map(|()| answer.ok_or_else(|| io::Error::other("no such name"))).boxed()
        };
        (Names::with(Box::new(look_up)), count)
    }

    async fn port(names: &Names) -> Option<u16> {
        Some(timeout(3 * SECOND, names.resolve("node.test:1")).await.ok()?.ok()?[0].port())
    }

    #[tokio::test(start_paused = true)]
    async fn a_look_up_that_outlasts_one_dial_serves_the_next() {
        let (names, _) = names(5 * SECOND, u16::MAX);
        assert_eq!([port(&names).await, port(&names).await], [None, Some(1)]);
        sleep(60 * SECOND).await;
        assert_eq!(port(&names).await, Some(1));
        sleep(60 * SECOND).await;
        assert_eq!(port(&names).await, Some(2));
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_address_is_used_at_once_and_kept_while_the_lost_name_is_asked_for_ever_less_often() {
        let (names, count) = names(SECOND / 100, 2);
        assert_eq!(port(&names).await, Some(1));
        sleep(2 * SECOND).await;
        for _ in 0..600 {
            assert_eq!(port(&names).await, Some(2));
            sleep(SECOND / 10).await;
        }
        assert!((15..=20).contains(&count.load(Relaxed)), "{count:?}");
    }
}

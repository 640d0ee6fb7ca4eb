//! Tells callers the admin revision one at a time, the one that has waited longest first.
//!
//! Only one call can succeed under a revision, and any call ends those before it. So nobody is told while another's call is
//! under way, however long that takes. This only spares them vain tries. What keeps a late call out is control's check of the
//! revision.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use state::control::{AdminRevision, TokenHash};
use tokio::{
    sync::watch,
    time::{Instant, timeout, timeout_at},
};

/// How long a caller that has been told the revision has to come back with its call. It may have gone.
const RETURN_WITHIN: Duration = Duration::from_secs(1);

/// A line for each token, so that no token's holder can delay another's.
#[derive(Default)]
pub(super) struct Turns(Mutex<BTreeMap<TokenHash, Weak<watch::Sender<Line>>>>);

#[derive(Default)]
struct Line {
    /// Since when each caller has waited, and a number that tells it from others.
    waiting: BTreeSet<(Instant, u64)>,
    /// How many [`Turn`]s there are.
    turns: usize,
    /// The revision that a caller was last told, and whether a call has named it since.
    told: Option<(AdminRevision, bool)>,
}

/// A caller's place in a line.
struct Place(Arc<watch::Sender<Line>>, (Instant, u64));

/// Keeps a line waiting.
pub(super) struct Turn(Arc<watch::Sender<Line>>);

impl Turns {
    fn line(&self, token: TokenHash) -> Arc<watch::Sender<Line>> {
        let mut lines = self.0.lock();
        lines.retain(|_, line| line.strong_count() > 0);
        let line = lines.get(&token).and_then(Weak::upgrade).unwrap_or_default();
        lines.insert(token, Arc::downgrade(&line));
        line
    }

    /// Waits for the callers that have waited `since` earlier times. At the `deadline` it fails with their number, and the caller
    /// has the same place when it asks again.
    pub(super) async fn wait(
        &self,
        token: TokenHash,
        since: Instant,
        deadline: Instant,
    ) -> Result<Turn, usize> {
        let Place(line, place) = &Place(self.line(token), (since, rand::random()));
        line.send_modify(|line| _ = line.waiting.insert(*place));
        let (is_next, mut changes) =
            (|it: &Line| it.turns == 0 && it.waiting.first() == Some(place), line.subscribe());
        loop {
            if let Some(turn) = Turn::take_if(line, |it| is_next(it)) {
                return Ok(turn);
            } else if timeout_at(deadline, changes.wait_for(is_next)).await.is_err() {
                return Err(line.borrow().waiting.range(..place).count());
            }
        }
    }

    /// The turn of a call that has `named` this revision, if that is the one which was last told.
    pub(super) fn claim(&self, token: TokenHash, named: AdminRevision) -> Option<Turn> {
        let line = self.0.lock().get(&token)?.upgrade()?;
        Turn::take_if(&line, |it| {
            it.told.as_mut().filter(|(told, _)| *told == named).map(|told| told.1 = true).is_some()
        })
    }
}

impl Turn {
    fn take_if(line: &Arc<watch::Sender<Line>>, is_due: impl FnOnce(&mut Line) -> bool) -> Option<Self> {
        line.send_if_modified(|it| is_due(it).then(|| it.turns += 1).is_some()).then(|| Self(line.clone()))
    }

    /// Keeps the others waiting until its caller has come back with this revision.
    pub(super) fn give(self, revision: AdminRevision) {
        self.0.send_modify(|line| line.told = Some((revision, false)));
        tokio::spawn(async move {
            let mut changes = self.0.subscribe();
            _ = timeout(RETURN_WITHIN, changes.wait_for(|line| line.told != Some((revision, false)))).await;
            drop(self);
        });
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.send_modify(|line| line.turns -= 1);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.0.send_modify(|line| _ = line.waiting.remove(&self.1));
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::{super::TURN_PATIENCE, *};

    #[tokio::test(start_paused = true)]
    async fn dozens_of_slow_calls_are_served_in_their_order_and_none_ends_another() {
        let (turns, token, revision) = (Turns::default(), TokenHash([1; 32]), Cell::new(1));
        let caller = async |number: u64| {
            sleep(Duration::from_millis(number)).await;
            let since = Instant::now();
            let told = loop {
                sleep(Duration::from_millis(20)).await;
                if let Ok(turn) = turns.wait(token, since, Instant::now() + TURN_PATIENCE).await {
                    turn.give(AdminRevision(revision.get()));
                    break revision.get();
                }
            };
            sleep(Duration::from_millis(20)).await;
            let _turn = turns.claim(token, AdminRevision(told));
            sleep(Duration::from_millis(3333)).await;
            assert_eq!(revision.replace(told + 1), told, "another call has come first");
            told
        };
        assert_eq!(join_all((1..=48).map(caller)).await, Vec::from_iter(1..=48));
    }

    #[tokio::test(start_paused = true)]
    async fn a_caller_that_never_comes_back_holds_up_the_next_only_for_a_moment() {
        let (turns, token, now) = (Turns::default(), TokenHash([1; 32]), Instant::now());
        turns.wait(token, now, now).await.unwrap().give(AdminRevision(1));
        assert_eq!(turns.wait(token, now, now).await.err(), Some(0));
        assert!(turns.wait(token, now, now + 2 * RETURN_WITHIN).await.is_ok());
    }
}

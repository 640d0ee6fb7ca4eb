//! For tests that must hold on a starved machine, where any thread may stand still for several ticks.
//!
//! The nodes are then right to hold an election, or to give up a connection, and either leaves a proposal in doubt.

use std::time::Instant;

use futures::future::join_all;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::rig::*;

/// A thread has stood still if it wakes this much later than it did before. It asks to wake on each tick.
const STALL_TICKS: u32 = 4;

/// The heads that a test has proposed.
#[derive(Default)]
pub struct History {
    acknowledged: Vec<&'static str>,
    in_doubt: Vec<&'static str>,
}

impl History {
    /// Proposes until there is a reply, and returns the entry's index. It fails on a refusal, and on a doubt unless a thread
    /// stood still meanwhile.
    #[track_caller]
    pub fn commit(&mut self, rig: &Rig, node: u32, head: &'static str, body: &[u8]) -> u64 {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let left = deadline.saturating_duration_since(Instant::now());
            match rig.watch_for_stalls(|| rig.try_propose(node, head, body.into(), left)) {
                (Ok(index), _) => {
                    self.acknowledged.push(head);
                    return index;
                }
                (Err(Error::Unknown(_)), true) if !left.is_zero() => self.in_doubt.push(head),
                (Err(error), _) => panic!("{head} is not committed: {error}"),
            }
        }
    }

    /// Whether a replica's `state` has each acknowledged head once and in order, and otherwise only those in doubt.
    pub fn explains(&self, state: &str) -> bool {
        let (mut acknowledged, mut in_doubt) = (self.acknowledged.iter().peekable(), self.in_doubt.clone());
        let is_explained = |head| {
            acknowledged.next_if(|&&next| next == head).is_some()
                || in_doubt.iter().position(|&other| other == head).map(|at| in_doubt.remove(at)).is_some()
        };
        state.split(' ').all(is_explained) && acknowledged.peek().is_none()
    }
}

impl Rig {
    /// The outcome of `work`, and whether any node or the network stood still during it.
    fn watch_for_stalls<T>(&self, work: impl FnOnce() -> T) -> (T, bool) {
        let (tick, done) = (self.configs[&1].timing.tick, CancellationToken::new());
        let watch = |done: CancellationToken, mut woke: Instant| async move {
            loop {
                let is_done = done.run_until_cancelled(sleep(tick)).await.is_none();
                let has_stalled = woke.elapsed() >= STALL_TICKS * tick;
                if has_stalled || is_done {
                    return has_stalled;
                }
                woke = Instant::now();
            }
        };
        let watchers =
            Vec::from_iter(self.runtimes().map(|it| it.spawn(watch(done.clone(), Instant::now()))));
        let outcome = work();
        done.cancel();
        (outcome, self.runtime.block_on(join_all(watchers)).into_iter().any(Result::unwrap))
    }

    /// Whether a proposal gets its reply within so many ticks. A pause of the whole process counts as one.
    pub fn commits_within(&self, ticks: u32, node: u32, head: &'static str) -> bool {
        let (host, entry) = (self.host(node).clone(), Entry { head: head.into(), ..Entry::default() });
        let tick = self.configs[&node].timing.tick;
        let count = async {
            for _ in 0..ticks {
                sleep(tick).await;
            }
        };
        let reply = self.runtime_of(node).spawn(async move { host.propose(GROUP, entry, TIMEOUT).await });
        self.runtime.block_on(async {
            tokio::select! {
                biased;
                reply = reply => reply.unwrap().inspect_err(|error| eprintln!("{error}")).is_ok(),
                () = count => false,
            }
        })
    }
}

/// Most tests propose without a [`History`], and so take for granted that no node stands still.
#[test]
#[should_panic(expected = "Unknown")]
fn a_plain_proposal_outlasts_a_leader_that_stands_still() {
    let rig = Rig::grown(3, timing());
    for _ in 0..10 {
        // This opens the connection. Nothing is sent before that, and so nothing is in doubt.
        until("node 2 reads from node 1", || rig.try_read(2, A_WHILE).is_ok() && rig.leads(1));
        let _paused = rig.pause(1);
        rig.propose(2, "meanwhile");
    }
}

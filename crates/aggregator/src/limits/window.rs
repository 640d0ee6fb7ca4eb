//! Congestion control for one Helper: how many bytes of jobs this node has under way to it, and how large each is.
//!
//! TCP fills a link and shares it among nodes, however much they offer. But the more that is offered, the longer each request
//! takes, until all of them outlast some timeout. So the window is kept to what the link carries for this node in a
//! [couple of seconds](SEND_TIME):
//!
//! - It starts small, grows by what is answered, and shrinks back while it is not used.
//! - A request that is slow *to send* cuts it to what has got through. TCP's acknowledgements show that, so a narrow link is not
//!   mistaken for a Helper that takes long to answer.
//! - A job that finds the Helper unavailable halves it.
//!
//! Nodes need not know of each other: each sees its own share of the link.

use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use state::GroupId;
use tokio::{sync::Notify, time::Instant};
use transport::http::{OnProgress, Sending};

use crate::core::holders::Holder;

/// The width at first, and after a rest.
const FIRST_WIDTH: u64 = 512 << 10;
/// From this width on, the link limits no job's size.
const WIDE: u64 = 32 << 20;
/// At this width, nothing but memory limits jobs.
const WIDEST: u64 = 256 << 20;
/// How long a request should take to send. It is far below any usual timeout, and far above the gaps between jobs.
const SEND_TIME: Duration = Duration::from_secs(2);
/// It may take this many round trips more, since TCP itself starts slowly.
const ROUND_TRIPS: u32 = 6;
/// A request that has crossed in less of that time says little of the link's rate. One that is under way must have used all of it.
const TELLING_USAGE: f64 = 0.5;
/// A full window holds this many new jobs, so that some are verified while others are sent.
const JOBS_A_WINDOW: u64 = 6;
/// Nothing but a narrow link makes jobs smaller than this. Each job of a slow Helper has to time out a few times before it gets long enough.
const USUAL_JOB: u64 = 1 << 20;
/// No job is made much smaller than this even then, or heads and test jobs would take much of the link.
const SMALL_JOB: u64 = 64 << 10;
/// A task with this much to send is done in a few seconds, even on a narrow link.
pub(crate) const SMALL_TASK: u64 = 256 << 10;
/// About what a request takes besides its body.
const HEAD_BYTES: u64 = 1 << 10;
/// An answer that takes longer than this may have queued where TCP does not show it, as in a proxy.
const SLOW_AFTER: Duration = Duration::from_secs(8);
/// A round of such answers widens the window by this fraction, since a Helper may also be slow with room to spare.
const SLOW_GROWTH: u64 = 16;
/// A window that is less than half full halves in this time, since the link may have changed since it was last filled.
const HALF_LIFE: Duration = Duration::from_secs(10);
/// Jobs that have not moved for this long have outlasted the usual timeouts, and may never be answered.
pub(crate) const OVERDUE_AFTER: Duration = Duration::from_secs(120);

/// Which jobs go first. A job never waits for room that those of a later rank hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    /// Its task has at most [`SMALL_TASK`] to send.
    Small,
    /// A collector waits for its reports.
    Awaited,
    /// It is a bundle of quiet tasks.
    Bundled,
    Usual,
    /// Its task's last attempt has failed, so it may hold its room for a whole timeout.
    Failing,
}

/// A node's windows. Its lanes share them.
#[derive(Default)]
pub(crate) struct Windows(Mutex<BTreeMap<Holder, Arc<Window>>>);

impl Windows {
    pub(crate) fn of(&self, helper: &Holder) -> Arc<Window> {
        self.0.lock().entry(helper.clone()).or_default().clone()
    }
}

/// See the module.
#[derive(Default)]
pub(crate) struct Window {
    state: Mutex<State>,
    freed: Notify,
}

struct State {
    width: u64,
    /// A request has been slow to send since the window was last wide.
    is_link_narrow: bool,
    /// The bytes that TCP has acknowledged: of all requests so far, and of those that await an answer.
    acknowledged: u64,
    crossed: u64,
    /// The bytes of the jobs that each lane has begun. No entry is zero.
    held: BTreeMap<(Rank, GroupId), u64>,
    /// The bytes of the requests that await an answer. Those include test jobs, and leave out jobs that are being verified.
    sent: u64,
    /// When a job last began, or a request last moved.
    moved_at: Instant,
    halved_at: Option<Instant>,
    faded_at: Instant,
}

impl Default for State {
    fn default() -> Self {
        let (now, held) = (Instant::now(), BTreeMap::new());
        Self {
            width: FIRST_WIDTH,
            is_link_narrow: false,
            crossed: 0,
            acknowledged: 0,
            held,
            sent: 0,
            moved_at: now,
            halved_at: None,
            faded_at: now,
        }
    }
}

impl State {
    fn held_up_to(&self, last: Rank) -> u64 {
        self.held.iter().filter(|((rank, _), _)| *rank <= last).map(|(_, bytes)| bytes).sum()
    }

    fn fade(&mut self, now: Instant) {
        let rested = now - std::mem::replace(&mut self.faded_at, now);
        if self.width > FIRST_WIDTH {
            let faded = self.width as f64 * 0.5f64.powf(rested.div_duration_f64(HALF_LIFE));
            let used = 2 * self.held_up_to(Rank::Failing);
            self.width = (faded as u64).max(used).clamp(FIRST_WIDTH, self.width);
        }
    }
}

impl Window {
    fn state(&self) -> parking_lot::MutexGuard<'_, State> {
        let mut state = self.state.lock();
        state.fade(Instant::now());
        state
    }

    /// How long the request of a new job should be.
    pub(crate) fn job_bytes(&self) -> u64 {
        let state = self.state();
        (state.width / JOBS_A_WINDOW).max(if state.is_link_narrow { SMALL_JOB / 4 * 3 } else { USUAL_JOB })
    }

    /// The longest request that should be sent, if the link has proved narrow. A longer job is split, where that is safe.
    pub(crate) fn most_bytes(&self) -> Option<u64> {
        let state = self.state();
        state.is_link_narrow.then_some((state.width / 2).max(SMALL_JOB))
    }

    /// Takes room for a job of `bytes`, if any is left. So a job that is larger than the window can go too. Each lane may always
    /// have one job of each rank, and another once those are overdue.
    pub(crate) fn try_take(self: &Arc<Self>, lane: GroupId, rank: Rank, bytes: u64) -> Option<Room> {
        let (mut state, now, bytes) = (self.state(), Instant::now(), bytes + HEAD_BYTES);
        // Jobs that share a link tend to end together. So the next begin as their bytes cross, or it would then be idle.
        let room = match state.is_link_narrow {
            true => (state.width + state.crossed.min(state.width)).saturating_sub(bytes.min(SMALL_JOB)),
            false => state.width,
        };
        let is_full = state.held_up_to(rank) >= room;
        if is_full && state.held.contains_key(&(rank, lane)) && now < state.moved_at + OVERDUE_AFTER {
            return None;
        }
        *state.held.entry((rank, lane)).or_default() += bytes;
        state.moved_at = now;
        Some(Room { window: self.clone(), key: (rank, lane), bytes, began: now })
    }

    /// Waits for room. That ends when the jobs which hold it have been answered, or have timed out.
    pub(crate) async fn take(self: &Arc<Self>, lane: GroupId, rank: Rank, bytes: u64) -> Room {
        loop {
            let freed = pin!(self.freed.notified());
            match self.try_take(lane, rank, bytes) {
                Some(room) => return room,
                None => freed.await,
            }
        }
    }

    /// Follows a request whose body has so many `bytes`.
    pub(crate) fn follow(self: &Arc<Self>, bytes: usize) -> Arc<Transfer> {
        let (mut state, bytes) = (self.state(), bytes as u64 + HEAD_BYTES);
        state.sent += bytes;
        let (load, before, began) = (state.sent, state.acknowledged, Instant::now());
        Arc::new(Transfer { window: self.clone(), bytes, load, before, began, progress: Mutex::default() })
    }
}

/// One job's part of a window, until this is dropped.
pub(crate) struct Room {
    window: Arc<Window>,
    key: (Rank, GroupId),
    bytes: u64,
    began: Instant,
}

impl Room {
    /// Notes that the Helper was unavailable for the job.
    pub(crate) fn fail(self) {
        let mut state = self.window.state();
        // Jobs that were under way together fail together, so they halve the window only once.
        if self.key.0 != Rank::Failing && state.halved_at.is_none_or(|at| at < self.began) {
            // A window that was never filled says nothing of what the Helper takes.
            state.width = (state.held_up_to(Rank::Failing) / 2)
                .max(SMALL_JOB)
                .min(state.width.div_ceil(2).max(SMALL_JOB));
            state.halved_at = Some(Instant::now());
        }
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        let mut state = self.window.state();
        state.held.retain(|key, bytes| {
            *bytes -= if *key == self.key { self.bytes } else { 0 };
            *bytes > 0
        });
        self.window.freed.notify_waiters();
    }
}

/// One request, from which its window learns.
pub(crate) struct Transfer {
    window: Arc<Window>,
    bytes: u64,
    /// The bytes of all requests, when this one began.
    load: u64,
    began: Instant,
    /// The bytes of all requests that had been acknowledged by then.
    before: u64,
    /// Its own acknowledged bytes, and the part of its time to send that it has used.
    progress: Mutex<(u64, f64)>,
}

impl Transfer {
    /// The extension that its request is to have.
    pub(crate) fn on_progress(self: &Arc<Self>) -> OnProgress {
        let transfer = Arc::downgrade(self);
        OnProgress(Arc::new(move |sending| {
            transfer.upgrade().iter().for_each(|it| it.note_progress(sending))
        }))
    }

    fn note_progress(&self, Sending { bytes, took, round_trip }: Sending) {
        let usage = took.div_duration_f64(SEND_TIME + ROUND_TRIPS * round_trip);
        let (earlier, _) = std::mem::replace(&mut *self.progress.lock(), (bytes, usage));
        let mut state = self.window.state();
        state.acknowledged += bytes.saturating_sub(earlier);
        state.crossed = state.crossed + bytes - earlier;
        state.moved_at = Instant::now();
        // A short request is slow only if its packets are lost, which says little of the link's rate.
        if usage > (if bytes + HEAD_BYTES < self.bytes { 1.0 } else { TELLING_USAGE })
            && self.bytes > SMALL_JOB / 4
        {
            // The others' progress is known late, so they are taken to have come at least as far as this one.
            let alike = self.load.max(state.sent) as f64 * (bytes as f64 / self.bytes as f64).min(1.0);
            let carried = alike.max((state.acknowledged - self.before) as f64);
            state.width = state.width.min((carried / usage) as u64).max(SMALL_JOB / 2);
            state.is_link_narrow = true;
        }
    }

    /// Notes that the Helper has taken the request.
    pub(crate) fn succeed(&self) {
        let (mut state, (crossed, usage), took) =
            (self.window.state(), *self.progress.lock(), self.began.elapsed());
        // A request that has gone through another member shows no progress.
        let usage =
            if crossed == 0 && state.is_link_narrow { took.div_duration_f64(SEND_TIME) } else { usage };
        let growth = if took < SLOW_AFTER { self.bytes } else { self.bytes / SLOW_GROWTH };
        // After a round of such answers, the window is at most what the link carries in the time to send.
        let share = (1.0 / usage - 1.0).clamp(0.0, 1.0);
        state.width = WIDEST.min(state.width + (growth as f64 * share) as u64);
        state.is_link_narrow &= state.width < WIDE;
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        let (mut state, (crossed, usage)) = (self.window.state.lock(), *self.progress.lock());
        let State { width, sent, is_link_narrow, .. } = *state;
        let (bytes, took) = (self.bytes, self.began.elapsed());
        tracing::trace!(bytes, ?took, usage, sent, width, is_link_narrow, "a request has ended");
        state.sent -= bytes;
        state.crossed -= crossed;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const KB: u64 = 1 << 10;
    const LANE: GroupId = GroupId::CONTROL;

    fn width(window: &Window) -> u64 {
        window.state().width / KB
    }

    /// Has a request of `kb` answered, which takes the first time to send, and the second in all.
    async fn deliver(window: &Arc<Window>, kb: u64, [sending, whole]: [u64; 2]) {
        let _room = window.try_take(LANE, Rank::Usual, kb * KB - HEAD_BYTES);
        let transfer = window.follow((kb * KB - HEAD_BYTES) as usize);
        sleep(Duration::from_secs(whole)).await;
        let (bytes, took) = (kb * KB, Duration::from_secs(sending));
        transfer.on_progress().0(Sending { bytes, took, round_trip: Duration::ZERO });
        transfer.succeed();
    }

    #[tokio::test(start_paused = true)]
    async fn a_window_doubles_with_quick_answers_and_a_slow_helper_is_no_narrow_link() {
        let window = Arc::<Window>::default();
        deliver(&window, 512, [0, 1]).await;
        assert_eq!(width(&window), 1024);
        deliver(&window, 1024, [0, 60]).await;
        assert_eq!((width(&window), window.most_bytes()), (1088, None));
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_is_slow_to_send_cuts_the_window_to_the_link_until_that_widens() {
        let window = Arc::<Window>::default();
        deliver(&window, 1500, [10, 10]).await;
        assert_eq!((width(&window), window.most_bytes()), (300, Some(150 * KB)));
        deliver(&window, 300, [2, 2]).await;
        assert_eq!(width(&window), 300);
        for _ in 0..8 {
            deliver(&window, width(&window), [0, 1]).await;
        }
        assert_eq!(window.most_bytes(), None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_window_that_is_not_used_starts_small_again() {
        let window = Arc::<Window>::default();
        deliver(&window, 7680, [0, 0]).await;
        sleep(HALF_LIFE).await;
        assert_eq!(width(&window), 4096);
        sleep(10 * HALF_LIFE).await;
        assert_eq!(width(&window), 512);
    }

    #[tokio::test(start_paused = true)]
    async fn jobs_that_fail_together_halve_what_was_under_way_once() {
        let window = Arc::<Window>::default();
        let rooms = [(); 4].map(|()| window.try_take(LANE, Rank::Usual, 99 * KB).unwrap());
        rooms.into_iter().for_each(Room::fail);
        assert_eq!(width(&window), 200);
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_window_has_room_for_earlier_ranks_and_for_one_job_of_each_later_one() {
        let window = Arc::<Window>::default();
        let fill = |rank| Vec::from_iter(std::iter::from_fn(|| window.try_take(LANE, rank, 127 * KB)));
        let rooms = [Rank::Usual, Rank::Awaited, Rank::Small, Rank::Failing].map(fill);
        assert_eq!(rooms.each_ref().map(Vec::len), [4, 4, 4, 1]);
        sleep(OVERDUE_AFTER).await;
        assert_eq!(fill(Rank::Usual).len(), 1);
    }
}

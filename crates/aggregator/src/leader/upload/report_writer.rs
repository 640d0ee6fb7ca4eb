//! Gathers uploads into log entries, and finds a lane that will take each.
//!
//! An entry goes to a lane that this node leads or, while its traffic is light, to one that it shares
//! with its neighbours. If that fails or is slow it goes to another too, and claims later remove the
//! copy. A lane whose disks are down to their reserve refuses the entry, and is passed over for a
//! moment. A report is refused for good only if no attempt can have stored it.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use dap::Time;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use state::{
    BucketState, GroupId,
    lane::{NotStarted, QueueKey, Section, Store},
};
use tokio::time::{Instant, sleep_until};

use crate::{
    MetadataCache, Node, Settings, TransientError,
    budget::{Budget, Permit},
    gather::{Batch, Gather, Receipt},
};

/// Many clients never retry, so an upload waits out an election or two before it is refused.
const MAX_WAIT: Duration = Duration::from_secs(10);
/// So the period between entries is at its longest from 4,000 reports a second.
const PERIOD_A_REPORT: Duration = Duration::from_micros(250);
const LONGEST_PERIOD: Duration = Duration::from_millis(10);
const FULL_BYTES: usize = 512 << 10;
/// A lane that has not answered by then is slow.
const PATIENCE: Duration = Duration::from_millis(60);
/// While every lane is slow, a second offer only adds to the load. So a lane also gets this many times what
/// entries have lately taken, up to the limit.
const USUAL_WAITS: u32 = 4;
const MAX_PATIENCE: Duration = Duration::from_secs(1);
const RETRY_GAP: Duration = Duration::from_millis(10);
/// How long new entries go first to the lane that stood in for a slow one.
const DETOUR: Duration = Duration::from_secs(1);
/// Second offers may add a tenth to the bytes stored, in bursts of this. Under overload they add little.
const SECOND_OFFER_BURST_BYTES: usize = 16 << 20;
/// A job costs an entry on every shard however few its reports are. So nodes that take less than this in a
/// second share one lane, and fill its jobs together.
const LIGHT_BYTES: f64 = 256_000.0;
/// The shared lane changes this often, so that every node comes to store its part.
const SHARED_LANE_SECS: u64 = 10;
/// How long a lane that had no room is passed over, so that entries do not travel only to be refused.
const FULL_LANE_SKIPPED_FOR: Duration = Duration::from_millis(250);
const ALL_LANES_FULL: TransientError = TransientError::Busy("the backlog has filled the disks");

pub struct Intake {
    gather: Gather<Uploads>,
    waiting: Budget,
    routing: Mutex<Routing>,
}

struct Routing {
    detour: Option<(GroupId, Instant)>,
    second_offer_bytes: usize,
    /// How long the lanes that took recent entries needed for them.
    usual_wait: Duration,
    /// About a second's worth of the bytes stored, and when that was so.
    recent_bytes: (f64, Instant),
    /// When each lane that lately had no room said so.
    full_lanes: BTreeMap<GroupId, Instant>,
    /// When a lane last took an entry.
    last_stored: Option<Instant>,
}

impl Routing {
    /// Notes an entry that took `wait`. The usual wait rises slowly, so that one stall leaves it nearly where it was.
    fn note_stored(&mut self, wait: Duration) {
        self.last_stored = Some(Instant::now());
        let (usual, weight) = (self.usual_wait, if wait < self.usual_wait { 8 } else { 32 });
        self.usual_wait = usual - usual / weight + wait.min(2 * usual + PATIENCE) / weight;
    }

    fn is_light_after(&mut self, bytes: usize) -> bool {
        let (before, at) = self.recent_bytes;
        self.recent_bytes = (before * (-at.elapsed().as_secs_f64()).exp() + bytes as f64, Instant::now());
        self.recent_bytes.0 < LIGHT_BYTES
    }
}

#[derive(Default)]
pub struct Uploads {
    /// Each queue's reports, still in the buffers that they arrived in.
    sections: BTreeMap<QueueKey, Vec<Bytes>>,
    bytes: usize,
    /// One request has brought enough for an entry, and its sender may have no other under way.
    has_bulk: bool,
    memory: Option<Permit>,
    /// When its first report came. Latency is measured once an entry, which costs an upload nothing.
    opened: Option<Instant>,
}

/// What applying an entry found.
pub struct Applied {
    states: BTreeMap<QueueKey, BucketState>,
    /// No other attempt can have stored the reports.
    is_only_attempt: bool,
}

impl Applied {
    /// The state in which a queue's reports found their bucket. If it was open, they are durable.
    pub fn state(&self, queue: QueueKey) -> Result<BucketState, TransientError> {
        match self.states[&queue] {
            state if state == BucketState::Open || self.is_only_attempt => Ok(state),
            _ => Err(TransientError::Busy("the report's batch closed while it was being stored")),
        }
    }
}

impl Intake {
    pub fn new(settings: &Settings) -> Self {
        Self {
            gather: Gather::default(),
            waiting: Budget::megabytes(settings.requests_memory_mb),
            routing: Mutex::new(Routing {
                detour: None,
                second_offer_bytes: SECOND_OFFER_BURST_BYTES,
                usual_wait: Duration::ZERO,
                recent_bytes: (0.0, Instant::now()),
                full_lanes: BTreeMap::new(),
                last_stored: None,
            }),
        }
    }

    /// Puts all of `reports`, which are parts of `buffer`, in one entry. Returns `None` if there are none.
    pub fn submit<'a>(
        &self,
        node: &Arc<Node>,
        buffer: &Bytes,
        reports: impl Iterator<Item = (QueueKey, &'a [u8])> + Clone,
    ) -> Result<Option<Receipt<Uploads>>, TransientError> {
        let bytes: usize = reports.clone().map(|(_, report)| report.len()).sum();
        if bytes == 0 {
            return Ok(None);
        }
        let memory = self
            .waiting
            .try_take(bytes as u64)
            .ok_or(TransientError::Busy("too many uploads are waiting"))?;
        let ((), receipt) = self.gather.add(node, |uploads| {
            for (queue, report) in reports {
                uploads.sections.entry(queue).or_default().push(buffer.slice_ref(report));
            }
            uploads.bytes += bytes;
            uploads.has_bulk |= bytes >= FULL_BYTES / 4;
            uploads.opened.get_or_insert_with(Instant::now);
            match &mut uploads.memory {
                Some(held) => held.merge(memory),
                empty => *empty = Some(memory),
            }
        });
        Ok(Some(receipt))
    }

    /// Whether a lane has taken an entry from this node within `span`.
    pub fn has_stored_within(&self, span: Duration) -> bool {
        self.routing.lock().last_stored.is_some_and(|stored| stored.elapsed() < span)
    }

    /// Stops passing over a lane that was found to have room again.
    pub fn note_room_in(&self, lane: GroupId) {
        self.routing.lock().full_lanes.remove(&lane);
    }

    /// Lanes that may have room, in the order to try them. A busy node's differ from its neighbours', so that detours spread.
    fn lanes(&self, node: &Node, cache: &MetadataCache, now: Time, bytes: usize) -> Vec<GroupId> {
        let (mut lanes, leading) = (cache.lanes.clone(), node.env.groups.leading());
        let mut routing = self.routing.lock();
        routing.full_lanes.retain(|_, refused| refused.elapsed() < FULL_LANE_SKIPPED_FOR);
        lanes.retain(|lane| !routing.full_lanes.contains_key(lane));
        // One triple's lanes make too few jobs to be worth the extra hop.
        let first = if routing.is_light_after(bytes) && lanes.len() > 3 {
            (now.0 / SHARED_LANE_SECS) as usize
        } else {
            // A lane that this node leads for another will be handed back, which stalls it for a moment.
            let is_own = |lane| cache.metadata.placement.nodes(lane).first() == Some(&node.id);
            let led = lanes.iter().enumerate().filter(|(_, lane)| leading.contains(lane));
            led.min_by_key(|&(_, &lane)| !is_own(lane)).map_or(node.id.0 as usize, |(at, _)| at)
        };
        let first = first.checked_rem(lanes.len()).unwrap_or(0);
        lanes.rotate_left(first);
        routing.second_offer_bytes = (routing.second_offer_bytes + bytes / 10).min(SECOND_OFFER_BURST_BYTES);
        routing.detour.take_if(|(_, until)| *until <= Instant::now());
        if let Some(at) = routing.detour.and_then(|(detour, _)| lanes.iter().position(|&lane| lane == detour))
        {
            lanes.rotate_left(at);
        }
        lanes
    }

    fn may_offer_again(&self, bytes: usize) -> bool {
        let mut routing = self.routing.lock();
        routing.second_offer_bytes.checked_sub(bytes).map(|left| routing.second_offer_bytes = left).is_some()
    }

    async fn store(
        &self,
        node: &Node,
        lanes: &[GroupId],
        command: &Store,
        body: Bytes,
    ) -> Result<Applied, TransientError> {
        let usual = (USUAL_WAITS * self.routing.lock().usual_wait).min(MAX_PATIENCE);
        let (deadline, patience) = (Instant::now() + MAX_WAIT, node.settings.paced(PATIENCE).max(usual));
        let mut candidates = VecDeque::from_iter(lanes.iter().copied());
        let offer = |lane| {
            let (body, offered) = (body.clone(), Instant::now());
            async move { (lane, offered, node.propose_with(lane, command, body).await) }
        };
        let mut attempts: FuturesUnordered<_> =
            next_in_turn(&mut candidates).map(offer).into_iter().collect();
        let (mut next_offer, mut any_unknown, mut transient) =
            (Instant::now() + patience, false, TransientError::Starting);
        loop {
            if candidates.is_empty() && attempts.is_empty() {
                return Err(ALL_LANES_FULL);
            }
            tokio::select! {
                biased;
                Some((lane, offered, outcome)) = attempts.next() => {
                    match outcome {
                        Ok(Ok(states)) => {
                            self.routing.lock().note_stored(offered.elapsed());
                            if lane != lanes[0] {
                                self.routing.lock().detour = Some((lane, Instant::now() + node.settings.paced(DETOUR)));
                            }
                            let states = command.sections.iter().map(|section| section.queue).zip(states).collect();
                            return Ok(Applied { states, is_only_attempt: !any_unknown && attempts.is_empty() });
                        }
                        Ok(Err(NotStarted)) => {}
                        Err(cause) if cause.is_lack_of_room() => {
                            self.routing.lock().full_lanes.insert(lane, Instant::now());
                            candidates.retain(|&candidate| candidate != lane);
                            transient = cause;
                        }
                        Err(cause) => (any_unknown, transient) = (any_unknown || cause.is_unknown(), cause),
                    }
                    next_offer = Instant::now() + RETRY_GAP;
                }
                () = sleep_until(next_offer) => {
                    if next_offer > deadline {
                        return Err(transient);
                    }
                    let is_second = !attempts.is_empty();
                    if !is_second || (attempts.len() < candidates.len().min(3) && self.may_offer_again(body.len())) {
                        node.metrics.second_offers.inc_by(is_second.into());
                        attempts.extend(next_in_turn(&mut candidates).map(offer));
                    }
                    next_offer = Instant::now() + patience;
                }
            }
        }
    }
}

/// The first lane, which then goes to the back.
fn next_in_turn(lanes: &mut VecDeque<GroupId>) -> Option<GroupId> {
    let lane = lanes.pop_front()?;
    lanes.push_back(lane);
    Some(lane)
}

impl Batch for Uploads {
    type Outcome = Result<Applied, TransientError>;
    const PERIOD: Duration = Duration::from_millis(4);

    /// An entry costs as much as thirty reports, so busy traffic trades a few milliseconds for fewer entries.
    fn period(&self) -> Duration {
        let reports: usize = self.sections.values().map(Vec::len).sum();
        (PERIOD_A_REPORT * reports as u32).clamp(Self::PERIOD, LONGEST_PERIOD)
    }

    fn is_full(&self) -> bool {
        self.bytes >= FULL_BYTES || self.has_bulk
    }

    async fn send(self, node: &Arc<Node>) -> Self::Outcome {
        let (cache, now) = node.metadata_and_time()?;
        let (mut sections, mut body) = (Vec::new(), Vec::with_capacity(self.bytes));
        for (queue, reports) in self.sections {
            let start = body.len();
            reports.iter().for_each(|report| body.extend_from_slice(report));
            sections.push(Section { queue, count: reports.len() as u32, bytes: (body.len() - start) as u32 });
        }
        let command = Store { now, run_bytes: node.settings.job_bytes() / 2, sections };
        if cache.lanes.is_empty() {
            return Err(TransientError::Starting);
        }
        let lanes = node.intake.lanes(node, &cache, now, self.bytes);
        let outcome = node.intake.store(node, &lanes, &command, body.into()).await;
        drop(self.memory);
        if outcome.is_ok() {
            command.sections.iter().for_each(|one| node.note_stored(one.queue.task, one.count.into()));
        }
        let waited = self.opened.expect("an entry is opened by a report").elapsed();
        node.metrics.upload_entry_seconds.observe(waited.as_secs_f64());
        outcome
    }
}

//! A fleet in several processes, since the limit on open files keeps one from holding enough connections.
//!
//! Each child process, or *part*, runs some of the plan's workers, exactly as this process would. No report passes
//! between the processes. The parent passes on changes of the rate, and keeps a copy of each worker's counts.

use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use futures::{SinkExt, TryStreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{
    Fleet, Observer, Plan, Seen, Shared, Start,
    child::{self, Reader, Writer},
    counters::{Counters, Running},
};

/// The hidden `splitsum` command that calls [`serve`].
pub const COMMAND: &str = "fleet-part";
/// How often a part sends its counts, and is told of changes.
const NEWS_PERIOD: Duration = Duration::from_millis(20);

/// The first message to a part.
#[derive(Serialize, Deserialize)]
struct Setup {
    plan: Plan,
    workers: Range<usize>,
    is_observed: bool,
}

/// The second, once all parts have connected.
#[derive(Serialize, Deserialize)]
struct Begin(#[serde(with = "child::instant")] Instant);

/// Each later one: how the fleet is now steered.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Steering {
    rate: f64,
    is_stopped: bool,
    is_abandoned: bool,
}

/// What a part tells its parent. Lists of counts are in the order of its workers.
#[derive(Serialize, Deserialize)]
enum News {
    Connected,
    Running(Vec<Running>, Vec<Seen>),
    Finished(Vec<Counters>),
}

/// Starts this `part` of a fleet of so many `parts`, and returns its process's ID.
pub(super) fn spawn(shared: &Arc<Shared>, part: usize, parts: usize, start: Start) -> Result<u32> {
    let binary = shared.plan.binary.as_ref().context("processes need the path of the `splitsum` command")?;
    let (socket, mut process) =
        child::spawn(binary, COMMAND).context("cannot start a process of the fleet")?;
    let id = process.id().context("a process of the fleet has ended")?;
    let (shared, each) = (shared.clone(), shared.plan.workers / parts);
    tokio::spawn(async move {
        let fail = start.fail.clone();
        let talked = talk(&shared, part * each..(part + 1) * each, child::split(socket), start).await;
        let ended = async {
            let status = process.wait().await?;
            ensure!(status.success(), "a process of the fleet ended with {status}");
            talked
        };
        if let Err(error) = ended.await {
            _ = fail.try_send(error);
        }
    });
    Ok(id)
}

/// Steers one part and takes in its news, until it has finished.
async fn talk(
    shared: &Shared,
    workers: Range<usize>,
    (mut reader, mut writer): (Reader, Writer),
    Start { connecting, mut began, .. }: Start,
) -> Result<()> {
    let steering = async {
        let is_observed = shared.plan.observer.is_some();
        writer
            .send(child::encode(Setup { plan: shared.plan.clone(), workers: workers.clone(), is_observed })?)
            .await?;
        let began = began.wait_for(Option::is_some).await?.expect("it was waited for");
        writer.send(child::encode(Begin(began))?).await?;
        let mut last = None;
        loop {
            let (is_stopped, is_abandoned) = (shared.stop.is_cancelled(), shared.abandon.is_cancelled());
            let now = Steering { rate: shared.rate(), is_stopped, is_abandoned };
            if last.replace(now) != Some(now) {
                // A part that has just finished no longer reads, and its last news says so.
                _ = writer.send(child::encode(now)?).await;
            }
            sleep(NEWS_PERIOD).await;
        }
    };
    let listening = async {
        let (copies, mut connecting) = (&shared.counters[workers.clone()], Some(connecting));
        while let Some(news) = child::incoming(&mut reader).try_next().await? {
            match news {
                News::Connected => drop(connecting.take()),
                News::Running(counts, seen) => {
                    copies.iter().zip(counts).for_each(|(copy, running)| copy.lock().running = running);
                    if let Some(observer) = &shared.plan.observer {
                        seen.into_iter().for_each(|seen| observer.see(seen));
                    }
                }
                News::Finished(counts) => {
                    copies.iter().zip(counts).for_each(|(copy, counters)| *copy.lock() = counters);
                    return Ok(());
                }
            }
        }
        bail!("a process of the fleet ended before its uploads did")
    };
    tokio::select! {
        failed = steering => failed,
        ended = listening => ended,
    }
}

/// Keeps what a part's workers have seen, until it is sent.
#[derive(Default)]
struct Outbox(Mutex<Vec<Seen>>);

impl Observer for Outbox {
    fn see(&self, seen: Seen) {
        self.0.lock().push(seen);
    }
}

/// Runs a part of the fleet at the other end of standard input, until the part has finished or that fleet has gone.
pub async fn serve() -> Result<()> {
    let (mut reader, mut writer) = child::split(child::parent()?);
    let Some(Setup { mut plan, workers, is_observed }) = child::incoming(&mut reader).try_next().await?
    else {
        return Ok(());
    };
    let outbox = Arc::new(Outbox::default());
    if is_observed {
        plan.observer = Some(outbox.clone());
    }
    let shared = Shared::new(plan).await?;
    let (fleet, begin, ()) =
        Fleet::connect(&shared, |start| shared.start_workers(workers.clone(), start)).await?;
    writer.send(child::encode(News::Connected)?).await?;
    let Some(Begin(began)) = child::incoming(&mut reader).try_next().await? else { return Ok(()) };
    begin.send_replace(Some(began));

    let steered = child::incoming(&mut reader).try_for_each(|Steering { rate, is_stopped, is_abandoned }| {
        shared.set_rate(rate);
        if is_abandoned {
            fleet.abandon();
        } else if is_stopped {
            fleet.stop();
        }
        std::future::ready(Ok(()))
    });
    let telling = async {
        let counters = &shared.counters[workers];
        loop {
            let finished = tokio::time::timeout(NEWS_PERIOD, fleet.finish()).await.ok().transpose()?;
            let running = counters.iter().map(|worker| worker.lock().running.clone()).collect();
            let seen = std::mem::take(&mut *outbox.0.lock());
            writer.send(child::encode(News::Running(running, seen))?).await?;
            if finished.is_some() {
                let last = counters.iter().map(|worker| worker.lock().clone()).collect();
                return Ok(writer.send(child::encode(News::Finished(last))?).await?);
            }
        }
    };
    tokio::select! {
        ended = steered => Ok(ended?),
        ended = telling => ended,
    }
}

//! One task's clients and collector. They only act and record: what is right is for the judge to say.
//!
//! Reports are made ahead, and dated in past hours, so that an hourly batch fills and can be collected every few seconds.

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::join_all;
use reqwest::Method;
use tokio::task::{JoinSet, block_in_place};

use crate::clusters::{Clusters, Operator, TaskFiles, output};
use crate::dap::{Key, Task};
use crate::http::{self, Request, Route, insist, pause};
use crate::record::*;
use crate::reports::{Maker, Upload};
use crate::upload::Uploader;

/// How long anything may take once the load and its faults have ended.
pub const PATIENCE: Micros = 180 * SECOND;
/// How long a node may take to write a refusal to the ledger.
pub const REFUSAL_DELAY: Micros = 10 * SECOND;
/// How long a batch that must not be released is waited for.
const WATCH: Micros = 3 * SECOND;
/// Hours before the present one. The first is within the default age limit of a week.
const BUSY_HOURS: std::ops::Range<u64> = 20..160;
const LONE_HOURS: std::ops::Range<u64> = 4..20;
const SHORT_HOUR: u64 = 3;
const REUSE_HOUR: u64 = 2;
/// The most IDs of each kind that are used again.
const REUSED_IDS: usize = 2000;

pub struct Driver {
    task: Arc<Task>,
    pub maker: Maker,
    leader: Vec<Route>,
    helper: Vec<Route>,
    uploader: Uploader,
    present: Bucket,
    record: Mutex<Record>,
}

/// The uploads of a load.
pub struct Plan {
    /// Filled one after another, and collected.
    busy: Vec<(Bucket, Vec<Upload>)>,
    /// Spread over the whole load: a batch one short of the minimum, a full one whose hour has not ended, and reports
    /// that are alone in their buckets, so that a sum is a share.
    background: Vec<Upload>,
    length: Micros,
}

impl Driver {
    pub async fn new(clusters: &Clusters, files: &TaskFiles, rate: u64) -> Result<Self> {
        let task = Arc::new(Task::load(files)?);
        let (leader, helper) = (http::routes(&clusters.leader)?, http::routes(&clusters.helper)?);
        let key = async |routes| {
            let reply = insist(routes, &task.key_request(), now() + PATIENCE).await;
            Key::decode(reply.map_err(|answer| anyhow!("fetching a key: {answer:?}"))?.body)
        };
        let maker = Maker::new(task.clone(), [key(&leader).await?, key(&helper).await?])?;
        // Enough to keep the rate while a reply takes 150 ms, and within the 256 streams of an HTTP/2 connection.
        let senders = (rate as usize * 15 / 100 / leader.len()).clamp(16, 250);
        let uploader = Uploader::start(&task, &leader, senders);
        let parameters = &task.offer.task;
        let record = Record {
            task: parameters.name.clone(),
            draft: task.draft,
            shape: task.shape,
            min_batch_size: parameters.min_batch_size,
            precision_secs: parameters.time_precision_secs,
            load: (0, 0),
            steady_since: Vec::new(),
            reports: Vec::new(),
            asks: Vec::new(),
            probes: Vec::new(),
            leader_ledger: Vec::new(),
            helper_ledger: Vec::new(),
            ended: 0,
        };
        let present = now() / SECOND / record.precision_secs;
        Ok(Self { task, maker, leader, helper, uploader, present, record: record.into() })
    }

    pub fn plan(&self, rate: u64, seconds: u64) -> Result<Plan> {
        let (min, reports) = (self.task.offer.task.min_batch_size, rate * seconds);
        let buckets = (reports / (4 * min)).min(BUSY_HOURS.end - BUSY_HOURS.start);
        ensure!(buckets >= 4, "too few reports for four batches of four times the minimum");
        let plant = (reports / 500).max(1) as u32;
        // Any fault leaves some strays unanswered, and their batches are held to bounds. So most batches get none.
        let others = Vec::from_iter(BUSY_HOURS.step_by(3).map(|hours| self.present - hours));
        let busy = BUSY_HOURS.rev().take(buckets as usize).map(|hours| {
            let bucket = self.present - hours;
            Ok((bucket, self.maker.traffic(bucket, &others, reports / buckets, plant)?))
        });
        let mut background = self.maker.exactly(self.present - SHORT_HOUR, min - 1, min / 20)?;
        background.extend(self.maker.exactly(self.present, min + 1, 0)?);
        for hours in LONE_HOURS {
            background.push(self.maker.planted(self.present - hours)?);
        }
        rand::seq::SliceRandom::shuffle(&mut background[..], &mut rand::rng());
        Ok(Plan { busy: busy.collect::<Result<_>>()?, background, length: seconds * SECOND })
    }

    /// Sends the plan on an open loop, and collects each batch. Half are asked for while their uploads are under way.
    pub async fn load(self: Arc<Self>, plan: Plan, start: Micros) -> Result<()> {
        let (end, slot) = (start + plan.length, plan.length / plan.busy.len() as u64);
        self.record().load = (start, end);
        let deadline = end + PATIENCE;
        let mut batches = JoinSet::new();
        for (index, (bucket, uploads)) in plan.busy.into_iter().enumerate() {
            let (this, from) = (self.clone(), start + slot * index as u64);
            let race = match index % 16 {
                2 => Some(from),
                odd if odd % 2 == 1 => Some(from + slot * 9 / 10),
                _ => None,
            };
            batches.spawn(async move {
                let sending = this.send(uploads, from, slot, deadline);
                if let Some(at) = race {
                    tokio::join!(sending, async {
                        until(at).await;
                        this.collect(bucket, 1, deadline).await
                    });
                } else {
                    sending.await;
                    this.collect(bucket, 1, deadline).await;
                }
                this.revisit(bucket, deadline).await
            });
        }
        tokio::join!(self.send(plan.background, start, plan.length, deadline), async {
            until(start).await;
            self.collect(self.present - SHORT_HOUR, 1, end).await
        });
        batches.join_all().await.into_iter().collect()
    }

    /// After the load: reuses IDs, tries for the batches that are not due, revisits the others, and reads the ledgers.
    pub async fn settle(&self, clusters: &Clusters, splitsum: &Path) -> Result<Record> {
        let (deadline, short) = (now() + PATIENCE, self.present - SHORT_HOUR);
        let released: Vec<Bucket> = {
            let asks = &self.record().asks;
            let released = asks.iter().filter(|ask| matches!(ask.outcome, Outcome::Released(_)));
            Vec::from_iter(std::collections::BTreeSet::from_iter(released.map(|ask| ask.bucket)))
        };
        self.reuse_ids(&released, deadline).await?;
        self.drained(&clusters.leader, splitsum, deadline).await?;

        // If the hour has turned meanwhile, that batch is due like any other.
        let watched = now() + WATCH;
        let turned = watched / SECOND / self.task.offer.task.time_precision_secs > self.present;
        let present = self.collect(self.present, 1, if turned { deadline } else { watched });
        tokio::join!(self.collect(short, 1, watched), present);
        let share = self.task.share_request(short, &self.accepted(|bucket| bucket == short));
        self.probe("the Helper's share of a short batch", &self.helper, &share, "invalidBatchSize").await;
        // DAP-18 has no problem type for this.
        let unauthorized = if self.task.draft == 9 { "unauthorizedRequest" } else { "401 Unauthorized" };
        let share = share.token(&hex::encode(rand::random::<[u8; 16]>()));
        self.probe("the Helper's share with a wrong token", &self.helper, &share, unauthorized).await;
        let mut anonymous = self.task.collection(short, 1);
        anonymous.token = None;
        self.probe("a collection without a token", &self.leader, &anonymous, unauthorized).await;

        self.send(vec![self.maker.fresh(short, Kind::Valid)?], now(), 0, deadline).await;
        self.collect(short, 1, deadline).await;
        self.collect(self.present - REUSE_HOUR, 1, deadline).await;
        let revisits = join_all(released.iter().map(|bucket| self.revisit(*bucket, deadline))).await;
        revisits.into_iter().collect::<Result<()>>()?;

        until(now() + REFUSAL_DELAY).await;
        let leader_ledger = self.drained(&clusters.leader, splitsum, deadline).await?;
        let helper_ledger = self.drained(&clusters.helper, splitsum, deadline).await?;
        let mut record = self.record();
        let reports = std::mem::take(&mut record.reports);
        Ok(Record { reports, leader_ledger, helper_ledger, ended: now(), ..record.clone() })
    }

    /// Sends new reports under IDs that have been counted. An ID of an open batch must never count again, so those go to
    /// the batch that one more report would release. An ID of a released batch may count once more, but never in that
    /// batch.
    async fn reuse_ids(&self, released: &[Bucket], deadline: Micros) -> Result<()> {
        let (short, own) = (self.present - SHORT_HOUR, self.present - REUSE_HOUR);
        let sample = |ids: Vec<ReportId>| {
            let step = ids.len() / REUSED_IDS + 1;
            ids.into_iter().step_by(step)
        };
        let of_open = sample(self.accepted(|bucket| bucket != short && !released.contains(&bucket)));
        ensure!(of_open.len() > 0, "no open batch has an accepted report whose ID could be reused");
        let of_released = sample(self.accepted(|bucket| released.contains(&bucket)));
        // With one measurement for all that may count, the batch's count settles its totals.
        let same = self.task.shape.draw();
        let make = || {
            let mut uploads = self.maker.exactly(own, self.task.offer.task.min_batch_size, 0)?;
            for id in of_open {
                uploads.push(self.maker.reusing(id, short, Kind::ReusedId, self.task.shape.draw())?);
            }
            for id in of_released.flat_map(|id| [id, id]) {
                uploads.push(self.maker.reusing(id, own, Kind::ReleasedId, same)?);
            }
            for &bucket in released {
                let Some(&id) = self.accepted(|other| other == bucket).first() else { continue };
                uploads.push(self.maker.reusing(id, bucket, Kind::Valid, same)?);
            }
            anyhow::Ok(uploads)
        };
        self.send(block_in_place(make)?, now(), 0, deadline).await;
        Ok(())
    }

    /// Spreads uploads evenly over `length`, and waits for their outcomes.
    async fn send(&self, uploads: Vec<Upload>, from: Micros, length: Micros, deadline: Micros) {
        let total: usize = uploads.iter().map(|upload| upload.reports.len()).sum();
        let (mut queued, mut outcomes) = (0, Vec::new());
        for upload in uploads {
            until(from + length * queued / total as u64).await;
            queued += upload.reports.len() as u64;
            outcomes.push(self.uploader.send(upload, deadline));
        }
        for outcome in outcomes {
            let reports = outcome.await;
            self.record().reports.extend(reports);
        }
    }

    /// Tries to change a batch that should be closed: by a late report, an overlapping interval and a DELETE.
    async fn revisit(&self, bucket: Bucket, deadline: Micros) -> Result<()> {
        self.send(vec![self.maker.fresh(bucket, Kind::Valid)?], now(), 0, deadline).await;
        self.collect(bucket, 2, deadline).await;
        if let Ok(job) = insist(&self.leader, &self.task.collection(bucket, 1), deadline).await {
            let delete = Request::new(Method::DELETE, job.location).token(&self.task.collector.token);
            _ = insist(&self.leader, &delete, deadline).await;
        }
        self.collect(bucket, 1, deadline).await;
        Ok(())
    }

    async fn collect(&self, bucket: Bucket, span: u64, deadline: Micros) {
        let asked = now();
        let mut reply = insist(&self.leader, &self.task.collection(bucket, span), deadline).await;
        let poll = reply.as_ref().ok().map(|job| self.task.poll(job.location.clone()));
        while let (Some(poll), Ok(pending)) = (&poll, &reply)
            && pending.body.is_empty()
            && now() < deadline
        {
            pause(200).await;
            reply = insist(&self.leader, poll, deadline).await;
        }
        let outcome = match reply {
            Ok(result) if !result.body.is_empty() => match self.task.open(bucket, span, result.body) {
                Ok(batch) => Outcome::Released(batch),
                Err(error) => Outcome::Improper(format!("{error:#}")),
            },
            Err(Answer::Refused(problem)) => Outcome::Refused(problem),
            Err(Answer::Improper(reply)) => Outcome::Improper(reply),
            _ => Outcome::Waiting,
        };
        self.record().asks.push(Ask { bucket, span, asked, ended: now(), outcome });
    }

    async fn probe(&self, what: &str, routes: &[Route], request: &Request, expected: &str) {
        let got = match insist(routes, request, now() + PATIENCE).await {
            Ok(_) => "success".into(),
            Err(Answer::Refused(problem)) => problem,
            Err(answer) => format!("{answer:?}"),
        };
        self.record().probes.push(Probe { what: what.into(), expected: expected.into(), got });
    }

    /// The ledger once nothing in it is pending, or at the deadline.
    async fn drained(&self, operator: &Operator, splitsum: &Path, deadline: Micros) -> Result<Vec<Row>> {
        loop {
            let mut command = operator.command(splitsum, &["ledger", "--json", &self.task.offer.task.name]);
            let rows =
                block_in_place(|| anyhow::Ok(serde_json::from_str::<Vec<Row>>(&output(&mut command)?)?));
            if now() > deadline || rows.as_ref().is_ok_and(|rows| rows.iter().all(|row| row.pending == 0)) {
                return rows.context("reading a ledger");
            }
            pause(500).await;
        }
    }

    /// The IDs of the valid reports that were accepted for some buckets.
    fn accepted(&self, wanted: impl Fn(Bucket) -> bool) -> Vec<ReportId> {
        let accepted = |report: &&Report| report.tries.iter().any(|one| one.answer == Answer::Accepted);
        let record = self.record();
        let valid =
            record.reports.iter().filter(|report| report.kind == Kind::Valid && wanted(report.bucket));
        valid.filter(accepted).map(|report| report.id).collect()
    }

    fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock().expect("no thread panics")
    }
}

async fn until(time: Micros) {
    if let Some(wait) = time.checked_sub(now()) {
        tokio::time::sleep(std::time::Duration::from_micros(wait)).await;
    }
}

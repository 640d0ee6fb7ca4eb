//! Plants reports while a drill runs, and searches both operators for them.

use std::{sync::Arc, time::Duration};

use admin::setup::TaskSpec;
use anyhow::{Result, ensure};
use client::{Measurement, SealedReport, http::Http};
use crypto::Forgery;
use dap::{ReportId, Role, Task};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::{task::spawn_blocking, time::sleep};
use tokio_util::sync::CancellationToken;

use super::collectors::Collectors;
use crate::{
    faults::Rig,
    fleet::Content,
    history::{Promise, Recorder},
    leaks::{self, Findings, Searcher, Secrets},
    local::LocalNode,
};

/// The tasks for planted reports. A measurement of theirs is 128 random bits, and no batch of theirs is ever
/// released.
const TASKS: &str = r#"
[[task]]
name = "planted-09"
dap = 9
vdaf = { type = "sumvec", length = 16, max = 255 }
time_precision = "1s"
min_batch_size = 1000000

[[task]]
name = "planted-18"
dap = 18
vdaf = { type = "sumvec", length = 16, max = 255 }
time_precision = "1s"
min_batch_size = 1000000
"#;
/// The time between two planted reports. It is longer than a bucket, so that each has one to itself.
const PLANT_EVERY: Duration = Duration::from_millis(1100);
/// The most reports that are planted, since each adds patterns to every search.
const MAX_PLANTED: usize = 1000;
/// How often one node is searched during the drill, since finished reports leave the disks. All are searched
/// at the end.
const SEARCH_EVERY: Duration = Duration::from_secs(20);

pub(super) fn tasks() -> Result<Vec<TaskSpec>> {
    TaskSpec::parse(TASKS, "the planted tasks")
}

pub(super) fn is_planted(task: &Task) -> bool {
    task.name.starts_with("planted-")
}

/// A drill's search for leaks, with what it has found so far.
pub(super) struct LeakSearch<'a> {
    rig: &'a Rig,
    recorder: &'a Recorder,
    secrets: Mutex<Secrets>,
    findings: Mutex<Findings>,
}

impl<'a> LeakSearch<'a> {
    pub(super) fn new(rig: &'a Rig, recorder: &'a Recorder) -> Result<Self> {
        Ok(Self { rig, recorder, secrets: Secrets::read(&rig.local)?.into(), findings: Mutex::default() })
    }

    /// Plants reports and searches nodes, until `stop`.
    pub(super) async fn follow(&self, tasks: &[Arc<Collectors>], stop: &CancellationToken) -> Result<()> {
        let planting = async {
            for (task, number) in tasks.iter().cycle().zip(0..MAX_PLANTED) {
                self.plant(task, number % 3 == 2).await?;
                if stop.run_until_cancelled(sleep(PLANT_EVERY)).await.is_none() {
                    break;
                }
            }
            anyhow::Ok(())
        };
        let searching = async {
            for (role, node) in self.nodes().into_iter().cycle() {
                if stop.run_until_cancelled(sleep(SEARCH_EVERY)).await.is_none() {
                    break;
                }
                let searcher = self.searcher().await?;
                self.search(&searcher, role, node).await?;
            }
            anyhow::Ok(())
        };
        tokio::try_join!(planting, searching).map(drop)
    }

    /// Searches every node, and what passed between the operators, and records what was found.
    pub(super) async fn finish(&self) -> Result<()> {
        let searcher = self.searcher().await?;
        try_join_all(self.nodes().into_iter().map(|(role, node)| self.search(&searcher, role, node))).await?;
        let mut findings = std::mem::take(&mut *self.findings.lock());
        let http = Http::new(Some(&self.rig.local.ca_pem()?))?;
        for message in self.rig.kept_messages() {
            searcher.search(&message, None, "a message between the operators", &mut findings);
            self.recorder.count("messages searched", 1);
        }
        for node in self.rig.local.nodes() {
            let request = http::Request::get(&node.metrics_url).body(Default::default())?;
            let page = http.send(request, Duration::from_secs(30)).await?;
            searcher.search(page.body(), None, &node.metrics_url, &mut findings);
        }
        self.recorder.count("bytes searched", findings.bytes);
        findings.leaks.into_iter().for_each(|leak| self.recorder.breach(Promise::P4, leak));
        for role in [Role::Leader, Role::Helper] {
            ensure!(
                findings.in_place.contains(&format!("the {role}'s sum of one report")),
                "the search for leaks is blind: it did not find the {role}'s own sums under its storage key"
            );
        }
        Ok(())
    }

    /// Uploads one report whose shares are known. A forged one takes its shares through the code that rejects
    /// them.
    async fn plant(&self, to: &Collectors, is_forged: bool) -> Result<()> {
        let task = to.client.task();
        let sharder = crypto::Sharder::for_keys(task, to.client.sharder().await?.keys())?;
        let id = ReportId(rand::random());
        let time = client::now();
        let values = rand::random::<[u8; 16]>();
        let forgery = Forgery::ALL[rand::random_range(..Forgery::ALL.len())];
        let forged = is_forged.then(|| sharder.forge(id, time, forgery)).flatten();
        let (bytes, content) = match forged {
            Some(bytes) => (bytes, Content::Forged(forgery)),
            None => {
                let measurement = Measurement::SumVec(values.map(u64::from).into());
                self.secrets.lock().needles.add_measurement(&values);
                (sharder.reports(&[(id, time, measurement.clone())])?.remove(0), Content::Valid(measurement))
            }
        };
        if self.secrets.lock().plant(task, &bytes)? {
            self.recorder.breach(Promise::P4, "one operator's keys open the other's share".into());
        }
        to.send(SealedReport { id, bytes: bytes.into() }, task.bucket_of(time), &content).await;
        self.recorder.count("reports planted", 1);
        Ok(())
    }

    /// A searcher for the secrets so far. For a thousand nodes that takes seconds, which must not hold up the drill.
    async fn searcher(&self) -> Result<Arc<Searcher>> {
        let needles = self.secrets.lock().needles.clone();
        Ok(Arc::new(spawn_blocking(move || needles.searcher()).await??))
    }

    async fn search(&self, searcher: &Arc<Searcher>, role: Role, node: &LocalNode) -> Result<()> {
        let searcher = searcher.clone();
        let node = node.clone();
        let findings = spawn_blocking(move || leaks::search_node(&searcher, role, &node)).await??;
        self.findings.lock().add(findings);
        Ok(())
    }

    fn nodes(&self) -> Vec<(Role, &'a LocalNode)> {
        let of = |role| self.rig.local.operator(role).nodes.iter().map(move |node| (role, node));
        of(Role::Leader).chain(of(Role::Helper)).collect()
    }
}

//! Checks splitsum's promises from outside. It has none of the product's code, and uses only its command line and HTTP.
//!
//! `drive` plays clients and a collector, and keeps a `record`, which `judge` reads afterwards. `search` looks for
//! planted shares. `site` and `faults` run two clusters on this machine, and break them.

mod clusters;
mod dap;
mod drive;
mod faults;
mod http;
mod judge;
mod prio3;
mod record;
mod reports;
mod search;
mod site;
mod upload;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser};
use futures::future::try_join_all;
use rustix::process::{Resource, Rlimit, Signal};
use tokio::runtime::Runtime;

use clusters::{Clusters, Role, read_json};
use drive::{Driver, Plan};
use judge::Finding;
use record::{Micros, Record, SECOND, now};
use search::{Index, Needle, Search};
use site::Site;

/// Checks splitsum's promises from outside. Exits with 1 if one is broken, and with 2 if it could not tell.
#[derive(Parser)]
enum Cli {
    /// Run two clusters on this machine under load and faults, and check every promise
    Run {
        #[command(flatten)]
        load: Load,
        /// Chooses the faults
        #[arg(long, default_value_t = 1)]
        seed: u64,
        /// For each operator
        #[arg(long, default_value_t = 3)]
        nodes: usize,
        #[arg(long, default_value_t = 10_000)]
        min_batch_size: u64,
        /// Start with this binary, of an earlier format version, and upgrade one node at a time during the faults
        #[arg(long)]
        upgrade_from: Option<PathBuf>,
    },
    /// Load clusters that are running, whose faults come from elsewhere, and check all but P4
    Drive {
        #[command(flatten)]
        load: Load,
        /// A file shaped like local.json. Its tasks must be unused, and as `tasks` prints them
        #[arg(long)]
        clusters: PathBuf,
        /// Only these tasks, so that several machines can share the load
        #[arg(long)]
        task: Vec<String>,
        /// Start at this Unix time, and not as soon as the reports are made
        #[arg(long, default_value_t = 0)]
        start: u64,
    },
    /// Print the task file that `drive` needs
    Tasks {
        #[arg(long, default_value_t = 10_000)]
        min_batch_size: u64,
    },
    /// Check P4 on one node, with the needles.json files that `drive` left
    Search {
        #[arg(long, required = true)]
        needles: Vec<PathBuf>,
        #[arg(long)]
        role: Role,
        /// The node's process, to search its memory too
        #[arg(long)]
        pid: Option<i32>,
        /// The node's data and logs, and copies of them
        #[arg(required = true)]
        paths: Vec<PathBuf>,
    },
    /// Judge records again
    Judge {
        #[arg(required = true)]
        records: Vec<PathBuf>,
    },
}

#[derive(Args)]
struct Load {
    /// The binary under test
    #[arg(long)]
    splitsum: PathBuf,
    /// A new folder for the records and the nodes [default: a temporary one, kept only on a failure]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Reports a second, over all tasks. They are made ahead, and take about 2 KB of memory each
    #[arg(long, default_value_t = 60_000)]
    rate: u64,
    #[arg(long, default_value_t = 120)]
    seconds: u64,
}

fn main() -> ExitCode {
    match check(Cli::parse()) {
        Ok(findings) => {
            findings.iter().for_each(|finding| println!("{finding}"));
            u8::from(!findings.is_empty()).into()
        }
        Err(error) => {
            eprintln!("error: {error:#}");
            2.into()
        }
    }
}

fn check(cli: Cli) -> Result<Vec<Finding>> {
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    match cli {
        Cli::Run { load, seed, nodes, min_batch_size, upgrade_from } => {
            site::enter()?;
            let newest = load.splitsum.canonicalize()?;
            let first = upgrade_from.as_ref().unwrap_or(&newest).canonicalize()?;
            load.in_folder(|dir| {
                run(&Site::found(&first, &newest, dir, nodes, min_batch_size)?, &load, dir, seed)
            })
        }
        Cli::Drive { load, clusters, task, start } => load.in_folder(|dir| {
            let mut clusters: Clusters = read_json(&clusters)?;
            clusters.tasks.retain(|files| task.is_empty() || task.contains(&files.name));
            let (fleet, plans) = Fleet::prepare(&clusters, &load, dir, false)?;
            fleet.load(plans, now().max(start * SECOND))?;
            fleet.settle(&clusters, &load.splitsum, dir, &[])
        }),
        Cli::Tasks { min_batch_size } => {
            print!("{}", clusters::task_file(min_batch_size));
            Ok(Vec::new())
        }
        Cli::Search { needles, role, pid, paths } => {
            let needles = needles.iter().map(|path| read_json(path)).collect::<Result<Vec<Vec<Needle>>>>()?;
            let index = Index::new(needles.concat());
            let mut search = Search::new(&index, role);
            pid.map(|pid| search.memory(pid)).transpose()?;
            paths.iter().for_each(|path| search.files(path));
            println!("{}", search.summary());
            Ok(search.findings())
        }
        Cli::Judge { records } => {
            let findings = records.iter().map(|path| Ok(verdict(&postcard::from_bytes(&fs::read(path)?)?)));
            Ok(findings.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
        }
    }
}

impl Load {
    fn in_folder(&self, check: impl FnOnce(&Path) -> Result<Vec<Finding>>) -> Result<Vec<Finding>> {
        let temporary = || std::env::temp_dir().join(format!("splitsum-audit-{}", now()));
        let dir = std::path::absolute(self.dir.clone().unwrap_or_else(temporary))?;
        std::os::unix::fs::DirBuilderExt::mode(&mut fs::DirBuilder::new(), 0o700)
            .create(&dir)
            .with_context(|| format!("making {}", dir.display()))?;
        eprintln!("Working in {}", dir.display());
        let findings = check(&dir)?;
        if findings.is_empty() {
            println!("No promise was broken.");
            if self.dir.is_none() {
                fs::remove_dir_all(dir)?;
            }
        }
        Ok(findings)
    }
}

/// The load under faults, a blackout, and then the questions whose answers must have survived it all.
fn run(site: &Site, load: &Load, dir: &Path, seed: u64) -> Result<Vec<Finding>> {
    let is_leader_new = !site.is_outdated(&site.leaders[0]);
    let (fleet, plans) = Fleet::prepare(&site.clusters, load, dir, is_leader_new)?;
    let (index, loaded) = (Index::new(fleet.needles()), AtomicBool::new(false));
    let first_format = site.status(Role::Leader)?["format"].as_u64().context("status has no format")?;
    let (roles, start) = ([Role::Leader, Role::Helper], now());
    let end = start + load.seconds * SECOND;
    let mut searches = roles.map(|role| (role, Search::new(&index, role)));
    let mut sweep = || {
        for (role, search) in &mut searches {
            for node in site.nodes(*role) {
                // A node may be killed at any moment. The summary says how much was read.
                _ = node.pid().map(|pid| search.memory(pid));
                search.files(&node.dir);
            }
        }
    };
    let mut troubles = std::thread::scope(|scope| {
        let mut faults = Vec::new();
        for role in roles {
            if site.is_outdated(&site.nodes(role)[0]) {
                faults.push(scope.spawn(move || faults::await_raise(site, role, first_format, start, end)));
            }
            faults.push(scope.spawn(move || faults::inflict(site, role, seed, start, end)));
        }
        // Reports are deleted once finished, so the search cannot wait for the end.
        scope.spawn(|| {
            while !loaded.load(Ordering::Relaxed) {
                std::thread::sleep(Duration::from_secs(5));
                sweep();
            }
        });
        let sent = fleet.load(plans, start);
        loaded.store(true, Ordering::Relaxed);
        sent.map(|()| {
            Vec::from_iter(faults.into_iter().map(|thread| thread.join().expect("no thread panics")))
        })
    })?;
    // Whatever a node has refused since its last start must reach the ledger now, and survive the blackout.
    troubles.push(site.recovered(Role::Leader));
    std::thread::sleep(Duration::from_micros(drive::REFUSAL_DELAY));
    let steady_since = Vec::from_iter(site.leaders.iter().map(site::Node::started));
    eprintln!("{:4} s  Every batch is in or overdue. All nodes reboot.", (now() - start) / SECOND);
    troubles.push(faults::blackout(site));
    let troubles = troubles.into_iter().filter_map(Result::err).inspect(|error| eprintln!("{error:#}"));
    let mut findings: Vec<Finding> =
        troubles.map(|error| Finding { promise: 5, detail: format!("{error:#}") }).collect();
    findings.extend(fleet.settle(&site.clusters, &load.splitsum, dir, &steady_since)?);
    sweep();
    for (_, search) in searches {
        println!("{}", search.summary());
        findings.extend(search.findings());
    }
    let ended = site.leaders.iter().chain(&site.helpers).filter_map(|node| node.end(Signal::KILL).err());
    findings.extend(ended.map(|error| Finding { promise: 5, detail: error.to_string() }));
    Ok(findings)
}

/// A driver for each task.
struct Fleet {
    runtime: Runtime,
    drivers: Vec<Arc<Driver>>,
}

impl Fleet {
    fn prepare(
        clusters: &Clusters,
        load: &Load,
        dir: &Path,
        is_leader_new: bool,
    ) -> Result<(Self, Vec<Plan>)> {
        ensure!(!clusters.tasks.is_empty(), "there is no such task");
        let (runtime, rate) = (Runtime::new()?, load.rate / clusters.tasks.len() as u64);
        let mut drivers = runtime
            .block_on(try_join_all(clusters.tasks.iter().map(|task| Driver::new(clusters, task, rate))))?;
        drivers.iter_mut().for_each(|driver| driver.maker.is_leader_new = is_leader_new);
        eprintln!("Making {} reports", load.rate * load.seconds);
        let plans = drivers.iter().map(|driver| driver.plan(rate, load.seconds)).collect::<Result<_>>()?;
        let fleet = Self { runtime, drivers: drivers.into_iter().map(Arc::new).collect() };
        fs::write(dir.join("needles.json"), serde_json::to_vec(&fleet.needles())?)?;
        Ok((fleet, plans))
    }

    fn needles(&self) -> Vec<Needle> {
        self.drivers.iter().flat_map(|driver| driver.maker.needles()).collect()
    }

    fn load(&self, plans: Vec<Plan>, start: Micros) -> Result<()> {
        eprintln!("The load starts at {}", start / SECOND);
        let loads = self
            .drivers
            .iter()
            .zip(plans)
            .map(|(driver, plan)| self.runtime.spawn(driver.clone().load(plan, start)));
        self.runtime.block_on(try_join_all(loads))?.into_iter().collect()
    }

    fn settle(
        &self,
        clusters: &Clusters,
        splitsum: &Path,
        dir: &Path,
        steady_since: &[Micros],
    ) -> Result<Vec<Finding>> {
        let mut findings = Vec::new();
        for record in self
            .runtime
            .block_on(try_join_all(self.drivers.iter().map(|driver| driver.settle(clusters, splitsum))))?
        {
            let record = Record { steady_since: steady_since.into(), ..record };
            fs::write(dir.join(format!("{}.record", record.task)), postcard::to_stdvec(&record)?)?;
            findings.extend(verdict(&record));
        }
        Ok(findings)
    }
}

fn verdict(record: &Record) -> Vec<Finding> {
    println!("{}", judge::summary(record));
    judge::judge(record)
}

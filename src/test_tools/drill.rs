//! `splitsum drill`: runs a scenario and judges it, or judges histories that were recorded before.

use std::{
    fmt::Write,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use lab::{
    check::{self, NodeService, Verdict},
    history::Promise,
    local::Local,
    run::{self, Drill},
    scenario::Scenario,
};

use crate::{print, signals::interruptible};

/// With more faults than this, the text shows only the worst. JSON has them all.
const MAX_FAULTS_SHOWN: usize = 12;

/// Run clusters, fleets and faults from one file, and check every promise.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[arg(value_name = "SCENARIO.toml", required = true)]
    scenario: Option<PathBuf>,
    /// Use the running clusters that this local.json describes
    #[arg(long, value_name = "FILE")]
    clusters: Option<PathBuf>,
    /// Keep the history and the nodes' files in this folder. Otherwise they are kept only after a failure
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Only record, as one of several machines. `drill judge --settle` does the rest
    #[arg(long, requires = "dir")]
    record_only: bool,
    /// Draw the random faults from this seed
    #[arg(long)]
    seed: Option<u64>,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Judge the histories of one drill, from one machine or several.
    Judge {
        #[arg(value_name = "HISTORY", required = true)]
        histories: Vec<PathBuf>,
        /// First collect what is left from the clusters in this local.json, and read their ledgers. That is
        /// recorded in a new history beside the first
        #[arg(long, value_name = "FILE")]
        settle: Option<PathBuf>,
        /// How long the clusters get to catch up
        #[arg(long, default_value = "3m", value_parser = admin::files::duration::parse)]
        patience: Duration,
        /// A fault that came from elsewhere, to report the service after it
        #[arg(long, value_name = "UNIX_SECS=WHAT", value_parser = parse_fault)]
        fault: Vec<(u64, String)>,
    },
    /// Run proxies for the drill that started this process.
    #[command(hide = true)]
    Relay,
}

pub(crate) async fn run(args: Args) -> Result<()> {
    let (mut histories, settle, patience, fault) = match args.command {
        None => return drill(&args).await,
        Some(Command::Relay) => return lab::faults::serve_relay().await,
        Some(Command::Judge { histories, settle, patience, fault }) => (histories, settle, patience, fault),
    };
    if let Some(clusters) = settle {
        let out = histories[0].with_file_name(format!("settled-{}.history", client::now().0));
        run::settle(&Local::load(&clusters)?, &histories, &out, patience).await?;
        eprintln!("The last collections and the ledgers are in {}", out.display());
        histories.push(out);
    }
    announce(&check::judge(&histories, &fault)?, args.json)
}

async fn drill(args: &Args) -> Result<()> {
    let mut scenario = Scenario::read(args.scenario.as_ref().expect("it is required without a subcommand"))?;
    scenario.clusters.running = args.clusters.clone().or(scenario.clusters.running);
    ensure!(
        !args.record_only || scenario.clusters.running.is_some(),
        "--record-only needs --clusters: the drill's own clusters end with it"
    );
    if let Some(seed) = args.seed {
        scenario.random.as_mut().context("--seed: the scenario has no [random]")?.seed = seed;
    }
    if let Some(dir) = &args.dir {
        std::fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        return drill_in(dir, &scenario, args).await;
    }
    let scratch = tempfile::Builder::new().prefix("splitsum-lab-").tempdir()?;
    let outcome = drill_in(scratch.path(), &scenario, args).await;
    if outcome.is_err() && scratch.path().read_dir()?.next().is_some() {
        eprintln!("The drill's files are in {}", scratch.keep().display());
    }
    outcome
}

async fn drill_in(dir: &Path, scenario: &Scenario, args: &Args) -> Result<()> {
    let began = Instant::now();
    let history = dir.join("drill.history");
    let progress = |line: &str| eprintln!("{:7.1} s  {line}", began.elapsed().as_secs_f64());
    let binary = std::env::current_exe()?;
    let drill = Drill {
        scenario,
        binary: &binary,
        dir,
        history: &history,
        settles: !args.record_only,
        progress: &progress,
        timeline: None,
    };
    interruptible(drill.run()).await?;
    if args.record_only {
        return print::text(history.display().to_string());
    }
    announce(&check::judge(&[history], &[])?, args.json)
}

fn announce(verdict: &Verdict, json: bool) -> Result<()> {
    print::report(json, verdict, describe)?;
    ensure!(verdict.holds(), "a promise was broken");
    Ok(())
}

fn parse_fault(text: &str) -> Result<(u64, String), String> {
    let (time, what) = text.split_once('=').unwrap_or((text, "a fault"));
    let time = time.trim().parse().ok().and_then(|secs| Duration::try_from_secs_f64(secs).ok());
    Ok((time.ok_or("write it as 1799110000.5=\"node 2 lost power\"")?.as_micros() as u64, what.into()))
}

fn describe(verdict: &Verdict) -> String {
    let counts = verdict.counts.iter().map(|(what, &amount)| [what.clone(), HumanCount(amount).to_string()]);
    let mut text = print::table(["checked", "count"], counts) + "\n";
    let mut faults: Vec<_> = verdict.faults.iter().collect();
    if faults.len() > MAX_FAULTS_SHOWN {
        let failed =
            |nodes: &[NodeService]| nodes.iter().map(|node| node.first_tries - node.accepted).sum::<u64>();
        faults.sort_by_key(|fault| std::cmp::Reverse(failed(&fault.nodes)));
        faults.truncate(MAX_FAULTS_SHOWN);
        _ = writeln!(text, "The {MAX_FAULTS_SHOWN} faults after which most first tries failed:");
    }
    let windows = faults.into_iter().map(|fault| (format!("10 s from {}", fault.what), &fault.nodes));
    let rows = windows.chain([("the whole run".into(), &verdict.nodes)]).flat_map(|(mut window, nodes)| {
        nodes.iter().map(move |node| {
            [
                std::mem::take(&mut window),
                node.node.clone(),
                HumanCount(node.first_tries).to_string(),
                format!("{:.3}%", 100.0 * node.accepted as f64 / node.first_tries.max(1) as f64),
                format!("{:.1}", node.p50_ms),
                format!("{:.1}", node.p99_ms),
            ]
        })
    });
    text += &(print::table(["in", "node", "first tries", "accepted", "p50 ms", "p99 ms"], rows) + "\n");
    for promise in [Promise::P1, Promise::P2, Promise::P3, Promise::P4, Promise::P5] {
        _ = match verdict.breaches.get(&promise) {
            Some(breaches) => {
                writeln!(
                    text,
                    "{promise:?} BROKEN, {} times:\n  {}",
                    breaches.count,
                    breaches.first.join("\n  ")
                )
            }
            None if promise == Promise::P4 && !verdict.counts.contains_key("bytes searched") => {
                writeln!(text, "P4 was not checked: that needs clusters of the drill's own")
            }
            None => writeln!(text, "{promise:?} holds"),
        };
    }
    text
}

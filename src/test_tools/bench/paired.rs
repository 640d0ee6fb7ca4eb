//! `bench --against`: two builds at the same moment, each on half of the cores, which they swap after each run.
//!
//! A shared machine's speed changes from minute to minute by more than most changes gain. Here that hits both builds alike.
//! Each side is a `bench` process of this build, so their fleets are the same.

use std::{fmt, path::Path, process::Stdio};

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use serde_json::Value;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, BufReader},
    process::{Child, ChildStdout, Command},
};

use super::machine;

/// The figures that are compared: each one's name under `--json`, its heading, and its unit.
const COLUMNS: [(&str, &str, f64); 6] = [
    ("/cpu_us_per_report", "CPU µs", 1.0),
    ("/leader_cpu_us_per_report", "Leader", 1.0),
    ("/helper_cpu_us_per_report", "Helper", 1.0),
    ("/reports_per_sec", "reports/s", 1.0),
    ("/upload_latency/p99_ms", "p99 ms", 1.0),
    ("/peak_memory_bytes", "peak MB", 1e6),
];

/// What a comparison prints. The fields' names are those of `--json`.
#[derive(Serialize)]
pub(super) struct Comparison {
    /// The median over the pairs of the new build's CPU a report, divided by the old one's.
    cpu_ratio: f64,
    pairs: Vec<Pair>,
}

/// The figures of two runs that were made at once.
#[derive(Serialize)]
struct Pair {
    cpu_ratio: f64,
    new: Value,
    old: Value,
}

/// Runs this process's benchmark on the nodes of both builds, this many times.
pub(super) async fn compare(new: &Path, old: &Path, times: u16) -> anyhow::Result<Comparison> {
    let cores = machine::allowed_cores()?;
    ensure!(cores.len() >= 2, "--against needs at least two cores");
    let mut halves = Vec::from_iter(cores.chunks_exact(cores.len() / 2).take(2));
    let mut pairs = Vec::new();
    for _ in 0..times {
        let (mut new, mut old) = (Side::start(new, halves[0])?, Side::start(old, halves[1])?);
        tokio::try_join!(new.until_ready(), old.until_ready())?;
        let (new, old) = tokio::try_join!(new.measure(), old.measure())?;
        pairs.push(Pair { cpu_ratio: figure(&new, COLUMNS[0].0) / figure(&old, COLUMNS[0].0), new, old });
        halves.reverse();
    }
    Ok(Comparison { cpu_ratio: median(pairs.iter().map(|pair| pair.cpu_ratio).collect()), pairs })
}

/// Says that this side is ready to measure, and waits until the other is too.
pub(super) async fn meet_other_side() -> anyhow::Result<()> {
    println!();
    tokio::task::spawn_blocking(|| std::io::read_to_string(std::io::stdin())).await??;
    Ok(())
}

/// The process that measures one build.
struct Side<'a> {
    binary: &'a Path,
    process: Child,
    output: BufReader<ChildStdout>,
}

impl<'a> Side<'a> {
    fn start(binary: &'a Path, cores: &[usize]) -> anyhow::Result<Self> {
        machine::pin(cores)?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args_os().skip(1)).arg("--side").arg(binary);
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        Ok(Self { binary, output: BufReader::new(process.stdout.take().expect("it is piped")), process })
    }

    async fn until_ready(&mut self) -> anyhow::Result<()> {
        let read = self.output.read_line(&mut String::new()).await?;
        ensure!(read > 0, "the run of {} did not start", self.binary.display());
        Ok(())
    }

    async fn measure(mut self) -> anyhow::Result<Value> {
        drop(self.process.stdin.take());
        let mut figures = Vec::new();
        self.output.read_to_end(&mut figures).await?;
        ensure!(self.process.wait().await?.success(), "the run of {} failed", self.binary.display());
        serde_json::from_slice(&figures).context("a run gave no figures")
    }
}

impl Drop for Side<'_> {
    /// It is asked to end, so that it stops its nodes.
    fn drop(&mut self) {
        if let Some(pid) = self.process.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
            _ = kill_process(pid, Signal::TERM);
        }
    }
}

fn figure(figures: &Value, name: &str) -> f64 {
    figures.pointer(name).and_then(Value::as_f64).expect("this build has printed the figures")
}

fn median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[(values.len() - 1) / 2].midpoint(values[values.len() / 2])
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "   {}", COLUMNS.map(|(_, heading, _)| format!("{heading:>11}")).concat())?;
        for (build, figures) in self.pairs.iter().flat_map(|pair| [("new", &pair.new), ("old", &pair.old)]) {
            let cells = COLUMNS.map(|(name, _, unit)| format!("{:>11.1}", figure(figures, name) / unit));
            let warning = if figures["sustained"] == true { "" } else { "  NOT SUSTAINED" };
            writeln!(f, "{build}{}{warning}", cells.concat())?;
        }
        let each = Vec::from_iter(self.pairs.iter().map(|pair| format!("{:.2}", pair.cpu_ratio))).join(", ");
        writeln!(
            f,
            "Every total is exact. CPU a report, new over old: {:.2}, the median of {each}",
            self.cpu_ratio
        )
    }
}

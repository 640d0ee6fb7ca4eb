//! `splitsum collect`: a collector for any DAP server.

pub mod output;
pub mod source;
pub mod times;

use std::{
    io::{Write, stdout},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use client::{CollectionJob, Collector};
use dap::{Bucket, Interval, Task, TaskId, Time};
use node::files::{self, Access};
use serde::{Deserialize, Serialize};

use self::{output::Format, source::Source};
use super::print;

const STATE_VERSION: u32 = 1;

/// Collect a task's totals. A collected interval is closed: it takes no more reports, and no other batch
/// may overlap it.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("start").args(["last", "at", "from"]))]
pub struct Args {
    #[command(flatten)]
    source: Source,
    /// The collector's credential; with --dir, the task's own by default
    #[arg(long, value_name = "FILE")]
    credential: Option<PathBuf>,
    /// The buckets that ended most recently, such as 3h
    #[arg(long, value_name = "SPAN", value_parser = files::duration::parse)]
    last: Option<Duration>,
    /// The one bucket that holds this time: RFC 3339, Unix seconds or "2h ago"
    #[arg(long, value_name = "TIME", value_parser = times::parse)]
    at: Option<Time>,
    /// The start of the first bucket
    #[arg(long, value_name = "TIME", value_parser = times::parse)]
    from: Option<Time>,
    /// The end of the last bucket [default: one bucket after --from]
    #[arg(long, value_name = "TIME", value_parser = times::parse, requires = "from", conflicts_with = "follow")]
    to: Option<Time>,
    /// Collect each bucket as a batch of its own
    #[arg(long)]
    each: bool,
    /// Go on collecting each bucket as it ends, and keep the position in this file
    #[arg(long, value_name = "STATE_FILE")]
    follow: Option<PathBuf>,
    /// Give up on a batch after this long; --follow then goes on to the next [default: wait for ever]
    #[arg(long, value_name = "SPAN", value_parser = files::duration::parse)]
    timeout: Option<Duration>,
    #[arg(long, value_enum, default_value = "table", default_value_if("json", "true", "json"))]
    format: Format,
    /// Short for --format json
    #[arg(long, conflicts_with = "format")]
    json: bool,
}

/// Where `--follow` is. It is saved after a batch is printed, so a crash repeats a batch and never skips one.
#[derive(Serialize, Deserialize)]
struct State {
    version: u32,
    task: TaskId,
    job: CollectionJob,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let collector = args.source.collector(args.credential.as_deref())?;
    let query = args.interval(collector.task())?;
    if let Some(path) = &args.follow {
        return follow(&args, &collector, path, query).await;
    }
    let query = query.context("say what to collect, with --last, --at or --from")?;
    args.print_header()?;
    let step = if args.each { 1 } else { query.end.0 - query.start.0 };
    for start in (query.start.0..query.end.0).step_by(step as usize) {
        let batch = Interval { start: Bucket(start), end: Bucket(start + step) };
        collect(&args, &collector, &mut CollectionJob::new(batch)).await?;
    }
    Ok(())
}

impl Args {
    fn interval(&self, task: &Task) -> anyhow::Result<Option<Interval>> {
        Ok(Some(match (self.last, self.at, self.from) {
            (Some(span), ..) => times::last(task, span, client::now())?,
            (_, Some(time), _) => Interval::of(task.bucket_of(time)),
            (.., Some(from)) => {
                let start = times::edge(task, from).context("--from")?;
                let end = self.to.map_or(Ok(start.next()), |to| times::edge(task, to).context("--to"))?;
                ensure!(start < end, "--to must be after --from");
                Interval { start, end }
            }
            _ => return Ok(None),
        }))
    }

    fn print_header(&self) -> std::io::Result<()> {
        if self.format == Format::Csv { writeln!(stdout(), "{}", output::CSV_HEADER) } else { Ok(()) }
    }
}

async fn collect(args: &Args, collector: &Collector, job: &mut CollectionJob) -> anyhow::Result<()> {
    let task = collector.task();
    let start = print::time(task.start_of(job.query.start));
    let mut said = String::new();
    let waiting = |reason: &str| {
        if reason != said {
            eprintln!("{start}: waiting: {reason}");
            said = reason.into();
        }
    };
    let batch = collector.wait(job, args.timeout.unwrap_or(Duration::MAX), waiting).await;
    let batch = batch.with_context(|| format!("no result for the batch from {start}"))?;
    Ok(output::batch(&mut stdout().lock(), args.format, task, job.query, &batch)?)
}

async fn follow(
    args: &Args,
    collector: &Collector,
    path: &Path,
    from: Option<Interval>,
) -> anyhow::Result<()> {
    let task = collector.task();
    let mut job = if path.exists() {
        State::load(path, task)?
    } else {
        let latest_ended = task.bucket_of(client::now().minus(task.time_precision_secs));
        args.print_header()?;
        CollectionJob::new(Interval::of(from.map_or(latest_ended, |from| from.start)))
    };
    loop {
        let state = State { version: STATE_VERSION, task: task.id, job: job.clone() };
        files::write_json(path, &state, Access::Private)?;
        let end = task.start_of(job.query.end);
        if client::now() < end {
            eprintln!("waiting for the bucket to end, at {}", print::time(end));
        }
        // The wall clock is read again and again, since the machine may be suspended meanwhile.
        while client::now() < end {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        match collect(args, collector, &mut job).await {
            Err(error) if error.downcast_ref().is_some_and(client::Error::is_transient) => {
                eprintln!("skipped: {error:#}");
            }
            other => other?,
        }
        job = CollectionJob::new(Interval::of(job.query.end));
    }
}

impl State {
    fn load(path: &Path, task: &Task) -> anyhow::Result<CollectionJob> {
        let (state, file): (serde_json::Value, _) = (files::read_json(path)?, path.display());
        if state["version"] != STATE_VERSION {
            bail!("{file}: version is {}, and this program reads version {STATE_VERSION}", state["version"]);
        }
        let state: Self = serde_json::from_value(state).with_context(|| file.to_string())?;
        ensure!(state.task == task.id, "{file} follows another task, {}", state.task);
        Ok(state.job)
    }
}

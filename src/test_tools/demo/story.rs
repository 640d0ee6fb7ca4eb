//! `splitsum demo --story`: plays the [plot], shows its timeline, and gives each promise's verdict.

use std::{
    cell::RefCell,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use lab::{
    check::{self, Verdict},
    history::Promise,
    run::{Drill, Second},
};

use super::{
    page,
    plot::{self, Plot},
};
use crate::{print, signals::interruptible};

/// The width of the bar that shows the rate of accepted reports.
const BAR_WIDTH: usize = 20;

#[derive(clap::Args)]
#[group(id = "staging", requires = "story", multiple = true)]
pub(super) struct Args {
    /// The nodes of both clusters together
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(6..=2000))]
    nodes: u16,
    /// How long the load lasts
    #[arg(long, default_value_t = plot::USUAL_SECS, value_parser = clap::value_parser!(u64).range(20..=3600))]
    seconds: u64,
    /// Where to write the timeline and the verdicts, as one HTML page
    #[arg(long, value_name = "FILE", default_value = "splitsum-story.html")]
    page: PathBuf,
}

/// One promise, and what became of it.
pub(super) struct Outcome {
    pub promise: Promise,
    pub words: &'static str,
    pub holds: bool,
    /// What was checked or, if it is broken, how.
    pub evidence: String,
}

pub(super) async fn play(args: Args) -> Result<()> {
    let folder = args.page.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."));
    ensure!(folder.is_dir(), "--page: there is no folder {}", folder.display());
    let cores = std::thread::available_parallelism()?.get();
    let plot = Plot::new(args.nodes.into(), cores, Duration::from_secs(args.seconds))?;
    print::text(format!("{}\nStarting the clusters.", plot.setting))?;

    let scratch = tempfile::Builder::new().prefix("splitsum-story-").tempdir()?;
    let ending = async {
        let (seconds, verdict) = perform(&plot, scratch.path()).await?;
        let outcomes = outcomes(&verdict);
        let html = page::render(&plot, &seconds, &outcomes);
        std::fs::write(&args.page, html).with_context(|| format!("cannot write {}", args.page.display()))?;
        let describe = |Outcome { promise, words, holds, evidence }: &Outcome| {
            format!("\n{promise:?} {}. {words}\n   {evidence}\n", if *holds { "holds" } else { "is BROKEN" })
        };
        let verdicts: String = outcomes.iter().map(describe).collect();
        print::text(format!("{verdicts}\nThe timeline is in {}", args.page.display()))?;
        ensure!(verdict.holds(), "a promise was broken");
        Ok(())
    };
    interruptible(ending)
        .await
        .inspect_err(|_| eprintln!("The story's files are in {}", scratch.keep().display()))
}

/// Runs the drill in `dir` while it prints the timeline, and judges its history.
async fn perform(plot: &Plot, dir: &Path) -> Result<(Vec<Second>, Verdict)> {
    let seconds = RefCell::new(Vec::<Second>::new());
    let show = |second: Second| {
        let before = seconds.borrow().last().map(|last| last.at);
        _ = print::text(lines(plot, before, &second));
        seconds.borrow_mut().push(second);
    };
    let history = dir.join("drill.history");
    let drill = Drill {
        scenario: &plot.scenario,
        binary: &std::env::current_exe()?,
        dir,
        history: &history,
        settles: true,
        progress: &|line| _ = print::text(format!("        {line}")),
        timeline: Some(&show),
    };
    drill.run().await?;
    Ok((seconds.into_inner(), check::judge(&[history], &[])?))
}

/// The timeline's row for `second`, after the heading of any act that has begun since the row `before`.
fn lines(plot: &Plot, before: Option<Duration>, second: &Second) -> String {
    let Second { at, offered, accepted, latency, backlog } = *second;
    let begun = plot.acts.iter().filter(|act| before < Some(act.begins) && act.begins <= at);
    let heading = |act: &plot::Act| {
        format!(
            "\n{}. {}\n  time   offered/s  accepted/s     backlog   p50 ms   p99 ms\n",
            act.title, act.caption
        )
    };
    let headings: String = begun.map(heading).collect();
    let [offered_text, accepted_text, backlog] = [Some(offered as u64), Some(accepted as u64), backlog]
        .map(|count| count.map_or("-".into(), |count| HumanCount(count).to_string()));
    let [p50, p99] = [latency.map(|it| it.p50_ms), latency.map(|it| it.p99_ms)]
        .map(|ms| ms.map_or("-".into(), |ms| format!("{ms:.0}")));
    let bar = "█".repeat((accepted / plot.peak * BAR_WIDTH as f64).round().min(BAR_WIDTH as f64) as usize);
    let at = at.as_secs();
    format!(
        "{headings}{at:>4} s {offered_text:>11} {accepted_text:>11} {backlog:>11} {p50:>8} {p99:>8}  {bar}"
    )
}

fn outcomes(verdict: &Verdict) -> [Outcome; 5] {
    let count = |what: &str| HumanCount(verdict.counts.get(what).copied().unwrap_or(0));
    let first_tries: u64 = verdict.nodes.iter().map(|node| node.first_tries).sum();
    let at_first_try: u64 = verdict.nodes.iter().map(|node| node.accepted).sum();
    let outcome = |promise, words, checked: String| {
        let breaches = verdict.breaches.get(&promise);
        let evidence =
            breaches.map_or(checked, |all| format!("{} times: {}", all.count, all.first.join("; ")));
        Outcome { promise, words, holds: breaches.is_none(), evidence }
    };
    [
        outcome(
            Promise::P1,
            "A report that was acknowledged is never lost, and never counts twice.",
            format!(
                "The ledgers account for all {} accepted reports, and for {} repeats.",
                count("reports accepted"),
                count("repeats accepted")
            ),
        ),
        outcome(
            Promise::P2,
            "A result is the exact sum of its batch's valid reports.",
            format!(
                "{} batches equal what the clients sent. {} forged reports were rejected.",
                count("batches held to equality"),
                count("invalid reports rejected")
            ),
        ),
        outcome(
            Promise::P3,
            "No batch is released below its minimum size, and no result ever changes.",
            format!(
                "{} short batches were withheld. {} overlapping requests and {} late reports changed nothing.",
                count("short batches withheld"),
                count("overlapping requests refused"),
                count("late reports sent")
            ),
        ),
        outcome(
            Promise::P4,
            "Neither operator ever holds an individual measurement.",
            format!(
                "No secret of {} planted reports was found in {} bytes of files, logs and messages.",
                count("reports planted"),
                count("bytes searched")
            ),
        ),
        outcome(
            Promise::P5,
            "Trouble only delays results, or has an upload tried again.",
            format!(
                "{:.2}% of uploads were accepted at the first try, those sent to a dead node included. {} never \
                 got an answer.",
                100.0 * at_first_try as f64 / first_tries.max(1) as f64,
                count("reports that never got an outcome")
            ),
        ),
    ]
}

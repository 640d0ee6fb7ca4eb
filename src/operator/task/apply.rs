//! `splitsum task apply`: launching and retiring tasks under an agreement.

use std::{collections::HashMap, fmt::Write, path::PathBuf};

use admin::setup::{self, Applied, ApplyPlan, CollectorKey, TaskSpec};
use anyhow::{Result, ensure};
use dap::SliceName;

use super::ping::Costs;
use crate::{operator::Operator, print};

/// How many tasks of each kind are named. `--json` gives them all.
const MAX_NAMED: usize = 50;
/// How many slices of one task are.
const MAX_NAMED_SLICES: usize = 4;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The task file
    file: PathBuf,
    /// Whose tasks they are [default: the only partner with an agreement]
    #[arg(long, value_name = "NAME")]
    partner: Option<String>,
    /// Their collector's public file [default: the agreement's only collector]
    #[arg(long, value_name = "FILE")]
    collector_key: Option<PathBuf>,
    /// End, for good, each task of this partner and collector that the file lacks. Its stored reports can still be collected
    #[arg(long)]
    prune: bool,
    /// Show what would change, what either operator would refuse, and each ping's size and noise
    #[arg(long)]
    dry_run: bool,
    /// The folder for each task's public file, which its clients and its collector need
    #[arg(long, value_name = "DIR", default_value = ".")]
    out: PathBuf,
}

/// What the command prints.
#[derive(serde::Serialize)]
struct Told<'a> {
    #[serde(flatten)]
    applied: &'a Applied,
    /// Those of the file, in a dry run.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pings: Vec<Costs<'a>>,
}

pub(super) async fn run(operator: &Operator, args: Args) -> Result<()> {
    let Args { file, partner, collector_key, prune, dry_run, out } = args;
    let specs = TaskSpec::read(&file)?;
    let collector = collector_key.as_deref().map(CollectorKey::read).transpose()?.map(|it| it.hpke_config);
    let plan = ApplyPlan { partner, collector, out, prune, dry_run };
    let admin = operator.admin()?;
    let applied = setup::apply(&admin, &specs, &plan).await?;
    if applied.applied {
        operator.outgrow_founder(&admin).await;
    }
    for spec in specs.iter().filter(|spec| spec.slice().is_none() && applied.launched.contains(&spec.name)) {
        super::tell_short_age(spec, applied.max_report_age_secs[&spec.name]);
    }
    let pings = Vec::from_iter(
        specs
            .iter()
            .filter(|spec| dry_run && spec.is_ping() && spec.is_first_of_its_file())
            .map(TaskSpec::unplaced_task),
    );
    let told = Told { applied: &applied, pings: pings.iter().filter_map(Costs::of).collect() };
    operator.report(&told, |it| {
        String::from_iter(it.pings.iter().map(Costs::to_string)) + &describe(it.applied)
    })?;
    let outcome = if applied.applied { "the others were applied" } else { "nothing has changed" };
    ensure!(
        applied.refused.is_empty(),
        "{}: {} of its tasks refused, and {outcome}",
        file.display(),
        applied.refused.len()
    );
    Ok(())
}

fn describe(it: &Applied) -> String {
    let verb = |done, planned| if it.applied { done } else { planned };
    let bare = |names: &[String]| Vec::from_iter(names.iter().map(|name| (name.clone(), String::new())));
    let kinds = [
        (verb("launched", "to launch"), bare(&it.launched)),
        (verb("retired", "to retire"), bare(&it.retired)),
        (verb("given an end", "to give an end"), bare(&it.ending)),
        (
            "ending unmoved",
            it.ends_in_secs
                .iter()
                .map(|(name, &left)| (name.clone(), format!(": in {}", print::span(left))))
                .collect(),
        ),
        ("kept otherwise", bare(&it.keeping)),
        ("already ended", bare(&it.ended)),
        (
            "starting later",
            it.starts.iter().map(|(name, &at)| (name.clone(), format!(": {}", print::time(at)))).collect(),
        ),
        ("refused", it.refused.iter().map(|(name, cause)| (name.clone(), format!(": {cause}"))).collect()),
    ];
    let (mut text, mut counts) = (String::new(), Vec::new());
    for (kind, tasks) in kinds.iter().filter(|(_, tasks)| !tasks.is_empty()) {
        let lines = join_slices(tasks);
        lines.iter().take(MAX_NAMED).for_each(|line| _ = writeln!(text, "{kind:16}{line}"));
        if lines.len() > MAX_NAMED {
            _ = writeln!(text, "{kind:16}and {} more, which --json lists", lines.len() - MAX_NAMED);
        }
        counts.push(format!("{} {kind}", tasks.len()));
    }
    for (name, versions) in &it.slices {
        let each =
            Vec::from_iter(versions.iter().map(|(version, count)| format!("{count} of version {version}")));
        _ = writeln!(
            text,
            "{:16}{name}: {} in all, {}",
            "slices",
            versions.values().sum::<u64>(),
            each.join(", ")
        );
    }
    counts.push(format!("{} already running", it.running));
    counts.extend((it.unlisted > 0).then(|| format!("{} not in the file, which --prune ends", it.unlisted)));
    let others = it.of_other_collectors;
    counts.extend((others > 0).then(|| format!("{others} of other collectors, which go on")));
    format!("{text}{}: {}", it.partner, counts.join(", "))
}

/// A line for each task, with what is said of it. Many slices of which the same is said get one line together.
fn join_slices(tasks: &[(String, String)]) -> Vec<String> {
    let keys = Vec::from_iter(tasks.iter().map(|(name, said)| (SliceName::of(name).whole(), said)));
    let mut counts = HashMap::<_, usize>::new();
    keys.iter().for_each(|key| *counts.entry(key).or_default() += 1);
    let mut lines = Vec::new();
    for ((name, said), key) in tasks.iter().zip(&keys) {
        match counts.get(key) {
            Some(..=MAX_NAMED_SLICES) => lines.push(format!("{name}{said}")),
            _ => lines.extend(counts.remove(key).map(|count| format!("{}, {count} slices{said}", key.0))),
        }
    }
    lines
}

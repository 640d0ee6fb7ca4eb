//! `splitsum task apply`: launching and retiring tasks under an agreement.

use std::{fmt::Write, path::PathBuf};

use admin::setup::{self, Applied, ApplyPlan, CollectorKey, TaskSpec};
use anyhow::{Result, ensure};

use crate::{operator::Operator, print};

/// How many tasks of each kind are named. `--json` gives them all.
const MAX_NAMED: usize = 50;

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
    /// Show what would change, and what either operator would refuse
    #[arg(long)]
    dry_run: bool,
    /// The folder for each task's public file, which its clients and its collector need
    #[arg(long, value_name = "DIR", default_value = ".")]
    out: PathBuf,
}

pub(super) async fn run(operator: &Operator, args: Args) -> Result<()> {
    let Args { file, partner, collector_key, prune, dry_run, out } = args;
    let specs = TaskSpec::read(&file)?;
    let collector = collector_key.as_deref().map(CollectorKey::read).transpose()?.map(|it| it.hpke_config);
    let plan = ApplyPlan { partner, collector, out, prune, dry_run };
    let applied = setup::apply(&operator.admin()?, &specs, &plan).await?;
    for spec in specs.iter().filter(|spec| applied.launched.contains(&spec.name)) {
        super::tell_short_age(spec, applied.max_report_age_secs[&spec.name]);
    }
    operator.report(&applied, describe)?;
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
    let kinds = [
        (verb("launched", "to launch"), it.launched.clone()),
        (verb("retired", "to retire"), it.retired.clone()),
        (verb("given an end", "to give an end"), it.ending.clone()),
        (
            "ending unmoved",
            it.ends_in_secs.iter().map(|(name, &left)| format!("{name}: in {}", print::span(left))).collect(),
        ),
        ("kept otherwise", it.keeping.clone()),
        ("already ended", it.ended.clone()),
        (
            "starting later",
            it.starts.iter().map(|(name, &at)| format!("{name}: {}", print::time(at))).collect(),
        ),
        ("refused", it.refused.iter().map(|(name, cause)| format!("{name}: {cause}")).collect()),
    ];
    let (mut text, mut counts) = (String::new(), Vec::new());
    for (kind, tasks) in kinds.iter().filter(|(_, tasks)| !tasks.is_empty()) {
        tasks.iter().take(MAX_NAMED).for_each(|task| _ = writeln!(text, "{kind:16}{task}"));
        if tasks.len() > MAX_NAMED {
            _ = writeln!(text, "{kind:16}and {} more, which --json lists", tasks.len() - MAX_NAMED);
        }
        counts.push(format!("{} {kind}", tasks.len()));
    }
    counts.push(format!("{} already running", it.running));
    counts.extend((it.unlisted > 0).then(|| format!("{} not in the file, which --prune ends", it.unlisted)));
    let others = it.of_other_collectors;
    counts.extend((others > 0).then(|| format!("{others} of other collectors, which go on")));
    format!("{text}{}: {}", it.partner, counts.join(", "))
}

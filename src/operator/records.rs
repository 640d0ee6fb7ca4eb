//! `splitsum audit` and `splitsum releases`: what has been changed in a cluster, and what has left it.

use admin::api;
use anyhow::Result;
use dap::Time;
use serde::Serialize;

use super::Operator;
use crate::{print, times};

/// List every admin change, with its caller, object and outcome.
#[derive(clap::Args)]
pub(crate) struct AuditArgs {
    #[command(flatten)]
    listing: Listing,
    /// Only the entries after the one with this number
    #[arg(long, value_name = "NUMBER", default_value = "0")]
    after: u64,
}

/// List every batch that this operator has released, with its count, noise and collector's key.
#[derive(clap::Args)]
pub(crate) struct ReleasesArgs {
    #[command(flatten)]
    listing: Listing,
    /// The task's name or ID, even if it has been deleted [default: all]
    #[arg(allow_hyphen_values = true)]
    task: Option<String>,
    /// Only this partner's tasks
    #[arg(long, value_name = "NAME")]
    partner: Option<String>,
}

#[derive(clap::Args)]
struct Listing {
    #[command(flatten)]
    operator: Operator,
    /// Only what begins at this time or later: a date, RFC 3339, Unix seconds or "30d ago"
    #[arg(long, value_name = "TIME", value_parser = times::parse)]
    from: Option<Time>,
    /// And before this one
    #[arg(long, value_name = "TIME", value_parser = times::parse)]
    to: Option<Time>,
    /// Print CSV
    #[arg(long, conflicts_with = "json")]
    csv: bool,
}

impl Listing {
    fn holds(&self, time: Time) -> bool {
        self.from <= Some(time) && self.to.is_none_or(|to| time < to)
    }
}

#[derive(Serialize)]
struct Numbered {
    number: u64,
    #[serde(flatten)]
    entry: api::AuditEntry,
}

pub(crate) async fn audit(AuditArgs { listing, mut after }: AuditArgs) -> Result<()> {
    let (admin, mut rows, mut dropped) = (listing.operator.admin()?, Vec::new(), 0);
    loop {
        let entries = admin.call(&api::ReadAudit { after }).await?.entries;
        if entries.is_empty() {
            break;
        }
        for (number, entry) in entries {
            dropped += number - std::mem::replace(&mut after, number) - 1;
            rows.extend(listing.holds(entry.time).then_some(Numbered { number, entry }));
        }
    }
    if dropped > 0 {
        print::say!(
            "warning: the log is full, and has dropped the {dropped} oldest entries of its busiest callers"
        );
    }
    let cells = |Numbered { number, entry }: &Numbered| {
        let api::AuditEntry { time, caller, call, object, details, outcome } = entry.clone();
        [
            number.to_string(),
            print::time(time),
            caller,
            call,
            object,
            outcome.unwrap_or("unknown".into()),
            details,
        ]
    };
    let headings = ["number", "time", "caller", "call", "object", "outcome", "details"];
    listing.operator.report(&rows, |rows| match listing.csv {
        true => print::csv(headings, rows.iter().map(cells)),
        false => print::table(headings, rows.iter().map(|row| cells(row).map(shortened))),
    })
}

/// One launch names hundreds of tasks, and would widen every row. CSV and JSON have the whole text.
fn shortened(text: String) -> String {
    const MAX_CHARS: usize = 60;
    match text.char_indices().nth(MAX_CHARS) {
        Some((end, _)) => format!("{}…", &text[..end]),
        None => text,
    }
}

pub(crate) async fn releases(ReleasesArgs { listing, task, partner }: ReleasesArgs) -> Result<()> {
    let (admin, mut rows) = (listing.operator.admin()?, Vec::new());
    let mut call = api::ListReleases { partner, task, after: None };
    loop {
        let api::Releases { releases, next } = admin.call(&call).await?;
        rows.extend(
            releases.into_iter().filter(|release| release.start.is_none_or(|start| listing.holds(start))),
        );
        call.after = next;
        if next.is_none() {
            break;
        }
    }
    let cells = |it: &api::Release| {
        [
            it.partner.clone(),
            it.task.clone(),
            it.batch
                .map(|number| format!("batch {}", number.0))
                .or(it.start.map(print::time))
                .unwrap_or_default(),
            it.end.map(print::time).unwrap_or_default(),
            it.count.to_string(),
            it.epsilon.map_or("none".into(), |epsilon| epsilon.to_string()),
            it.collector_key.clone(),
            it.task_id.to_string(),
        ]
    };
    let headings = ["partner", "task", "start", "end", "count", "epsilon", "collector_key", "task_id"];
    listing.operator.report(&rows, |rows| match listing.csv {
        true => print::csv(headings, rows.iter().map(cells)),
        false => print::table(headings, rows.iter().map(cells)),
    })
}

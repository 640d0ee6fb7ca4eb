//! `splitsum ledger`: prints a task's account of its reports, with one row for each bucket.

use std::{collections::BTreeMap, fmt::Display};

use admin::api::{Ledger, LedgerRow};
use anyhow::Result;

use crate::{operator::Operator, print};

/// Show what became of every stored report and refused upload of a task, by bucket.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    operator: Operator,
    /// The task's name or ID
    #[arg(allow_hyphen_values = true)]
    task: String,
}

pub(crate) async fn run(Args { operator, task }: Args) -> Result<()> {
    let rows = operator.admin()?.call(&Ledger { task }).await?;
    operator.report(&rows, |rows| {
        let headings = [
            "start",
            "state",
            "stored",
            "aggregated",
            "duplicate",
            "expired",
            "pending",
            "rejected",
            "refused",
        ];
        print::table(headings, rows.iter().map(cells))
    })
}

fn cells(LedgerRow { start, state, counts: row, refused }: &LedgerRow) -> [String; 9] {
    [
        print::time(*start),
        format!("{state:?}").to_lowercase(),
        row.stored.to_string(),
        row.aggregated.to_string(),
        row.duplicate.to_string(),
        row.expired.to_string(),
        row.pending.to_string(),
        by_reason(&row.rejected),
        by_reason(refused),
    ]
}

fn by_reason(counts: &BTreeMap<impl Display, u64>) -> String {
    let reasons: Vec<_> = counts.iter().map(|(reason, count)| format!("{count} {reason}")).collect();
    if reasons.is_empty() { "0".into() } else { reasons.join(", ") }
}

//! `splitsum ledger`.

use anyhow::Result;
use node::admin::api::{Ledger, LedgerRow};

use super::{Operator, print};

/// Show what became of every stored report of a task, by bucket.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    operator: Operator,
    /// The task's name or ID
    #[arg(allow_hyphen_values = true)]
    task: String,
}

pub async fn run(Args { operator, task }: Args) -> Result<()> {
    let rows = operator.admin()?.call(&Ledger { task }).await?;
    operator.report(&rows, |rows| {
        let headings =
            ["start", "state", "stored", "aggregated", "duplicate", "expired", "pending", "rejected"];
        print::table(headings, rows.iter().map(cells))
    })
}

fn cells(LedgerRow { start, state, counts: row }: &LedgerRow) -> [String; 8] {
    let reasons: Vec<_> = row.rejected.iter().map(|(reason, count)| format!("{count} {reason}")).collect();
    [
        print::time(*start),
        format!("{state:?}").to_lowercase(),
        row.stored.to_string(),
        row.aggregated.to_string(),
        row.duplicate.to_string(),
        row.expired.to_string(),
        row.pending.to_string(),
        if reasons.is_empty() { "0".into() } else { reasons.join(", ") },
    ]
}

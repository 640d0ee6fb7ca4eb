//! `splitsum ledger`: prints a task's account of its reports, with one row for each bucket.

use std::{collections::BTreeMap, fmt::Display};

use admin::{
    Admin,
    api::{LedgerPage, LedgerRow},
    status::NodeStatus,
};
use anyhow::Result;
use dap::{Role, Time};

use super::meant::{Effect, Meant, tables};
use crate::{operator::Operator, print};

/// How many rows are asked for at a time. They fill about a third of the largest reply.
const PAGE_ROWS: usize = 100_000;

/// Show what became of every stored report and refused upload of a task, by bucket.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    operator: Operator,
    /// The task's name or ID. NAME::country=DE means some of its slices
    #[arg(allow_hyphen_values = true)]
    task: String,
    /// Only the buckets that begin at this time or later, such as "2h ago"
    #[arg(long, value_name = "TIME", value_parser = crate::times::parse)]
    from: Option<Time>,
}

pub(crate) async fn run(Args { operator, task, from }: Args) -> Result<()> {
    let admin = operator.admin()?;
    let rows = async {
        let meant = Meant::find(&admin, &task, Effect::Reads).await?;
        let page = |task, from| LedgerPage { task, from, rows: Some(PAGE_ROWS) };
        let mut ledgers = meant.each(|task| page(task, from.unwrap_or_default())).await?;
        for (id, rows) in meant.ids.iter().zip(&mut ledgers) {
            let mut latest = rows.len();
            while latest == PAGE_ROWS {
                let more = admin.call(&page(id.to_string(), rows[rows.len() - 1].start.plus(1))).await?;
                latest = more.len();
                rows.extend(more);
            }
        }
        Ok(meant.rows(ledgers))
    };
    let (rows, gaps) = tokio::try_join!(rows, find_gaps(&admin))?;
    if !gaps.is_empty() {
        print::say!("warning: the counts of refused uploads may be incomplete:\n  {}", gaps.join("\n  "));
    }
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
        tables(rows, |rows| {
            let buckets = print::table(headings, rows.iter().copied().map(cells));
            Vec::from_iter([buckets].into_iter().chain(batches(rows))).join("\n\n")
        })
    })
}

/// A table of the selected batches that the reports of `rows` are in, if there are any.
fn batches(rows: &[&LedgerRow]) -> Option<String> {
    let mut batches = BTreeMap::new();
    for (start, part) in rows.iter().flat_map(|row| row.batches.iter().map(|part| (row.start, part))) {
        batches.entry(part.batch).or_insert((0, part.state, start)).0 += part.aggregated;
    }
    let cells = batches.iter().map(|(batch, &(count, state, start))| {
        [batch.0.to_string(), format!("{state:?}").to_lowercase(), count.to_string(), print::time(start)]
    });
    (!batches.is_empty()).then(|| print::table(["batch", "state", "aggregated", "from"], cells))
}

/// Why a Leader's ledger may lack refusals. Each node counts its own in memory, until it can write them.
async fn find_gaps(admin: &Admin) -> Result<Vec<String>> {
    let cluster = admin.describe_even_in_an_outage(admin::api::TaskFilter::none()).await?;
    if cluster.role != Role::Leader {
        return Ok(Vec::new());
    }
    let gap = |NodeStatus { info, health, .. }| {
        let name = info.member.name;
        match health {
            None => Some(format!("{name} does not answer")),
            Some(health) if health.holds_refusals => {
                Some(format!("{name} has counts that it cannot write yet"))
            }
            Some(health) => Some(format!("{name} crashed before {}", print::time(health.crashed_before?))),
        }
    };
    Ok(NodeStatus::ask_all(admin, cluster.members).await.into_iter().filter_map(gap).collect())
}

fn cells(LedgerRow { start, state, counts: row, refused, lost, unknown, .. }: &LedgerRow) -> [String; 9] {
    let state = if *lost { "lost".into() } else { format!("{state:?}").to_lowercase() };
    [
        print::time(*start),
        state,
        format!("{}{}", row.stored, if *unknown { " + unknown" } else { "" }),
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

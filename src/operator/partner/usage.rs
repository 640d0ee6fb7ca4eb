//! `splitsum partner usage`: what each partner has used in a range of time.

use std::collections::BTreeMap;

use admin::api::{self, Usage};
use anyhow::{Result, ensure};
use dap::Time;
use serde::Serialize;

use crate::{operator::Operator, print, times};

const HEADINGS: [&str; 6] = ["partner", "task", "reports", "rejected", "bytes", "batches"];

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The partner's name [default: all, and by their URLs the operators of tasks without an agreement]
    name: Option<String>,
    /// Count the buckets that begin at this time or later: a date, RFC 3339, Unix seconds or "30d ago"
    #[arg(long, value_name = "TIME", value_parser = times::parse)]
    from: Time,
    /// And before this one
    #[arg(long, value_name = "TIME", value_parser = times::parse, default_value = "now")]
    to: Time,
    /// Give each task a row
    #[arg(long)]
    by_task: bool,
    /// Print CSV
    #[arg(long, conflicts_with = "json")]
    csv: bool,
}

#[derive(Serialize)]
struct Row {
    partner: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    task: Option<String>,
    #[serde(flatten)]
    usage: Usage,
}

impl Row {
    fn cells(&self) -> [String; 6] {
        let Usage { reports, rejected, bytes, batches, .. } = self.usage;
        let [reports, rejected, bytes, batches] =
            [reports, rejected, bytes, batches].map(|it| it.to_string());
        [self.partner.clone(), self.task.clone().unwrap_or_default(), reports, rejected, bytes, batches]
    }
}

pub(super) async fn run(operator: &Operator, Args { name, from, to, by_task, csv }: Args) -> Result<()> {
    ensure!(from < to, "--from must be before --to");
    let (admin, mut sums) = (operator.admin()?, BTreeMap::<_, Usage>::new());
    let mut call = api::ReadUsage { partner: name, from, to, after: 0 };
    loop {
        let page = admin.call(&call).await?;
        let Some(last) = page.last() else { break };
        call.after = last.number;
        for api::TaskUsage { partner, task, usage, .. } in page {
            sums.entry((partner, by_task.then_some(task))).or_default().add(usage);
        }
    }
    let rows = Vec::from_iter(sums.into_iter().map(|((partner, task), usage)| Row { partner, task, usage }));
    if rows.iter().any(|row| row.usage.incomplete) {
        eprintln!(
            "warning: these figures are incomplete: the cluster was restored, and has lost counts from this range of time"
        );
    }
    operator.report(&rows, |rows| match csv {
        true => print::csv(HEADINGS, rows.iter().map(Row::cells)),
        false => print::table(HEADINGS, rows.iter().map(Row::cells)),
    })
}

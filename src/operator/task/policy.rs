//! `splitsum task policy`.

use std::time::Duration;

use admin::{api, files::duration};
use anyhow::{Result, ensure};
use dap::Role;
use state::control::{ChangePolicy, Policy};

use crate::{operator::Operator, print};

#[derive(clap::Args)]
pub struct Args {
    /// The least min_batch_size. Once this is set, --floor cannot go below it
    #[arg(long, value_name = "N")]
    min_batch_size: Option<u64>,
    /// The longest max_report_age, for which report IDs are kept
    #[arg(long, value_name = "SPAN", value_parser = duration::parse)]
    max_report_age: Option<Duration>,
    /// The longest expire_after, for which sums and closed HPKE keys are kept
    #[arg(long, value_name = "SPAN", value_parser = duration::parse)]
    max_expire_after: Option<Duration>,
    /// The shortest time_precision
    #[arg(long, value_name = "SPAN", value_parser = duration::parse)]
    min_time_precision: Option<Duration>,
    /// The longest time_precision
    #[arg(long, value_name = "SPAN", value_parser = duration::parse)]
    max_time_precision: Option<Duration>,
}

pub async fn run(operator: &Operator, args: Args) -> Result<()> {
    let admin = operator.admin()?;
    let mut cluster = admin.call(&api::Describe {}).await?;
    ensure!(cluster.role == Role::Helper, "this profile is a Leader's, and only the Helper has a policy");
    let secs = |span: Option<Duration>| span.map(|span| span.as_secs());
    let change = ChangePolicy {
        min_batch_size: args.min_batch_size,
        max_report_age_secs: secs(args.max_report_age),
        max_expire_after_secs: secs(args.max_expire_after),
        min_time_precision_secs: secs(args.min_time_precision),
        max_time_precision_secs: secs(args.max_time_precision),
    };
    if change != ChangePolicy::default() {
        admin.call(&change).await?;
        cluster = admin.call(&api::Describe {}).await?;
    }
    operator.report(&cluster.policy, |policy| {
        let unset = format!("{}, or a command's --floor", Policy::DEFAULT_FLOOR);
        let rows = [
            ("min_batch_size", policy.min_batch_size.map_or(unset, |least| least.to_string()), None),
            (
                "time_precision",
                print::span(policy.min_time_precision_secs),
                Some(policy.max_time_precision_secs),
            ),
            ("max_report_age", "-".into(), Some(policy.max_report_age_secs)),
            ("expire_after", "-".into(), Some(policy.max_expire_after_secs)),
        ];
        let rows = rows.map(|(key, least, most)| [key.into(), least, most.map_or("-".into(), print::span)]);
        print::table(["a new task's", "at least", "at most"], rows)
    })
}

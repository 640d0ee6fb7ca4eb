//! Many tasks of mixed types under one agreement, as a browser's metrics are.

use std::{collections::HashSet, time::Duration};

use admin::setup::{self, ApplyPlan, HelperPlan, TaskSpec};
use anyhow::{Result, ensure};
use state::control::Limits;

use super::{Local, LocalTask};

/// What each operator calls the other.
const PARTNER: &str = "metrics";
/// The tasks have these types in turn.
const TYPES: [&str; 5] = [
    r#"type = "histogram", length = 32, chunk_length = 6"#,
    r#"type = "count""#,
    r#"type = "sumvec", length = 8, max = 255, chunk_length = 10"#,
    r#"type = "sum", max = 255"#,
    r#"type = "multihot", length = 16, max_weight = 4, chunk_length = 4"#,
];
/// It is as low as a Helper allows, so that a short run fills the batches of quiet tasks too.
const MIN_BATCH_SIZE: u64 = 2;
/// The longest wait for one call.
const PATIENCE: Duration = Duration::from_secs(120);

fn task_file(count: u32) -> String {
    let entry = |(number, vdaf)| {
        let rest = format!("dap = 18\ntime_precision = \"1m\"\nmin_batch_size = {MIN_BATCH_SIZE}");
        format!("[[task]]\nname = \"metric-{number}\"\nvdaf = {{ {vdaf} }}\n{rest}\n")
    };
    (1..=count).zip(TYPES.into_iter().cycle()).map(entry).collect()
}

impl Local {
    /// Launches those of the tasks `metric-1` to `metric-COUNT` that the clusters lack.
    pub(super) async fn launch_many(&mut self, helper: &HelperPlan, count: u32) -> Result<()> {
        let specs = TaskSpec::parse(&task_file(count), "the generated tasks")?;
        let (leader, out) =
            (self.leader.admin()?.with_patience(PATIENCE), self.dir.join("leader").join(PARTNER));
        let credential = self.dir.join(format!("collector/{PARTNER}.json"));
        let (_, collector) = setup::make_collector(&credential, None, None).await?;
        let offer =
            setup::propose_partner(&leader, PARTNER, helper, &[collector], &out, setup::Forgotten::Refuse)
                .await?;
        let limits = Limits { min_batch_size: MIN_BATCH_SIZE, max_tasks: u32::MAX, ..Limits::default() };
        setup::accept_partner(&self.helper.admin()?.with_patience(PATIENCE), &offer, PARTNER, limits).await?;
        let plan = ApplyPlan { partner: Some(PARTNER.into()), out, ..ApplyPlan::default() };
        let refused = setup::apply(&leader, &specs, &plan).await?.refused;
        ensure!(
            refused.is_empty(),
            "{} tasks were refused, such as {:?}",
            refused.len(),
            refused.first_key_value()
        );

        let known = HashSet::<_>::from_iter(self.tasks.iter().map(|task| task.name.clone()));
        for spec in specs.iter().filter(|spec| !known.contains(&spec.name)) {
            let task = LocalTask::of_file(plan.out.join(format!("{}.task.json", spec.file_stem())))?;
            self.tasks.push(LocalTask { collector_credential: credential.clone(), ..task });
        }
        Ok(())
    }
}

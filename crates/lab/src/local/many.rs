//! Many tasks of mixed types under one agreement, as a browser's metrics are, and the slices of a task file.

use std::{
    collections::HashSet,
    path::{Path, PathBuf},
    time::Duration,
};

use admin::{
    files::{self, Access},
    setup::{self, ApplyPlan, HelperPlan, TaskSpec},
};
use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use state::control::Limits;

use super::{Local, LocalTask};

/// What each operator calls the other.
const PARTNER: &str = "metrics";
/// The same under the agreement for slices.
const PARTNER_OF_SLICES: &str = "local";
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
/// How many agreements are made and filled at the same time.
const PARTNERS_AT_ONCE: usize = 8;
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
    /// Launches those of the tasks `metric-1` to `metric-COUNT` that the clusters lack. They go to the `partners` in turn.
    pub(super) async fn launch_many(&mut self, helper: &HelperPlan, count: u32, partners: u32) -> Result<()> {
        let specs = TaskSpec::parse(&task_file(count), "the generated tasks")?;
        let limits = Limits { min_batch_size: MIN_BATCH_SIZE, max_tasks: u32::MAX, ..Limits::default() };
        let launch = async |number: u32| {
            let partner = if number == 0 { PARTNER.into() } else { format!("{PARTNER}-{}", number + 1) };
            let own = Vec::from_iter(specs.iter().skip(number as usize).step_by(partners as usize).cloned());
            self.launch(&partner, helper, limits, &own, &self.dir.join("leader").join(&partner)).await
        };
        let launches = Vec::from_iter((0..partners.min(count)).map(launch));
        let tasks = stream::iter(launches).buffered(PARTNERS_AT_ONCE).try_concat().await?;
        self.add_new(tasks);
        Ok(())
    }

    /// Launches the slices of a task file. As for its other tasks, the public files go in `out`, and each has a credential.
    pub(super) async fn launch_slices(
        &mut self,
        helper: &HelperPlan,
        specs: &[TaskSpec],
        out: &Path,
    ) -> Result<()> {
        let limits = Limits {
            min_batch_size: MIN_BATCH_SIZE,
            max_tasks: u32::MAX,
            max_report_bytes: u32::MAX,
            ..Limits::default()
        };
        self.add_new(self.launch(PARTNER_OF_SLICES, helper, limits, specs, out).await?);
        let credential = files::read_text(&self.credential_of(PARTNER_OF_SLICES))?;
        for spec in specs.iter().filter(|spec| spec.is_first_of_its_file()) {
            files::write(
                &self.dir.join(format!("collector/{}.json", spec.file_stem())),
                &credential,
                Access::Private,
            )?;
        }
        Ok(())
    }

    fn credential_of(&self, partner: &str) -> PathBuf {
        self.dir.join(format!("collector/{partner}.json"))
    }

    fn add_new(&mut self, tasks: Vec<LocalTask>) {
        let known = HashSet::<_>::from_iter(self.tasks.iter().map(|task| task.id));
        self.tasks.extend(tasks.into_iter().filter(|task| !known.contains(&task.id)));
    }

    /// Makes the agreement if it is missing, and applies `specs` under it.
    async fn launch(
        &self,
        partner: &str,
        helper: &HelperPlan,
        limits: Limits,
        specs: &[TaskSpec],
        out: &Path,
    ) -> Result<Vec<LocalTask>> {
        let (leader, folder) =
            (self.leader.admin()?.with_patience(PATIENCE), self.dir.join("leader").join(partner));
        let credential = self.credential_of(partner);
        let (_, collector) = setup::make_collector(&credential, None, None).await?;
        let offer =
            setup::propose_partner(&leader, partner, helper, &[collector], &folder, setup::Forgotten::Refuse)
                .await?;
        setup::accept_partner(&self.helper.admin()?.with_patience(PATIENCE), &offer, partner, limits).await?;
        let plan = ApplyPlan { partner: Some(partner.into()), out: out.into(), ..ApplyPlan::default() };
        let refused = setup::apply(&leader, specs, &plan).await?.refused;
        ensure!(
            refused.is_empty(),
            "{} tasks were refused, such as {:?}",
            refused.len(),
            refused.first_key_value()
        );

        let mut launched = Vec::new();
        for spec in specs.iter().filter(|spec| spec.is_first_of_its_file()) {
            let tasks = LocalTask::of_file(out.join(format!("{}.task.json", spec.file_stem())))?;
            launched.extend(
                tasks.into_iter().map(|task| LocalTask { collector_credential: credential.clone(), ..task }),
            );
        }
        Ok(launched)
    }
}

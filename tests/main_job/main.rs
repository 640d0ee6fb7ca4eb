//! Upload, verify, sum and collect, on real processes.

mod batches;
mod browsers;
#[path = "../common/mod.rs"]
mod common;
mod exact;
mod following;
mod framing;
mod giving_up;
mod outages;
mod report_size;
mod resuming;
mod saved_keys;

use std::time::Duration;

use admin::api::Ledger;
use aggregator::LedgerRow;
use dap::{Bucket, Interval, Role, Task};
use lab::{
    fleet::{Plan, Summary, When},
    local::Options,
};
use state::BucketState;

use self::common::{Clusters, SPLITSUM, eventually};

const PATIENCE: Duration = Duration::from_secs(180);

impl Clusters {
    /// With the default tasks.
    async fn up() -> Self {
        Self::start(&Options::default()).await
    }

    fn plan(&self, tasks: &[&str], installs: u64, rate: f64) -> Plan {
        let plan = self.local.plan(tasks).unwrap();
        Plan {
            installs: Some(installs),
            rate,
            when: When::At(self.time),
            connections: 512,
            patience: PATIENCE,
            ..plan
        }
    }

    fn task(&self, name: &str) -> (Task, Bucket) {
        let task = self.local.task(name).unwrap();
        let bucket = task.bucket_of(self.time);
        (task, bucket)
    }

    async fn collect(&self, name: &str) -> client::Batch {
        self.local.collector(name).unwrap().collect(Interval::of(self.task(name).1), PATIENCE).await.unwrap()
    }

    /// The one row of a task's ledger that has stored reports. Uploads that were refused unread are in another.
    async fn ledger(&self, role: Role, name: &str) -> LedgerRow {
        let admin = self.local.operator(role).admin().unwrap();
        let mut rows = admin.call(&Ledger { task: name.into() }).await.unwrap();
        rows.retain(|row| row.counts.stored > 0);
        let [row] = rows.try_into().unwrap();
        row
    }

    /// Collects the hour, and checks the result and the ledger against what the fleet sent.
    async fn assert_exact(&self, name: &str, summary: &Summary) {
        let (task, bucket) = self.task(name);
        let truth = summary.truth(&task, bucket);
        assert_eq!((truth.refused, truth.unknown), (0, 0), "{name}");
        truth.check(&self.collect(name).await).unwrap();

        let LedgerRow { state, counts, .. } = self.ledger(Role::Leader, name).await;
        assert_eq!(state, BucketState::Collected, "{name}");
        assert_eq!((counts.aggregated, counts.pending, counts.expired), (truth.valid, 0, 0), "{name}");
        assert_eq!(counts.rejected, truth.invalid, "{name}");
        // Resent uploads and hedged writes also leave copies.
        assert!(counts.duplicate >= truth.repeated, "{name}: {counts:?}");
        assert_eq!(
            counts.stored,
            truth.valid + truth.invalid.values().sum::<u64>() + counts.duplicate,
            "{name}"
        );
        assert_eq!(self.ledger(Role::Helper, name).await.counts.aggregated, truth.valid, "{name}");
    }
}

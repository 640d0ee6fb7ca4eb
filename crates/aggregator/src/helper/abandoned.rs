//! The alarm for a job that the Leader deletes after this Helper has decided it.
//!
//! A Leader of other software deletes a job when it gives it up. The job's reports are then in this operator's sums alone, so
//! their buckets can never be collected. They cannot be taken out, since a Leader that could choose among its jobs could take
//! the difference of two sums.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use dap::JobId;
use parking_lot::Mutex;
use state::TaskKey;
use tokio::time::{Instant, sleep_until};

use crate::core::{Core, alarms::AlarmKind};

/// How long the alarm outlasts the last such job. Nothing mends its cause, so it only has to be seen.
const ALARM_LASTS: Duration = Duration::from_secs(3600);

/// When each task's alarm ends.
#[derive(Default)]
pub(super) struct Abandoned(Arc<Mutex<BTreeMap<TaskKey, Instant>>>);

impl Abandoned {
    pub(super) fn note(&self, core: &Arc<Core>, task: TaskKey, job: JobId) {
        let mut ends = self.0.lock();
        let detail = format!(
            "the Leader has deleted job {job} after this Helper had counted it, so its buckets will probably be withheld. \
             Ask the Leader's operator to let a job's attempts outlast an outage"
        );
        core.raise_alarm(AlarmKind::JobAbandoned, task, detail);
        let mut end = Instant::now() + ALARM_LASTS;
        if ends.insert(task, end).is_some() {
            return;
        }
        let (ends, shared) = (self.0.clone(), core.clone());
        core.spawn(async move {
            loop {
                sleep_until(end).await;
                let mut ends = ends.lock();
                if ends[&task] == end {
                    ends.remove(&task);
                    return shared.clear_alarm(AlarmKind::JobAbandoned, task);
                }
                end = ends[&task];
            }
        });
    }
}

//! `splitsum firefox`: what Firefox must be told before it can upload to a task.

use std::{collections::BTreeMap, path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use dap::{Draft, HpkeConfig, Task, Vdaf};
use serde::Serialize;
use serde_json::{Value, json};

use super::Source;
use crate::print;

/// How long an operator that has just answered gets to list its keys.
const PATIENCE: Duration = Duration::from_secs(10);

/// Print the preferences that pin both operators' current keys in Firefox, and the task as it describes one.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    source: Source,
    /// The authority that signs the Helper's certificates [default: the system's]
    #[arg(long, value_name = "PEM", conflicts_with = "dir")]
    helper_ca: Option<PathBuf>,
    /// Print JSON, instead of the lines of a user.js
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Settings {
    preferences: BTreeMap<String, String>,
    /// The first argument of `DAPSender.sendDAPMeasurement`.
    task: Value,
}

pub(crate) async fn run(args: Args) -> Result<()> {
    let client = args.source.client(args.helper_ca.as_deref(), None)?;
    let task = client.task();
    let definition = define(task).with_context(|| format!("Firefox cannot upload to {}", task.name))?;
    // This names an operator that cannot be reached, and refuses one key for both.
    client.sharder().await?;
    let [leader, helper] = client.aggregators();
    let mut preferences = BTreeMap::new();
    for (role, url, operator) in [("leader", &task.leader_url, leader), ("helper", &task.helper_url, helper)]
    {
        let keys = operator.hpke_configs(task, PATIENCE).await?;
        let key = keys.into_iter().find(|key| key.x25519_key().is_some() && key.is_usable());
        let key =
            key.with_context(|| format!("the {role} offers no X25519 key, and Firefox takes no other"))?;
        let pinned = BASE64_URL_SAFE_NO_PAD.encode(HpkeConfig::encode_list(&[key]));
        preferences.insert(format!("toolkit.telemetry.dap.{role}.hpke"), pinned);
        // Firefox adds a slash of its own, and not every server or proxy takes two.
        preferences.insert(format!("toolkit.telemetry.dap.{role}.url"), url.trim_end_matches('/').into());
    }
    print::report(args.json, &Settings { preferences, task: definition }, |settings| {
        let line = |(name, value)| format!("user_pref({}, {});\n", json!(name), json!(value));
        let lines: String = settings.preferences.iter().map(line).collect();
        format!("{lines}// The task, for DAPSender.sendDAPMeasurement: {}", settings.task)
    })
}

/// The task in Firefox's terms. It has no term for `chunk_length`, which it always computes.
fn define(task: &Task) -> Result<Value> {
    ensure!(task.draft == Draft::V09, "it speaks only DAP-09");
    let bits = |max: u64| u32::try_from(max).map(u32::count_ones).context("its numbers have 32 bits at most");
    let mut definition = match task.vdaf {
        Vdaf::Sum { max } => json!({ "vdaf": "sum", "bits": bits(max)? }),
        Vdaf::SumVec { length, max, .. } => json!({ "vdaf": "sumvec", "length": length, "bits": bits(max)? }),
        Vdaf::Histogram { length, .. } => json!({ "vdaf": "histogram", "length": length }),
        _ => bail!("it has only the types sum, sumvec and histogram"),
    };
    if let Vdaf::SumVec { chunk_length, .. } | Vdaf::Histogram { chunk_length, .. } = task.vdaf {
        let computed = crypto::default_chunk_length(&task.vdaf);
        ensure!(
            chunk_length == computed,
            "it would use a chunk_length of {computed}, and the task has {chunk_length}; \
             make a new task that leaves chunk_length out"
        );
    }
    definition["id"] = json!(task.id);
    definition["time_precision"] = json!(task.time_precision_secs);
    Ok(definition)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_task_whose_reports_firefox_would_get_wrong_is_refused_with_the_cause() {
        let task = |draft, vdaf| Task {
            id: dap::TaskId([0; 32]),
            name: "clicks".into(),
            draft,
            vdaf,
            leader_url: "https://leader/v09/".into(),
            helper_url: "https://helper/v09/".into(),
            time_precision_secs: 3600,
            min_batch_size: 100,
            options: Default::default(),
        };
        assert_eq!(define(&task(Draft::V09, Vdaf::Sum { max: 1023 })).unwrap()["bits"], 10);
        for (draft, vdaf, cause) in [
            (Draft::V18, Vdaf::Sum { max: 1 }, "only DAP-09"),
            (Draft::V09, Vdaf::Count, "only the types"),
            (Draft::V09, Vdaf::Sum { max: u64::MAX }, "32 bits"),
            (Draft::V09, Vdaf::Histogram { length: 32, chunk_length: 6 }, "chunk_length of 5"),
            (Draft::V09, Vdaf::SumVec { length: 8, max: 255, chunk_length: 8 }, "chunk_length of 10"),
        ] {
            assert!(define(&task(draft, vdaf.clone())).unwrap_err().to_string().contains(cause), "{vdaf:?}");
        }
    }
}

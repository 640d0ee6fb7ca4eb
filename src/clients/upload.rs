//! `splitsum upload`: a client for any DAP server.

mod input;

use std::{path::PathBuf, time::Duration};

use admin::files::{self, Access};
use anyhow::{Context, Result, bail};
use client::{Client, Error, SavedKeys};
use dap::{Task, Time};
use serde_json::json;

use super::Source;
use crate::{print, times};

/// Upload measurements, one report each.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    source: Source,
    /// The authority that signs the Helper's certificates [default: the system's]
    #[arg(long, value_name = "PEM", conflicts_with = "dir")]
    helper_ca: Option<PathBuf>,
    /// A histogram's bucket (7), a sum's value (120), a count (0 or 1), or a vector (3,0,0,1)
    #[arg(required_unless_present = "input", conflicts_with = "input")]
    measurements: Vec<String>,
    /// Read the measurements from a file, one a line; - is standard input
    #[arg(long, value_name = "FILE")]
    input: Option<PathBuf>,
    /// When they were measured: RFC 3339, Unix seconds or "2h ago"
    #[arg(long, value_name = "TIME", value_parser = times::parse, default_value = "now")]
    at: Time,
    /// How long a request is sent again while it has no outcome
    #[arg(long, value_name = "SPAN", value_parser = files::duration::parse, default_value = "30s")]
    timeout: Duration,
    /// Where the operators' keys are saved between runs [default: D/client-keys with --dir, or ~/.cache/splitsum]
    #[arg(long, value_name = "FOLDER")]
    key_cache: Option<PathBuf>,
    /// Print each report's outcome as JSON
    #[arg(long)]
    json: bool,
}

pub(crate) async fn run(args: Args) -> Result<()> {
    let client = args.source.client(args.helper_ca.as_deref())?.with_patience(args.timeout);
    let vdaf = client.task().vdaf;
    let measurements = match &args.input {
        None => input::parse_lines(vdaf, &args.measurements.join("\n"), "measurement")?,
        Some(path) => input::read(vdaf, path)?,
    };
    let cache = KeyCache::open(&args, client.task())?;
    let client = cache.restore(client);
    let outcomes = client.upload_all(&measurements, args.at).await;
    cache.save(&client).await;
    let outcomes = outcomes?;
    let failed: Vec<_> =
        (1..).zip(&outcomes).filter_map(|(n, outcome)| Some((n, outcome.as_ref().err()?))).collect();
    print::text(match args.json {
        true => outcomes.iter().map(describe).collect::<serde_json::Value>().to_string(),
        false => format!("{} of {} reports accepted", outcomes.len() - failed.len(), outcomes.len()),
    })?;
    match failed.first() {
        Some((number, error)) => bail!("{} failed; the first was number {number}: {error}", failed.len()),
        None => Ok(()),
    }
}

fn describe(outcome: &Result<dap::ReportId, Error>) -> serde_json::Value {
    let (outcome, error) = match outcome {
        Ok(id) => return json!({ "outcome": "accepted", "id": id }),
        Err(error @ Error::Unknown { .. }) => ("unknown", error),
        Err(error @ Error::Retry { .. }) => ("retry", error),
        Err(error) => ("refused", error),
    };
    json!({ "outcome": outcome, "error": error.to_string() })
}

/// The file in which the operators' keys for one task are kept between runs.
///
/// It is only a cache: a file that is missing or damaged costs a fetch, and one that cannot be written a
/// warning.
struct KeyCache {
    /// `None` if this user has no folder for caches.
    path: Option<PathBuf>,
    found: Option<SavedKeys>,
}

impl KeyCache {
    /// Reads the file for this task and these authorities. A key that one authority vouched for must not be used by
    /// a run that trusts another, so both are in the file's name.
    fn open(args: &Args, task: &Task) -> Result<Self> {
        let folder = match (&args.key_cache, args.source.local_dir()?) {
            (Some(folder), _) => Some(folder.clone()),
            (None, Some(dir)) => Some(dir.join("client-keys")),
            (None, None) => dirs::cache_dir().map(|caches| caches.join("splitsum")),
        };
        let [leader_ca, helper_ca] = [args.source.ca.as_deref(), args.helper_ca.as_deref()]
            .map(|ca| ca.map(files::read_text).transpose());
        let hash = aggregator::token_hash(&serde_json::to_vec(&(task, leader_ca?, helper_ca?))?).0;
        let name: String = hash[..16].iter().map(|byte| format!("{byte:02x}")).collect();
        let path = folder.map(|folder| folder.join(format!("keys-{name}.json")));
        Ok(Self { found: path.as_deref().and_then(|path| files::read_json(path).ok()), path })
    }

    /// Gives `client` the keys that were saved.
    fn restore(&self, client: Client) -> Client {
        self.found.clone().into_iter().fold(client, Client::with_saved_keys)
    }

    /// Saves the client's keys, if they have changed.
    async fn save(&self, client: &Client) {
        let keys = client.saved_keys().await;
        if self.found.as_ref() == Some(&keys) {
            return;
        }
        let path = self.path.as_deref().context("there is no home folder: give --key-cache");
        if let Err(error) = path.and_then(|path| files::write_json(path, &keys, Access::Private)) {
            eprintln!(
                "warning: the operators' keys were not saved, so the next upload needs both: {error:#}"
            );
        }
    }
}

//! `splitsum upload`: a client for any DAP server.

mod input;
mod lines;
mod measurement;
mod process;
mod resume;
mod steady;
mod stream;
mod tally;
mod unfinished;
mod value;

use std::{path::PathBuf, time::Duration};

use admin::files::{self, Access};
use anyhow::{Context, Result, ensure};
use client::{Client, Relay, SavedKeys};
use dap::{Task, Time};

use self::{
    input::Input,
    resume::{Origin, Selection},
    tally::Tally,
    unfinished::{State, Unfinished},
};
use super::{Source, StateDir, trusting};
use crate::{print::say, times};

/// Upload measurements, one report each. If it fails, run it again: each line counts once.
#[derive(clap::Args)]
// To resume, options are added to the command that was stopped.
#[command(args_override_self = true)]
pub(crate) struct Args {
    #[command(flatten)]
    source: Source,
    /// The authority that signs the Helper's certificates [default: the system's]
    #[arg(long, value_name = "PEM", conflicts_with = "dir")]
    helper_ca: Option<PathBuf>,
    /// A number (850), a label, true or false, or a vector (3,0,0,1). A histogram with no meaning takes a bucket's number
    #[arg(required_unless_present = "input", conflicts_with = "input", allow_negative_numbers = true)]
    measurements: Vec<String>,
    #[command(flatten)]
    notation: value::Notation,
    /// Read the measurements from a file, one a line; - is standard input
    #[arg(long, value_name = "FILE")]
    input: Vec<PathBuf>,
    /// Send only these lines, such as 3-7,12,500-. An upload says what to give here to resume it without its
    /// saved state
    #[arg(long, value_name = "RANGES", default_value = "1-")]
    lines: Vec<Selection>,
    /// When they were measured: RFC 3339, Unix seconds or "2h ago". A resumed upload keeps its time
    #[arg(long, value_name = "TIME", value_parser = typed_time, default_value = "now")]
    at: Vec<(Time, String)>,
    /// How long a request is sent again while it has no outcome
    #[arg(long, value_name = "SPAN", value_parser = files::duration::parse, default_value = "30s")]
    timeout: Duration,
    /// Where the operators' keys are saved between runs [default: D/client-keys with --dir, or ~/.cache/splitsum]
    #[arg(long, value_name = "FOLDER")]
    key_cache: Option<PathBuf>,
    #[command(flatten)]
    state: StateDir,
    /// Send through this Oblivious HTTP relay, which hides this machine's address from the Leader
    #[arg(long, value_name = "URL")]
    relay: Option<String>,
    /// The authority that signs the relay's certificate [default: the system's]
    #[arg(long, value_name = "PEM", requires = "relay")]
    relay_ca: Option<PathBuf>,
    /// The keys that the Leader's gateway publishes [default: fetch them from the Leader itself, once a day]
    #[arg(long, value_name = "FILE", requires = "relay")]
    gateway_keys: Option<PathBuf>,
    /// Print each report's outcome as JSON
    #[arg(long)]
    json: bool,
}

/// A time, and how it was typed.
fn typed_time(text: &str) -> Result<(Time, String), String> {
    Ok((times::parse(text).map_err(|error| error.to_string())?, text.into()))
}

impl Args {
    /// The lines to send, and their origin. Only the options for resuming may replace earlier ones, since any other
    /// repeat would leave measurements out, or in another bucket, without a word.
    fn selection(&self) -> Result<(&Selection, Origin)> {
        ensure!(self.input.len() <= 1, "--input takes one file: run the command once for each");
        let last = self.lines.last().expect("it has a default");
        let Some(origin) = last.origin else {
            ensure!(self.lines.len() == 1, "give --lines once, with commas between its ranges");
            ensure!(self.at.len() == 1, "give --at once: all of an upload's reports have one time");
            return Ok((last, Origin::fresh(self.at[0].0)));
        };
        let is_same = |earlier: &Selection| earlier.origin.is_none_or(|other| other == origin);
        ensure!(self.lines.iter().all(is_same), "--lines names two uploads: resume one at a time");
        Ok((last, origin))
    }
}

pub(crate) async fn run(args: Args) -> Result<()> {
    // The parent may go while the input or the keys are awaited.
    process::Process::own();
    let (selection, origin) = args.selection()?;
    let mut client = args.source.client(args.helper_ca.as_deref())?.with_patience(args.timeout);
    client = client.with_leader(args.source.leader_traits()?);
    if let Some(url) = &args.relay {
        let mut relay = Relay::new(trusting(args.relay_ca.as_deref())?, url)?;
        if let Some(path) = &args.gateway_keys {
            let keys = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
            relay = relay.with_gateway_keys(&keys).with_context(|| path.display().to_string())?;
        }
        client = client.through(relay);
    }
    let vdaf = client.task().vdaf;
    let input = args
        .input
        .first()
        .map_or_else(|| Ok(Input::of_arguments(&args.measurements)), |path| Input::open(path))?;
    let input = input.with_values(args.notation.of(client.task())?);
    // Every line is checked before any is sent, so that a slip does not leave half a file uploaded.
    let digest = input.digest(vdaf, &selection.lines, u64::MAX)?;
    ensure!(digest.count > 0, "there is no measurement to upload");
    let mut cache = KeyCache::open(&args, client.task())?;
    let client = cache.restore(client);
    let left = &mut selection.lines.clone();
    let upload = async {
        if args.relay.is_some() {
            // The Leader can delay any later reply until this run is killed, and the next would ask it for this key again.
            client.fetch_gateway_key().await?;
            cache.save(&client).await;
        }
        client.sharder().await?;
        cache.save(&client).await;
        let (selected, mut total) = (selection.lines.clone(), digest.count);
        let state = State::new(origin, args.at[0].1.clone(), selected, digest);
        let (folder, is_named) = (args.state.folder(&args.source)?, selection.origin.is_some());
        let upload = Unfinished::begin(&folder, client.task(), &input, state, is_named).await?;
        let (origin, left) = (upload.state.origin, left);
        if let Some(accepted) = &upload.state.accepted {
            *left = selection.lines.clone().without(accepted);
            total = input.digest(vdaf, left, u64::MAX)?.count;
        }
        let mut tally = Tally::new(left, total, upload, args.json);
        tally.say_how_to_resume();
        stream::upload(&client, input.read(vdaf, left).take(total as usize), origin, &mut tally).await?;
        anyhow::Ok(tally)
    };
    let tally = upload.await;
    cache.save(&client).await;
    tally?.finish().await
}

/// The file in which the operators' keys for one task are kept between runs.
///
/// It is only a cache: a file that is missing or damaged costs a fetch, and one that cannot be written a
/// warning.
struct KeyCache {
    /// `None` if this user has no folder for caches.
    path: Option<PathBuf>,
    found: Option<SavedKeys>,
    has_warned: bool,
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
        // 0.5.0 reads `keys-{name}.json`, and would fail on a key of another suite.
        let path = folder.map(|folder| folder.join(format!("hpke-{name}.json")));
        Ok(Self {
            found: path.as_deref().and_then(|path| files::read_json(path).ok()),
            path,
            has_warned: false,
        })
    }

    /// Gives `client` the keys that were saved.
    fn restore(&self, client: Client) -> Client {
        self.found.clone().into_iter().fold(client, Client::with_saved_keys)
    }

    /// Saves the client's keys, if they have changed.
    async fn save(&mut self, client: &Client) {
        let keys = client.saved_keys().await;
        if self.found.as_ref() == Some(&keys) {
            return;
        }
        let path = self.path.as_deref().context("there is no home folder: give --key-cache");
        match path.and_then(|path| files::write_json(path, &keys, Access::Private)) {
            Ok(()) => self.found = Some(keys),
            Err(_) if self.has_warned => {}
            Err(error) => {
                self.has_warned = true;
                say!("warning: the operators' keys were not saved, so the next upload needs both: {error:#}");
            }
        }
    }
}

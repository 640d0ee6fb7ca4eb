//! `splitsum upload`: a client for any DAP server.

mod input;
mod lines;
mod measurement;
mod released;
mod resume;
mod state;
mod steady;
mod stream;
mod tally;
mod ticket;
mod value;

use std::{path::PathBuf, time::Duration};

use admin::files::{self, Access};
use anyhow::{Context, Result, ensure};
use client::{Client, Relay, SavedKeys};
use dap::{Task, Time};

use self::{input::Input, lines::Lines, state::State, tally::Tally, ticket::Ticket};
use super::{Source, StateDir, trusting};
use crate::{
    print::{self, say},
    times,
};

/// Upload measurements, one report each. It needs --ticket, with which it can be run again, or else --new.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    source: Source,
    /// The authority that signs the Helper's certificates [default: the system's]
    #[arg(long, value_name = "PEM", conflicts_with = "dir")]
    helper_ca: Option<PathBuf>,
    /// A number (850), a label, true or false, a vector (3,0,0,1), or a ping ('{"page-load": 850}'). A histogram with no meaning takes a bucket's number
    #[arg(required_unless_present = "input", conflicts_with = "input", allow_negative_numbers = true)]
    measurements: Vec<String>,
    #[command(flatten)]
    notation: value::Notation,
    /// Read the measurements from a file, one a line; - is standard input
    #[arg(long, value_name = "FILE")]
    input: Option<PathBuf>,
    /// Send only these lines, such as 3-7,12,500-
    #[arg(long, value_name = "RANGES", default_value = "1-")]
    lines: Lines,
    /// When they were measured: RFC 3339, Unix seconds or "2h ago". A resumed upload keeps its time
    #[arg(long, value_name = "TIME", value_parser = typed_time, default_value = state::NOW)]
    at: (Time, String),
    /// The file that stands for this upload, which the first run makes. All runs under it together count each line once
    #[arg(long, value_name = "FILE")]
    ticket: Option<PathBuf>,
    /// These events are new, and the command is run only once: a second run counts them again, unless it has a ticket
    #[arg(long)]
    new: bool,
    /// How long a request is sent again while it has no outcome, and another run under the ticket is awaited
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
    /// Add this header to each upload, for a gateway of your own. With --relay, only the relay sees it
    #[arg(long, value_name = "'NAME: VALUE'", env = "SPLITSUM_UPLOAD_HEADER", hide_env_values = true)]
    header: Vec<String>,
    /// Print each report's outcome as JSON
    #[arg(long)]
    json: bool,
}

/// A time, and how it was typed.
fn typed_time(text: &str) -> Result<(Time, String), String> {
    Ok((times::parse(text).map_err(|error| error.to_string())?, text.into()))
}

pub(crate) async fn run(args: Args) -> Result<()> {
    ensure!(
        args.new || args.ticket.is_some(),
        "nothing was sent, since these lines would count twice if this is a retry\nfor a job that may be run again, add \
         `--ticket FILE`, with a file of its own for each batch\nto finish an earlier upload, add the `--ticket` that it \
         printed\nfor events that are sent only once, add `--new`"
    );
    let labels = state::labels(&args.source.public_by);
    // The same labels choose another slice once one of them has been listed or dropped.
    let began = args.ticket.as_deref().and_then(|path| ticket::slice_begun(path, &labels));
    let mut client = args.source.client(args.helper_ca.as_deref(), began)?.with_patience(args.timeout);
    for header in args.header.iter().filter(|header| !header.is_empty()) {
        let (name, value) = header.split_once(':').context("--header takes a name, a colon and a value")?;
        client = client.with_header(name, value)?;
    }
    if let Some(url) = &args.relay {
        let mut relay = Relay::new(trusting(args.relay_ca.as_deref())?, url)?;
        if let Some(path) = &args.gateway_keys {
            let keys = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
            relay = relay.with_gateway_keys(&keys).with_context(|| path.display().to_string())?;
        }
        client = client.through(relay);
    }
    let vdaf = &client.task().vdaf.clone();
    let input =
        args.input.as_deref().map_or_else(|| Ok(Input::of_arguments(&args.measurements)), Input::open)?;
    let input = input.with_values(args.notation.of(client.task())?);
    // Every line is checked before any is sent, so that a slip does not leave half a file uploaded.
    let mut asked = State::new(client.task(), &input, args.lines.clone(), args.at.clone())?;
    asked.public_by = labels;
    let mut cache = KeyCache::open(&args, client.task())?;
    let client = cache.restore(client);
    let mut ticket = match &args.ticket {
        Some(path) => Ticket::named(path, asked, (client.task(), &input), args.timeout).await?,
        None => {
            // Nobody knows of this ticket yet, so a run that ends while it waits for the keys must not leave one.
            cache.fetch(&client, args.relay.is_some()).await?;
            Ticket::own(&args.state.folder(&args.source)?, asked)?
        }
    };
    ensure!(
        args.new || !(ticket.state.is_unsent && ticket.state.may_be_retry),
        "nothing was sent, since an earlier run under this ticket met another upload of these lines\nif this is its retry, \
         use that upload's ticket, and otherwise add `--new`"
    );
    let (origin, left, mut total) =
        (ticket.state.origin, &ticket.state.lines_left(), ticket.state.digest.count);
    if ticket.is_resumed {
        say!("resuming the upload for {}", print::time(origin.at));
        total = input.digest(vdaf, left, u64::MAX)?.count;
    }
    if total == 0 {
        return Tally::new(left, total, ticket, args.json).finish();
    }
    if ticket.is_named {
        cache.fetch(&client, args.relay.is_some()).await?;
    }
    ticket.begin().inspect_err(|_| ticket.note_unsent())?;
    if !ticket.is_named {
        say!("if killed, {}", ticket.run_again());
    }
    let mut tally = Tally::new(left, total, ticket, args.json);
    let sent = stream::upload(&client, input.read(vdaf, left).take(total as usize), origin, &mut tally).await;
    cache.save(&client).await;
    sent.and_then(|()| tally.finish())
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

    /// Has the client fetch the keys that it lacks, and saves those that it gets.
    async fn fetch(&mut self, client: &Client, is_relayed: bool) -> Result<()> {
        if is_relayed {
            // The Leader can delay any later reply until this run is killed, and the next would ask it for this key again.
            client.fetch_gateway_key().await?;
            self.save(client).await;
        }
        let fetched = client.sharder().await;
        self.save(client).await;
        Ok(fetched.map(drop)?)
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

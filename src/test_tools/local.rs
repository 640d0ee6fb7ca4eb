//! `splitsum local`: starts and stops both operators' clusters on this machine.

use std::path::PathBuf;

use admin::setup::TaskSpec;
use anyhow::Result;
use lab::local::{Local, Options};

use crate::{node::SettingArgs, operator::task::tell_short_age, print, signals::interruptible};

/// Further tasks are only in `local.json`.
const MAX_TASKS_LISTED: usize = 50;

/// Run both operators' clusters on this machine.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Set up and start both clusters, or start whichever of their nodes are not running.
    Up(Up),
    /// Stop both clusters, and keep their data.
    Down {
        /// The folder that `local up` was given
        #[arg(long)]
        dir: PathBuf,
    },
}

#[derive(clap::Args)]
struct Up {
    /// The folder for both operators' files, and for local.json
    #[arg(long)]
    dir: PathBuf,
    /// How many nodes the Leader has [default: --copies]
    #[arg(long, value_name = "N")]
    leaders: Option<usize>,
    /// How many nodes the Helper has [default: --copies]
    #[arg(long, value_name = "N")]
    helpers: Option<usize>,
    /// A task file [default: page-load and errors, and page-load-09 and errors-09 under DAP-09]
    #[arg(long, value_name = "FILE")]
    tasks: Option<PathBuf>,
    /// Launch this many tasks of mixed types with buckets of a minute, named metric-1 and so on, in place of the default ones
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    many_tasks: Option<u32>,
    /// Spread those over this many agreements, each with a collector of its own [default: 1]
    #[arg(long, value_name = "N", requires = "many_tasks", value_parser = clap::value_parser!(u32).range(1..=1000))]
    partners: Option<u32>,
    /// How many groups share each cluster's report IDs [default: 16]
    #[arg(long, value_name = "N")]
    shards: Option<u16>,
    /// How many nodes of each new cluster hold each piece of data: 3 or 5
    #[arg(long, value_name = "N", default_value = "3")]
    copies: state::control::Copies,
    #[command(flatten)]
    settings: SettingArgs,
    /// Print local.json
    #[arg(long)]
    json: bool,
}

pub(crate) async fn run(args: Args) -> Result<()> {
    match args.command {
        Command::Up(args) => up(args).await,
        Command::Down { dir } if Local::stop_unfinished(&dir) => Ok(()),
        Command::Down { dir } => Local::load(&dir)?.down().await,
    }
}

async fn up(args: Up) -> Result<()> {
    let options = Options {
        leaders: args.leaders,
        helpers: args.helpers,
        tasks: args.tasks.as_deref().map(TaskSpec::read).transpose()?,
        many_tasks: args.many_tasks,
        partners: args.partners,
        shards: args.shards,
        copies: args.copies,
        settings: args.settings.table()?,
        ..Options::default()
    };
    // Dropping an unfinished set-up stops the nodes that it started.
    let local = interruptible(Local::up(&std::env::current_exe()?, &args.dir, &options)).await?;
    for spec in options.tasks.iter().flatten() {
        tell_short_age(spec, spec.max_report_age_secs(None));
    }
    print::report(args.json, &local, |local| {
        let nodes =
            local.nodes().map(|node| [node.name.clone(), node.url.clone(), node.log.display().to_string()]);
        let tasks = local.tasks.iter().take(MAX_TASKS_LISTED).map(|task| {
            [task.name.clone(), u8::from(task.dap).to_string(), task.vdaf.to_string(), task.id.to_string()]
        });
        format!(
            "{}\n{}\nBoth clusters are up. {} describes them.",
            print::table(["node", "url", "log"], nodes),
            print::table(["task", "dap", "measurement", "id"], tasks),
            local.file().display()
        )
    })
}

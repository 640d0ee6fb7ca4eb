//! `splitsum task`: agreeing on new tasks with the other operator. The commands for running tasks are in
//! [`manage`].

mod apply;
pub(super) mod filter;
mod hand_over;
mod manage;
mod ping;
mod public_url;

use std::{
    collections::{BTreeSet, HashMap},
    path::{Path, PathBuf},
    time::Duration,
};

use admin::{
    api, files,
    setup::{self, CollectorKey, CollectorPlan, HelperPlan, Offer, TaskSpec, Terms, VdafSpec},
};
use anyhow::{Context, Result, ensure};
use dap::{Epsilon, Role, SliceName, Task, TaskOptions};
use serde_json::json;
use state::control::{ChangeLaunchPolicy, ChangePolicy, DemandNoise, Policy};

use super::{CommandGroup, Operator};
use crate::print;

pub(crate) type Args = CommandGroup<Command>;

/// Agree on tasks with the other operator, and look after them.
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// List the tasks. This is the default.
    List(filter::Args),
    /// As the Leader, launch the tasks in a task file under an agreement, with no step at the Helper.
    Apply(apply::Args),
    /// As the Leader, add the tasks in a task file, and write an offer of each for the Helper.
    Propose(Propose),
    /// Show what offers hold, and change nothing.
    Review {
        #[arg(required = true)]
        offers: Vec<PathBuf>,
    },
    /// As the Helper, add the tasks that the Leader offers.
    Accept {
        #[arg(required = true)]
        offers: Vec<PathBuf>,
        #[command(flatten)]
        floor: Floor,
        /// Take a DAP-09 task whose ID is not a hash of its parameters, as from a Leader that runs 0.1.0. Compare
        /// the parameters with those in the clients yourself
        #[arg(long)]
        allow_unbound: bool,
        /// With an imported HPKE key, a task starts at its next bucket's edge. Give this if these tasks are new, to
        /// take their reports at once. It can be given later too
        #[arg(long)]
        never_ran_elsewhere: bool,
        #[command(flatten)]
        group: Group,
    },
    /// Add tasks whose parameters were agreed with another implementation.
    Import(Import),
    /// Correct the parameters of tasks that are not yet in use, as when an alarm says that one is paused.
    Repair {
        /// A task file as for `import`, with the right parameters. Each task is found by its ID
        file: PathBuf,
        /// As for `import`
        #[arg(long)]
        accept_risk: bool,
        #[command(flatten)]
        floor: Floor,
    },
    /// As the Helper, show or change the limits within which it takes new tasks.
    Policy(PolicyArgs),
    /// As the Helper, move a task to another Leader, or back to an earlier one.
    ///
    /// It makes a token that owns the buckets from an edge on. The present Leader keeps its own token for the buckets before that.
    HandOver(hand_over::Args),
    #[command(flatten)]
    Manage(manage::Command),
}

#[derive(clap::Args)]
pub(crate) struct Floor {
    /// As the Helper, refuse a task whose minimum batch size is below this [default: the policy's, or else 100]
    #[arg(long, value_name = "N")]
    floor: Option<u64>,
}

#[derive(clap::Args)]
pub(crate) struct Group {
    /// Give the tasks to this partner from `partner add`, within its limits
    #[arg(long, value_name = "NAME")]
    partner: Option<String>,
}

impl Group {
    async fn find(self, operator: &Operator) -> Result<Option<state::control::PartnerKey>> {
        let name @ Some(_) = self.partner else { return Ok(None) };
        Ok(operator.admin()?.call(&api::ListPartners { name }).await?.partners.first().map(|it| it.number))
    }
}

#[derive(clap::Args)]
pub(crate) struct Import {
    /// A task file with a [task.agreed] table for each task. Each starts at its next bucket's edge, unless
    /// `starts_at` there is later
    file: PathBuf,
    /// Let this put off the start of a known task, or give it one. Its earlier uncollected buckets are lost
    #[arg(long)]
    expire_earlier: bool,
    /// These tasks are new, so they take their reports at once, or from their `starts_at`
    #[arg(long, conflicts_with = "expire_earlier")]
    never_ran_elsewhere: bool,
    /// As the Leader, take a task whose buckets one crafted report can spoil, because its Helper runs other software
    #[arg(long)]
    accept_risk: bool,
    /// The folder for each task's public file
    #[arg(long, value_name = "DIR", default_value = ".")]
    out: PathBuf,
    #[command(flatten)]
    floor: Floor,
    #[command(flatten)]
    group: Group,
}

#[derive(clap::Args)]
pub(crate) struct Propose {
    /// The task file
    file: PathBuf,
    /// The URL that the Helper's cluster was founded with
    #[arg(long, value_name = "URL")]
    helper_url: String,
    /// The authority that signs the Helper's certificates [default: the system's]
    #[arg(long, value_name = "PEM")]
    helper_ca: Option<PathBuf>,
    /// Send jobs to these URLs in place of the Helper's. Give it once for each
    #[arg(long, value_name = "URL")]
    helper_address: Vec<String>,
    /// The collector's public file, from `key new-collector`. Only a trial with both operators on this machine can do without
    #[arg(long, value_name = "FILE")]
    collector_key: Option<PathBuf>,
    /// The folder for each task's files
    #[arg(long, value_name = "DIR", default_value = ".")]
    out: PathBuf,
    /// After a restore or a recovery, add the tasks that the cluster has forgotten again, from their offers in that folder
    #[arg(long)]
    bring_back: bool,
}

pub(crate) async fn run(Args { operator, command }: Args) -> Result<()> {
    match command.unwrap_or(Command::List(Default::default())) {
        Command::List(args) => {
            let shows_slices = args.slices;
            report(&operator, &args.fetch(&operator).await?, |_| true, shows_slices)
        }
        Command::Apply(args) => apply::run(&operator, args).await,
        Command::Propose(args) => propose(&operator, args).await,
        Command::Review { offers } => review(&operator, &read_offers(&offers)?),
        Command::Accept { offers, floor, allow_unbound, never_ran_elsewhere, group } => {
            let group = group.find(&operator).await?;
            accept(
                &operator,
                &read_offers(&offers)?,
                Terms { floor: floor.floor, allow_unbound, never_ran_elsewhere, group, ..Terms::default() },
            )
            .await
        }
        Command::Import(args) => import(&operator, args).await,
        Command::Repair { file, accept_risk, floor: Floor { floor } } => {
            repair(&operator, &file, Terms { floor, accept_risk, ..Terms::default() }).await
        }
        Command::Policy(args) => policy(&operator, args).await,
        Command::HandOver(args) => hand_over::run(&operator, args).await,
        Command::Manage(command) => manage::run(&operator, command).await,
    }
}

async fn list(operator: &Operator) -> Result<()> {
    report(operator, &filter::oldest(&operator.admin()?).await?, |_| true, false)
}

/// Shows the task with this name or ID. As JSON it also gives the oldest others, as scripts expect.
async fn show(operator: &Operator, word: &str) -> Result<()> {
    let admin = operator.admin()?;
    let filter = api::TaskFilter { is_brief: !operator.json, ..api::TaskFilter::word(word) };
    let mut meant = super::describe(&admin, filter).await?.tasks;
    let ids = BTreeSet::from_iter(meant.iter().map(|info| info.task.id));
    let mut tasks = if operator.json { filter::oldest(&admin).await? } else { Vec::new() };
    let oldest = BTreeSet::from_iter(tasks.iter().map(|info| info.task.id));
    meant.retain(|info| !oldest.contains(&info.task.id));
    tasks.extend(meant);
    report(operator, &tasks, |info| ids.contains(&info.task.id), false)
}

fn report(
    operator: &Operator,
    tasks: &[api::TaskInfo],
    is_shown: impl Fn(&api::TaskInfo) -> bool,
    shows_slices: bool,
) -> Result<()> {
    operator.report(&tasks, |tasks| {
        let rows = tasks.iter().filter(|info| is_shown(info)).map(
            |api::TaskInfo {
                 task,
                 fingerprint,
                 starts_at,
                 ends_at,
                 paused,
                 unconfirmed,
                 end_pending,
                 moved_away,
                 partner,
                 ..
             }| {
                let state = if *paused {
                    " (paused)"
                } else if *unconfirmed {
                    " (unconfirmed)"
                } else {
                    ""
                };
                let [name, whole] = [task.name.clone(), SliceName::of(&task.name).whole()].map(|name| {
                    partner
                        .as_ref()
                        .map_or(format!("{name}{state}"), |partner| format!("{partner}/{name}{state}"))
                });
                let whole = Some(whole).filter(|whole| !shows_slices && *whole != name);
                (
                    whole,
                    [
                        name,
                        u8::from(task.draft).to_string(),
                        match task.options.privacy {
                            None => VdafSpec(task.vdaf.clone()).to_string(),
                            Some(privacy) => {
                                format!("{}, epsilon {}", VdafSpec(task.vdaf.clone()), privacy.epsilon)
                            }
                        },
                        print::span(task.time_precision_secs),
                        task.min_batch_size.to_string(),
                        starts_at.map_or("-".into(), print::time),
                        match *ends_at {
                            None => "-".into(),
                            Some(dap::Time(0)) if *moved_away => "another Leader has it".into(),
                            Some(dap::Time(0)) => "withdrawn by the Helper".into(),
                            Some(end) if *end_pending => {
                                format!("{} (asked of the Leader)", print::time(end))
                            }
                            Some(end) => print::time(end),
                        },
                        task.id.to_string(),
                        fingerprint.clone(),
                    ],
                )
            },
        );
        print::table(
            ["name", "dap", "measurement", "bucket", "min batch", "starts", "ends", "id", "fingerprint"],
            join_slices(rows),
        )
    })
}

/// Gives one row to the slices that differ only in their labels, IDs and fingerprints. Each comes with the name that they share.
fn join_slices(rows: impl Iterator<Item = (Option<String>, [String; 9])>) -> Vec<[String; 9]> {
    let (mut joined, mut groups) = (Vec::new(), HashMap::new());
    for (whole, row) in rows {
        let Some(whole) = whole else {
            joined.push(row);
            continue;
        };
        let (place, count) = groups.entry((whole.clone(), row[1..7].to_vec())).or_insert((joined.len(), 0));
        *count += 1;
        match joined.get_mut(*place) {
            None => joined.push(row),
            Some([name, .., id, fingerprint]) => {
                (*name, *id, *fingerprint) = (format!("{whole}, {count} slices"), "-".into(), "-".into())
            }
        }
    }
    joined
}

async fn propose(operator: &Operator, args: Propose) -> Result<()> {
    let specs = TaskSpec::read(&args.file)?;
    let admin = operator.admin()?;
    let ca_pem = args.helper_ca.as_deref().map(read_authority).transpose()?;
    let url = setup::base_url(&args.helper_url).context("--helper-url")?;
    let helper = HelperPlan { url, addresses: args.helper_address, ca_pem };
    let public = args.collector_key.as_deref().map(CollectorKey::read).transpose()?;
    let credential = |spec: &TaskSpec| args.out.join(format!("{}.collector.json", spec.file_stem()));
    if public.is_none() && !specs.iter().all(|spec| credential(spec).exists()) {
        // With both operators on this machine, it can read every measurement anyway.
        let urls = [admin.describe(api::TaskFilter::none()).await?.url, helper.url.clone()];
        ensure!(
            urls.iter().all(|url| url.parse().is_ok_and(|url| client::http::is_loopback(&url))),
            "give --collector-key, with the public file that `splitsum key new-collector` writes on the collector's \
             machine: whoever has both the private key and the Leader can read single measurements"
        );
    }
    let forgotten = if args.bring_back { setup::Forgotten::BringBack } else { setup::Forgotten::Refuse };
    let mut proposals = Vec::new();
    for spec in &specs {
        let collector = match &public {
            Some(key) => CollectorPlan::Public(key.clone()),
            None => CollectorPlan::Credential(credential(spec)),
        };
        let proposal =
            setup::propose(&admin, spec, &helper, &args.out, &collector, Terms::default(), forgotten).await?;
        spec.set_keep_results(&admin, proposal.task.id).await?;
        tell_short_age(spec, proposal.max_report_age_secs);
        proposals.push(proposal);
    }
    if public.is_none() {
        print::say!(
            "warning: the collector's private key is on this machine. Whoever has both it and the Leader can read \
             single measurements. With --collector-key it never comes here."
        );
    }
    operator.learn_members(&admin).await?;
    operator.report(&proposals, |proposals| {
        let describe = |proposal: &setup::Proposal| {
            let files = [
                ("for the Helper only", Some(&proposal.offer_file)),
                ("for the collector", proposal.collector_credential.as_ref()),
                ("for clients", Some(&proposal.task_file)),
            ];
            let files =
                files.into_iter().filter_map(|(whom, path)| Some((whom, path?.display().to_string())));
            describe(&proposal.task, &proposal.fingerprint, files)
        };
        proposals.iter().map(describe).collect()
    })
}

/// Reads a PEM file of certificates, and refuses one that also holds a private key, which would be sent to
/// the cluster.
pub(super) fn read_authority(path: &Path) -> Result<String> {
    let pem = files::read_text(path)?;
    ensure!(
        !pem.contains("PRIVATE KEY"),
        "{} holds a private key, and only a certificate is wanted",
        path.display()
    );
    client::http::tls_config(Some(&pem)).with_context(|| path.display().to_string())?;
    Ok(pem)
}

fn read_offers(paths: &[PathBuf]) -> Result<Vec<Offer>> {
    paths.iter().map(|path| Offer::read(path)).collect()
}

fn review(operator: &Operator, offers: &[Offer]) -> Result<()> {
    let mut public = Vec::new();
    for offer @ Offer { task, .. } in offers {
        task.check_id().map_err(anyhow::Error::msg).with_context(|| format!("task {:?}", task.name))?;
        public.push(json!({
            "task": task,
            "fingerprint": offer.fingerprint(),
            "collector_key": setup::collector_fingerprint(&offer.collector),
            "bound": task.binds_parameters(),
        }));
    }
    operator.report(&public, |_| {
        let describe = |offer: &Offer| {
            let more = [
                ("max_report_age", print::span(offer.max_report_age_secs)),
                ("expire_after", print::span(offer.expire_after_secs)),
                ("collector's key", setup::collector_fingerprint(&offer.collector)),
            ];
            describe(&offer.task, &offer.fingerprint(), more)
        };
        offers.iter().map(describe).collect()
    })
}

async fn accept(operator: &Operator, offers: &[Offer], terms: Terms) -> Result<()> {
    let admin = operator.admin()?;
    for offer in offers {
        setup::accept(&admin, offer, terms).await?;
        print::say!("accepted {}", offer.task.name);
    }
    tell_starts(&admin, &Vec::from_iter(offers.iter().map(|offer| offer.task.id))).await?;
    operator.learn_members(&admin).await?;
    review(operator, offers)
}

async fn import(operator: &Operator, args: Import) -> Result<()> {
    let Import { file, expire_earlier, never_ran_elsewhere, accept_risk, out, floor: Floor { floor }, group } =
        args;
    let group = group.find(operator).await?;
    let terms = Terms { floor, never_ran_elsewhere, accept_risk, group, ..Terms::default() };
    let folder = file.parent().unwrap_or(&file);
    let admin = operator.admin()?;
    let mut ids = Vec::new();
    for spec in TaskSpec::read(&file)? {
        setup::check_import_files(&admin, &spec, &out).await?;
        let imported = setup::import(&admin, &spec, folder, terms, expire_earlier).await;
        // The public file holds no token, so it is renewed even if the file's have since been replaced.
        if imported.is_err()
            && let Ok(cluster) = admin.describe(api::TaskFilter::word(&spec.name)).await
            && let Some(held) = cluster.tasks.iter().find(|held| spec.has_parameters_of(&held.task))
            && let Some(collector) = &held.collector
        {
            let public = setup::write_task_file(&admin, &out, &spec, &held.task, collector).await?;
            print::say!("the cluster already has {}, and {} is up to date", spec.name, public.display());
        }
        let Offer { task, collector, max_report_age_secs, .. } =
            imported.with_context(|| format!("{}: task {:?}", file.display(), spec.name))?;
        let public = setup::write_task_file(&admin, &out, &spec, &task, &collector).await?;
        print::say!("imported {}, and wrote {} for its clients and collector", task.name, public.display());
        tell_short_age(&spec, max_report_age_secs);
        spec.set_keep_results(&admin, task.id).await?;
        ids.push(task.id);
    }
    tell_starts(&admin, &ids).await?;
    list(operator).await
}

/// Says so if the limit on open sums has given a task less than the usual `max_report_age`.
pub(crate) fn tell_short_age(spec: &TaskSpec, max_report_age_secs: u64) {
    if spec.is_shortened_to(max_report_age_secs) {
        print::say!(
            "{} has a max_report_age of {}, since a week of its buckets would take too much room. A longer \
             time_precision allows more",
            spec.name,
            print::span(max_report_age_secs)
        );
    }
}

/// Says when each of these tasks starts, if it has a start.
async fn tell_starts(admin: &admin::Admin, ids: &[dap::TaskId]) -> Result<()> {
    let filter =
        api::TaskFilter { words: Some(ids.iter().map(ToString::to_string).collect()), ..Default::default() };
    for api::TaskInfo { task, starts_at, .. } in admin.describe(filter.brief()).await?.tasks {
        if let Some(start) = starts_at {
            print::say!(
                "{} starts at {}. Earlier reports are refused, since another server may have released their buckets. \
                 If it has not, see `splitsum task start --help`",
                task.name,
                print::time(start)
            );
        }
    }
    Ok(())
}

async fn repair(operator: &Operator, file: &Path, terms: Terms) -> Result<()> {
    let admin = operator.admin()?;
    for spec in TaskSpec::read(file)? {
        let repaired = spec.repair(&admin, file.parent().unwrap_or(file), terms).await;
        repaired.with_context(|| format!("{}: task {:?}", file.display(), spec.name))?;
    }
    print::say!(
        "`splitsum task import` of the same file now writes the new public files, for clients and the collector"
    );
    list(operator).await
}

/// A paragraph on one task, which ends with the lines in `more`.
fn describe(
    task: &Task,
    fingerprint: &str,
    more: impl IntoIterator<Item = (&'static str, String)>,
) -> String {
    let caveat =
        if task.binds_parameters() { "" } else { " (unbound: clients may be told other parameters)" };
    let lines = [
        ("fingerprint", fingerprint.into()),
        ("id", format!("{}{caveat}", task.id)),
        ("measurement", format!("{}, under DAP-{:02}", VdafSpec(task.vdaf.clone()), u8::from(task.draft))),
        ("time_precision", print::span(task.time_precision_secs)),
        ("min_batch_size", task.min_batch_size.to_string()),
        ("leader", task.leader_url.clone()),
        ("helper", task.helper_url.clone()),
    ];
    let TaskOptions { privacy, task_info, task_interval, dialect, meaning, version_tag, batch_size } =
        &task.options;
    let options = [
        batch_size.map(|size| ("batch_size", size.to_string())),
        meaning.as_ref().map(|meaning| ("meaning", json!(meaning).to_string())),
        privacy.map(|privacy| {
            let noise = match (task.noise_stddev(), ping::Costs::of(task)) {
                (Some(stddev), _) => format!(": noise with a standard deviation of {stddev:.1}"),
                (None, costs) => costs
                    .iter()
                    .flat_map(ping::Costs::noise)
                    .map(|line| format!("\n  {:22}{line}", ""))
                    .collect(),
            };
            ("privacy", format!("epsilon {}{noise}", privacy.epsilon))
        }),
        task_info.as_ref().map(|info| ("task_info", json!(info).to_string())),
        task_interval
            .map(|it| ("task_interval", format!("{} to {}", print::time(it.start), print::time(it.end)))),
        version_tag.clone().map(|tag| ("version_tag", tag)),
        dialect.map(|dialect| ("dialect", json!(dialect).to_string())),
    ];
    let lines: String = lines
        .into_iter()
        .chain(options.into_iter().flatten())
        .chain(more)
        .map(|(key, value)| format!("  {key:22}{value}\n"))
        .collect();
    format!("{}\n{lines}\n", task.name)
}

#[derive(clap::Args)]
pub(crate) struct PolicyArgs {
    /// The least min_batch_size. Once this is set, --floor cannot go below it
    #[arg(long, value_name = "N")]
    min_batch_size: Option<u64>,
    /// The longest max_report_age, for which report IDs are kept
    #[arg(long, value_name = "SPAN", value_parser = files::duration::parse)]
    max_report_age: Option<Duration>,
    /// The longest expire_after, for which sums and closed HPKE keys are kept
    #[arg(long, value_name = "SPAN", value_parser = files::duration::parse)]
    max_expire_after: Option<Duration>,
    /// The shortest time_precision
    #[arg(long, value_name = "SPAN", value_parser = files::duration::parse)]
    min_time_precision: Option<Duration>,
    /// The longest time_precision
    #[arg(long, value_name = "SPAN", value_parser = files::duration::parse)]
    max_time_precision: Option<Duration>,
    /// Demand noise of every new task, with at most this epsilon. "none" lifts the demand
    #[arg(long, value_name = "NUMBER", value_parser = parse_demand)]
    max_epsilon: Option<DemandNoise>,
    /// The most slices that public_by may make of one version of a task. 0 allows none, and "any" lifts the limit
    #[arg(long, value_name = "N", value_parser = parse_max_slices)]
    max_slices: Option<u32>,
    /// Hold new tasks only to release 0.7.0's limits on open sums and groups, while a Leader brings them back after a restore
    #[arg(long, value_name = "BOOL")]
    older_tasks: Option<bool>,
}

fn parse_max_slices(text: &str) -> Result<u32> {
    if text.eq_ignore_ascii_case("any") {
        Ok(u32::MAX)
    } else {
        text.parse().context("give a number, or any")
    }
}

pub(super) fn parse_demand(text: &str) -> Result<DemandNoise> {
    let epsilon = || {
        Epsilon::try_from(text.parse::<f64>().context("give a number, or none")?).map_err(anyhow::Error::msg)
    };
    Ok(DemandNoise { max_epsilon: (!text.eq_ignore_ascii_case("none")).then(epsilon).transpose()? })
}

async fn policy(operator: &Operator, args: PolicyArgs) -> Result<()> {
    let admin = operator.admin()?;
    let mut cluster = super::describe(&admin, api::TaskFilter::none()).await?;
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
        cluster = admin.describe(api::TaskFilter::none()).await?;
    }
    let change = ChangeLaunchPolicy { max_slices: args.max_slices, takes_older_tasks: args.older_tasks };
    if change != ChangeLaunchPolicy::default() {
        admin.call(&change).await?;
        cluster = admin.describe(api::TaskFilter::none()).await?;
    }
    if let Some(demand) = args.max_epsilon {
        admin.call(&demand).await?;
        cluster.policy.max_epsilon = demand.max_epsilon;
    }
    if cluster.launch_policy.takes_older_tasks {
        print::say!(
            "warning: new tasks are held only to release 0.7.0's limits, until `--older-tasks false`"
        );
    }
    #[derive(serde::Serialize)]
    struct Whole {
        #[serde(flatten)]
        policy: Policy,
        #[serde(flatten)]
        launches: state::control::LaunchPolicy,
    }
    operator.report(
        &Whole { policy: cluster.policy, launches: cluster.launch_policy },
        |Whole { policy, launches }| {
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
            let rows =
                rows.map(|(key, least, most)| [key.into(), least, most.map_or("-".into(), print::span)]);
            let epsilon = policy.max_epsilon.map_or("any, or no noise".into(), |most| most.to_string());
            let slices = launches.max_slices.map_or("any".into(), |most| most.to_string());
            let more =
                [("epsilon", epsilon), ("slices", slices)].map(|(key, most)| [key.into(), "-".into(), most]);
            let rows = rows.into_iter().chain(more);
            print::table(["a new task's", "at least", "at most"], rows)
        },
    )
}

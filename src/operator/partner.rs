//! `splitsum partner`: standing agreements with other operators.

mod usage;

use std::{num::NonZeroU32, path::PathBuf};

use admin::{
    api, files,
    setup::{self, CollectorKey, HelperPlan, PartnerOffer},
};
use anyhow::{Context, Result};
use dap::{HpkeConfig, Secret};
use serde_json::json;
use state::control::{DemandNoise, Limits, PartnerChange};

use super::{
    CommandGroup, Operator,
    task::{parse_demand, read_authority},
};
use crate::print;

pub(crate) type Args = CommandGroup<Command>;

/// Agree with another operator once, and limit, suspend and bill it.
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// List the partners. This is the default.
    List,
    /// Show one partner.
    Show(Named),
    /// As the Leader, add a Helper, and write the agreement for it to accept.
    Propose {
        /// What to call the Helper here
        name: String,
        /// The URL that the Helper's cluster was founded with
        #[arg(long, value_name = "URL")]
        helper_url: String,
        #[command(flatten)]
        way: Way,
        /// A collector's public file, from `key new-collector`. Give it once for each
        #[arg(long, value_name = "FILE", required = true)]
        collector_key: Vec<PathBuf>,
        /// The folder for the agreement
        #[arg(long, value_name = "DIR", default_value = ".")]
        out: PathBuf,
        /// After a restore or a recovery, add an agreement that the cluster has forgotten again, from its file in that folder
        #[arg(long)]
        bring_back: bool,
    },
    /// Show what an agreement's file holds, and change nothing.
    Review { file: PathBuf },
    /// As the Helper, take an agreement. That Leader can then launch any task within these limits.
    Accept {
        /// The file that the Leader's `partner propose` wrote
        file: PathBuf,
        /// What to call the Leader here
        #[arg(long)]
        name: String,
        #[command(flatten)]
        limits: LimitArgs,
    },
    /// Add a partner that makes no agreement, as for other software. `task import --partner` and `task move` give it tasks.
    Add {
        /// What to call it here
        name: String,
        /// As the Helper, let it add its own tasks by taskprov, with the secrets in this file
        #[arg(long, value_name = "FILE")]
        taskprov: Option<PathBuf>,
        #[command(flatten)]
        limits: LimitArgs,
    },
    /// As the Helper, change a partner's limits. What is not given stays as it is.
    Policy {
        #[command(flatten)]
        named: Named,
        #[command(flatten)]
        limits: LimitArgs,
    },
    /// As the Helper, answer a partner's jobs and requests for shares with 503. Its reports wait at its Leader.
    Suspend(Named),
    /// As the Helper, undo `suspend`.
    Resume(Named),
    /// Replace the collectors that new tasks may have. Both operators run this.
    Collectors {
        #[command(flatten)]
        named: Named,
        /// Each collector's public file
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
    /// As the Leader, change how a Helper is reached. What is not given stays as it is.
    Link {
        #[command(flatten)]
        named: Named,
        #[command(flatten)]
        way: Way,
        /// Trust the system's authorities
        #[arg(long, conflicts_with = "helper_ca")]
        system_ca: bool,
        /// The file that the Helper's `key rotate-peer` wrote
        #[arg(long, value_name = "FILE")]
        token_file: Option<PathBuf>,
    },
    /// Show how many reports, bytes and batches each partner has had in a range of time.
    Usage(usage::Args),
    /// Remove a partner that has no task.
    Remove {
        #[command(flatten)]
        named: Named,
        /// At a Leader, do not wait for the Helper to delete the tasks that were deleted here
        #[arg(long)]
        helper_is_gone: bool,
    },
}

#[derive(clap::Args)]
pub(crate) struct Named {
    /// The partner's name
    name: String,
}

#[derive(clap::Args)]
pub(crate) struct Way {
    /// The authority that signs the Helper's certificates, if it is none of the system's
    #[arg(long, value_name = "PEM")]
    helper_ca: Option<PathBuf>,
    /// Send requests to these URLs in place of the Helper's. Give it once for each
    #[arg(long, value_name = "URL")]
    helper_address: Vec<String>,
}

#[derive(clap::Args)]
pub(crate) struct LimitArgs {
    /// The least min_batch_size [at first: 100]
    #[arg(long, value_name = "N")]
    min_batch_size: Option<u64>,
    /// Demand noise of every new task, with at most this epsilon [at first: none]
    #[arg(long, value_name = "NUMBER", value_parser = parse_demand)]
    max_epsilon: Option<DemandNoise>,
    /// The most tasks that have not ended [at first: 1000]
    #[arg(long, value_name = "N")]
    max_tasks: Option<u32>,
    /// The largest report, in bytes [at first: 100000]
    #[arg(long, value_name = "N")]
    max_report_bytes: Option<u32>,
    /// The most reports a second. Further jobs get 503, and wait at the Leader [at first: none]
    #[arg(long, value_name = "N", value_parser = parse_rate)]
    max_rate: Option<Rate>,
}

#[derive(Clone, Copy)]
struct Rate(Option<NonZeroU32>);

fn parse_rate(text: &str) -> Result<Rate> {
    let rate = (!text.eq_ignore_ascii_case("none")).then(|| text.parse()).transpose();
    rate.map(Rate).context("give a whole number from 1 on, or none")
}

impl LimitArgs {
    fn or_defaults(&self) -> Limits {
        let defaults = Limits::default();
        Limits {
            min_batch_size: self.min_batch_size.unwrap_or(defaults.min_batch_size),
            max_epsilon: self.max_epsilon.map_or(defaults.max_epsilon, |it| it.max_epsilon),
            max_tasks: self.max_tasks.unwrap_or(defaults.max_tasks),
            max_report_bytes: self.max_report_bytes.unwrap_or(defaults.max_report_bytes),
            max_rate: self.max_rate.map_or(defaults.max_rate, |Rate(most)| most),
            ..defaults
        }
    }

    fn changes(&self) -> impl Iterator<Item = PartnerChange> {
        let changes = [
            self.min_batch_size.map(PartnerChange::MinBatchSize),
            self.max_epsilon.map(|it| PartnerChange::MaxEpsilon(it.max_epsilon)),
            self.max_report_bytes.map(PartnerChange::MaxReportBytes),
            self.max_rate.map(|Rate(most)| PartnerChange::MaxRate(most)),
            self.max_tasks.map(PartnerChange::MaxTasks),
        ];
        changes.into_iter().flatten()
    }
}

pub(crate) async fn run(Args { operator, command }: Args) -> Result<()> {
    let change = async |name: &str, change| {
        operator.admin()?.call(&api::ChangePartner { partner: name.into(), change }).await
    };
    let name = match command.unwrap_or(Command::List) {
        Command::List => return list(&operator).await,
        Command::Usage(args) => return usage::run(&operator, args).await,
        Command::Show(Named { name }) => name,
        Command::Propose { name, helper_url, way, collector_key, out, bring_back } => {
            let forgotten = if bring_back { setup::Forgotten::BringBack } else { setup::Forgotten::Refuse };
            let helper = HelperPlan {
                url: setup::base_url(&helper_url).context("--helper-url")?,
                addresses: way.helper_address,
                ca_pem: way.helper_ca.as_deref().map(read_authority).transpose()?,
            };
            let collectors = read_collectors(&collector_key)?;
            let offer =
                setup::propose_partner(&operator.admin()?, &name, &helper, &collectors, &out, forgotten)
                    .await?;
            operator.outgrow_founder(&operator.admin()?).await;
            let file = PartnerOffer::path(&out, &name);
            print::say!("{} is a secret. Send it to the Helper's operator alone", file.display());
            return review(&operator, &offer);
        }
        Command::Review { file } => return review(&operator, &PartnerOffer::read(&file)?),
        Command::Accept { file, name, limits } => {
            let offer = PartnerOffer::read(&file)?;
            setup::accept_partner(&operator.admin()?, &offer, &name, limits.or_defaults()).await?;
            name
        }
        Command::Add { name, taskprov: Some(file), limits } => {
            setup::add_taskprov_partner(&operator.admin()?, &name, &file, limits.or_defaults()).await?;
            name
        }
        Command::Add { name, taskprov: None, limits } => {
            let admin = operator.admin()?;
            let is_helper = admin.describe(api::TaskFilter::none()).await?.role == dap::Role::Helper;
            let limits = (is_helper || limits.changes().next().is_some()).then(|| limits.or_defaults());
            let call = api::AddPartner { name, agreement: None, limits, link: None, leader_token: None };
            admin.call(&call).await?;
            call.name
        }
        Command::Policy { named: Named { name }, limits } => {
            for one in limits.changes() {
                change(&name, one).await?;
            }
            name
        }
        Command::Suspend(Named { name }) => {
            change(&name, PartnerChange::Suspended(true)).await.map(|()| name)?
        }
        Command::Resume(Named { name }) => {
            change(&name, PartnerChange::Suspended(false)).await.map(|()| name)?
        }
        Command::Collectors { named: Named { name }, files } => {
            let collectors = read_collectors(&files)?.iter().map(Into::into).collect();
            change(&name, PartnerChange::Collectors(collectors)).await?;
            name
        }
        Command::Link { named: Named { name }, way, system_ca, token_file } => {
            let token = token_file.as_deref().map(files::read_text).transpose()?;
            let link = api::LinkTask {
                token: token.map(|text| Secret::new(text.trim())),
                ca_pem: way.helper_ca.as_deref().map(read_authority).transpose()?,
                system_ca,
                addresses: way.helper_address,
                ..Default::default()
            };
            operator.admin()?.call(&api::LinkPartner { partner: name.clone(), link }).await?;
            name
        }
        Command::Remove { named: Named { name }, helper_is_gone } => {
            match helper_is_gone {
                true => operator.admin()?.call(&api::AbandonPartner { partner: name }).await?,
                false => change(&name, PartnerChange::Remove).await?,
            }
            return list(&operator).await;
        }
    };
    operator.outgrow_founder(&operator.admin()?).await;
    show(&operator, name).await
}

fn read_collectors(files: &[PathBuf]) -> Result<Vec<CollectorKey>> {
    files.iter().map(|file| CollectorKey::read(file)).collect()
}

fn title(partner: &api::PartnerInfo) -> String {
    let is_suspended = partner.limits.is_some_and(|limits| limits.is_suspended);
    format!("{}{}", partner.name, if is_suspended { " (suspended)" } else { "" })
}

async fn list(operator: &Operator) -> Result<()> {
    let api::Partners { role, partners, .. } =
        operator.admin()?.call(&api::ListPartners { name: None }).await?;
    operator.report(&partners, |partners| {
        let rows = partners.iter().map(|it| {
            let url = if role == dap::Role::Leader { &it.helper_url } else { &it.leader_url };
            let kind = format!("{:?}", it.kind).to_lowercase();
            [
                title(it),
                kind,
                url.clone(),
                it.running.to_string(),
                it.tasks.to_string(),
                it.fingerprint.clone(),
            ]
        });
        print::table(["name", "kind", "url", "running tasks", "all tasks", "fingerprint"], rows)
    })
}

async fn show(operator: &Operator, name: String) -> Result<()> {
    let mut partners = operator.admin()?.call(&api::ListPartners { name: Some(name) }).await?.partners;
    operator.report(&partners.pop().context("the cluster lists no such partner")?, |it| {
        let mut lines = shared_lines(&it.fingerprint, [&it.leader_url, &it.helper_url], &it.collectors);
        lines.retain(|(_, value)| !value.is_empty());
        if let Some(Limits { min_batch_size, max_epsilon, max_tasks, max_report_bytes, max_rate, .. }) =
            it.limits
        {
            lines.extend([
                ("min_batch_size", format!("at least {min_batch_size}")),
                ("epsilon", max_epsilon.map_or("any, or no noise".into(), |most| format!("at most {most}"))),
                ("a report's size", format!("at most {max_report_bytes} bytes")),
                ("reports a second", max_rate.map_or("any".into(), |most| format!("at most {most}"))),
                ("limit on tasks", max_tasks.to_string()),
            ]);
        }
        lines.push(("tasks", format!("{} running, {} ended", it.running, it.tasks - it.running)));
        format!("{}\n{}", title(it), paragraph(lines))
    })
}

fn review(operator: &Operator, offer: &PartnerOffer) -> Result<()> {
    let PartnerOffer { leader_url, helper_url, collectors, .. } = offer;
    let public = json!({
        "fingerprint": offer.fingerprint(),
        "leader_url": leader_url,
        "helper_url": helper_url,
        "collector_keys": Vec::from_iter(collectors.iter().map(setup::collector_fingerprint)),
    });
    operator.report(&public, |_| {
        paragraph(shared_lines(&offer.fingerprint(), [leader_url, helper_url], collectors))
    })
}

/// What both operators see of an agreement.
fn shared_lines(
    fingerprint: &str,
    [leader, helper]: [&str; 2],
    collectors: &[HpkeConfig],
) -> Vec<(&'static str, String)> {
    let mut lines =
        vec![("fingerprint", fingerprint.into()), ("leader", leader.into()), ("helper", helper.into())];
    lines.extend(collectors.iter().map(|key| ("collector's key", setup::collector_fingerprint(key))));
    lines
}

fn paragraph(lines: Vec<(&str, String)>) -> String {
    lines.into_iter().map(|(key, value)| format!("  {key:22}{value}\n")).collect()
}

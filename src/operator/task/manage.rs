//! The `task` commands that manage a running task: its link to the Helper, its jobs and requests, and when it runs.

use std::{path::PathBuf, time::Duration};

use admin::{api, files};
use anyhow::{Result, bail, ensure};
use dap::{JobId, Secret, TaskId, Time};
use state::control::{Software, StartTask};

use super::{read_authority, show};
use crate::{
    operator::{
        Operator,
        meant::{Effect, Meant, tables},
    },
    print, times,
};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// As the Leader, test the Helper's address, keys, clock and credential, and the public URL for uploads.
    Check(Named),
    /// As the Leader, change how the Helper is reached. What is not given stays as it is.
    Link {
        #[command(flatten)]
        named: Named,
        #[command(flatten)]
        changes: LinkChanges,
    },
    /// Give a task to a partner. If that has an agreement, both operators run this, and its reports wait in between.
    Move {
        #[command(flatten)]
        named: Named,
        /// The partner's name
        #[arg(long, value_name = "PARTNER")]
        to: String,
    },
    /// Say from when a task takes reports. Both operators' starts apply.
    ///
    /// If another server has released a bucket since that time, a collector could learn single measurements.
    Start {
        #[command(flatten)]
        named: Named,
        #[command(flatten)]
        start: StartChoice,
        /// Do so even if this puts the start off. The earlier uncollected buckets are lost
        #[arg(long)]
        expire_earlier: bool,
    },
    /// Take no more reports. Those already stored are still counted, and can be collected.
    ///
    /// On a Helper this asks the Leader, which then ends the task for good.
    End {
        #[command(flatten)]
        named: Named,
        /// End it this long from now. An end can be brought forward, but never put off
        #[arg(long, value_name = "SPAN", value_parser = files::duration::parse)]
        after: Option<Duration>,
        /// As the Helper, do not wait for the Leader to agree. Reports that it takes after the end are lost
        #[arg(long)]
        drop_reports: bool,
    },
    /// As the Leader, send the Helper no more reports until `resume`. Uploads are stored, and wait.
    Pause(Named),
    /// As the Leader, undo `pause`.
    Resume(Named),
    /// Give up a task that has counted no report, as after a mistake in its offer. Its name can then be used again.
    Withdraw {
        #[command(flatten)]
        named: Named,
        /// Do so even if reports are waiting. They are lost. A Helper cannot see them, so it always needs this
        #[arg(long)]
        drop_reports: bool,
    },
    /// Delete a task for good, with its secrets, reports and results. Its ID is never taken again.
    ///
    /// Under an agreement, the Leader's command deletes it at the Helper too. `partner usage` shows its reports for 120 days more.
    Delete {
        #[command(flatten)]
        named: Named,
        /// Do so even if it has not ended, or has reports that are not yet collected. A Helper always needs this
        #[arg(long)]
        drop_reports: bool,
    },
    /// Delete each of a task's results some time after its release. Its interval stays closed.
    #[command(group = clap::ArgGroup::new("how_long").required(true))]
    KeepResults {
        #[command(flatten)]
        named: Named,
        /// How long to keep each, such as "90d". It is at least a day, and applies to the stored results too
        #[arg(group = "how_long", value_parser = files::duration::parse)]
        span: Option<Duration>,
        /// Delete no more of them
        #[arg(long, group = "how_long")]
        forever: bool,
    },
    /// As the Leader, list the intervals that collectors have asked for, and that have no result yet.
    Requests(Named),
    /// As the Leader, cancel collectors' requests, so that they close nothing. A collector that still runs asks again.
    #[command(group = clap::ArgGroup::new("which").args(["at", "all"]).required(true))]
    Cancel {
        #[command(flatten)]
        named: Named,
        /// Those whose interval holds this time: RFC 3339, Unix seconds or "2h ago"
        #[arg(long, value_name = "TIME", value_parser = times::parse)]
        at: Option<Time>,
        /// All of the task's
        #[arg(long)]
        all: bool,
    },
    /// Let tasks go on that have stopped because the whole cluster was restored from an old copy, or after `splitsum recover`.
    ///
    /// What it took or released after that copy is lost. If the newest disks still exist, put them back instead.
    ///
    /// `splitsum recover` stops tasks with a batch_size and, if used on a Helper's control, all tasks. If you know that it lost nothing, --accept-risk risks nothing.
    #[command(group = clap::ArgGroup::new("choice").required(true))]
    Recover {
        /// The task's name or ID [default: every task that has stopped]
        task: Option<String>,
        /// Let every uncollected bucket expire, up to the one in which the restore was noticed. With a batch_size, up to a day later
        #[arg(long, group = "choice")]
        drop_reports: bool,
        /// Keep those buckets. Their results are marked as incomplete, and a batch or a report may be released a second time
        #[arg(long, group = "choice")]
        accept_risk: bool,
    },
    /// As the Leader, fetch the Helper's share of a collected batch again, if the collector cannot decrypt it.
    ///
    /// The Helper is asked for the very same reports, so the total cannot change. The first copy is kept.
    Refetch {
        #[command(flatten)]
        named: Named,
        /// Any time in the batch: RFC 3339, Unix seconds or "2h ago"
        #[arg(long, value_name = "TIME", value_parser = times::parse, required_unless_present = "batch")]
        at: Option<Time>,
        /// For a task with a batch_size: the batch's number in the ledger
        #[arg(long, value_name = "NUMBER", conflicts_with = "at")]
        batch: Option<u32>,
        /// Give collectors the first copy again
        #[arg(long)]
        undo: bool,
    },
    /// As the Leader, list the jobs that the Helper has not answered, oldest first.
    Jobs(Named),
    /// As the Leader, halve jobs that the Helper keeps refusing, as when they are too large for it.
    ///
    /// The Helper may have counted any job that has been sent, so that takes --accept-risk.
    Split {
        #[command(flatten)]
        named: Named,
        /// A job's ID, from `task jobs`. Give it once for each job
        #[arg(long = "job", value_name = "ID", required = true, allow_hyphen_values = true)]
        jobs: Vec<JobId>,
        /// Split a refused job although it has been sent. If the Helper counted it, its batch is lost
        #[arg(long)]
        accept_risk: bool,
    },
    /// As the Leader, take the Helper's answers to jobs at their word, when `job_refused` says that they wait for this.
    ///
    /// A job that is called invalid or too large is halved until the reports at fault are alone, and those are rejected. A
    /// reply with impossible answers is recorded as it is. First make sure that no proxy has made the answer.
    Settle {
        #[command(flatten)]
        named: Named,
        /// A job's ID, from the alarm or `task jobs`. Give it once for each job
        #[arg(long = "job", value_name = "ID", required = true, allow_hyphen_values = true)]
        jobs: Vec<JobId>,
        /// Go ahead. If the Helper has counted what its answer denies, the job's batches are lost
        #[arg(long)]
        accept_risk: bool,
    },
}

#[derive(clap::Args)]
pub(crate) struct Named {
    /// The task's name or ID. NAME::country=DE means some of its slices, and NAME::version=2 one version
    #[arg(allow_hyphen_values = true)]
    task: String,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub(crate) struct StartChoice {
    /// The end of the last bucket that another server has released, or ever will. It is rounded up to a bucket's edge
    #[arg(long, value_name = "TIME", value_parser = times::parse)]
    at: Option<Time>,
    /// No other server has run the task, so it takes reports of any bucket
    #[arg(long)]
    never_ran_elsewhere: bool,
}

#[derive(clap::Args)]
#[group(required = true)]
pub(crate) struct LinkChanges {
    /// The file that the Helper's `key rotate-peer` or `task hand-over` wrote
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The authority that signs the Helper's certificates
    #[arg(long, value_name = "PEM")]
    helper_ca: Option<PathBuf>,
    /// Trust the system's authorities instead
    #[arg(long, conflicts_with = "helper_ca")]
    system_ca: bool,
    /// Send jobs to these URLs, each followed by the path of the task's Helper URL. Give it once for each
    #[arg(long, value_name = "URL")]
    helper_address: Vec<String>,
    /// What the Helper runs: "splitsum" or "other"
    #[arg(long, value_name = "NAME")]
    helper_software: Option<Software>,
    /// Declare other software even if one crafted report can then spoil the task's buckets
    #[arg(long, requires = "helper_software")]
    accept_risk: bool,
}

/// Makes a call for each task that a `word` means, and then shows them.
async fn change<C: api::Call>(
    operator: &Operator,
    word: &str,
    effect: Effect,
    call: impl Fn(String) -> C,
) -> Result<()> {
    Meant::find(&operator.admin()?, word, effect).await?.change(call).await?;
    show(operator, word).await
}

pub(super) async fn run(operator: &Operator, command: Command) -> Result<()> {
    let admin = operator.admin()?;
    let single =
        async |word: &str| anyhow::Ok(Meant::find(&admin, word, Effect::Lasts).await?.single()?.to_string());
    match command {
        Command::Check(Named { task }) => {
            // All slices have one Helper, which is reached in one way.
            let meant = Meant::find(&admin, &task, Effect::Reads).await?;
            check(operator, &meant, &meant.one_of_each_version(), true).await
        }
        Command::Link { named: Named { task }, changes } => {
            let token = changes.token_file.as_deref().map(files::read_text).transpose()?;
            let meant = Meant::find(&admin, &task, Effect::Changes).await?;
            let id = meant.any_of_one_link().await?;
            let call = api::LinkTask {
                task: id.to_string(),
                token: token.map(|text| Secret::new(text.trim())),
                ca_pem: changes.helper_ca.as_deref().map(read_authority).transpose()?,
                system_ca: changes.system_ca,
                addresses: changes.helper_address,
                software: changes.helper_software,
                accept_risk: changes.accept_risk,
            };
            admin.call(&call).await?;
            print::say!("The link has been changed. Checking it:");
            check(operator, &meant, &[id], false).await
        }
        Command::Move { named: Named { task }, to } => {
            let task = single(&task).await?;
            admin.call(&api::MoveTask { task: task.clone(), to }).await?;
            show(operator, &task).await
        }
        Command::Start { named: Named { task }, start, expire_earlier: may_expire } => {
            let at = start.at.unwrap_or(StartTask::NEVER_RAN_ELSEWHERE);
            change(operator, &task, Effect::Lasts, |task| api::StartTask { task, at, may_expire }).await
        }
        Command::End { named: Named { task }, after, drop_reports } => {
            let after_secs = after.unwrap_or_default().as_secs();
            let end = async |some: &Meant<'_>| match some.retirement().filter(|_| after_secs == 0) {
                Some(call) => admin.call(&call).await,
                None => some.each(|task| api::EndTask { task, after_secs, drop_reports }).await.map(drop),
            };
            Meant::find(&admin, &task, Effect::Lasts).await?.change_by(end).await?;
            show(operator, &task).await
        }
        Command::Pause(Named { task }) => {
            change(operator, &task, Effect::Changes, |task| api::PauseTask { task, paused: true }).await
        }
        Command::Resume(Named { task }) => {
            change(operator, &task, Effect::Changes, |task| api::PauseTask { task, paused: false }).await
        }
        Command::Withdraw { named: Named { task }, drop_reports } => {
            let mut meant = Meant::find(&admin, &task, Effect::Lasts).await?;
            let withdrawal = |task| api::WithdrawTask { task, drop_reports };
            meant.judge(|task| api::JudgeWithdrawal(withdrawal(task))).await?;
            meant.change(withdrawal).await?;
            operator.report(&super::filter::oldest(&admin).await?, |_| {
                format!("{} been withdrawn.", meant.subject())
            })
        }
        Command::Delete { named: Named { task }, drop_reports } => {
            let mut meant = Meant::find(&admin, &task, Effect::Lasts).await?;
            if !drop_reports {
                meant.judge(|task| api::JudgeDeletion { task }).await?;
            }
            meant.change(|task| api::DeleteTask { task, drop_reports }).await?;
            let deleted = meant.single().map_or(task.clone(), |id| id.to_string());
            operator.report(&serde_json::json!({ "deleted": deleted }), |_| {
                format!("{} been deleted.", meant.subject())
            })
        }
        Command::KeepResults { named: Named { task }, span, forever: _ } => {
            let secs = span.map(|it| it.as_secs());
            change(operator, &task, Effect::Lasts, |task| api::KeepResults { task, secs }).await
        }
        Command::Requests(Named { task }) => {
            requests(operator, &Meant::find(&admin, &task, Effect::Reads).await?).await
        }
        Command::Cancel { named: Named { task }, at, all: _ } => {
            let mut meant = Meant::find(&admin, &task, Effect::Changes).await?;
            meant.change(|task| api::CancelRequests { task, at }).await?;
            requests(operator, &meant).await
        }
        Command::Refetch { named: Named { task }, at, batch, undo } => {
            let task = single(&task).await?;
            let (at, batch) = (at.unwrap_or_default(), batch.map(dap::BatchNumber));
            operator.report(&admin.call(&api::RefetchShare { task, at, batch, undo }).await?, |batch| {
                let copy = if undo { "its first copy" } else { "a new copy" };
                let (start, end) = (print::time(batch.start), print::time(batch.end));
                let name = batch
                    .batch
                    .map_or(format!("The batch from {start} to {end}"), |it| format!("Batch {}", it.0));
                format!("{name} now has {copy} of the Helper's share. Collect it again.")
            })
        }
        Command::Recover { task, drop_reports, .. } => {
            let recover = |task| api::RecoverTasks { task, drop_reports };
            let names = match task {
                None => admin.call(&recover(None)).await?,
                Some(word) => {
                    let meant = Meant::find(&admin, &word, Effect::Lasts).await?;
                    meant.each(|task| recover(Some(task))).await?.concat()
                }
            };
            operator.report(&names, |names| {
                match &names[..] {
                    [] => "No such task is stopped.".into(),
                    names if drop_reports => format!(
                        "These tasks go on: {}\n`splitsum status` names any that are stopped now, such as another partner's.",
                        names.join(", ")
                    ),
                    names => format!("These tasks go on: {}", names.join(", ")),
                }
            })
        }
        Command::Jobs(Named { task }) => {
            let meant = Meant::find(&admin, &task, Effect::Reads).await?;
            operator.report(&meant.rows(meant.each(|task| api::ListJobs { task }).await?), |jobs| {
                let cells = |job: &&api::JobInfo| {
                    [
                        job.id.to_string(),
                        job.lane.to_string(),
                        job.reports.to_string(),
                        print::time(job.since),
                    ]
                };
                tables(jobs, |jobs| {
                    print::table(["job", "lane", "reports", "waiting since"], jobs.iter().map(cells))
                })
            })
        }
        Command::Split { named: Named { task }, jobs, accept_risk } => {
            let task = single(&task).await?;
            for &job in &jobs {
                if !admin.call(&api::HalveJob { task: task.clone(), job, accept_risk }).await? {
                    bail!("job {job} is not open: it has settled, has been halved, or never was");
                }
                print::say!("halved {job}");
            }
            operator.report(&serde_json::json!({ "halved": jobs }), |_| "The halves are being sent.".into())
        }
        Command::Settle { accept_risk: false, .. } => bail!(
            "nothing was changed. If a proxy has made the answer and the Helper has counted the job, its batches are \
             lost: ask the Helper's operator, and add --accept-risk to go ahead"
        ),
        Command::Settle { named: Named { task }, jobs, accept_risk: true } => {
            let task = single(&task).await?;
            for &job in &jobs {
                if !admin.call(&api::SettleJob { task: task.clone(), job }).await? {
                    bail!("job {job} is not open: it has finished, has been halved, or never was");
                }
            }
            let done = "The Helper's next answers will be believed. `task jobs` shows what is left.";
            operator.report(&serde_json::json!({ "settling": jobs }), |_| done.into())
        }
    }
}

async fn requests(operator: &Operator, meant: &Meant<'_>) -> Result<()> {
    operator.report(&meant.rows(meant.each(|task| api::ListRequests { task }).await?), |requests| {
        let cells = |&&api::RequestInfo { batch, start, end, sealed }: &&api::RequestInfo| {
            let [start, end] =
                batch.map_or([start, end].map(print::time), |it| [format!("batch {}", it.0), String::new()]);
            [start, end, if sealed { "sealed" } else { "standing" }.into()]
        };
        tables(requests, |requests| print::table(["start", "end", "request"], requests.iter().map(cells)))
    })
}

/// Checks these of the tasks that are `meant`.
async fn check(operator: &Operator, meant: &Meant<'_>, ids: &[TaskId], with_uploads: bool) -> Result<()> {
    let (admin, mut findings) = (operator.admin()?, Vec::new());
    for id in ids {
        findings.extend(admin.call(&api::CheckTask { task: id.to_string() }).await?);
        if let Some(held) = meant.tasks.iter().find(|it| with_uploads && it.task.id == *id) {
            match super::public_url::check(&held.task, &admin.profile().ca).await {
                Ok(finding) => findings.push(finding),
                Err(error) => print::say!("warning: {} was not checked: {error}", held.task.leader_url),
            }
        }
    }
    operator.report(&findings, |findings| {
        let rows = findings.iter().map(|api::Finding { address, subject, ok, detail }| {
            [address.clone(), subject.clone(), if *ok { "ok" } else { "FAILED" }.into(), detail.clone()]
        });
        print::table(["address", "check", "result", "detail"], rows)
    })?;
    // A move only stops uploads. The link still serves for the last batches.
    let failed =
        findings.iter().filter(|it| !it.ok && (with_uploads || it.subject != api::Finding::MOVE)).count();
    ensure!(failed == 0, "{failed} of the checks failed");
    if findings.iter().any(|finding| !finding.ok) {
        print::say!(
            "warning: the link works, but only for this Leader's last batches, since the task has moved to another"
        );
    }
    Ok(())
}

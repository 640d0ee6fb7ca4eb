//! The `key` commands that replace a bearer token, or keep a restored one.
//!
//! The new token is staged in a file of its own until the cluster has confirmed it, so no failure locks anybody out.
//! Commands on one file take turns. A token that an earlier one left staged is never put in force, since it may have been
//! revoked meanwhile: the next rotation replaces it too.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    time::Duration,
};

use admin::{
    Admin, Declined, Profile, api,
    files::{self, Access, LockedDir, duration},
    setup::{CollectorKey, credential_with_token, is_token, new_token},
};
use aggregator::token_hash;
use anyhow::{Context, Result, ensure};
use client::CollectorCredential;
use dap::{Role, Secret, TaskId};
use serde_json::json;
use server::config::Config;
use state::control::TokenHash;

use crate::{
    operator::{
        Operator,
        meant::{Effect, Meant},
    },
    print,
};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Replace the admin token, and write the new one into the profile.
    RotateAdmin {
        /// How long the old token still works
        #[arg(long, value_name = "SPAN", value_parser = duration::parse, default_value = "1h")]
        overlap: Duration,
    },
    /// On a node's machine, replace an admin token that is lost or has leaked, and write a new profile.
    ResetAdmin {
        /// The node.toml of a running node. Its keys stand in for the token
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// As the Leader, replace the collector's token of a task, with its slices and versions. The collector's key stays the same.
    RotateCollector {
        /// The task's name or ID
        #[arg(allow_hyphen_values = true)]
        task: String,
        #[command(flatten)]
        overlap: Overlap,
        /// The public file from the collector's `key new-collector --same-key-as`, which names the new token
        #[arg(long, value_name = "FILE", required_unless_present = "credential")]
        collector_key: Option<PathBuf>,
        /// If other tasks take the old token, replace it for them too, as after a leak
        #[arg(long, conflicts_with = "credential")]
        everywhere: bool,
        /// If other tasks take the old token, let them keep it
        #[arg(long, conflicts_with_all = ["credential", "everywhere"])]
        only: bool,
        /// Instead, the collector's credential, if it is on this machine. It gets the new token, for every task that uses it
        #[arg(long, value_name = "FILE", conflicts_with = "collector_key")]
        credential: Option<PathBuf>,
    },
    /// As the Helper, replace the token that the Leader presents. The Leader then runs `task link` or `partner link`.
    RotatePeer {
        /// The task's name or ID. All tasks of an agreement have one token
        #[arg(allow_hyphen_values = true, required_unless_present = "partner")]
        task: Option<String>,
        /// Instead, the partner that has the agreement
        #[arg(long, value_name = "NAME", conflicts_with = "task")]
        partner: Option<String>,
        #[command(flatten)]
        overlap: Overlap,
        /// The file for the new token, which goes to the Leader alone
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// After a restore, let the backup's tokens work again. First replace each one that was revoked after the backup.
    KeepTokens,
}

/// The option of the commands that replace a collector's or a Leader's token.
#[derive(clap::Args)]
pub(crate) struct Overlap {
    /// How long the old token still works
    #[arg(long, value_name = "SPAN", value_parser = duration::parse, default_value = "7d")]
    overlap: Duration,
}

pub(super) async fn run(operator: &Operator, command: Command) -> Result<()> {
    let (file, overlap) = match command {
        Command::KeepTokens => {
            operator.admin()?.call(&api::KeepTokens {}).await?;
            return operator.report(&json!({}), |_| "No token is suspended any longer.".into());
        }
        Command::RotateAdmin { overlap } => {
            rotate_admin(operator.profile()?, overlap).await?;
            (operator.profile()?.clone(), overlap)
        }
        Command::ResetAdmin { config } => {
            reset_admin(operator.profile()?, &Config::load(&config)?).await?;
            operator.complete_profile(&operator.admin()?, Vec::new()).await?;
            (operator.profile()?.clone(), Duration::ZERO)
        }
        Command::RotateCollector {
            task,
            overlap: Overlap { overlap },
            collector_key,
            everywhere,
            only,
            credential,
        } => {
            let admin = operator.admin()?;
            let meant = Meant::find(&admin, &task, Effect::Changes).await?.at(Role::Leader)?;
            if let Some(file) = &collector_key {
                rotate_by_key(meant, file, (everywhere || only).then_some(everywhere), overlap).await?;
            } else if let Some(file) = &credential {
                rotate_credential(&admin, meant, file, overlap).await?;
            }
            (collector_key.or(credential).context("give --collector-key or --credential")?, overlap)
        }
        Command::RotatePeer { task: Some(task), overlap: Overlap { overlap }, out, .. } => {
            let admin = operator.admin()?;
            let meant = Meant::find(&admin, &task, Effect::Changes).await?.at(Role::Helper)?;
            let task = Some(meant.any_of_one_link().await?);
            let rotate =
                async |token| admin.call(&rotation(overlap, task.map(|id| id.to_string()), token)).await;
            write_peer_token(&out, task, rotate).await?;
            (out, overlap)
        }
        Command::RotatePeer { partner, overlap: Overlap { overlap }, out, .. } => {
            let (admin, partner) = (operator.admin()?, partner.context("give a task or --partner")?);
            let call = |token| api::RotatePartnerToken { partner, token, overlap_secs: overlap.as_secs() };
            write_peer_token(&out, None, async |token| admin.call(&call(token)).await).await?;
            (out, overlap)
        }
    };
    operator.report(&json!({ "file": file, "overlap_secs": overlap.as_secs() }), |_| {
        format!(
            "The token of {} is now in force. Older ones work for at most {}, unless a restore has suspended them.",
            file.display(),
            print::span(overlap.as_secs())
        )
    })
}

/// Draws a token for a task's Leader, and writes it to `out` once `activate` has told the cluster of it.
pub(crate) async fn write_peer_token(
    out: &Path,
    task: Option<TaskId>,
    activate: impl AsyncFnOnce(TokenHash) -> Result<()>,
) -> Result<()> {
    let is_replaceable = |text: String| text.trim().is_empty() || is_token(text.trim());
    ensure!(
        !out.is_file() || files::read_text(out).is_ok_and(is_replaceable),
        "{} exists already, and holds no token: name another file",
        out.display()
    );
    let contents = |token: &Secret| Ok(format!("{}\n", str::from_utf8(token.expose())?));
    let activate = async |staged: &Path| {
        let outcome = activate(token_hash(files::read_text(staged)?.trim().as_bytes())).await;
        if outcome.as_ref().is_err_and(|error| error.is::<Declined>()) {
            _ = std::fs::remove_file(staged);
        }
        outcome
    };
    let outcome = Staging::lock(out, task).await?.replace(contents, activate).await;
    // It takes one call, so a refusal leaves no doubt whether the token is in force.
    outcome.map_err(|error| error.downcast::<Declined>().map_or_else(|error| error, anyhow::Error::msg))
}

/// Refuses a collector's `key` that is not that of each task that is `meant`, and gives the filter for all tasks that have it.
fn with_key(meant: &Meant<'_>, key: &CollectorKey, file: &Path) -> Result<api::TaskFilter> {
    ensure!(!meant.tasks.is_empty(), "no task has the name or ID {:?}", meant.word);
    ensure!(
        meant.tasks.iter().all(|task| task.collector.as_ref() == Some(&key.hpke_config)),
        "{} has another key than the task's, which never changes: name the task's own credential, or make the public \
         file with --same-key-as",
        file.display()
    );
    Ok(api::TaskFilter { collector: Some(key.hpke_config.clone()), ..Default::default() })
}

/// Those of the `others` that take a token which the `new` one replaces. Only the operator knows whether that token has leaked, or
/// the new one is for a collector that must not get those.
fn sharers(
    meant: &Meant<'_>,
    mut others: Vec<api::TaskInfo>,
    new: TokenHash,
    everywhere: bool,
) -> Result<Vec<api::TaskInfo>> {
    ensure!(
        others.is_empty() || others.iter().chain(&meant.tasks).any(|it| !it.token_ids.is_empty()),
        "other tasks have this collector, and a node of 0.8.0 does not say which take the old token: give --only, and run \
         this for each"
    );
    let old = replaced(meant, new);
    let takes_old = |other: &api::TaskInfo| other.token_ids.iter().any(|id| old.contains(id));
    if everywhere && old.is_empty() {
        others.retain(|other| other.token_ids != [new.id()]);
        ensure!(
            others.is_empty(),
            "nothing has changed: {} takes only the new token already, so it does not show which one to replace. Another \
             token still works for {}. To replace that, name such a task",
            meant.word,
            listed(&others)
        );
    }
    others.retain(takes_old);
    // An overlap ends only by a rotation, which would take such a task from its own collector.
    let has_own = |other: &mut api::TaskInfo| {
        other.token_ids.last().is_some_and(|id| *id != new.id() && !old.contains(id))
    };
    let apart = Vec::from_iter(others.extract_if(.., has_own));
    ensure!(
        apart.is_empty(),
        "nothing has changed, since the old token may still work for {}, beside a newer one of its own. To end that, first \
         run this for such a task, with its own public file, --only and --overlap 0s. To leave it, give --only here",
        listed(&apart)
    );
    ensure!(
        everywhere || others.is_empty(),
        "nothing has changed, since the old token also works for {}. To replace it there too, as after a leak, add \
         --everywhere. To leave it in force there, add --only",
        listed(&others)
    );
    Ok(others)
}

/// The IDs of the tokens that the `new` one replaces.
fn replaced(meant: &Meant<'_>, new: TokenHash) -> BTreeSet<u32> {
    meant.tasks.iter().flat_map(|it| &it.token_ids).copied().filter(|&id| id != new.id()).collect()
}

/// Puts the token of a collector's public `file` in force. The operator may have said whether to do so `everywhere`.
async fn rotate_by_key(
    mut meant: Meant<'_>,
    file: &Path,
    everywhere: Option<bool>,
    overlap: Duration,
) -> Result<()> {
    let key = CollectorKey::read(file)?;
    let (filter, token) = (with_key(&meant, &key, file)?, key.token_sha256);
    if everywhere == Some(false) {
        return meant.change(|task| rotation(overlap, Some(task), token)).await;
    }
    let (old, everywhere) = (replaced(&meant, token), everywhere.is_some());
    let others = sharers(&meant, meant.beside(filter.clone()).await?, token, everywhere)?;
    let word = meant.word;
    let with_old_token = async |mut tasks: Vec<api::TaskInfo>| {
        tasks.retain(|it| it.token_ids.last().is_some_and(|id| old.contains(id)));
        ensure!(
            everywhere || tasks.is_empty(),
            "the token is replaced for {word}, but a launch has meanwhile given the old one to {}. To replace it there too, \
             name such a task",
            listed(&tasks)
        );
        Ok(tasks)
    };
    rotate_tasks(&mut meant, others, filter.clone(), with_old_token, token, overlap).await?;
    if everywhere {
        let mut apart = meant.beside(filter).await?;
        apart.retain(|it| it.token_ids.last() != Some(&token.id()));
        if !apart.is_empty() {
            print::say!("another token of this collector stays in force for {}", listed(&apart));
        }
    }
    Ok(())
}

/// The first of some tasks, and how many more there are.
fn listed(tasks: &[api::TaskInfo]) -> String {
    let first = tasks.first().map_or("", |it| &it.task.name);
    if tasks.len() > 1 { format!("{first} and {} more tasks", tasks.len() - 1) } else { first.into() }
}

/// The `others` come first, since a run that follows a cut one finds them by the token of the tasks that are `meant`. Last come
/// those of the `filter` that were launched meanwhile, and are `with_old_token`.
async fn rotate_tasks(
    meant: &mut Meant<'_>,
    others: Vec<api::TaskInfo>,
    filter: api::TaskFilter,
    with_old_token: impl AsyncFn(Vec<api::TaskInfo>) -> Result<Vec<api::TaskInfo>>,
    token: TokenHash,
    overlap: Duration,
) -> Result<()> {
    let rotate =
        async |some: &Meant<'_>| some.each(|task| rotation(overlap, Some(task), token)).await.map(drop);
    let mut others = meant.others(others);
    rotate(&others).await?;
    meant.change_by(rotate).await?;
    others.catch_up(filter, with_old_token, rotate).await?;
    if !others.tasks.is_empty() {
        print::say!(
            "the same credential served {}, so its token was replaced there too",
            listed(&others.tasks)
        );
    }
    Ok(())
}

/// Gives a collector's credential a new token, for the tasks that are `meant` and every other that still relies on its present one.
async fn rotate_credential(
    admin: &Admin,
    mut meant: Meant<'_>,
    file: &Path,
    overlap: Duration,
) -> Result<()> {
    let key_in = |file: &Path| anyhow::Ok(CollectorKey::of(&files::read_json::<CollectorCredential>(file)?));
    let staging = Staging::lock(file, Some(meant.ids[0])).await?;
    let key = key_in(file)?;
    let filter = with_key(&meant, &key, file)?;
    let others = meant.beside(filter.clone()).await?;
    // Each rotation that was cut short may have moved some of them to its own token, and a restore may have put them back
    // on an earlier one. So the hashes of those are kept.
    let trail = staging.file.with_added_extension("earlier");
    let mut earlier: Vec<CollectorKey> = if trail.exists() { files::read_json(&trail)? } else { Vec::new() };
    earlier.extend(key_in(&staging.file).into_iter().chain([key.clone()]));
    if !others.is_empty() {
        files::write_json(&trail, &earlier, Access::Private)?;
    }
    let with_old_token = async |mut tasks: Vec<api::TaskInfo>| {
        let mut sharing = BTreeSet::new();
        for key in &earlier {
            let found = admin.call(&api::FindToken { token: key.token_sha256 }).await;
            sharing.extend(found.context("cannot tell which other tasks use this credential")?);
        }
        tasks.retain(|it| sharing.contains(&it.task.id));
        Ok(tasks)
    };
    let others = with_old_token(others).await?;
    let contents = |token: &Secret| credential_with_token(&files::read_json(file)?, token);
    let activate = async |staged: &Path| {
        rotate_tasks(&mut meant, others, filter, with_old_token, key_in(staged)?.token_sha256, overlap).await
    };
    staging.replace(contents, activate).await?;
    let public = file.with_extension("pub.json");
    if CollectorKey::read(&public).is_ok_and(|old| old.hpke_config == key.hpke_config) {
        files::write_json(&public, &key_in(file)?, Access::Public)?;
    }
    Ok(())
}

async fn rotate_admin(path: &Path, overlap: Duration) -> Result<()> {
    let staging = Staging::lock(path, None).await?;
    // If the rotation that was cut short took effect, its token may be the only one that still works.
    if let Ok(Profile { token, .. }) = files::read_toml(&staging.file) {
        let profile = Profile { token, ..files::read_toml(path)? };
        if Admin::new(profile.clone())?.is_admitted().await? {
            profile.write(&staging.path)?;
        }
    }
    // No token is staged for a cluster that is out of reach.
    Admin::open(path)?.describe(api::TaskFilter::none()).await?;
    let contents =
        |token: &Secret| Ok(toml::to_string(&Profile { token: token.clone(), ..files::read_toml(path)? })?);
    staging
        .replace(contents, async |staged| {
            let new = Admin::open(staged)?;
            let call = rotation(overlap, None, token_hash(new.profile().token.expose()));
            match Admin::open(path)?.call(&call).await {
                // An earlier try may have worked unheard, and ended the old token. Then the new one is taken.
                Err(error) => new.call(&call).await.map_err(|_| error),
                done => done,
            }
        })
        .await
}

/// Sets a new admin token on the strength of a node's own keys, and writes it into the profile at `path`.
async fn reset_admin(path: &Path, config: &Config) -> Result<()> {
    let node = Admin::new(config.reset_profile()?)?;
    let contents = |token: &Secret| {
        let is_ours = |old: Profile| old.ca.trim() == node.profile().ca.trim();
        ensure!(
            !path.exists() || files::read_toml(path).is_ok_and(is_ours),
            "{} is not this cluster's profile: name another file",
            path.display()
        );
        Ok(toml::to_string(&Profile { token: token.clone(), ..node.profile().clone() })?)
    };
    Staging::lock(path, None)
        .await?
        .replace(contents, async |staged| {
            let token = token_hash(files::read_toml::<Profile>(staged)?.token.expose());
            let reset = async |insists| node.call(&api::ResetAdmin { token, insists }).await;
            match reset(false).await {
                // A thief who keeps making changes must not hold a reset off.
                Err(error) if error.is::<admin::Overtaken>() => reset(true).await,
                outcome => outcome,
            }
        })
        .await
}

fn rotation(overlap: Duration, task: Option<String>, token: TokenHash) -> api::RotateToken {
    api::RotateToken { task, token, overlap_secs: overlap.as_secs() }
}

/// The sole right to give a file a new token.
struct Staging {
    path: PathBuf,
    /// Where the file's new text waits for the cluster. A rotation that was cut short may have left one.
    file: PathBuf,
    _lock: LockedDir,
}

impl Staging {
    /// A task's token is staged under that task's ID.
    async fn lock(path: &Path, task: Option<TaskId>) -> Result<Self> {
        let path = files::behind_links(path)?;
        let file = path.with_added_extension(task.map_or("new".into(), |id| format!("{id}.new")));
        Ok(Self { _lock: LockedDir::around(&path).await?, path, file })
    }

    /// Draws a token. `contents` makes the file's text, and `activate` tells the cluster of the token in a staged file.
    async fn replace(
        self,
        contents: impl FnOnce(&Secret) -> Result<String>,
        activate: impl AsyncFnOnce(&Path) -> Result<()>,
    ) -> Result<()> {
        let text = contents(&new_token())?;
        self.rehearse()?;
        files::write(&self.file, text, Access::Private)?;
        activate(&self.file).await.with_context(|| {
            format!("the token in {} may or may not be in force: run this command again", self.file.display())
        })?;
        files::rename(&self.file, &self.path)
    }

    /// Replaces the file with itself, to learn that it can be replaced before its token depends on that.
    fn rehearse(&self) -> Result<()> {
        if !self.path.exists() {
            return Ok(());
        }
        ensure!(self.path.is_file(), "{} is not a plain file: name one for the token", self.path.display());
        files::write(&self.path, files::read_text(&self.path)?, Access::Private).context(
            "no token has changed, since its file cannot be replaced. In a container, mount the file's folder \
             for writing, and not the file alone",
        )
    }
}

//! Agreeing on a task: the Leader proposes it, and hands the Helper an offer to review and accept.

use std::path::{Path, PathBuf};

use aggregator::token_hash;
use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use dap::{HpkeConfig, Role, Secret, Task, TaskId, Time};
use serde::{Deserialize, Serialize};
use state::control::{HelperLink, Software, Start, TaskSettings, TokenHash};
use transport::fingerprint::short_hash;

use super::{
    CollectorKey, CollectorPlan, TaskSpec, Terms, base_url, collector, helper_address, new_token,
    slices::Sliced,
    task_file::{check_task, stem_of_version},
    task_name,
};
use crate::{
    Admin, api,
    client::Caller,
    files::{self, Access, LockedDir},
};

/// The version of the offer file's layout. The second has a task's options, which a reader of the first would skip. The third
/// has a ping.
const FORMAT: u32 = 3;
/// How a refusal ends when a proposal's name is taken.
const NEVER_CHANGES: &str = "a task never changes: if it has counted nothing, free its name with `splitsum task withdraw`, \
                             or else choose a new name";

/// The file that the Leader hands to the Helper, with everything that they share about a task. It holds the
/// verify key, so it is a secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Offer {
    format: u32,
    /// The parameters that clients see too.
    pub task: Task,
    verify_key: Secret,
    /// The public key to which both operators encrypt their aggregate shares.
    pub collector: HpkeConfig,
    /// How old a report may be when it is uploaded.
    pub max_report_age_secs: u64,
    /// How long after its end a bucket expires, if it has not been collected.
    pub expire_after_secs: u64,
    /// The bearer token that the Leader presents to the Helper.
    #[serde(with = "files::token")]
    aggregator_token: Secret,
}

/// How the Leader reaches the Helper of a task that it proposes.
#[derive(Clone, Debug)]
pub struct HelperPlan {
    /// The URL that the Helper's cluster was founded with.
    pub url: String,
    /// Base URLs to send jobs to in its place.
    pub addresses: Vec<String>,
    /// The authority of the Helper's certificates, in PEM. Without it, the system's are trusted.
    pub ca_pem: Option<String>,
}

/// What a proposal does with the file of an earlier one that the cluster may have forgotten in a restore or a recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Forgotten {
    /// It fails, and changes nothing.
    Refuse,
    /// It adds what the file holds again.
    BringBack,
}

/// A proposed task, and the files that were written for it.
#[derive(Debug, Serialize)]
pub struct Proposal {
    /// The parameters that clients and the collector need.
    pub task: Task,
    /// The task's [`fingerprint`], to compare with the Helper's operator.
    pub fingerprint: String,
    /// How long after its end a bucket takes uploads.
    pub max_report_age_secs: u64,
    /// For clients and the collector: the task's public parameters.
    pub task_file: PathBuf,
    /// For the Helper alone.
    pub offer_file: PathBuf,
    /// For the collector alone. It is absent if the collector made its own.
    pub collector_credential: Option<PathBuf>,
}

/// A short hash of everything that two operators share about a task, its verify key included. They compare it
/// to know that they hold the same task.
pub fn fingerprint(settings: &TaskSettings) -> String {
    let TaskSettings { task, verify_key, collector, max_report_age_secs, expire_after_secs, .. } = settings;
    let Task { id, name, draft, vdaf, leader_url, helper_url, time_precision_secs, min_batch_size, options } =
        task;
    let required = (id, name, draft, vdaf, leader_url, helper_url, time_precision_secs, min_batch_size);
    let shared = ("splitsum task 1", required, verify_key, collector, max_report_age_secs, expire_after_secs);
    let mut bytes = postcard::to_stdvec(&shared).expect("a task is plain data");
    if !options.is_empty() {
        bytes.extend(task.hashed_parameters());
    }
    short_hash(digest(&SHA256, &bytes))
}

impl Offer {
    /// For `held_age`, see [`TaskSpec::max_report_age_secs`].
    pub(super) fn new(
        spec: &TaskSpec,
        held_age: Option<u64>,
        task: Task,
        verify_key: Secret,
        collector: HpkeConfig,
        aggregator_token: Secret,
    ) -> Self {
        Self {
            format: if task.is_ping() {
                FORMAT
            } else if task.options.is_empty() {
                1
            } else {
                2
            },
            task,
            verify_key,
            collector,
            max_report_age_secs: spec.max_report_age_secs(held_age),
            expire_after_secs: spec.expire_after.as_secs(),
            aggregator_token,
        }
    }

    /// Reads an offer file, and checks that this version can run its task.
    pub fn read(path: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Versioned {
            format: Option<u32>,
        }
        let file = path.display();
        let is_no_offer = || {
            format!(
                "{file} is not an offer: ask the Leader for the file named *.offer.json, which its `task propose` writes"
            )
        };
        ensure!(files::read_text(path)?.trim_start().starts_with('{'), is_no_offer());
        let format = files::read_json::<Versioned>(path)?.format.with_context(is_no_offer)?;
        ensure!(
            (1..=FORMAT).contains(&format),
            "{file} has offer format {format}, and this splitsum reads formats up to {FORMAT}"
        );
        let offer: Self = files::read_json(path)?;
        check_task(&offer.task).with_context(|| file.to_string())?;
        Ok(offer)
    }

    /// The [`fingerprint`] that the task will have in both clusters.
    pub fn fingerprint(&self) -> String {
        fingerprint(&self.for_helper())
    }

    /// The task as the Helper's cluster stores it.
    pub(super) fn for_helper(&self) -> TaskSettings {
        TaskSettings {
            task: self.task.clone(),
            verify_key: self.verify_key.clone(),
            collector: self.collector.clone(),
            max_report_age_secs: self.max_report_age_secs,
            expire_after_secs: self.expire_after_secs,
            collect_early: false,
            tokens: vec![token_hash(self.aggregator_token.expose())],
            helper: None,
        }
    }

    /// The task as the Leader's cluster stores it, with its link to the Helper.
    pub(super) fn for_leader(
        &self,
        spec: &TaskSpec,
        collector_token: Option<TokenHash>,
        urls: Vec<String>,
        ca_pem: Option<String>,
    ) -> TaskSettings {
        TaskSettings {
            collect_early: spec.collect_early,
            tokens: Vec::from_iter(collector_token),
            helper: Some(HelperLink { token: self.aggregator_token.clone(), urls, ca_pem }),
            ..self.for_helper()
        }
    }
}

/// Adds a task to the Leader, and writes its public file and its offer in `out`.
///
/// The offer's secrets are on disk before the cluster hears of them, and a second run takes them up again if the cluster
/// holds that very task. So a run that was cut short can be repeated. The offer gets its proper name only once the cluster has taken the task, so an
/// offer that lost a race is never sent to the Helper. The files of a proposal that this cluster does not hold are
/// set aside, with its ID added to their names, unless the cluster may have `forgotten` it.
pub async fn propose(
    admin: &Admin,
    spec: &TaskSpec,
    helper: &HelperPlan,
    out: &Path,
    collector: &CollectorPlan,
    terms: Terms,
    forgotten: Forgotten,
) -> Result<Proposal> {
    ensure!(
        spec.agreed.is_none(),
        "task {:?} has [task.agreed], so add it with `splitsum task import`",
        spec.name
    );
    ensure!(
        spec.slice_count() == 0,
        "task {:?} has public_by, so make an agreement with `splitsum partner propose`, and then use `splitsum task apply`",
        spec.slice().map_or(&spec.name, |slice| &slice.name)
    );
    spec.check_has_no_end()?;
    // The lock is the task's, so that proposals of other tasks go on in the same folder.
    let _lock = LockedDir::new(&out.join(format!(".{}.lock", spec.file_stem().to_lowercase()))).await?;
    let cluster = admin.describe(api::TaskFilter::near(&spec.name, None).brief()).await?;
    ensure!(cluster.role == Role::Leader, "this profile is a Helper's, and only the Leader proposes a task");
    let with_path = |url: &String| anyhow::Ok(base_url(url)? + spec.dap.path());
    let leader_url = with_path(&cluster.url)?;
    let helper_url = with_path(&helper.url)?;
    let addresses =
        helper.addresses.iter().map(|address| helper_address(address, &helper_url)).collect::<Result<_>>()?;
    ensure!(
        leader_url != helper_url,
        "{} is this cluster's own URL, and the Helper must be another",
        helper.url
    );

    let offered = || cluster.tasks.iter().filter(|info| info.partner.is_none());
    task_name::check_distinct(&spec.name, offered().map(|info| &info.task))
        .with_context(|| format!("task {:?}", spec.name))?;

    check_files_are_free(out, spec, &cluster)?;

    let offer_file = out.join(format!("{}.offer.json", spec.file_stem()));
    let staged_file = offer_file.with_added_extension("new");
    let read = |path: &Path| path.exists().then(|| Offer::read(path)).transpose();
    let mut published = read(&offer_file)?;
    let mut staged = read(&staged_file)?;
    let existing = offered().find(|other| other.task.name == spec.name);
    let is_not_held = |offer: &Offer| existing.is_none_or(|existing| existing.task.id != offer.task.id);
    let is_forgotten =
        match published.as_ref().filter(|it| is_not_held(it) && it.task.leader_url == leader_url) {
            Some(offer) => may_have_forgotten(admin, spec, offer.task.id).await?,
            None => false,
        };
    ensure!(
        !is_forgotten || existing.is_none(),
        "{} offers a task that this cluster may have forgotten in a restore or a recovery, and the cluster has another of that \
         name. If that one had been withdrawn, repeat `splitsum task withdraw`, and then add --bring-back. To keep it, delete \
         that file",
        offer_file.display()
    );
    ensure!(
        !is_forgotten || forgotten == Forgotten::BringBack,
        "{} offers a task that this cluster may have forgotten in a restore or a recovery. To bring it back for its clients and \
         its Helper, add --bring-back. For a new task with another ID, delete that file",
        offer_file.display()
    );
    if let Some(offer) = published.as_ref().filter(|_| is_forgotten) {
        check_keeps_collect_early(admin, out, spec, offer.task.id, None).await?;
    }
    // An offer that is not held may have been another cluster's, or withdrawn. Its ID may have had reports, and its secrets readers.
    let outdated = published.take_if(|offer| !is_forgotten && is_not_held(offer));
    let abandoned = staged.take_if(|offer| is_not_held(offer));
    let aside = |id: TaskId| offer_file.with_added_extension(id.to_string());
    if let (None, None, Some(existing)) = (&published, &staged, existing) {
        // A killed run's call can reach the cluster after the next run has set its offer aside.
        staged = read(&aside(existing.task.id))?;
    }
    let earlier = published.as_ref().or(staged.as_ref());
    let taken = || format!("the cluster already has a task named {:?}, and {NEVER_CHANGES}", spec.name);
    ensure!(earlier.is_some() || existing.is_none(), taken());

    let (collector, collector_credential) = match collector {
        CollectorPlan::Public(key) => (key.clone(), None),
        CollectorPlan::Credential(path) => {
            let is_agreed = published.is_some() || existing.is_some();
            let credential = if is_agreed { files::read_json(path)? } else { collector::read_or_make(path)? };
            (CollectorKey::of(&credential), Some(path.clone()))
        }
    };
    let mut task = spec.task(TaskId([0; 32]), leader_url, helper_url);
    check_task(&task)?;
    let earlier_id =
        earlier.map(|offer| offer.task.id).filter(|&id| Task { id, ..task.clone() }.check_id().is_ok());
    task.id = earlier_id.unwrap_or_else(|| task.salted_id(rand::random()));
    let (verify_key, token) = match earlier.filter(|offer| offer.task.draft == spec.dap) {
        Some(offer) => (offer.verify_key.clone(), offer.aggregator_token.clone()),
        None => (
            Secret::new(&rand::random::<[u8; 32]>()[..crypto::verify_key_len(task.draft, &task.vdaf)]),
            new_token(),
        ),
    };
    let held_age = earlier.map(|offer| offer.max_report_age_secs);
    let offer = Offer::new(spec, held_age, task, verify_key, collector.hpke_config.clone(), token);
    let fingerprint = offer.fingerprint();
    ensure!(
        published.is_none_or(|published| published.fingerprint() == fingerprint),
        "{} offers {:?} with other parameters, and {NEVER_CHANGES}",
        offer_file.display(),
        spec.name
    );
    ensure!(existing.is_none_or(|existing| existing.fingerprint == fingerprint), taken());

    if let Some(abandoned) = abandoned {
        files::rename(&staged_file, &aside(abandoned.task.id))?;
    }
    files::write_json(&staged_file, &offer, Access::Private)?;
    let settings = offer.for_leader(spec, Some(collector.token_sha256), addresses, helper.ca_pem.clone());
    if is_forgotten {
        // Control takes the ID of a task that its Leader adds for new. This one may have released batches, so it needs a start.
        let task = api::AddTask { settings, terms };
        admin.call(&api::ImportTask { task, start: Start::default(), software: Software::Splitsum }).await?;
    } else {
        admin.call(&api::AddTask { settings, terms }).await?;
    }
    if let Some(Offer { task: Task { id, .. }, .. }) = outdated {
        files::rename(&offer_file, &aside(id))?;
    }
    let task_file = write_task_file(admin, out, spec, &offer.task, &offer.collector).await?;
    files::rename(&staged_file, &offer_file)?;
    let Offer { task, max_report_age_secs, .. } = offer;
    Ok(Proposal { fingerprint, task, max_report_age_secs, task_file, offer_file, collector_credential })
}

async fn may_have_forgotten(admin: &impl Caller, spec: &TaskSpec, id: TaskId) -> Result<bool> {
    let tasks = api::TaskFilter { limit: Some(0), ..api::TaskFilter::near(&spec.name, Some(id)) };
    Ok(admin.call(&api::DescribeWith { tasks }).await?.may_have_forgotten)
}

pub(super) fn task_file_in(out: &Path, spec: &TaskSpec) -> PathBuf {
    out.join(format!("{}.task.json", spec.file_stem()))
}

/// Whether this public `file` says that the task `id` has had `collect_early`.
fn was_collected_early(file: &Path, id: TaskId) -> bool {
    #[derive(Deserialize)]
    struct Marked {
        id: TaskId,
        collect_early: bool,
    }
    file.exists() && files::read_json(file).is_ok_and(|it: Marked| it.id == id && it.collect_early)
}

/// Refuses to add the task `id` without `collect_early`, if the cluster may have had it with that and forgotten it. That setting
/// decides how many buckets the loss closes, and neither the ID nor the fingerprint covers it.
pub(super) async fn check_keeps_collect_early(
    admin: &impl Caller,
    out: &Path,
    spec: &TaskSpec,
    id: TaskId,
    sliced: Option<&Sliced<'_>>,
) -> Result<()> {
    let file = task_file_in(out, spec);
    let was_early = || sliced.map_or_else(|| was_collected_early(&file, id), |it| it.was_collected_early(id));
    ensure!(
        spec.collect_early || !was_early() || !may_have_forgotten(admin, spec, id).await?,
        "{} says that task {:?} had collect_early, so this cluster may have released later buckets before it forgot the task: \
         give it `collect_early = true` again",
        file.display(),
        spec.name
    );
    Ok(())
}

/// Refuses a task whose files in `out` are those of another of the cluster's tasks, as `a>1` and `a<1` have one name as
/// files. They would replace the other's offer, and share its collector's key.
pub(super) fn check_files_are_free(out: &Path, spec: &TaskSpec, cluster: &api::Cluster) -> Result<()> {
    for api::TaskInfo { task: Task { name, .. }, partner, .. } in &cluster.tasks {
        let stem = stem_of_version(&dap::SliceName::of(name));
        let has_files = || {
            let kinds = ["task.json", "offer.json", "offer.json.new", "collector.json"];
            kinds.iter().any(|kind| out.join(format!("{stem}.{kind}")).exists())
        };
        ensure!(
            (*name == spec.name && (partner.is_none() || spec.agreed.is_some()))
                || !stem.eq_ignore_ascii_case(&spec.file_stem())
                || !has_files(),
            "task {:?} would take the files {stem}.* of the task {name:?}: give another --out",
            spec.name
        );
    }
    Ok(())
}

/// Writes the public file of `task` in `out`, and returns its path. Another task's file of that name is set aside, with
/// its ID added to the name.
pub async fn write_task_file(
    admin: &Admin,
    out: &Path,
    spec: &TaskSpec,
    task: &Task,
    collector: &HpkeConfig,
) -> Result<PathBuf> {
    let cluster = admin.describe(api::TaskFilter::word(&task.id.to_string())).await?;
    let added_at = cluster.tasks.iter().find(|held| held.task.id == task.id).and_then(|held| held.added_at);
    let (file, text) = prepare_task_file(out, spec, task, collector, cluster.role, added_at)?;
    files::write(&file, text, Access::Public).map(|()| file)
}

/// The same for one of a Leader's many tasks.
pub(super) fn refresh_task_file(
    out: &Path,
    spec: &TaskSpec,
    task: &Task,
    collector: &HpkeConfig,
    added_at: Option<Time>,
) -> Result<()> {
    let (file, text) = prepare_task_file(out, spec, task, collector, Role::Leader, added_at)?;
    files::write_one_of_many(&file, text.as_bytes(), Access::Public)
}

/// What a task's public file holds.
#[derive(Serialize)]
pub(super) struct Public<'a> {
    #[serde(flatten)]
    task: &'a Task,
    /// See [`check_collector`](super::check_collector).
    collector_key: String,
    expire_after_secs: u64,
    /// Where `collect --all` starts.
    #[serde(skip_serializing_if = "Option::is_none")]
    added_at: Option<Time>,
    #[serde(skip_serializing_if = "Option::is_none")]
    leader_software: Option<&'a str>,
    /// See [`check_keeps_collect_early`].
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    collect_early: bool,
}

impl<'a> Public<'a> {
    pub(super) fn new(
        spec: &TaskSpec,
        task: &'a Task,
        collector: &HpkeConfig,
        role: Role,
        added_at: Option<Time>,
        was_collected_early: bool,
    ) -> Self {
        Self {
            task,
            collector_key: super::collector_fingerprint(collector),
            expire_after_secs: spec.expire_after.as_secs(),
            added_at,
            leader_software: (role == Role::Leader).then_some("splitsum"),
            collect_early: role == Role::Leader && spec.collect_early || was_collected_early,
        }
    }

    /// The file with `list` in place of an ID, so that no program which knows no slices takes it for one task's.
    pub(super) fn with_slices(
        &self,
        list: client::SliceList,
        max_report_age_secs: u64,
    ) -> Result<impl Serialize + use<>> {
        #[derive(Serialize)]
        struct SlicedFile {
            #[serde(flatten)]
            shared: serde_json::Map<String, serde_json::Value>,
            /// How far back a follower must start a new slice.
            max_report_age_secs: u64,
            #[serde(flatten)]
            list: client::SliceList,
        }
        let mut shared: serde_json::Map<_, _> = serde_json::from_value(serde_json::to_value(self)?)?;
        shared.retain(|key, _| key != "id");
        Ok(SlicedFile { shared, max_report_age_secs, list })
    }
}

/// Makes way for a task's public file, and returns its path and its text.
fn prepare_task_file(
    out: &Path,
    spec: &TaskSpec,
    task: &Task,
    collector: &HpkeConfig,
    role: Role,
    added_at: Option<Time>,
) -> Result<(PathBuf, String)> {
    #[derive(Deserialize)]
    struct Earlier {
        added_at: Time,
    }
    let file = task_file_in(out, spec);
    ensure!(
        !super::read_public_file(&file).is_ok_and(|it| it.is_sliced()),
        "{} is another task's: delete it, or give another --out",
        file.display()
    );
    if let Ok(Task { id, .. }) = files::read_json(&file)
        && id != task.id
    {
        files::rename(&file, &file.with_added_extension(id.to_string()))?;
    }
    // A task that a restore has lost, or that has moved, is added a second time.
    let earlier = files::read_json(&file).ok().map(|it: Earlier| it.added_at);
    // A cluster that once had clocks that were ahead gives a time that is still to come. Too early a time loses nothing.
    let now = Time(std::time::UNIX_EPOCH.elapsed()?.as_secs());
    let added_at = added_at.map(|it| it.min(now)).into_iter().chain(earlier).min();
    let public = Public::new(spec, task, collector, role, added_at, was_collected_early(&file, task.id));
    Ok((file, serde_json::to_string_pretty(&public)? + "\n"))
}

/// Adds an offered task to the Helper, if it meets the `terms` and the Helper's policy.
pub async fn accept(admin: &Admin, offer: &Offer, terms: Terms) -> Result<()> {
    check_offer(admin, offer, terms).await?;
    admin.call(&api::AddTask { settings: offer.for_helper(), terms }).await
}

/// Refuses an offer that the Helper's cluster should not take.
pub(super) async fn check_offer(admin: &Admin, offer: &Offer, terms: Terms) -> Result<()> {
    let name = &offer.task.name;
    let cluster = admin.describe(api::TaskFilter::near(name, Some(offer.task.id))).await?;
    ensure!(cluster.role == Role::Helper, "this profile is a Leader's, and only the Helper accepts a task");
    let settings = offer.for_helper();
    let is_near = |info: &&api::TaskInfo| {
        info.task.id == offer.task.id || (info.partner.is_none() && info.task.has_same_leader(&offer.task))
    };
    let known = cluster.tasks.iter().filter(is_near).map(|info| &info.task);
    task_name::check_distinct(name, known.clone())
        .and_then(|()| offer.task.check_id().map_err(anyhow::Error::msg))
        .and_then(|()| terms.check(&cluster.policy, &cluster.launch_policy, &settings, known))
        .with_context(|| format!("task {name:?}"))?;
    check_helper_url(&offer.task, &cluster.url)?;
    // Control would take this for a repeat, and keep the earlier ages without a word.
    let ages = [offer.max_report_age_secs, offer.expire_after_secs];
    let differs = |info: &api::TaskInfo| {
        info.task == offer.task && [info.max_report_age_secs, info.expire_after_secs] != ages
    };
    ensure!(
        !cluster.tasks.iter().any(differs),
        "the cluster has task {name:?} with another max_report_age or expire_after, and those never change"
    );
    Ok(())
}

/// Refuses a task that names another Helper than the cluster at `cluster_url`.
pub(super) fn check_helper_url(Task { name, helper_url, draft, .. }: &Task, cluster_url: &str) -> Result<()> {
    let own_url = format!("{cluster_url}{}", draft.path());
    ensure!(
        [&own_url, cluster_url].contains(&&*base_url(helper_url)?),
        "task {name:?} names the Helper {helper_url}, but this cluster is {own_url}"
    );
    Ok(())
}

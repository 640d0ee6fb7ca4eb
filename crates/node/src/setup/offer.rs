//! Agreeing on a task: the Leader proposes it, and hands the Helper an offer to review and accept.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use client::CollectorCredential;
use dap::{HpkeConfig, Role, Secret, Task, TaskId};
use serde::{Deserialize, Serialize};
use state::control::{HelperLink, TaskSettings};

use super::{TaskSpec, base_url, helper_address, new_token, task_file::check_task, task_name};
use crate::{
    admin::{Admin, api},
    files::{self, Access},
    token_hash,
};

const FORMAT: u32 = 1;

/// Everything that the two operators share about a task. It holds the verify key, so it is a secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Offer {
    format: u32,
    pub task: Task,
    verify_key: Secret,
    collector: HpkeConfig,
    pub max_report_age_secs: u64,
    pub expire_after_secs: u64,
    /// What the Leader presents to the Helper.
    #[serde(with = "files::token")]
    aggregator_token: Secret,
}

/// The other operator, as the Leader knows it.
#[derive(Clone, Debug)]
pub struct HelperPlan {
    /// The URL that the Helper's cluster was founded with.
    pub url: String,
    /// Base URLs to send jobs to in its place.
    pub addresses: Vec<String>,
    pub ca_pem: Option<String>,
}

/// A proposed task, and the files that were written for it.
#[derive(Debug, Serialize)]
pub struct Proposal {
    pub task: Task,
    pub fingerprint: String,
    /// For clients and the collector: the task's public parameters.
    pub task_file: PathBuf,
    /// For the Helper alone.
    pub offer_file: PathBuf,
    /// For the collector alone.
    pub collector_credential: PathBuf,
}

/// What two operators compare to know that they hold the same task, its verify key included.
pub fn fingerprint(settings: &TaskSettings) -> String {
    let TaskSettings { task, verify_key, collector, max_report_age_secs, expire_after_secs, .. } = settings;
    let shared = ("splitsum task 1", task, verify_key, collector, max_report_age_secs, expire_after_secs);
    let hash = digest(&SHA256, &postcard::to_stdvec(&shared).expect("a task is plain data"));
    hash.as_ref()[..16].chunks(4).map(hex::encode).collect::<Vec<_>>().join("-")
}

impl Offer {
    pub(super) fn new(
        spec: &TaskSpec,
        task: Task,
        verify_key: Secret,
        collector: HpkeConfig,
        aggregator_token: Secret,
    ) -> Self {
        let (max_report_age_secs, expire_after_secs) =
            (spec.max_report_age.as_secs(), spec.expire_after.as_secs());
        Self {
            format: FORMAT,
            task,
            verify_key,
            collector,
            max_report_age_secs,
            expire_after_secs,
            aggregator_token,
        }
    }

    pub fn read(path: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Versioned {
            format: Option<u32>,
        }
        let file = path.display();
        let format = files::read_json::<Versioned>(path)?.format;
        let format = format.with_context(|| {
            format!("{file} is not an offer: ask the Leader for the file named *.offer.json")
        })?;
        ensure!(
            format == FORMAT,
            "{file} has offer format {format}, and this splitsum reads format {FORMAT}"
        );
        let offer: Self = files::read_json(path)?;
        check_task(&offer.task).with_context(|| file.to_string())?;
        Ok(offer)
    }

    pub fn fingerprint(&self) -> String {
        fingerprint(&self.for_helper())
    }

    fn for_helper(&self) -> TaskSettings {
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

    pub(super) fn for_leader(
        &self,
        spec: &TaskSpec,
        collector_token: &Secret,
        urls: Vec<String>,
        ca_pem: Option<String>,
    ) -> TaskSettings {
        TaskSettings {
            collect_early: spec.collect_early,
            tokens: vec![token_hash(collector_token.expose())],
            helper: Some(HelperLink { token: self.aggregator_token.clone(), urls, ca_pem }),
            ..self.for_helper()
        }
    }
}

/// Adds a task to the Leader, and writes its public file and its offer in `out`. The collector's
/// credential is made unless its file exists.
///
/// The secrets are on disk before the cluster hears of them, and a second run takes them up again. So a
/// run that was cut short can be repeated.
pub async fn propose(
    admin: &Admin,
    spec: &TaskSpec,
    helper: &HelperPlan,
    out: &Path,
    collector_credential: &Path,
) -> Result<Proposal> {
    ensure!(
        spec.agreed.is_none(),
        "task {:?} has [task.agreed], so add it with `splitsum task import`",
        spec.name
    );
    let cluster = admin.call(&api::Describe {}).await?;
    ensure!(cluster.role == Role::Leader, "this profile is a Helper's, and only the Leader proposes a task");
    let with_path = |url: &String| anyhow::Ok(base_url(url)? + spec.dap.path());
    let (leader_url, helper_url) = (with_path(&cluster.url)?, with_path(&helper.url)?);
    let addresses =
        helper.addresses.iter().map(|address| helper_address(address, &helper_url)).collect::<Result<_>>()?;
    ensure!(
        leader_url != helper_url,
        "{} is this cluster's own URL, and the Helper must be another",
        helper.url
    );

    task_name::check_distinct(&spec.name, cluster.tasks.iter().map(|info| &info.task))
        .with_context(|| format!("task {:?}", spec.name))?;

    let [task_file, offer_file] =
        ["task", "offer"].map(|kind| out.join(format!("{}.{kind}.json", spec.file_stem())));
    let earlier = offer_file.exists().then(|| Offer::read(&offer_file)).transpose()?;
    let is_taken = cluster.tasks.iter().any(|other| other.task.name == spec.name);
    ensure!(
        earlier.is_some() || !is_taken,
        "the cluster already has a task named {:?}, and a task never changes",
        spec.name
    );
    if earlier.is_none() && !collector_credential.exists() {
        files::write_json(collector_credential, &CollectorCredential::generate(), Access::Private)?;
    }
    let collector: CollectorCredential = files::read_json(collector_credential)?;
    let (id, verify_key, token) = match &earlier {
        Some(offer) => (offer.task.id, offer.verify_key.clone(), offer.aggregator_token.clone()),
        None => (
            TaskId(rand::random()),
            Secret::new(&rand::random::<[u8; 32]>()[..verify::verify_key_len(spec.dap)]),
            new_token(),
        ),
    };
    let offer =
        Offer::new(spec, spec.task(id, leader_url, helper_url), verify_key, collector.hpke_config(), token);
    ensure!(
        earlier.is_none_or(|earlier| earlier.fingerprint() == offer.fingerprint()),
        "{} offers {:?} with other parameters, and a task never changes: choose a new name",
        offer_file.display(),
        spec.name
    );
    files::write_json(&offer_file, &offer, Access::Private)?;
    admin
        .call(&api::AddTask(offer.for_leader(spec, collector.token(), addresses, helper.ca_pem.clone())))
        .await?;
    files::write_json(&task_file, &offer.task, Access::Public)?;
    let collector_credential = collector_credential.into();
    Ok(Proposal {
        fingerprint: offer.fingerprint(),
        task: offer.task,
        task_file,
        offer_file,
        collector_credential,
    })
}

/// Adds an offered task to the Helper, unless its batches could be smaller than `floor`.
pub async fn accept(admin: &Admin, offer: &Offer, floor: u64) -> Result<()> {
    let Task { name, min_batch_size, helper_url, draft, .. } = &offer.task;
    ensure!(
        *min_batch_size >= floor,
        "task {name:?} has min_batch_size {min_batch_size}, which is below the floor of {floor}"
    );
    let cluster = admin.call(&api::Describe {}).await?;
    ensure!(cluster.role == Role::Helper, "this profile is a Leader's, and only the Helper accepts a task");
    let own_url = cluster.url + draft.path();
    ensure!(
        base_url(helper_url)? == own_url,
        "task {name:?} names the Helper {helper_url}, but this cluster is {own_url}"
    );
    admin.call(&api::AddTask(offer.for_helper())).await
}

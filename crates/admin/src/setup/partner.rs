//! Making a standing agreement: the Leader proposes it, and hands the Helper one file to accept.

use std::path::{Path, PathBuf};

use aggregator::{token_hash, wire::agreement};
use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use dap::{HpkeConfig, Role, Secret};
use serde::{Deserialize, Serialize};
use state::control::{Agreement, Collector, HelperLink, Limits, Partner};
use transport::fingerprint::short_hash;

use super::{CollectorKey, Forgotten, HelperPlan, base_url, helper_address, new_token};
use crate::{
    Admin, api,
    files::{self, Access, LockedDir},
};

/// The version of the file's layout.
const FORMAT: u32 = 1;
const SECRET_BYTES: usize = 32;

/// The file that a Leader hands to a Helper, once. Every verify key follows from it, so it is a secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PartnerOffer {
    agreement_format: u32,
    /// The URL of the Leader's cluster.
    pub leader_url: String,
    /// That of the Helper's.
    pub helper_url: String,
    /// The keys to which results may be encrypted.
    pub collectors: Vec<HpkeConfig>,
    secret: Secret,
    /// The bearer token that the Leader presents to the Helper.
    #[serde(with = "files::token")]
    aggregator_token: Secret,
}

/// A short hash of an agreement's secret, URLs and collectors' keys, which the two operators compare.
pub fn agreement_fingerprint(
    Agreement { secret, leader_url, helper_url, collectors, .. }: &Agreement,
) -> String {
    let mut keys = Vec::from_iter(collectors.iter().map(|it| super::collector_fingerprint(&it.key)));
    keys.sort();
    keys.dedup();
    let shared = ("splitsum agreement 1", secret, leader_url, helper_url, keys);
    short_hash(digest(&SHA256, &postcard::to_stdvec(&shared).expect("an agreement is plain data")))
}

impl From<&CollectorKey> for Collector {
    fn from(public: &CollectorKey) -> Self {
        Self { key: public.hpke_config.clone(), token: Some(public.token_sha256) }
    }
}

impl PartnerOffer {
    /// Reads and checks the file.
    pub fn read(path: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Versioned {
            agreement_format: u32,
        }
        let file = path.display();
        ensure!(
            files::read_text(path)?.contains("agreement_format"),
            "{file} is not an agreement: ask the Leader for the file named *.agreement.json, which its `partner propose` \
             writes"
        );
        let format = files::read_json::<Versioned>(path)?.agreement_format;
        ensure!(
            format == FORMAT,
            "{file} has agreement format {format}, and this splitsum reads format {FORMAT}"
        );
        let mut offer: Self = files::read_json(path)?;
        ensure!(
            offer.secret.expose().len() == SECRET_BYTES,
            "{file}: secret: it must have {SECRET_BYTES} bytes"
        );
        for (key, url) in [("leader_url", &mut offer.leader_url), ("helper_url", &mut offer.helper_url)] {
            *url = base_url(url).with_context(|| format!("{file}: {key}"))?;
        }
        Ok(offer)
    }

    /// The [`agreement_fingerprint`] that both clusters will show.
    pub fn fingerprint(&self) -> String {
        agreement_fingerprint(&self.agreement())
    }

    fn agreement(&self) -> Agreement {
        Agreement {
            id: agreement::id_of(&self.secret),
            secret: self.secret.clone(),
            leader_url: self.leader_url.clone(),
            helper_url: self.helper_url.clone(),
            collectors: self
                .collectors
                .iter()
                .map(|key| Collector { key: key.clone(), token: None })
                .collect(),
            is_taskprov: false,
        }
    }

    /// Where [`propose_partner`] writes the file.
    pub fn path(out: &Path, name: &str) -> PathBuf {
        out.join(format!("{name}.agreement.json"))
    }
}

/// Adds a Helper to the Leader as the partner `name`, and writes the file for that Helper in `out`.
///
/// The secrets are on disk before the cluster hears of them, so a run that was cut short can be repeated. The file gets its proper
/// name only once the cluster has them.
pub async fn propose_partner(
    admin: &Admin,
    name: &str,
    helper: &HelperPlan,
    collectors: &[CollectorKey],
    out: &Path,
    forgotten: Forgotten,
) -> Result<PartnerOffer> {
    Partner::check_name(name)?;
    let _lock = LockedDir::new(out).await?;
    let api::Partners { role, url, partners } = admin.call(&api::ListPartners { name: None }).await?;
    ensure!(role == Role::Leader, "this profile is a Helper's, and only the Leader proposes an agreement");
    let helper_url = base_url(&helper.url)?;
    ensure!(url != helper_url, "{url} is this cluster's own URL, and the Helper must be another");
    let urls = helper.addresses.iter().map(|it| helper_address(it, &helper_url)).collect::<Result<_>>()?;

    let file = PartnerOffer::path(out, name);
    let staged = file.with_added_extension("new");
    let mut offer = PartnerOffer {
        agreement_format: FORMAT,
        leader_url: url,
        helper_url,
        collectors: collectors.iter().map(|it| it.hpke_config.clone()).collect(),
        secret: Secret::new(rand::random::<[u8; SECRET_BYTES]>()),
        aggregator_token: new_token(),
    };
    // A killed run's call may yet reach the cluster, so its secrets are taken up even if that has not happened.
    if let Some(path) = [&file, &staged].into_iter().find(|path| path.exists()) {
        let earlier = PartnerOffer::read(path)?;
        let again = PartnerOffer { secret: earlier.secret.clone(), ..offer.clone() };
        if again.fingerprint() == earlier.fingerprint() {
            offer = earlier;
        }
    }
    match partners.iter().find(|it| it.name == name) {
        Some(held) => ensure!(
            held.fingerprint == offer.fingerprint(),
            "the cluster already has another agreement with {name:?}: choose a new name, or see `splitsum partner \
             --help` for what can be changed"
        ),
        // The fingerprint covers the Leader's URL.
        None if file.exists()
            && PartnerOffer::read(&file)?.fingerprint() == offer.fingerprint()
            && admin.describe(api::TaskFilter::none()).await?.may_have_forgotten =>
        {
            ensure!(
                forgotten == Forgotten::BringBack,
                "{} is an agreement that this cluster does not have, and may have forgotten in a restore or a recovery. To \
                 bring it back, add --bring-back. For a new one, delete that file",
                file.display()
            );
        }
        // It may be another cluster's, and two Leaders must never share a secret.
        None => ensure!(
            !file.exists(),
            "{} is an agreement that this cluster does not have: delete it, or give another --out",
            file.display()
        ),
    }
    files::write_json(&staged, &offer, Access::Private)?;
    let call = api::AddPartner {
        name: name.into(),
        agreement: Some(Agreement {
            collectors: collectors.iter().map(Into::into).collect(),
            ..offer.agreement()
        }),
        limits: None,
        link: Some(HelperLink { token: offer.aggregator_token.clone(), urls, ca_pem: helper.ca_pem.clone() }),
        leader_token: None,
    };
    admin.call(&call).await?;
    files::rename(&staged, &file)?;
    Ok(offer)
}

/// Adds the Leader that has made `offer` to the Helper, as the partner `name`.
pub async fn accept_partner(admin: &Admin, offer: &PartnerOffer, name: &str, limits: Limits) -> Result<()> {
    let call = api::AddPartner {
        name: name.into(),
        agreement: Some(offer.agreement()),
        limits: Some(limits),
        link: None,
        leader_token: Some(token_hash(offer.aggregator_token.expose())),
    };
    admin.call(&call).await
}

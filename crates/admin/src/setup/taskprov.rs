//! Adding a Leader that provisions its tasks by [`dap::taskprov`].

use std::path::Path;

use aggregator::{token_hash, wire::agreement};
use anyhow::{Context, Result, ensure};
use dap::{Draft, Secret, taskprov::SECRET_BYTES};
use serde::Deserialize;
use state::control::{Agreement, Collector, Limits};

use super::{base_url, collector::decode_collector};
use crate::{Admin, api, files};

/// What the two operators have agreed by hand.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TaskprovFile {
    leader_url: String,
    verify_key_init: Secret,
    collector_hpke_config: Secret,
    #[serde(with = "files::token")]
    aggregator_token: Secret,
}

/// Adds the Leader that `file` describes to a Helper, as the partner `name`.
pub async fn add_taskprov_partner(admin: &Admin, name: &str, file: &Path, limits: Limits) -> Result<()> {
    let TaskprovFile { leader_url, verify_key_init: secret, collector_hpke_config, aggregator_token } =
        files::read_toml(file)?;
    let api::Partners { role, url: helper_url, .. } = admin.call(&api::ListPartners { name: None }).await?;
    ensure!(
        role == dap::Role::Helper,
        "this profile is a Leader's, and only a Helper takes tasks by taskprov"
    );
    ensure!(secret.expose().len() == SECRET_BYTES, "verify_key_init: it must have {SECRET_BYTES} bytes");
    let key = decode_collector(collector_hpke_config.expose()).context("collector_hpke_config")?;
    let leader_url = base_url(&leader_url).context("leader_url")?;
    let without_draft = leader_url.strip_suffix(Draft::V18.path()).filter(|base| base.ends_with('/'));
    let agreement = Agreement {
        id: agreement::id_of(&secret),
        secret,
        leader_url: without_draft.unwrap_or(&leader_url).into(),
        helper_url,
        collectors: vec![Collector { key, token: None }],
        is_taskprov: true,
    };
    let call = api::AddPartner {
        name: name.into(),
        agreement: Some(agreement),
        limits: Some(limits),
        link: None,
        leader_token: Some(token_hash(aggregator_token.expose())),
    };
    admin.call(&call).await
}

//! Control, as version 7 stores it.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
};

use dap::Time;
use serde::{Deserialize, Serialize};

use crate::{
    TaskKey,
    control::{EarlyEpochs, ExposedCopy, Founded, HelperConfig, OwnReport, PartnerKey, TokenHash},
    format::v6::control::ControlV6,
};

/// All but the first field are empty until the cluster is founded.
#[derive(Default, Serialize, Deserialize)]
pub struct ControlV7 {
    earlier: Option<ControlV6>,
    own_reports: BTreeMap<TaskKey, OwnReport>,
    helper_configs: BTreeMap<PartnerKey, Vec<HelperConfig>>,
    replaced_tokens: BTreeSet<TokenHash>,
    backups_outdated_at: u64,
    early_epochs: EarlyEpochs,
    exposed_copies: BTreeMap<PartnerKey, ExposedCopy>,
    generations: BTreeMap<TaskKey, BTreeMap<[u8; 8], Time>>,
}

impl From<Founded> for ControlV7 {
    fn from(mut live: Founded) -> Self {
        Self {
            own_reports: take(&mut live.own_reports),
            helper_configs: take(&mut live.helper_configs),
            replaced_tokens: take(&mut live.replaced_tokens),
            backups_outdated_at: live.backups_outdated_at,
            early_epochs: take(&mut live.early_epochs),
            exposed_copies: take(&mut live.exposed_copies),
            generations: take(&mut live.generations),
            earlier: Some(live.into()),
        }
    }
}

impl From<ControlV7> for Option<Founded> {
    fn from(stored: ControlV7) -> Self {
        Some(Founded {
            own_reports: stored.own_reports,
            helper_configs: stored.helper_configs,
            replaced_tokens: stored.replaced_tokens,
            backups_outdated_at: stored.backups_outdated_at,
            early_epochs: stored.early_epochs,
            exposed_copies: stored.exposed_copies,
            generations: stored.generations,
            ..stored.earlier?.into()
        })
    }
}

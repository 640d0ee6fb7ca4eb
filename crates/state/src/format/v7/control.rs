//! Control, as version 7 stores it.

use std::{
    borrow::Cow::Owned,
    collections::{BTreeMap, BTreeSet},
};

use dap::Time;
use serde::{Deserialize, Serialize};

use crate::{
    TaskKey,
    control::{EarlyEpochs, ExposedCopy, Founded, HelperConfig, OwnReport, PartnerKey, TokenHash},
    format::Stored,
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

impl From<&Founded> for ControlV7 {
    fn from(state: &Founded) -> Self {
        let live = state.stored();
        Self {
            own_reports: live.own_reports.into_owned(),
            helper_configs: live.helper_configs.into_owned(),
            replaced_tokens: live.replaced_tokens.into_owned(),
            backups_outdated_at: live.backups_outdated_at.into_owned(),
            early_epochs: live.early_epochs.into_owned(),
            exposed_copies: live.exposed_copies.into_owned(),
            generations: live.generations.into_owned(),
            earlier: Some(state.into()),
        }
    }
}

impl From<ControlV7> for Option<Founded> {
    fn from(stored: ControlV7) -> Self {
        Some(stored.earlier?.with(Stored {
            own_reports: Owned(stored.own_reports),
            helper_configs: Owned(stored.helper_configs),
            replaced_tokens: Owned(stored.replaced_tokens),
            backups_outdated_at: Owned(stored.backups_outdated_at),
            early_epochs: Owned(stored.early_epochs),
            exposed_copies: Owned(stored.exposed_copies),
            generations: Owned(stored.generations),
            ..Stored::default()
        }))
    }
}

//! Control, as version 7 stores it.

use std::collections::{BTreeMap, BTreeSet};

use dap::Time;

use crate::{
    TaskKey,
    control::{EarlyEpochs, ExposedCopy, Founded, HelperConfig, OwnReport, PartnerKey, TokenHash},
    format::{Stored, control::layout, v6::control::ControlV6},
};

layout! {
    /// All but the first field are empty until the cluster is founded.
    #[derive(Default)]
    ControlV7 {
        Option<ControlV6>;
        own_reports: BTreeMap<TaskKey, OwnReport>,
        helper_configs: BTreeMap<PartnerKey, Vec<HelperConfig>>,
        replaced_tokens: BTreeSet<TokenHash>,
        backups_outdated_at: u64,
        early_epochs: EarlyEpochs,
        exposed_copies: BTreeMap<PartnerKey, ExposedCopy>,
        generations: BTreeMap<TaskKey, BTreeMap<[u8; 8], Time>>,
    }
}

impl From<&Founded> for ControlV7 {
    fn from(live: &Founded) -> Self {
        Self::of(Some(live.into()), live.stored())
    }
}

impl From<ControlV7> for Option<Founded> {
    fn from(stored: ControlV7) -> Self {
        let mut live = Stored::default();
        Some(stored.put_into(&mut live)?.with(live))
    }
}

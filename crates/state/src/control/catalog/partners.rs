//! Partners: the other operators that this cluster runs tasks with.
//!
//! Every task belongs to one partner, whose record holds what is true of that operator and not of any one task. A Leader can
//! write any URL in an offer, so nothing groups tasks by itself: a task that is offered or imported gets a partner of its
//! own. A partner with a name has many tasks: under an [agreement](super::agreements), or as a [group](super::groups).
//!
//! Format 5 keeps the same facts in each task's record, and `format::v5` converts between the two.

use dap::{Role, Time};
use serde::{Deserialize, Serialize};

use crate::control::{
    Agreement, ClusterMetadata, Declined, Founded, HelperKey, HelperLink, TaskRecord, TaskSettings, TokenHash,
};
use crate::{Capability, TaskKey, message::requests};

requests! {
    V1 Command SetHelperLink => Result<(), Declined>;
    V5 Command NoteHelperVouches => ();
    V6 Command DeclareSoftware => Result<(), Declined>;
}

handlers! { commands: set_helper_link, note_helper_vouches, declare_software; }

/// A partner, as this cluster numbers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartnerKey(pub u32);

impl PartnerKey {
    /// The partners that have a name are numbered from here on, beyond every task's key.
    pub const FIRST_AGREED: Self = Self(u32::MAX - (1 << 20));

    /// Whether the partner has a name.
    pub fn is_named(self) -> bool {
        self >= Self::FIRST_AGREED
    }

    /// Whether a task's [own partner](TaskRecord::partner), which is never a group, has an agreement.
    pub fn has_agreement(self) -> bool {
        self.is_named()
    }

    /// The key of the partner that is made together with this task.
    pub(crate) fn made_for(task: TaskKey) -> Self {
        Self(task.0)
    }
}

/// What a partner runs. It is declared, and never inferred from a reply that a proxy could have made or stripped.
///
/// An offer or the operator sets it, and a MAC under a task's verify key raises it. Only the operator lowers it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Software {
    /// It is relied on for nothing beyond DAP.
    #[default]
    Other,
    /// It gives receipts and answers inquiries, or as a Leader asks for them.
    Splitsum,
}

impl std::str::FromStr for Software {
    type Err = &'static str;

    fn from_str(word: &str) -> Result<Self, Self::Err> {
        match word.trim().to_lowercase().as_str() {
            "splitsum" => Ok(Self::Splitsum),
            "other" => Ok(Self::Other),
            _ => Err("it must be \"splitsum\", or \"other\" for any other software"),
        }
    }
}

/// What this cluster knows of another operator.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Partner {
    /// What this cluster's operator calls it, unless it was made for one task.
    pub name: Option<String>,
    /// What the two have settled for all their tasks.
    pub agreement: Option<Agreement>,
    /// On a Helper, the limits of one that has a name.
    pub limits: Option<crate::control::Limits>,
    /// What it runs.
    pub software: Software,
    /// On a Leader, how to reach this Helper.
    pub link: Option<HelperLink>,
    /// On a Leader, the latest keys that this Helper has advertised, the oldest first.
    pub helper_keys: Vec<HelperKey>,
    /// Those that it has lost, and that no report waits for any longer.
    pub abandoned_keys: Vec<crate::control::KeyName>,
    /// On a Helper, the tokens that this Leader may show, the newest last.
    pub leader_tokens: Vec<TokenHash>,
    /// When it showed that this cluster has been restored from a copy, until the operator [accepts](crate::control::AcceptRestore) that.
    pub showed_restore_at: Option<Time>,
}

/// Changes how the Leader reaches a task's Helper.
#[derive(Debug, Serialize, Deserialize)]
pub struct SetHelperLink {
    /// One of that partner's tasks.
    pub task: TaskKey,
    /// The link that replaces its present one.
    pub link: HelperLink,
}

/// Records that a task's Helper has proved to run splitsum, unless its link has other addresses by now.
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteHelperVouches {
    /// The task whose Helper was tested.
    pub task: TaskKey,
    /// The [`HelperLink::urls`] that it was tested at.
    pub urls: Vec<String>,
}

/// Sets what a partner runs.
#[derive(Debug, Serialize, Deserialize)]
pub struct DeclareSoftware {
    /// The partner to change.
    pub partner: PartnerKey,
    /// What it runs from now on.
    pub software: Software,
}

impl Partner {
    /// Makes a partner of the parts of `settings` that concern the other operator, and takes those out.
    pub(crate) fn take_from(settings: &mut TaskSettings, role: Role) -> Self {
        let leader_tokens = match role {
            Role::Leader => Vec::new(),
            Role::Helper => std::mem::take(&mut settings.tokens),
        };
        Self { link: settings.helper.take(), leader_tokens, ..Self::default() }
    }

    /// Undoes [`Self::take_from`].
    pub(crate) fn put_into(&self, mut settings: TaskSettings) -> TaskSettings {
        settings.tokens.extend(&self.leader_tokens);
        TaskSettings { helper: self.link.clone(), ..settings }
    }

    /// Whether it is declared to run splitsum.
    pub fn is_splitsum(&self) -> bool {
        self.software == Software::Splitsum
    }
}

impl ClusterMetadata {
    /// The partner of a task, if there is such a task.
    pub fn partner_of(&self, task: TaskKey) -> Option<&Partner> {
        self.partners.get(&self.tasks.get(&task)?.partner)
    }

    /// The name of a task's partner or, if that has none, its URL.
    pub fn partner_title(&self, record: &TaskRecord) -> String {
        let task = &record.settings.task;
        let url = if self.identity.role == Role::Leader { &task.helper_url } else { &task.leader_url };
        self.partners[&record.owner()].name.clone().unwrap_or_else(|| task.cluster_of(url).into())
    }

    pub(in crate::control) fn partner_of_mut(&mut self, task: TaskKey) -> Option<&mut Partner> {
        self.partners.get_mut(&self.tasks.get(&task)?.partner)
    }

    /// A task's settings as a command carries them, with its partner's link or tokens.
    pub fn settings_of(&self, record: &TaskRecord) -> TaskSettings {
        self.partners[&record.partner].put_into(record.settings.clone())
    }
}

impl Founded {
    fn set_helper_link(&mut self, SetHelperLink { task, link }: SetHelperLink) -> Result<(), Declined> {
        let is_declared = self.metadata.format.has(Capability::Partners);
        let partner = self.change_metadata().partner_of_mut(task).filter(|partner| partner.link.is_some());
        let partner = partner.ok_or_else(|| Declined("this cluster does not lead that task".into()))?;
        partner.link = Some(link);
        if !is_declared {
            partner.software = Software::Other;
        }
        Ok(())
    }

    fn note_helper_vouches(&mut self, NoteHelperVouches { task, urls }: NoteHelperVouches) {
        let link = self.metadata.partner_of(task).and_then(|partner| partner.link.as_ref());
        if link.is_some_and(|link| link.urls == urls) {
            self.raise_software(task, Software::Splitsum);
        }
    }

    /// Sets what a task's partner runs, unless that would lower it.
    pub(super) fn raise_software(&mut self, task: TaskKey, software: Software) {
        if self.metadata.partner_of(task).is_some_and(|partner| partner.software < software) {
            self.change_metadata().partner_of_mut(task).expect("it was just found").software = software;
        }
    }

    fn declare_software(
        &mut self,
        DeclareSoftware { partner, software }: DeclareSoftware,
    ) -> Result<(), Declined> {
        let is_lowered = partner.has_agreement() && software == Software::Other;
        Declined::unless(!is_lowered, "only splitsum makes agreements, and this partner has one")?;
        let partner = self.change_metadata().partners.get_mut(&partner);
        partner.ok_or_else(|| Declined("there is no such partner".into()))?.software = software;
        Ok(())
    }
}

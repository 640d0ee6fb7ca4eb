//! Standing agreements, under which a Leader [launches](super::launches) tasks with no step by the Helper's operator.
//!
//! Only an operator's own admin calls lead to these commands. Nothing that a partner sends does.

use std::num::NonZeroU32;

use dap::{Epsilon, HpkeConfig, Role, Secret};
use serde::{Deserialize, Serialize};
use serde_with::As;

use crate::control::{
    Bearer, ClusterMetadata, Declined, Founded, HelperLink, Identity, Partner, PartnerKey, Policy, Software,
    TokenHash,
};
use crate::{Capability, TaskKey, format::StoredLayout, message::requests};

requests! {
    V6 Command AddPartner => Result<PartnerKey, Declined>;
    V6 Command ChangePartner => Result<(), Declined>;
    V6 Command MoveTask => Result<(), Declined>;
}

handlers! { commands: add_partner, change_partner, move_task; }

/// Names an agreement between its two operators. It follows from the secret, and shows nothing of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AgreementId(pub [u8; 16]);

/// What two operators have settled once, for all their tasks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Agreement {
    /// Its name on the wire.
    pub id: AgreementId,
    /// Each task's ID and verify key follow from this, and so does the MAC of each message.
    pub secret: Secret,
    /// The URL of the Leader's cluster, without a draft's path.
    pub leader_url: String,
    /// The Helper's, likewise.
    pub helper_url: String,
    /// Those to whom a new task's results may be encrypted.
    pub collectors: Vec<Collector>,
    /// Its Leader launches tasks by [`dap::taskprov`], and not by splitsum's own messages.
    pub is_taskprov: bool,
}

/// One of an agreement's collectors.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Collector {
    /// Its public key.
    #[serde(with = "As::<StoredLayout>")]
    pub key: HpkeConfig,
    /// On the Leader, the token that each new task takes from it.
    pub token: Option<TokenHash>,
}

/// The limits within which a Helper takes one partner's tasks and reports. The cluster's own [`Policy`] applies too.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Limits {
    /// The least `min_batch_size`.
    pub min_batch_size: u64,
    /// If this is set, a task must have noise, with no larger an epsilon.
    #[serde(with = "As::<Option<StoredLayout>>")]
    pub max_epsilon: Option<Epsilon>,
    /// The most tasks that have not ended.
    pub max_tasks: u32,
    /// The largest upload of one report.
    pub max_report_bytes: u32,
    /// The most reports a second, over all its tasks.
    pub max_rate: Option<NonZeroU32>,
    /// It gets no job verified, no share and no new task.
    pub is_suspended: bool,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            min_batch_size: Policy::DEFAULT_FLOOR,
            max_epsilon: None,
            max_tasks: 1000,
            max_report_bytes: 100_000,
            max_rate: None,
            is_suspended: false,
        }
    }
}

/// Adds a partner that has a name. Asking again changes nothing, whatever has been changed since.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddPartner {
    /// What this cluster's operator calls it.
    pub name: String,
    /// What the two have agreed. Without that, the partner is a [group](crate::control::PutTaskIn).
    pub agreement: Option<Agreement>,
    /// On the Helper only.
    pub limits: Option<Limits>,
    /// On the Leader, how to reach the Helper.
    pub link: Option<HelperLink>,
    /// On the Helper, the token that the Leader shows.
    pub leader_token: Option<TokenHash>,
}

/// Changes the partner that has this name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangePartner {
    /// Its name.
    pub partner: String,
    /// What to change.
    pub change: PartnerChange,
}

/// What a [`ChangePartner`] does. Collectors, and limits on tasks, apply only to those that are launched later.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PartnerChange {
    /// Sets [`Limits::min_batch_size`].
    MinBatchSize(u64),
    /// Sets [`Limits::max_epsilon`].
    MaxEpsilon(#[serde(with = "As::<Option<StoredLayout>>")] Option<Epsilon>),
    /// Sets [`Limits::max_tasks`].
    MaxTasks(u32),
    /// Sets [`Limits::max_report_bytes`].
    MaxReportBytes(u32),
    /// Sets [`Limits::max_rate`].
    MaxRate(Option<NonZeroU32>),
    /// Sets [`Limits::is_suspended`].
    Suspended(bool),
    /// Sets [`Agreement::collectors`].
    Collectors(Vec<Collector>),
    /// Sets [`Partner::link`].
    Link(HelperLink),
    /// Removes a partner that has no task.
    Remove,
}

/// Gives a task to the partner that has this name. If that has an agreement, its link or tokens then apply to the task.
#[derive(Debug, Serialize, Deserialize)]
pub struct MoveTask {
    /// The task.
    pub task: TaskKey,
    /// The partner's name.
    pub to: String,
}

impl Collector {
    /// The refusal of a file from before a rotation.
    pub const STALE_TOKEN: &str = "a collector's token is not the one in force: `key new-collector CREDENTIAL` writes its \
                                   public file anew, and only `key rotate-collector` changes a token";
}

impl Agreement {
    /// The most collectors that one may have.
    pub const MAX_COLLECTORS: usize = 64;

    /// Whether `task` names the operators of this agreement.
    pub(super) fn has_operators_of(&self, task: &dap::Task) -> bool {
        let is_at = |url: &str, base: &str| task.cluster_of(url) == base.trim_end_matches('/');
        is_at(&task.leader_url, &self.leader_url) && is_at(&task.helper_url, &self.helper_url)
    }
}

impl Partner {
    /// The refusal of a name that no partner has.
    pub fn unknown(name: &str) -> Declined {
        Declined(format!("no partner is named {name:?}: see `splitsum partner list`"))
    }

    /// Refuses a name that could be mistaken for another, or that would need quotes in a command or a file's name.
    pub fn check_name(name: &str) -> Result<(), Declined> {
        let is_plain = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit();
        let fits = name.len() <= 64
            && name.starts_with(is_plain)
            && name.chars().all(|c| is_plain(c) || "-_.".contains(c));
        let cause = "a partner's name has up to 64 of a-z, 0-9, '-', '_' and '.', and begins with a letter or a digit";
        Declined::unless(fits, cause)
    }
}

fn check_collectors(collectors: &[Collector], role: Role) -> Result<(), Declined> {
    Declined::unless(
        (1..=Agreement::MAX_COLLECTORS).contains(&collectors.len()),
        format_args!("an agreement has 1 to {} collectors", Agreement::MAX_COLLECTORS),
    )?;
    Declined::unless(
        role == Role::Helper || collectors.iter().all(|it| it.token.is_some()),
        "a Leader needs each collector's token",
    )
}

impl ClusterMetadata {
    /// The partners that have a name, and so may have many tasks.
    pub fn named_partners(&self) -> impl Iterator<Item = (PartnerKey, &Partner)> {
        self.partners.range(PartnerKey::FIRST_AGREED..).map(|(&key, partner)| (key, partner))
    }

    /// The partner that has this name.
    pub fn partner_named(&self, name: &str) -> Result<(PartnerKey, &Partner), Declined> {
        let found = self.named_partners().find(|(_, partner)| partner.name.as_deref() == Some(name));
        found.ok_or_else(|| Partner::unknown(name))
    }

    /// A task's name, after its partner's and a slash if that has one.
    pub fn title_of(&self, task: TaskKey) -> Option<String> {
        let record = self.tasks.get(&task)?;
        let name = &record.settings.task.name;
        Some(
            self.partners
                .get(&record.owner())?
                .name
                .as_ref()
                .map_or(name.clone(), |partner| format!("{partner}/{name}")),
        )
    }

    fn check_agreement(&self, agreement: &Agreement) -> Result<(), Declined> {
        let Identity { role, url: own_url, .. } = &self.identity;
        check_collectors(&agreement.collectors, *role)?;
        let url = if *role == Role::Leader { &agreement.leader_url } else { &agreement.helper_url };
        Declined::unless(
            url == own_url,
            format_args!("the agreement names {url}, but this cluster is {own_url}"),
        )?;
        // Such a task's ID follows from its public parameters, so only the URL keeps one partner from taking another's.
        let mut others = self.named_partners().filter_map(|(_, it)| it.agreement.as_ref());
        let is_rival = |other: &Agreement| {
            other.is_taskprov && other.leader_url == agreement.leader_url && other.id != agreement.id
        };
        Declined::unless(
            !agreement.is_taskprov || !others.any(is_rival),
            "another taskprov partner has that leader_url",
        )
    }

    /// The agreement that has this ID, and whose it is.
    pub fn agreement(&self, id: AgreementId) -> Option<(PartnerKey, &Agreement)> {
        self.named_partners()
            .find_map(|(key, partner)| Some((key, partner.agreement.as_ref().filter(|it| it.id == id)?)))
    }
}

impl Founded {
    fn add_partner(&mut self, command: AddPartner) -> Result<PartnerKey, Declined> {
        let AddPartner { name, agreement, limits, link, leader_token } = command;
        let (leads, is_agreed) = (self.metadata.identity.role == Role::Leader, agreement.is_some());
        Partner::check_name(&name)?;
        Declined::unless(
            [link.is_some(), leader_token.is_some(), limits.is_some()]
                == [leads && is_agreed, !leads && is_agreed, !leads],
            "this is for the other operator: only a Helper has limits, and only a Leader has a link",
        )?;
        let namesake = self.metadata.partner_named(&name).ok().map(|(key, _)| key);
        if let Some(agreement) = &agreement {
            self.metadata.check_agreement(agreement)?;
            if let Some((key, _)) = self.metadata.agreement(agreement.id) {
                let held = self.metadata.partners[&key].name.as_deref().unwrap_or_default();
                let cause = format!("the cluster already has this agreement, with the partner {held:?}");
                return Declined::unless(namesake == Some(key), cause).map(|()| key);
            }
        } else if let Some(key) = namesake.filter(|key| self.metadata.partners[key].agreement.is_none()) {
            return Ok(key);
        }
        Declined::unless(namesake.is_none(), format_args!("another partner is named {name:?}"))?;
        self.check_not_replaced(agreement.iter().flat_map(|it| &it.collectors).flat_map(|it| &it.token))?;
        let next = self.metadata.partners.last_key_used().map_or(Some(0), |last| last.0.checked_add(1));
        let next = next.ok_or_else(|| Declined("the cluster has had too many agreements".into()))?;
        let key = PartnerKey(next).max(PartnerKey::FIRST_AGREED);
        let partner = Partner {
            name: Some(name),
            software: match &agreement {
                Some(agreement) if !agreement.is_taskprov => Software::Splitsum,
                _ => Software::Other,
            },
            agreement,
            limits,
            link,
            leader_tokens: Vec::from_iter(leader_token),
            ..Partner::default()
        };
        self.change_metadata().partners.insert(key, partner);
        Ok(key)
    }

    fn change_partner(&mut self, ChangePartner { partner, change }: ChangePartner) -> Result<(), Declined> {
        let (key, partner) = self.metadata.partner_named(&partner)?;
        let mut partner = partner.clone();
        let agreement = partner.agreement.as_mut();
        let agreement =
            agreement.ok_or_else(|| Declined("it has no agreement, so each of its tasks has its own".into()));
        let limits = partner.limits.as_mut().ok_or_else(|| Declined("only the Helper sets limits".into()));
        match change {
            PartnerChange::MinBatchSize(least) => limits?.min_batch_size = least,
            PartnerChange::MaxEpsilon(most) => limits?.max_epsilon = most,
            PartnerChange::MaxTasks(most) => limits?.max_tasks = most,
            PartnerChange::MaxReportBytes(most) => limits?.max_report_bytes = most,
            PartnerChange::MaxRate(most) => limits?.max_rate = most,
            PartnerChange::Suspended(is_suspended) => limits?.is_suspended = is_suspended,
            PartnerChange::Collectors(collectors) => {
                check_collectors(&collectors, self.metadata.identity.role)?;
                self.check_not_replaced(collectors.iter().flat_map(|it| &it.token))?;
                let agreement = agreement?;
                Declined::unless(
                    !agreement.is_taskprov || collectors.len() == 1,
                    "taskprov has one collector",
                )?;
                agreement.collectors = collectors;
            }
            PartnerChange::Link(link) => {
                *partner.link.as_mut().ok_or_else(|| Declined("only the Leader has a link".into()))? = link;
            }
            PartnerChange::Remove => {
                let is_unused = self.metadata.tasks.owned_by(key).next().is_none();
                Declined::unless(is_unused, "the partner still has tasks")?;
                self.remove_partner(key, Bearer::Partner(key));
                return Ok(());
            }
        }
        self.change_metadata().partners.insert(key, partner);
        Ok(())
    }

    /// Keeps later tasks from taking the `older` tokens that this task's collector has had.
    pub(in crate::control) fn replace_collector_token(
        &mut self,
        task: TaskKey,
        older: &[TokenHash],
        token: TokenHash,
    ) {
        let metadata = &self.metadata;
        let (record, remembers) = (&metadata.tasks[&task], metadata.format.has(Capability::ReplacedTokens));
        if remembers && metadata.identity.role == Role::Leader {
            self.catalog.replaced_tokens.extend(older);
            self.catalog.replaced_tokens.remove(&token);
        }
        let mut stale = Vec::new();
        for (key, partner) in metadata.named_partners() {
            for (place, collector) in partner.agreement.iter().flat_map(|it| &it.collectors).enumerate() {
                if collector.token.is_some_and(|held| older.contains(&held))
                    && collector.key == record.settings.collector
                    && (key == record.partner || remembers)
                {
                    stale.push((key, place));
                }
            }
        }
        // Every rotation gives the task's own partner a new revision, as in format 6.
        self.change_metadata().partner_of_mut(task);
        for (key, place) in stale {
            let agreement = self.metadata.partners.get_mut(&key).and_then(|it| it.agreement.as_mut());
            agreement.expect("it was just found").collectors[place].token = Some(token);
        }
    }

    /// Refuses a collector's token that has been replaced, unless it is still some task's newest.
    pub(super) fn check_not_replaced<'a>(
        &self,
        tokens: impl IntoIterator<Item = &'a TokenHash>,
    ) -> Result<(), Declined> {
        let is_in_force =
            |token| self.metadata.tasks.values().any(|it| it.settings.tokens.last() == Some(token));
        let mut replaced = tokens.into_iter().filter(|token| self.catalog.replaced_tokens.contains(token));
        Declined::unless(replaced.all(is_in_force), Collector::STALE_TOKEN)
    }

    /// Removes a partner whose Leader, if it is one, is this `bearer`.
    pub(super) fn remove_partner(&mut self, key: PartnerKey, bearer: Bearer) {
        self.accept_restore_if_taskless(key);
        self.history.forget_partner(key);
        self.catalog.helper_configs.remove(&key);
        let metadata = self.change_metadata();
        metadata.partners.remove(&key);
        metadata.ownerships.leaders.remove(&key);
        metadata.grants.retain(|_, grant| grant.partner != Some(key));
        if metadata.identity.role == Role::Helper {
            metadata.lapsing.retain(|(of, _), _| *of != bearer);
        }
    }

    fn move_task(&mut self, MoveTask { task, to }: MoveTask) -> Result<(), Declined> {
        let (key, new) = self.metadata.partner_named(&to)?;
        let record = self.metadata.task(task)?;
        let (from, old) = (record.partner, &self.metadata.partners[&record.partner]);
        if from == key {
            return Ok(());
        } else if new.agreement.is_none() {
            record.check_may_be_grouped()?;
            self.change_task(task).group = Some(key);
            return Ok(());
        }
        Declined::unless(
            new.agreement.as_ref().is_some_and(|it| it.has_operators_of(&record.settings.task)),
            "the task names another Leader or Helper than that partner's agreement does",
        )?;
        Declined::unless(
            self.metadata.namesake(Some(key), &record.settings.task).is_none(),
            "that partner has another task of this name",
        )?;
        // These hold the task's reports and results back, and would not follow it.
        Declined::unless(
            old.showed_restore_at.is_none(),
            "the task is stopped because the cluster was restored: see `splitsum task recover --help`",
        )?;
        let mut new = new.clone();
        new.learn_keys_of(old, self.metadata.format);
        Declined::unless(
            old.lost_keys().all(|lost| new.lost_keys().any(|known| known == lost)),
            "the task's Helper has lost a key that its clients may hold, and that partner's record lacks it",
        )?;
        let was_own = old.name.is_none();
        self.stop_if_copy_was_missed(task, from, key);
        if was_own {
            self.remove_partner(from, Bearer::Task(task));
        }
        self.change_metadata().partners.insert(key, new);
        let record = self.change_task(task);
        (record.partner, record.group) = (key, None);
        Ok(())
    }
}

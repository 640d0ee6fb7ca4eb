//! The metrics that tell partners apart.

use std::collections::BTreeMap;

use state::{GroupId, GroupKind, TaskKey, control::PartnerKey, lane::ReadBacklogBytes};

use super::{Core, holders::Holder, metadata::MetadataCache};

/// The label of every partner that has none of its own. No name has brackets.
const OTHERS: &str = "(other)";

impl Core {
    /// Adds the bytes that wait in this node's replica of a lane to each partner's.
    pub(crate) async fn add_backlog(
        &self,
        cache: &MetadataCache,
        lane: GroupId,
        held: &mut BTreeMap<Holder, u64>,
    ) {
        for (task, bytes) in self.read_stale(lane, &ReadBacklogBytes).await.unwrap_or_default() {
            if let Some(record) = cache.metadata.tasks.get(&task) {
                *held.entry(Holder::of(record)).or_default() += bytes;
            }
        }
    }

    fn partner_label(&self, partner: Option<PartnerKey>) -> String {
        let name = self.cache().and_then(|cache| cache.metadata.partners.get(&partner?)?.name.clone());
        name.filter(|name| self.metrics.partner_labels.admit(name)).unwrap_or(OTHERS.into())
    }

    /// Notes the verdicts of a job that this node has finished.
    pub(crate) fn note_verdicts(
        &self,
        task: TaskKey,
        aggregated: u64,
        rejected: impl IntoIterator<Item = dap::Reason>,
    ) {
        let label =
            self.partner_label(self.cache().and_then(|it| Some(it.metadata.tasks.get(&task)?.owner())));
        let rejections = self.metrics.partner_rejected.with_label_values(&[&label]);
        self.metrics.partner_aggregated.with_label_values(&[&label]).inc_by(aggregated);
        self.losses.note_verdicts(task, aggregated, rejected.into_iter().inspect(|_| rejections.inc()));
    }

    /// Notes that a job has got 503 for its partner's quota or suspension.
    pub(crate) fn note_limited(&self, partner: PartnerKey) {
        self.metrics.partner_limited.with_label_values(&[&self.partner_label(Some(partner))]).inc();
    }

    /// The bytes that wait in the lanes which this node leads, by the label of their partner.
    pub async fn backlog_by_partner(&self) -> BTreeMap<String, u64> {
        let (mut held, mut labelled) = (BTreeMap::new(), BTreeMap::new());
        let Some(cache) = self.cache().filter(|it| it.metadata.named_partners().next().is_some()) else {
            return labelled;
        };
        for lane in self.env.groups.leading().into_iter().filter(|group| group.kind() == GroupKind::Lane) {
            self.add_backlog(&cache, lane, &mut held).await;
        }
        for (holder, bytes) in held {
            let partner = if let Holder::Named(partner) = holder { Some(partner) } else { None };
            *labelled.entry(self.partner_label(partner)).or_default() += bytes;
        }
        labelled
    }
}

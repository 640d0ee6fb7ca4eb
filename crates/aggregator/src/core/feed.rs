//! Brings a copy of the metadata up to date, from control or from another node.

use state::{
    Capability, GroupId, Request,
    control::{ClusterMetadata, Followed, MetadataChanges, ReadChanges, ReadMetadata},
};

use super::{Core, decode};
use crate::error::TransientError;

impl Core {
    /// Control's metadata as it is now, or `None` if that is the `known` one. From format 6 on, only changes are sent.
    pub async fn read_metadata(
        &self,
        known: Option<&ClusterMetadata>,
    ) -> Result<Option<ClusterMetadata>, TransientError> {
        let copy = match known {
            Some(known) if known.format.has(Capability::TaskTable) => known.clone(),
            Some(known) => return self.read(GroupId::CONTROL, &ReadMetadata { known: known.version }).await,
            None => match self.read(GroupId::CONTROL, &ReadMetadata::TO_BEGIN).await? {
                Some(head) if !head.is_whole() => head,
                whole => return Ok(whole),
            },
        };
        // The copy shows the format, which the cache may not yet.
        let ask = |query: ReadChanges| async move {
            let reply = self.env.groups.read(GroupId::CONTROL, query.encode().into(), self.group_timeout());
            decode::<ReadChanges>(GroupId::CONTROL, reply.await)
        };
        follow(copy, ask).await
    }
}

/// Asks for pages until `copy` is current. It is `None` if it was so from the start.
pub(crate) async fn follow<Page: Future<Output = Result<Option<MetadataChanges>, TransientError>>>(
    mut copy: ClusterMetadata,
    mut ask: impl FnMut(ReadChanges) -> Page,
) -> Result<Option<ClusterMetadata>, TransientError> {
    let mut has_begun_again = false;
    while let Some(page) = ask(copy.next_changes()).await? {
        match copy.follow(page) {
            Followed::Current => return Ok(Some(copy)),
            Followed::Behind => {}
            Followed::Astray if has_begun_again => {
                return Err(TransientError::local("the tasks that have come do not match their checksum"));
            }
            Followed::Astray => has_begun_again = true,
        }
    }
    Ok(None)
}

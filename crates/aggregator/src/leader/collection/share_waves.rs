//! Asks a Helper for the shares of many batches in one request, if it has said that it takes those.
//!
//! Such a request gives only shares. A batch that gets none [asks by itself](super::helper_share), as it would ask any other
//! Helper, and so learns what is wrong without holding up the others.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use state::control::{PartnerKey, ResultBody};

use crate::{
    core::{
        Core,
        metadata::KnownTask,
        waves::{MOST_REQUESTS, Waves, Way},
    },
    leader::peer::client::HelperClient,
    share::{NamedRequest, share_bytes},
    wire::{
        agreement::{MAX_TASKS, Question, ShareAsk},
        collector_key,
    },
};

/// The time between two requests to one partner during a round.
const GAP: Duration = Duration::from_millis(250);
/// How long each of the Helper's addresses has to answer. It outlasts an election there, and a slower Helper gets more time for
/// each batch by itself.
const TIMEOUT: Duration = Duration::from_secs(4);

const _: () = assert!(MOST_REQUESTS <= MAX_TASKS);

/// The requests that wait for their wave to a partner.
pub(crate) struct ShareWaves {
    helper: Arc<HelperClient>,
    waves: Waves<ToPartner>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct ToPartner(PartnerKey);

impl ShareWaves {
    pub(crate) fn new(helper: &Arc<HelperClient>) -> Self {
        Self { helper: helper.clone(), waves: Waves::default() }
    }

    /// Whether the task's batches can go in waves.
    pub(super) fn take(&self, task: &KnownTask) -> bool {
        share_bytes(task.dap()) <= ShareAsk::LONGEST_SHARE_BYTES
            && self.helper.takes_shares.lock().contains(&task.partner_key)
    }

    /// The share, if a wave has brought it.
    pub(super) async fn ask(&self, task: &KnownTask, request: &NamedRequest) -> Option<ResultBody> {
        let ask = ShareAsk {
            task: task.dap().id,
            request: request.encode(task.dap()).into(),
            collector_key: collector_key::name(&task.settings),
        };
        let share =
            self.waves.join(&self.helper, ToPartner(task.partner_key), (ask, share_bytes(task.dap())));
        share.await?.map(ResultBody::decode)
    }
}

impl AsRef<Core> for HelperClient {
    fn as_ref(&self) -> &Core {
        &self.core
    }
}

impl Way for ToPartner {
    type Sender = HelperClient;
    /// With the length of the share.
    type Request = (ShareAsk, usize);
    type Reply = Option<Bytes>;

    fn bytes((ask, share_bytes): &Self::Request) -> usize {
        ask.request.len() + share_bytes
    }

    fn gap(&self, _: &Core) -> Duration {
        GAP
    }

    async fn carry(&self, helper: &HelperClient, asks: Vec<Self::Request>) -> Vec<Option<Bytes>> {
        let count = asks.len();
        let shares = async {
            let cache = helper.core.cache()?;
            let question = Question::Shares(asks.into_iter().map(|(ask, _)| ask).collect());
            let shares = helper.ask_partner(cache.metadata.partners.get(&self.0)?, question, TIMEOUT).await;
            shares.ok().filter(|shares: &Vec<_>| shares.len() == count)
        };
        shares.await.unwrap_or_else(|| vec![None; count])
    }
}

//! The call that fetches the Helper's share of a collected batch again.

use std::time::Duration;

use admin::api;
use aggregator::leader::refetch;
use http::StatusCode;
use state::{
    GroupId,
    control::{Batch, FindResult, ReadBatch, SetSecondCopy},
};

use super::{ApiError, Outcome, Session};

/// How long the Helper has to repeat its share, which leaves the call time to store it.
const SHARE_TIMEOUT: Duration = Duration::from_secs(5);

impl Session<'_> {
    pub(super) async fn refetch(&self, call: api::RefetchShare) -> Outcome<api::RequestInfo> {
        let (task, _) = self.led_task(&call.task)?;
        let known = self.node.task(task).await?;
        let dated = known.dap().bucket_of(call.at);
        let find = FindResult { task, bucket: call.batch.map_or(dated, |batch| batch.part(dated)) };
        let no_result = || {
            ApiError(
                StatusCode::CONFLICT,
                "no collected batch holds that time, or has that --batch (see `ledger`)".into(),
            )
        };
        let interval = self.node.read(GroupId::CONTROL, &find).await?.ok_or_else(no_result)?;
        let body = match self.node.read(GroupId::CONTROL, &ReadBatch { task, interval }).await? {
            _ if call.undo => None,
            Ok(Some(Batch::Finished(result))) => {
                let body = refetch(self.leader()?.helper_client(), &known, &result, SHARE_TIMEOUT).await;
                Some(body.map_err(|error| {
                    ApiError(
                        StatusCode::CONFLICT,
                        format!("nothing was changed, since the Helper gives no share: {error}"),
                    )
                })?)
            }
            _ => return Err(no_result()),
        };
        self.propose_as_admin(&SetSecondCopy { task, interval, body }).await?;
        let [start, end] = [interval.start, interval.end].map(|edge| known.dap().start_of(edge));
        Ok(api::RequestInfo { batch: call.batch, start, end, sealed: true })
    }
}

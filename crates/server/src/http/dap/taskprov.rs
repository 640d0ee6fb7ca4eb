//! A Leader's request for a task that the Helper lacks, with a header that [describes](dap::taskprov) it.

use aggregator::{MetadataCache, helper::Helper, token_hash};
use dap::{Draft, Problem, ProblemType, TaskId};
use http::HeaderMap;
use state::control::Bearer;

use super::{DapEndpoint, Refusal, token};

impl DapEndpoint {
    /// Adds the task with this ID. The header is read only once the token has shown whose it is.
    pub(super) async fn provision(
        &self,
        helper: &Helper,
        cache: &MetadataCache,
        id: TaskId,
        headers: &HeaderMap,
    ) -> Result<(), Refusal> {
        let problem = |kind, cause: &str| Problem::new(Draft::V18, kind, format!("taskprov: {cause}"));
        let stranger =
            || problem(ProblemType::UnauthorizedRequest, "the token is no partner's").with_status(401);
        let token = token_hash(token(headers).ok_or_else(stranger)?);
        let mut partners =
            cache.metadata.named_partners().filter(|(_, it)| it.leader_tokens.contains(&token));
        let found = partners.find(|(_, it)| it.agreement.as_ref().is_some_and(|it| it.is_taskprov));
        let (partner, _) = found.ok_or_else(stranger)?;
        if !self.node.accepts_token(cache, Bearer::Partner(partner), token)? {
            return Err(stranger().into());
        }
        let _place = self.place_for(partner)?;
        let [header] = Vec::from_iter(headers.get_all(dap::taskprov::HEADER))[..] else {
            return Err(problem(ProblemType::InvalidMessage, "there are several headers").into());
        };
        let opt_out = |cause: &str| problem(ProblemType::InvalidTask, cause);
        let task = dap::taskprov::task_in(header.as_bytes()).map_err(|fault| opt_out(fault.0))?;
        if task.id != id {
            return Err(problem(ProblemType::InvalidMessage, "the header is that of another task ID").into());
        }
        task.check_id().map_err(opt_out)?;
        admin::setup::check_sum_fits(task.draft, &task.vdaf).map_err(|error| opt_out(&error.to_string()))?;
        Ok(helper.partners.opt_in(partner, task).await?.map_err(|declined| opt_out(&declined.0))?)
    }
}

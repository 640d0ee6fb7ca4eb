//! Tests a task's Helper from a Leader node, with requests that change nothing.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use dap::{Draft, HpkeConfig, JobId, Media, ProblemType, Time};
use futures::future::{join, join_all};
use http::{Method, Request, Response, header::DATE};
use state::control::{HelperLink, TaskSettings};

use super::{Outcome, Session, api};
use crate::{
    catalog::KnownTask,
    leader::peer::{Call, PeerError},
};

const TIMEOUT: Duration = Duration::from_secs(3);
/// Well within the five minutes by which a report may be early.
const MAX_SKEW_SECS: u64 = 60;

impl Session<'_> {
    pub(super) async fn check(&self, api::CheckTask { task }: api::CheckTask) -> Outcome<Vec<api::Finding>> {
        let (key, link) = self.led_task(&task)?;
        let task = self.node.task(key).await?;
        let urls =
            if link.urls.is_empty() { std::slice::from_ref(&task.dap().helper_url) } else { &link.urls };
        Ok(join_all(urls.iter().map(|url| self.check_address(&task, link, url))).await.concat())
    }

    async fn check_address(&self, task: &KnownTask, link: &HelperLink, url: &str) -> Vec<api::Finding> {
        let finding = |subject: &str, outcome: Result<String>| api::Finding {
            address: url.into(),
            subject: subject.into(),
            ok: outcome.is_ok(),
            detail: outcome.unwrap_or_else(|error| format!("{error:#}")).chars().take(400).collect(),
        };
        let (keys, job) = join(self.fetch_keys(task, link, url), self.send_empty_job(task, link, url)).await;
        match keys {
            Err(error) => vec![finding("address", Err(error))],
            Ok(response) => vec![
                finding("address", Ok("it answers".into())),
                finding("keys", check_keys(&response)),
                finding("clock", check_clock(&response, self.node.now())),
                finding("task", job),
            ],
        }
    }

    async fn fetch_keys(&self, task: &KnownTask, link: &HelperLink, url: &str) -> Result<Response<Bytes>> {
        let query = if task.dap().draft == Draft::V09 {
            format!("?task_id={}", task.dap().id)
        } else {
            String::new()
        };
        let request =
            Request::get(format!("{}/hpke_config{query}", url.trim_end_matches('/'))).body(Bytes::new())?;
        Ok(self.node.world.peer.send(link.ca_pem.as_deref(), request, TIMEOUT).await?)
    }

    /// A Helper calls an empty body invalid only after it has found the task and accepted the token.
    async fn send_empty_job(&self, task: &KnownTask, link: &HelperLink, url: &str) -> Result<String> {
        let helper = Some(HelperLink { urls: vec![url.into()], ..link.clone() });
        let task = &KnownTask { settings: TaskSettings { helper, ..task.settings.clone() }, ..task.clone() };
        let (method, resource) = match task.dap().draft {
            Draft::V09 => (Method::PUT, format!("aggregation_jobs/{}", JobId(rand::random()))),
            Draft::V18 => (Method::POST, "aggregation_jobs".into()),
        };
        let call =
            Call { task, method, resource, media: Media::JobRequest, body: Bytes::new(), timeout: TIMEOUT };
        match call.send(self.node).await {
            Err(PeerError::Refused(problem)) if problem.is(ProblemType::InvalidMessage) => {
                Ok("it knows the task and takes our token".into())
            }
            Err(PeerError::Refused(problem)) if problem.is(ProblemType::UnrecognizedTask) => {
                bail!("it does not know the task: has it accepted the offer?")
            }
            Err(PeerError::Refused(problem))
                if problem.is(ProblemType::UnauthorizedRequest) || matches!(problem.status, 401 | 403) =>
            {
                bail!("it refuses our token")
            }
            Err(error) => Err(error.into()),
            Ok(_) => bail!("it accepted an empty job, which no DAP Helper should"),
        }
    }
}

fn check_keys(response: &Response<Bytes>) -> Result<String> {
    ensure!(response.status().is_success(), "hpke_config answers {}", response.status());
    let configs = HpkeConfig::decode_list(response.body()).context("hpke_config")?;
    let usable = configs.iter().find(|config| verify::hpke::supports(config));
    Ok(format!(
        "it advertises key {}",
        usable.context("none of its keys has the cipher suite that DAP requires")?.id
    ))
}

fn check_clock(response: &Response<Bytes>, now: Option<Time>) -> Result<String> {
    let date =
        response.headers().get(DATE).and_then(|date| httpdate::parse_http_date(date.to_str().ok()?).ok());
    let Some((date, Time(now))) = date.zip(now) else { return Ok("not compared: it sends no Date".into()) };
    let theirs = date.duration_since(UNIX_EPOCH)?.as_secs();
    let (skew, side) = (theirs.abs_diff(now), if theirs < now { "behind" } else { "ahead of" });
    ensure!(skew <= MAX_SKEW_SECS, "it is {skew} s {side} ours");
    Ok("it is within a minute of ours".into())
}

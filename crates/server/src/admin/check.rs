//! Tests a task's Helper from a Leader node, with requests that count no report.

use std::time::Duration;

use admin::api;
use aggregator::{
    Node,
    leader::{Agreement, Call, PeerError, Prober, Purpose, addresses_of, usable_key},
    wire::test_job,
};
use anyhow::{Result, bail};
use bytes::Bytes;
use dap::{JobId, ProblemType, Time};
use futures::future::{join_all, join3};
use state::TaskKey;
use tokio::time::{Instant, sleep, timeout_at};

use super::{Outcome, Session};

/// How long the Helper has for each test.
const TIMEOUT: Duration = Duration::from_secs(3);
/// The pause before an empty job that was deferred is sent again.
const RESEND_AFTER: Duration = Duration::from_millis(100);
/// The subject of the finding that compares the operators' copies of the task.
const PARAMETERS: &str = "parameters";

impl Session<'_> {
    pub(super) async fn check(&self, api::CheckTask { task }: api::CheckTask) -> Outcome<Vec<api::Finding>> {
        let (key, _) = self.led_task(&task)?;
        let own_end = self.cache.metadata.tasks[&key].ends_at;
        let task = self.node.task(key).await?;
        let prober = Prober {
            client: self.leader()?.helper_client(),
            task: &task,
            now: self.now()?,
            timeout: TIMEOUT,
            is_patient: false,
        };
        let findings =
            join_all(addresses_of(&task).iter().map(|url| check_address(self.node, prober, url, own_end)))
                .await
                .concat();
        if findings.iter().any(|it| it.subject == PARAMETERS && !it.ok) {
            // That test needs this cluster's control, so its failure may be no fault of the Helper's.
            self.require_fresh()?;
        }
        Ok(findings)
    }

    /// Whether anything answers at any of the addresses of the task's Helper.
    pub(super) async fn reaches_helper(&self, task: TaskKey) -> Outcome<bool> {
        let task = self.node.task(task).await?;
        let prober = Prober {
            client: self.leader()?.helper_client(),
            task: &task,
            now: self.now()?,
            timeout: TIMEOUT,
            is_patient: false,
        };
        Ok(join_all(addresses_of(&task).iter().map(|url| prober.fetch_keys(url)))
            .await
            .iter()
            .any(Result::is_ok))
    }
}

async fn check_address(
    node: &Node,
    prober: Prober<'_>,
    url: &str,
    own_end: Option<Time>,
) -> Vec<api::Finding> {
    let finding = |subject: &str, outcome: Result<String>| api::Finding {
        address: url.into(),
        subject: subject.into(),
        ok: outcome.is_ok(),
        detail: outcome.unwrap_or_else(|error| format!("{error:#}")).chars().take(400).collect(),
    };
    // The test takes several requests, and the admin call must end before they could all time out.
    let test = tokio::time::timeout(TIMEOUT, prober.examine(url));
    let deadline = Instant::now() + TIMEOUT;
    let (keys, mut job, tested) = join3(prober.fetch_keys(url), send_empty_job(prober, url), test).await;
    let keys = match keys {
        Ok(keys) => keys,
        Err(error) => return vec![finding("address", Err(error))],
    };
    let too_slow =
        |_| PeerError::unavailable(format!("the Helper did not answer a test job within {TIMEOUT:?}"));
    let tested = tested.map_err(too_slow).flatten();
    if let Ok(finding) = &tested {
        // The lanes' own tests do the same, so a failure here costs nothing.
        _ = prober.record(finding).await;
        if job.as_ref().is_err_and(|it| matches!(it.downcast_ref(), Some(PeerError::Unavailable { .. }))) {
            job = timeout_at(deadline, send_after_restore(node, prober, url))
                .await
                .ok()
                .flatten()
                .unwrap_or(job);
        }
    }
    let stated_time = tested.as_ref().ok().and_then(|finding| finding.helper_time);
    let helper_time = stated_time.or_else(|| test_job::helper_time(keys.headers()));
    let is_known = job.is_ok();
    let mut findings = vec![
        finding("address", Ok("it answers".into())),
        finding("keys", usable_key(&keys).map(|key| format!("it advertises key {}", key.id))),
        finding("clock", check_clock(helper_time, prober.now)),
        finding("task", job),
    ];
    if is_known {
        let end = tested.as_ref().ok().and_then(|finding| finding.helper_end());
        let left_at = tested.as_ref().ok().and_then(|finding| prober.left_at(finding));
        if let Some(at) = left_at.filter(|&at| end.is_none_or(|end| at <= end)) {
            let is_awaited = tested.as_ref().is_ok_and(|finding| finding.awaits_answer);
            findings.push(finding(api::Finding::MOVE, check_move(at, is_awaited, own_end, prober.now)));
        } else if let Some(end) = end {
            findings.push(finding("end", check_end(end, own_end, prober.now)));
        }
        let agreement = tested.map_err(Into::into).and_then(|finding| check_parameters(finding.agreement));
        findings.push(finding(PARAMETERS, agreement));
    }
    findings
}

/// Sends the empty job until the Helper answers it, if either operator has been restored. The Helper defers each job until both have
/// heard of that, which the exchange may only just have told them.
async fn send_after_restore(node: &Node, prober: Prober<'_>, url: &str) -> Option<Result<String>> {
    loop {
        node.refresh().await.ok()?;
        let task = &*node.task(prober.task.key).await.ok()?;
        task.handshake.restores.own.or(task.handshake.restores.partners)?;
        match send_empty_job(Prober { task, ..prober }, url).await {
            Err(error) if matches!(error.downcast_ref(), Some(PeerError::Unavailable { .. })) => {
                sleep(RESEND_AFTER).await
            }
            outcome => return Some(outcome),
        }
    }
}

/// A Helper calls an empty body invalid only after it has found the task and accepted the token.
async fn send_empty_job(Prober { client, task, .. }: Prober<'_>, url: &str) -> Result<String> {
    let call = Call::job(task, JobId(rand::random()), Bytes::new(), TIMEOUT);
    match call.send_to(client, url, Purpose::Real).await.outcome {
        Err(error) if error.is_invalid_body() => Ok("it knows the task and takes our token".into()),
        Err(PeerError::Refused(problem)) if problem.is(ProblemType::UnrecognizedTask) => {
            bail!("it does not know the task: has it accepted the offer, and not deleted the task?")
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

fn check_parameters(agreement: Agreement) -> Result<String> {
    match agreement {
        Agreement::Confirmed(comparison) => Ok(describe_agreement(&comparison)),
        Agreement::Verified => Ok("it accepts a valid test report".into()),
        Agreement::Decrypted => Ok("it decrypts a test report; the verify keys cannot be compared".into()),
        Agreement::Unknown(why) => Ok(format!("not compared: {why}")),
        Agreement::Differs(difference) => bail!("{}", difference.what),
    }
}

fn describe_agreement(test_job::Comparison { differing, undescribed, .. }: &test_job::Comparison) -> String {
    let mut text = String::from("it holds the task as we do");
    if !differing.is_empty() {
        let names = Vec::from_iter(differing.iter().map(|&(name, _)| name));
        text += &format!(", apart from {}, which DAP-09 does not use", names.join(" and "));
    }
    if !undescribed.is_empty() {
        text += &format!("; not compared, since it runs an earlier release: {}", undescribed.join(", "));
    }
    text
}

fn check_end(helpers: Time, own: Option<Time>, now: Time) -> Result<String> {
    let left = helpers.minus(now.0).0;
    if helpers == Time(0) {
        bail!("it has withdrawn the task, so uploads are refused and nothing can be collected")
    } else if left == 0 {
        bail!("it has ended the task, so uploads are refused")
    } else if own.is_none_or(|own| own > helpers) {
        bail!("it ends the task in {left} s, and uploads are refused from then")
    }
    Ok("it ends the task no sooner than we do".into())
}

fn check_move(at: Time, is_awaited: bool, own_end: Option<Time>, now: Time) -> Result<String> {
    const WAY_BACK: &str = "To move it back, link a new token from the Helper's `splitsum task hand-over`";
    match at.minus(now.0).0 {
        0 if is_awaited => {
            bail!(
                "its hand-over waits until each of our nodes is up or removed, and uploads get 503 until then"
            )
        }
        0 => bail!("another Leader has taken the task over, so uploads are refused. {WAY_BACK}"),
        _ if own_end.is_some_and(|own| own <= at) => {
            Ok("another Leader takes the task over after our end".into())
        }
        left => bail!(
            "another Leader takes the task over in {left} s, and uploads are refused from then. {WAY_BACK}"
        ),
    }
}

fn check_clock(helper_time: Option<Time>, now: Time) -> Result<String> {
    let Some(helper_time) = helper_time else { return Ok("not compared: it sends no Date".into()) };
    match test_job::skew(helper_time, now) {
        Some(skew) => bail!("it is {skew}"),
        None => Ok("it is within a minute of ours".into()),
    }
}

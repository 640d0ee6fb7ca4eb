//! The status page. Its files hold nothing about the cluster: its script asks for that with the admin token.

use std::collections::{BTreeMap, BTreeSet};

use admin::{
    Admin, Profile, api,
    forecast::Forecast,
    status::{NODES_AT_ONCE, NodeStatus, Status},
};
use bytes::Bytes;
use dap::Secret;
use futures::{StreamExt, future::join3, stream};
use http::{Response, header};

use super::{ApiError, Outcome, Session};

/// The page's content security policy. Requiring trusted types while allowing none makes the browser refuse
/// any string that a script would parse as markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
    img-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

/// The page's file at this path, if there is one.
pub(super) fn file(path: &str) -> Option<Response<Bytes>> {
    let (media, text) = match path {
        "/" => ("text/html", include_str!("page/index.html")),
        "/icon.svg" => ("image/svg+xml", include_str!("page/icon.svg")),
        "/page.css" => ("text/css", include_str!("page/page.css")),
        "/page.js" => ("text/javascript", include_str!("page/page.js")),
        "/chart.js" => ("text/javascript", include_str!("page/chart.js")),
        "/call.js" => ("text/javascript", include_str!("page/call.js")),
        "/format.js" => ("text/javascript", include_str!("page/format.js")),
        "/task.js" => ("text/javascript", include_str!("page/task.js")),
        "/tasks.js" => ("text/javascript", include_str!("page/tasks.js")),
        "/dom.js" => ("text/javascript", include_str!("page/dom.js")),
        _ => return None,
    };
    let response = Response::builder()
        .header(header::CONTENT_TYPE, format!("{media}; charset=utf-8"))
        .header(header::CONTENT_SECURITY_POLICY, POLICY)
        .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
        .header(header::CACHE_CONTROL, "no-cache");
    Some(response.body(text.into()).expect("the headers are constants"))
}

impl Session<'_> {
    /// Gathers the whole cluster's status. A browser reaches only the node that served the page, so that node
    /// asks the others with the caller's token. The token is sent only to members' addresses, under the
    /// cluster's own authority.
    pub(super) async fn overview(
        &self,
        admin::status::ReadOverview { earlier }: admin::status::ReadOverview,
        token: &[u8],
    ) -> Outcome<admin::status::Overview> {
        let tasks = api::TaskFilter::none();
        let mut cluster = self.describe(api::DescribeWith { tasks }).await?;
        let members = std::mem::take(&mut cluster.members);
        let urls: Vec<_> = members.iter().map(|info| info.member.admin_url.clone()).collect();
        let ca = self.cache.metadata.authority.cert_pem.clone();
        let admin = Admin::new(Profile { urls: urls.clone(), token: Secret::new(token), ca })
            .map_err(ApiError::unavailable)?;
        let admin = &admin;
        let ask = |url: String| async move { admin.call_node(&url, &api::ReadRecent {}).await };
        let (nodes, recent, (backlog, read_at)) = join3(
            NodeStatus::ask_all(admin, members),
            stream::iter(urls).map(ask).buffered(NODES_AT_ONCE).collect::<Vec<_>>(),
            async {
                // The lanes that answer do so at once, however long a silent one is waited for.
                let read_at = self.endpoint.started.elapsed();
                (self.backlog(api::ReadBacklog {}).await, read_at)
            },
        )
        .await;
        let mut sums = BTreeMap::new();
        // An address at which another node answered would count that node twice.
        let answers = nodes.iter().zip(recent).filter(|(node, _)| node.health.is_some());
        for sample in answers.filter_map(|(_, samples)| samples.ok()).flatten() {
            sums.entry(sample.time).and_modify(|sum: &mut api::Sample| sum.add(&sample)).or_insert(sample);
        }
        // Some nodes may not have taken the newest sample yet.
        let now = cluster.time.unwrap_or_default();
        let recent = sums
            .into_values()
            .filter(|sample| sample.time.plus(2) <= now)
            .map(api::Sample::completed)
            .collect();
        // An alarm about a whole Helper names no task, and its advice needs one.
        let alarms = nodes.iter().flat_map(|node| &node.health).flat_map(|health| &health.alarms);
        for peer in
            BTreeSet::from_iter(alarms.filter(|it| it.task.is_none()).filter_map(|it| it.peer.clone()))
        {
            let mut all = self.cache.metadata.tasks.iter();
            let first = all.find(|(_, it)| it.settings.task.helper_url.split('/').nth(2) == Some(&peer));
            if let Some(from) = first.map(|(key, _)| key.0) {
                let tasks = api::TaskFilter { from, ..api::TaskFilter::first(1) };
                cluster.tasks.extend(self.describe(api::DescribeWith { tasks }).await?.tasks);
            }
        }
        let status = Status { tasks: Vec::new(), ..Status::new(cluster, nodes, backlog?) };
        let outlook = earlier.and_then(|(before, at)| {
            Some(Forecast::between(&before, &status.backlog, read_at.checked_sub(at)?, &status)?.to_string())
        });
        Ok(admin::status::Overview { status, answered_by: self.node.id, recent, read_at, outlook })
    }

    pub(super) async fn recent(&self, _: api::ReadRecent) -> Outcome<Vec<api::Sample>> {
        Ok(self.endpoint.samples.lock().iter().cloned().collect())
    }
}

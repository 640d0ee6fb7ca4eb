//! Joining a cluster: a new node trades an invitation for a number and certificates.

use std::{
    net::ToSocketAddrs,
    path::{Path, PathBuf},
};

use admin::{Admin, api, setup::Invitation};
use anyhow::{Context, Result, ensure};

use super::{NodePlan, folder::PendingNode};

/// Joins a node to the cluster, makes its folder in `dir`, and returns the path of its configuration.
pub async fn join(dir: &Path, Invitation(profile): &Invitation, plan: &NodePlan) -> Result<PathBuf> {
    let own = plan.listen.cluster.ip();
    ensure!(
        !own.is_loopback() || profile.urls.iter().any(|url| may_be_loopback(url)),
        "the host is the loopback address {own} on this machine, and the cluster's nodes are on others: give a host \
         at which they can reach this one"
    );
    let mut node = PendingNode::new(dir, plan).await?;
    // A join writes no data, so a repeat of it must never delete any.
    drop(node.data.take());
    let call = api::Join {
        member: plan.member.clone(),
        keys: node.public_keys(),
        format: Some(state::Format::LATEST.into()),
    };
    let joined = Admin::new(profile.clone())?.call(&call).await.context("cannot join")?;
    node.config.seeds = joined.seeds;
    let config = node.write_keys(joined.id, &profile.ca, &joined.certificates)?;
    crate::config::pins::write(&config.keys_dir, joined.id, &joined.pins)?;
    node.write_config()
}

/// False only if the host of `url` is known to have no loopback address.
fn may_be_loopback(url: &str) -> bool {
    let addresses = || url.parse::<http::Uri>().ok()?.authority()?.as_str().to_socket_addrs().ok();
    addresses().is_none_or(|mut addresses| addresses.any(|address| address.ip().is_loopback()))
}

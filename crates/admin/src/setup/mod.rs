//! The steps from a binary to a running task: found a cluster, [`invite`] nodes to it, then one operator
//! [`propose`]s a task and the other [`accept`]s it.

pub mod authority;
mod collector;
mod import;
mod invitation;
mod key_file;
mod offer;
pub mod task_file;
pub mod task_name;
mod terms;

use anyhow::{Context, Result, ensure};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use dap::Secret;

pub use self::{
    collector::{CollectorKey, CollectorPlan, collector_fingerprint, credential_with_token, make_collector},
    import::import,
    invitation::{Invitation, invite},
    key_file::read_keys,
    offer::{HelperPlan, Offer, Proposal, accept, fingerprint, propose},
    task_file::{TaskSpec, VdafSpec},
    terms::Terms,
};

/// A new bearer token.
pub fn new_token() -> Secret {
    Secret::new(BASE64_URL_SAFE_NO_PAD.encode(rand::random::<[u8; 32]>()))
}

/// Checks a URL that resources lie below, and ends it with a slash.
pub fn base_url(text: &str) -> Result<String> {
    let text = text.trim();
    let url: http::Uri = text.parse().with_context(|| format!("{text:?} is not a URL"))?;
    transport::http::check_url(&url)?;
    ensure!(!text.contains(['?', '#', '@']), "{text:?} must have no user name, query or fragment");
    Ok(format!("{}/", text.trim_end_matches('/')))
}

/// The base URL that stands for `helper_url` at another address: that address, with the URL's path.
pub fn helper_address(address: &str, helper_url: &str) -> Result<String> {
    let (address, helper_url) = (base_url(address)?, base_url(helper_url)?.parse::<http::Uri>()?);
    let host = address.strip_suffix(helper_url.path()).unwrap_or(address.trim_end_matches('/'));
    Ok(format!("{host}{}", helper_url.path()))
}

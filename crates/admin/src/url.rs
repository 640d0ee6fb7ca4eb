//! Base URLs: the addresses below which a cluster's resources lie. They are compared as text, so each is
//! normalised to end with one slash.

use anyhow::{Context, Result, ensure};

/// Validates and normalises a base URL. Plain `http://` is allowed only for loopback.
pub fn base_url(text: &str) -> Result<String> {
    let text = text.trim();
    let url: http::Uri = text.parse().with_context(|| format!("{text:?} is not a URL"))?;
    transport::http::check_url(&url)?;
    ensure!(!text.contains(['?', '#', '@']), "{text:?} must have no user name, query or fragment");
    Ok(format!("{}/", text.trim_end_matches('/')))
}

/// The base URL for reaching a Helper at `address` in place of `helper_url`: the host of the first, with the
/// path of the second.
pub fn helper_address(address: &str, helper_url: &str) -> Result<String> {
    let address = base_url(address)?;
    let helper_url: http::Uri = base_url(helper_url)?.parse()?;
    let host = address.strip_suffix(helper_url.path()).unwrap_or(address.trim_end_matches('/'));
    Ok(format!("{host}{}", helper_url.path()))
}

//! The forward proxy that the environment names.
//!
//! A user may count on it to hide this machine's address. So a setting that cannot be read fails each connection, where
//! `hyper-util` would connect directly. No message holds the setting, which may have a password.

use base64::{Engine, prelude::BASE64_STANDARD};
use http::{HeaderValue, Uri, uri::Authority};
use hyper_util::client::proxy::matcher::Matcher;

use crate::http::is_loopback;

/// A proxy that takes `CONNECT`.
pub(crate) struct Proxy {
    /// It has no account in it.
    pub url: Uri,
    pub authorization: Option<HeaderValue>,
}

impl Proxy {
    /// Reads `[http://][USER[:PASSWORD]@]HOST[:PORT][/]`. The account may hold any character, percent-encoded or not.
    fn parse(text: &str) -> Option<Self> {
        let (scheme, rest) = text.split_once("://").unwrap_or(("http", text));
        let (account, address) = rest.rsplit_once('@').unwrap_or(("", rest));
        let address: Authority = address.trim_end_matches('/').parse().ok()?;
        if !scheme.eq_ignore_ascii_case("http") || address.port().is_none() && address != address.host() {
            return None;
        }
        let authorization = (!account.is_empty()).then(|| {
            let mut pair = Vec::from_iter(percent_encoding::percent_decode_str(account));
            pair.extend((!account.contains(':')).then_some(b':'));
            let mut value = HeaderValue::try_from(format!("Basic {}", BASE64_STANDARD.encode(pair)))
                .expect("it is ASCII");
            value.set_sensitive(true);
            value
        });
        Some(Self { url: format!("http://{address}/").parse().ok()?, authorization })
    }
}

/// Which URLs are reached through which proxy.
pub(crate) struct ProxySettings {
    proxy: Result<Proxy, String>,
    /// It only knows the hosts in `NO_PROXY`.
    matcher: Matcher,
}

impl ProxySettings {
    /// There are none if no variable names a proxy. An empty one counts as unset.
    pub(crate) fn from_env() -> Option<Self> {
        let read = |name: &'static str| {
            let value = std::env::var_os(name)?.to_string_lossy().trim().to_owned();
            (!value.is_empty()).then_some((name, value))
        };
        let (name, url) =
            ["HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy"].into_iter().find_map(read)?;
        let (_, exceptions) = ["NO_PROXY", "no_proxy"].into_iter().find_map(read).unwrap_or_default();
        Some(Self::new(name, &url, &exceptions))
    }

    pub(crate) fn new(variable: &str, url: &str, exceptions: &str) -> Self {
        Self {
            proxy: Proxy::parse(url)
                .ok_or_else(|| format!("{variable} must have the form http://[USER:PASSWORD@]HOST:PORT")),
            matcher: Matcher::builder().all("http://proxy.invalid").no(exceptions).build_lossy(),
        }
    }

    /// The proxy for `url`, or why it cannot be used. No proxy has this machine's loopback interface.
    pub(crate) fn proxy_for(&self, url: &Uri) -> Option<&Result<Proxy, String>> {
        (!is_loopback(url) && self.matcher.intercept(url).is_some()).then_some(&self.proxy)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_account_reaches_the_proxy_as_it_was_meant_and_is_not_in_its_url() {
        for (text, account) in [
            ("proxy:3128/", None),
            (r"HTTP://CORP\ann:s3^c/r#t@proxy:3128", Some(r"CORP\ann:s3^c/r#t")),
            ("http://ann@corp.example:s%33cret@proxy:3128/", Some("ann@corp.example:s3cret")),
            ("ann@proxy:3128", Some("ann:")),
        ] {
            let Proxy { url, authorization } = Proxy::parse(text).unwrap();
            let sent = authorization.map(|value| BASE64_STANDARD.decode(&value.as_bytes()[6..]).unwrap());
            assert_eq!(
                (&*url.to_string(), sent.as_deref()),
                ("http://proxy:3128/", account.map(str::as_bytes))
            );
        }
    }

    #[test]
    fn a_setting_that_cannot_be_read_fails_every_host_but_the_exceptions() {
        for text in ["socks5://proxy:1080", "htp://proxy", "http://ann:s3cret", "\"http://proxy\"", "a b"] {
            let settings = ProxySettings::new("HTTPS_PROXY", text, "near.example");
            assert!(
                matches!(settings.proxy_for(&Uri::from_static("https://far.example/")), Some(Err(_))),
                "{text}"
            );
            assert!(settings.proxy_for(&Uri::from_static("https://near.example/")).is_none());
        }
    }
}

use std::time::Duration;

use bytes::Bytes;
use splitsum_client::http::{Error, Http, check_url};

use crate::{
    http,
    stand_in::{StandIn, dead_url, reply},
};

async fn get(http: &Http, url: &str, timeout: Duration) -> Result<Bytes, Error> {
    let request = ::http::Request::get(url).body(Bytes::new()).unwrap();
    Ok(http.send(request, timeout).await?.into_body())
}

#[test]
fn plain_http_is_allowed_only_to_loopback() {
    let is_allowed = |url: &str| check_url(&url.parse().unwrap()).is_ok();
    for url in ["https://dap.example/", "http://127.0.0.1:80/", "http://[::1]/", "http://LOCALHOST/"] {
        assert!(is_allowed(url), "{url}");
    }
    for url in ["http://dap.example/", "http://localhost.example/", "http://127.0.0.1@dap.example/", "/path"]
    {
        assert!(!is_allowed(url), "{url}");
    }
}

#[test]
fn an_authority_file_without_a_certificate_is_refused() {
    assert!(matches!(Http::new(Some("not PEM")), Err(Error::Authority(_))));
}

#[tokio::test]
async fn errors_say_whether_the_request_can_have_arrived() {
    let (http, long) = (http(), Duration::from_secs(60));
    let (dead, _socket) = dead_url();
    assert!(!get(&http, &dead, long).await.unwrap_err().may_have_arrived());

    let hangs_up = StandIn::start(|_, _| None).await;
    assert!(get(&http, &hangs_up.url, long).await.unwrap_err().may_have_arrived());

    let silent = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, short) = (format!("http://{}/", silent.local_addr().unwrap()), Duration::from_millis(50));
    assert_eq!(get(&http, &url, short).await, Err(Error::Timeout(short)));
}

#[tokio::test]
async fn a_hurried_request_is_given_up_only_while_it_has_no_connection() {
    let (http, silent) = (http(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let (address, timeout) = (silent.local_addr().unwrap(), Duration::from_secs(6));
    let hurried = async |scheme| {
        Http::hurried(true, get(&http, &format!("{scheme}://{address}/"), timeout)).await.unwrap_err()
    };
    let (unconnected, sent) = tokio::join!(hurried("https"), hurried("http"));
    assert!(unconnected.is_slow_to_connect() && !unconnected.may_have_arrived(), "{unconnected}");
    assert_eq!(sent, Error::Timeout(timeout));
}

#[tokio::test]
async fn a_response_past_the_limit_is_refused() {
    let server = StandIn::start(|_, _| reply(200, vec![0; (64 << 20) + 1])).await;
    assert_eq!(get(&http(), &server.url, Duration::from_secs(60)).await, Err(Error::TooLarge));
}

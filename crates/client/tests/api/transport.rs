use std::time::Duration;

use bytes::Bytes;
use splitsum_client::http::{BodyWithheld, Error, Http, check_url};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
};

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

/// Takes a connection, and reads a request's head. Returns whether that asks first.
async fn accept(listener: &TcpListener) -> (BufReader<TcpStream>, bool) {
    let (mut link, mut head) = (BufReader::new(listener.accept().await.unwrap().0), String::new());
    while link.read_line(&mut head).await.unwrap() > 2 {}
    assert!(head.contains("content-length: 4"), "{head}");
    (link, head.contains("expect: 100-continue"))
}

fn asking_first(listener: &TcpListener) -> ::http::Request<Bytes> {
    let request = ::http::Request::post(format!("http://{}/", listener.local_addr().unwrap()));
    request.header("expect", "100-continue").body(Bytes::from("body")).unwrap()
}

/// The server says `first` to the head. Returns the status, whether the body is said to be withheld, and whether it has arrived.
async fn send_to_one_that_says(first: &str) -> (u16, bool, bool) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let request = asking_first(&listener);
    let serve = async {
        let (mut link, asks) = accept(&listener).await;
        assert!(asks);
        link.write_all(first.as_bytes()).await.unwrap();
        let mut has_arrived = link.read_exact(&mut [0; 4]).await.is_ok();
        if first.contains("417") && !has_arrived {
            let (again, asks) = accept(&listener).await;
            link = again;
            has_arrived = !asks && link.read_exact(&mut [0; 4]).await.is_ok();
        }
        _ = link.write_all(b"HTTP/1.1 503 \r\ncontent-length: 0\r\n\r\n").await;
        has_arrived
    };
    let http = http();
    let (response, has_arrived) = tokio::join!(http.send(request, Duration::from_secs(60)), serve);
    let response = response.unwrap();
    (response.status().as_u16(), response.extensions().get::<BodyWithheld>().is_some(), has_arrived)
}

#[tokio::test]
async fn a_head_that_is_refused_by_closing_has_not_arrived() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (http, request) = (http(), asking_first(&listener));
    let (sent, ()) =
        tokio::join!(http.send(request, Duration::from_secs(60)), async { drop(accept(&listener).await) });
    assert!(!sent.unwrap_err().may_have_arrived());
}

#[tokio::test]
async fn a_body_leaves_unless_its_head_is_refused_and_only_then_is_said_to_be_withheld() {
    let refusal = |status| format!("HTTP/1.1 {status} \r\ncontent-length: 2\r\n\r\nno");
    assert_eq!(send_to_one_that_says(&refusal(429)).await, (429, true, false));
    for first in ["HTTP/1.1 100 Continue\r\n\r\n", "", &refusal(417)] {
        assert_eq!(send_to_one_that_says(first).await, (503, false, true), "{first}");
    }
}

//! A name with three addresses, of which one fails.

use std::{
    net::SocketAddr,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
};

use futures::{FutureExt, future::join_all};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpListener,
};
use tokio_rustls::TlsAcceptor;

use super::*;

const NAME: &str = "helper.test";
const PATIENCE: Duration = Duration::from_secs(5);

/// One server behind the name.
#[derive(Default)]
struct Node {
    /// It accepts TCP connections and says nothing, as after SIGSTOP.
    hangs: AtomicBool,
    /// Its handshakes take 2 s.
    is_slow: AtomicBool,
    accepted: AtomicUsize,
    is_unavailable: AtomicBool,
    /// It serves only other sites now.
    is_retired: AtomicBool,
}

impl Node {
    async fn serve(self: Arc<Self>, number: usize, listener: TcpListener, tls: TlsAcceptor) {
        while let Ok((socket, _)) = listener.accept().await {
            let (node, tls) = (self.clone(), tls.clone());
            tokio::spawn(async move {
                node.accepted.fetch_add(1, Relaxed);
                node.hang_if_told().await;
                if node.is_slow.load(Relaxed) {
                    tokio::time::sleep(Duration::from_secs(2)).await;
                }
                let mut lines = BufReader::new(tls.accept(socket).await?).lines();
                while let Some(line) = lines.next_line().await? {
                    if line.is_empty() {
                        node.hang_if_told().await;
                        let status = if node.is_unavailable.load(Relaxed) { 503 } else { 200 };
                        let status = if node.is_retired.load(Relaxed) { 404 } else { status };
                        let reply = format!("HTTP/1.1 {status} \r\ncontent-length: 1\r\n\r\n{number}");
                        lines.get_mut().write_all(reply.as_bytes()).await?;
                    }
                }
                std::io::Result::Ok(())
            });
        }
    }

    async fn hang_if_told(&self) {
        if self.hangs.load(Relaxed) {
            std::future::pending().await
        }
    }
}

async fn start() -> (Http, [Arc<Node>; 3]) {
    let identity = rcgen::generate_simple_self_signed([NAME.to_owned()]).unwrap();
    let key = identity.signing_key.serialize_der().try_into().unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider().into();
    let tls = rustls::ServerConfig::builder_with_provider(provider);
    let tls = tls.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let tls =
        TlsAcceptor::from(Arc::new(tls.with_single_cert(vec![identity.cert.der().clone()], key).unwrap()));
    let nodes = [(); 3].map(|()| Arc::new(Node::default()));
    let mut addresses = Vec::<SocketAddr>::new();
    for (number, node) in nodes.iter().enumerate() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        addresses.push(listener.local_addr().unwrap());
        tokio::spawn(node.clone().serve(number, listener, tls.clone()));
    }
    let resolve = Arc::new(move |_| std::future::ready(Ok(addresses.clone())).boxed());
    let tls = tls_config(Some(&identity.cert.pem())).unwrap().into();
    (Http::with_dialer(Dialer::new(tls, resolve)), nodes)
}

/// The status of one request, and the number of the node that answered it.
async fn get(http: &Http, timeout: Duration) -> Result<(u16, usize), Error> {
    let request = Request::get(format!("https://{NAME}/")).body(Bytes::new()).unwrap();
    let response = http.send(request, timeout).await?;
    Ok((response.status().as_u16(), usize::from(response.body()[0] - b'0')))
}

#[tokio::test]
async fn an_address_that_hangs_fails_no_new_connection() {
    let (http, nodes) = start().await;
    nodes[0].hangs.store(true, Relaxed);
    let fresh = Vec::from_iter((0..60).map(|_| Http::with_dialer(http.0.dialer.clone())));
    let answers = join_all(fresh.iter().map(|http| get(http, PATIENCE))).await;
    let used = std::collections::BTreeSet::from_iter(answers.into_iter().map(Result::unwrap));
    assert_eq!(Vec::from_iter(used), [(200, 1), (200, 2)]);
}

#[tokio::test]
async fn one_timeout_ends_all_kept_connections_to_an_address_that_hangs() {
    let (http, nodes) = start().await;
    join_all((0..60).map(|_| get(&http, PATIENCE))).await;
    nodes[0].hangs.store(true, Relaxed);
    nodes[1].hangs.store(true, Relaxed);
    nodes[2].hangs.store(true, Relaxed);
    assert!(matches!(get(&http, Duration::from_millis(50)).await, Err(Error::Timeout(_))));
    nodes[2].hangs.store(false, Relaxed);
    for answer in join_all((0..60).map(|_| get(&http, PATIENCE))).await {
        assert_eq!(answer, Ok((200, 2)));
    }
}

#[tokio::test]
async fn hurried_and_brief_requests_come_to_wait_for_an_address_that_is_only_slow() {
    for (is_hurried, timeout) in [(true, PATIENCE), (false, Duration::from_secs(1))] {
        let ((http, nodes), began) = (start().await, Instant::now());
        nodes.iter().for_each(|node| node.is_slow.store(true, Relaxed));
        while let Err(error) = Http::hurried(is_hurried, get(&http, timeout)).await {
            assert!(began.elapsed() < 4 * PATIENCE, "{error}");
        }
    }
}

#[tokio::test]
async fn many_requests_do_not_each_hold_a_connection_to_every_address_that_hangs() {
    let (http, nodes) = start().await;
    nodes.iter().for_each(|node| node.hangs.store(true, Relaxed));
    join_all((0..120).map(|_| get(&http, Duration::from_secs(1)))).await;
    let connections: usize = nodes.iter().map(|node| node.accepted.load(Relaxed)).sum();
    assert!(connections < 300, "{connections}");
}

#[tokio::test]
async fn an_empty_store_of_authorities_is_named_as_the_cause() {
    let tls = tls_config_rereading(rustls::RootCertStore::empty().into(), || None).unwrap().into();
    let http = Http::with_dialer(Dialer { tls, ..start().await.0.0.dialer.clone() });
    let said = get(&http, PATIENCE).await.unwrap_err().to_string();
    assert!(said.contains(UNTRUSTED) && said.contains("install ca-certificates"), "{said}");
}

#[tokio::test]
async fn retries_leave_an_address_that_is_unavailable() {
    let (http, nodes) = start().await;
    let (_, first) = get(&http, PATIENCE).await.unwrap();
    nodes[first].is_unavailable.store(true, Relaxed);
    for _ in 0..40 {
        if get(&http, PATIENCE).await.unwrap().0 == 200 {
            return;
        }
    }
    panic!("every try went to the same node");
}

#[tokio::test]
async fn an_address_that_answers_404_is_not_kept() {
    let (http, nodes) = start().await;
    nodes[get(&http, PATIENCE).await.unwrap().1].is_retired.store(true, Relaxed);
    for _ in 0..60 {
        if get(&http, PATIENCE).await.unwrap().0 == 200 {
            return;
        }
    }
    panic!("every request went to the retired address");
}

#[tokio::test]
async fn a_certificate_for_another_name_is_called_unfit() {
    let request = Request::get("https://other.test/").body(Bytes::new()).unwrap();
    let error = start().await.0.send(request, PATIENCE).await.unwrap_err();
    assert!(error.to_string().contains(UNFIT), "{error}");
}

#[tokio::test]
async fn only_a_forward_proxys_407_is_a_refusal_of_the_account() {
    let (direct, _nodes) = start().await;
    for status in [407, 502] {
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxies =
            ProxySettings::new("HTTPS_PROXY", &format!("u:old@{}", proxy.local_addr().unwrap()), "");
        let dialer = Dialer { proxies: Some(proxies.into()), ..direct.0.dialer.clone() };
        tokio::spawn(async move {
            let mut head = BufReader::new(proxy.accept().await?.0).lines();
            while head.next_line().await?.is_some_and(|line| !line.is_empty()) {}
            head.get_mut().write_all(format!("HTTP/1.1 {status} No\r\n\r\n").as_bytes()).await
        });
        let error = get(&Http::with_dialer(dialer), PATIENCE).await.unwrap_err();
        assert_eq!(error.is_refused_by_proxy(), status == 407, "{error}");
    }
}

#[tokio::test]
async fn a_forward_proxy_carries_the_connection_and_is_named_without_its_password() {
    let (direct, _nodes) = start().await;
    let server = (direct.0.dialer.resolve)(NAME.into()).await.unwrap()[2];
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxies =
        ProxySettings::new("HTTPS_PROXY", &format!("http://u:secret@{}", proxy.local_addr().unwrap()), "");
    let dialer = Dialer { proxies: Some(proxies.into()), ..direct.0.dialer.clone() };
    tokio::spawn(async move {
        let mut head = BufReader::new(proxy.accept().await?.0).lines();
        drop(proxy);
        assert_eq!(head.next_line().await?.unwrap(), format!("CONNECT {NAME}:443 HTTP/1.1"));
        while head.next_line().await?.is_some_and(|line| !line.is_empty()) {}
        head.get_mut().write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
        tokio::io::copy_bidirectional(head.get_mut(), &mut tokio::net::TcpStream::connect(server).await?)
            .await
    });
    assert_eq!(get(&Http::with_dialer(dialer.clone()), PATIENCE).await, Ok((200, 2)));
    let said = get(&Http::with_dialer(dialer), PATIENCE).await.unwrap_err().to_string();
    assert!(said.contains("through the proxy") && !said.contains("secret"), "{said}");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_request_times_out_only_once_the_server_takes_no_more_of_it() {
    use tokio::io::AsyncReadExt;

    const PART: usize = 128 << 10;
    // The server reads for twice the timeout, and then stops with most of the request unread.
    let (timeout, parts) = (Duration::from_secs(3), 60);
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(PART as u32).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = socket.listen(1).unwrap();
    let (acknowledged, url) = (Arc::new(AtomicUsize::new(0)), listener.local_addr().unwrap());
    let told = acknowledged.clone();
    let request = Request::put(format!("http://{url}/"))
        .extension(OnProgress(Arc::new(move |sending| told.store(sending.bytes as usize, Relaxed))));
    let http = start().await.0.following_progress();
    let server = async {
        let (mut socket, _) = listener.accept().await.unwrap();
        for _ in 0..parts {
            socket.read_exact(&mut vec![0; PART]).await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        std::future::pending::<()>().await
    };
    tokio::select! {
        () = server => unreachable!(),
        sent = http.send(request.body(vec![0; 4 * parts * PART].into()).unwrap(), timeout) => {
            assert_eq!(sent.unwrap_err(), Error::Timeout(timeout));
        }
    }
    assert!((parts * PART..2 * parts * PART).contains(&acknowledged.load(Relaxed)));
}

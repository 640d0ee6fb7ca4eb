//! Two nodes' connections, with no ticker. So nothing times out, and a link is as long as a test says.

use futures::FutureExt;
use futures::future::join_all;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};

use super::*;
use crate::api::{Timing, node_name};

const CALLEE: NodeId = NodeId(2);

struct Pair {
    caller: Arc<Net>,
    callee: Arc<Net>,
    /// The number in each request, in the order in which they were served.
    served: Arc<Mutex<Vec<u32>>>,
}

impl Pair {
    async fn new() -> Self {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.distinguished_name.push(rcgen::DnType::CommonName, "test authority");
        let authority = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
        let listener = bind(([127, 0, 0, 1], 0).into()).await.unwrap();
        let address = listener.local_addr().unwrap();
        let [caller, callee] = [NodeId(1), CALLEE].map(|node| {
            let key = KeyPair::generate().unwrap();
            let params = CertificateParams::new([node_name(node)]).unwrap();
            let config = Config {
                node,
                listen: address,
                address: address.to_string(),
                seeds: Vec::new(),
                data_dir: Default::default(),
                mark_dir: Default::default(),
                witness_file: Default::default(),
                earlier_witness_file: None,
                storage_key: [0; 32],
                ca_pem: authority.pem(),
                cert_pem: params.signed_by(&key, &authority).unwrap().pem(),
                key_pem: key.serialize_pem(),
                pins: Pins::default(),
                timing: Timing::default(),
            };
            Net::new(&config, CancellationToken::new()).unwrap()
        });
        caller.set_address(CALLEE, address.to_string());
        let served = Arc::<Mutex<Vec<u32>>>::default();
        let log = served.clone();
        let serve = move |_, request: Packet| {
            log.lock().push(postcard::from_bytes(&request.message).unwrap());
            std::future::ready(Packet::default()).boxed()
        };
        tokio::spawn(listen(callee.clone(), listener, Arc::new(serve)));
        Self { caller, callee, served }
    }

    /// Sends 32 requests at once, of which the short would overtake the long. Then says that a round trip takes 0.5 s.
    async fn send_burst(&self, link: &Arc<Link>) -> Result<(), CallError> {
        let (first, mut replies) = (self.served.lock().len() as u32, Vec::new());
        for number in first..first + 32 {
            let blob = vec![0; if number % 8 == 0 { 2 << 20 } else { 9 }].into();
            replies.push(link.clone().reserve().await?.send(Packet::new(&number, vec![blob])));
        }
        join_all(replies).await.into_iter().try_for_each(|reply| reply.map(drop))?;
        link.note_heartbeat(Duration::from_millis(500));
        Ok(())
    }

    fn connections(&self) -> usize {
        self.callee.inbound.lock().len()
    }

    async fn striped_link(&self) -> Arc<Link> {
        let link = self.caller.link(CALLEE, ConnectionClass::Entries).unwrap();
        let grow = async {
            // The third is dialled once the second takes requests.
            while self.connections() < 3 {
                self.send_burst(&link).await.unwrap();
            }
        };
        tokio::time::timeout(Duration::from_secs(120), grow).await.expect("the link gets more connections");
        link
    }
}

#[tokio::test]
async fn a_striped_link_serves_its_requests_in_order() {
    let pair = Pair::new().await;
    let link = pair.striped_link().await;
    for _ in 0..8 {
        pair.send_burst(&link).await.unwrap();
    }
    let served = pair.served.lock();
    assert_eq!(*served, Vec::from_iter(0..served.len() as u32));
}

#[tokio::test]
async fn a_link_fails_as_a_whole_when_a_further_connection_breaks() {
    let pair = Pair::new().await;
    let link = pair.striped_link().await;
    pair.callee.inbound.lock()[1].closed.cancel();
    let closed = tokio::time::timeout(Duration::from_secs(120), link.closed.cancelled());
    closed.await.expect("the link closes");
    pair.send_burst(&pair.caller.link(CALLEE, ConnectionClass::Entries).unwrap()).await.unwrap();
}

#[tokio::test]
async fn a_link_to_the_last_release_keeps_one_connection() {
    let pair = Pair::new().await;
    let (net, address) = (pair.caller.clone(), pair.caller.addresses()[&CALLEE].clone());
    let dial = move || {
        let (net, address) = (net.clone(), address.clone());
        async move {
            let socket = tokio::net::TcpStream::connect(&address).await?;
            let (stream, peer) = net.tls.connect(socket, &address, None).await?;
            Ok((stream, Credential { format: Some(7), ..peer }))
        }
    };
    let link = Link::open(dial, CancellationToken::new());
    while link.in_flight() <= stripes::STRIPE_BYTES {
        pair.send_burst(&link).await.unwrap();
    }
    for _ in 0..8 {
        pair.send_burst(&link).await.unwrap();
    }
    assert_eq!(pair.connections(), 1);
}

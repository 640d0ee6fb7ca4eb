//! A dishonest partner of both clusters. It has the secrets of its own agreement and tasks, so all that it changes has a valid MAC.

use std::{collections::BTreeSet, sync::Arc};

use aggregator::wire::{
    agreement,
    vouching::{self, Digest, Inquiry, RECEIPT_HEADER},
};
use bytes::Bytes;
use dap::{
    Problem, ProblemType,
    job::{decode_request, encode_request},
};
use http::{HeaderMap, Request, Response};
use parking_lot::Mutex;
use serde::ser::SerializeTuple;
use state::control::{Agreement, TaskSettings};

use super::{Env, mutation::Mutator};

/// What follows the content of an inquiry's frame: its length, its MAC and a mark.
const FRAME_END_BYTES: usize = 4 + 16 + 16;
/// The kind and the length of a ping-pong message.
const PING_PONG_BYTES: usize = 1 + 4;
const MAC_BYTES: usize = 32;

pub struct Forger {
    pub env: Arc<Env>,
    pub agreement: Agreement,
    pub tasks: Vec<TaskSettings>,
    /// The chance that it changes a request, and a reply.
    pub chances: [f64; 2],
    /// It calls each batch a mismatch, so that the Leader asks for comparisons.
    pub refuses_shares: bool,
    /// The types of the messages that it has changed.
    pub changed: Mutex<BTreeSet<&'static str>>,
}

/// Bytes that are encoded already.
struct Encoded<'a>(&'a [u8]);

impl serde::Serialize for Encoded<'_> {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut all = to.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| all.serialize_element(byte))?;
        all.end()
    }
}

impl Forger {
    /// Has the Helper `serve` a request, and changes that or its reply if they are its own.
    pub(super) async fn pass(
        &self,
        mut request: Request<Bytes>,
        serve: impl AsyncFnOnce(Request<Bytes>) -> Option<Response<Bytes>>,
    ) -> Option<Response<Bytes>> {
        let (path, asked) = (request.uri().path().to_owned(), request.body().clone());
        let task = self.tasks.iter().find(|it| path.contains(&it.task.id.to_string()));
        let is_agreed = agreement::named_by(&path) == Some(self.agreement.id);
        if task.is_none() && !is_agreed || asked.is_empty() {
            return serve(request).await;
        }
        let inquiry = Inquiry::decode(&asked);
        let wants_share = path.contains("aggregate_shares")
            || matches!(inquiry, Some(Inquiry::Share(_)))
            || agreement::share_asks_in(&self.agreement, &asked).is_some();
        if wants_share && self.refuses_shares {
            let problem = Problem::new(dap::Draft::V18, ProblemType::BatchMismatch, "no");
            return Response::builder().status(400).body(serde_json::to_vec(&problem).unwrap().into()).ok();
        }
        let [lies_to_helper, lies_to_leader] = self.chances.map(|chance| self.env.chance(chance));
        let sent = match task {
            _ if !lies_to_helper => asked.to_vec(),
            None => agreement::seal(
                &self.agreement,
                None,
                &Encoded(&self.message(&asked[..asked.len() - MAC_BYTES])),
            ),
            Some(task) if inquiry.is_some() => self.inquiry(task, &asked),
            Some(_) => self.plain("a request of DAP", &asked, request.headers_mut()),
        };
        let [asked_digest, sent_digest] = [&asked[..], &sent].map(Digest::of);
        let headers = request.headers_mut();
        headers.remove(vouching::DIGEST_HEADER);
        let media = headers["content-type"].to_str().unwrap();
        let media = media.replace(&hex::encode(asked_digest.0), &hex::encode(sent_digest.0));
        headers.insert("content-type", media.parse().unwrap());

        let mut reply = serve(request.map(|_| sent.into())).await?;
        // The Leader asks about a job whose reply is lost.
        if lies_to_leader && inquiry.is_none() && self.env.chance(0.3) {
            return None;
        }
        let (is_success, given) = (reply.status().is_success(), reply.body().clone());
        let retell = |message: &[u8]| if lies_to_leader { self.message(message) } else { message.into() };
        let body = match task {
            None if is_success => {
                let message = retell(&given[..given.len() - MAC_BYTES]);
                agreement::seal(&self.agreement, Some(asked_digest), &Encoded(&message))
            }
            Some(task) if let Some(answer) = vouching::unseal(task, sent_digest, &given) => {
                let id = decode_request(&task.task, &asked).unwrap()[0].share.metadata.id;
                vouching::seal(task, (asked_digest, id), &Encoded(&retell(answer)))
            }
            _ if lies_to_leader => self.plain("a reply of DAP", &given, reply.headers_mut()),
            _ => given.into(),
        };
        *reply.body_mut() = body.into();
        if let Some(task) = task.filter(|_| reply.headers().contains_key(RECEIPT_HEADER)) {
            let receipt = vouching::receipt(task, asked_digest, &reply);
            reply.headers_mut().insert(RECEIPT_HEADER, receipt);
        }
        Some(reply)
    }

    fn mutator(&self) -> Mutator<'_> {
        Mutator { env: &self.env, precision_secs: self.tasks[0].task.time_precision_secs }
    }

    fn message(&self, old: &[u8]) -> Vec<u8> {
        let (name, new) = self.mutator().message(old);
        self.changed.lock().insert(name);
        new
    }

    /// Changes a message that has no MAC of its own, or one of splitsum's headers.
    fn plain(&self, name: &'static str, old: &[u8], headers: &mut HeaderMap) -> Vec<u8> {
        self.changed.lock().insert(name);
        if self.env.chance(0.7) {
            return self.mutator().bytes(old);
        }
        let time = self.mutator().bytes(b"the time:0").rsplit(|&it| it == b':').next().unwrap().to_vec();
        let name = self.env.one_of([
            "splitsum-time",
            "splitsum-not-started-before",
            "splitsum-start",
            "splitsum-end",
            "retry-after",
        ]);
        headers.insert(name, time.try_into().unwrap());
        old.into()
    }

    /// Changes the inquiry in a request, or one of its riders.
    fn inquiry(&self, task: &TaskSettings, body: &[u8]) -> Vec<u8> {
        let mut inits = decode_request(&task.task, body).unwrap();
        let (mut rest, mut contents) = (&inits[0].message[PING_PONG_BYTES..], Vec::new());
        while let Some((front, end)) = rest.split_last_chunk::<FRAME_END_BYTES>() {
            let length = u32::from_be_bytes(*end.first_chunk().unwrap()) as usize;
            contents.insert(0, front[front.len() - length..].to_vec());
            rest = &front[..front.len() - length];
        }
        // The longest has the most to change.
        let at =
            (0..contents.len()).max_by_key(|&at| self.env.number(0..contents[at].len() as u64 + 8)).unwrap();
        contents[at] = self.message(&contents[at]);
        let frames = Vec::from_iter(contents.iter().flat_map(|it| Inquiry::frame(task, &Encoded(it))));
        let message = [&inits[0].message[..1], &(frames.len() as u32).to_be_bytes(), &frames].concat();
        inits[0].message = &message;
        encode_request(&task.task, &inits)
    }
}

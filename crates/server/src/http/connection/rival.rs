//! Gives the same frames to a connection and to a server of the `h2` crate, for the tests and the fuzzer. Both must find the same
//! requests in them.

use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use futures::FutureExt;
use h2::{RecvStream, server};
use http::{Method, Request, Response, header::CONTENT_LENGTH, request::Parts};
use tokio::io::{AsyncWriteExt, DuplexStream};

use super::harness::Rig;

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
/// Sound starts of a block of headers, which a fuzzer would take long to find.
const STARTS: [&[u8]; 4] =
    [b"", b"\x83\x87\x01\x01a\x04\x08/reports\x0f\x10\x01b", b"\x82\x86\x84", b"\x83\x87\x41\x01a"];
/// More frames than this would meet the two servers' different limits.
const MAX_FRAMES: usize = 40;
const MAX_BLOCK_FRAMES: usize = 7;

const HEADERS: u8 = 1;
const PRIORITY: u8 = 2;
const SETTINGS: u8 = 4;
const PUSH_PROMISE: u8 = 5;
const GOAWAY: u8 = 7;
const CONTINUATION: u8 = 9;
const END_HEADERS: u8 = 4;
const PADDED: u8 = 8;
const HAS_PRIORITY: u8 = 0x20;

struct Rival {
    socket: DuplexStream,
    connection: server::Connection<DuplexStream, Bytes>,
    arriving: Vec<(Request<RecvStream>, server::SendResponse<Bytes>, Vec<u8>)>,
}

impl Rival {
    fn new() -> Self {
        let (mut socket, far) = tokio::io::duplex(1 << 20);
        socket.write_all(PREFACE).now_or_never();
        let handshake = server::Builder::new().max_header_list_size(16 << 10).handshake(far);
        let connection = handshake.now_or_never().expect("the preface has come").expect("it is sound");
        Self { socket, connection, arriving: Vec::new() }
    }

    /// Returns `None` once the connection has ended.
    fn poll(&mut self) -> Option<()> {
        while let Poll::Ready(next) = self.connection.poll_accept(&mut Context::from_waker(Waker::noop())) {
            let (request, respond) = next?.ok()?;
            self.arriving.push((request, respond, Vec::new()));
        }
        Some(())
    }

    /// Takes a frame, and answers and gives the request that it completes. It is `None` once the connection has ended.
    fn take(&mut self, frame: &[u8]) -> Option<Option<(Parts, Vec<u8>)>> {
        self.socket.write_all(frame).now_or_never();
        self.poll()?;
        let mut whole = None;
        for (mut request, mut respond, mut body) in std::mem::take(&mut self.arriving) {
            loop {
                match request.body_mut().data().now_or_never() {
                    Some(Some(Ok(bytes))) => body.extend(bytes),
                    Some(Some(Err(_))) => break,
                    Some(None) => {
                        let is_open = respond.send_response(Response::new(()), true).is_ok();
                        whole = whole.or(is_open.then(|| (request.into_parts().0, body)));
                        break;
                    }
                    None => break self.arriving.push((request, respond, body)),
                }
            }
        }
        self.poll().or(whole.as_ref().map(drop)).map(|()| whole)
    }
}

/// Reads a frame from a script, where it has a byte each for its kind, flags, stream and length.
fn take_frame(script: &mut &[u8]) -> Option<Vec<u8>> {
    let &[kind, flags, stream, len] = script.split_off(..4)? else { return None };
    let payload = [STARTS[usize::from(kind >> 6)], script.split_off(..len.into())?].concat();
    Some(
        [&(payload.len() as u32).to_be_bytes()[1..], &[kind % 16, flags, 0, 0, 0, stream % 32], &payload]
            .concat(),
    )
}

/// Joins the CONTINUATION frames among `frames` to the HEADERS frame before them. `h2` forgets at the end of each frame that a
/// block is malformed.
fn joined(frames: &[Vec<u8>]) -> Vec<u8> {
    let mut whole = frames[0].clone();
    let padding = whole.get(9).filter(|_| whole[4] & PADDED != 0).map_or(0, |&len| usize::from(len));
    let fixed = usize::from(whole[4] & PADDED != 0) + if whole[4] & HAS_PRIORITY != 0 { 5 } else { 0 };
    if whole.len() < 9 + fixed + padding
        || frames[1..].iter().any(|next| next[3] != CONTINUATION || next[8] != whole[8])
    {
        return frames.concat();
    }
    for next in &frames[1..] {
        whole.splice(whole.len() - padding..whole.len() - padding, next[9..].iter().copied());
        whole[4] |= next[4] & END_HEADERS;
    }
    [&(whole.len() as u32 - 9).to_be_bytes()[1..], &whole[3..]].concat()
}

/// Reads a frame from a script, with those that should continue it.
fn take_frames(script: &mut &[u8]) -> Option<Vec<Vec<u8>>> {
    let mut frames = vec![take_frame(script)?];
    while frames[0][3] == HEADERS && frames.last()?[4] & END_HEADERS == 0 {
        frames.push(take_frame(script)?);
    }
    (frames.len() <= MAX_BLOCK_FRAMES).then_some(frames)
}

fn depends_on_itself(frame: &[u8]) -> bool {
    let start = match frame[3] {
        PRIORITY => 9,
        HEADERS if frame[4] & HAS_PRIORITY != 0 => 9 + usize::from(frame[4] & PADDED != 0),
        _ => return false,
    };
    matches!(frame.get(start..start + 4), Some(&[0 | 0x80, 0, 0, id]) if id == frame[8])
}

/// Whether only `h2` takes a request. RFC 9113 demands a path of all but CONNECT, for which the node has no use.
fn is_refused(head: &Parts) -> bool {
    let mut lengths = head.headers.get_all(CONTENT_LENGTH).iter();
    head.method == Method::CONNECT || head.uri.path().is_empty() || lengths.any(|len| len.is_empty())
}

/// Sends the frames of `script` to both servers, until either ends the connection. Returns how many requests both have served.
///
/// # Panics
/// If they differ on a request, or if only ours ends the connection.
#[cfg_attr(not(feature = "fuzzing"), allow(unreachable_pub))]
pub fn compare_with_h2(mut script: &[u8]) -> usize {
    let (mut ours, mut rival, mut served) = (Rig::new(), Rival::new(), 0);
    let mut last_id = 0;
    ours.send(PREFACE);
    for frames in std::iter::from_fn(|| take_frames(&mut script)).take(MAX_FRAMES) {
        let (frame, mut heads) = (joined(&frames), Vec::new());
        // After a client's GOAWAY, only `h2` takes more requests. It also keeps a rule on priorities that RFC 9113 dropped,
        // and reads only the last of a frame's windows.
        let windows =
            frame[9..].chunks(6).filter(|setting| frame[3] == SETTINGS && setting.starts_with(&[0, 4]));
        if frame[3] == GOAWAY || depends_on_itself(&frame) || windows.count() > 1 {
            break;
        }
        ours.send(&frames.concat());
        ours.run_handlers(|it| {
            heads.push((it.method().clone(), it.uri().to_string(), it.headers().clone()));
            true
        });
        let (body, theirs) = (ours.node.stored.pop(), rival.take(&frame));
        // The rig answers these without reading them.
        if heads.iter().any(|(_, target, _)| target.contains("/refused") || target.contains("/page")) {
            break;
        }
        // `h2` overlooks some of these faults, above all in a block that is also malformed (RFC 9113, sections 4.3 and 8.4).
        let (kind, id) = (frame[3], frame[8]);
        if kind == PUSH_PROMISE || (kind == HEADERS && frame[4] & END_HEADERS == 0) {
            assert!(body.is_none() && ours.connection.has_stopped_sending());
            break;
        }
        // It also takes pseudo-headers in trailers, and a malformed block under any ID (sections 8.1 and 5.1.1).
        let is_stricter =
            ours.connection.has_stopped_sending() || (body.is_none() && matches!(theirs, Some(Some(_))));
        if kind == HEADERS && id > last_id && id % 2 == 1 {
            last_id = id;
        } else if kind == HEADERS && is_stricter {
            break;
        }
        match theirs {
            Some(Some((head, _))) if is_refused(&head) => assert_eq!(body, None),
            Some(Some((head, their_body))) => {
                assert_eq!(body, Some(their_body), "{head:?}, at {frame:x?}");
                let was_taken = head.uri.path() == "/reports";
                assert!(
                    was_taken || heads.contains(&(head.method, head.uri.to_string(), head.headers)),
                    "{heads:?}"
                );
                served += 1;
            }
            _ => {
                assert_eq!(body, None, "{heads:?}, at {frame:x?}");
                if theirs.is_none() {
                    break;
                }
                assert!(!ours.connection.has_stopped_sending(), "ended at {frame:x?}");
            }
        }
    }
    served
}

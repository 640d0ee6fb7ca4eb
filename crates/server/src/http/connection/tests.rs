mod http2_limits;
mod http2_rules;

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::{
    harness::{Rig, run_script},
    *,
};

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;
const END_STREAM: u8 = 1;
const ACK: u8 = 1;
const END_HEADERS: u8 = 4;
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
/// `:status: 200`, from HPACK's static table.
const OK: u8 = 0x88;
const KB: usize = 1 << 10;
const MB: usize = 1 << 20;

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// The HEADERS of a POST, with `more` as the end of its block.
fn post(stream: u32, path: &str, more: &[u8]) -> Vec<u8> {
    let block = [&b"\x83\x87\x01\x01a\x04"[..], &[path.len() as u8], path.as_bytes(), b"\x0f\x10\x01b", more]
        .concat();
    frame(HEADERS, END_HEADERS, stream, &block)
}

/// An HTTP/2 client that keeps to its windows.
struct Peer {
    rig: Rig,
    initial_window: i64,
    /// What each stream has been granted beyond that, less what it has sent. Stream 0 is the connection.
    credit: BTreeMap<u32, i64>,
    /// The blocks of the HEADERS that each stream has had.
    heads: BTreeMap<u32, Vec<Vec<u8>>>,
    is_told_to_go: bool,
}

impl Peer {
    fn new() -> Self {
        let (credit, heads) = (BTreeMap::new(), BTreeMap::new());
        let mut peer = Self { rig: Rig::new(), initial_window: 65_535, credit, heads, is_told_to_go: false };
        peer.send(PREFACE);
        peer
    }

    /// Sends `bytes`, and reads whatever the node has sent.
    fn send(&mut self, bytes: &[u8]) {
        self.rig.send(bytes);
        while let Some(&[_, high, low, kind, flags, stream @ ..]) = self.rig.sent.first_chunk::<9>() {
            let payload =
                Vec::from_iter(self.rig.sent.drain(..9 + usize::from(high) * 256 + usize::from(low)).skip(9));
            let (stream, number) =
                (u32::from_be_bytes(stream), |bytes: &[u8]| u32::from_be_bytes(bytes.try_into().unwrap()));
            match kind {
                HEADERS => self.heads.entry(stream).or_default().push(payload),
                WINDOW_UPDATE => *self.credit.entry(stream).or_default() += i64::from(number(&payload)),
                GOAWAY => self.is_told_to_go = true,
                SETTINGS if flags != ACK => {
                    let window = payload.chunks(6).find_map(|setting| setting.strip_prefix(&[0, 4]));
                    self.initial_window = window.map_or(self.initial_window, |window| number(window).into());
                    self.rig.send(&frame(SETTINGS, ACK, 0, &[]));
                }
                _ => {}
            }
        }
    }

    /// Sends as many of `bytes` as the windows allow, and returns how many that was.
    fn send_body(&mut self, stream: u32, bytes: usize) -> usize {
        let mut sent = 0;
        loop {
            let credit = |stream| self.credit.get(&stream).copied().unwrap_or(0);
            let room = (65_535 + credit(0)).min(self.initial_window + credit(stream)).max(0) as usize;
            let len = room.min(bytes - sent).min(16 * KB);
            if len == 0 {
                return sent;
            }
            [0, stream].into_iter().for_each(|stream| *self.credit.entry(stream).or_default() -= len as i64);
            self.send(&frame(DATA, 0, stream, &vec![7; len]));
            sent += len;
        }
    }

    fn run_handlers(&mut self, path: &str) {
        self.rig.run_handlers(|request| request.uri().path() == path);
        self.send(&[]);
    }

    fn has_succeeded(&self, stream: u32) -> bool {
        self.heads.get(&stream).is_some_and(|heads| heads.last().unwrap()[0] == OK)
    }
}

#[test]
fn bodies_that_wait_for_memory_hold_little_and_block_neither_a_lone_report_nor_one_that_has_memory() {
    let mut peer = Peer::new();
    let waiting = Vec::from_iter((1..600).step_by(2));
    waiting.iter().for_each(|&stream| peer.send(&post(stream, "/waiting", &[])));
    let held: usize = waiting.iter().map(|&stream| peer.send_body(stream, 4 * MB)).sum();
    assert!((MB..=8 * MB).contains(&held), "{held}");

    peer.send(&post(601, "/reports", &[]));
    assert_eq!(peer.send_body(601, 700), 700);
    peer.send(&[frame(DATA, END_STREAM, 601, &[]), post(603, "/funded", &[])].concat());
    let mut left = 4 * MB;
    while left > 0 {
        let sent = peer.send_body(603, left);
        assert!(sent > 0, "{left} bytes are blocked");
        left -= sent;
        peer.run_handlers("/funded");
    }
    peer.send(&frame(DATA, END_STREAM, 603, &[]));
    peer.run_handlers("/funded");
    assert_eq!(Vec::from_iter(peer.rig.node.stored.iter().map(Vec::len)), [700, 4 * MB]);
    assert!(peer.has_succeeded(601) && peer.has_succeeded(603) && peer.heads.len() == 2);
}

#[test]
fn a_lone_body_may_send_a_megabyte_before_it_is_read_and_no_more() {
    let mut peer = Peer::new();
    peer.send(&post(1, "/waiting", &[]));
    assert_eq!(peer.send_body(1, 4 * MB), MB);
}

#[test]
fn uploads_in_frames_of_one_byte_that_arrive_all_at_once_are_all_served() {
    let mut peer = Peer::new();
    let upload = |stream| {
        [
            post(stream, "/reports", &[]),
            frame(DATA, 0, stream, &[1]).repeat(200),
            frame(DATA, END_STREAM, stream, &[1]),
        ]
    };
    peer.send(&Vec::from_iter((1..400).step_by(2).flat_map(upload).flatten()));
    peer.run_handlers("");
    assert!(peer.rig.node.stored == vec![vec![1; 201]; 200]);
    assert!((1..400).step_by(2).all(|stream| peer.has_succeeded(stream)) && !peer.is_told_to_go);
}

#[test]
fn an_http2_client_that_waits_to_be_told_to_continue_is_told() {
    let mut peer = Peer::new();
    peer.send(&post(1, "/reports", b"\x0f\x14\x0c100-continue"));
    peer.run_handlers("/reports");
    assert_eq!((peer.heads[&1].len(), peer.has_succeeded(1)), (1, false));
    peer.send(&frame(DATA, END_STREAM, 1, b"report"));
    peer.run_handlers("/reports");
    assert_eq!((peer.heads[&1].len(), peer.has_succeeded(1)), (2, true));
}

/// The head of an upload whose client waits to be told to continue.
fn asking_first(path: &str, len: usize) -> String {
    format!("PUT {path} HTTP/1.1\r\ncontent-type: a\r\nexpect: 100-continue\r\ncontent-length: {len}\r\n\r\n")
}

#[test]
fn a_small_upload_that_asks_first_is_told_at_once_and_joins_the_batch() {
    let mut rig = Rig::new();
    rig.send(asking_first("/reports", 6).as_bytes());
    rig.send(&[]);
    assert_eq!(statuses(&rig), [100]);
    rig.send(b"report");
    rig.run_handlers(|_| false);
    assert_eq!((statuses(&rig), &rig.node.stored), (vec![100, 200], &vec![b"report".to_vec()]));

    let mut peer = Peer::new();
    peer.send(&post(1, "/reports", b"\x0f\x14\x0c100-continue\x0f\x0d\x016"));
    assert_eq!((peer.heads[&1].len(), peer.has_succeeded(1)), (1, false));
    peer.send(&frame(DATA, END_STREAM, 1, b"report"));
    peer.run_handlers("");
    assert_eq!((peer.heads[&1].len(), peer.has_succeeded(1)), (2, true));
}

#[test]
fn an_upload_that_the_batch_would_not_take_is_told_to_continue_only_by_its_handler() {
    for head in [asking_first("/unknown/reports", 6), asking_first("/reports", MB)] {
        let mut rig = Rig::new();
        rig.send(head.as_bytes());
        assert_eq!((statuses(&rig), rig.node.handlers.len()), (vec![], 1), "{head}");
        rig.run_handlers(|_| true);
        assert_eq!(statuses(&rig), [100], "{head}");
    }
}

#[test]
fn an_upload_that_is_refused_for_lack_of_memory_was_not_told_to_continue() {
    let mut peer = Peer::new();
    peer.send(&[post(1, "/reports", &[]), frame(DATA, END_STREAM, 1, b"report")].concat());
    peer.run_handlers("");
    peer.rig.pressure = Pressure::Tight;
    let streams = || (3..1000).step_by(2);
    let asks = |stream| post(stream, "/reports", b"\x0f\x14\x0c100-continue\x0f\x0d\x016");
    peer.send(&Vec::from_iter(streams().flat_map(asks)));
    peer.run_handlers("/reports");
    assert!(streams().all(|stream| peer.heads[&stream].len() == 1 && !peer.has_succeeded(stream)));
    assert!(peer.rig.node.handlers.is_empty());
}

#[test]
fn uploads_that_are_told_to_continue_and_never_do_stay_within_the_memory_and_are_let_go() {
    let mut peer = Peer::new();
    let asks = |stream| post(stream, "/reports", b"\x0f\x14\x0c100-continue\x0f\x0d\x0532000");
    peer.send(&Vec::from_iter((1..2000).step_by(2).flat_map(asks)));
    assert!(peer.heads.len() == 1000 && peer.rig.holding.bytes < 3 * MB, "{}", peer.rig.holding.bytes);
    peer.rig.fall_silent();
}

#[test]
fn a_reply_for_a_cancelled_request_reaches_no_later_one() {
    let mut peer = Peer::new();
    peer.send(&[post(1, "/reports", &[]), frame(DATA, END_STREAM, 1, b"stored")].concat());
    peer.send(&[frame(RST_STREAM, 0, 1, &[0, 0, 0, 8]), post(3, "/waiting", &[])].concat());
    peer.run_handlers("");
    assert_eq!(peer.rig.node.stored, [b"stored"]);
    assert!(peer.heads.is_empty());
}

#[test]
fn floods_of_resets_continuations_and_references_to_one_long_header_stay_within_the_memory() {
    let streams = || (1..40_000).step_by(2);
    let resets = streams()
        .flat_map(|stream| [post(stream, "/reports", &[]), frame(RST_STREAM, 0, stream, &[0, 0, 0, 8])]);
    let continuations = streams().map(|_| frame(CONTINUATION, 0, 1, b"\x00\x01a\x01b"));
    // One header of 3,000 bytes joins the table. Each later request names it five times.
    let long = [&b"\x40\x01a\x7f\xb9\x16"[..], &[b'x'; 3000]].concat();
    let references = streams().skip(1).map(|stream| post(stream, "/reports", &[0xbe; 5]));
    for flood in [
        Vec::from_iter(resets.flatten()),
        Vec::from_iter([frame(HEADERS, 0, 1, b"\x83")].into_iter().chain(continuations).flatten()),
        Vec::from_iter([post(1, "/reports", &long)].into_iter().chain(references).flatten()),
    ] {
        let mut rig = Rig::new();
        rig.send(&[PREFACE, &flood].concat());
        assert!(rig.node.stored.iter().all(Vec::is_empty));
        rig.fall_silent();
    }
}

/// The status of each HTTP/1 reply.
fn statuses(rig: &Rig) -> Vec<u16> {
    let sent = String::from_utf8_lossy(&rig.sent);
    sent.split("HTTP/1.1 ").skip(1).map(|reply| reply[..3].parse().unwrap()).collect()
}

/// Sends `bytes` in pieces of this `size`, and answers whatever comes of them.
fn exchange(bytes: &[u8], size: usize) -> Rig {
    let mut rig = Rig::new();
    for piece in bytes.chunks(size) {
        rig.send(piece);
        (0..8).for_each(|_| rig.run_handlers(|_| true));
    }
    rig
}

#[test]
fn http1_requests_mean_the_same_however_they_are_cut_into_reads() {
    let requests = b"PUT /reports HTTP/1.1\r\ncontent-type: a\r\ncontent-length: 3\r\n\r\none\
        PUT /reports HTTP/1.1\r\ntransfer-encoding: Chunked\r\n\r\n1;a=b\r\nt\r\n2\r\nwo\r\n0\r\nlate: c\r\n\r\n\
        PUT /refused HTTP/1.1\r\ncontent-length: 19\r\n\r\nGET /x HTTP/1.1\r\n\r\n\
        PUT https://a/other HTTP/1.0\r\ncontent-length: 5\r\n\r\nthree\
        GET /after-the-last HTTP/1.1\r\n\r\n";
    for size in 1..=requests.len() {
        let rig = exchange(requests, size);
        assert_eq!(rig.node.stored, [&b"one"[..], b"two", b"three"], "{size}");
        assert_eq!(statuses(&rig), [200, 200, 403, 200], "{size}");
        assert!(rig.connection.has_stopped_sending());
    }
}

#[test]
fn framing_that_a_proxy_could_read_otherwise_ends_the_connection_and_hides_no_request() {
    for (rest, status) in [
        ("content-length: 5\r\ntransfer-encoding: chunked\r\n\r\n0\r\n\r\n", 400),
        ("content-length: 0\r\ncontent-length: 5\r\n\r\n", 400),
        ("content-length: 0, 0\r\n\r\n", 400),
        ("content-length : 0\r\n\r\n", 400),
        ("transfer-encoding: gzip, chunked\r\n\r\n0\r\n\r\n", 400),
        ("transfer-encoding: chunked\r\ntransfer-encoding: chunked\r\n\r\n0\r\n\r\n", 400),
        ("host: a\r\nhost: b\r\n\r\n", 400),
        ("transfer-encoding: chunked\r\n\r\n\r\n\r\n", 408),
        ("transfer-encoding: chunked\r\n\r\n1;\nx\r\ny\r\n0\r\n\r\n", 408),
        ("transfer-encoding: chunked\r\n\r\n1\r\nxy\r\n0\r\n\r\n", 408),
        ("transfer-encoding: chunked\r\n\r\n10000000000000000\r\n\r\n", 408),
    ] {
        let rig =
            exchange(format!("PUT /reports HTTP/1.1\r\n{rest}GET /hidden HTTP/1.1\r\n\r\n").as_bytes(), KB);
        assert_eq!((statuses(&rig), rig.node.stored.len()), (vec![status], 0), "{rest}");
        assert!(rig.connection.has_stopped_sending(), "{rest}");
    }
}

#[test]
fn a_body_that_is_sent_without_waiting_for_continue_is_read_to_its_end_after_the_refusal() {
    let head = format!("PUT /refused HTTP/1.1\r\nexpect: 100-continue\r\ncontent-length: {MB}\r\n\r\n");
    let mut rig = exchange(head.as_bytes(), KB);
    rig.send(&vec![0; MB]);
    assert_eq!((statuses(&rig), rig.unread.len(), rig.connection.is_finished()), (vec![403], 0, false));
    rig.turn(|connection, _| connection.end_input());
    assert!(rig.connection.is_finished());
}

#[test]
fn a_body_that_has_arrived_is_never_evicted_and_one_that_has_stalled_is_refused_in_the_end() {
    for (body, is_whole) in [("rep", false), ("report", true)] {
        let mut rig = Rig::new();
        rig.send(format!("PUT /reports HTTP/1.1\r\ncontent-length: 6\r\n\r\n{body}").as_bytes());
        assert_eq!(rig.connection.standing(0, Instant::now()).0.is_none(), is_whole);
        rig.wait(MAX_TIME + Duration::from_secs(1));
        rig.run_handlers(|_| true);
        assert_eq!(statuses(&rig), [if is_whole { 200 } else { 408 }]);
    }
}

#[test]
fn a_ping_that_comes_in_pieces_joins_the_batch_unless_its_connection_may_not_hold_it() {
    let head = b"PUT /reports HTTP/1.1\r\ncontent-type: a\r\ncontent-length: 21000\r\n\r\n";
    for (pressure, handlers) in [(Pressure::Easy, 0), (Pressure::Tight, 1)] {
        let mut rig = Rig::new();
        rig.send(&[&head[..], &[7; 17_000]].concat());
        rig.pressure = pressure;
        rig.send(&[7; 4000]);
        assert_eq!(rig.node.handlers.len(), handlers);
        (0..3).for_each(|_| rig.run_handlers(|_| true));
        assert_eq!(rig.node.stored, [[7; 21_000]]);
    }
    // So many unfinished requests make each one's window narrower than a ping.
    for (others, handlers) in [(0, 0), (400, 1)] {
        let mut peer = Peer::new();
        (0..others).for_each(|nth| peer.send(&post(2 * nth + 1, "/reports", &[])));
        peer.send(&post(1001, "/reports", &[]));
        let mut sent = peer.send_body(1001, 21_000);
        assert_eq!(peer.rig.node.handlers.len(), handlers);
        peer.run_handlers("/reports");
        sent += peer.send_body(1001, 21_000 - sent);
        assert_eq!(sent, 21_000);
        peer.send(&frame(DATA, END_STREAM, 1001, &[]));
        assert_eq!(peer.rig.node.handlers.len(), handlers);
        peer.run_handlers("/reports");
        assert!(peer.has_succeeded(1001) && peer.rig.node.stored == [[7; 21_000]]);
    }
}

#[test]
fn no_small_upload_passes_for_a_hoarder_in_whatever_pieces_it_comes() {
    let head = format!("PUT /reports HTTP/1.1\r\ncontent-type: a\r\ncontent-length: {BATCHED_BYTES}\r\n\r\n");
    for piece in [1, 700, 1400, 7500, 15_000, 16 * KB] {
        let mut rig = Rig::new();
        rig.send(head.as_bytes());
        for sent in (piece..BATCHED_BYTES).step_by(piece) {
            rig.send(&vec![7; piece]);
            // The rig has no TLS, which would hold nearly all of the next piece.
            let held = rig.holding.request_bytes + piece.min(BATCHED_BYTES - sent);
            assert!(held <= HOARDING_BYTES, "{held} bytes, in pieces of {piece}");
        }
    }
}

#[test]
fn a_slow_http1_body_is_not_refused_for_memory_that_others_hold() {
    let mut rig = Rig::new();
    rig.pressure = Pressure::Short;
    rig.send(b"PUT /reports HTTP/1.1\r\ncontent-type: a\r\ncontent-length: 6\r\n\r\n");
    for byte in b"report" {
        rig.wait(Duration::from_secs(1));
        rig.send(&[*byte]);
    }
    rig.run_handlers(|_| true);
    assert_eq!(statuses(&rig), [200]);
}

#[test]
fn an_http2_body_that_has_arrived_is_not_evicted_while_the_node_is_slow() {
    for (path, is_whole) in [("/reports", true), ("/slow", true), ("/reports", false), ("/slow", false)] {
        let mut peer = Peer::new();
        let flags = if is_whole { END_STREAM } else { 0 };
        peer.send(&[post(1, path, &[]), frame(DATA, flags, 1, b"report")].concat());
        assert_eq!(peer.rig.connection.standing(0, Instant::now()).0.is_none(), is_whole, "{path}");
        peer.rig.wait(MAX_TIME + Duration::from_secs(1));
        peer.run_handlers(path);
        assert_eq!(peer.has_succeeded(1), is_whole, "{path}");
    }
}

/// One step of a client that sends sound frames in a senseless order, and ignores its windows and the node's settings.
fn hostile_frames(rng: &mut StdRng, last_stream: &mut u32) -> Vec<u8> {
    let stream = rng.random_range(last_stream.saturating_sub(80)..=*last_stream) | 1;
    let path = ["/reports", "/reports", "/waiting", "/funded", "/refused"].choose(rng).unwrap();
    match rng.random_range(0..100) {
        0..30 => {
            *last_stream += 2;
            let len = *[1, 700, 16 * KB].choose(rng).unwrap();
            let flags = if rng.random_bool(0.3) { END_STREAM } else { 0 };
            [post(*last_stream, path, &[]), frame(DATA, flags, *last_stream, &vec![0; len])].concat()
        }
        30..80 => {
            *last_stream += 2;
            let data = frame(DATA, 0, *last_stream, &[0; 16 * KB]).repeat(rng.random_range(1..50));
            [post(*last_stream, path, &[]), data].concat()
        }
        80..90 => frame(RST_STREAM, 0, stream, &[0, 0, 0, 8]),
        _ => frame(PING, 0, 0, &[0; 8]).repeat(rng.random_range(1..200)),
    }
}

#[test]
fn hostile_and_slow_http2_clients_stay_within_the_memory_and_are_let_go() {
    let mut most_bytes = 0;
    for seed in 0..12 {
        let (mut rng, mut rig, mut last_stream) = (StdRng::seed_from_u64(seed), Rig::new(), 1);
        // A request that is served first, as a proxy's would be, spares it from being closed.
        rig.send(&[PREFACE, &frame(SETTINGS, ACK, 0, &[])].concat());
        rig.send(&[post(1, "/reports", &[]), frame(DATA, END_STREAM, 1, &[1])].concat());
        rig.run_handlers(|_| true);
        for _ in 0..400 {
            match rng.random_range(0..100) {
                0..80 if rig.unread.is_empty() => rig.send(&hostile_frames(&mut rng, &mut last_stream)),
                0..90 => {
                    rig.run_handlers(|request| request.uri().path() != "/waiting" && rng.random_bool(0.2))
                }
                90..97 => rig.wait(Duration::from_millis(rng.random_range(0..500))),
                _ => rig.blocked_bytes = rng.random_bool(0.2).then_some(0),
            }
            most_bytes = most_bytes.max(rig.holding.bytes);
        }
        rig.fall_silent();
    }
    assert!(most_bytes > 8 * MB, "the memory was never short: {most_bytes}");
}

#[test]
fn damaged_requests_at_random_moments_break_no_invariant() {
    let http1 = b"PUT /reports HTTP/1.1\r\ncontent-type: a\r\ncontent-length: 2\r\n\r\nab\
        PUT /refused HTTP/1.1\r\nexpect: 100-continue\r\ntransfer-encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n\
        HEAD /other HTTP/1.1\r\n\r\n";
    let http2 = [1, 3, 5].map(|stream| {
        let end = if stream == 3 {
            frame(RST_STREAM, 0, 3, &[0; 4])
        } else {
            frame(DATA, END_STREAM, stream, b"c")
        };
        [post(stream, "/reports", &[]), frame(DATA, 0, stream, b"ab"), end].concat()
    });
    let mut rng = StdRng::seed_from_u64(0);
    for (start, sound) in [(&[][..], &http1[..]), (PREFACE, &http2.concat())].repeat(2000) {
        let (mut rest, mut script) = (sound, Vec::new());
        while let Some(piece) =
            rest.split_off(..rng.random_range(1..60).min(rest.len())).filter(|piece| !piece.is_empty())
        {
            script.extend([&[piece.len() as u8], piece].concat());
            script.extend(rng.random_bool(0.5).then(|| rng.random_range(248..=255u8)));
        }
        let at = rng.random_range(..script.len());
        script[at] ^= rng.random_range(0..2);
        run_script(start, &script);
    }
}

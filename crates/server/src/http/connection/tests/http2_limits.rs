//! What one HTTP/2 connection can cost the node, and what one of its requests can cost the others.

use super::*;

/// The HEADERS of a GET that is whole, with `path` as that field's representation.
fn get(stream: u32, path: &[u8]) -> Vec<u8> {
    frame(HEADERS, END_HEADERS | END_STREAM, stream, &[b"\x82\x87\x01\x01a", path].concat())
}

fn upload(stream: u32, more: &[u8]) -> Vec<u8> {
    [post(stream, "/reports", more), frame(DATA, END_STREAM, stream, &[1; 300])].concat()
}

fn streams(count: u32) -> impl Iterator<Item = u32> + Clone {
    (1..2 * count).step_by(2)
}

fn window(bytes: u32) -> Vec<u8> {
    frame(SETTINGS, 0, 0, &[&[0, 4], &bytes.to_be_bytes()[..]].concat())
}

fn frames(frames: impl Iterator<Item = Vec<u8>>) -> Vec<u8> {
    frames.flatten().collect()
}

/// What a client sends, in bursts. The requests of each are answered before the next, unless their path is `/waiting`.
fn costly_clients() -> Vec<(&'static str, Vec<Vec<u8>>)> {
    let padding = || frame(0xfa, 0, 0, &[0; 16 * KB]);
    let many_fields = frames((0..60).map(|nth| vec![0, 2, b'a' + nth / 26, b'a' + nth % 26, 0]));
    let unfinished = [
        frame(HEADERS, 0, 1, b"\x82\x00\x01a\x7f\xff\xff\x3f"),
        frame(CONTINUATION, 0, 1, &[b'x'; 16 * KB]).repeat(5),
    ];
    let trailers = |stream| frame(HEADERS, END_HEADERS | END_STREAM, stream, &many_fields);
    vec![
        ("many uploads at once", vec![frames(streams(1000).map(|stream| upload(stream, &[])))]),
        (
            "many requests for a page at once",
            vec![frames(streams(1000).map(|stream| get(stream, b"\x04\x05/page")))],
        ),
        (
            "frames of one byte",
            vec![[post(1, "/funded", &[]), frame(DATA, 0, 1, &[0]).repeat(6400)].concat()],
        ),
        ("unfinished headers", vec![unfinished.concat()]),
        (
            "unread replies",
            Vec::from_iter(
                [window(0)].into_iter().chain(streams(1000).map(|stream| get(stream, b"\x04\x05/page"))),
            ),
        ),
        (
            "paths in the table of headers",
            Vec::from_iter(streams(100).map(|stream| [get(stream, b"\x44\x01/"), padding()].concat())),
        ),
        (
            "paths of unfinished requests",
            Vec::from_iter(streams(200).map(|stream| [post(stream, "/waiting", &[]), padding()].concat())),
        ),
        (
            "short heads between long ones",
            Vec::from_iter(streams(600).map(|stream| match stream % 4 {
                1 => get(stream, &[b"\x04\x01/", &many_fields[..]].concat()),
                _ => post(stream, "/waiting", &[]),
            })),
        ),
        (
            "trailers",
            Vec::from_iter(
                streams(500).map(|stream| [post(stream, "/waiting", &[]), trailers(stream)].concat()),
            ),
        ),
    ]
}

#[test]
fn a_connection_is_charged_all_the_memory_that_it_holds() {
    let mut undercharged = Vec::new();
    for (name, bursts) in costly_clients() {
        let mut kept = None;
        let held = allocation_counter::measure(|| {
            let rig = kept.insert(Rig::new());
            rig.send(PREFACE);
            for burst in &bursts {
                rig.send(burst);
                rig.run_handlers(|request| request.uri().path() != "/waiting");
            }
            rig.free_own_memory();
        });
        let charged = kept.unwrap().holding.bytes as i64;
        if held.bytes_current > charged {
            undercharged.push(format!("{name}: {} KB for {} KB", charged >> 10, held.bytes_current >> 10));
        }
    }
    assert!(undercharged.is_empty(), "{undercharged:#?}");
}

#[test]
fn a_busy_connection_can_change_its_worker_while_uploads_are_still_arriving() {
    let mut peer = Peer::new();
    peer.send(&[upload(1, &[]), post(3, "/reports", &[]), post(5, "/reports", &[])].concat());
    assert!(!peer.rig.connection.has_handlers() && !peer.rig.connection.is_detached());
    peer.run_handlers("");
    assert!(peer.rig.connection.is_detached());
    peer.send(&frame(DATA, END_STREAM, 3, &[1; 300]));
    assert!(!peer.rig.connection.is_detached());
    peer.run_handlers("");
    assert!(peer.has_succeeded(3) && peer.rig.connection.is_detached());
    peer.send(&post(7, "/waiting", &[]));
    assert!(!peer.rig.connection.is_detached());
}

#[test]
fn tables_do_not_grow_while_the_port_is_full() {
    let mut peer = Peer::new();
    peer.send(&upload(1, &[]));
    peer.run_handlers("");
    let before = peer.rig.holding.bytes;
    peer.rig.pressure = Pressure::Full;
    peer.send(&frames(streams(1000).skip(1).map(|stream| upload(stream, &[]))));
    peer.run_handlers("");
    assert!(peer.rig.holding.bytes < before + 16 * KB, "{before}, and then {}", peer.rig.holding.bytes);
    assert!(peer.has_succeeded(3) && !peer.is_told_to_go);
}

#[test]
fn when_memory_is_short_large_tables_go_unless_they_are_a_busy_proxys() {
    for (uploads_a_turn, is_kept) in [(1, false), (5, true)] {
        let (mut peer, mut streams) = (Peer::new(), streams(10_000));
        peer.send(&frames(streams.by_ref().take(1000).map(|stream| upload(stream, &[]))));
        peer.rig.pressure = Pressure::Short;
        // It ignores GOAWAY, and is never idle for as long as a connection lingers.
        for _ in 0..400 {
            peer.run_handlers("");
            peer.rig.wait(SHORT_LINGER / 2);
            peer.send(&frames(streams.by_ref().take(uploads_a_turn).map(|stream| upload(stream, &[]))));
            peer.run_handlers("");
        }
        assert_eq!((peer.is_told_to_go, peer.rig.connection.is_finished()), (!is_kept, !is_kept));
    }
}

#[test]
fn frames_that_visit_every_stream_wait_for_later_turns() {
    let mut peer = Peer::new();
    peer.send(&frames(streams(1000).map(|stream| post(stream, "/waiting", &[]))));
    peer.rig.steps_a_turn = 10_000;
    peer.rig.send(&[[window(20_000), window(30_000)].concat().repeat(500), upload(2001, &[])].concat());
    let acknowledged = peer.rig.sent.len() / frame(SETTINGS, ACK, 0, &[]).len();
    assert!((1..=10).contains(&acknowledged), "{acknowledged}");
    for _ in 0..1000 {
        peer.run_handlers("");
    }
    assert!(peer.has_succeeded(2001));
}

#[test]
fn a_header_that_h2_cannot_decode_fails_only_its_own_request() {
    let mut huffman = Vec::new();
    httlib_huffman::encode(&[&[b'a'; 200][..], b"\x7f"].concat(), &mut huffman).unwrap();
    let huffman = [&[0x7a, 0xff, (huffman.len() - 0x7f) as u8], &huffman[..]].concat();
    for bad in [&b"\x7a\x03a\x7fb"[..], b"\x40\x01a\x01\x00", &huffman, b"\x44\x02/\xff"] {
        let mut peer = Peer::new();
        // The last request's `content-encoding` comes from behind the bad entry, so the tables must be in step.
        peer.send(&[upload(1, b"\x5a\x01z"), upload(3, bad), upload(5, &[]), upload(7, &[0xbf])].concat());
        let encodings =
            peer.rig.node.handlers.iter().map(|(_, request, _)| &request.headers()["content-encoding"]);
        assert_eq!(Vec::from_iter(encodings), ["z", "z"]);
        peer.run_handlers("/reports");
        assert_eq!([1, 3, 5, 7].map(|stream| peer.has_succeeded(stream)), [true, false, true, true]);
        assert!(!peer.is_told_to_go);
    }
}

#[test]
fn any_number_of_malformed_requests_leave_a_proxys_connection_open() {
    let mut peer = Peer::new();
    streams(1500).for_each(|stream| peer.send(&get(stream, b"\x04\x04/a b")));
    peer.send(&upload(3001, &[]));
    peer.run_handlers("");
    assert!(peer.has_succeeded(3001) && !peer.is_told_to_go);
}

#[test]
fn slow_bodies_that_overlap_do_not_stall_a_proxy() {
    let mut peer = Peer::new();
    for stream in streams(100) {
        peer.send(&post(stream, "/reports", &[]));
        peer.rig.wait(Duration::from_secs(1));
        if stream > 1 {
            peer.send(&frame(DATA, END_STREAM, stream - 2, b"report"));
            peer.run_handlers("");
            assert!(peer.has_succeeded(stream - 2), "{stream}");
        }
    }
}

#[test]
fn a_body_that_never_ends_fails_no_other_request() {
    let mut peer = Peer::new();
    peer.send(&post(1, "/reports", &[]));
    for stream in streams(100).skip(1) {
        peer.send(&post(stream, "/reports", &[]));
        peer.rig.wait(Duration::from_secs(1));
        peer.send(&frame(DATA, END_STREAM, stream, b"report"));
        peer.run_handlers("/reports");
        assert!(peer.has_succeeded(stream), "{stream}");
    }
}

#[test]
fn a_body_that_pauses_while_the_node_drains_is_still_stored() {
    let mut peer = Peer::new();
    peer.send(&post(1, "/reports", &[]));
    for _ in 0..4 {
        peer.rig.turn(|connection, turn| connection.check_time(true, turn));
        peer.rig.pass(Duration::from_secs(1));
    }
    peer.send(&frame(DATA, END_STREAM, 1, b"report"));
    peer.run_handlers("");
    assert!(peer.has_succeeded(1));
}

#[test]
fn an_upload_that_is_whole_is_stored_although_its_client_leaves_in_the_same_read() {
    let mut peer = Peer::new();
    peer.send(
        &[upload(1, &[]), frame(RST_STREAM, 0, 1, &[0, 0, 0, 8]), frame(GOAWAY, 0, 0, &[0; 8])].concat(),
    );
    peer.run_handlers("/reports");
    assert_eq!(peer.rig.node.stored, [[1; 300]]);
}

#[test]
fn a_new_proxy_with_whole_uploads_is_not_closed_for_its_unfinished_ones() {
    let mut peer = Peer::new();
    peer.rig.pressure = Pressure::Tight;
    peer.send(
        &[upload(1, &[]), frames(streams(20).skip(1).map(|stream| post(stream, "/reports", &[])))].concat(),
    );
    peer.run_handlers("/reports");
    peer.send(&frames(streams(20).skip(1).map(|stream| frame(DATA, END_STREAM, stream, b"report"))));
    peer.run_handlers("/reports");
    assert!(streams(20).all(|stream| peer.has_succeeded(stream)));
}

#[test]
fn a_proxy_that_indexes_every_path_costs_no_more_than_another() {
    let mut peer = Peer::new();
    for stream in streams(200) {
        let head = frame(HEADERS, END_HEADERS, stream, b"\x83\x87\x01\x01a\x44\x08/reports\x0f\x10\x01b");
        peer.send(&[head, frame(DATA, END_STREAM, stream, &[1; 4 * KB])].concat());
        peer.run_handlers("");
        assert!(peer.has_succeeded(stream));
    }
    assert!(peer.rig.holding.bytes < 96 * KB, "{}", peer.rig.holding.bytes);
}

#[test]
fn a_reset_of_a_stream_that_was_never_opened_fails_no_other() {
    let mut peer = Peer::new();
    peer.send(&[upload(1, &[]), frame(RST_STREAM, 0, 3, &[0, 0, 0, 8]), upload(5, &[])].concat());
    peer.run_handlers("");
    assert!(peer.has_succeeded(1) && peer.has_succeeded(5) && !peer.is_told_to_go);
}

#[tokio::test]
async fn headers_arrive_as_a_client_sent_them_however_its_table_turns_over() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let (near, mut far) = tokio::io::duplex(MB);
    let (mut client, driver) = h2::client::handshake(near).await.unwrap();
    tokio::spawn(driver);
    let (mut rig, mut rng, mut read) = (Rig::new(), StdRng::seed_from_u64(0), vec![0; MB]);
    for _ in 0..3000 {
        let mut request = Request::get("https://a/other");
        for _ in 0..rng.random_range(0..8) {
            let name =
                ["user-agent", "via", "accept-charset", "x-a", "x-longer-name"].choose(&mut rng).unwrap();
            let len = *[0, 1, 9, 126, 127, 700].choose(&mut rng).unwrap();
            request =
                request.header(*name, ["a", "Z~", "é"].choose(&mut rng).unwrap().repeat(len).into_bytes());
        }
        let request = request.body(()).unwrap();
        let sent = request.headers().clone();
        let _reply = client.send_request(request, true).unwrap();
        while rig.node.handlers.is_empty() {
            let len = far.read(&mut read).await.unwrap();
            rig.send(&read[..len]);
            assert!(!rig.connection.has_stopped_sending());
        }
        assert_eq!(rig.node.handlers[0].1.headers(), &sent);
        rig.run_handlers(|_| true);
        far.write_all(&std::mem::take(&mut rig.sent)).await.unwrap();
    }
}

/// Go's client takes a stream's credit first, and may acknowledge a narrower window before it writes the frame.
#[test]
fn a_frame_that_crosses_the_narrowing_of_its_window_is_taken() {
    for before in [0, KB, 4 * KB, 7 * KB, 9 * KB, 16 * KB, 64 * KB, 900 * KB] {
        for (is_read, last) in [(false, KB), (false, 16 * KB), (true, 16 * KB)] {
            let mut peer = Peer::new();
            peer.send(&post(1, "/funded", &[]));
            assert_eq!(peer.send_body(1, before), before);
            peer.run_handlers(if is_read { "/funded" } else { "" });
            peer.send(&frames(streams(600).skip(1).map(|stream| post(stream, "/waiting", &[]))));
            assert_eq!(peer.initial_window, 16 * KB as i64);
            peer.send(&frame(DATA, END_STREAM, 1, &vec![7; last]));
            peer.run_handlers("/funded");
            assert!(peer.has_succeeded(1), "the upload was reset after {before} bytes");
        }
    }
}

#[test]
fn a_waiting_body_gains_no_room_as_its_window_narrows_and_widens() {
    let mut peer = Peer::new();
    peer.send(&post(1, "/waiting", &[]));
    let mut held = 0;
    for round in 0..10 {
        held += peer.send_body(1, 4 * MB);
        let others = || streams(600).map(|stream| stream + 2 + 1200 * round);
        peer.send(&frames(others().map(|stream| post(stream, "/refused", &[]))));
        held += peer.send_body(1, 4 * MB);
        peer.send(&frames(others().map(|stream| frame(DATA, END_STREAM, stream, &[]))));
        peer.run_handlers("/refused");
    }
    assert!(held < MB + 200 * KB, "{held}");
}

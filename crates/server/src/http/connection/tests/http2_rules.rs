//! The rules of RFC 9113 and RFC 7541.

use super::*;
use crate::http::connection::rival::compare_with_h2;

const PRIORITY: u8 = 2;
const PADDED: u8 = 8;
const PROTOCOL_ERROR: u8 = 1;
const FLOW_CONTROL_ERROR: u8 = 3;
const STREAM_CLOSED: u8 = 5;
const FRAME_SIZE_ERROR: u8 = 6;
const REFUSED_STREAM: u8 = 7;
const COMPRESSION_ERROR: u8 = 9;
const WHOLE: u8 = END_HEADERS | END_STREAM;

fn setting(name: u8, value: u32) -> Vec<u8> {
    frame(SETTINGS, 0, 0, &[&[0, name], &value.to_be_bytes()[..]].concat())
}

fn update(stream: u32, increment: u32) -> Vec<u8> {
    frame(WINDOW_UPDATE, 0, stream, &increment.to_be_bytes())
}

fn reset(stream: u32, code: u8) -> Vec<u8> {
    frame(RST_STREAM, 0, stream, &[0, 0, 0, code])
}

fn go_away(last: u32, code: u8) -> Vec<u8> {
    frame(GOAWAY, 0, 0, &[last.to_be_bytes(), [0, 0, 0, code]].concat())
}

/// A connection on which stream 3 has begun an upload.
fn with_open_stream() -> Rig {
    let mut rig = Rig::new();
    answer_to(&mut rig, &[PREFACE, &post(3, "/reports", &[])].concat());
    rig
}

fn answer_to(rig: &mut Rig, bytes: &[u8]) -> Vec<u8> {
    rig.send(bytes);
    rig.run_handlers(|request| request.uri().path() != "/waiting");
    std::mem::take(&mut rig.sent)
}

#[test]
fn each_fault_of_the_connection_ends_it_with_its_code() {
    let unfinished = || frame(HEADERS, 0, 5, b"\x82");
    let block = |block: &[u8]| frame(HEADERS, WHOLE, 5, block);
    let protocol = vec![
        frame(DATA, 0, 0, b"a"),
        frame(DATA, 0, 5, b"a"),
        frame(DATA, 0, 2, b"a"),
        frame(DATA, PADDED, 3, &[1]),
        post(0, "/", &[]),
        post(1, "/", &[]),
        post(4, "/", &[]),
        frame(PRIORITY, 0, 0, &[0; 5]),
        reset(0, 0),
        frame(SETTINGS, 0, 3, &[]),
        setting(2, 2),
        setting(5, 16_383),
        setting(5, 1 << 24),
        frame(5, END_HEADERS, 3, &[0, 0, 0, 2]),
        frame(PING, 0, 3, &[0; 8]),
        frame(GOAWAY, 0, 3, &[0; 8]),
        update(0, 0),
        update(5, 1),
        frame(CONTINUATION, END_HEADERS, 3, &[]),
        [unfinished(), frame(0xfa, 0, 5, &[])].concat(),
        [unfinished(), frame(CONTINUATION, END_HEADERS, 3, &[])].concat(),
    ];
    let size = vec![
        frame(DATA, 0, 3, &[0; 16 * KB + 1]),
        frame(PRIORITY, 0, 3, &[0; 4]),
        frame(RST_STREAM, 0, 3, &[0; 3]),
        frame(SETTINGS, 0, 0, &[0; 5]),
        frame(SETTINGS, ACK, 0, &[0; 6]),
        frame(PING, 0, 0, &[0; 7]),
        frame(GOAWAY, 0, 0, &[0; 7]),
        frame(WINDOW_UPDATE, 0, 0, &[1; 3]),
    ];
    let flow =
        vec![update(0, 0x7fff_ffff), setting(4, 1 << 31), [update(3, 1), setting(4, 0x7fff_ffff)].concat()];
    let compression: [&[u8]; 7] = [
        b"\x80",
        b"\xbe",
        b"\x82\x20",
        b"\x3f\xe2\x1f",
        b"\x04\x02/",
        b"\x04\x81\x60",
        b"\xff\x80\x80\x80\x80\x00",
    ];
    for (code, faults) in [
        (PROTOCOL_ERROR, protocol),
        (FRAME_SIZE_ERROR, size),
        (FLOW_CONTROL_ERROR, flow),
        (COMPRESSION_ERROR, compression.map(block).into()),
    ] {
        for fault in faults {
            let mut rig = with_open_stream();
            assert_eq!(answer_to(&mut rig, &fault), go_away(3, code), "{fault:x?}");
            assert!(rig.connection.is_finished() && rig.node.stored.is_empty());
        }
    }
    for start in [b"PRI * HTTP/2.0\r\n\r\nXX\r\n\r\n".into(), [&PREFACE[..24], &post(1, "/", &[])].concat()] {
        assert!(answer_to(&mut Rig::new(), &start).ends_with(&go_away(0, PROTOCOL_ERROR)));
    }
}

#[test]
fn each_fault_of_a_request_resets_it_alone_and_stores_nothing_of_it() {
    let upload = |more: &[u8]| [post(5, "/reports", more), frame(DATA, END_STREAM, 5, b"ab")].concat();
    let begun = |more: &[u8], last| [post(5, "/reports", more), frame(DATA, 0, 5, b"ab"), last].concat();
    let block = |block: &[u8]| frame(HEADERS, WHOLE, 5, block);
    let waiting = |rest| [post(5, "/waiting", &[]), rest].concat();
    let malformed = [
        upload(b"\x00\x01A\x00"),
        upload(b"\x00\x00\x00"),
        upload(b"\x00\x02:a\x00"),
        upload(b"\x88"),
        upload(b"\x00\x0aconnection\x05close"),
        upload(b"\x0f\x2a\x07chunked"),
        upload(b"\x00\x02te\x04gzip"),
        upload(b"\x0f\x0d\x011"),
        upload(b"\x0f\x0d\x013"),
        upload(b"\x0f\x0d\x02+2"),
        upload(b"\x0f\x0d\x012\x0f\x0d\x013"),
        block(b"\x82\x87"),
        block(b"\x82\x84"),
        block(b"\x87\x84"),
        block(b"\x82\x87\x04\x00"),
        block(b"\x82\x87\x84\x84"),
        block(b"\x82\x87\x90\x84"),
        block(b"\x82\x87\x84\x0f\x0d\x011"),
        begun(b"", frame(HEADERS, END_HEADERS, 5, b"\x90")),
        begun(b"", block(b"\x84")),
        begun(b"\x0f\x0d\x013", block(b"\x90")),
        begun(b"\x0f\x0d\x013", frame(DATA, END_STREAM, 5, b"")),
        begun(b"", update(5, 0)),
    ];
    let others = [
        (FLOW_CONTROL_ERROR, begun(b"", update(5, 0x7fff_ffff))),
        (
            FLOW_CONTROL_ERROR,
            waiting([frame(DATA, 0, 5, &[0; 16 * KB]).repeat(64), frame(DATA, PADDED, 5, &[0])].concat()),
        ),
        (STREAM_CLOSED, waiting(frame(DATA, END_STREAM, 5, b"a").repeat(2))),
    ];
    for (code, fault) in malformed.map(|fault| (PROTOCOL_ERROR, fault)).into_iter().chain(others) {
        let mut rig = with_open_stream();
        // What was on its way when the stream was reset is dropped.
        let late = [frame(DATA, 0, 5, b"c"), update(5, 1), block(b"\x90")].concat();
        let answer = answer_to(&mut rig, &[&fault[..], &late].concat());
        let others = answer.chunks(13).filter(|frame| !frame.starts_with(&update(0, 0)[..9]));
        assert_eq!(Vec::from_iter(others), [reset(5, code)], "{fault:x?}");
        answer_to(&mut rig, &frame(DATA, END_STREAM, 3, b"sound"));
        assert_eq!(rig.node.stored, [b"sound"]);
    }
}

#[test]
fn http2_requests_mean_the_same_however_they_are_padded_continued_and_cut_into_reads() {
    let block = &post(1, "/reports", b"\x0f\x0d\x013")[9..];
    let frames = [
        PREFACE.into(),
        frame(PRIORITY, 0, 9, &[0; 5]),
        frame(HEADERS, PADDED | 0x20, 1, &[&[2, 0, 0, 0, 0, 9], &block[..7], &[0, 0]].concat()),
        frame(CONTINUATION, END_HEADERS, 1, &block[7..]),
        post(3 | 1 << 31, "/reports", &[]),
        frame(0xfa, 0xff, 3, b"unknown"),
        frame(DATA, PADDED | END_STREAM, 1, b"\x01one\x00"),
        frame(DATA, 0, 3, b"two"),
        frame(HEADERS, WHOLE, 3, b"\x90"),
    ]
    .concat();
    for size in 1..=frames.len() {
        assert_eq!(exchange(&frames, size).node.stored, [b"one", b"two"], "{size}");
    }
}

#[test]
fn a_request_past_the_limits_is_refused_and_one_that_follows_another_s_end_is_not() {
    let mut rig = with_open_stream();
    let long = [&b"\x40\x01a\x7f\xb9\x16"[..], &[b'x'; 3000], &[0xbe; 5]].concat();
    let answer = answer_to(&mut rig, &post(5, "/reports", &long));
    assert!(answer[9..].starts_with(b"\x08\x03431") && answer.ends_with(&reset(5, 0)));
    let more = Vec::from_iter((7..2053).step_by(2).flat_map(|stream| post(stream, "/refused", &[])));
    answer_to(&mut rig, &more);
    assert_eq!(answer_to(&mut rig, &post(2053, "/waiting", &[])), reset(2053, REFUSED_STREAM));
    assert!(
        answer_to(&mut rig, &[frame(DATA, END_STREAM, 7, &[]), post(2055, "/waiting", &[])].concat())
            .is_empty()
    );
}

#[test]
fn a_reply_keeps_to_both_windows_and_to_the_size_of_the_client_s_table() {
    let page = |stream| frame(HEADERS, WHOLE, stream, b"\x82\x87\x04\x05/page");
    let (mut rig, ack) = (with_open_stream(), frame(SETTINGS, ACK, 0, &[]));
    answer_to(&mut rig, &[setting(4, 2), setting(1, 0)].concat());
    let head = frame(HEADERS, END_HEADERS, 5, b"\x20\x88\x0f\x12\x05today\x0f\x0d\x016");
    assert_eq!(answer_to(&mut rig, &page(5)), [head, frame(DATA, 0, 5, b"a ")].concat());
    assert_eq!(answer_to(&mut rig, &[setting(4, 0), update(5, 2)].concat()), ack);
    assert_eq!(answer_to(&mut rig, &update(5, 1)), frame(DATA, 0, 5, b"p"));
    assert_eq!(answer_to(&mut rig, &setting(4, 9)), [ack, frame(DATA, END_STREAM, 5, b"age")].concat());
    // These leave three bytes of the connection's window.
    (7..).step_by(2).take(65_535 / 6 - 1).for_each(|stream| drop(answer_to(&mut rig, &page(stream))));
    assert!(answer_to(&mut rig, &page(30_001)).ends_with(&frame(DATA, 0, 30_001, b"a p")));
    answer_to(&mut rig, &[page(30_003), reset(30_001, 8)].concat());
    assert_eq!(answer_to(&mut rig, &update(0, 9)), frame(DATA, END_STREAM, 30_003, b"a page"));
}

#[test]
fn a_client_that_is_told_to_go_is_served_until_it_has_answered_the_ping() {
    let mut rig = with_open_stream();
    rig.turn(|connection, turn| connection.check_time(true, turn));
    let warning = answer_to(&mut rig, &post(5, "/reports", &[]));
    let payload = &warning[warning.len() - 8..];
    assert_eq!(warning, [go_away(0x7fff_ffff, 0), frame(PING, 0, 0, payload)].concat());
    let last = answer_to(&mut rig, &[frame(PING, ACK, 0, payload), post(7, "/reports", &[])].concat());
    assert_eq!(last, [go_away(5, 0), reset(7, REFUSED_STREAM)].concat());
    for stream in [7, 5, 3] {
        assert!(!rig.connection.has_stopped_sending());
        assert_eq!(answer_to(&mut rig, &frame(DATA, END_STREAM, stream, b"a")).is_empty(), stream == 7);
    }
    assert!(rig.connection.is_finished() && rig.node.stored.len() == 2);
}

/// A script for [`compare_with_h2`], of frames that are mostly sound.
fn random_script(rng: &mut StdRng) -> Vec<u8> {
    let fields: [&[u8]; 12] = [
        b"\x90",
        b"\xbe",
        b"\xbf",
        b"\x40\x01a\x01b",
        b"\x7a\x82\x1c\x7f",
        b"\x0f\x2f\x01c",
        b"\x5c\x012",
        b"\x10\x02te\x08trailers",
        b"\x1a\x01z",
        b"\x44\x04/a?b",
        b"\x85",
        b"\x00\x81\x1f\x84\xff\xfe\x3f\xff",
    ];
    let (mut script, mut stream) = (Vec::new(), 1);
    let mut put = |kind, flags, stream, payload: &[u8]| {
        script.extend([&[kind, flags, stream, payload.len() as u8], payload].concat())
    };
    put(HEADERS | 2 << 6, END_HEADERS, 1, b"\x40\x01x\x00\x40\x01y\x00");
    for _ in 0..12 {
        let block =
            Vec::from_iter((0..rng.random_range(0..3)).flat_map(|_| fields.choose(rng).unwrap().to_vec()));
        let (end, earlier) = (rng.random_range(0..2), rng.random_range(stream.max(3) - 3..=stream) | 1);
        match rng.random_range(0..20) {
            0..8 => {
                stream += 2;
                let (first, rest) = block.split_at(rng.random_range(0..=4 * block.len()).min(block.len()));
                put(
                    HEADERS | rng.random_range(1..4) << 6,
                    end | if rest.is_empty() { END_HEADERS } else { 0 },
                    stream,
                    first,
                );
                if !rest.is_empty() {
                    put(CONTINUATION, END_HEADERS, stream, rest);
                }
            }
            8..14 => put(DATA, end, earlier, b"ab"),
            14 => put(DATA, end | PADDED, earlier, b"\x01a\x00"),
            15 => put(HEADERS, WHOLE, earlier, &block),
            16 => put(RST_STREAM, 0, earlier, &[0, 0, 0, 8]),
            17 => put(WINDOW_UPDATE, 0, earlier * end, &[0, 0, 0, 1]),
            18 => put(SETTINGS, 0, 0, &[0, rng.random_range(0..8), 0, 1, 0, 0]),
            _ => put(PING, end, 0, &[0; 8]),
        }
    }
    let at = rng.random_range(..script.len());
    script[at] ^= 1 << rng.random_range(0..8);
    script
}

#[test]
fn the_h2_crate_finds_the_same_requests_in_damaged_frames() {
    let mut rng = StdRng::seed_from_u64(0);
    let served: usize = (0..30_000).map(|_| compare_with_h2(&random_script(&mut rng))).sum();
    assert!(served > 20_000, "{served}");
}

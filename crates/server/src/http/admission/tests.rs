use std::{collections::VecDeque, io::ErrorKind};

use aggregator::Settings;

use super::*;

const MB: usize = 1 << 20;

fn table(connections: usize, bytes: usize) -> Arc<ConnectionTable> {
    ConnectionTable::new(
        "dap",
        PortLimits { connections, bytes, cause: String::new() },
        &ConnectionMetrics::register(&Default::default()),
    )
}

/// A connection's memory, none of which is for requests.
fn own(bytes: usize) -> Holding {
    Holding { bytes, ..Holding::NEW }
}

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn idle_after(requests: usize, since: Instant) -> Option<Wait> {
    let mut usage = Usage::NEW;
    (0..requests).for_each(|_| usage.note_reply(StatusCode::OK));
    Some(Wait::idle(since, usage))
}

/// Opens a connection at `start` for each wait, and lists their indexes in the order in which they are evicted at
/// `now`, as newcomers keep coming.
fn eviction_order(start: Instant, waits: &[Option<Wait>], now: Instant) -> Vec<usize> {
    let table = table(waits.len(), 64 * MB);
    let open = |&wait| {
        let permit = table.admit(start).unwrap();
        permit.update(wait, own(CONNECTION_BYTES), start);
        Some(permit)
    };
    let (mut permits, mut order) = (Vec::from_iter(waits.iter().map(open)), Vec::new());
    for scan in 0..waits.len() as u32 {
        let now = now + SCAN_GAP * scan;
        assert_eq!(table.admit(now).err(), Some(Shortage::Slots));
        for (index, permit) in permits.iter_mut().enumerate() {
            if permit.take_if(|permit| permit.is_evicted()).is_some() {
                order.push(index);
                *permit = Some(table.admit(now).unwrap());
            }
        }
    }
    order
}

#[test]
fn the_longest_idle_go_first_then_a_pool_then_the_stalled_and_never_the_live() {
    let table_made = Instant::now() + ms(1000);
    let now = table_made + ms(20_000);
    let waits = [
        None,
        idle_after(1000, now - ms(4000)),
        idle_after(1, now - ms(500)),
        Some(Wait::busy(now - ms(900), Usage::NEW)),
        idle_after(1000, now - ms(2000)),
        idle_after(1, now - ms(1000)),
        Some(Wait::busy(now - ms(5000), Usage::NEW)),
        idle_after(0, now - ms(900)),
    ];
    assert_eq!(eviction_order(table_made, &waits, now), [5, 2, 1, 6]);
}

#[test]
fn a_request_that_begins_cancels_an_eviction_and_a_trickle_does_not() {
    let table = table(2, 64 * MB);
    let (start, now) = (Instant::now(), Instant::now() + ms(3000));
    let [idle, stalled] = [(); 2].map(|()| table.admit(start).unwrap());
    idle.update(idle_after(1, start), own(CONNECTION_BYTES), start);
    let both = Room { slots: 2, bytes: 0 };
    table.evict(both, both, now);
    assert!(idle.is_evicted() && stalled.is_evicted());
    idle.update(Some(Wait::busy(now, Usage::NEW)), own(CONNECTION_BYTES), now);
    stalled.update(Some(Wait::busy(start + ms(1), Usage::NEW)), own(CONNECTION_BYTES), now);
    assert!(!idle.is_evicted() && stalled.is_evicted());
}

#[test]
fn many_stalled_requests_make_way_before_a_newcomer_s_handshake_and_all_memory_comes_back() {
    let table = table(100, 8 * MB);
    let start = Instant::now();
    let [newcomer, large, working] = [(); 3].map(|()| table.admit(start).unwrap());
    large.update(
        Some(Wait::busy(start + ms(500), Usage::NEW)),
        Holding { bytes: 3 * MB, request_bytes: 3 * MB, hoarded_bytes: 3 * MB },
        start,
    );
    working.update(None, own(MB), start + ms(1000));
    assert_eq!([&newcomer, &large, &working].map(ConnectionPermit::is_evicted), [false, true, false]);
    drop((newcomer, large, working));
    assert_eq!(
        (table.open.load(Relaxed), table.bytes.load(Relaxed), table.hoarded_bytes.load(Relaxed)),
        (0, 0, 0)
    );
}

#[test]
fn a_proxy_in_use_outlasts_strangers_that_hoard_but_not_the_patience_of_any_request() {
    let table = table(100, 8 * MB);
    let start = Instant::now();
    let [proxy, stranger] = [(); 2].map(|()| table.admit(start).unwrap());
    let hoard = Holding { bytes: MB, request_bytes: MB, hoarded_bytes: MB };
    proxy.update(Some(Wait::busy(start, Usage { served: 10, expects_request: false })), hoard, start);
    stranger.update(Some(Wait::busy(start + ms(1000), Usage::NEW)), hoard, start);
    let evicted_after = |millis| {
        table.evict_if_crowded(start + ms(millis));
        [&proxy, &stranger].map(ConnectionPermit::is_evicted)
    };
    assert_eq!([evicted_after(1900), evicted_after(2100)], [[false, true], [true, true]]);
}

#[test]
fn a_slow_request_outlasts_the_idle_and_goes_only_past_its_patience_when_that_is_not_enough() {
    let table = table(100, 8 * MB);
    let start = Instant::now();
    let [slow, idle, working] = [(); 3].map(|()| table.admit(start).unwrap());
    slow.update(Some(Wait::busy(start, Usage::NEW)), own(MB), start);
    working.update(None, own(6 * MB), start + ms(1900));
    assert!(!slow.is_evicted(), "it is within its patience");
    working.update(None, own(5 * MB), start + ms(1900));
    idle.update(idle_after(1, start + ms(5000)), own(MB / 8), start + ms(6000));
    assert_eq!([&slow, &idle].map(ConnectionPermit::is_evicted), [false, true]);
    drop(idle);
    working.update(None, own(6 * MB), start + ms(7000));
    assert!(slow.is_evicted());
}

#[test]
fn newcomers_queue_for_a_place_and_are_turned_away_only_when_none_comes_free() {
    let table = table(1, 64 * MB);
    let (start, mut acceptor) = (Instant::now(), Acceptor::new(table.clone()));
    let mut queue = VecDeque::from(["first", "second", "third"]);
    let mut next =
        |after| acceptor.next(start + ms(after), || queue.pop_front().ok_or(ErrorKind::WouldBlock.into()));
    let Next::Admitted("first", permit) = next(0) else { panic!("there was a slot") };
    assert!(matches!(next(0), Next::Later(_)));
    drop(permit);
    let Next::Admitted("second", permit) = next(1000) else { panic!("the queue lost its order") };
    permit.update(None, own(CONNECTION_BYTES), start);
    assert!(matches!([next(1000), next(5000)], [Next::Later(_), Next::Later(_)]));
    assert_eq!((table.turned_away.get(), *table.last_shortage.lock()), (0, None));
    assert!(matches!([next(7000), next(7000)], [Next::Later(_), Next::Empty]));
    assert_eq!(table.turned_away.get(), 1);
    assert_eq!(*table.last_shortage.lock(), Some((start + ms(7000), Shortage::Slots)));
}

#[test]
fn the_limit_is_the_least_that_files_memory_and_the_settings_allow() {
    for (files, memory_mb, max_connections, connections, cause) in [
        (1 << 20, 64_000, 0, 20_480, "connections_memory_mb"),
        (20_000, 64_000, 0, 17_432, "20000 open files"),
        (1024, 64_000, 16_000, 440, "1024 open files"),
        (1 << 20, 512, 0, 8192, "512 MB of memory"),
        (1 << 20, 64_000, 40, 40, "max_connections"),
        (1 << 20, 64_000, 100_000, 100_000, "max_connections"),
    ] {
        let settings = Settings { cores: 4, max_connections, ..Settings::default() };
        let limits = Limits::share(files, memory_mb * MB, &settings).unwrap().dap;
        assert!(limits.connections == connections && limits.cause.contains(cause), "{limits:?}");
    }
    let refusal = Limits::share(100, 64_000 * MB, &Settings::default()).err().unwrap();
    assert!(refusal.to_string().contains("ulimit -n"), "{refusal}");
}

use std::convert::Infallible;

use futures::{StreamExt, future::join_all, stream};
use http_body_util::StreamBody;
use hyper::body::Frame;
use tokio::time::sleep;

use super::*;

const MB: usize = 1 << 20;
const CHUNK: usize = 16 << 10;

/// Reads an upload whose sender sends `bytes`, with `pause` before every `burst` bytes, and then runs `end`.
async fn upload(
    budget: &BodyBudget,
    (bytes, burst, pause): (usize, usize, Duration),
    end: impl futures::Stream<Item = Bytes>,
) -> Option<usize> {
    let chunks = stream::iter((0..bytes).step_by(CHUNK)).then(async |at| {
        if at % burst == 0 {
            sleep(pause).await;
        }
        Bytes::from_static(&[0; CHUNK])
    });
    let frames = chunks.chain(end).map(|chunk| Ok::<_, Infallible>(Frame::data(chunk)));
    let body = read(budget, StreamBody::new(Box::pin(frames)), 4 * MB, Sender::Anyone).await;
    body.ok().map(|(bytes, _)| bytes.len())
}

const NEARBY: (usize, usize, Duration) = (3 * MB, MB, Duration::from_millis(1));
const DISTANT: (usize, usize, Duration) = (3 * MB, MB / 4, Duration::from_millis(300));

#[tokio::test(start_paused = true)]
async fn bodies_that_stall_or_trickle_give_way_however_often_they_come_back() {
    for gap in [Duration::from_secs(3600), Duration::from_millis(10)] {
        let budget = BodyBudget::megabytes(64);
        let stall_for_ever = async |_| {
            loop {
                let trickle = stream::repeat(gap).then(sleep).map(|()| Bytes::from_static(b"x"));
                assert_eq!(upload(&budget, NEARBY, trickle).await, None);
            }
        };
        let good = async {
            for sender in [NEARBY, DISTANT].repeat(5) {
                assert_eq!(upload(&budget, sender, stream::empty()).await, Some(3 * MB));
            }
        };
        tokio::select! {
            _ = join_all((0..200).map(stall_for_ever)) => unreachable!(),
            () = good => {}
        }
    }
}

#[tokio::test(start_paused = true)]
async fn distant_senders_that_outnumber_the_memory_take_turns_and_do_not_evict_each_other() {
    let budget = BodyBudget::megabytes(64);
    let outcomes = join_all((0..32).map(|_| upload(&budget, DISTANT, stream::empty()))).await;
    assert_eq!(outcomes, [Some(3 * MB); 32]);
}

#[tokio::test(start_paused = true)]
async fn a_slow_body_keeps_its_memory_while_no_other_needs_it() {
    let budget = BodyBudget::megabytes(64);
    let slow = (3 * MB, MB, Duration::from_secs(8));
    assert_eq!(upload(&budget, slow, stream::empty()).await, Some(3 * MB));
}

#[tokio::test(start_paused = true)]
async fn a_body_larger_than_the_whole_budget_is_read_alone() {
    assert_eq!(upload(&BodyBudget::megabytes(1), NEARBY, stream::empty()).await, Some(3 * MB));
}

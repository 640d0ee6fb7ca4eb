//! An upload goes on only while a recent look has shown that no other process has turned the recorder off.

use std::{future::poll_fn, pin::pin, task::Poll, time::Duration};

use crate::runtime::{Instant, timeout};

/// How long a look serves, from when it began.
const SWITCH_CHECK: Duration = Duration::from_secs(1);

/// Runs `upload`, or drops it once `is_switched` says so. After a suspension it takes no step until that has been asked again.
pub(super) async fn unless_switched<T, E, Look: Future<Output = Result<bool, E>>>(
    is_switched: impl Fn() -> Look,
    upload: impl Future<Output = T>,
) -> Result<Option<T>, E> {
    let (mut upload, mut lifetime) = (pin!(upload), SWITCH_CHECK);
    loop {
        let began = Instant::now();
        if is_switched().await? {
            return Ok(None);
        }
        let took = began.elapsed();
        // However slow the store is or has been, no look serves for longer than that after its end.
        lifetime = lifetime.min(took + SWITCH_CHECK);
        let Some(left) = lifetime.checked_sub(took).filter(|left| !left.is_zero()) else {
            // A store that is always this slow must not keep the ping from leaving.
            lifetime *= 2;
            continue;
        };
        // The clock is read at each step, since a resumed process may hear of its socket before its timer.
        let step = |context: &mut std::task::Context<'_>| match began.elapsed() < lifetime {
            true => upload.as_mut().poll(context).map(Some),
            false => Poll::Ready(None),
        };
        if let Ok(Some(done)) = timeout(left, poll_fn(step)).await {
            return Ok(Some(done));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::{advance, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_upload_takes_no_step_after_a_suspension_in_which_it_was_turned_off() {
        // It is suspended during a look, or after one.
        for millis in [5, 15] {
            let is_off = Cell::new(false);
            let look = || async {
                let seen = is_off.get();
                sleep(Duration::from_millis(10)).await;
                Ok::<_, ()>(seen)
            };
            let upload = async {
                assert!(!is_off.get(), "it has begun");
                sleep(SWITCH_CHECK / 2).await;
                assert!(!is_off.get(), "it has gone on");
            };
            let mut watched = pin!(unless_switched(look, upload));
            timeout(Duration::from_millis(millis), &mut watched).await.unwrap_err();
            is_off.set(true);
            advance(10 * SWITCH_CHECK).await;
            assert_eq!(watched.await, Ok(None));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_takes_no_step_over_a_second_after_an_opt_out_although_looks_have_been_slow() {
        for opt_out in (1..60).map(|halves| halves * SWITCH_CHECK / 2) {
            let began = Instant::now();
            let look = || async {
                sleep(Duration::from_millis(if began.elapsed().as_secs() < 15 { 4200 } else { 1 })).await;
                Ok::<_, ()>(began.elapsed() >= opt_out)
            };
            let upload = async {
                while began.elapsed() <= opt_out + SWITCH_CHECK {
                    sleep(SWITCH_CHECK / 10).await;
                }
            };
            assert_eq!(unless_switched(look, upload).await, Ok(None), "{opt_out:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_ends_although_each_look_is_slow() {
        let look = || async {
            sleep(5 * SWITCH_CHECK).await;
            Ok::<_, ()>(false)
        };
        let upload = async { sleep(20 * SWITCH_CHECK).await };
        assert_eq!(timeout(100 * SWITCH_CHECK, unless_switched(look, upload)).await, Ok(Ok(Some(()))));
    }
}

//! Checks, for tests, that a kernel gives no secret away by its time or on its stack.

use std::{fs::File, hint::black_box, os::unix::fs::FileExt, thread, time::Instant};

/// How many times a kernel is timed.
const SAMPLES: usize = 40_000;
/// How many of those in a row are taken to have run at one speed.
const NEIGHBOURS: usize = 100;
/// Welch's t beyond which two classes of input take different times. Chance alone seldom passes 4.
const LEAK_T: f64 = 10.0;
/// How much of a stack is searched.
const SEARCHED_BYTES: usize = 512 << 10;
/// The frames of a kernel's wrappers, and those of the search itself, fit in this much.
const OWN_BYTES: usize = 2 << 10;

/// Fails if `run` takes another time for `fixed` than for random inputs. This is the method of *dudect* (Reparaz,
/// Balasch and Verbauwhede, 2017): the two are mixed at random, so that a busy machine slows both alike.
pub(crate) fn assert_time_is_constant<I: Clone, O>(fixed: I, random: impl Fn() -> I, run: impl Fn(&I) -> O) {
    let t = welch_t(fixed, random, run);
    assert!(t.abs() < LEAK_T, "the time depends on the secret: t = {t:.1}");
}

fn welch_t<I: Clone, O>(fixed: I, random: impl Fn() -> I, run: impl Fn(&I) -> O) -> f64 {
    let classes = Vec::from_iter((0..SAMPLES).map(|_| rand::random::<bool>()));
    let inputs =
        Vec::from_iter(classes.iter().map(|&is_fixed| if is_fixed { fixed.clone() } else { random() }));
    let mut times = Vec::from_iter(inputs.iter().map(|input| {
        let began = Instant::now();
        black_box(run(black_box(input)));
        began.elapsed().as_secs_f64()
    }));
    // A core's speed drifts by more than a leak would show, so each time is measured against its neighbours' median.
    for neighbours in times.chunks_mut(NEIGHBOURS) {
        let usual = median(neighbours);
        neighbours.iter_mut().for_each(|time| *time /= usual);
    }
    // The slower half is mostly interruptions, which would drown a small difference.
    let middle = median(&times);
    let [(first, first_variance), (second, second_variance)] = [true, false].map(|class| {
        let kept = times.iter().zip(&classes).filter(|&(&time, &of)| of == class && time <= middle);
        let kept = Vec::from_iter(kept.map(|(&time, _)| time));
        let count = kept.len() as f64;
        let mean = kept.iter().sum::<f64>() / count;
        (mean, kept.iter().map(|time| (time - mean).powi(2)).sum::<f64>() / count / count)
    });
    (first - second) / (first_variance + second_variance).sqrt()
}

fn median(times: &[f64]) -> f64 {
    *times.to_vec().select_nth_unstable_by(times.len() / 2, f64::total_cmp).1
}

/// How far down a new thread's stack `run` leaves anything but zeros, beyond the frames nearest to its caller.
///
/// It is zero if no more than a return address or two are left, as by the function that wipes.
pub(crate) fn stack_left_by<O>(run: impl Fn() -> O + Sync) -> usize {
    #[inline(never)]
    fn call<O>(run: &impl Fn() -> O) {
        black_box(run());
    }
    let search = || {
        let (memory, mut stack) = (File::open("/proc/self/mem").unwrap(), vec![0; SEARCHED_BYTES]);
        // A first call sets up what is kept for later ones, and the stack may be an earlier thread's.
        call(&run);
        zeroize::zeroize_stack::<{ SEARCHED_BYTES + 2 * OWN_BYTES }>();
        call(&run);
        let bottom = black_box(&raw const memory).addr() - OWN_BYTES - SEARCHED_BYTES;
        memory.read_exact_at(&mut stack, bottom as u64).unwrap();
        if stack.iter().filter(|&&byte| byte != 0).count() <= 32 {
            return 0;
        }
        OWN_BYTES + SEARCHED_BYTES - stack.iter().position(|&byte| byte != 0).unwrap()
    };
    thread::scope(|scope| scope.spawn(search).join().unwrap())
}

#[test]
#[ignore = "takes some seconds of CPU"]
fn the_timing_check_sees_a_difference_of_a_few_percent() {
    let spin = |rounds: &u32| (0..*rounds).fold(3u64, |x, _| black_box(x.wrapping_mul(x) ^ 5));
    let t = welch_t(10_000, || 10_200, spin);
    assert!(t.is_nan() || t.abs() > LEAK_T, "t = {t}");
}

use std::{hint::black_box, time::Instant};

/// The median µs a report, over at least five calls and 40 ms.
pub fn time<T>(reports: usize, mut call: impl FnMut() -> T) -> f64 {
    let (began, mut times) = (Instant::now(), Vec::new());
    while times.len() < 5 || began.elapsed().as_millis() < 40 {
        let start = Instant::now();
        black_box(call());
        times.push(start.elapsed());
    }
    times.sort();
    times[times.len() / 2].as_secs_f64() * 1e6 / reports as f64
}

//! The reference ping, on which a ping's costs are measured.

/// The edges of each timing, in milliseconds, which make 32 buckets.
const EDGES: [u32; 31] = [
    50, 100, 150, 200, 250, 300, 400, 500, 600, 700, 800, 900, 1000, 1250, 1500, 1750, 2000, 2500, 3000,
    3500, 4000, 5000, 6000, 7000, 8000, 10000, 12500, 15000, 20000, 30000, 60000,
];
const LABELS: [&str; 8] = ["dns", "connect", "tls", "timeout", "http-4xx", "http-5xx", "script", "crash"];

/// Its `[[task.metric]]` tables: 20 timings of 32 buckets, 15 counters up to 255, and 15 such counters with 8 labels.
pub fn reference_ping() -> String {
    let kinds = [
        ("timing", 20, format!("buckets = {EDGES:?}\nunit = \"ms\"")),
        ("counter", 15, "mean = { max = 255 }".into()),
        ("errors", 15, format!("labels = {LABELS:?}\nmean = {{ max = 255 }}")),
    ];
    let tables = kinds.iter().flat_map(|(name, count, keys)| {
        (1..=*count).map(move |number| format!("\n[[task.metric]]\nname = \"{name}-{number}\"\n{keys}\n"))
    });
    tables.collect()
}

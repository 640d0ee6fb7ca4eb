//! Times the library's calls against the clusters of `local up`, for one of their tasks that has `buckets` and no `by`:
//! `cargo run --release --example calls -- DIR page-load`.

use std::{error::Error, fs, hint::black_box, time::Instant};

use splitsum_client::{Client, Outbox, http::Http, metric::Metric, now, outbox::Flush};

/// Prints how long `work` takes for each of its `reports`.
async fn time<T>(call: &str, reports: usize, work: impl Future<Output = T>) -> T {
    let began = Instant::now();
    let result = black_box(work.await);
    println!("{call:12}{reports:6} {:10.1} µs each", began.elapsed().as_secs_f64() * 1e6 / reports as f64);
    result
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, dir, name] = &Vec::from_iter(std::env::args())[..] else {
        Err("give a folder and a task's name")?
    };
    let http = |side| {
        Ok::<_, Box<dyn Error>>(Http::new(Some(&fs::read_to_string(format!("{dir}/{side}/ca.pem"))?))?)
    };
    let (file, leader, helper) =
        (fs::read(format!("{dir}/leader/tasks/{name}.task.json"))?, http("leader")?, http("helper")?);
    let client = time("from_json", 1, async { Client::from_json(&file, leader, helper) }).await?;
    let outbox = Outbox::open(format!("{dir}/outbox"), client)?;
    let (client, metric) = (outbox.client(), Metric::of(outbox.client().task())?);
    time("sharder", 1, client.sharder()).await?;
    for count in [1, 2000] {
        let values = Vec::from_iter((0..count).map(|_| rand::random_range(0.0..5000.0)));
        let encode = async {
            values.iter().map(|&value| metric.measurement(value, &[])).collect::<Result<Vec<_>, _>>()
        };
        let measurements = time("measurement", count, encode).await?;
        time("seal", count, client.seal(&measurements, now())).await?;
        for outcome in time("upload_all", count, client.upload_all(&measurements, now())).await? {
            outcome?;
        }
        time("record", count, async {
            values.iter().try_for_each(|&value| outbox.record(value, &[]).map(drop))
        })
        .await?;
        let flush = outbox.flush(|_, outcome| outcome.expect("the report is accepted"));
        assert_eq!(time("flush", count, flush).await?, Flush::Done);
    }
    Ok(())
}

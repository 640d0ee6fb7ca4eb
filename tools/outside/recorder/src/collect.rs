//! Collectors. Several may follow one task, and then they race for intervals that overlap.
use crate::{Run, upload::LATE_BUCKETS, wire::*};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as B64};
use serde_json::{Value, json};
use tokio::time::sleep;

enum Outcome {
    Result,
    Short,
    /// A collected batch is in the way, from one bucket to another.
    Collected(u64, u64),
    /// The batch is lost or has expired.
    Gone,
    Final,
}

/// Asks for a batch, and records every reply. With a `batch_size`, `start` is its number.
async fn collect(run: &Run, task: usize, start: u64, length: u64, why: &str) -> Outcome {
    let t = &run.tasks[task];
    let auth = format!("authorization: Bearer {}\r\n", t.token);
    let id = if t.size.is_some() { t.key(start) } else { rnd::<16>().into() };
    let (create, poll, path, media) = match t.draft {
        9 => (
            "PUT",
            "POST",
            format!("{}/collection_jobs/{}", t.path, B64.encode(id)),
            "application/dap-collect-req",
        ),
        _ => (
            "POST",
            "GET",
            format!("{}/collection_jobs", t.path),
            "application/ppm-dap;message=collection-job-req",
        ),
    };
    let (asked, mut job) = (now(), None::<String>);
    let about = json!({"task": task, "b": start, "n": length, "why": why, "asked": asked});
    while now() < run.until.max(asked + 10.0) {
        let (sent, mut line) = (now(), about.clone());
        let method = if job.is_none() {
            create
        } else if fastrand::u8(..25) == 0 {
            "DELETE"
        } else {
            poll
        };
        let reply = match &job {
            None => {
                run.ask(
                    0,
                    method,
                    &path,
                    &format!("{auth}content-type: {media}\r\n"),
                    &t.query(start, length),
                )
                .await
            }
            Some(job) => run.ask(0, method, job, &auth, &[]).await,
        };
        let mut pause = fastrand::u64(100..500 + (1000.0 * (now() - asked)).min(2500.0) as u64);
        if let Some(r) = reply {
            let problem: Value = serde_json::from_slice(&r.body).unwrap_or_default();
            let (stage, obstacle) = (r.h("splitsum-stage"), &problem["splitsum_obstacle"]);
            let more = json!({"sent": sent, "got": now(), "method": method, "status": r.st, "stage": stage, "problem": problem});
            line.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
            let is_result = r.st / 100 == 2 && !r.body.is_empty();
            if is_result {
                line["digest"] =
                    json!(B64.encode(ring::digest::digest(&ring::digest::SHA256, &r.body)));
                line["incomplete"] = json!(r.h("splitsum-incomplete").is_some());
                line["result"] = json!(t.open(start, length, &r.body));
            }
            run.note(format!("C {line}"));
            let edge = |key: &str| obstacle[key].as_u64().unwrap_or(0) / t.precision;
            if is_result {
                return Outcome::Result;
            } else if obstacle["kind"] == "collected" {
                return Outcome::Collected(edge("start"), edge("end"));
            } else if obstacle["kind"] == "short" || obstacle.is_null() && stage == Some("short") {
                return Outcome::Short;
            } else if obstacle["kind"] == "lost" || obstacle["kind"] == "expired" {
                return Outcome::Gone;
            } else if !obstacle.is_null() || r.problem() == "unrecognizedTask" {
                return Outcome::Final;
            } else if method == "DELETE" || r.st == 204 || r.st / 100 == 4 {
                job = None
            } else if r.st / 100 == 2 {
                job = job.or(Some(
                    r.h("location").map_or(path.clone(), |l| l[l.find("/v").unwrap()..].into()),
                ));
                pause *= (r.h("retry-after") != Some("0")) as u64;
            }
        }
        sleep(ms(pause)).await;
    }
    run.note(format!("T {about}"));
    Outcome::Final
}

pub async fn follow(run: &'static Run, task: usize) {
    let t = &run.tasks[task];
    let mut had = vec![];
    if t.size.is_some() {
        while now() < run.until {
            let is_last = run.is_quiet() && now() > run.end + 25.0;
            // A fast task's next batches are asked for together, and those that come in a row count as had.
            let ahead = (1..=t.plan["window"].as_u64().unwrap_or(0)).map(|i| had.len() as u64 + i);
            let asking: Vec<_> = ahead.map(|n| tokio::spawn(collect(run, task, n, 1, "ahead"))).collect();
            let mut is_in_a_row = true;
            for one in asking {
                is_in_a_row &= matches!(one.await.unwrap(), Outcome::Result);
                had.extend(is_in_a_row.then_some((had.len() as u64 + 1, 1)));
            }
            match collect(run, task, had.len() as u64 + 1, 1, "first").await {
                Outcome::Result => had.push((had.len() as u64 + 1, 1)),
                Outcome::Short if !is_last => sleep(ms(fastrand::u64(1000..6000))).await,
                _ => break,
            }
            again(run, task, &had, 6).await;
        }
    } else {
        let first = run.began as u64 / t.precision;
        match t.plan["round"].as_u64() {
            Some(period) => rounds(run, task, period, &mut had).await,
            None => walk(run, task, first, run.end as u64 / t.precision + 1, &mut had).await,
        }
        walk(run, task, first - LATE_BUCKETS, first, &mut had).await;
    }
    again(run, task, &had, 1).await;
}

/// At each multiple of `period`, as every such task does, asks for all the buckets that have ended, each by itself and all at once.
async fn rounds(run: &'static Run, task: usize, period: u64, had: &mut Vec<(u64, u64)>) {
    let (t, mut asking) = (&run.tasks[task], tokio::task::JoinSet::new());
    let (mut next, last) = (run.began as u64 / t.precision, run.end as u64 / t.precision + 1);
    while next < last {
        sleep(ms((1000.0 * (period as f64 - now() % period as f64)) as u64 + 5)).await;
        while next < last.min(now() as u64 / t.precision) {
            asking.spawn(async move { (next, collect(run, task, next, 1, "first").await) });
            next += 1;
        }
    }
    for (bucket, outcome) in asking.join_all().await {
        if matches!(outcome, Outcome::Result) {
            had.push((bucket, 1))
        }
    }
}

/// One time in `odds`, asks again for a batch that it has had, or for an interval that overlaps one.
async fn again(run: &Run, task: usize, had: &[(u64, u64)], odds: u8) {
    let Some(&(start, length)) = fastrand::choice(had).filter(|_| fastrand::u8(..odds) == 0) else {
        return;
    };
    if run.tasks[task].size.is_none() && fastrand::u8(..3) == 0 {
        collect(run, task, start - fastrand::u64(..2), length + 1, "overlap").await;
    } else {
        collect(run, task, start, length, "again").await;
    }
}

/// Collects the buckets up to `last` in steps of random length, joining short ones to the next.
async fn walk(run: &Run, task: usize, mut from: u64, last: u64, had: &mut Vec<(u64, u64)>) {
    let t = &run.tasks[task];
    let step = if from * t.precision + t.precision < run.began as u64 {
        2 * LATE_BUCKETS
    } else {
        t.plan["step"].as_u64().unwrap()
    };
    let mut to = from;
    while to < last && now() < run.until {
        to = last.min(to + fastrand::u64(1..=step));
        // Unless it is hasty, it waits for the uploads under way, so that few outcomes stay in doubt.
        let is_busy = || {
            t.plan["hasty"] != true
                && t.under_way.lock().unwrap().range(from..to).any(|(_, n)| *n > 2)
        };
        while (now() < (to * t.precision) as f64 - 1.0 || is_busy()) && now() < run.until {
            sleep(ms(fastrand::u64(100..1500))).await
        }
        match collect(run, task, from, to - from, "first").await {
            Outcome::Result => {
                had.push((from, to - from));
                run.send_one(task, fastrand::u64(from..to));
                from = to;
            }
            Outcome::Collected(start, end) => {
                had.push((start, end - start));
                collect(run, task, start, end - start, "again").await;
                (from, to) = (end, end);
            }
            Outcome::Short => {}
            Outcome::Gone => from = to,
            Outcome::Final => return,
        }
        again(run, task, had, 6).await;
    }
}

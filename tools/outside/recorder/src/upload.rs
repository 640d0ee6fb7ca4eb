//! Makes reports of every kind, and sends each until it has an outcome.
use crate::{Run, scan, task::Kind, wire::*};
use std::sync::{Arc, atomic::Ordering::SeqCst};
use tokio::time::sleep;

/// Late reports go to this many buckets before the run, which are collected at its end.
pub const LATE_BUCKETS: u64 = 40;
const TWIN_CELL: usize = 30;
const REUSED_CELL: usize = 31;

#[derive(Clone)]
pub struct Report {
    id: [u8; 16],
    /// Twins have an even serial and the next one.
    serial: u64,
    bucket: u64,
    cell: usize,
    kind: Kind,
    is_repeat: bool,
    body: Arc<Vec<u8>>,
}
pub struct Upload(usize, Vec<Report>);

impl Run {
    fn make(&self, task: usize, id: [u8; 16], bucket: u64, kind: Kind) -> Report {
        let (t, keys) = (&self.tasks[task], self.keys.read().unwrap());
        let cell = match kind {
            Kind::Twin => TWIN_CELL,
            Kind::Reused => REUSED_CELL,
            _ => fastrand::usize(..TWIN_CELL),
        };
        let keys = [0, 1].map(|side| fastrand::choice(&keys[&(t.draft, side)]).unwrap());
        let (body, shares) = t.report(keys, id, bucket, cell, kind);
        let odds = if t.plan["rate"].as_f64() < Some(5.0) { 20 } else { 1000 };
        if fastrand::u16(..odds) == 0 {
            let needles = scan::needles(&shares, cell, &body);
            std::io::Write::write_all(&mut *self.needles.lock().unwrap(), needles.as_bytes())
                .unwrap();
        }
        Report {
            id,
            serial: self.made.fetch_add(2, SeqCst),
            bucket,
            cell,
            kind,
            is_repeat: false,
            body: body.into(),
        }
    }
    fn tally(&self, Upload(task, reports): &Upload, change: i64) {
        let mut buckets = self.tasks[*task].under_way.lock().unwrap();
        reports.iter().for_each(|r| *buckets.entry(r.bucket).or_default() += change);
        self.under_way.fetch_add(change * reports.len() as i64, SeqCst);
    }
    fn push(&self, upload: Upload) {
        self.tally(&upload, 1);
        self.queue.0.try_send(upload).ok().unwrap();
    }
    pub fn send_one(&self, task: usize, bucket: u64) {
        self.push(Upload(task, vec![self.make(task, rnd(), bucket, Kind::Valid)]))
    }
    fn draw(&self, task: usize) -> Report {
        let precision = self.tasks[task].precision;
        let (second, first) = (now() as u64, self.began as u64 / precision);
        let kind = match fastrand::u16(..1000) {
            0..10 => Kind::BadProof,
            10..20 => Kind::BadCiphertext,
            20..23 => Kind::Extension,
            23..25 => Kind::WrongLength,
            _ => Kind::Valid,
        };
        let (bucket, kind) = match fastrand::u16(..1000) {
            _ if fastrand::f64() < self.tasks[task].plan["late"].as_f64().unwrap_or(0.0) => {
                (first - 1 - fastrand::u64(..LATE_BUCKETS), kind)
            }
            0..50 => (first - 1 - fastrand::u64(..LATE_BUCKETS), kind),
            50..60 => ((second + fastrand::u64(1..20)) / precision, kind),
            60..63 => ((second + fastrand::u64(20..280)).min(self.end as u64) / precision, kind),
            63..90 => ((second - fastrand::u64(..25)) / precision, kind),
            90 => (first - 9 * 86400 / precision, Kind::Untimely),
            91 => (first + 3 * 86400 / precision, Kind::Untimely),
            _ => (second / precision, kind),
        };
        self.make(task, rnd(), bucket, kind)
    }
}

pub fn start(run: &'static Run) {
    for node in 0..run.nodes[0].len() {
        for index in 0..run.conf["conns"].as_u64().unwrap() {
            tokio::spawn(send(run, node, index == 0));
        }
    }
    std::thread::spawn(|| generate(run));
}

fn generate(run: &Run) {
    let mut due = vec![run.began; run.tasks.len()];
    while now() < run.end {
        std::thread::sleep(ms(5));
        let time = now();
        for (task, t) in run.tasks.iter().enumerate() {
            while due[task] < time {
                let (rate, most) =
                    (t.plan["rate"].as_f64().unwrap(), t.plan["bulk"].as_u64().unwrap());
                let size = if fastrand::u8(..4) == 0 { fastrand::u64(1..=most) } else { 1 };
                due[task] += 2.0 * fastrand::f64() * size as f64 / rate;
                if run.under_way.load(SeqCst) > 60_000 || due[task] < time - 5.0 {
                    continue;
                }
                let mut reports: Vec<_> = (0..size).map(|_| run.draw(task)).collect();
                if size > 1 && fastrand::u8(..10) == 0 {
                    reports.push(Report { is_repeat: true, ..reports[0].clone() })
                }
                run.push(Upload(task, reports));
                if fastrand::u16(..300) == 0 {
                    let bucket =
                        run.began as u64 / t.precision - 1 - fastrand::u64(..LATE_BUCKETS / 2);
                    let one = run.make(task, rnd(), bucket, Kind::Twin);
                    let other = run.make(task, one.id, bucket - LATE_BUCKETS / 2, Kind::Twin);
                    run.push(Upload(task, vec![Report { serial: one.serial + 1, ..other }]));
                    run.push(Upload(task, vec![one]));
                }
            }
        }
    }
}

/// A browser makes a new connection for each upload.
async fn send(run: &'static Run, node: usize, is_browser: bool) {
    let host = &run.nodes[0][node];
    loop {
        let Some(mut connection) = dial(&run.tls[0], host).await else {
            sleep(ms(fastrand::u64(200..800))).await;
            continue;
        };
        while let Ok(Ok(upload)) = tokio::time::timeout(ms(20000), run.queue.1.recv()).await {
            if !attempt(run, &mut connection, node, upload).await || is_browser {
                break;
            }
        }
    }
}

/// Sends an upload once, and records the answer. Returns whether the connection can be kept.
async fn attempt(run: &'static Run, connection: &mut Conn, node: usize, upload: Upload) -> bool {
    let Upload(task, ref reports) = upload;
    let t = &run.tasks[task];
    let body = reports.iter().map(|r| &r.body[..]).collect::<Vec<_>>().concat();
    let (method, media) = match t.draft {
        9 => ("PUT", "content-type: application/dap-report\r\n"),
        _ => ("POST", "content-type: application/ppm-dap;message=upload-req\r\n"),
    };
    let sent = now();
    let reply =
        call(connection, &run.nodes[0][node], method, &format!("{}/reports", t.path), media, &body)
            .await;
    let got = now();
    let verdict = |report: &Report| match &reply {
        Some(r) if r.st / 100 == 2 => r
            .body
            .chunks(17)
            .find(|e| e[..16] == report.id)
            .map_or("ok".into(), |e| format!("code{}", e[16])),
        Some(r) if r.st / 100 == 4 && r.st != 408 => r.problem(),
        _ => "?".into(),
    };
    let status = match &reply {
        None => "lost".into(),
        Some(r) if r.st == 503 && r.h("retry-after").is_none() => "503-without-retry-after".into(),
        Some(r)
            if r.st / 100 == 2
                && r.body.is_empty()
                && !r
                    .h("content-type")
                    .is_some_and(|v| v.ends_with(&format!("-{}", body.len()))) =>
        {
            "success-without-receipt".into()
        }
        Some(r) => r.st.to_string(),
    };
    let detail = reply
        .as_ref()
        .filter(|r| r.st >= 500)
        .map(|r| String::from_utf8_lossy(&r.body).replace('\n', " "));
    let entries: Vec<_> = reports
        .iter()
        .map(|r| {
            format!("{}:{}:{}:{}:{}", r.serial, r.bucket, r.cell, r.kind as u8 as char, verdict(r))
        })
        .collect();
    run.note(format!(
        "U {task} {node} {sent:.3} {got:.3} {status} {} {}",
        entries.join(","),
        detail.unwrap_or_default()
    ));
    if verdict(&reports[0]) == "?" {
        run.queue.0.try_send(upload).ok().unwrap();
        sleep(ms(fastrand::u64(100..300))).await;
    } else {
        for report in
            reports.iter().filter(|r| !r.is_repeat && fastrand::u8(..50) == 0 && verdict(r) == "ok")
        {
            run.under_way.fetch_add(1, SeqCst);
            tokio::spawn(replay(run, task, report.clone()));
        }
        run.tally(&upload, -1);
    }
    reply.is_some_and(|r| !r.h("connection").is_some_and(|v| v.eq_ignore_ascii_case("close")))
}

/// Sends an acknowledged report again, soon or much later. Or it sends a new one under that ID.
async fn replay(run: &Run, task: usize, report: Report) {
    let rest = ((run.end - now()).max(0.3) * 1000.0) as u64;
    sleep(ms(fastrand::u64(..rest.min(fastrand::choice([300, 15_000, 1_000_000]).unwrap())))).await;
    let bucket = now() as u64 / run.tasks[task].precision;
    run.push(Upload(
        task,
        vec![if report.kind == Kind::Valid && bucket != report.bucket && fastrand::u8(..4) == 0 {
            Report {
                serial: report.serial + 1,
                is_repeat: true,
                ..run.make(task, report.id, bucket, Kind::Reused)
            }
        } else {
            Report { is_repeat: true, ..report }
        }],
    ));
    run.under_way.fetch_sub(1, SeqCst);
}

//! The readings that a node takes on a timer, so that no scrape waits for a disk.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use dap::Time;
use tokio::time::{Instant, sleep};

use crate::config::{CertificateFiles, Config, KeyFile};
use admin::api::Sample;
use aggregator::{Node, failure_watch::FailureWatch};

/// A quarter of an hour.
const SAMPLES_KEPT: usize = 180;
const FILES_CHECK_GAP: Duration = Duration::from_secs(15);

pub(crate) fn start(node: &Arc<Node>, config: &Config) -> Result<()> {
    let own = |certificate: KeyFile, key: KeyFile| CertificateFiles {
        certificate: certificate.within(&config.keys_dir),
        key: key.within(&config.keys_dir),
    };
    // This one is in use until the next start, whatever becomes of its file.
    note_expiry(node, "cluster", &own(KeyFile::NodeCertificate, KeyFile::NodeKey))?;
    let admin = own(KeyFile::ServerCertificate, KeyFile::ServerKey);
    let served = [("dap", config.public_tls.clone().unwrap_or(admin.clone())), ("admin", admin)];
    let (shared, data_dir) = (node.clone(), config.data_dir.clone());
    let read_files = move || {
        // A pair that cannot be read is not served either, so the last reading still holds.
        let [dap, admin] = served.each_ref().map(|(port, files)| note_expiry(&shared, port, files));
        if let Ok(disk) = rustix::fs::statvfs(&data_dir) {
            shared.metrics.disk_free_bytes.set((disk.f_bavail * disk.f_frsize) as i64);
            shared.metrics.disk_size_bytes.set((disk.f_blocks * disk.f_frsize) as i64);
        }
        dap.and(admin)
    };
    let mut watch = FailureWatch::new(node, "read its certificate files, so it serves the last good ones");
    watch.note(read_files());
    node.spawn(async move {
        loop {
            sleep(FILES_CHECK_GAP).await;
            let reading = tokio::task::spawn_blocking(read_files.clone());
            watch.note(reading.await.unwrap_or_else(|error| Err(error.into())));
        }
    });
    node.spawn(sample_traffic(node.clone()));
    Ok(())
}

fn note_expiry(node: &Node, port: &str, files: &CertificateFiles) -> Result<()> {
    let pair = files.read()?;
    let (_, leaf) = x509_parser::parse_x509_certificate(pair.end_entity_cert()?)?;
    node.metrics.certificate_expiry.with_label_values(&[port]).set(leaf.validity().not_after.timestamp());
    Ok(())
}

/// Samples are taken at round cluster times, so that those of all nodes can be added up.
async fn sample_traffic(node: Arc<Node>) {
    let metrics = &node.metrics;
    let counters = [
        &metrics.reports_stored,
        &metrics.reports_aggregated,
        &metrics.reports_rejected,
        &metrics.requests_deferred,
    ];
    let read = || (Instant::now(), counters.map(|counter| counter.get()));
    let (mut last, mut last_time) = (read(), None);
    loop {
        sleep(Duration::from_millis(500)).await;
        let Some(time) = node.now().map(|now| Time(now.0 - now.0 % Sample::STEP_SECS)) else { continue };
        if time <= *last_time.get_or_insert(time) {
            continue;
        }
        let (then, before) = std::mem::replace(&mut last, read());
        last_time = Some(time);
        let [stored, aggregated, rejected, deferred] =
            std::array::from_fn(|at| (last.1[at] - before[at]) as f32 / (last.0 - then).as_secs_f32());
        let pending = node.own_backlog().await.reports;
        let mut recent = metrics.recent.lock();
        if recent.len() == SAMPLES_KEPT {
            recent.pop_front();
        }
        recent.push_back(Sample { time, stored, aggregated, rejected, deferred, pending });
    }
}

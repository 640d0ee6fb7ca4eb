//! Reports for a Helper with another cipher suite, or with extensions of its own, are longer than the Leader's are.

use client::{Error, SealedReport};
use crypto::Measurement;
use dap::{Ciphertext, Reason, Report, Role, Task};

use crate::{Clusters, eventually};

/// The bytes of an encapsulated key and of extensions: P-521, X-Wing, ML-KEM-1024, MLKEM1024-P384, and extensions.
const HELPER_SHARES: [(usize, usize); 6] =
    [(133, 0), (1120, 0), (1568, 0), (1665, 0), (32, 2000), (1665, 8192)];

/// Gives the Helper's share that shape. It is the last field of a report, and opaque to the Leader.
fn reshape(task: &Task, report: &SealedReport, (key_bytes, extension_bytes): (usize, usize)) -> SealedReport {
    let share = Report::decode_all(task, &report.bytes).unwrap()[0].share(Role::Helper).ciphertext;
    let mut old = Vec::new();
    share.encode(&mut old);
    let mut bytes = report.bytes.strip_suffix(&old[..]).unwrap().to_vec();
    let payload = vec![7; share.payload.len() + extension_bytes];
    Ciphertext { enc: &vec![7; key_bytes], payload: &payload, ..share }.encode(&mut bytes);
    SealedReport { id: report.id, bytes: bytes.into() }
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_for_any_helpers_suite_are_accepted_and_reach_the_helper() {
    let clusters = Clusters::up().await;
    for name in ["page-load", "page-load-09"] {
        let client = clusters.local.client(name).unwrap();
        let make = async |shape, count| {
            let reports = client.seal(&vec![Measurement::Histogram(1); count], clusters.time).await.unwrap();
            Vec::from_iter(reports.iter().map(|report| reshape(client.task(), report, shape)))
        };
        // A lone report takes the node's direct path. Under DAP-18 several make a bulk upload, which does not.
        for (shape, count) in HELPER_SHARES.into_iter().flat_map(|shape| [(shape, 1), (shape, 19)]) {
            let outcomes = client.send(&make(shape, count).await).await;
            assert!(outcomes.iter().all(Result::is_ok), "{name}, {shape:?}: {outcomes:?}");
        }

        // This Helper has no such key, so its verdict shows that each report went to it in a job.
        eventually("all are settled", async || clusters.ledger(Role::Leader, name).await.counts.pending == 0)
            .await;
        let rejected = clusters.ledger(Role::Helper, name).await.counts.rejected;
        assert!(
            rejected[&Reason::HpkeDecryptError] >= 20 * HELPER_SHARES.len() as u64,
            "{name}: {rejected:?}"
        );

        // This comes last, since a 413 adds a row to the ledger for the hour in which it arrived.
        match client.send(&make((1665, 9000), 1).await).await.remove(0) {
            Err(Error::Rejected(Reason::InvalidMessage)) => {}
            Err(Error::Refused(problem)) if problem.status == 413 => {}
            other => panic!("{name}: a report past the limit gets {other:?}"),
        }
    }
}

//! A hook that sees everything a fleet sends and gets back.

use std::time::Instant;

use client::{SealedReport, upload::Reply};
use crypto::{Forgery, Measurement};
use dap::{Bucket, ReportId};

use super::Delays;

/// Is told of each report and request. It is called on the fleet's sending threads, so it must be quick.
/// Tasks and nodes are given as positions in the plan.
pub trait Observer: Send + Sync {
    /// A fresh report, before its first try.
    fn report(&self, _task: usize, _report: &Report) {}

    /// One request, once it has ended.
    fn attempt(&self, _attempt: &Attempt<'_>) {}

    /// What became of a fresh report after its last try. Repeats come later, and only as attempts.
    fn outcome(&self, _task: usize, _report: &Report, _outcome: &Result<ReportId, client::Error>) {}
}

/// A report that the fleet made, with what only its maker knows.
#[derive(Clone, Debug)]
pub struct Report {
    /// Its ID, and its bytes as they are uploaded.
    pub sealed: SealedReport,
    /// The time bucket of its timestamp.
    pub bucket: Bucket,
    /// What its encrypted shares hold.
    pub content: Content,
    /// Whether it is sent once more after it has been accepted.
    pub will_repeat: bool,
}

/// What a report holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    /// An honest measurement, which must count.
    Valid(Measurement),
    /// A defect for which the aggregators must reject it.
    Forged(Forgery),
}

/// One try of one request.
#[derive(Debug)]
pub struct Attempt<'a> {
    /// The task's position in the plan.
    pub task: usize,
    /// The reports in the request.
    pub reports: &'a [Report],
    /// The position in the plan of the Leader node that was asked.
    pub node: usize,
    /// Zero for the first try.
    pub number: u32,
    /// Whether these reports were accepted before, and are being repeated on purpose.
    pub is_repeat: bool,
    /// When the schedule wanted the first try sent.
    pub scheduled: Instant,
    /// No byte of this try was sent earlier. It may still have waited for a connection.
    pub began: Instant,
    /// When the response had arrived, or the try had failed.
    pub ended: Instant,
    /// What part of this try's time was not the node's doing.
    pub delays: Delays,
    /// The HTTP status, if there was a response.
    pub status: Option<u16>,
    /// The reports that the Leader refused, or the error of the whole request.
    pub reply: &'a Reply,
}

//! A hook that sees everything a fleet sends and gets back.

use std::time::Instant;

use client::{SealedReport, upload::Reply};
use crypto::{Forgery, Measurement};
use dap::{Bucket, ReportId};

use super::Delays;

/// Called on the fleet's sending threads, so it must be quick. Tasks and nodes are positions in the plan.
pub trait Observer: Send + Sync {
    /// A fresh report, before its first try.
    fn report(&self, _task: usize, _report: &Report) {}

    /// One request, once it has ended.
    fn attempt(&self, _attempt: &Attempt<'_>) {}

    /// What became of a fresh report after its last try. Repeats come later, and only as attempts.
    fn outcome(&self, _task: usize, _report: &Report, _outcome: &Result<ReportId, client::Error>) {}
}

#[derive(Clone, Debug)]
pub struct Report {
    pub sealed: SealedReport,
    pub bucket: Bucket,
    pub content: Content,
    /// Whether it is sent once more after it has been accepted.
    pub will_repeat: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    Valid(Measurement),
    Forged(Forgery),
}

#[derive(Debug)]
pub struct Attempt<'a> {
    pub task: usize,
    pub reports: &'a [Report],
    pub node: usize,
    /// Zero for the first try.
    pub number: u32,
    /// Whether these reports were accepted before, and are being repeated on purpose.
    pub is_repeat: bool,
    pub scheduled: Instant,
    /// No byte of this try was sent earlier. It may still have waited for a connection.
    pub began: Instant,
    pub ended: Instant,
    /// What part of this try's time was not the node's doing.
    pub delays: Delays,
    /// The HTTP status, if there was a response.
    pub status: Option<u16>,
    pub reply: &'a Reply,
}

//! Sends uploads until each has an outcome, byte for byte and through whichever node is free, and records every try.

use std::sync::Arc;

use tokio::sync::oneshot;

use crate::dap::{self, Task};
use crate::http::{Route, Success, pause};
use crate::record::{Answer, Micros, Report, Try, now};
use crate::reports::Upload;

struct Job {
    upload: Upload,
    deadline: Micros,
    done: oneshot::Sender<Vec<Report>>,
}

pub struct Uploader(async_channel::Sender<Job>);

impl Uploader {
    /// Each route carries up to `senders` requests at once.
    pub fn start(task: &Arc<Task>, routes: &[Route], senders: usize) -> Self {
        let (queue, jobs) = async_channel::unbounded();
        for route in (0..senders).flat_map(|_| routes) {
            tokio::spawn(work(task.clone(), route.clone(), queue.clone(), jobs.clone()));
        }
        Self(queue)
    }

    /// Queues the upload at once. The future gives its reports with their tries.
    pub fn send(&self, upload: Upload, deadline: Micros) -> impl Future<Output = Vec<Report>> + use<> {
        let (done, reports) = oneshot::channel();
        self.0.try_send(Job { upload, deadline, done }).expect("the queue is open and unbounded");
        async { reports.await.expect("a sender finishes every job") }
    }
}

async fn work(
    task: Arc<Task>,
    route: Route,
    queue: async_channel::Sender<Job>,
    jobs: async_channel::Receiver<Job>,
) {
    while let Ok(mut job) = jobs.recv().await {
        if now() > job.deadline {
            _ = job.done.send(job.upload.reports);
            continue;
        }
        let sent = now();
        let reply = route.send(&task.upload(job.upload.body.clone())).await;
        let refusals = reply.and_then(|Success { body, .. }| {
            dap::upload_errors(&body).map_err(|error| Answer::Improper(error.to_string()))
        });
        let ended = now();
        for report in &mut job.upload.reports {
            let answer = match refusals.as_ref().map(|list| list.iter().find(|(id, _)| *id == report.id)) {
                Ok(None) => Answer::Accepted,
                Ok(Some((_, reason))) => Answer::Refused(reason.clone()),
                Err(answer) => answer.clone(),
            };
            report.tries.push(Try { node: route.node, sent, ended, answer });
        }
        if let Ok(_) | Err(Answer::Refused(_)) = refusals {
            _ = job.done.send(job.upload.reports);
        } else {
            _ = queue.try_send(job);
            // Resting leaves the queue to the senders whose node answers.
            pause(rand::random_range(500..1500)).await;
        }
    }
}

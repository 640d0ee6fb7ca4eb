//! Sending each upload at its scheduled time, and again until it has an outcome.

use std::{
    cell::Cell,
    rc::Rc,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use bytes::Bytes;
use client::{
    Backoff,
    upload::{Delivery, Reply, read_reply},
};
use dap::Draft;
use http::{Response, StatusCode};
use parking_lot::MutexGuard;
use tokio::{
    sync::{Semaphore, mpsc, watch},
    task::{LocalSet, spawn_local},
    time::{sleep, sleep_until},
};

use super::{
    Attempt, Mode, Report, Shared,
    browsers::Browsers,
    counters::Counters,
    link::{Link, OwnConnection},
    make::{Upload, Visit},
    network::Trip,
};

/// The most reports that a fleet holds without an outcome. Past it, the schedule falls behind.
const MAX_IN_FLIGHT: usize = 200_000;
/// A fleet that has fallen behind stops this long after its planned end.
const OVERTIME: Duration = Duration::from_secs(1);
/// Repeats are spread over this time, so that some meet their original in a queue and others after it.
const REPEAT_SPREAD: Duration = Duration::from_millis(500);

/// Lets all workers begin at one instant.
pub(super) struct Start {
    /// Dropped once this worker has opened its connections.
    pub connecting: mpsc::Sender<()>,
    pub began: watch::Receiver<Option<Instant>>,
}

/// One sending thread's state.
struct Worker {
    shared: Arc<Shared>,
    index: usize,
    links: Vec<Link>,
    /// How many of them are not on standby.
    usual_links: usize,
    /// With [`Mode::Browser`], these send in place of the links.
    browsers: Option<Browsers>,
    next_node: Cell<usize>,
    max_in_flight: usize,
}

/// One install's network, the connection that it keeps for its requests, and the node that this goes to.
struct Session {
    trip: Trip,
    node: usize,
    connection: Option<OwnConnection>,
}

/// The body of a sending thread: it opens its connections, follows the schedule, and waits for every outcome.
pub(super) fn run(
    shared: Arc<Shared>,
    index: usize,
    mut start: Start,
    batches: mpsc::Receiver<Vec<Visit>>,
) -> anyhow::Result<()> {
    let plan = &shared.plan;
    let roots = client::http::roots(plan.leader.ca_pem.as_deref())?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let _inside = runtime.enter();
    let links: Vec<_> = (0..plan.leader.urls.len())
        .map(|node| Link::new(plan, index, node, &roots))
        .collect::<Result<_, _>>()?;
    let endpoints: Vec<_> = links.iter().map(|link| &link.endpoint).collect();
    let browsers = (plan.mode == Mode::Browser).then(|| Browsers::start(plan, &endpoints)).transpose()?;
    let max_in_flight = MAX_IN_FLIGHT / plan.workers;
    let usual_links = links.iter().filter(|link| !link.is_standby).count();
    let worker = Rc::new(Worker {
        shared,
        index,
        links,
        usual_links,
        browsers,
        next_node: index.into(),
        max_in_flight,
    });

    let uploads = LocalSet::new();
    uploads.block_on(&runtime, async {
        futures::future::join_all(worker.links.iter().map(Link::warm_up)).await;
        drop(start.connecting);
        let began = start.began.wait_for(Option::is_some).await?.expect("it was waited for");
        let overtime =
            worker.shared.plan.duration.map_or(Duration::MAX, |planned| planned.saturating_add(OVERTIME));
        tokio::select! {
            () = worker.follow_schedule(began, batches) => {}
            () = worker.shared.stop.cancelled() => {}
            () = sleep(overtime) => {}
        }
        worker.counters().end_schedule();
        anyhow::Ok(())
    })?;
    runtime.block_on(uploads);
    worker.browsers.as_ref().map_or(Ok(()), |browsers| runtime.block_on(browsers.finish()))
}

impl Worker {
    async fn follow_schedule(self: &Rc<Self>, began: Instant, mut batches: mpsc::Receiver<Vec<Visit>>) {
        let plan = &self.shared.plan;
        let room = Arc::new(Semaphore::new(self.max_in_flight));
        let mut due = began;
        // Workers take turns within one period, instead of all sending at once.
        let mut periods = (self.index + 1) as f64;
        loop {
            let asked = Instant::now();
            let Some(visits) = batches.recv().await else { return };
            self.counters().starved += asked.elapsed();
            for visit in visits {
                let reports: usize = visit.iter().map(|upload| upload.reports.len()).sum();
                let rate = f64::from_bits(self.shared.rate.load(Relaxed));
                due += Duration::from_secs_f64(reports as f64 * periods / rate);
                periods = plan.workers as f64;
                if plan.duration.is_some_and(|planned| due - began > planned) {
                    return;
                }
                self.counters().due = Some(due);
                if due > Instant::now() {
                    sleep_until(due.into()).await;
                }
                let permits = room.clone().acquire_many_owned(reports.min(self.max_in_flight) as u32);
                let permits = permits.await.expect("the semaphore is never closed");
                self.counters().sent += reports as u64;
                let worker = self.clone();
                spawn_local(async move {
                    worker.visit(visit, due).await;
                    drop(permits);
                });
            }
        }
    }

    async fn visit(&self, visit: Visit, scheduled: Instant) {
        let observer = &self.shared.plan.observer;
        let mut session = self.session();
        let mut repeats = Vec::new();
        for upload in visit {
            if let Some(observer) = observer {
                upload.reports.iter().for_each(|report| observer.report(upload.task, report));
            }
            let (delivery, reply) = self.deliver(&upload, &mut session, scheduled, false).await;
            let mut again = Vec::<Report>::new();
            let ended = Instant::now();
            for report in upload.reports {
                let outcome = delivery.outcome(&reply, report.sealed.id);
                self.counters().finish(upload.task, &report, &outcome, scheduled, ended, session.trip.delays);
                if let Some(observer) = observer {
                    observer.outcome(upload.task, &report, &outcome);
                }
                if report.will_repeat && outcome.is_ok() {
                    again.push(report);
                }
            }
            if !again.is_empty() {
                repeats.push(Upload::new(upload.task, again));
            }
        }
        drop(session);
        for upload in repeats {
            Box::pin(self.repeat(upload)).await;
        }
    }

    fn session(&self) -> Session {
        Session { trip: self.shared.plan.network().draw(), node: 0, connection: None }
    }

    async fn repeat(&self, mut upload: Upload) {
        if let Some(gateway) = &self.shared.gateway {
            gateway.encapsulate(vec![&mut upload]);
        }
        sleep(REPEAT_SPREAD.mul_f64(rand::random())).await;
        let (delivery, reply) = self.deliver(&upload, &mut self.session(), Instant::now(), true).await;
        for report in
            upload.reports.iter().filter(|report| delivery.outcome(&reply, report.sealed.id).is_ok())
        {
            self.counters().repeated(upload.task, report);
        }
    }

    /// Tries one request until it has an outcome or is given up. Returns what its tries showed, and the last
    /// reply.
    async fn deliver(
        &self,
        upload: &Upload,
        session: &mut Session,
        scheduled: Instant,
        is_repeat: bool,
    ) -> (Delivery, Reply) {
        let plan = &self.shared.plan;
        let mut delivery = Delivery::default();
        let mut backoff = Backoff::new(plan.patience);
        for number in 0.. {
            let began = Instant::now();
            if number > 0 || session.connection.is_none() {
                (session.node, session.connection) = (self.choose_node(began), None);
            }
            if number == 0 && !is_repeat && session.connection.is_none() && self.links[session.node].is_full()
            {
                self.counters().queued += upload.reports.len() as u64;
            }
            let earlier = session.trip.delays;
            let response = match self.try_once(upload, session).await {
                Ok(response) => response,
                Err(shortage) => {
                    self.counters().ran_short(&shortage, upload.reports.len());
                    return (delivery, Err(client::Error::Input(shortage)));
                }
            };
            let status = response.as_ref().ok().map(|response| response.status().as_u16());
            let draft = plan.targets[upload.task].task.draft;
            let reply = response.map_err(Into::into).and_then(|response| self.read_reply(draft, &response));
            delivery.note(&reply);
            self.record(&Attempt {
                task: upload.task,
                reports: &upload.reports,
                node: session.node,
                number,
                is_repeat,
                scheduled,
                began,
                ended: Instant::now(),
                delays: session.trip.delays.since(earlier),
                status,
                reply: &reply,
            });
            match &reply {
                Err(error) if self.waits_for_another_try(&mut backoff, error).await => {}
                _ => return (delivery, reply),
            }
        }
        unreachable!("patience ends long before the tries overflow")
    }

    /// Fails, with the cause, if the fleet itself could not send the request.
    async fn try_once(
        &self,
        upload: &Upload,
        Session { trip, node, connection }: &mut Session,
    ) -> Result<Result<Response<Bytes>, client::http::Error>, String> {
        match &self.browsers {
            Some(browsers) => browsers.send(*node, upload, trip).await.into_result(),
            None => Ok(self.links[*node].send(upload, connection, trip, self.shared.plan.timeout).await),
        }
    }

    fn read_reply(&self, draft: Draft, response: &Response<Bytes>) -> Reply {
        let status = response.status();
        if self.browsers.is_some() && status.is_success() && status != StatusCode::OK {
            let cause = format!("the status is {status}, and a browser takes only 200 for success");
            return Err(client::Error::Unknown { cause, after: None });
        }
        read_reply(draft, response)
    }

    async fn waits_for_another_try(&self, backoff: &mut Backoff, error: &client::Error) -> bool {
        if self.browsers.is_some() {
            return false;
        }
        Box::pin(self.shared.abandon.run_until_cancelled(backoff.wait(error))).await == Some(true)
    }

    /// Picks nodes round-robin, and skips those that are down or hold more than their part of the load.
    /// Browsers know nothing of each other and do not use the links, so for them no node is ever skipped.
    fn choose_node(&self, now: Instant) -> usize {
        let nodes = self.links.len();
        let mut rotation =
            std::iter::repeat_with(|| self.next_node.replace(self.next_node.get().wrapping_add(1)) % nodes);
        let max_load = self.max_in_flight / self.usual_links;
        let mut find = |standby| {
            let is_fit = |link: &Link| link.is_standby == standby && link.is_available(now, max_load);
            rotation.by_ref().take(nodes).find(|&node| is_fit(&self.links[node]))
        };
        find(false).or_else(|| find(true)).or_else(|| rotation.next()).expect("the rotation never ends")
    }

    fn record(&self, attempt: &Attempt<'_>) {
        self.counters().attempted(attempt);
        if let Some(observer) = &self.shared.plan.observer {
            observer.attempt(attempt);
        }
    }

    fn counters(&self) -> MutexGuard<'_, Counters> {
        self.shared.counters[self.index].lock()
    }
}

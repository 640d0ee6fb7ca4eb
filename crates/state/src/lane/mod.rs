//! A lane: one of the Leader's report logs, with its jobs and its sums.
//!
//! The reports stay in the log's entries, and this state says where. Invariants:
//! - A stored report is in exactly one place: a queue's run, an open job, or a count in the books.
//! - Only an open bucket takes reports, and none does until the lane has heard of every earlier seal.
//! - An open job's reports never change. It ends by settling, by halving or with its bucket.

mod job;
mod queue;
mod section;
mod work;

use std::{collections::BTreeMap, io};

use dap::{JobId, Reason, Time};
use serde::{Deserialize, Serialize};
use verify::Tally;

pub(crate) use self::queue::Queue;
pub use self::{
    job::Job,
    queue::{QueueKey, Run, Stamp},
    section::{Contents, Origin, Section, Stored},
    work::{Backlog, OpenJob, QueueWork, ReadBacklog, ReadJob, ReadWork, TaskWork},
};
use crate::{
    BucketState, Machine, Request, Several, Switch, TaskKey,
    books::{Books, Close, ReadFormat, ReadLedger, ReadRevisions, ReadSums},
    message::{Message, requests},
    refusals::{CountRefusals, ReadRefusals},
    shard::Claimed,
};

requests! {
    10: Command Store => Result<Vec<BucketState>, NotStarted>;
    11: Command Fix => Option<Job>;
    12: Command Settle => bool;
    13: Command Halve => bool;
    14: Command NoteInvalid => bool;
    15: Command Move => bool;
    20: Command NoteRefusal => ();
    21: Command Resend => bool;
    16: Query ReadWork => BTreeMap<TaskKey, TaskWork>;
    17: Query ReadJob => Option<Job>;
    18: Query ReadBacklog => Backlog;
    19: Query ReadAccepted => u64;
}

/// Uploaded reports. The reply is the state of each section's bucket; only open ones took the reports.
#[derive(Debug, Serialize, Deserialize)]
pub struct Store {
    pub now: Time,
    /// The size up to which runs grow.
    pub run_bytes: u64,
    /// At most one for each queue.
    pub sections: Vec<Section>,
}

/// The lane has not yet heard which buckets were sealed before it existed, and stored nothing.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotStarted;

/// Makes a job of runs whose IDs have been claimed. The reply is the job, or `None` if some of the
/// reports were already taken or none won its claim.
#[derive(Debug, Serialize, Deserialize)]
pub struct Fix {
    pub id: JobId,
    pub queue: QueueKey,
    pub runs: Vec<Run>,
    /// Each claim that did not win, by position, in order.
    pub lost: Vec<(u32, Claimed)>,
    pub encoding: u8,
}

/// A job's outcome. The reply says whether the job was still open.
#[derive(Debug, Serialize, Deserialize)]
pub struct Settle {
    pub id: JobId,
    pub tally: Tally,
    /// One for each report that is not in the tally.
    pub rejected: Vec<Reason>,
    /// The job was sent, and the Helper answered it.
    pub answered: bool,
}

/// Closes a job and opens its two halves. The reply says whether that happened.
#[derive(Debug, Serialize, Deserialize)]
pub struct Halve {
    pub id: JobId,
    pub halves: [JobId; 2],
    /// Do so even if a send is in doubt. If the Helper counted the job, its batch is then withheld.
    pub even_in_doubt: bool,
}

/// The Helper called a job invalid. The reply says whether it has accepted another job of the task
/// since it first did so, which shows that the fault lies with the job.
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteInvalid {
    pub id: JobId,
    /// [`ReadAccepted`], added up over every lane. This one may never get another job of the task.
    pub accepted: u64,
}

/// Asks how many of the lane's jobs of a task the Helper has answered.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadAccepted(pub TaskKey);

/// The Helper refused a job for a reason that is not about its bytes.
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteRefusal {
    pub id: JobId,
    /// Before that, the same send made a request that was not refused.
    pub may_have_acted: bool,
}

/// Comes before every send but the one that follows [`Fix`]. The reply says whether the job is still open.
#[derive(Debug, Serialize, Deserialize)]
pub struct Resend(pub JobId);

/// Copies stuck reports to the end of the log, so that the entries before can be deleted. It is no
/// upload: origins, positions and counts stay as they were. The reply says whether they were still there.
#[derive(Debug, Serialize, Deserialize)]
pub struct Move {
    pub source: Source,
    pub sections: Vec<(Origin, Section)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Source {
    Run(QueueKey, Run),
    Job(JobId),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Lane {
    pub(crate) books: Books,
    pub(crate) queues: BTreeMap<QueueKey, Queue>,
    pub(crate) jobs: BTreeMap<JobId, Job>,
    /// How many jobs the Helper has answered, by task.
    pub(crate) accepted: BTreeMap<TaskKey, u64>,
    /// The bytes of reports that the log has taken.
    pub(crate) written: u64,
}

impl Machine for Lane {
    fn apply(&mut self, index: u64, command: &[u8]) -> io::Result<Vec<u8>> {
        let message = Message::parse(command)?;
        self.books.meet(message.format);
        match message.tag {
            Switch::TAG => message.answer(|Switch| ()),
            Store::TAG => message.answer(|command| self.store(index, command)),
            Fix::TAG => message.try_answer(|command| self.fix(command)),
            Settle::TAG => message.try_answer(|command| self.settle(command)),
            Halve::TAG => message.answer(|command| self.halve(command)),
            NoteInvalid::TAG => message.answer(|command| self.note_invalid(command)),
            NoteRefusal::TAG => message.answer(|command| self.note_refusal(command)),
            Resend::TAG => message
                .answer(|Resend(id)| self.jobs.get_mut(&id).map(|job| job.sends_in_doubt += 1).is_some()),
            Move::TAG => message.answer(|command| self.move_forward(index, command)),
            Several::TAG => message.try_answer(|several: Several| several.each(|one| self.apply(index, one))),
            CountRefusals::TAG => message.answer(|command| self.books.count_refusals(command)),
            Close::TAG => message.answer(|command| self.close(command)),
            _ => message.unknown(),
        }
    }

    fn query(&self, query: &[u8]) -> io::Result<Vec<u8>> {
        let message = Message::parse(query)?;
        match message.tag {
            ReadWork::TAG => message.answer(|query| self.work(query)),
            ReadJob::TAG => message.answer(|ReadJob(id)| self.jobs.get(&id).cloned()),
            ReadAccepted::TAG => {
                message.answer(|ReadAccepted(task)| self.accepted.get(&task).map_or(0, |&n| n))
            }
            ReadBacklog::TAG => message.answer(|query| self.backlog(query)),
            ReadFormat::TAG => message.answer(|ReadFormat| self.books.format),
            ReadRevisions::TAG => message.answer(|query| self.books.revisions(query)),
            ReadSums::TAG => message.answer(|query| self.books.sums(query)),
            ReadRefusals::TAG => message.answer(|query| self.books.refusals.read(query)),
            ReadLedger::TAG => message.answer(|query| self.books.ledger(query)),
            _ => message.unknown(),
        }
    }
}

impl Lane {
    fn store(&mut self, index: u64, command: Store) -> Result<Vec<BucketState>, NotStarted> {
        self.books.watermark().ok_or(NotStarted)?;
        let mut states = Vec::with_capacity(command.sections.len());
        for Section { queue, count, bytes } in command.sections {
            let run = self.append(index, command.now, count, bytes.into());
            let state = self.books.state(queue.task, queue.bucket);
            if state == BucketState::Open {
                self.books.account(queue.task, queue.bucket).store(count.into());
                self.queues.entry(queue).or_default().push(run, command.run_bytes);
            }
            states.push(state);
        }
        Ok(states)
    }

    /// Notes that the entry at `index` holds reports, and describes them as a run.
    fn append(&mut self, index: u64, time: Time, count: u32, bytes: u64) -> Run {
        let since = Stamp { time, written: self.written };
        self.written += bytes;
        let until = Stamp { time, written: self.written };
        Run { first: index, last: index, moved: false, count, bytes, since, until }
    }

    /// Takes all of `runs` out of their queue, or none.
    fn take(&mut self, key: QueueKey, runs: &[Run]) -> bool {
        let Some(queue) = self.queues.get_mut(&key).filter(|queue| runs.iter().all(|run| queue.holds(run)))
        else {
            return false;
        };
        runs.iter().for_each(|run| queue.take(run));
        if queue.is_empty() {
            self.queues.remove(&key);
        }
        true
    }

    fn fix(&mut self, Fix { id, queue, runs, lost, encoding }: Fix) -> io::Result<Option<Job>> {
        if self.jobs.contains_key(&id) || !self.take(queue, &runs) {
            return Ok(None);
        }
        let account = self.books.account(queue.task, queue.bucket);
        for (_, claimed) in &lost {
            match claimed {
                Claimed::TooOld => account.reject(Reason::ReportDropped)?,
                _ => account.drop_duplicate()?,
            }
        }
        let positions = 0..runs.iter().map(|run| run.count).sum();
        let skipped = lost.into_iter().map(|(position, _)| position).collect();
        let job = Job {
            queue,
            runs,
            positions,
            skipped,
            encoding,
            is_refused: false,
            sends_in_doubt: 1,
            accepted_when_invalid: None,
        };
        Ok((job.count() > 0).then(|| self.jobs.entry(id).or_insert(job).clone()))
    }

    fn settle(&mut self, Settle { id, tally, rejected, answered }: Settle) -> io::Result<bool> {
        // An outcome that does not account for each report would unbalance the ledger for good.
        let outcomes = tally.count + rejected.len() as u64;
        let Some(job) = self.jobs.get(&id).filter(|job| job.count() == outcomes) else {
            return Ok(false);
        };
        let account = self.books.account(job.queue.task, job.queue.bucket);
        account.aggregate(&tally)?;
        rejected.into_iter().try_for_each(|reason| account.reject(reason))?;
        *self.accepted.entry(job.queue.task).or_default() += u64::from(answered);
        self.jobs.remove(&id);
        Ok(true)
    }

    fn halve(&mut self, Halve { id, halves: ids, even_in_doubt }: Halve) -> bool {
        let job = self.jobs.get(&id).filter(|job| even_in_doubt || job.sends_in_doubt == 0);
        let Some(halves) = job.and_then(Job::halves) else { return false };
        self.jobs.remove(&id);
        self.jobs.extend(ids.into_iter().zip(halves));
        true
    }

    fn note_refusal(&mut self, NoteRefusal { id, may_have_acted }: NoteRefusal) {
        if let Some(job) = self.jobs.get_mut(&id) {
            job.is_refused = true;
            job.sends_in_doubt = job.sends_in_doubt.saturating_sub((!may_have_acted).into());
        }
    }

    fn note_invalid(&mut self, NoteInvalid { id, accepted }: NoteInvalid) -> bool {
        self.jobs
            .get_mut(&id)
            .is_some_and(|job| accepted > *job.accepted_when_invalid.get_or_insert(accepted))
    }

    fn move_forward(&mut self, index: u64, Move { source, sections }: Move) -> bool {
        let first = match source {
            Source::Run(key, run) => self.take(key, &[run]).then_some(run),
            Source::Job(id) => self.jobs.get(&id).map(|job| job.runs[0]),
        };
        let Some(first) = first else { return false };
        let count = sections.iter().map(|(_, section)| section.count).sum();
        let bytes = sections.iter().map(|(_, section)| u64::from(section.bytes)).sum();
        let run = Run { moved: true, ..self.append(index, first.since.time, count, bytes) };
        match source {
            Source::Run(key, _) => self.queues.entry(key).or_default().push(run, 0),
            Source::Job(id) => self.jobs.get_mut(&id).expect("the job was found above").runs = vec![run],
        }
        true
    }

    fn close(&mut self, command: Close) {
        self.books.close(command);
        let lives = |key: &QueueKey| self.books.state(key.task, key.bucket) != BucketState::Expired;
        self.queues.retain(|key, _| lives(key));
        self.jobs.retain(|_, job| lives(&job.queue));
    }
}

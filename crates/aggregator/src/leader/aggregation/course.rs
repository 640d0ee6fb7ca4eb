//! The order of the steps by which an attempt takes a job from its lane to its send. This has no I/O and no clock.
//!
//! A job is sent only once it has been cleared, has its places if its batch is selected, and has its send counted in the lane.

/// How a job's reports come into a batch.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Batching {
    /// By their timestamps.
    ByTime,
    /// By the [places](super::places) that the job takes.
    Selected,
    /// The same, in a task whose jobs have been mostly junk.
    AmidJunk,
    /// The same, in a task that can still be repaired. A job that may be held for that must take no places, or junk could keep
    /// the first batch from ever filling.
    BeforeUse,
}

/// Whether the lane has counted the send that this attempt may make.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum OwnSend {
    Counted,
    Uncounted,
}

impl OwnSend {
    /// Whether another attempt's send is among the `job`'s sends in doubt.
    pub(super) fn follows_another(self, job: &state::lane::Job) -> bool {
        job.sends_in_doubt > u64::from(self == Self::Counted)
    }
}

/// What the Leader has found in its own shares of a job's reports.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Shares {
    SomeReadable,
    NoneReadable,
}

/// What to do next with a job that is loaded.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Step {
    /// Have the [sieve](super::sieve) reject its invalid reports, unless it has been sent.
    Sift,
    /// Take a resend from the task's [ration](super::ration).
    Ration,
    /// Find out whether any report can be read.
    Read,
    /// See that the task is in use and not paused.
    Clear,
    TakePlaces,
    /// Make its request. An [`Ending`] follows.
    Prepare,
}

/// The step that has just been taken.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Done {
    Loaded,
    Sifted,
    Rationed,
    Read(Shares),
    Cleared,
    Placed,
}

/// What becomes of a job whose request is made. Each but the first begins as [`Step::Clear`] does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Ending {
    /// Reject its reports, unless a repair may yet save them.
    HoldOrReject,
    /// Reject them. The job has places, which it must not keep.
    Reject,
    CountAndSend,
    Send,
}

/// What decides one attempt's steps.
#[derive(Clone, Copy, Debug)]
pub(super) struct Course(pub Batching, pub OwnSend);

impl Course {
    pub(super) fn next_step(self, done: Done) -> Step {
        match (done, self) {
            (Done::Loaded, Self(Batching::AmidJunk, _)) => Step::Sift,
            (Done::Loaded | Done::Sifted, Self(_, OwnSend::Uncounted)) => Step::Ration,
            (Done::Placed | Done::Read(Shares::NoneReadable), _) | (_, Self(Batching::ByTime, _)) => {
                Step::Prepare
            }
            (Done::Read(Shares::SomeReadable), _) => Step::Clear,
            (Done::Cleared, _) | (_, Self(Batching::Selected | Batching::AmidJunk, _)) => Step::TakePlaces,
            (_, Self(Batching::BeforeUse, _)) => Step::Read,
        }
    }

    /// The ending of a job that was prepared after the step `last`.
    pub(super) fn ending(self, last: Done, shares: Shares) -> Ending {
        match (shares, last, self.1) {
            (Shares::NoneReadable, Done::Placed, _) => Ending::Reject,
            (Shares::NoneReadable, ..) => Ending::HoldOrReject,
            (Shares::SomeReadable, _, OwnSend::Uncounted) => Ending::CountAndSend,
            (Shares::SomeReadable, _, OwnSend::Counted) => Ending::Send,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Batching::*, Ending::*, OwnSend::*, Shares::*, Step::*, *};

    fn walk(course: Course, shares: Shares) -> (Vec<Step>, Ending) {
        let (mut steps, mut done) = (Vec::new(), Done::Loaded);
        loop {
            let step = course.next_step(done);
            done = match step {
                Sift => Done::Sifted,
                Ration => Done::Rationed,
                Read => Done::Read(shares),
                Clear => Done::Cleared,
                TakePlaces => Done::Placed,
                Prepare => return (steps, course.ending(done, shares)),
            };
            steps.push(step);
        }
    }

    #[test]
    fn a_job_is_sent_only_with_its_places_and_its_send_counted() {
        let sent = |batching, send| walk(Course(batching, send), SomeReadable);
        assert_eq!(sent(ByTime, Counted), (vec![], Send));
        assert_eq!(sent(ByTime, Uncounted), (vec![Ration], CountAndSend));
        assert_eq!(sent(Selected, Uncounted), (vec![Ration, TakePlaces], CountAndSend));
        assert_eq!(sent(AmidJunk, Uncounted), (vec![Sift, Ration, TakePlaces], CountAndSend));
        assert_eq!(sent(BeforeUse, Uncounted), (vec![Ration, Read, Clear, TakePlaces], CountAndSend));
    }

    #[test]
    fn a_job_that_is_held_for_a_repair_has_no_places() {
        let junk = |batching| walk(Course(batching, Uncounted), NoneReadable);
        assert_eq!(junk(BeforeUse), (vec![Ration, Read], HoldOrReject));
        assert_eq!(junk(Selected), (vec![Ration, TakePlaces], Reject));
    }
}

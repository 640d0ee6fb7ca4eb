//! What one attempt does with a job, given each answer of the Helper's. This has no I/O and no clock.
//!
//! If a job that the Helper has counted were changed, the operators' sums would differ and its batches would be lost. No
//! refusal shows that it has not, however long that lasts, since a proxy may have passed the job on. So **a job that has
//! been sent changes only on proof** that it can never count:
//!
//! | Helper | Proof |
//! |---|---|
//! | splitsum | It [vouches](crate::wire::vouching) that it has cancelled the job, or has its fence or, for a selected job, any other request under its ID. |
//! | Other software, DAP-09 | It has taken a [fence](super::fence) under the job's ID, and refuses another body there. |
//! | Other software, DAP-18 | There is none, since a job is named by its body. |
//!
//! After `recover`, a selected job may name another batch than it first did. It is made anew if a DAP-09 Helper has another
//! body under its ID, and the Helper then rejects any report that has counted. The operator has accepted the risk in that.
//!
//! Without proof the job waits, until it is answered, its buckets expire, or an operator accepts the risk.
//!
//! Test jobs prove nothing. They only show whether a change could help, so that an outage breaks no job into pieces.

use std::ops::ControlFlow::{self, Break, Continue};

use crate::leader::aggregation::failure::{Objection, Wait};

/// From this many failures on, a job that gets no answer is compared with a test job. If only real jobs fail, a lane so
/// opens one more in about 25 s.
pub(super) const FAILURES_TO_TEST: u32 = 8;
/// A report is given up only after it has been refused alone this often, at intervals of ten seconds. The sums stay
/// equal in any case, but a proxy's passing fault should cost no report.
pub(super) const REFUSALS_TO_REJECT: u32 = 7;

/// The Helper's software, and the proof that it can give for this job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Helper {
    /// A cancellation is proof only if the job [is gated](super::GATED_ENCODING).
    Splitsum { is_gated: bool },
    /// A fence is possible only where the Leader names the job.
    Other { has_job_ids: bool },
}

/// What is known of a job as its attempt begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Facts {
    pub helper: Helper,
    /// Its request holds one report.
    pub is_alone: bool,
    /// An operator has said that the Helper's answer is to be taken at its word.
    pub is_waived: bool,
    /// It names a selected batch, and the cluster has gone back in time since its reports came. So an earlier send
    /// may have had another body.
    pub may_have_changed: bool,
    /// How many earlier attempts have failed.
    pub failures: u32,
    /// How many of those ended in [`Wait::RefusedAlone`].
    pub lone_refusals: u32,
}

/// What to do next. Each but the last three is answered by an [`Event`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Action {
    CheckSize,
    Send,
    /// Ask what has become of the job.
    Ask,
    /// Have it cancelled, and its reports' IDs freed.
    Cancel,
    /// Send a test job of one report to the address that failed the job.
    Test,
    /// Find out whether the Helper has answered any job of the task since it first refused this one.
    Compare,
    Fence,
    /// Send a third body under the job's ID, which the Helper must refuse.
    CheckFence,
    /// Record the verdicts that came last.
    Finish,
    Change(Change),
    /// Leave the job as it is, for a later attempt.
    Wait(Wait),
}

/// What replaces a job that can never count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Change {
    Split,
    /// Its one report never gets through.
    Reject(Objection),
    /// Its reports go into a new job. An earlier attempt has stopped between its proof and its change.
    Remake,
}

/// What came of an [`Action`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Event {
    Sized(Size),
    Sent(Reply),
    /// Answers [`Action::Ask`] and [`Action::Cancel`].
    Told(Word),
    Tested {
        passed: bool,
    },
    Compared {
        others_pass: bool,
    },
    /// Answers [`Action::Fence`] and [`Action::CheckFence`].
    Fenced(FenceReply),
}

/// What padded test jobs show of requests as long as the job's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Size {
    Fits,
    /// One has failed, which shows no limit yet.
    Unsure,
    TooLarge,
}

/// What came of a send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Reply {
    /// The request never left this node.
    Unsent,
    /// There is no reply, or a sign of an outage, or one that cannot be read.
    Lost,
    /// A 4xx status that a smaller job might not get.
    Objects(Objection),
    /// 409.
    Conflict,
    /// Any other 4xx status.
    Refused,
    Verdicts {
        has_receipt: bool,
        is_sound: bool,
    },
}

/// What a splitsum Helper vouches for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Word {
    Verdicts,
    /// This request will never count.
    Cancelled,
    /// The job may still count, or the inquiry has failed.
    Nothing,
}

/// What came of another body under the job's ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum FenceReply {
    Taken,
    Conflict,
    Refused,
    Lost,
}

/// One attempt's decisions. It begins with [`Self::FIRST`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct JobDelivery {
    facts: Facts,
    state: State,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum State {
    Sizing,
    Sending(Size),
    /// With no objection, the job has had no answer.
    Testing(Option<Objection>),
    Comparing(Objection),
    /// The job has met another request under its name, and has no proof. A test job shows whether every request does.
    TestingConflict {
        may_change: bool,
    },
    Splitsum(Inquiring),
    Other(Fencing),
    Over,
}

/// The states that only a splitsum Helper leads to. With no objection, the job is already cancelled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Inquiring {
    Asking(Reply),
    Cancelling(Option<Objection>),
}

/// The states that only other software leads to. With no objection, an earlier attempt's fence may be in the job's way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Fencing {
    PuttingUp(Option<Objection>),
    Checking(Option<Objection>),
}

/// Goes on to a state with the action that it waits on, or ends the attempt.
type Step = ControlFlow<Action, (State, Action)>;

fn wait(why: Wait) -> Step {
    Break(Action::Wait(why))
}

impl JobDelivery {
    pub(super) const FIRST: Action = Action::CheckSize;

    pub(super) fn new(facts: Facts) -> Self {
        Self { facts, state: State::Sizing }
    }

    /// Takes what came of the last action, and gives the next.
    pub(super) fn on(&mut self, event: Event) -> Action {
        let step = match (self.state, event) {
            // A send that is cut off would only start the tests over.
            (State::Sizing, Event::Sized(Size::Unsure)) => wait(Wait::Outage),
            (State::Sizing, Event::Sized(size)) => Continue((State::Sending(size), Action::Send)),
            // A proxy may answer a large body with any status, or not at all.
            (State::Sending(Size::TooLarge), Event::Sent(Reply::Lost | Reply::Refused)) => {
                self.replied(Reply::Objects(Objection::TooLarge))
            }
            (State::Sending(_), Event::Sent(reply)) => self.replied(reply),
            (State::Testing(_) | State::TestingConflict { .. }, Event::Tested { passed: false }) => {
                wait(Wait::Outage)
            }
            (State::TestingConflict { may_change: true }, Event::Tested { passed: true }) => {
                self.change(None)
            }
            (State::TestingConflict { may_change: false }, Event::Tested { passed: true }) => {
                wait(Wait::Conflict)
            }
            (State::Testing(None), Event::Tested { passed: true }) => wait(Wait::FailsAlone),
            (State::Testing(Some(objection)), Event::Tested { passed: true }) => {
                Continue((State::Comparing(objection), Action::Compare))
            }
            (State::Comparing(objection), Event::Compared { others_pass }) => {
                self.weigh(objection, others_pass)
            }
            (State::Splitsum(state), Event::Told(word)) => self.told(state, word),
            (State::Other(state), Event::Fenced(reply)) => self.fenced(state, reply),
            (state, event) => unreachable!("{event:?} answers no action of {state:?}"),
        };
        let (state, action) = match step {
            Continue(next) => next,
            Break(last) => (State::Over, last),
        };
        self.state = state;
        action
    }

    fn replied(&self, reply: Reply) -> Step {
        match (self.facts.helper, reply) {
            (_, Reply::Verdicts { has_receipt: true, .. }) => Break(Action::Finish),
            (_, Reply::Lost) if self.facts.failures >= FAILURES_TO_TEST => {
                Continue((State::Testing(None), Action::Test))
            }
            (_, Reply::Unsent | Reply::Lost) => wait(Wait::Outage),
            (Helper::Splitsum { .. }, _) => {
                Continue((State::Splitsum(Inquiring::Asking(reply)), Action::Ask))
            }
            (Helper::Other { .. }, Reply::Verdicts { is_sound, .. }) => {
                if is_sound || self.facts.is_waived {
                    Break(Action::Finish)
                } else {
                    wait(Wait::WrongReply)
                }
            }
            (Helper::Other { .. }, Reply::Objects(objection)) => self.objected(objection),
            (Helper::Other { .. }, Reply::Conflict) => self.seek_proof(None),
            (Helper::Other { .. }, Reply::Refused) => wait(Wait::Outage),
        }
    }

    fn objected(&self, objection: Objection) -> Step {
        if self.facts.is_waived {
            return self.weigh(objection, true);
        }
        Continue((State::Testing(Some(objection)), Action::Test))
    }

    /// A Helper that is broken refuses every job, so a report is given up only if others pass.
    fn weigh(&self, objection: Objection, others_pass: bool) -> Step {
        if self.facts.is_alone && !(others_pass && self.facts.lone_refusals >= REFUSALS_TO_REJECT) {
            return wait(Wait::RefusedAlone);
        }
        self.seek_proof(Some(objection))
    }

    fn seek_proof(&self, objection: Option<Objection>) -> Step {
        match self.facts.helper {
            Helper::Splitsum { is_gated } if is_gated || self.facts.is_waived => {
                Continue((State::Splitsum(Inquiring::Cancelling(objection)), Action::Cancel))
            }
            Helper::Other { has_job_ids: true } => {
                Continue((State::Other(Fencing::PuttingUp(objection)), Action::Fence))
            }
            _ => self.without_proof(objection),
        }
    }

    fn told(&self, state: Inquiring, word: Word) -> Step {
        match (state, word) {
            (_, Word::Verdicts) => Break(Action::Finish),
            // Its reports' IDs may not have been freed yet.
            (Inquiring::Asking(_), Word::Cancelled) => {
                Continue((State::Splitsum(Inquiring::Cancelling(None)), Action::Cancel))
            }
            (Inquiring::Asking(Reply::Objects(objection)), Word::Nothing) => self.objected(objection),
            (Inquiring::Asking(Reply::Verdicts { .. }), Word::Nothing) => wait(Wait::Unvouched),
            (Inquiring::Cancelling(objection), Word::Cancelled) => self.change(objection),
            (_, Word::Nothing) => wait(Wait::Outage),
        }
    }

    fn fenced(&self, state: Fencing, reply: FenceReply) -> Step {
        match (state, reply) {
            (_, FenceReply::Lost) => wait(Wait::Outage),
            (Fencing::PuttingUp(objection), FenceReply::Taken) => {
                Continue((State::Other(Fencing::Checking(objection)), Action::CheckFence))
            }
            (Fencing::PuttingUp(Some(_)), FenceReply::Conflict) => wait(Wait::Arrived),
            (Fencing::PuttingUp(None), FenceReply::Conflict) if self.facts.may_have_changed => {
                Continue((State::TestingConflict { may_change: true }, Action::Test))
            }
            // DAP-09 lets the Helper choose the status.
            (Fencing::Checking(objection), FenceReply::Conflict | FenceReply::Refused) => {
                self.change(objection)
            }
            (Fencing::PuttingUp(objection) | Fencing::Checking(objection), _) => {
                self.without_proof(objection)
            }
        }
    }

    fn without_proof(&self, objection: Option<Objection>) -> Step {
        match objection {
            Some(_) if self.facts.is_waived => self.change(objection),
            Some(objection) => wait(Wait::NoProof(objection)),
            None => Continue((State::TestingConflict { may_change: self.facts.is_waived }, Action::Test)),
        }
    }

    fn change(&self, objection: Option<Objection>) -> Step {
        Break(Action::Change(match objection {
            Some(objection) if self.facts.is_alone => Change::Reject(objection),
            Some(_) => Change::Split,
            // A job is cancelled only if it cannot go as it is, whereas a proxy's 409 is enough to bring on a fence.
            None if !self.facts.is_alone && matches!(self.facts.helper, Helper::Splitsum { .. }) => {
                Change::Split
            }
            None => Change::Remake,
        }))
    }
}

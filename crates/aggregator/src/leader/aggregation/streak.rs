//! Counts how often a job has had the same bad answer, which is the only evidence that the answer is not a passing fault
//! of a proxy's. It spans attempts, which follow a refusal by ten seconds or more.

/// An answer that would change a job, if it were believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum BadAnswer {
    Invalid,
    TooLarge,
    /// A reply with missing, extra or impossible answers, by its hash.
    Faulty(blake3::Hash),
}

/// For how long an answer must have stayed the same. Each is the number of earlier attempts that takes.
#[derive(Clone, Copy)]
pub(super) enum Lasting {
    /// It has come twice in this attempt.
    Briefly = 0,
    HalfAMinute = 3,
    ThreeMinutes = 18,
}

/// The last bad answer to a job, and how many attempts before the last one got it too.
///
/// Only another bad answer begins a new streak. An outage adds nothing to it, and takes nothing away.
#[derive(Clone, Copy, Debug)]
pub(super) struct Streak {
    answer: BadAnswer,
    earlier: u32,
}

impl Streak {
    pub(super) fn after(last: Option<Self>, answer: BadAnswer) -> Self {
        Self { answer, earlier: last.filter(|last| last.answer == answer).map_or(0, |last| last.earlier + 1) }
    }

    pub(super) fn has_lasted(self, lasting: Lasting) -> bool {
        self.earlier >= lasting as u32
    }
}

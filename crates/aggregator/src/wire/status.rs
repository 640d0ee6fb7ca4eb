//! The *status exchange*: all that two splitsum operators tell each other of a task, apart from its jobs, shares and keys.
//!
//! The Leader sends a `StatusAsk` as the rider of an [`Inquiry::Task`](crate::wire::vouching::Inquiry::Task). The Helper answers
//! with its `Description` of the task and a `Status`. Both have a MAC under the verify key, and travel in the bodies of a
//! job and its reply, so a proxy can lose them but never change them.
//!
//! A Helper of 0.5.0 does not see the rider, and gives its description alone.

use dap::{Bucket, Interval, Time};
use serde::{Deserialize, Serialize};
use state::control::{Blank, Generation, Identity, LeaderId, Tenure, Testimony};

#[cfg(doc)]
use crate::wire::test_job::Description;

/// What stands between a bearer token and the ID of the Leader that shows it.
const NAME_SEPARATOR: u8 = b'~';

/// What the Leader says.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StatusAsk {
    pub leader: LeaderId,
    /// Its cluster time.
    pub time: Option<Time>,
    /// Its own [description](crate::wire::test_job::describe) of the task.
    pub parameters: Vec<u8>,
    /// Its start, unless it has ended the task. That of a task which never ran elsewhere comes only once it is in use. Only a
    /// Helper of 0.7.0 reads it.
    pub leads_from: Option<Time>,
    /// It awaits the Helper's confirmation.
    pub is_new: bool,
    /// It is about to send reports, or has sent some, so no repair of the Helper may follow.
    pub freezes: bool,
    /// It takes no more uploads, and has none with this timestamp or a later one.
    pub no_reports_from: Option<Time>,
    /// What it has to say on [restores](crate::restores). The Helper's follows its [`Status`].
    pub testimony: Option<Testimony>,
    /// Its generation, if it has been restored from a backup.
    pub generation: Option<Generation>,
    /// When it may have had the task before, and forgotten it.
    pub blank: Option<Blank>,
}

/// What the Helper says besides its description.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Status {
    /// Its cluster time.
    pub time: Option<Time>,
    /// The end in its description is a request, which the Leader has yet to answer.
    pub asks_for_end: bool,
    /// The task has [moved](state::control::Successor), and this Leader's jobs would pass for another's unless they name it.
    pub names_leader: bool,
    /// Its generation, if it has been restored from a backup.
    pub generation: Option<Generation>,
    /// The first bucket that this has left open.
    pub lost_before: Option<Bucket>,
    /// It first had the task after the Leader's [blank](StatusAsk::blank).
    pub is_after_blank: bool,
    /// The buckets that it may have forgotten along with the task.
    pub forgotten: Option<Interval>,
}

/// A time that follows the parameters in a description, as one more `name=value`. Release 0.6.0 passes over a name that it does
/// not know, whereas it could not read a message with another field.
#[derive(Clone, Copy)]
pub(crate) struct Remark(&'static str);

impl Remark {
    /// From a Leader: it has ended the task for good, at this time.
    pub(crate) const ENDED_AT: Self = Self("ended_at");
    /// From a Leader for which the task has no end at the Helper: the Helper's last restore that it knows of, or else zero.
    pub(crate) const LEADS_UNDER: Self = Self("leads_under");
    /// From a Leader: the end at the Helper that it knows of.
    pub(crate) const ENDS_AT: Self = Self("ends_at");
    /// From a Helper: the edge from which it has handed this Leader the task.
    pub(crate) const RESUMES_AT: Self = Self("resumes_at");
    /// From a Helper: when another Leader has taken the task over from this one.
    pub(crate) const MOVED_AT: Self = Self("moved_at");
    /// A [`Tenure`]: its three times, and its edge again if it is forgotten. A Helper gives this Leader's, and a Leader the last that it
    /// was told of.
    const TENURE: [Self; 4] = [Self("holds"), Self("holds_from"), Self("holds_until"), Self("lacks")];
    /// From a Helper: the edge of the hand-over that awaits this Leader's answer.
    pub(crate) const AWAITS: Self = Self("awaits");
    /// From a Leader: the edge of a move that some node of its own may not have heard of. Its end is then no answer to a hand-over.
    pub(crate) const SPREADS: Self = Self("spreads");
    /// From a Leader whose end at the Helper is the task's own, and not a move's: that end.
    pub(crate) const STAYS_UNTIL: Self = Self("stays_until");
    /// From a Leader: the edge at which it has left the task, by a move that the Helper has not named since its restore.
    pub(crate) const LEFT_AT: Self = Self("left_at");
    /// From a Helper: when it last went on from a control that may have forgotten releases of the task.
    pub(crate) const FORGOT_AT: Self = Self("forgot_at");
    /// From a Helper under an agreement: all its nodes answer a request for many shares. The time is zero.
    pub(crate) const TAKES_SHARES: Self = Self("takes_shares");

    /// Adds the remark to a `description`, if there is a `time`.
    pub(crate) fn add(self, description: &mut Vec<u8>, time: Option<Time>) {
        description.extend(time.iter().flat_map(|Time(secs)| format!(", {}={secs}", self.0).into_bytes()));
    }

    pub(crate) fn read(self, description: &[u8]) -> Option<Time> {
        let mut pairs =
            str::from_utf8(description).ok()?.split(',').filter_map(|it| it.trim().split_once('='));
        pairs.find(|&(name, _)| name == self.0)?.1.parse().ok().map(Time)
    }

    pub(crate) fn add_tenure(description: &mut Vec<u8>, tenure: Option<Tenure>) {
        let times = tenure
            .into_iter()
            .flat_map(|it| [Some(it.edge), Some(it.start), it.end, it.is_forgotten.then_some(it.edge)]);
        Self::TENURE.into_iter().zip(times).for_each(|(remark, time)| remark.add(description, time));
    }

    pub(crate) fn read_tenure(description: &[u8]) -> Option<Tenure> {
        let [edge, start, end, lacks] = Self::TENURE.map(|it| it.read(description));
        Some(Tenure { edge: edge?, start: start?, end, is_forgotten: lacks.is_some() })
    }
}

/// The ID by which Helpers know this cluster.
pub(crate) fn leader_id(identity: &Identity) -> LeaderId {
    let hash = blake3::derive_key("splitsum leader ID, format 1", identity.secret.expose());
    LeaderId(*hash.first_chunk().expect("a hash has 32 bytes"))
}

/// The bearer token with which a successor sends its jobs. Unlike a header of its own, no proxy strips it.
pub(crate) fn named_token(token: &[u8], id: LeaderId) -> Vec<u8> {
    [token, &[NAME_SEPARATOR], hex::encode(id.0).as_bytes()].concat()
}

/// The agreed token and the Leader's ID, if `shown` has the form of a successor's token.
pub fn split_token(shown: &[u8]) -> Option<(&[u8], LeaderId)> {
    let (rest, digits) = shown.split_last_chunk::<16>()?;
    let mut id = [0; 8];
    hex::decode_to_slice(digits, &mut id).ok()?;
    Some((rest.strip_suffix(&[NAME_SEPARATOR])?, LeaderId(id)))
}

//! How each job names the [generations](Generation) that its Leader knows of, so that it counts on both sides or on neither.
//!
//! After a restore, the partner resets its sums once the [status exchange](crate::wire::status) has told it. Until both sides name the
//! same generations, the Helper answers each job with 503. So it does for good if the job comes from the lost cluster.
//!
//! They travel as the [digest](crate::wire::vouching) does: in a header, and as a parameter of the media type, since a proxy may pass
//! only one of the two.

use http::{HeaderMap, header::CONTENT_TYPE};
use serde::{Deserialize, Serialize};
use state::{
    control::{Generation, Handshake, LeaderId},
    format,
};

use crate::wire::{test_job::PARAMETERS_HEADER, vouching::DIGEST_PARAMETER};

/// Its value is in hexadecimal. It is left out while neither cluster has been restored.
const PARAMETER: &str = "generations=";
/// The header that repeats the parameter.
pub(crate) const GENERATIONS_HEADER: &str = "splitsum-generations";

/// The latest restore of each side, as a Leader knows them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Generations {
    pub leader: Option<Generation>,
    helper: Option<Generation>,
}

impl Generations {
    /// Those of a Leader's task.
    pub(crate) fn of(handshake: &Handshake) -> Self {
        Self { leader: handshake.restores.own, helper: handshake.restores.partners }
    }

    /// What a Leader adds to the media type, for the task that has this `handshake`.
    pub(crate) fn parameter(handshake: &Handshake) -> String {
        match Self::of(handshake) {
            Self { leader: None, helper: None } => String::new(),
            known => format!(";{PARAMETER}{}", hex::encode(format::append(&known, Vec::new()))),
        }
    }

    /// What a request names, unless it is from other software.
    pub(crate) fn named_in(headers: &HeaderMap) -> Option<Self> {
        let texts = [CONTENT_TYPE.as_str(), GENERATIONS_HEADER].map(|name| headers.get(name)?.to_str().ok());
        let parts = || texts.into_iter().flatten().flat_map(|text| text.split(';'));
        let value = |name| parts().find_map(|it| it.trim().strip_prefix(name));
        let decode = |digits: &str| format::decode(&hex::decode(digits.trim_matches('"')).ok()?).ok();
        let is_splitsum = value(DIGEST_PARAMETER).is_some() || headers.contains_key(PARAMETERS_HEADER);
        value(PARAMETER).and_then(decode).or(is_splitsum.then(Self::default))
    }

    /// Whether they name a restore of the Leader for which a Helper with this `handshake` has not reset its sums.
    pub(crate) fn are_news(self, handshake: &Handshake) -> bool {
        self.leader.is_some_and(|named| handshake.restores.is_news(named))
    }

    /// Whether a Helper knows the same, given its task's `handshake`, the job's `sender`, its own ID, and when it was last restored.
    pub(crate) fn fit(
        self,
        handshake: &Handshake,
        sender: Option<LeaderId>,
        cluster: [u8; 8],
        restored_at: Option<dap::Time>,
    ) -> bool {
        let leads =
            |it: &Generation| handshake.successor.is_none_or(|successor| successor.id.0 == it.cluster);
        let helper = self.helper.filter(|it| it.cluster == cluster);
        // An earlier Leader knows nothing of its successor's restores, and its sums outlast them.
        let is_earlier = handshake.successor.is_some_and(|it| Some(it.id) != sender);
        let named = self.leader.filter(leads);
        (named == handshake.restores.partners.filter(leads) || is_earlier && named.is_none())
            && match handshake.restores.own {
                Some(own) => helper == Some(own),
                // No bucket is open of which the Leader has earlier sums.
                None => helper.map(|it| it.since) <= restored_at,
            }
    }
}

#[cfg(test)]
mod tests {
    use dap::Time;
    use state::control::{LeaderId, Successor};

    use super::*;

    fn generation(cluster: u8, since: u64) -> Option<Generation> {
        (since > 0).then_some(Generation { cluster: [cluster; 8], since: Time(since) })
    }

    fn handshake(own: Option<Generation>, partners: Option<Generation>) -> Handshake {
        let mut handshake = Handshake::default();
        (handshake.restores.own, handshake.restores.partners) = (own, partners);
        handshake
    }

    /// Whether Helper 2 takes a job.
    fn takes(leader: Handshake, helper: Handshake) -> bool {
        let media_type = format!("job;{DIGEST_PARAMETER}00{}", Generations::parameter(&leader));
        let headers = HeaderMap::from_iter([(CONTENT_TYPE, media_type.parse().unwrap())]);
        Generations::named_in(&headers).unwrap().fit(
            &helper,
            Some(LeaderId([1; 8])),
            [2; 8],
            helper.restores.own.map(|it| it.since),
        )
    }

    #[test]
    fn a_job_is_taken_only_if_both_sides_know_the_same_restores() {
        let pairs = || {
            (0..3).flat_map(|leader| (0..3).map(move |helper| (generation(1, leader), generation(2, helper))))
        };
        for (named, known) in pairs().flat_map(|named| pairs().map(move |known| (named, known))) {
            assert_eq!(takes(handshake(named.0, named.1), handshake(known.1, known.0)), named == known);
        }
    }

    #[test]
    fn the_restore_of_a_cluster_that_the_task_has_left_stops_no_job() {
        assert!(takes(handshake(None, generation(3, 1)), handshake(None, None)));
        let successor = Some(Successor { id: LeaderId([1; 8]), from: Time(5) });
        assert!(takes(handshake(None, None), Handshake { successor, ..handshake(None, generation(3, 1)) }));
    }

    #[test]
    fn a_successors_restore_stops_its_lost_clusters_jobs_and_not_an_earlier_leaders() {
        for (restored, is_taken) in [(1, false), (3, true)] {
            let successor = Some(Successor { id: LeaderId([restored; 8]), from: Time(5) });
            let helper = Handshake { successor, ..handshake(None, generation(restored, 9)) };
            assert_eq!(takes(handshake(None, None), helper), is_taken);
        }
    }
}

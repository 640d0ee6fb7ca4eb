//! Collects the batches that the Leader selects, and judges them by the batch IDs that its jobs have named on the wire.

use std::collections::BTreeMap;

use bytes::Bytes;
use client::Batch;
use dap::{
    BatchId, Ciphertext, Draft, Interval, JobId, Media, Problem, ProblemType, Role, Time,
    collect::Collection,
    selected::{Query, Selector, key_of},
};
use http::{Method, Response};
use state::control::{TakePlaces, TakeTimelyPlaces};

use super::{
    COLLECTOR_TOKEN, Sim, TaskInfo,
    history::{Fate, Record},
    keeping::Asked,
    problem, until,
};

impl Record {
    /// The reports that have been sent for each batch.
    fn batches(&self, task: &TaskInfo) -> BTreeMap<BatchId, Vec<&Fate>> {
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        for fate in self.fates.values().filter(|fate| fate.report.task.key == task.key) {
            fate.batch().into_iter().for_each(|id| batches.entry(id).or_default().push(fate));
        }
        batches
    }

    pub(super) fn selected_share_answered(
        &mut self,
        task: &TaskInfo,
        request: &[u8],
        now: Time,
        share: Result<Bytes, &Response<Bytes>>,
    ) {
        let id = Selector::decode_share_request(&task.dap, request).unwrap().0.id;
        match share {
            Ok(share) => {
                let first = self.selected_shares.entry(id).or_insert(share.clone());
                assert!(*first == share, "R14: the Helper gives two shares of one batch");
            }
            Err(refusal) => {
                let has_expired = |fate: &&Fate| now >= task.settings.expires_at(fate.report.bucket());
                assert!(
                    self.batches(task)[&id].iter().any(has_expired)
                        || self.forgotten.values().any(|it| *it == Some(id)),
                    "the Helper refuses a sound batch: {refusal:?}"
                );
            }
        }
    }
}

impl Sim {
    /// Asks once with this key. It is `None` if there is no answer yet.
    pub async fn ask_with(&self, task: &TaskInfo, key: JobId) -> Option<Result<Batch, Problem>> {
        self.history.record.lock().keys.entry((task.key, key)).or_default();
        self.note_ask(task, Asked::Key(key));
        let content = (Media::CollectionRequest, Query::Next(key.0.into()).encode(&task.dap));
        let request = task.create("collection_jobs", key, COLLECTOR_TOKEN, content);
        let mut reply = self.ask_leader(self.leader.any_id(), request).await?;
        if reply.status().is_success() && reply.body().is_empty() {
            let named =
                reply.headers().get("location").and_then(|path| path.to_str().ok()?.rsplit('/').next());
            let resource = format!("collection_jobs/{}", named.unwrap_or(&key.to_string()));
            let method = if task.dap.draft == Draft::V09 { Method::POST } else { Method::GET };
            let poll = task.request(method, &resource, Some(COLLECTOR_TOKEN), None);
            reply = self.ask_leader(self.leader.any_id(), poll).await?;
        }
        if !reply.status().is_success() {
            let has_had_result = self.history.record.lock().keys[&(task.key, key)].is_some();
            let may_be_deleted = || self.is_rightly_deleted(task, Asked::Key(key), &problem(&reply));
            return (!has_had_result || may_be_deleted()).then(|| Err(problem(&reply)));
        }
        (!reply.body().is_empty())
            .then(|| Ok(self.with_mark(self.check_selected(task, key, reply.body()), &reply)))
    }

    /// The first definite answer for the batch with this number.
    pub async fn ask_for_batch(&self, task: &TaskInfo, number: u64) -> Result<Batch, Problem> {
        until("a collection ends", async || self.ask_with(task, JobId(key_of(number))).await).await
    }

    fn check_selected(&self, task: &TaskInfo, key: JobId, body: &Bytes) -> Batch {
        let Collection { batch, count, span, leader_share, helper_share } =
            Collection::decode(&task.dap, body).unwrap();
        let mut record = self.history.record.lock();
        let given =
            record.selected_shares.iter().find(|(_, share)| Ciphertext::decode(share) == Ok(helper_share));
        let id = *given.expect("the Helper has given this share").0;
        assert!(batch.is_none_or(|named| named == id), "a result names another batch than its own");
        let earlier = record.keys.insert((task.key, key), Some((id, body.clone()))).flatten();
        assert!(earlier.is_none_or(|(_, first)| first == body), "P3: one key has two results");
        let holders = record.keys.values().flatten().filter(|(other, _)| *other == id).count();
        assert_eq!(holders, 1, "P1: a batch is given to two keys");
        assert_eq!(
            Some(count),
            task.dap.options.batch_size,
            "R14c: a batch has another size than the task's"
        );

        let aad = Selector { id, key: key.0.into() }.share_aad(&task.dap);
        let [leaders, helpers] =
            [(Role::Leader, leader_share), (Role::Helper, helper_share)].map(|(sender, share)| {
                crypto::hpke::open(&task.collector, &task.dap.aggregate_share_info(sender), &aad, &share)
                    .unwrap()
            });
        let totals = crypto::unshard(&task.dap, [&leaders, &helpers], count).expect("P2: the shares add up");
        let members = Vec::from_iter(
            record.batches(task)[&id].iter().filter(|it| it.is_accepted()).map(|it| &it.report),
        );
        let spans = members.iter().map(|report| Interval::of(report.bucket()));
        let mut truth = Batch {
            count: members.len() as u64,
            span: spans.reduce(Interval::spanning).unwrap(),
            totals: vec![0; task.counters()],
            incomplete: false,
        };
        members.iter().for_each(|report| truth.totals[report.counter] += 1);
        assert_eq!(
            Batch { count, span, totals, incomplete: false },
            truth,
            "P2: a result is not the sum of its reports"
        );
        truth
    }

    /// The selected batches that no collector has had, and that may have ended: with one of their reports, or with a job that
    /// had places in them and was never sent.
    pub(super) fn batches_that_may_have_ended(&self, record: &Record, task: &TaskInfo) -> Vec<BatchId> {
        let plain = self.leader.committed::<TakePlaces>().into_iter().map(|(_, places)| places);
        let timely = self.leader.committed::<TakeTimelyPlaces>().into_iter().map(|(_, it)| it.ok().flatten());
        let placed = plain.chain(timely).flatten().map(|places| (places.id, places.first));
        let of_task = record.fates.values().filter(|fate| fate.report.task.key == task.key);
        let sent = of_task.filter_map(|fate| Some((fate.batch()?, fate.report.bucket())));
        let ended = placed.chain(sent).filter(|&(_, bucket)| self.may_have_expired(task, bucket));
        ended.map(|(id, _)| id).filter(|id| !record.keys.values().flatten().any(|it| it.0 == *id)).collect()
    }

    /// With nothing pending, demands that each valid report is in a result, but for fewer than fill a batch.
    pub(super) async fn collect_every_batch(&self, task: &TaskInfo) {
        let asked = Vec::from_iter(
            self.history.record.lock().keys.keys().filter(|it| it.0 == task.key).map(|it| it.1),
        );
        let fresh = std::iter::repeat_with(|| JobId(self.env.bytes()));
        let mut deleted_unseen = 0;
        for (at, key) in asked.iter().copied().chain(fresh).enumerate() {
            let outcome = until("a collection ends", async || self.ask_with(task, key).await).await;
            if outcome.as_ref().is_err_and(|it| self.is_rightly_deleted(task, Asked::Key(key), it))
                && self.history.record.lock().keys[&(task.key, key)].is_none()
            {
                deleted_unseen += 1;
            }
            if at >= asked.len()
                && outcome
                    .as_ref()
                    .is_err_and(|it| it.is(ProblemType::InvalidBatchSize) && !it.detail.contains("verified"))
            {
                break;
            }
            assert!(
                at < asked.len() + 10_000,
                "no progress: places are held, though nothing is pending: {outcome:?}"
            );
        }
        let (record, mut unfilled) = (self.history.record.lock(), 0);
        for (id, fates) in record.batches(task) {
            let valid = Some(fates.iter().filter(|fate| fate.is_accepted()).count() as u64);
            assert!(valid <= task.dap.options.batch_size, "R14c: a batch is overfilled");
            let has_result = record.keys.values().flatten().any(|(other, _)| *other == id);
            if !has_result && !fates.iter().any(|fate| self.may_have_expired(task, fate.report.bucket())) {
                if valid < task.dap.options.batch_size {
                    unfilled += 1;
                } else {
                    assert!(deleted_unseen > 0, "P1: a full batch is given to no collector");
                    deleted_unseen -= 1;
                }
            }
        }
        assert!(unfilled <= 1, "R14c: {unfilled} batches are left unfilled");
    }
}

//! Derives the IDs and verify keys of the tasks that are launched under an [agreement](crate::wire::agreement).

use std::collections::HashMap;

use crypto::{hpke::salted_ids, simd::Backend};
use dap::{Role, Task, TaskId};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use state::control::{Agreement, ClusterMetadata, Launch, LaunchTasks};
use tokio::sync::Semaphore;

use crate::{
    core::Core,
    wire::agreement::{seed_of, verify_key},
};

/// Gives new tasks their IDs and verify keys. That takes at most half of a node's cores, which requests get in turn.
pub(crate) struct Deriver {
    turns: Semaphore,
    /// The IDs that a Leader's trials have derived, by their [seeds](seed_of), until the launches that follow take them.
    tried: Mutex<HashMap<blake3::Hash, TaskId>>,
}

impl Deriver {
    /// How many IDs one turn derives. They fill the widest vectors twice, and take some milliseconds.
    const IDS_A_TURN: usize = 32;
    /// All trials' IDs are forgotten when they are this many, since no launch need follow. They then take 17 MB.
    const MOST_TRIED: usize = 200_000;

    pub(crate) fn new(core: &Core) -> Self {
        Self { turns: Semaphore::new(Self::at_once(core)), tried: Mutex::default() }
    }

    fn at_once(core: &Core) -> usize {
        core.settings.cores().div_ceil(2)
    }

    /// The command for launches that have been [judged](ClusterMetadata::judge_launch). One of a task that the
    /// cluster holds comes with its ID, since the task may have been moved under the agreement. In a `trial`, the command is fit only
    /// to be [rehearsed](ClusterMetadata::rehearse) on that metadata.
    pub(crate) async fn complete(
        &self,
        core: &Core,
        agreement: &Agreement,
        launches: Vec<(Launch, Option<TaskId>)>,
        trial: Option<&ClusterMetadata>,
    ) -> LaunchTasks {
        let new = launches.iter().filter(|(_, held)| held.is_none()).map(|(launch, _)| &launch.task);
        let mut ids = self.ids(core, agreement, new.collect(), trial).await.into_iter();
        let tasks = Vec::from_iter(launches.into_iter().map(|(mut launch, held)| {
            launch.task.id = held.or_else(|| ids.next()).expect("each new task has an ID");
            let key = verify_key(agreement, &launch.task);
            (launch, key)
        }));
        let now = if tasks.is_empty() { None } else { core.steady_time().await };
        LaunchTasks { agreement: agreement.id, tasks, now }
    }

    async fn ids(
        &self,
        core: &Core,
        agreement: &Agreement,
        tasks: Vec<&Task>,
        trial: Option<&ClusterMetadata>,
    ) -> Vec<TaskId> {
        let seeds = Vec::from_iter(tasks.iter().map(|task| seed_of(agreement, task)));
        let helper_on_trial = trial.filter(|it| it.identity.role == Role::Helper);
        let mut known = Vec::from_iter(seeds.iter().map(|seed| match helper_on_trial {
            Some(metadata) => stand_in(metadata, seed),
            None => self.tried.lock().remove(seed),
        }));
        let missing = Vec::from_iter((0..tasks.len()).filter(|&at| known[at].is_none()));
        let salted = |&at: &usize| (tasks[at].clone(), salt_of(&seeds[at]));
        let turns =
            Vec::from_iter(missing.chunks(Self::IDS_A_TURN).map(|it| Vec::from_iter(it.iter().map(salted))));
        let derive = async |tasks: Vec<(Task, _)>| {
            let _turn = self.turns.acquire().await;
            core.compute(move || salted_ids(Backend::best(), &tasks)).await
        };
        let derived: Vec<_> = stream::iter(turns).map(derive).buffered(Self::at_once(core)).concat().await;
        missing.into_iter().zip(derived).for_each(|(at, id)| known[at] = Some(id));
        let (ids, mut tried) = (Vec::from_iter(known.into_iter().flatten()), self.tried.lock());
        if tried.is_empty() || tried.len() >= Self::MOST_TRIED {
            *tried = HashMap::new();
        }
        if trial.is_some() && helper_on_trial.is_none() {
            tried.extend(seeds.into_iter().zip(ids.iter().copied()));
        }
        ids
    }
}

fn salt_of(seed: &blake3::Hash) -> [u8; TaskId::SALT_BYTES] {
    *seed.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// An ID that does for a Helper's trial, which names no new ID and only asks whether it is taken. Neither the real one nor this
/// is, if no ID that the cluster has had begins with that salt.
fn stand_in(metadata: &ClusterMetadata, seed: &blake3::Hash) -> Option<TaskId> {
    let [first, id, last] =
        [&[0; 32], seed.as_bytes(), &[0xff; 32]].map(|hash| TaskId::salted(salt_of(seed), hash));
    (!metadata.tasks.has_any_of(first..=last) && !metadata.deleted.has_any_of(first..=last)).then_some(id)
}

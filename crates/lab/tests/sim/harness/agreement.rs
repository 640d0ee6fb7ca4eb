//! Standing agreements between the two clusters, and the tasks that are launched under them.

use std::sync::Arc;

use aggregator::{leader::Verdict, token_hash, wire::agreement};
use crypto::hpke::PrivateKey;
use dap::Secret;
use state::{
    TaskKey,
    control::{AddPartner, Agreement, Collector, HelperLink, Launch, Limits},
};

use super::{COLLECTOR_TOKEN, Sim, TaskInfo, TaskSpec, until};

/// Lets in the tasks that the simulator usually has.
pub const LIMITS: Limits = Limits {
    min_batch_size: 2,
    max_epsilon: None,
    max_tasks: 10_000,
    max_report_bytes: 100_000,
    max_rate: None,
    is_suspended: false,
};

/// An agreement, with all its secrets.
pub struct Partnership {
    pub name: String,
    pub agreement: Agreement,
    pub token: String,
    collector: Secret,
}

impl Partnership {
    fn collector(&self) -> PrivateKey {
        PrivateKey::new(dap::KeyKind::X25519, &self.collector).unwrap()
    }

    /// What the Helper's operator orders to accept it.
    pub fn acceptance(&self, limits: Limits) -> AddPartner {
        let collectors = vec![Collector { token: None, ..self.agreement.collectors[0].clone() }];
        AddPartner {
            name: self.name.clone(),
            agreement: Some(Agreement { collectors, ..self.agreement.clone() }),
            limits: Some(limits),
            link: None,
            leader_token: Some(token_hash(self.token.as_bytes())),
        }
    }
}

impl Sim {
    /// Has both operators make an agreement, which each knows by this `name`.
    pub async fn agree(&self, name: &str, limits: Limits) -> Partnership {
        let (secret, collector) = (Secret::new(self.env.bytes::<32>()), PrivateKey::generate());
        let token = Some(token_hash(COLLECTOR_TOKEN.as_bytes()));
        let agreement = Agreement {
            id: agreement::id_of(&secret),
            secret,
            leader_url: self.leader.metadata().identity.url,
            helper_url: self.helper.metadata().identity.url,
            collectors: vec![Collector { key: collector.config(7), token }],
            is_taskprov: false,
        };
        let (name, token) = (name.to_owned(), format!("{name}-token"));
        let urls = self.helper.ids().into_iter().map(|id| self.helper.url(id)).collect();
        let link = Some(HelperLink { token: Secret::new(&*token), urls, ca_pem: None });
        let proposal = AddPartner {
            name: name.clone(),
            agreement: Some(agreement.clone()),
            limits: None,
            link,
            leader_token: None,
        };
        self.leader.order(&proposal).await.unwrap();
        let partnership = Partnership { name, agreement, token, collector: collector.to_secret() };
        self.helper.order(&partnership.acceptance(limits)).await.unwrap();
        partnership
    }

    /// What the Leader's operator would ask for.
    pub fn launch_of(&self, partnership: &Partnership, name: &str, spec: &TaskSpec) -> Launch {
        let mut task = TaskInfo::new(&self.env, TaskKey(0), spec, &self.leader, &self.helper).dap;
        task.name = name.into();
        Launch {
            task,
            collector: partnership.collector().config(7),
            max_report_age_secs: spec.max_age_secs,
            expire_after_secs: spec.expire_after_secs,
            collect_early: spec.collect_early,
            ends_after_secs: None,
            keep_results_secs: None,
        }
    }

    /// Does what one admin call of `task apply` does, as often as it takes.
    pub async fn launch_all(
        &self,
        partnership: &Partnership,
        launches: &[Launch],
        is_trial: bool,
    ) -> Vec<Verdict> {
        let offered = until("the Helper answers a launch", async || {
            let node = self.leader.any_node()?;
            let offer = async {
                let cache = node.refresh().await.ok()?;
                let (_, partner) = cache.metadata.partner_named(&partnership.name).unwrap();
                node.leader()?
                    .launcher
                    .offer(&cache.metadata, partner, launches.into(), &Default::default(), is_trial)
                    .await
                    .ok()
            };
            tokio::time::timeout(super::secs(7), offer).await.ok()?
        })
        .await;
        if !is_trial {
            self.leader.order(&offered.command).await.into_iter().for_each(Result::unwrap);
        }
        offered.verdicts
    }

    /// Makes an agreement with these tasks, and with this many `others` that get no reports.
    pub async fn launch_among(&self, specs: &[TaskSpec], others: usize) -> Vec<Arc<TaskInfo>> {
        let partnership = self.agree("p", Limits { min_batch_size: 1, ..LIMITS }).await;
        for (number, spec) in specs.iter().enumerate() {
            self.launch(&partnership, self.launch_of(&partnership, &format!("used-{number}"), spec)).await;
        }
        let others =
            (0..others).map(|number| self.launch_of(&partnership, &format!("other-{number}"), &specs[0]));
        for launches in Vec::from_iter(others).chunks(agreement::MAX_TASKS) {
            self.launch_all(&partnership, launches, false).await;
        }
        until("all are confirmed", async || {
            self.leader.metadata().tasks.values().all(|it| !it.handshake.awaits_helper)
        })
        .await;
        tokio::time::sleep(super::secs(3)).await;
        self.tasks()
    }

    /// Launches one task, whose clients and collector the simulator can then play.
    pub async fn launch(&self, partnership: &Partnership, launch: Launch) -> Arc<TaskInfo> {
        let verdicts = self.launch_all(partnership, &[launch], false).await;
        let [Verdict::New(id)] = verdicts[..] else { panic!("{verdicts:?}") };
        let metadata = self.helper.metadata();
        let (key, record) = metadata.tasks.with_id(&id).unwrap();
        let (settings, collector) = (record.settings.clone(), partnership.collector());
        let task = Arc::new(TaskInfo::with(key, settings, collector, &self.leader, &self.helper));
        self.history.record.lock().tasks.push(task.clone());
        task
    }
}

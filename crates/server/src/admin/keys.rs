//! The calls that change keys and tokens.

use admin::api;
use dap::KeyKind;
use futures::future::join_all;
use state::control::{self, Bearer};

use super::{ApiError, LANES_PATIENCE, Outcome, Session};

impl Session<'_> {
    pub(super) async fn rotate_key(&self, api::RotateKey { after }: api::RotateKey) -> Outcome<()> {
        // An old cache could undo the latest choice.
        self.require_fresh()?;
        self.choose_keys(api::ChooseKeys { after, x_wing: self.cache.metadata.offers_x_wing() }).await
    }

    pub(super) async fn choose_keys(
        &self,
        api::ChooseKeys { after, x_wing }: api::ChooseKeys,
    ) -> Outcome<()> {
        let draw = || crypto::hpke::PrivateKey::generate().to_secret();
        let rotation = control::RotateKey { after, secret: draw(), now: self.now()? };
        if !x_wing {
            return Ok(self.propose_as_admin(&rotation).await??);
        }
        let rotation = control::RotateKeyAvoiding { rotation, lost: Vec::new() };
        Ok(self.propose_as_admin(&control::RotateKeyPair { rotation, x_wing: draw() }).await??)
    }

    pub(super) async fn close_key(&self, api::CloseKey { id, force }: api::CloseKey) -> Outcome<()> {
        Ok(self.propose_as_admin(&control::CloseKey { id, force, now: self.now()? }).await??)
    }

    pub(super) async fn reopen_key(&self, api::ReopenKey { id }: api::ReopenKey) -> Outcome<()> {
        Ok(self.propose_as_admin(&control::ReopenKey { id, now: self.now()? }).await??)
    }

    pub(super) async fn abandon_keys(&self, api::AbandonKeys { task }: api::AbandonKeys) -> Outcome<Vec<u8>> {
        Ok(self.propose_as_admin(&control::AbandonKeys(self.task(&task)?.0)).await??)
    }

    pub(super) async fn import_key(
        &self,
        kind: KeyKind,
        api::ImportKey { id, secret, replace, no_task_moved }: api::ImportKey,
    ) -> Outcome<()> {
        // Nothing enters control that a node could not then use.
        crypto::hpke::PrivateKey::new(kind, &secret).map_err(ApiError::invalid)?;
        if no_task_moved {
            // The word covers the tasks that exist now. Control refuses the key if another is added meanwhile.
            for record in Vec::from_iter(self.cache.metadata.tasks_without_start()) {
                self.start_known(record, control::StartTask::NEVER_RAN_ELSEWHERE, false).await?;
            }
        }
        let import = control::ImportKey { id, secret, replace, now: self.now()? };
        match kind {
            KeyKind::X25519 => Ok(self.propose_as_admin(&import).await??),
            KeyKind::XWing => Ok(self.propose_as_admin(&control::ImportXWingKey(import)).await??),
        }
    }

    pub(super) async fn schedule_keys(
        &self,
        api::ScheduleKeys { every_secs }: api::ScheduleKeys,
    ) -> Outcome<()> {
        Ok(self.propose_as_admin(&control::ScheduleKeys { every_secs }).await??)
    }

    pub(super) async fn reset_admin(
        &self,
        api::ResetAdmin { token, insists }: api::ResetAdmin,
    ) -> Outcome<()> {
        let rotation =
            control::RotateToken { bearer: Bearer::Admin, token, now: self.now()?, overlap_secs: 0 };
        let guard =
            control::Guard { call: Some(self.named_call()?).filter(|_| !insists), ..Default::default() };
        self.node.propose_guarded(guard, &rotation).await???;
        tracing::warn!("the admin token has been reset with this node's keys");
        self.outdate_lane_orders().await;
        Ok(())
    }

    /// Tells the lanes that admin tokens have been deleted, so that no order which was given under them is still carried
    /// out. A lane that does not answer hears of it when it is back.
    async fn outdate_lane_orders(&self) {
        if self.node.leader().is_none() {
            return;
        }
        let tell = async {
            let Ok(cache) = self.node.refresh().await else { return };
            let tasks = cache.metadata.tasks.iter().map(|(&key, record)| (key, record.closed.clone()));
            let tasks = Vec::from_iter(tasks);
            let lanes = Vec::from_iter(cache.metadata.placement.lanes());
            join_all(lanes.into_iter().map(|lane| self.node.close_all_in(lane, &tasks, None))).await;
        };
        _ = tokio::time::timeout(LANES_PATIENCE, tell).await;
    }

    pub(super) async fn find_token(
        &self,
        api::FindToken { token }: api::FindToken,
    ) -> Outcome<Vec<dap::TaskId>> {
        self.require_fresh()?;
        let all = self.tasks().map(|(_, record)| self.cache.metadata.settings_of(record));
        Ok(all
            .filter(|settings| settings.tokens.last() == Some(&token))
            .map(|settings| settings.task.id)
            .collect())
    }

    pub(super) async fn keep_tokens(&self, call: api::KeepTokens) -> Outcome<()> {
        self.propose_as_admin(&call).await
    }

    pub(super) async fn rotate_token(&self, call: api::RotateToken) -> Outcome<()> {
        let bearer = match &call.task {
            Some(task) => Bearer::Task(self.task(task)?.0),
            None => Bearer::Admin,
        };
        let command = self.node.date_rotation(bearer, call.token, call.overlap_secs)?;
        self.propose_as_admin(&command).await??;
        if bearer == Bearer::Admin && call.overlap_secs == 0 {
            self.outdate_lane_orders().await;
        }
        Ok(())
    }

    pub(super) async fn rotate_partner_token(&self, call: api::RotatePartnerToken) -> Outcome<()> {
        let (key, partner) = self.partner(&call.partner)?;
        control::Declined::unless(
            self.cache.role() == dap::Role::Helper && partner.agreement.is_some(),
            "only a Helper's agreement has a token of its own: name a task",
        )?;
        let command = self.node.date_rotation(Bearer::Partner(key), call.token, call.overlap_secs)?;
        Ok(self.propose_as_admin(&command).await??)
    }
}

/// What holds up the scheduled rotation of keys, in words that follow "waits for".
pub(super) fn rotation_waits_for(metadata: &control::ClusterMetadata) -> Option<String> {
    let what = "a closed key to be deleted: close those that are no longer used";
    (!metadata.has_room_for_key()).then(|| what.into())
}

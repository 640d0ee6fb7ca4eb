//! Making reports: each measurement is split into two shares, and each share is encrypted to one aggregator.

use dap::{
    ConfigError, HpkeConfig, Measurement, MeasurementError, Metadata, ReportId, ReportShare, Role, Task, Time,
};

use crate::prio3::Prio3;

/// Makes one task's reports for one pair of keys. [`crate::Client::sharder`] has one for the current keys.
pub struct Sharder {
    task: Task,
    prio3: Prio3,
    configs: [HpkeConfig; 2],
}

impl Sharder {
    /// Refuses a task that is outside the limits, and a key that is not usable.
    pub fn new(task: &Task, leader: HpkeConfig, helper: HpkeConfig) -> Result<Self, ConfigError> {
        let cause = "the HPKE configuration is not a usable key of a standard cipher suite";
        ConfigError::unless(leader.is_usable(), "the Leader's key", cause)?;
        ConfigError::unless(helper.is_usable(), "the Helper's key", cause)?;
        Ok(Self { prio3: Prio3::new(task)?, task: task.clone(), configs: [leader, helper] })
    }

    /// The Leader's key and the Helper's.
    pub fn keys(&self) -> &[HpkeConfig; 2] {
        &self.configs
    }

    /// Makes an encoded report of each measurement. Each ID must be random, and used once.
    pub fn reports(&self, items: &[(ReportId, Time, Measurement)]) -> Result<Vec<Vec<u8>>, MeasurementError> {
        items.iter().map(|(id, time, measurement)| self.report(*id, *time, measurement)).collect()
    }

    pub(crate) fn report(
        &self,
        id: ReportId,
        time: Time,
        measurement: &Measurement,
    ) -> Result<Vec<u8>, MeasurementError> {
        let shares = self.prio3.shard(measurement, id)?;
        let mut metadata = Vec::new();
        Metadata::encode(&self.task, id, time, &mut metadata);
        // A report begins as the associated data ends: with the metadata and the public share.
        let mut report = Vec::new();
        ReportShare::encode_aad_suffix(&metadata, &shares.public, &mut report);
        let aad = [&self.task.aad_prefix()[..], &report].concat();
        for (side, role) in [Role::Leader, Role::Helper].into_iter().enumerate() {
            let mut plaintext = Vec::new();
            dap::encode_input_share(&shares.inputs[side], &mut plaintext);
            let sealed = seal(&self.configs[side], &self.task.input_share_info(role), &aad, &plaintext);
            report.extend(sealed.expect("the key was checked"));
        }
        Ok(report)
    }
}

#[cfg(target_family = "wasm")]
fn seal(config: &HpkeConfig, info: &[u8], aad: &[u8], plaintext: &[u8]) -> Option<Vec<u8>> {
    config.seal(info, aad, plaintext)
}

/// Most of a report's cost is here. For the suite that every draft requires, AWS-LC is several times as fast as the `hpke` crate.
#[cfg(not(target_family = "wasm"))]
fn seal(config: &HpkeConfig, info: &[u8], aad: &[u8], plaintext: &[u8]) -> Option<Vec<u8>> {
    use rustls::crypto::{
        aws_lc_rs::hpke::DH_KEM_X25519_HKDF_SHA256_AES_128,
        hpke::{Hpke, HpkePublicKey},
    };

    let Some(key) = config.x25519_key() else { return config.seal(info, aad, plaintext) };
    let (enc, payload) =
        DH_KEM_X25519_HKDF_SHA256_AES_128.seal(info, aad, plaintext, &HpkePublicKey(key.into())).ok()?;
    let mut out = Vec::new();
    dap::Ciphertext { config_id: config.id, enc: &enc.0, payload: &payload }.encode(&mut out);
    Some(out)
}

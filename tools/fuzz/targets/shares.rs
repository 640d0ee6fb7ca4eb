//! Shares that decrypt, but hold anything, never panic the verifier and are never accepted.
#![no_main]

use std::sync::LazyLock;

use crypto::{
    Verifier,
    hpke::{self, PrivateKey},
};
use dap::{Ciphertext, Metadata, ReportId, ReportShare, Role, Secret, Task, Time, job::Init};

static KEY: LazyLock<PrivateKey> = LazyLock::new(PrivateKey::generate);
static TASKS: LazyLock<Vec<(Verifier, Task)>> = LazyLock::new(|| {
    let key = |task: &Task| Secret::new(vec![7; crypto::verify_key_len(task.draft, &task.vdaf)]);
    splitsum_fuzz::tasks()
        .into_iter()
        .map(|task| (Verifier::new(&task, &key(&task)).unwrap(), task))
        .collect()
});

libfuzzer_sys::fuzz_target!(|input: (u8, &[u8], &[u8], &[u8])| {
    let (which, public_share, message, payload) = input;
    let (verifier, task) = &TASKS[usize::from(which) % TASKS.len()];
    let (mut metadata, mut aad, mut plaintext) = (Vec::new(), task.aad_prefix(), Vec::new());
    Metadata::encode(task, ReportId([2; 16]), Time(600), &mut metadata);
    ReportShare::encode_aad_suffix(&metadata, public_share, &mut aad);
    dap::encode_input_share(payload, &mut plaintext);
    let sealed = [Role::Leader, Role::Helper]
        .map(|role| hpke::seal(&KEY.config(1), &task.input_share_info(role), &aad, &plaintext).unwrap());
    let [leader, helper] = sealed.each_ref().map(|sealed| ReportShare {
        metadata: Metadata::decode(task, &metadata).unwrap(),
        public_share,
        ciphertext: Ciphertext::decode(sealed).unwrap(),
    });
    let keys = [(1, KEY.clone())].into_iter().collect();
    let leading = verifier.lead(&keys, &[leader]);
    // The fuzzer cannot guess a proof. It could copy a verifier share from comparisons, so the Leader makes that.
    let inits =
        [message, leading.message(0).unwrap_or_default()].map(|message| Init { share: helper, message });
    assert!(verifier.help(&keys, &inits).verdict(1).is_err());
});

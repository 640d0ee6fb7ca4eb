//! The requests and replies of DAP-09 and DAP-18 that a client and a collector need, written from the drafts.

use anyhow::{Context, Result, bail, ensure};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use bytes::{Buf, Bytes};
use hpke::aead::AesGcm128;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256 as Kem;
use hpke::{Deserializable, OpModeR, OpModeS, Serializable};
use reqwest::Method;
use serde::Deserialize;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use crate::clusters::{Role, TaskFiles, read_json};
use crate::http::Request;
use crate::prio3::{self, Shape, Shares};
use crate::record::{Batch, Bucket, ReportId, SECOND, now};

const TIME_INTERVAL: u8 = 1;

#[derive(Deserialize)]
pub struct Offer {
    pub task: Parameters,
    pub verify_key: String,
    pub aggregator_token: String,
}

#[derive(Deserialize)]
pub struct Parameters {
    pub id: String,
    pub name: String,
    pub draft: u8,
    vdaf: Value,
    leader_url: String,
    helper_url: String,
    pub time_precision_secs: u64,
    pub min_batch_size: u64,
}

#[derive(Deserialize)]
pub struct Credential {
    pub private_key: String,
    pub token: String,
}

pub struct Task {
    pub offer: Offer,
    pub collector: Credential,
    pub id: Vec<u8>,
    pub shape: Shape,
    pub draft: u8,
    /// What every ciphertext's associated data starts with: the ID and, under DAP-18, the configuration.
    binding: Vec<u8>,
}

/// An aggregator's HPKE configuration.
pub struct Key {
    id: u8,
    public: <Kem as hpke::Kem>::PublicKey,
}

/// A report whose ciphertexts can still be damaged.
pub struct Sealed {
    head: Vec<u8>,
    /// The Leader's and the Helper's, each starting with its key's ID.
    pub ciphertexts: [Vec<u8>; 2],
}

impl Sealed {
    pub fn encode(&self) -> Vec<u8> {
        [&self.head[..], &self.ciphertexts[0], &self.ciphertexts[1]].concat()
    }
}

impl Key {
    /// The first of an `HpkeConfigList`.
    pub fn decode(mut list: Bytes) -> Result<Self> {
        let mut configs = take::<2>(&mut list)?;
        let id = configs.try_get_u8()?;
        let suite = [configs.try_get_u16()?, configs.try_get_u16()?, configs.try_get_u16()?];
        ensure!(suite == [0x20, 1, 1], "the key is not for the mandatory cipher suite");
        Ok(Self { id, public: Deserializable::from_bytes(&take::<2>(&mut configs)?)? })
    }
}

impl Task {
    pub fn load(files: &TaskFiles) -> Result<Self> {
        let offer: Offer = read_json(&files.task_file.with_file_name(format!("{}.offer.json", files.name)))?;
        let task = &offer.task;
        let (shape, vdaf) = if task.vdaf == json!({"histogram": {"length": 32, "chunk_length": 6}}) {
            (Shape::PageLoad, [32u32.to_be_bytes(), 6u32.to_be_bytes()].concat())
        } else if task.vdaf == json!({"sumvec": {"length": 8, "max": 255, "chunk_length": 8}}) {
            (Shape::Errors, [&8u32.to_be_bytes()[..], &255u64.to_be_bytes(), &8u32.to_be_bytes()].concat())
        } else {
            bail!("{} is not one of the tasks that `splitsum-audit tasks` prints", task.name);
        };
        let configuration = [
            &opaque::<1>(task.name.as_bytes())[..],
            &opaque::<2>(task.leader_url.as_bytes()),
            &opaque::<2>(task.helper_url.as_bytes()),
            &task.time_precision_secs.to_be_bytes(),
            &task.min_batch_size.to_be_bytes(),
            &[TIME_INTERVAL],
            &opaque::<2>(&[]),
            &shape.algorithm_id(18).to_be_bytes(),
            &opaque::<2>(&vdaf),
            &opaque::<2>(&[]),
        ]
        .concat();
        let (id, draft) = (BASE64.decode(&task.id)?, task.draft);
        let binding = if draft == 9 { id.clone() } else { [id.clone(), configuration].concat() };
        Ok(Self { offer, collector: read_json(&files.collector_credential)?, id, shape, draft, binding })
    }

    pub fn seal(&self, keys: &[Key; 2], id: &ReportId, bucket: Bucket, shares: &Shares) -> Result<Sealed> {
        // DAP-09 does not demand rounding, so any second of the bucket that has come will do.
        let start = bucket * self.time_unit();
        let passed = (now() / SECOND).saturating_sub(start).clamp(1, self.time_unit());
        let time = start + rand::random_range(0..passed);
        let extensions = if self.draft == 9 { &[][..] } else { &[0, 0] };
        let head = [id, &time.to_be_bytes()[..], extensions, &opaque::<4>(&shares.public)].concat();
        let associated = [&self.binding[..], &head].concat();
        let seal = |role, key: &Key, share| {
            let info = self.label("input share", [1, role_code(role)]);
            let plaintext = [opaque::<2>(&[]), opaque::<4>(share)].concat();
            let (enc, payload) = hpke::single_shot_seal::<AesGcm128, HkdfSha256, Kem>(
                &OpModeS::Base,
                &key.public,
                &info,
                &plaintext,
                &associated,
            )?;
            anyhow::Ok([vec![key.id], opaque::<2>(&enc.to_bytes()), opaque::<4>(&payload)].concat())
        };
        let leader = seal(Role::Leader, &keys[0], &shares.leader)?;
        Ok(Sealed { head, ciphertexts: [leader, seal(Role::Helper, &keys[1], &shares.helper)?] })
    }

    pub fn key_request(&self) -> Request {
        Request::new(Method::GET, format!("v{:02}/hpke_config", self.draft))
    }

    pub fn upload(&self, reports: Bytes) -> Request {
        let (method, media_type) = match self.draft {
            9 => (Method::PUT, "application/dap-report"),
            _ => (Method::POST, "application/ppm-dap;message=upload-req"),
        };
        Request::new(method, self.path("reports")).body(media_type, reports)
    }

    /// Makes a collection job. Under DAP-09 each call names a new one.
    pub fn collection(&self, bucket: Bucket, span: u64) -> Request {
        let query = self.query(bucket, span).into();
        let request = if self.draft == 9 {
            let job = BASE64.encode(rand::random::<[u8; 16]>());
            Request::new(Method::PUT, self.path(&format!("collection_jobs/{job}")))
                .body("application/dap-collect-req", query)
        } else {
            Request::new(Method::POST, self.path("collection_jobs"))
                .body("application/ppm-dap;message=collection-job-req", query)
        };
        request.token(&self.collector.token)
    }

    pub fn poll(&self, job_path: String) -> Request {
        let method = if self.draft == 9 { Method::POST } else { Method::GET };
        Request::new(method, job_path).token(&self.collector.token)
    }

    /// What the Leader would send the Helper for its share of a bucket with these reports.
    pub fn share_request(&self, bucket: Bucket, ids: &[ReportId]) -> Request {
        let checksum = ids
            .iter()
            .map(Sha256::digest)
            .fold([0; 32], |sum: [u8; 32], hash| std::array::from_fn(|place| sum[place] ^ hash[place]));
        let (media_type, selector) = match self.draft {
            9 => ("application/dap-aggregate-share-req", vec![]),
            _ => ("application/ppm-dap;message=aggregate-share-req", self.selector(bucket, 1)),
        };
        let body =
            [&self.query(bucket, 1)[..], &selector, &(ids.len() as u64).to_be_bytes(), &checksum].concat();
        Request::new(Method::POST, self.path("aggregate_shares"))
            .body(media_type, body.into())
            .token(&self.offer.aggregator_token)
    }

    /// Decrypts a collection job's result.
    pub fn open(&self, bucket: Bucket, span: u64, mut result: Bytes) -> Result<Batch> {
        let digest = Sha256::digest(&result).into();
        let associated = if self.draft == 9 {
            ensure!(result.try_get_u8()? == TIME_INTERVAL, "the result is of another query type");
            [&self.binding[..], &opaque::<4>(&[]), &self.selector(bucket, span)].concat()
        } else {
            [&self.binding[..], &self.query(bucket, span)].concat()
        };
        let count = result.try_get_u64()?;
        let (start, length, unit) = (result.try_get_u64()?, result.try_get_u64()?, self.time_unit());
        ensure!(start % unit == 0 && length % unit == 0, "the interval is not whole buckets");
        let key = Deserializable::from_bytes(&BASE64.decode(&self.collector.private_key)?)?;
        let mut open = |role| {
            let (_key_id, enc, payload) =
                (result.try_get_u8()?, take::<2>(&mut result)?, take::<4>(&mut result)?);
            let (enc, info) =
                (Deserializable::from_bytes(&enc)?, self.label("aggregate share", [role_code(role), 0]));
            hpke::single_shot_open::<AesGcm128, HkdfSha256, Kem>(
                &OpModeR::Base,
                &key,
                &enc,
                &info,
                &payload,
                &associated,
            )
            .with_context(|| format!("opening the {role:?}'s share"))
        };
        let totals = prio3::unshard(self.shape, &open(Role::Leader)?, &open(Role::Helper)?)?;
        ensure!(result.is_empty(), "bytes follow the result");
        Ok(Batch { count, interval: (start / unit, length / unit), totals, digest })
    }

    fn query(&self, bucket: Bucket, span: u64) -> Vec<u8> {
        let extensions = if self.draft == 9 { vec![] } else { opaque::<2>(&[]) };
        [self.selector(bucket, span), opaque::<4>(&[]), extensions].concat()
    }

    fn selector(&self, bucket: Bucket, span: u64) -> Vec<u8> {
        let interval = [bucket, span].map(|buckets| (buckets * self.time_unit()).to_be_bytes()).concat();
        [vec![TIME_INTERVAL], if self.draft == 9 { interval } else { opaque::<2>(&interval) }].concat()
    }

    /// A bucket's length on the wire: DAP-09 counts seconds, and DAP-18 buckets.
    fn time_unit(&self) -> u64 {
        if self.draft == 9 { self.offer.task.time_precision_secs } else { 1 }
    }

    fn label(&self, purpose: &str, roles: [u8; 2]) -> Vec<u8> {
        [format!("dap-{:02} {purpose}", self.draft).as_bytes(), &roles].concat()
    }

    fn path(&self, resource: &str) -> String {
        format!("v{:02}/tasks/{}/{resource}", self.draft, self.offer.task.id)
    }
}

/// DAP-18's `UploadErrors`.
pub fn upload_errors(body: &[u8]) -> Result<Vec<(ReportId, String)>> {
    let (entries, rest) = body.as_chunks::<17>();
    ensure!(rest.is_empty(), "the list of upload errors is cut short");
    let entry = |&[id @ .., code]: &[u8; 17]| match code {
        1 => (id, "batch_collected".into()),
        3 => (id, "report_dropped".into()),
        9 => (id, "report_too_early".into()),
        11 => (id, "outdated_config".into()),
        _ => (id, format!("report error {code}")),
    };
    Ok(entries.iter().map(entry).collect())
}

fn role_code(role: Role) -> u8 {
    match role {
        Role::Leader => 2,
        Role::Helper => 3,
    }
}

/// Bytes behind a length of `N` bytes.
fn opaque<const N: usize>(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u64).to_be_bytes()[8 - N..], bytes].concat()
}

fn take<const N: usize>(message: &mut Bytes) -> Result<Bytes> {
    let length = message.try_get_uint(N)? as usize;
    ensure!(length <= message.len(), "a field is cut short");
    Ok(message.split_to(length))
}

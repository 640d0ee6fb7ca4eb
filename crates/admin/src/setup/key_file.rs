//! Reading the files in which other DAP servers keep their HPKE keys, so that a cluster can take those keys
//! over.
//!
//! Janus and Daphne both write a key as a `config` beside a `private_key`. Janus uses YAML or JSON with
//! base64url, and lists its keys within each task. Daphne uses JSON with hexadecimal. No message here quotes
//! the file, which is secret.

use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use crypto::hpke::PrivateKey;
use dap::{KeyKind, Secret};
use yaml_serde::Value;

use crate::files;

/// Every key in a file, wherever in it they stand, as its configuration ID, its kind and its private key.
pub fn read_keys(path: &Path) -> Result<Vec<(u8, KeyKind, Secret)>> {
    let file = path.display();
    // JSON is YAML too.
    let document: Value = yaml_serde::from_str(&files::read_text(path)?).map_err(|error| {
        anyhow!("{file}:{}: the file is neither JSON nor YAML", error.location().map_or(1, |at| at.line()))
    })?;
    let mut keys: Vec<(u8, KeyKind, Secret)> = Vec::new();
    for (number, pair) in (1..).zip(key_pairs(&document)) {
        let (id, kind, secret) = read_pair(pair).with_context(|| format!("{file}: key number {number}"))?;
        ensure!(
            keys.iter().all(|(other, _, key)| *other != id || key.expose() == secret.expose()),
            "{file}: two keys have the ID {id}, and a cluster has one set of keys for all of its tasks"
        );
        keys.push((id, kind, secret));
    }
    ensure!(!keys.is_empty(), "{file}: no key was found: each is a `config` beside a `private_key`");
    Ok(keys)
}

/// Every mapping, at any depth, that has both a `config` and a `private_key`.
fn key_pairs(value: &Value) -> Vec<&Value> {
    match value {
        Value::Mapping(fields) if fields.contains_key("config") && fields.contains_key("private_key") => {
            vec![value]
        }
        Value::Mapping(fields) => fields.values().flat_map(key_pairs).collect(),
        Value::Sequence(items) => items.iter().flat_map(key_pairs).collect(),
        _ => Vec::new(),
    }
}

fn read_pair(pair: &Value) -> Result<(u8, KeyKind, Secret)> {
    let config = &pair["config"];
    let id = config["id"].as_u64().and_then(|id| u8::try_from(id).ok());
    let id = id.context("config.id: it must be a number from 0 to 255")?;
    let name =
        |field: &str| config[field].as_str().unwrap_or_default().to_lowercase().replace(['_', '-'], "");
    let unknown = |field| {
        anyhow!(
            "config.{field}: a node's keys are for X25519HkdfSha256 or XWing, with HkdfSha256 and Aes128Gcm"
        )
    };
    let kind = match &*name("kem_id") {
        "x25519hkdfsha256" => KeyKind::X25519,
        "xwing" => KeyKind::XWing,
        _ => return Err(unknown("kem_id")),
    };
    ensure!(name("kdf_id") == "hkdfsha256", unknown("kdf_id"));
    ensure!(name("aead_id") == "aes128gcm", unknown("aead_id"));
    let key = PrivateKey::new(kind, &Secret::new(read_bytes(&pair["private_key"]).context("private_key")?))?;
    let public = read_bytes(&config["public_key"]).context("config.public_key")?;
    ensure!(key.config(id).public_key == public, "private_key: it does not belong to config.public_key");
    Ok((id, kind, key.to_secret()))
}

/// Decodes a key. It has 32 bytes, or 1,216 if it is X-Wing's public one, so its length tells which encoding it is in.
fn read_bytes(value: &Value) -> Result<Vec<u8>> {
    let text = value.as_str().unwrap_or_default().trim().trim_end_matches('=');
    let bytes = match text.len() {
        64 | 2432 => hex::decode(text).ok(),
        43 | 1622 => BASE64_URL_SAFE_NO_PAD.decode(text.replace('+', "-").replace('/', "_")).ok(),
        _ => None,
    };
    bytes.context("it must be 32 bytes, in base64 or hexadecimal, or 1,216 for a public key of X-Wing")
}

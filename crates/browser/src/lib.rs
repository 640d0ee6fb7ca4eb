//! The library's outbox, as `ts/index.ts` calls it. On other targets this crate is empty.

#![cfg(target_family = "wasm")]

mod slices;
mod store;
mod value;

use std::{collections::BTreeMap, time::Duration};

use client::{
    Client, Task, Time,
    dap::Shape,
    http::Http,
    outbox::{self, DEFAULT_MAX_BYTES, Flush, Item, Store},
};
use js_sys::{Function, RangeError};
use serde::Serialize;
use wasm_bindgen::prelude::*;

use crate::{store::Database, value::Given};

/// One task's or slice's outbox, less its database and the lock that flushers take.
#[wasm_bindgen]
pub struct Core {
    file: String,
    task: Task,
}

#[derive(Serialize)]
struct Pause {
    until: Time,
    cause: Option<String>,
}

#[wasm_bindgen]
impl Core {
    /// Checks a task's public file.
    #[wasm_bindgen(constructor)]
    pub fn new(file: String) -> Result<Self, JsValue> {
        let task = client(&file)?.task().clone();
        Shape::of_task(&task).map_err(invalid)?;
        Ok(Self { file, task })
    }

    /// The task's ID.
    #[wasm_bindgen(getter)]
    pub fn task(&self) -> String {
        self.task.id.to_string()
    }

    /// Stores a value, and returns its report's ID.
    pub async fn record(
        &self,
        database: Database,
        value: JsValue,
        by: JsValue,
        time_secs: Option<u64>,
        max_bytes: Option<f64>,
    ) -> Result<String, JsValue> {
        let by = labels(by, "by")?;
        let measurement =
            Given::read(value)?.value().measurement(&self.task, &pairs(&by)).map_err(invalid)?;
        let item = Item::new(&self.task, measurement, time_secs.map(Time)).map_err(invalid)?;
        database.append(item.line(), max_bytes.unwrap_or(DEFAULT_MAX_BYTES as f64)).await?;
        Ok(item.id.to_string())
    }

    /// The IDs that have no outcome yet.
    pub async fn queued(&self, database: Database) -> Result<Vec<String>, JsValue> {
        Ok(database.load().await?.items().iter().map(|item| item.id.to_string()).collect())
    }

    /// Sends what is queued, and returns the pause if some is left. The caller holds the lock.
    #[wasm_bindgen(unchecked_return_type = "{ until: number, cause: string | undefined } | undefined")]
    pub async fn flush(
        &self,
        database: Database,
        patience_ms: Option<f64>,
        #[wasm_bindgen(unchecked_param_type = "(id: string, refusal: string | undefined) => void")]
        settled: Function,
    ) -> Result<JsValue, JsValue> {
        let mut client = client(&self.file)?;
        if let Some(ms) = patience_ms {
            client = client.with_patience(Duration::from_millis(ms as u64));
        }
        let flush = outbox::flush(&client, &database, |id, outcome| {
            let refusal = outcome.err().map(|error| error.to_string());
            settled.call2(&JsValue::NULL, &id.to_string().into(), &refusal.into()).map(drop)
        });
        let Flush::Paused { until, cause } = flush.await? else { return Ok(JsValue::UNDEFINED) };
        Ok(serde_wasm_bindgen::to_value(&Pause { until, cause: cause.map(|cause| cause.to_string()) })?)
    }
}

/// A client for one flush. Between flushes the browser's cache keeps the Helper's key, since only it knows the key's age.
/// The Leader's is not cached, since asking for it is how a flush learns that the device is online.
fn client(file: &str) -> Result<Client, JsValue> {
    Client::from_json(file.as_bytes(), Http::UNCACHED, Http::CACHED).map_err(invalid)
}

fn labels(given: JsValue, option: &str) -> Result<BTreeMap<String, String>, JsValue> {
    serde_wasm_bindgen::from_value(given)
        .map_err(|_| invalid(format!("{option} takes a string for each dimension")))
}

fn pairs(labels: &BTreeMap<String, String>) -> Vec<(&str, &str)> {
    labels.iter().map(|(name, label)| (name.as_str(), label.as_str())).collect()
}

fn invalid(cause: impl ToString) -> JsValue {
    RangeError::new(&cause.to_string()).into()
}

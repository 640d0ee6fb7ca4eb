//! The library's outbox and recorder, as `ts/` calls them. On other targets this crate is empty.

#![cfg(target_family = "wasm")]

mod recorder;
mod slices;
mod store;
mod value;

use std::{collections::BTreeMap, time::Duration};

use client::{
    Client, Error, Task, Time,
    dap::{ReportId, Shape},
    http::Http,
    outbox::{self, DEFAULT_MAX_BYTES, Flush, Item, Store},
};
use js_sys::{Function, RangeError};
use serde::{Deserialize, Serialize};
use wasm_bindgen::prelude::*;

use crate::{store::Database, value::Given};

/// One task's or slice's outbox, less its database and the lock that flushers take.
#[wasm_bindgen]
pub struct Core {
    file: String,
    task: Task,
    /// It is a slice's that the app's public file does not list.
    is_unlisted: bool,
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
        let task = Uploads::default().client(file.as_bytes()).map_err(invalid)?.task().clone();
        Shape::of_task(&task).map_err(invalid)?;
        Ok(Self { file, task, is_unlisted: false })
    }

    /// The task's ID.
    #[wasm_bindgen(getter)]
    pub fn task(&self) -> String {
        self.task.id.to_string()
    }

    /// The task's own public file.
    #[wasm_bindgen(getter)]
    pub fn file(&self) -> Vec<u8> {
        self.file.clone().into()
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
        uploads: JsValue,
        #[wasm_bindgen(unchecked_param_type = "(id: string, refusal: string | undefined) => void")]
        settled: Function,
    ) -> Result<JsValue, JsValue> {
        let client = Uploads::read(uploads)?.client(self.file.as_bytes()).map_err(invalid)?;
        let settled = |id: ReportId, outcome: Result<(), Error>| {
            let refusal = outcome.err().map(|error| error.to_string());
            settled.call2(&JsValue::NULL, &id.to_string().into(), &refusal.into()).map(drop)
        };
        let flushed = match self.is_unlisted {
            true => outbox::flush_unlisted(&client, &database, settled).await?,
            false => outbox::flush(&client, &database, settled).await?,
        };
        let Flush::Paused { until, cause } = flushed else { return Ok(JsValue::UNDEFINED) };
        Ok(serde_wasm_bindgen::to_value(&Pause { until, cause: cause.map(|cause| cause.to_string()) })?)
    }
}

/// The app's options for its uploads, as in `ts/options.ts`.
#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Uploads {
    patience_ms: Option<f64>,
    headers: BTreeMap<String, String>,
}

impl Uploads {
    fn read(given: JsValue) -> Result<Self, JsValue> {
        serde_wasm_bindgen::from_value(given)
            .map_err(|_| invalid("patienceMs is a number, and each header a string"))
    }

    /// A client for one flush. Between flushes the browser's cache keeps the Helper's key, since only it knows the key's age.
    /// The Leader's is not cached, since asking for it is how a flush learns that the device is online.
    fn client(&self, file: &[u8]) -> Result<Client, Error> {
        let client = Client::from_json(file, Http::UNCACHED, Http::CACHED)?.with_headers(&self.headers)?;
        Ok(self
            .patience_ms
            .map(|ms| Duration::from_millis(ms as u64))
            .into_iter()
            .fold(client, Client::with_patience))
    }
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

//! The library's recorder, as `ts/recorder.ts` calls it.

use client::{
    outbox::Store,
    recorder::{Core, Verb},
};
use serde_wasm_bindgen::to_value;
use wasm_bindgen::prelude::*;

use crate::{Uploads, invalid, labels, pairs, slices::Slices, store::Database, value::Given};

/// A recorder, less its database and the lock that senders take.
#[wasm_bindgen]
pub struct RecorderCore(Core);

#[wasm_bindgen]
impl RecorderCore {
    /// That of the slice which these labels choose.
    #[wasm_bindgen(constructor)]
    pub fn new(slices: Slices, public_by: JsValue) -> Result<Self, JsValue> {
        Core::new(&slices.0, &pairs(&labels(public_by, "publicBy")?)).map(Self).map_err(invalid)
    }

    /// See [`Core::store_name`].
    #[wasm_bindgen(getter, js_name = storeName)]
    pub fn store_name(&self) -> String {
        self.0.store_name().into()
    }

    /// Learns whether it is turned off.
    pub async fn look(&self, database: Database) -> Result<(), JsValue> {
        database.load().await.map(|queue| self.0.see(&queue))
    }

    /// See [`Core::record`].
    pub fn record(&self, verb: &str, metric: &str, value: JsValue) -> Result<(), JsValue> {
        self.0
            .record(verb.parse::<Verb>().map_err(invalid)?, metric, Given::read(value)?.value())
            .map_err(invalid)
    }

    /// See [`Core::save`].
    pub async fn save(&self, database: Database) -> Result<(), JsValue> {
        self.0.save(&database).await
    }

    /// See [`Core::begin_tick`].
    #[wasm_bindgen(js_name = beginTick, unchecked_return_type = "[string, number?, string?] | undefined")]
    pub async fn begin_tick(&self, database: Database) -> Result<JsValue, JsValue> {
        Ok(to_value(&self.0.begin_tick(&database).await?.map(|tick| tick.parts()))?)
    }

    /// See [`Core::send`]. The caller holds the lock.
    #[wasm_bindgen(unchecked_return_type = "[string, number?, string?]")]
    pub async fn send(&self, database: Database, uploads: JsValue) -> Result<JsValue, JsValue> {
        let uploads = Uploads::read(uploads)?;
        Ok(to_value(&self.0.send(&database, |file| uploads.client(file)).await?.parts())?)
    }

    /// See [`Core::set_enabled`].
    #[wasm_bindgen(js_name = setEnabled)]
    pub fn set_enabled(&self, is_enabled: bool) {
        self.0.set_enabled(is_enabled);
    }

    /// See [`Core::is_enabled`].
    #[wasm_bindgen(js_name = isEnabled)]
    pub fn is_enabled(&self) -> bool {
        self.0.is_enabled()
    }
}

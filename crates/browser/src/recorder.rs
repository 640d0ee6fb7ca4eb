//! The library's recorder, as `ts/recorder.ts` calls it.

use std::rc::Rc;

use client::{
    outbox::{Queue, Store},
    recorder::{Core, Shelf, Verb},
};
use serde_wasm_bindgen::to_value;
use wasm_bindgen::prelude::*;

use crate::{
    Uploads, invalid, labels, pairs,
    slices::Slices,
    store::{Database, LocalShelf},
    value::Given,
};

/// A recorder, less its storage and the lock that senders take.
#[wasm_bindgen]
pub struct RecorderCore(Rc<Core>);

#[wasm_bindgen]
impl RecorderCore {
    /// That of the slice which these labels choose.
    #[wasm_bindgen(constructor)]
    pub fn new(slices: Slices, public_by: JsValue, starts_enabled: bool) -> Result<Self, JsValue> {
        let core = Core::new(&slices.0, &pairs(&labels(public_by, "publicBy")?), starts_enabled);
        Ok(Self(core.map_err(invalid)?.into()))
    }

    /// See [`Core::store_name`].
    #[wasm_bindgen(getter, js_name = storeName)]
    pub fn store_name(&self) -> String {
        self.0.store_name().into()
    }

    /// Learns whether it is turned off.
    pub async fn look(&self, database: Database, shelf: LocalShelf) -> Result<(), JsValue> {
        self.0.look(&database.load().await?, &shelf)
    }

    /// See [`Core::record`].
    pub fn record(&self, verb: &str, metric: &str, value: JsValue) -> Result<(), JsValue> {
        self.0
            .record(verb.parse::<Verb>().map_err(invalid)?, metric, Given::read(value)?.value())
            .map_err(invalid)
    }

    /// See [`Core::shelve`]. What the shelf does not take is left to the merge.
    pub fn shelve(&self, shelf: LocalShelf) {
        _ = self.0.shelve(&shelf);
    }

    /// See [`Core::merge`].
    pub async fn merge(&self, database: Database, shelf: LocalShelf) -> Result<(), JsValue> {
        self.merged(database, shelf).await.map(drop)
    }

    /// Does that, and then [`Core::begin_tick`].
    #[wasm_bindgen(js_name = beginTick, unchecked_return_type = "[string, number?, string?] | undefined")]
    pub async fn begin_tick(&self, database: Database, shelf: LocalShelf) -> Result<JsValue, JsValue> {
        Ok(to_value(&self.0.begin_tick(&self.merged(database, shelf).await?).map(|tick| tick.parts()))?)
    }

    /// See [`Core::send`]. The caller holds the lock.
    #[wasm_bindgen(unchecked_return_type = "[string, number?, string?]")]
    pub async fn send(
        &self,
        database: Database,
        shelf: LocalShelf,
        uploads: JsValue,
    ) -> Result<JsValue, JsValue> {
        let uploads = Uploads::read(uploads)?;
        Ok(to_value(&self.0.send(&database, &shelf, |file| uploads.client(file)).await?.parts())?)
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

impl RecorderCore {
    async fn merged(&self, database: Database, shelf: LocalShelf) -> Result<Queue, JsValue> {
        let (core, listed) = (self.0.clone(), shelf.clone());
        let change = database.update(move |queue| {
            let merge = core.merge(queue, &listed);
            let is_needed = merge.as_ref().is_ok_and(|merge| merge.is_needed);
            (merge.map(|merge| (merge, queue.clone())), is_needed)
        });
        let merged = change.await.flatten().map(|(merge, queue)| {
            merge.confirm().iter().for_each(|name| shelf.remove(name));
            queue
        });
        self.0.end_save();
        merged
    }
}

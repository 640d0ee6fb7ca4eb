//! A queue in IndexedDB.

use std::{cell::Cell, rc::Rc};

use client::outbox::{Queue, Store};
use js_sys::Uint8Array;
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    /// The class in `ts/database.ts`.
    pub type Database;

    #[wasm_bindgen(method, catch)]
    pub async fn append(this: &Database, line: Vec<u8>, max_bytes: f64) -> Result<(), JsValue>;

    #[wasm_bindgen(method, catch)]
    async fn read(this: &Database) -> Result<JsValue, JsValue>;

    #[wasm_bindgen(method, catch)]
    async fn rewrite(this: &Database, change: &Closure<dyn FnMut(Vec<u8>) -> Vec<u8>>)
    -> Result<(), JsValue>;
}

impl Store for Database {
    type Error = JsValue;

    async fn load(&self) -> Result<Queue, JsValue> {
        Ok(Queue::decode(&Uint8Array::from(self.read().await?).to_vec()))
    }

    async fn change<T: 'static>(&self, change: impl FnOnce(&mut Queue) -> T + 'static) -> Result<T, JsValue> {
        let result = Rc::new(Cell::new(None));
        let slot = result.clone();
        let change = Closure::once(move |bytes: Vec<u8>| {
            let mut queue = Queue::decode(&bytes);
            slot.set(Some(change(&mut queue)));
            queue.encode()
        });
        self.rewrite(&change).await?;
        Ok(result.take().expect("the transaction has committed the change"))
    }
}

//! A queue in IndexedDB, and a recorder's shelf in `localStorage`.

use std::{cell::Cell, rc::Rc};

use client::{
    outbox::{Queue, Store},
    recorder::Shelf,
};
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
    async fn rewrite(this: &Database, change: &Closure<Rewrite>) -> Result<(), JsValue>;

    /// The class in `ts/shelf.ts`.
    #[derive(Clone)]
    pub type LocalShelf;

    #[wasm_bindgen(method, catch, js_name = put)]
    fn put_item(this: &LocalShelf, name: &str, text: &str) -> Result<(), JsValue>;

    #[wasm_bindgen(method, js_name = names)]
    fn item_names(this: &LocalShelf) -> Option<Vec<String>>;

    #[wasm_bindgen(method, catch, js_name = get)]
    fn get_item(this: &LocalShelf, name: &str) -> Result<Option<String>, JsValue>;

    #[wasm_bindgen(method, catch, js_name = remove)]
    fn remove_item(this: &LocalShelf, name: &str) -> Result<(), JsValue>;
}

type Rewrite = dyn FnMut(Vec<u8>) -> Option<Vec<u8>>;

impl Database {
    /// Changes the queue atomically, and stores it if `change` says so. After an error it is as it was.
    pub async fn update<T: 'static>(
        &self,
        change: impl FnOnce(&mut Queue) -> (T, bool) + 'static,
    ) -> Result<T, JsValue> {
        let result = Rc::new(Cell::new(None));
        let slot = result.clone();
        let change = Closure::once(move |bytes: Vec<u8>| {
            let mut queue = Queue::decode(&bytes);
            let (result, is_changed) = change(&mut queue);
            slot.set(Some(result));
            is_changed.then(|| queue.encode())
        });
        self.rewrite(&change).await?;
        Ok(result.take().expect("the transaction has committed the change"))
    }
}

impl Store for Database {
    type Error = JsValue;

    async fn load(&self) -> Result<Queue, JsValue> {
        Ok(Queue::decode(&Uint8Array::from(self.read().await?).to_vec()))
    }

    async fn change<T: 'static>(&self, change: impl FnOnce(&mut Queue) -> T + 'static) -> Result<T, JsValue> {
        self.update(|queue| (change(queue), true)).await
    }
}

impl Shelf for LocalShelf {
    type Error = JsValue;

    fn put(&self, name: &str, text: &str) -> Result<(), JsValue> {
        self.put_item(name, text)
    }

    fn names(&self) -> Result<Option<Vec<String>>, JsValue> {
        Ok(self.item_names())
    }

    fn get(&self, name: &str) -> Result<Option<String>, JsValue> {
        self.get_item(name)
    }

    fn remove(&self, name: &str) {
        _ = self.remove_item(name);
    }
}

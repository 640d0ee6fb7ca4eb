//! A task's public file, from which `ts/index.ts` makes a [`Core`] for each slice that it uses.

use client::{PublicFile, dap::Shape, outbox::unlisted_slice};
use wasm_bindgen::prelude::*;

use crate::{Core, Uploads, invalid, labels, pairs};

/// The slices of a public file, each known by its name. A file without slices has one.
#[wasm_bindgen]
pub struct Slices(pub(crate) PublicFile);

#[wasm_bindgen]
impl Slices {
    /// Checks the file and the options for uploads, and derives one ID.
    #[wasm_bindgen(constructor)]
    pub fn new(file: &str, uploads: JsValue) -> Result<Self, JsValue> {
        let file = PublicFile::from_json(file.as_bytes()).map_err(invalid)?;
        Shape::of_task(file.parameters()).map_err(invalid)?;
        if let Some(slice) = file.slices().next() {
            Uploads::read(uploads)?.client(slice.to_json().as_bytes()).map_err(invalid)?;
        }
        Ok(Self(file))
    }

    /// Whether the file has `public_by`.
    #[wasm_bindgen(getter, js_name = isSliced)]
    pub fn is_sliced(&self) -> bool {
        self.0.is_sliced()
    }

    /// The slice for these labels, if there is one.
    pub fn choose(&self, public_by: JsValue) -> Result<Option<String>, JsValue> {
        let slice = self.0.choose(&pairs(&labels(public_by, "publicBy")?)).map_err(invalid)?;
        Ok(slice.map(|slice| slice.name().to_string()))
    }

    /// The slice with this ID, if there is one.
    #[wasm_bindgen(js_name = withId)]
    pub fn with_id(&self, id: &str) -> Option<String> {
        Some(self.0.slice_with_id(id.parse().ok()?)?.name().to_string())
    }

    /// The outbox of a slice that this file does not list, if the file that was `kept` beside its queue is one of this task's.
    pub fn unlisted(&self, kept: &[u8]) -> Option<Core> {
        let core = Core::new(unlisted_slice(&self.0, kept)?.slices().next()?.to_json()).ok()?;
        Some(Core { is_unlisted: true, ..core })
    }

    /// The outbox of a slice that one of the other methods has named.
    pub fn open(&self, name: &str) -> Result<Core, JsValue> {
        let slice = self.0.slices().find(|slice| slice.name().to_string() == name);
        Core::new(slice.ok_or_else(|| invalid("the task has no such slice"))?.to_json())
    }
}

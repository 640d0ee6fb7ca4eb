//! A value as JavaScript has it.

use client::metric::{Value, Values};
use js_sys::{Array, Map};
use wasm_bindgen::{JsCast, JsValue};

use crate::invalid;

pub(crate) enum Given {
    Flag(bool),
    Number(f64),
    Label(String),
    Numbers(Vec<u64>),
    Named(Values),
}

impl Given {
    /// The error does not show the value, which is private.
    pub(crate) fn read(value: JsValue) -> Result<Self, JsValue> {
        let given = match value.js_typeof().as_string().as_deref() {
            Some("boolean") => value.as_bool().map(Self::Flag),
            Some("number") => value.as_f64().map(Self::Number),
            Some("string") => value.as_string().map(Self::Label),
            Some("bigint") => u64::try_from(value).ok().map(Self::whole),
            _ if value.is_array() => serde_wasm_bindgen::from_value(value).ok().map(Self::Numbers),
            _ if value.is_instance_of::<Map>() => Some(Self::Named(named(&value)?)),
            _ => None,
        };
        given.ok_or_else(|| {
            invalid("a value is a number, a label, a boolean, an array of whole numbers from 0 up, or an object of such")
        })
    }

    /// A float would round a large one.
    fn whole(whole: u64) -> Self {
        if whole >> f64::MANTISSA_DIGITS == 0 {
            Self::Number(whole as f64)
        } else {
            Self::Numbers(vec![whole])
        }
    }

    pub(crate) fn value(&self) -> Value<'_> {
        match self {
            &Self::Flag(flag) => Value::Flag(flag),
            &Self::Number(number) => Value::Number(number),
            Self::Label(label) => Value::Label(label),
            Self::Numbers(numbers) => Value::Numbers(numbers),
            Self::Named(values) => Value::Named(values),
        }
    }
}

/// The values in a `Map`, which `ts/value.ts` has made of an object.
fn named(map: &JsValue) -> Result<Values, JsValue> {
    Array::from(map).iter().try_fold(Values::new(), |values, entry| {
        let entry = Array::from(&entry);
        let name = entry.get(0).as_string().ok_or_else(|| invalid("the name of a value is a string"))?;
        Ok(values.with(name, Given::read(entry.get(1))?.value()))
    })
}

//! Strings and lists that C has passed. Only C makes these types, and they do not outlive its call.

use std::{
    ffi::{CStr, OsStr, c_char},
    os::unix::ffi::OsStrExt,
    path::Path,
};

use crate::Outcome;

/// A string, or null. Each method takes what a message is to call it.
#[repr(transparent)]
pub(crate) struct Text(*const c_char);

impl Text {
    fn bytes(&self, what: &str) -> Outcome<&[u8]> {
        if self.0.is_null() {
            return Err(format!("{what} is NULL").into());
        }
        // SAFETY: the header demands a string that ends with a zero.
        Ok(unsafe { CStr::from_ptr(self.0) }.to_bytes())
    }

    pub(crate) fn read(&self, what: &str) -> Outcome<&str> {
        str::from_utf8(self.bytes(what)?).map_err(|_| format!("{what} is not UTF-8").into())
    }

    pub(crate) fn optional(&self, what: &str) -> Outcome<Option<&str>> {
        (!self.0.is_null()).then(|| self.read(what)).transpose()
    }

    pub(crate) fn path(&self, what: &str) -> Outcome<&Path> {
        Ok(OsStr::from_bytes(self.bytes(what)?).as_ref())
    }
}

/// Names and values in turn, and then null. A null list is empty.
#[repr(transparent)]
pub(crate) struct Pairs(*const Text);

impl Pairs {
    pub(crate) fn read(&self, what: &str) -> Outcome<Vec<(&str, &str)>> {
        // SAFETY: the header demands a list that ends with a null, and nothing after that is read.
        let places = (0..).map_while(|place| unsafe { self.0.add(place).as_ref() });
        let texts: Vec<_> =
            places.map_while(|text| text.optional(what).transpose()).collect::<Outcome<_>>()?;
        match texts.as_chunks() {
            (pairs, []) => Ok(pairs.iter().map(|&[name, value]| (name, value)).collect()),
            _ => Err(format!("{what} has a name without a value").into()),
        }
    }
}

//! The recorder for C. `include/splitsum.h` says what each function does, and what its caller must see to.
//!
//! Each pointer is null or valid for the call. The types here say so, which leaves few places that are `unsafe`.
#![cfg(unix)]
#![expect(unsafe_code, reason = "it exports functions to C")]

mod given;
mod guest;

use std::{
    cell::RefCell,
    error::Error,
    ffi::{CString, c_char, c_int},
    time::Duration,
};

use client::{
    Client, Recorder,
    http::Http,
    metric::{Value, Values},
    recorder::{Tick, Verb},
};

use crate::given::{Pairs, Text};

type Outcome<T> = Result<T, Box<dyn Error>>;

thread_local!(static LAST_ERROR: RefCell<CString> = RefCell::default());

/// A thread that is ending may no longer have its variables.
fn note(cause: &str) {
    _ = LAST_ERROR.try_with(|last| last.replace(CString::new(cause.replace('\0', " ")).unwrap_or_default()));
}

fn noting<T>(work: impl FnOnce() -> Outcome<T>) -> Option<T> {
    guest::call(work).inspect_err(|error| note(&error.to_string())).ok()
}

fn with<T>(recorder: Option<&Recorder>, work: impl FnOnce(&Recorder) -> Outcome<T>) -> Option<T> {
    noting(|| work(recorder.ok_or("the recorder is NULL")?))
}

#[repr(C)]
struct Options {
    task: Text,
    folder: Text,
    public_by: Pairs,
    headers: Pairs,
    leader_ca: Text,
    helper_ca: Text,
    timeout_ms: u32,
}

#[unsafe(no_mangle)]
extern "C" fn splitsum_open(options: Option<&Options>) -> Option<Box<Recorder>> {
    noting(|| {
        guest::keep_quiet();
        let options = options.ok_or("the options are NULL")?;
        let leader = Http::new(options.leader_ca.optional("leader_ca")?)?;
        let helper = Http::new(options.helper_ca.optional("helper_ca")?)?;
        let headers = options.headers.read("headers")?.into_iter();
        let headers = Vec::from_iter(headers.map(|(name, value)| (name.to_owned(), value.to_owned())));
        let patience = (options.timeout_ms > 0).then(|| Duration::from_millis(options.timeout_ms.into()));
        let connect = move |file: &[u8]| {
            // Each has connections of its own, which end with the tick.
            let [leader, helper] = [&leader, &helper].map(|http| http.clone().with_proxy_from_env());
            let client = Client::from_json(file, leader, helper)?.with_headers(headers.clone())?;
            Ok(patience.into_iter().fold(client, Client::with_patience))
        };
        let (task, labels) = (options.task.read("task")?, options.public_by.read("public_by")?);
        Ok(Box::new(Recorder::open(options.folder.path("folder")?, task.as_bytes(), &labels, connect)?))
    })
}

#[unsafe(no_mangle)]
extern "C" fn splitsum_close(recorder: Option<Box<Recorder>>) {
    noting(|| {
        drop(recorder);
        Ok(())
    });
}

fn record(recorder: Option<&Recorder>, verb: Verb, metric: Text, value: Outcome<Value<'_>>) -> bool {
    let record = |recorder: &Recorder| {
        recorder.record(verb, metric.read("the metric")?, value?).map_or(Ok(()), |cause| Err(cause.into()))
    };
    with(recorder, record).is_some()
}

#[unsafe(no_mangle)]
extern "C" fn splitsum_add(recorder: Option<&Recorder>, metric: Text, label: Text, amount: i64) -> bool {
    let amount = Value::Number(amount as f64);
    match label.optional("the label") {
        Ok(Some(label)) => {
            record(recorder, Verb::Add, metric, Ok((&Values::new().with(label, amount)).into()))
        }
        label => record(recorder, Verb::Add, metric, label.map(|_| amount)),
    }
}

macro_rules! recording {
    ($verb:ident: $number:ident, $label:ident, $flag:ident) => {
        #[unsafe(no_mangle)]
        extern "C" fn $number(recorder: Option<&Recorder>, metric: Text, value: f64) -> bool {
            record(recorder, Verb::$verb, metric, Ok(value.into()))
        }

        #[unsafe(no_mangle)]
        extern "C" fn $label(recorder: Option<&Recorder>, metric: Text, value: Text) -> bool {
            record(recorder, Verb::$verb, metric, value.read("the label").map(Value::Label))
        }

        #[unsafe(no_mangle)]
        extern "C" fn $flag(recorder: Option<&Recorder>, metric: Text, value: bool) -> bool {
            record(recorder, Verb::$verb, metric, Ok(value.into()))
        }
    };
}
recording!(Sample: splitsum_sample_number, splitsum_sample_label, splitsum_sample_flag);
recording!(Set: splitsum_set_number, splitsum_set_label, splitsum_set_flag);

#[unsafe(no_mangle)]
extern "C" fn splitsum_tick(recorder: Option<&Recorder>) -> c_int {
    let Some(tick) = with(recorder, |recorder| Ok(guest::tick(recorder)?)) else { return 0 };
    let state = match tick {
        Tick::Waiting { .. } => 1,
        Tick::Sent => 2,
        Tick::Lost { .. } => 3,
        Tick::Paused { .. } => 4,
        Tick::Busy => 5,
        Tick::Disabled => 6,
    };
    note(&tick.parts().2.unwrap_or_default());
    state
}

#[unsafe(no_mangle)]
extern "C" fn splitsum_save(recorder: Option<&Recorder>) -> bool {
    with(recorder, |recorder| Ok(recorder.save()?)).is_some()
}

#[unsafe(no_mangle)]
extern "C" fn splitsum_set_enabled(recorder: Option<&Recorder>, is_enabled: bool) -> bool {
    with(recorder, |recorder| Ok(recorder.set_enabled(is_enabled)?)).is_some()
}

#[unsafe(no_mangle)]
extern "C" fn splitsum_is_enabled(recorder: Option<&Recorder>) -> bool {
    with(recorder, |recorder| Ok(recorder.is_enabled())) == Some(true)
}

#[unsafe(no_mangle)]
extern "C" fn splitsum_last_error() -> *const c_char {
    LAST_ERROR.try_with(|last| last.borrow().as_ptr()).unwrap_or(c"".as_ptr())
}

//! What uploading needs of its runtime, on a browser's event loop.

use std::{cell::Cell, convert::Infallible, time::Duration};

pub(crate) use futures::future::LocalBoxFuture as BoxFuture;
pub(crate) use gloo_timers::future::sleep;
use js_sys::{Promise, Reflect};
use wasm_bindgen_futures::JsFuture;
use web_sys::MessageChannel;
pub(crate) use web_time::Instant;

/// There is only the page's own thread, which gets a chance to run before each report.
pub(crate) const REPORTS_A_PART: usize = 1;
pub(crate) const PARTS_AT_ONCE: usize = 1;
/// How long a page is kept waiting: half a frame.
const BUDGET: Duration = Duration::from_millis(8);

pub(crate) fn own_site() -> Option<(crate::http::Http, String)> {
    let location = Reflect::get(&js_sys::global(), &"location".into()).ok()?;
    let [origin, path] =
        ["origin", "pathname"].map(|part| Reflect::get(&location, &part.into()).ok()?.as_string());
    Some((crate::http::Http::UNCACHED, origin? + &path?))
}

/// Only a page is told that none controls it.
pub(crate) fn may_have_service_worker() -> bool {
    let controller = ["navigator", "serviceWorker", "controller"]
        .into_iter()
        .try_fold(js_sys::global().into(), |object, key| Reflect::get(&object, &key.into()));
    !controller.is_ok_and(|controller| controller.is_null())
}

pub(crate) fn is_offline() -> bool {
    let navigator = Reflect::get(&js_sys::global(), &"navigator".into());
    navigator.and_then(|navigator| Reflect::get(&navigator, &"onLine".into())) == Ok(false.into())
}

pub(crate) async fn timeout<T>(limit: Duration, work: impl Future<Output = T>) -> Result<T, ()> {
    tokio::select! {
        biased;
        result = work => Ok(result),
        () = sleep(limit) => Err(()),
    }
}

pub(crate) async fn compute<T>(work: impl FnOnce() -> T) -> Result<T, Infallible> {
    give_way().await;
    Ok(work())
}

/// Lets the page run, if it has waited long enough. This takes a message, since a hidden tab's timers are slowed.
async fn give_way() {
    thread_local!(static RESUMED: Cell<Instant> = Cell::new(Instant::now()));
    if RESUMED.get().elapsed() < BUDGET {
        return;
    }
    let channel = MessageChannel::new().expect("pages and workers have channels");
    let arrival = Promise::new(&mut |resolve, _| channel.port1().set_onmessage(Some(&resolve)));
    channel.port2().post_message(&0.into()).expect("a number can be sent");
    _ = JsFuture::from(arrival).await;
    channel.port1().close();
    RESUMED.set(Instant::now());
}

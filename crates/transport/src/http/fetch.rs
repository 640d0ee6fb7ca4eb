//! Requests through a browser's `fetch`.

use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response};
use js_sys::{Array, Function, Reflect, Uint8Array};
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::JsFuture;
use web_sys::{
    AbortController, AbortSignal, Headers, ReferrerPolicy, RequestCache, RequestCredentials, RequestInit,
    RequestRedirect,
};

use super::{Error, check_url};

#[wasm_bindgen]
extern "C" {
    /// Pages and workers both have it.
    #[wasm_bindgen(catch)]
    async fn fetch(url: &str, init: &RequestInit) -> Result<JsValue, JsValue>;
}

/// The browser's HTTP client. It sends no cookies and no `Referer`.
#[derive(Clone, Debug)]
pub struct Http(RequestCache);

impl Http {
    /// Lets the browser's cache answer. A page cannot see how old such a response is.
    pub const CACHED: Self = Self(RequestCache::Default);
    /// Always asks the server.
    pub const UNCACHED: Self = Self(RequestCache::NoStore);

    /// Just runs `work`, since a browser does not tell whether a request has a connection.
    pub fn hurried<F: Future>(_: bool, work: F) -> F {
        work
    }

    /// Sends `request`, and reads the whole response within `timeout`. A redirect is an error. Dropping this aborts it.
    ///
    /// A browser does not tell how far a failed request has come, so each one may have arrived.
    pub async fn send(&self, request: Request<Bytes>, timeout: Duration) -> Result<Response<Bytes>, Error> {
        check_url(request.uri())?;
        let deadline = AbortSignal::timeout_with_f64(timeout.as_millis() as f64);
        let abort = AbortOnDrop(AbortController::new().expect("pages and workers can abort"));
        // `AbortSignal.any` would do this, but is too new.
        deadline.set_onabort(Some(&abort.function()));
        self.exchange(&request, &abort.0.signal()).await.map_err(|error| match deadline.aborted() {
            true => Error::Timeout(timeout),
            false => Error::Broken(js_sys::Error::from(error).to_string().into()),
        })
    }

    async fn exchange(
        &self,
        request: &Request<Bytes>,
        signal: &AbortSignal,
    ) -> Result<Response<Bytes>, JsValue> {
        let headers = Headers::new()?;
        for (name, value) in request.headers() {
            headers.append(name.as_str(), value.to_str().map_err(JsError::from)?)?;
        }
        let init = RequestInit::new();
        init.set_method(request.method().as_str());
        init.set_headers(&headers);
        init.set_cache(self.0);
        init.set_credentials(RequestCredentials::Omit);
        init.set_referrer_policy(ReferrerPolicy::NoReferrer);
        init.set_redirect(RequestRedirect::Error);
        init.set_signal(Some(signal));
        if !request.body().is_empty() {
            init.set_body(&Uint8Array::from(&request.body()[..]));
        }

        let response = web_sys::Response::from(fetch(&request.uri().to_string(), &init).await?);
        let mut head = Response::builder().status(response.status());
        for header in response.headers().entries() {
            let header = Array::from(&header?);
            let [name, value] = [0, 1].map(|place| header.get(place).as_string().unwrap_or_default());
            head = head.header(name, value);
        }
        let body = Uint8Array::new(&JsFuture::from(response.array_buffer()?).await?);
        Ok(head.body(body.to_vec().into()).map_err(JsError::from)?)
    }
}

/// A browser goes on with a request that nobody awaits, which may not even have begun to leave.
struct AbortOnDrop(AbortController);

impl AbortOnDrop {
    fn function(&self) -> Function {
        let abort = Reflect::get(&self.0, &"abort".into()).expect("it is an object");
        Function::from(abort).bind0(&self.0)
    }
}

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        self.0.abort();
    }
}

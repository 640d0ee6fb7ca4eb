//! What the splitsum client library and the server share: an HTTPS client, the headers that both read, and a
//! collector's credential.

mod credential;
mod headers;
pub mod http;
mod stage;

pub use self::{
    credential::CollectorCredential,
    headers::{BadLocation, resolve_location, retry_after},
    stage::Stage,
};

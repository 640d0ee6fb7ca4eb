//! Upload reports to, and collect totals from, any DAP-09 or DAP-18 server.

mod credential;
pub mod http;

pub use credential::CollectorCredential;

//! The library against a scripted server. Tests on running clusters are in the root package.

mod collect;
mod cryptography;
mod headers;
mod keys;
mod outbox;
mod public_file;
mod recorder;
mod redating;
mod relay;
mod stand_in;
mod transport;
mod upload;

fn http() -> splitsum_client::http::Http {
    splitsum_client::http::Http::new(None).unwrap()
}

fn problem(draft: dap::Draft, kind: dap::ProblemType) -> stand_in::Scripted {
    stand_in::reply(400, serde_json::to_vec(&dap::Problem::new(draft, kind, "scripted")).unwrap())
}

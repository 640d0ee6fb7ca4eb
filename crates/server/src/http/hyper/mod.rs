//! HTTP by `hyper`.

pub(super) mod activity;

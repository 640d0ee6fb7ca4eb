//! Provisioning: the steps from a founded cluster to a running task.
//!
//! An operator [`invite`]s nodes to its cluster. The collector makes its key with [`make_collector`]. The
//! Leader's operator describes a task in a [`TaskSpec`] and [`propose`]s it, which writes an [`Offer`], and
//! the Helper's operator [`accept`]s that. If the other operator runs another implementation, the two agree
//! on the parameters by hand, and each [`import()`]s them.
//!
//! Two operators with many tasks make one agreement instead, by [`propose_partner`] and [`accept_partner`]. The Leader's then
//! launches tasks alone, with [`apply()`].

mod apply;
mod collector;
mod ends;
mod import;
mod invitation;
mod key_file;
mod metric_tables;
mod offer;
mod partner;
mod secrets;
mod slices;
mod task_file;
pub mod task_name;
mod taskprov;

pub use self::{
    apply::{Applied, ApplyPlan, apply},
    collector::{
        CollectorKey, CollectorPlan, check_collector, collector_fingerprint, credential_with_token,
        encode_collector, make_collector,
    },
    import::{check_import_files, import},
    invitation::{Invitation, invite},
    key_file::read_keys,
    offer::{Forgotten, HelperPlan, Offer, Proposal, accept, fingerprint, propose, write_task_file},
    partner::{PartnerOffer, accept_partner, agreement_fingerprint, propose_partner},
    secrets::{is_token, new_token},
    slices::read_public_file,
    task_file::{TaskSpec, VdafSpec, check_sum_fits, check_task},
    taskprov::add_taskprov_partner,
};
pub use crate::{
    terms::Terms,
    url::{base_url, helper_address},
};

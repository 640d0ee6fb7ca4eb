//! One module for each command, with its arguments and what it prints, and after them what commands share.

pub mod bench;
pub mod collect;
pub mod demo;
pub mod drill;
pub mod firefox;
pub mod fleet;
pub mod init;
pub mod join;
pub mod key;
pub mod ledger;
pub mod local;
pub mod member;
pub mod recover;
pub mod serve;
pub mod status;
pub mod task;
pub mod upload;

mod new_node;
mod operator;
pub mod print;
mod scratch;
mod signals;
mod source;
mod times;

use operator::Operator;

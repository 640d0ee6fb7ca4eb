//! The messages of DAP-09 and DAP-18, with no I/O, and no cryptography but the hash in a task's ID.
//!
//! Everything that differs between the drafts on the wire is in this crate. Each message is encoded
//! and decoded for a [`Task`], which names its draft. Messages that carry reports borrow from the
//! buffer that they were decoded from.

mod bound_id;
mod codec;
pub mod collect;
mod draft;
mod error_codes;
mod hpke;
mod id;
pub mod job;
mod media;
mod problem;
mod report;
mod secret;
mod shape;
mod task;
mod time;
pub mod upload;
mod vdaf;

pub use codec::Malformed;
pub use draft::{Draft, JobNaming, Rules, Uploads, VdafVersion};
pub use error_codes::{ProblemType, Reason};
pub use hpke::{Ciphertext, HpkeConfig};
pub use id::{InvalidId, JobId, ReportId, TaskId};
pub use media::Media;
pub use problem::Problem;
pub use report::{Metadata, Report, ReportShare, decode_input_share, encode_input_share, input_share_len};
pub use secret::Secret;
pub use shape::{ConfigError, Shape, ShareError, verify_key_len};
pub use task::{Role, Task};
pub use time::{Bucket, Interval, Time};
pub use vdaf::{Digits, Field, Measurement, MeasurementError, Vdaf};

//! What two splitsum operators say to each other, beyond DAP.

pub mod agreement;
pub mod bundle;
pub mod collector_key;
pub(crate) mod generations;
pub mod lost_keys;
pub mod status;
pub mod test_job;
pub mod vouching;

use serde::{Deserialize, Deserializer};

macro_rules! messages {
    ($($message:ty,)*) => {
        /// The name of each type of message that one operator reads from the other under a MAC.
        pub const MESSAGES: &[&str] = &[$(stringify!($message)),*];

        /// Reads the message with this name, and returns whether it could. A fuzzer learns its layout so.
        pub fn read_message<'de>(name: &str, from: impl Deserializer<'de>) -> bool {
            $(if name == stringify!($message) {
                return <$message>::deserialize(from).is_ok();
            })*
            false
        }
    };
}

messages! {
    agreement::Request,
    agreement::Admissions,
    agreement::Changes,
    bundle::Answers,
    Vec<Option<bytes::Bytes>>,
    vouching::Inquiry,
    status::StatusAsk,
    lost_keys::AllOwnKeys,
    (test_job::Description, status::Status, Option<state::control::Testimony>),
    test_job::Description,
    vouching::Outcome,
    vouching::Comparison,
    state::shard::Decided,
    lost_keys::Answer,
    bytes::Bytes,
    (),
}

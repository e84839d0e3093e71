//! Wire and log messages.

mod codec;
pub mod dispatch;
pub mod pull;

pub use codec::{DecodeError, PROTOCOL_VERSION, decode, encode, encode_into};

//! Holder and worker drivers, and the Rust client API.

mod error;
mod options;

pub use error::{Error, ErrorKind};
pub use options::PeerOptions;

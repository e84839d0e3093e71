//! Wire and log messages.

pub mod absence_filter;
pub mod access;
pub mod admin;
pub mod cache;
mod call_error;
pub mod catalog;
mod codec;
pub mod copy_policy;
pub mod dispatch;
pub mod epoch;
pub mod holdings_table;
pub mod liveness;
pub mod log;
pub mod node_secret;
pub mod operation;
pub mod part_list;
pub mod publication;
pub mod published_files;
pub mod pull;
pub mod raft;
pub mod removals;
pub mod repair;
pub mod replication;
pub mod revocation;
pub mod session;
pub mod share;
pub mod text;
mod time;

pub use codec::{DecodeError, PROTOCOL_VERSION, decode, encode, encode_in_chunks, encode_into};

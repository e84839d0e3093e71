//! State machines of schedulers and peers, without I/O.

pub mod nodes;
pub mod recovery;
pub mod requests;
pub mod state;
pub mod worker;
pub mod catalog;

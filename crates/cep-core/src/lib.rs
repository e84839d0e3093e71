//! State machines of schedulers and peers, without I/O.
pub mod recovery;
pub mod worker;

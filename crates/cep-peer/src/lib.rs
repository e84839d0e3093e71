//! Holder and worker drivers, and the Rust client API.

//! Tests of the worker store through its public interface.

mod cancellation;
mod existing_outputs;
mod final_check;
mod fixture;
mod last_copy;
mod local_locks;
mod outputs;
mod page_cache;
mod relay;
mod resume;
mod updates;

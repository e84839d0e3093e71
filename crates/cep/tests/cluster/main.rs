//! Tests that run the `cep` executable against local clusters of real processes.
//!
//! Each module covers one topic, and each test starts its own cluster. `harness` has the helpers.

mod access;
mod addresses;
mod agent;
mod bad_input;
mod batch_jobs;
mod blocked_files;
mod cache;
mod chains;
mod compatibility;
mod corruption;
mod failed_publications;
mod failover;
mod filesystem_faults;
mod harness;
mod latest;
mod local_cluster;
mod locations;
mod node_disks;
mod operators;
mod outages;
mod pinned_copies;
mod publication;
mod publication_model;
mod range_server;
mod ranks;
mod real_data;
mod repeated_calls;
mod reruns;
mod revocation;
mod rust_client;
mod scheduler_epochs;
mod scheduler_recovery;
mod scheduler_restore;
mod selections;
mod sessions;
mod source_changes;
mod standard_streams;
mod status_content;
mod status_page;
mod streams;
mod thread_limit;
mod updates;
mod urls_and_globs;
mod user_files;

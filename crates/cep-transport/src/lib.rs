//! Framing, mutual TLS, roles and rate limits.

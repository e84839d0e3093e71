//! Driver of a scheduler replica.

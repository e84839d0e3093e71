//! Seeded comparisons with a bitmap, decoder fuzzing, and the parsers.

mod cut;
mod decoding;
mod extent;
mod manifest;
mod oracle;
mod parse;
mod range_set;
mod selection_files;
